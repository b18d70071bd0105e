//! The settings of one topic, under Kafka's names.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Records stay as they were written for at least this long, so that a producer's retry can be compared with them.
/// Brokers serve them from memory for no longer.
pub const LEAST_COMPACTION_LAG_MS: u64 = 300_000;

/// What has been set for one topic. Brokers check the names and values, and write numbers in their plain form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicConfig(pub BTreeMap<String, String>);

impl TopicConfig {
    /// Whether a record may go once a later one has its key.
    pub fn compacts(&self) -> bool {
        self.0.get("cleanup.policy").is_some_and(|policy| policy.contains("compact"))
    }

    fn deletes(&self) -> bool {
        self.0.get("cleanup.policy").is_none_or(|policy| policy.contains("delete"))
    }

    /// For how long it keeps records, unless the cluster's retention decides that.
    pub fn age_ms(&self) -> Option<u64> {
        if self.deletes() { self.limit("retention.ms") } else { Some(u64::MAX) }
    }

    /// How many bytes each partition keeps.
    pub(super) fn partition_bytes(&self) -> Option<u64> {
        self.limit("retention.bytes").filter(|_| self.deletes())
    }

    /// The size of the largest batch that it takes.
    pub fn batch_bytes(&self) -> Option<u64> {
        self.limit("max.message.bytes")
    }

    pub(super) fn compaction_lag_ms(&self) -> u64 {
        self.limit("min.compaction.lag.ms").unwrap_or(0).max(LEAST_COMPACTION_LAG_MS)
    }

    /// For how long a record may wait for its first compaction, however little else is new.
    pub(super) fn most_compaction_lag_ms(&self) -> Option<u64> {
        self.limit("max.compaction.lag.ms").filter(|&ms| ms < i64::MAX as u64)
    }

    pub(super) fn tombstone_ms(&self) -> u64 {
        self.limit("delete.retention.ms").unwrap_or(86_400_000)
    }

    /// The part of a partition that must be new before it is compacted again.
    pub(super) fn dirty_ratio(&self) -> f64 {
        self.0.get("min.cleanable.dirty.ratio").and_then(|ratio| ratio.parse().ok()).unwrap_or(0.5)
    }

    /// Kafka writes -1 for no limit.
    fn limit(&self, name: &str) -> Option<u64> {
        self.0.get(name).map(|number| number.parse().unwrap_or(u64::MAX))
    }
}
