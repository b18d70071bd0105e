//! Finds out which extents are not worth recoding: their flushes were coded well from the start, or are noise.
//!
//! An extent is freed only when all its pieces have left it, so each gets one verdict. That comes from trying a few.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::log::{Recoding, Rewriting, Want};
use weir_runtime::faults::reached;

use super::draft::Draft;
use super::recoding::load_keys;
use super::source::Source;
use crate::{broker::Broker, history};

/// Sending a byte to two other zones costs about as much as keeping this part of one for a month.
const LEAST_GAIN: f64 = 0.125;
const SAMPLES: usize = 4;
const SAMPLE_BYTES: u64 = 256 << 10;
/// The entries of so many bytes are read at once.
const WALK_BYTES: u64 = 64 << 20;

/// The pieces that are due in one extent.
#[derive(Default)]
struct Share {
    /// From the first of them to the end of the last. Padding, pages and records that are no longer needed lie between.
    range: Option<(u64, u64)>,
    stored_bytes: u64,
    /// For each place among the recodings, what its pieces decode to.
    decoded_bytes: BTreeMap<usize, u64>,
    /// Each stored byte is equally likely to be in these: the place of a recoding, and the offset of a piece.
    samples: [(usize, i64); SAMPLES],
}

/// Also takes their records out of the sizes in `due`. Under `least_bytes` in all are recoded without a trial.
pub(super) async fn staying_extents(
    broker: &Broker,
    due: &mut [Recoding],
    least_bytes: u64,
) -> Result<BTreeSet<ExtentId>> {
    if due.iter().map(|it| it.bytes).sum::<u64>() < least_bytes {
        return Ok(BTreeSet::new());
    }
    let mut staying = BTreeMap::new();
    for (extent, share) in survey(broker, due).await? {
        if !would_pay(broker, due, extent, &share).await.unwrap_or(true) {
            reached("log-leaves-extent");
            staying.insert(extent, share);
        }
    }
    for (&place, &bytes) in staying.values().flat_map(|share| &share.decoded_bytes) {
        due[place].bytes = due[place].bytes.saturating_sub(bytes);
    }
    Ok(staying.into_keys().collect())
}

/// It reads only pages of the index.
async fn survey(broker: &Broker, due: &[Recoding]) -> Result<BTreeMap<ExtentId, Share>> {
    let mut shares = BTreeMap::<ExtentId, Share>::new();
    for (place, Recoding { work: Rewriting { partition, from, to, .. }, .. }) in due.iter().enumerate() {
        let mut want = Want { partition: *partition, offset: *from, timestamp: i64::MIN, bytes: WALK_BYTES };
        while want.offset < *to {
            let entries = history::entries(broker, want).await?;
            want.offset = entries.last().map_or(*to, |last| last.next_offset);
            for entry in entries.into_iter().filter(|entry| entry.base_offset < *to) {
                let (span @ Span { offset, length, .. }, share) =
                    (entry.span, shares.entry(entry.span.extent).or_default());
                let (start, end) = share.range.unwrap_or((offset, offset));
                share.range = Some((start.min(offset), end.max(span.end())));
                share.stored_bytes += length;
                *share.decoded_bytes.entry(place).or_default() += entry.bytes;
                let is_drawn = |_: &&mut (usize, i64)| broker.host.random() % share.stored_bytes.max(1) < length;
                share.samples.iter_mut().filter(is_drawn).for_each(|sample| *sample = (place, entry.base_offset));
            }
        }
    }
    Ok(shares)
}

async fn would_pay(broker: &Broker, due: &[Recoding], extent: ExtentId, share: &Share) -> Result<bool> {
    let (start, end) = share.range.unwrap_or_default();
    let occupancy = share.stored_bytes as f64 / (end - start).max(1) as f64;
    let mut gain = 1.0 - occupancy;
    for (place, offset) in share.samples {
        if gain >= LEAST_GAIN {
            break;
        }
        gain += occupancy * gain_of_sample(broker, due[place].clone(), extent, offset).await? / SAMPLES as f64;
    }
    Ok(gain >= LEAST_GAIN)
}

/// By which part the pieces of `extent` from `offset` on would shrink.
async fn gain_of_sample(broker: &Broker, mut recoding: Recoding, extent: ExtentId, offset: i64) -> Result<f64> {
    let (mut draft, mut source, mut stored_bytes) = (Draft::default(), Source::new(broker), 0);
    source.bytes = SAMPLE_BYTES;
    let end = recoding.work.to;
    for (entry, piece) in source.read(&mut recoding.work, offset, end).await?.0 {
        if let Some(piece) = piece.ok().filter(|_| entry.span.extent == extent) {
            draft.add(piece.batches().collect(), entry.max_timestamp, piece.claims());
            stored_bytes += entry.span.length;
        }
    }
    let keys = load_keys(broker, &mut recoding).await?;
    // New keys do not count, in the hope that they come again.
    let recoded_bytes = super::encode(broker, draft, keys).await?.0.bytes();
    Ok(1.0 - recoded_bytes as f64 / stored_bytes.max(1) as f64)
}
