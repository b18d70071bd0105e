//! Tells which topic of a name a consumer's offset is from.
//!
//! A commit names its topic only by name. But most clients send the leader's epoch of the last batch that they read with
//! it. Weir's leaders need no epochs, so a batch has its partition's id there, which no later topic shares.

use weir_catalog::log::PartitionId;

/// Above any of Apache Kafka's, which may come with offsets that are copied from there.
const FIRST: i32 = 1 << 30;

pub(super) fn epoch_of(partition: PartitionId) -> i32 {
    FIRST + partition.0 as i32
}

pub(super) fn is_of_former_topic(epoch: i32, partition: PartitionId) -> bool {
    (FIRST..epoch_of(partition)).contains(&epoch)
}
