//! Which records the log held at one moment.

use std::collections::BTreeMap;

use weir_catalog::log::{Bounds, CountCompactions, PartitionId, Survey};
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;

/// Each topic's partitions, in order. It keeps no record from going, so a reader must check that none has.
pub(crate) struct LogSnapshot(BTreeMap<String, Vec<PartitionState>>);

#[derive(Clone, Copy)]
pub(super) struct PartitionState {
    /// A topic that is made again has others.
    pub id: PartitionId,
    pub bounds: Bounds,
    pub compactions: u64,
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
        };
        LogSnapshot(
            layout.topics.iter().map(|(name, topic)| (name.clone(), topic.ids().map(state).collect())).collect(),
        )
    }

    pub(super) fn partitions(&self, topic: &str) -> Option<&[PartitionState]> {
        self.0.get(topic).map(Vec::as_slice)
    }
}

pub(super) async fn count_compactions(meta: &Meta, only: Option<PartitionId>) -> BTreeMap<PartitionId, u64> {
    if meta.version() < ClusterVersion::SECOND { BTreeMap::new() } else { meta.query(CountCompactions(only)).await }
}
