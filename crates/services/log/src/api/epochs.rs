//! The leader epochs that clients are told. Weir's leaders need none, but clients hold on to the highest that they have seen
//! under a topic's name, and ignore whatever has a lower one. So none may ever go back.

use weir_catalog::log::{MOST_PARTITIONS, PartitionId};
use weir_runtime::version::ClusterVersion;

/// Above any of Apache Kafka's, which may come with offsets that are copied from there.
const FIRST: i32 = 1 << 30;

/// That of a partition's batches. librdkafka silently stops committing if it goes back.
///
/// Earlier releases add the partition's id. A name gets lower ids again from a restore, or when an older topic is brought
/// back, so all have one above those as soon as the cluster cannot go back to such a release.
pub(super) fn of_batches(partition: PartitionId, version: ClusterVersion) -> i32 {
    FIRST + if version >= ClusterVersion::FOURTH { MOST_PARTITIONS as i32 } else { partition.0 as i32 }
}
