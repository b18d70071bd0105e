//! Takes a broker's partitions to the catalog's [goal](weir_catalog::log::Recode). Small ones share their writes and their command.

use std::collections::BTreeMap;

use anyhow::Result;
use weir_catalog::log::{PartitionId, Recode, RecodedRange, Recoding, Rewriting, StoredDictionary};
use weir_runtime::faults::reached;
use weir_store::{Appender, AppenderOptions};

use super::draft::{Draft, Form, Keys};
use super::output::{self, Output, Stored};
use super::source::Source;
use crate::broker::Broker;
use crate::recoded::{self, TOPIC_DICTIONARY_BYTES};

/// A step's page takes no more entries once it has so many.
const FULL_PAGE: usize = 256;
/// Sending a byte to two other zones costs about as much as keeping this part of one for a month.
const LEAST_GAIN: f64 = 0.125;
const SAMPLES: u64 = 4;
const SAMPLE_BYTES: u64 = 256 << 10;

/// Steps that have yet to be written.
struct Steps<'a> {
    broker: &'a Broker,
    /// A dictionary outlasts the records that it was written with, so it has other extents. Dropping these seals all.
    appenders: [Appender; 2],
    steps: Vec<(Rewriting, StoredDictionary)>,
    outputs: Vec<Output>,
    bytes: u64,
    full_bytes: u64,
    versions: BTreeMap<PartitionId, u64>,
}

/// Gives the [versions](Rewriting::version) that its steps have left.
pub(super) async fn recode(broker: &Broker, due: Vec<Recoding>) -> BTreeMap<PartitionId, u64> {
    let (appenders, full_bytes) =
        ([(); 2].map(|()| broker.store.appender(AppenderOptions::default())), broker.settings.segment_bytes / 4);
    let mut steps = Steps {
        broker,
        appenders,
        steps: Vec::new(),
        outputs: Vec::new(),
        bytes: 0,
        full_bytes,
        versions: BTreeMap::new(),
    };
    let (mut source, bytes) = (Source::new(broker), due.iter().map(|it| it.bytes).sum());
    source.skips_pieces = bytes >= full_bytes && !would_pay(broker, &due, bytes).await.unwrap_or(true);
    for recoding in due {
        let partition = recoding.work.partition;
        if let Err(error) = steps.add(&mut source, recoding).await {
            tracing::warn!("the records of {partition:?} are not recoded for now: {error}");
        }
    }
    steps.commit().await;
    steps.versions
}

/// Tries a few pieces, spread evenly over all the `bytes` that are due.
async fn would_pay(broker: &Broker, due: &[Recoding], bytes: u64) -> Result<bool> {
    let mut gain = 0.0;
    for sample in 0..SAMPLES {
        let mut before = bytes * (2 * sample + 1) / (2 * SAMPLES);
        let found = due.iter().find(|it| before.checked_sub(it.bytes).map(|left| before = left).is_none());
        let Some(mut recoding) = found.cloned() else { return Ok(true) };
        let (Rewriting { from, to, .. }, mut draft, mut source) =
            (recoding.work, Draft::default(), Source::new(broker));
        source.bytes = SAMPLE_BYTES;
        let offset = from + ((to - from) as f64 * before as f64 / recoding.bytes as f64) as i64;
        fill(&mut draft, &mut source, &mut recoding.work, offset).await?;
        let (plain_bytes, keys) = (draft.bytes, load_keys(broker, &mut recoding).await?);
        // New keys do not count, in the hope that they come again.
        let sizes = super::encode(broker, draft, keys).await?.0.pieces.into_iter().map(|(entry, form)| match form {
            Form::Recoded { body, .. } => body.len() as u64,
            Form::Plain(_) => entry.bytes,
            Form::Unmoved => 0,
        });
        gain += (1.0 - sizes.sum::<u64>() as f64 / plain_bytes.max(1) as f64) / SAMPLES as f64;
        if gain >= LEAST_GAIN {
            return Ok(true);
        }
    }
    reached("log-leaves-noise");
    Ok(false)
}

/// Adds some pieces from `offset` on, and gives the offset after them.
async fn fill(draft: &mut Draft, source: &mut Source<'_>, work: &mut Rewriting, offset: i64) -> Result<i64> {
    let (found, next) = source.read(work, offset, work.to).await?;
    for (entry, piece) in found {
        match piece {
            Ok(piece) => draft.add(piece.batches().collect(), entry.max_timestamp, piece.claims()),
            Err(extent) => draft.add_unmoved(entry, extent),
        }
    }
    Ok(next)
}

async fn load_keys(broker: &Broker, Recoding { work, bytes, dictionary, .. }: &mut Recoding) -> Result<Keys> {
    let (spans, mut parts, mut most_bytes) = (&mut dictionary.parts, Vec::new(), 0);
    // A few records are not worth indexing many keys for.
    if 64 * *bytes >= spans.iter().map(|span| span.length).sum() {
        // One that cannot be read is begun again.
        parts = recoded::load(broker, spans).await.unwrap_or_default();
        let layout = &broker.view.borrow().layout;
        let partitions = layout.name_of(work.partition).map_or(1, |(topic, _)| layout.topics[topic].ids().count());
        most_bytes = TOPIC_DICTIONARY_BYTES / partitions;
    }
    spans.truncate(parts.len());
    Ok(broker.host.compute(move || Keys::new(parts, most_bytes)).await?)
}

impl Steps<'_> {
    async fn add(&mut self, source: &mut Source<'_>, mut recoding: Recoding) -> Result<()> {
        let mut keys =
            if source.skips_pieces { Keys::new(Vec::new(), 0)? } else { load_keys(self.broker, &mut recoding).await? };
        let Recoding { mut work, mut dictionary, mut pages, .. } = recoding;
        while work.from < work.to {
            let (mut draft, mut offset, mut is_full) = (Draft::default(), work.from, false);
            while offset < work.to && !is_full {
                offset = fill(&mut draft, source, &mut work, offset).await?;
                is_full = self.bytes + draft.bytes >= self.full_bytes || draft.pieces() >= FULL_PAGE;
            }
            if draft.pieces() == 0 {
                // Retention has taken them meanwhile.
                break;
            }
            self.bytes += draft.bytes;
            let encoded;
            (encoded, keys) = super::encode(self.broker, draft, keys).await?;
            let (parts, pages) = (dictionary.parts.clone(), std::mem::take(&mut pages));
            self.outputs.push(Output { partition: work.partition, encoded, parts, pages });
            self.steps.push((Rewriting { to: offset, ..work }, dictionary.clone()));
            if is_full {
                let Some(last) = self.commit().await else { break };
                dictionary = last.dictionary.unwrap_or(dictionary);
            }
            (work.from, work.version) = (offset, work.version + 1);
        }
        Ok(())
    }

    /// Gives the last range, if the catalog has taken it. Others are asked for again.
    async fn commit(&mut self) -> Option<RecodedRange> {
        let outputs = Some(std::mem::take(&mut self.outputs)).filter(|outputs| !outputs.is_empty())?;
        self.bytes = 0;
        let (stored, _holds) = output::write(self.broker, &outputs, self.appenders.each_ref()).await;
        let ranges = self.steps.drain(..).zip(outputs).zip(stored);
        let ranges = Vec::from_iter(ranges.map(
            |(((step, mut dictionary), output), Stored { entry, last_piece, parts, pages })| {
                dictionary.parts = parts;
                let dictionary = Some(dictionary).filter(|it| !it.parts.is_empty());
                RecodedRange { step, entry, last_piece, dictionary, unmoved: output.encoded.unmoved, pages }
            },
        ));
        let (last, steps) = (ranges.last().cloned(), Vec::from_iter(ranges.iter().map(|it| it.step)));
        let are_taken = super::commit(self.broker, Recode(ranges)).await;
        let taken = steps.iter().zip(&are_taken).filter(|(_, is_taken)| **is_taken);
        self.versions.extend(taken.map(|(step, _)| (step.partition, step.version + 1)));
        last.filter(|_| are_taken.ends_with(&[true])).inspect(|_| reached("log-recodes"))
    }
}
