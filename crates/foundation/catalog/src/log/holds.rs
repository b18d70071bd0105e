//! What no retention, deletion or compaction may touch.

use std::collections::{BTreeMap, BTreeSet};

use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

use super::{JOB_HOLD, PartitionId};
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
        let unknown = self.partitions_unknown_to_a_hold().into_iter();
        let bounds = |id: PartitionId| self.log.partitions.get(id.0 as usize).map(|it| it.bounds).unwrap_or_default();
        let whole = unknown.map(|id| (id, bounds(id).earliest())).chain(self.log.promised_offsets());
        let mut by_partition = BTreeMap::new();
        let offsets = self.log.groups.holds().flat_map(|hold| self.log.groups.offsets_of(hold));
        let offsets = offsets
            .map(|(id, offset)| (id, if offset < 0 { bounds(id).earliest() } else { offset.max(bounds(id).origin) }));
        for (partition, offset) in offsets.chain(whole) {
            by_partition.entry(partition).and_modify(|oldest| *oldest = offset.min(*oldest)).or_insert(offset);
        }
        HeldOffsets { by_partition, is_all_held: self.plan.wanted.workers() > 0 && !self.jobs.first().job.has_run() }
    }

    /// A hold covers topics. So it needs all of a partition that was added, or that it has yet to read a record of.
    fn partitions_unknown_to_a_hold(&self) -> BTreeSet<PartitionId> {
        let (topics, groups) = (Vec::from_iter(self.log.layout.topics.values()), &self.log.groups);
        let mut topic_of = vec![None; self.log.partitions.len()];
        for (index, topic) in topics.iter().enumerate() {
            topic.ids().for_each(|id| topic_of[id.0 as usize] = Some(index));
        }
        // How many holds know of each.
        let (mut by_topic, mut by_partition) = (vec![0; topics.len()], vec![0; topic_of.len()]);
        for hold in groups.holds().filter(|&hold| hold == JOB_HOLD || self.plan.version >= ClusterVersion::SECOND) {
            let mut read = BTreeSet::new();
            let subscribed = groups.topics_subscribed_by(hold).filter_map(|name| self.log.layout.topics.get(name));
            for topic in subscribed.filter_map(|topic| topic_of[topic.first().0 as usize]) {
                by_topic[topic] += usize::from(read.insert(topic));
            }
            for id in groups.partitions_known_to(hold) {
                if let Some(&Some(topic)) = topic_of.get(id.0 as usize) {
                    by_partition[id.0 as usize] += 1;
                    by_topic[topic] += usize::from(read.insert(topic));
                }
            }
        }
        let all = topics.iter().zip(by_topic).flat_map(|(topic, holds)| topic.ids().map(move |id| (id, holds)));
        let unknown = all.filter(|&(id, holds)| by_partition[id.0 as usize] < holds).map(|(id, _)| id);
        unknown.filter(|_| !planted("log-leaves-added-partition-unheld")).collect()
    }
}
