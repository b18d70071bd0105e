//! Passing over the offsets that a former [incarnation](crate::incarnations) may have given out.

use weir_runtime::version::ClusterVersion;

use super::{Log, PartitionId};

impl Log {
    /// Where each partition ends, by its id.
    pub(crate) fn ends(&self) -> Vec<i64> {
        self.partitions.iter().map(|partition| partition.bounds.end).collect()
    }

    /// Gives `offset`, which is beyond every end, to the next record of each partition, even of those that are yet to be made.
    pub(crate) fn jump_to(&mut self, offset: i64, version: ClusterVersion) {
        self.first_offset = offset;
        if version >= ClusterVersion::FOURTH {
            self.layout.has_lost_ids = true;
            self.layout_changed();
        }
        // Their partitions may have gone to other members in the time that is lost.
        self.groups.rosters = Default::default();
        self.partitions.iter_mut().for_each(|partition| partition.bounds.end = offset);
    }

    /// Each partition, with its topic and its number there.
    pub(crate) fn partition_names(&self) -> impl Iterator<Item = (PartitionId, &str, i32)> {
        let topics = self.layout.topics.iter();
        topics.flat_map(|(name, topic)| topic.ids().zip(0..).map(move |(id, number)| (id, name.as_str(), number)))
    }
}
