//! What no retention, deletion or compaction may touch.

use std::collections::BTreeMap;

use weir_runtime::faults::planted;

use super::PartitionId;
use crate::Catalog;

/// The oldest offset that a hold needs in each partition.
pub(super) struct HeldOffsets {
    by_partition: BTreeMap<PartitionId, i64>,
    /// Until the job has run, nobody knows which topics it reads.
    pub is_all_held: bool,
}

impl HeldOffsets {
    /// The highest offset, up to `start`, before which records may go.
    pub fn limit(&self, partition: PartitionId, start: i64) -> i64 {
        if self.is_all_held { 0 } else { self.named(partition).map_or(start, |held| held.min(start)) }
    }

    pub fn allow(&self, partition: PartitionId, start: i64) -> bool {
        self.limit(partition, start) == start
    }

    /// What is held for a reader that is known to need it.
    pub fn named(&self, partition: PartitionId) -> Option<i64> {
        self.by_partition.get(&partition).copied().filter(|_| !planted("log-ignores-holds"))
    }
}

impl Catalog {
    pub(super) fn held_offsets(&self) -> HeldOffsets {
        let unknown = self.log.partitions_unknown_to_job();
        let whole = unknown.map(|id| (id, self.log.partitions[id.0 as usize].bounds.start));
        let mut by_partition = BTreeMap::new();
        for (partition, offset) in self.log.groups.holds().chain(whole) {
            by_partition.entry(partition).and_modify(|oldest| *oldest = offset.min(*oldest)).or_insert(offset);
        }
        HeldOffsets { by_partition, is_all_held: self.plan.wanted.workers() > 0 && !self.job.has_run() }
    }
}
