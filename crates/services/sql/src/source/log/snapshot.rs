//! Which records the log held at one moment.

use std::cell::Cell;
use std::collections::BTreeMap;

use weir_catalog::log::{Bounds, CountCompactions, Layout, PartitionId, Survey};
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;

/// Each topic's partitions, in order. It keeps no record from going, so a reader must check that none has.
pub(crate) struct LogSnapshot {
    pub(super) layout: Layout,
    topics: BTreeMap<String, Vec<PartitionState>>,
}

pub(super) struct PartitionState {
    /// A topic that is made again has others.
    pub id: PartitionId,
    pub bounds: Bounds,
    pub compactions: u64,
    /// What its readers know of the records from its start on.
    head: Cell<Head>,
}

#[derive(Clone, Copy)]
enum Head {
    /// Nobody has read the partition.
    Unseen,
    /// All records before `offset` have timestamps before `since_ms`.
    Older { since_ms: i64, offset: i64 },
}

impl PartitionState {
    /// Where to read from, for a query of all its records.
    pub fn start(&self) -> i64 {
        if let Head::Unseen = self.head.get() {
            self.head.set(Head::Older { since_ms: i64::MIN, offset: self.bounds.start });
        }
        self.bounds.start
    }

    /// Where to read from, if a search for `since_ms` has found `first` while the partition began at `start` or before.
    ///
    /// The search says nothing of records that have gone since the snapshot. They can be left out if their `peak` is lower,
    /// or an earlier search has passed them. Or if nobody has seen them, and the query does not reach back to them: to
    /// that reader they went before.
    pub fn start_since(&self, since_ms: i64, first: i64, start: i64, peak: Option<i64>) -> i64 {
        let is_sure = match self.head.get() {
            _ if peak.is_some_and(|peak| peak < since_ms) => true,
            Head::Unseen => start < first,
            Head::Older { since_ms: known_ms, offset } => known_ms <= since_ms && start <= offset,
        };
        if !is_sure && start > self.bounds.start {
            return self.start();
        }
        self.head.set(Head::Older { since_ms, offset: first });
        first
    }
}

impl LogSnapshot {
    pub async fn take(meta: &Meta) -> LogSnapshot {
        // These come first, so that a compaction between the two queries counts as a later one.
        let compactions = count_compactions(meta, None).await;
        let (layout, bounds) = meta.query(Survey).await;
        let state = |id: PartitionId| PartitionState {
            id,
            bounds: bounds[id.0 as usize],
            compactions: compactions.get(&id).copied().unwrap_or(0),
            head: Cell::new(Head::Unseen),
        };
        let topics = layout.topics.iter().map(|(name, topic)| (name.clone(), topic.ids().map(state).collect()));
        LogSnapshot { topics: topics.collect(), layout }
    }

    pub(super) fn partitions(&self, topic: &str) -> Option<&[PartitionState]> {
        self.topics.get(topic).map(Vec::as_slice)
    }
}

pub(super) async fn count_compactions(meta: &Meta, only: Option<PartitionId>) -> BTreeMap<PartitionId, u64> {
    if meta.version() < ClusterVersion::SECOND { BTreeMap::new() } else { meta.query(CountCompactions(only)).await }
}
