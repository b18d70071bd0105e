//! Which records the log held at one moment.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_catalog::log::{Bounds, CountCompactions, Layout, PartitionId, Survey};
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;

/// Each topic's partitions, in order. It keeps no record from going, so a reader must check that none has.
pub(crate) struct LogSnapshot {
    survey: Rc<LogSurvey>,
    /// Most transactions read no topic.
    topics: OnceCell<BTreeMap<String, Vec<PartitionState>>>,
}

/// What the catalog said at that moment. Transactions that begin together share it.
pub(crate) struct LogSurvey {
    layout: Layout,
    bounds: Vec<Bounds>,
    compactions: BTreeMap<PartitionId, u64>,
}

pub(in crate::source) struct PartitionState {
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

impl LogSurvey {
    pub async fn take(meta: &Meta) -> LogSurvey {
        // These come first, so that a compaction between the two queries counts as a later one.
        let compactions = count_compactions(meta, None).await;
        let (layout, bounds) = meta.query(Survey).await;
        LogSurvey { layout, bounds, compactions }
    }
}

impl LogSnapshot {
    pub fn of(survey: Rc<LogSurvey>) -> LogSnapshot {
        LogSnapshot { survey, topics: OnceCell::new() }
    }

    pub fn layout(&self) -> &Layout {
        &self.survey.layout
    }

    pub(in crate::source) fn partitions(&self, topic: &str) -> Option<&[PartitionState]> {
        let LogSurvey { layout, bounds, compactions } = &*self.survey;
        let state = |id: PartitionId| PartitionState {
            id,
            bounds: bounds[id.0 as usize],
            compactions: compactions.get(&id).copied().unwrap_or(0),
            head: Cell::new(Head::Unseen),
        };
        let topics = layout.topics.iter().map(|(name, topic)| (name.clone(), topic.ids().map(state).collect()));
        self.topics.get_or_init(|| topics.collect()).get(topic).map(Vec::as_slice)
    }
}

pub(super) async fn count_compactions(meta: &Meta, only: Option<PartitionId>) -> BTreeMap<PartitionId, u64> {
    if meta.version() < ClusterVersion::SECOND { BTreeMap::new() } else { meta.query(CountCompactions(only)).await }
}
