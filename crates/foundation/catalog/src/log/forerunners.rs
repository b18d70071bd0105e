//! What is known of the deleted topics that had a topic's name. Their producers and consumers may have outlived them.
//!
//! None of it is the new topic's: that starts without records, groups' offsets or sequence numbers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Log, PartitionId, Topic};
use crate::{Catalog, Query};

/// So many deleted topics of one name keep their streams.
const MOST_DELETED_TOPICS: usize = 16;

/// The deleted topics whose streams are kept, by name and oldest first. Their producers count on in a later one of that name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeletedTopics(BTreeMap<String, Vec<Topic>>);

impl DeletedTopics {
    /// Gives the partitions whose streams are no longer to be kept.
    pub fn add(&mut self, name: &str, topic: &Topic) -> Vec<PartitionId> {
        let topics = self.0.entry(name.to_owned()).or_default();
        topics.push(topic.clone());
        if topics.len() > MOST_DELETED_TOPICS { topics.remove(0).ids().collect() } else { Vec::new() }
    }
}

/// Sums up all deleted topics of one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Forerunners {
    /// The first partition of the earliest. Leaders go by it, so that a consumer stays with the broker that knows it.
    pub first: PartitionId,
    /// By the number of a partition, the highest offset at which one has ended.
    pub ends: Vec<i64>,
}

impl Log {
    pub(super) fn forerunners_of(&self, name: &str) -> Option<Forerunners> {
        let last = self.deleted_topics.0.get(name)?.last()?;
        let mut all = last.forerunners.clone().unwrap_or(Forerunners { first: last.first(), ends: Vec::new() });
        all.ends.resize(all.ends.len().max(last.partitions as usize), 0);
        for (end, id) in all.ends.iter_mut().zip(last.ids()) {
            *end = self.partitions[id.0 as usize].bounds.end.max(*end);
        }
        Some(all)
    }
}

/// Asks for the partitions of deleted topics that had the name and the number of this one, and still have their streams.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FormerPartitions(pub PartitionId);

impl Query for FormerPartitions {
    type Reply = Vec<PartitionId>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Vec<PartitionId> {
        let Some((name, number)) = log.layout.name_of(self.0) else { return Vec::new() };
        log.deleted_topics.0.get(name).into_iter().flatten().filter_map(|topic| topic.partition(number)).collect()
    }
}
