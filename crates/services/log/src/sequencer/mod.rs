//! Decides which batches are new, and gives them their offsets, so that a producer's retries add nothing.
//!
//! How far each producer has got follows from the partition's records alone. The leader keeps that in a [`Table`], and
//! drafts each flush on it. The catalog takes the flush only if the partition still ends where the table does
//! ([`Append`](weir_catalog::log::Append)), and no batch is answered before that. So a table that is out of date costs a
//! flush, and never a wrong answer, and nothing here depends on a clock or on there being only one leader.
//!
//! A table is a cache of [what the stores have](weir_catalog::log::Sequences). A new leader reads the notes of the last
//! few seconds, and looks for any other stream in the runs when a batch of it comes. Only that stream waits meanwhile.
//! `model.rs` checks every order in which a broker's steps and its rivals' can come.

pub(crate) mod merger;
#[cfg(test)]
mod model;
pub(crate) mod note;
mod run;
mod stream;
mod table;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, rc::Rc, time::Duration};

use futures::future::join_all;
use tokio::sync::Notify;
use weir_catalog::log::{Merge, MergeSequences, MergedInto};
use weir_catalog::log::{PartitionId, Producers, Provenance, ReadSequences, Sequences, StreamId};
use weir_catalog::{extents::Span, incarnations::ListGaps};
use weir_runtime::{Moment, Sampler, faults::reached};
use weir_store::ReadError;

use crate::{Settings, broker::Broker};
pub(crate) use note::Placed;
pub(crate) use stream::{Claim, Fate, StreamEnd};
pub(crate) use table::{Draft, Offer};
use table::{Opening, Table};

/// So many partitions' sequences are asked for in one query.
const PARTITIONS_A_QUERY: usize = 64;
/// A broker that flushes often merges before its time, once a partition may have so many notes.
const MOST_NOTES: usize = 128;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The streams that must be read into each partition's table. With none, only the table is needed.
pub(crate) type Misses = BTreeMap<PartitionId, BTreeSet<StreamId>>;

#[derive(Default)]
pub(crate) struct Sequencer {
    tables: RefCell<BTreeMap<PartitionId, Table>>,
    producers: RefCell<Producers>,
    /// Since when each of these partitions is being read. It has one reader at a time, and is not swept meanwhile.
    loading: RefCell<BTreeMap<PartitionId, Moment>>,
    /// The most that any partition has had since the last merge.
    notes: Cell<usize>,
    /// Starts a merge before its time.
    merge_wanted: Notify,
}

impl Sequencer {
    /// Gives each of `offers` its fate, or none if it has to wait for [`load`]. All do if there is no draft.
    pub fn decide(
        broker: &Broker,
        partition: PartitionId,
        offers: impl ExactSizeIterator<Item = Offer>,
        has_room: bool,
    ) -> Option<(Draft, Vec<Option<Fate>>)> {
        let (mut table, producers) = (table(broker, partition)?, broker.sequencer.producers.borrow());
        let mut draft = table.draft(offers.len());
        let fates = offers.map(|offer| table.decide(&mut draft, &offer, &producers, has_room)).collect();
        Some((draft, fates))
    }

    /// Applies a draft that the catalog has taken.
    pub fn commit(&self, partition: PartitionId, draft: Draft) {
        if let Some(table) = self.tables.borrow_mut().get_mut(&partition) {
            table.commit(draft);
        }
    }

    /// Drops a table that has proved to be out of date.
    pub fn discard(&self, partition: PartitionId) {
        self.tables.borrow_mut().remove(&partition);
    }

    /// Counts a flush that wrote at most `notes` to each partition.
    pub fn count_notes(&self, notes: usize) {
        if self.notes.replace(self.notes.get() + notes) + notes >= MOST_NOTES {
            self.merge_wanted.notify_one();
        }
    }

    /// Whether more streams may be taken into memory. Beyond `cached_streams` a merge makes room, and at twice that they wait for it.
    pub fn has_room(&self, settings: &Settings) -> bool {
        let streams = self.streams(settings);
        if streams > settings.cached_streams {
            self.merge_wanted.notify_one();
        }
        streams <= 2 * settings.cached_streams
    }

    /// When the oldest read that is still under way began.
    pub fn loading_since(&self) -> Option<Moment> {
        self.loading.borrow().values().min().copied()
    }

    /// Those that the catalog keeps inline never leave memory, and do not count.
    fn streams(&self, settings: &Settings) -> usize {
        self.tables.borrow().values().map(|table| table.len().saturating_sub(settings.inline_streams)).sum()
    }
}

pub(crate) fn show_formats(sampler: &mut impl Sampler) {
    note::show_format(sampler);
    run::show_format(sampler);
}

/// The partition's table, unless the broker has none or knows it to be out of date.
fn table(broker: &Broker, partition: PartitionId) -> Option<RefMut<'_, Table>> {
    let mut tables = broker.sequencer.tables.borrow_mut();
    if tables.get(&partition)?.end < broker.view.borrow().bounds(partition).end {
        tables.remove(&partition);
    }
    RefMut::filter_map(tables, |tables| tables.get_mut(&partition)).ok()
}

/// Starts to read `misses`, apart from the partitions that are being read already. The flusher is woken as each is done.
pub(crate) fn load(broker: &Rc<Broker>, mut misses: Misses) {
    let mut loading = broker.sequencer.loading.borrow_mut();
    misses.retain(|partition, _| !loading.contains_key(partition));
    loading.extend(misses.keys().map(|&partition| (partition, broker.host.now())));
    while !misses.is_empty() {
        let some = misses.extract_if(.., |_, _| true).take(PARTITIONS_A_QUERY).collect();
        broker.host.spawn(load_some(broker.clone(), some)).detach();
    }
}

async fn load_some(broker: Rc<Broker>, misses: Misses) {
    let Broker { sequencer, staging, .. } = &*broker;
    let closed = Vec::from_iter(misses.keys().copied().filter(|&partition| table(&broker, partition).is_none()));
    let is_foreign = |id: &StreamId| sequencer.producers.borrow().provenance(id.producer) == Provenance::Foreign;
    let mut stored = BTreeMap::new();
    if !closed.is_empty() || misses.values().flatten().any(is_foreign) {
        let (producers, sequences) = broker.meta.query(ReadSequences(closed.clone())).await;
        sequencer.producers.borrow_mut().absorb(producers);
        stored.extend(closed.into_iter().zip(sequences));
    }
    let load_one = async |(partition, ids, stored): (_, _, Option<(i64, Sequences)>)| {
        let opened_at = stored.as_ref().map(|(end, sequences)| (*end, sequences.version));
        match fill(&broker, partition, ids, stored).await {
            Ok(()) => {}
            // A merge has replaced what was to be read.
            Err(ReadError::Gone(_)) => sequencer.discard(partition),
            Err(ReadError::Corrupt { .. })
                if let Some((end, version)) = opened_at
                    && follows_loss(&broker, end).await =>
            {
                give_up(&broker, partition, end, version).await;
            }
            Err(error) => {
                tracing::error!(%error, "cannot read producers' sequence numbers, so a partition takes no batch that needs them. If they are gone for good, `weir reincarnate` gives them up");
                broker.host.sleep(RETRY_PAUSE).await;
            }
        }
        sequencer.loading.borrow_mut().remove(&partition);
        staging.wake_for_leftovers();
    };
    join_all(misses.into_iter().map(|(partition, ids)| (partition, ids, stored.remove(&partition))).map(load_one))
        .await;
}

/// Whether a partition that ends at `end` has had no record since an operator accepted a loss.
async fn follows_loss(broker: &Broker, end: i64) -> bool {
    broker.meta.query(ListGaps).await.offsets.last().is_some_and(|gap| gap.next_offset == end)
}

/// Drops all of the partition's streams. A producer that carries on in one is then told of a gap.
async fn give_up(broker: &Broker, partition: PartitionId, end: i64, version: u64) {
    tracing::warn!(?partition, "producers' sequence numbers are part of the loss that was accepted, and are given up");
    let into = MergedInto::Run { kept_runs: 0, bytes: 0, directory_bytes: 0 };
    let merges = vec![Merge { partition, version, end, into }];
    _ = broker.meta.execute(MergeSequences { chunk: Span::default(), merges }).await;
}

/// Opens the partition's table from `stored`, if that is given, and has it learn `ids`.
async fn fill(
    broker: &Broker,
    partition: PartitionId,
    ids: BTreeSet<StreamId>,
    stored: Option<(i64, Sequences)>,
) -> Result<(), ReadError> {
    let Broker { sequencer, store, .. } = broker;
    if let Some((end, sequences)) = stored {
        reached("log-opens-sequences");
        let table = open(broker, end, sequences, ids).await?;
        sequencer.tables.borrow_mut().insert(partition, table);
    } else if let Some(spans) = table(broker, partition).map(|table| table.blocks_of(&ids)) {
        if !spans.is_empty() {
            reached("log-reads-runs");
        }
        let blocks = store.read_many(&spans).await?;
        table(broker, partition).into_iter().for_each(|mut table| table.learn(&ids, &blocks));
    }
    Ok(())
}

async fn open(
    Broker { store, .. }: &Broker,
    end: i64,
    sequences: Sequences,
    ids: BTreeSet<StreamId>,
) -> Result<Table, ReadError> {
    let bytes = store.read_many(&Opening::spans(&sequences)).await?;
    let mut opening = Opening::new(end, sequences, &bytes);
    let ids = &opening.ids() | &ids;
    let blocks = store.read_many(&opening.table.blocks_of(&ids)).await?;
    opening.table.learn(&ids, &blocks);
    Ok(opening.finish())
}

/// Where a stream ends, and the offsets of its last five batches in that epoch, whoever leads the partition.
pub(crate) async fn recent_batches(
    broker: &Broker,
    partition: PartitionId,
    id: StreamId,
) -> Result<(StreamEnd, Vec<Range<i64>>), ReadError> {
    let leads = broker.view.borrow().leads(partition);
    let cached = table(broker, partition).filter(|_| leads).and_then(|table| table.stream(id).cloned());
    let stream = match cached {
        Some(stream) => stream,
        None => {
            let (end, sequences) = broker.meta.query(ReadSequences(vec![partition])).await.1.remove(0);
            open(broker, end, sequences, [id].into()).await?.stream(id).expect("it has been learnt").clone()
        }
    };
    Ok((stream.end(), stream.recent.iter().map(|it| it.offset..it.offset + i64::from(it.records)).collect()))
}

/// The fate that each of `offers` would have if it came next, whoever leads its partition. Nothing is stored.
pub(crate) async fn foresee(broker: &Broker, offers: &[(PartitionId, Offer)]) -> Vec<Fate> {
    let mut fates = Vec::new();
    for offers in offers.chunks(PARTITIONS_A_QUERY) {
        let (producers, stored) = broker.meta.query(ReadSequences(offers.iter().map(|it| it.0).collect())).await;
        let judging = offers.iter().zip(stored).map(async |((_, offer), (end, sequences))| {
            let ids = BTreeSet::from_iter(offer.claim.map(|claim| claim.stream));
            let mut table = open(broker, end, sequences, ids).await.ok()?;
            table.decide(&mut table.draft(1), offer, &producers, true)
        });
        fates.extend(join_all(judging).await.into_iter().map(|fate| fate.unwrap_or(Fate::Unsequenced)));
    }
    fates
}
