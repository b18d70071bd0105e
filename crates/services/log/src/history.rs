//! Reads records from the stores, by way of the index.

use std::{cell::Cell, collections::BTreeMap, pin::pin, rc::Rc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use weir_catalog::log::{Entry, FindRecords, Page, PartitionId, StagedPage, Want};
use weir_kafka::ErrorCode;
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Format, Moment, Sampler};
use weir_store::ReadError;

use crate::allowance::{Allowance, Slot};
use crate::{broker::Broker, door::Guest, errand::Errand, memory::Held, recoded, stretch::Stretch};

const PAGE_FORMAT: Format = Format { name: "a page of the log's index", oldest: 1, version: 1 };
const PATIENCE: Duration = Duration::from_secs(10);
/// A limit that has grown holds for so many times its own length.
const LIMITS_REMEMBERED: u32 = 4;
/// How often an overdue read looks whether the bucket still fails.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// After a read has failed, so many of its partitions are tried at a time, for so long.
const READS_APART: (usize, Duration) = (8, Duration::from_secs(2));

pub(crate) type Outcomes = BTreeMap<PartitionId, Result<Stretch, ErrorCode>>;

/// How long a read may take. It doubles when it runs out, or stores that are only slow would never give a large batch.
#[derive(Default)]
pub(crate) struct Patience(Cell<(Duration, Moment)>);

impl Patience {
    fn limit(&self, now: Moment) -> Duration {
        let (longer, until) = self.0.get();
        if now < until { longer } else { PATIENCE }
    }

    fn allow(&self, limit: Duration, now: Moment) {
        let limit = limit.max(self.limit(now));
        self.0.set((limit, now + limit * LIMITS_REMEMBERED));
    }
}

/// For each want, neighbouring batches from the first that can satisfy it. None, if there is none or if its offset
/// is below the partition's start, which the broker's view then shows. An offset in a gap gets what follows the gap.
/// A search by time may get batches without any record that is late enough, and must then go on after them.
///
/// The reading stops with the entry that passes `most_bytes`, so later wants may get fewer batches or none.
///
/// However many the wants, this takes one query, and then one round of reads for each level of the index.
///
/// Nothing is gathered before the user has room for it, and the answer counts towards the guest's memory.
pub(crate) async fn read<'a>(
    broker: &Rc<Broker>,
    Guest { allowance, memory, .. }: &'a Guest,
    wants: &[Want],
    most_bytes: u64,
) -> Result<(Vec<Stretch>, Held<'a>), ErrorCode> {
    let reading = async {
        let slot = allowance.history_read().await;
        Errand::new(&broker.host, read_in(slot, broker.clone(), wants.to_vec(), most_bytes)).await
    };
    let limit = broker.history_patience.limit(broker.host.now());
    let stretches = match broker.host.timeout(limit, reading).await {
        Ok(outcome) => outcome?,
        Err(_) if broker.store.has_failing_read() => return Err(ErrorCode::KafkaStorageError),
        Err(_) => return Err(ErrorCode::NotLeaderOrFollower),
    };
    let held = memory.hold(stretches.iter().map(Stretch::memory_bytes).sum());
    Ok((stretches, held))
}

/// Like [`read`], but a partition whose records are lost or out of reach fails no other.
pub(crate) async fn read_each<'a>(
    broker: &Rc<Broker>,
    guest: &'a Guest,
    mut wants: Vec<Want>,
    most_bytes: u64,
) -> (Outcomes, Vec<Held<'a>>) {
    let partitions = wants.iter().map(|want| want.partition);
    let code = match read(broker, guest, &wants, most_bytes).await {
        Ok((stretches, held)) => return (partitions.zip(stretches.into_iter().map(Ok)).collect(), vec![held]),
        Err(code) => code,
    };
    let (mut outcomes, mut all_held) = (Outcomes::from_iter(partitions.map(|it| (it, Err(code)))), Vec::new());
    if code == ErrorCode::KafkaStorageError && wants.len() > 1 {
        let (count, (at_once, patience)) = (wants.len() as u64, READS_APART);
        // There may not be time for all, and the next fetch names them in the same order.
        wants.rotate_left((broker.host.random() % count) as usize);
        let read_one = async |want: Want| (want, read(broker, guest, &[want], most_bytes.div_ceil(count)).await);
        let reads = stream::iter(wants).map(read_one).buffer_unordered(at_once);
        let mut reads = pin!(reads.take_until(broker.host.sleep(patience)));
        let mut bytes = 0;
        while bytes < most_bytes
            && let Some((want, outcome)) = reads.next().await
        {
            if let Ok((mut stretches, held)) = outcome {
                outcomes.insert(want.partition, Ok(stretches.remove(0)));
                bytes += held.bytes() as u64;
                all_held.push(held);
            }
        }
    }
    (outcomes, all_held)
}

async fn read_in(slot: Slot, broker: Rc<Broker>, wants: Vec<Want>, most_bytes: u64) -> Result<Vec<Stretch>, ErrorCode> {
    let reading = async {
        let mut gone = None;
        loop {
            let error = match read_once(&broker, &slot.allowance, &wants, most_bytes).await {
                Ok(stretches) => return Ok(stretches),
                Err(error) => error,
            };
            // Retention or recoding may have overtaken the read. The catalog will say so.
            if !matches!(error.downcast_ref(), Some(&ReadError::Gone(extent)) if gone.replace(extent) != Some(extent)) {
                tracing::error!(%error, "cannot read the log");
                return Err(ErrorCode::KafkaStorageError);
            }
            broker.host.sleep(Duration::from_millis(100)).await;
        }
    };
    let (limit, mut reading) = (broker.history_patience.limit(broker.host.now()), pin!(reading));
    if let Ok(outcome) = broker.host.timeout(limit, &mut reading).await {
        return outcome;
    }
    // The fetch gets its error. The read goes on, to tell a slow bucket, which earns more time, from a silent one.
    while broker.store.has_failing_read() {
        if let Ok(outcome) = broker.host.timeout(LOOK_PERIOD, &mut reading).await {
            outcome?;
            break;
        }
    }
    broker.history_patience.allow(2 * limit, broker.host.now());
    Err(ErrorCode::NotLeaderOrFollower)
}

async fn read_once(
    broker: &Broker,
    allowance: &Allowance,
    wants: &[Want],
    most_bytes: u64,
) -> anyhow::Result<Vec<Stretch>> {
    reached("log-reads-history");
    let (mut selections, mut gap_ends) = (Vec::new(), Vec::new());
    for (want, (bounds, entries)) in wants.iter().zip(broker.meta.query(FindRecords(wants.to_vec())).await) {
        broker.view.borrow_mut().advance(want.partition, bounds);
        let is_fetch_in_log = want.timestamp == i64::MIN && (bounds.start..bounds.end).contains(&want.offset);
        gap_ends.push((is_fetch_in_log && entries.is_empty()).then_some(bounds.end));
        selections.push(if want.offset < bounds.start { Vec::new() } else { entries });
    }
    while selections.iter().flatten().any(|entry| entry.level > 0) {
        let ends = Vec::from_iter(selections.iter().map(|entries| Some(entries.last()?.next_offset)));
        descend(broker, wants, &mut selections).await?;
        // A page that was cut keeps the highest timestamp of the part that went, so a search may find nothing in it.
        for ((gap_end, end), _) in gap_ends.iter_mut().zip(ends).zip(&selections).filter(|(_, it)| it.is_empty()) {
            *gap_end = end.or(*gap_end);
        }
    }
    // However little is wanted, each entry is read whole, and can be as large as a batch.
    let mut bytes = 0;
    for entries in &mut selections {
        entries.retain(|entry| (bytes < most_bytes).then(|| bytes += entry.read_bytes()).is_some());
    }
    let _reading = allowance.store_read(bytes).await;
    let mut buffers = read_pieces(broker, selections.iter().flatten()).await?.into_iter();
    allowance.take_turn().await;
    allowance.charge(bytes as usize);
    let stretches = wants.iter().zip(&selections).zip(gap_ends).map(|((want, entries), gap_end)| {
        let mut stretch = gap_end.map_or_else(Stretch::default, Stretch::over_gap);
        entries.iter().zip(buffers.by_ref()).for_each(|(entry, bytes)| stretch.push(entry, bytes));
        stretch.skip_to(want.offset);
        stretch
    });
    Ok(stretches.collect())
}

/// The entries of the first pieces for `want`, for the broker's own use.
pub(crate) async fn entries(broker: &Broker, want: Want) -> Result<Vec<Entry>, ReadError> {
    let (bounds, entries) = broker.meta.query(FindRecords(vec![want])).await.remove(0);
    let (wants, mut selections) = ([Want { offset: want.offset.max(bounds.start), ..want }], [entries]);
    while selections[0].iter().any(|entry| entry.level > 0) {
        descend(broker, &wants, &mut selections).await?;
    }
    Ok(std::mem::take(&mut selections[0]))
}

/// The note and the batches of each of `entries`.
pub(crate) async fn read_pieces(broker: &Broker, entries: impl Iterator<Item = &Entry>) -> anyhow::Result<Vec<Bytes>> {
    let stored = broker.store.read_many(&Vec::from_iter(entries.map(|entry| entry.span))).await?;
    recoded::decode(broker, stored).await
}

/// Replaces each page among `selections` with those of its entries that are needed.
async fn descend(broker: &Broker, wants: &[Want], selections: &mut [Vec<Entry>]) -> Result<(), ReadError> {
    reached("log-reads-pages");
    let spans: Vec<_> = selections.iter().flatten().filter(|entry| entry.level > 0).map(|entry| entry.span).collect();
    let mut pages = broker.store.read_many(&spans).await?.into_iter();
    for (want, selection) in wants.iter().zip(selections) {
        let mut entries = Vec::new();
        for &entry in selection.iter() {
            match entry.level {
                0 => entries.push(entry),
                _ => entries.extend(entry.children(decode_page(&pages.next().expect("each page was read")))),
            }
        }
        *selection = want.select(entries);
    }
    Ok(())
}

pub(crate) fn encode_page(Page { partition, entries }: &Page, cluster: ClusterVersion) -> (StagedPage, Vec<u8>) {
    let bytes = postcard::to_extend(entries, vec![PAGE_FORMAT.written_at(cluster) as u8])
        .expect("entries can always be encoded");
    let (oldest, newest) = (entries[0], entries[entries.len() - 1]);
    let staged = StagedPage {
        partition: *partition,
        bytes: bytes.len() as u32,
        level: oldest.level,
        base_offset: oldest.base_offset,
        next_offset: newest.next_offset,
    };
    (staged, bytes)
}

/// Names all that a broker stores, beside the batches.
pub fn show_formats(sampler: &mut impl Sampler) {
    sampler.packed::<Vec<Entry>>(&format!("page of the log's index {}", PAGE_FORMAT.version));
    sampler.packed::<Vec<weir_catalog::extents::Span>>("dictionary of a recoded piece of the log");
    crate::sequencer::show_formats(sampler);
}

pub(crate) fn decode_page(bytes: &[u8]) -> Vec<Entry> {
    // A broker keeps nothing, so stopping it is harmless, and better than telling readers that records are gone.
    PAGE_FORMAT.check(bytes[0]).unwrap_or_else(|unknown| panic!("{unknown}"));
    postcard::from_bytes(&bytes[1..]).expect("the store has verified the page")
}

#[cfg(test)]
mod tests {
    #[test]
    #[should_panic(expected = "a page of the log's index has format 2,")]
    fn a_page_of_another_format_is_not_read() {
        super::decode_page(&[2, 0]);
    }
}
