//! What a reader has fetched and not yet yielded, and whose turn it is.
//!
//! One fetch can hold seconds of a partition. If each were read to its end before the next, a worker with two partitions
//! would leave one of them unread for whole epochs, and the job's lag is that of its oldest unread record.

use std::collections::{BTreeMap, VecDeque};

use futures::future::LocalBoxFuture;
use weir_kafka::Batch;

/// What has been fetched of one partition, and not yet yielded.
pub(super) struct Stretch {
    pub index: usize,
    pub batches: VecDeque<Batch>,
    /// Whether the first of them is open in the reader.
    pub is_begun: bool,
    pub end: i64,
    /// If it has gaps, nothing of it is yielded before this has found them harmless.
    pub doubt: Option<LocalBoxFuture<'static, anyhow::Result<()>>>,
}

/// At most one for each partition. One that is begun comes first, and then the oldest. Those of one age take turns.
pub(super) struct Stretches {
    append_time: fn(&Batch) -> Option<i64>,
    line: BTreeMap<(bool, Option<i64>, u64), Stretch>,
    turns: u64,
}

impl Stretches {
    pub fn new(append_time: fn(&Batch) -> Option<i64>) -> Stretches {
        Stretches { append_time, line: BTreeMap::new(), turns: 0 }
    }

    pub fn push(&mut self, stretch: Stretch) {
        self.turns += 1;
        let appended_ms = stretch.batches.front().and_then(self.append_time);
        self.line.insert((!stretch.is_begun, appended_ms, self.turns), stretch);
    }

    pub fn pop(&mut self) -> Option<Stretch> {
        self.line.pop_first().map(|(_, stretch)| stretch)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Stretch> {
        self.line.values()
    }
}
