//! What is kept of deleted topics, since their consumers and producers may outlive them.
//!
//! A topic that takes such a name begins above every offset that the name has had. So an old position lies before all of
//! its records, whichever client holds it. It has none of the former records, groups' offsets or sequence numbers.
//!
//! No name is ever forgotten, because no time is long enough for a paused consumer. Each deleted topic has used up at least
//! one of the partitions that a cluster may ever make, so that limit bounds all of this.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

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
        topics.reserve_exact(1);
        topics.push(Topic { readers: Default::default(), ..topic.clone() });
        if topics.len() > MOST_DELETED_TOPICS { topics.remove(0).ids().collect() } else { Vec::new() }
    }

    /// The one that has had `name` last.
    pub fn last(&self, name: &str) -> Option<&Topic> {
        self.0.get(name)?.last()
    }

    /// Whether another topic has had `name` since `topic` did.
    pub fn is_followed(&self, name: &str, topic: &Topic) -> bool {
        self.last(name).is_some_and(|last| last.first() != topic.first())
    }

    /// Takes out one that is brought back.
    pub fn remove(&mut self, name: &str, topic: &Topic) {
        let topics = self.0.entry(name.to_owned()).or_default();
        topics.retain(|other| other.first() != topic.first());
        if topics.is_empty() {
            self.0.remove(name);
        }
    }
}

/// Sums up all deleted topics of one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Forerunners {
    /// The first partition of the earliest. Leaders go by it, so that they stay where they were.
    pub first: PartitionId,
    /// By the number of a partition, the highest offset at which one has ended. It is empty if the topic began above those.
    pub ends: Vec<i64>,
}

impl Log {
    /// The offset of the first record in each partition that the topic `name` gets now.
    pub(super) fn origin_for(&self, name: &str) -> i64 {
        if planted("recreated-topic-begins-at-zero") {
            return self.first_offset;
        }
        let named = self.forerunners_of(name).and_then(|all| all.ends.into_iter().max());
        self.first_offset.max(named.unwrap_or(0)).max(self.end_of_nameless())
    }

    /// Whether a consumer may still have a position under `name`, which no topic has now.
    pub(super) fn may_have_used(&self, name: &str) -> bool {
        self.deleted_topics.0.contains_key(name) || self.end_of_nameless() > self.first_offset
    }

    /// The highest offset of the topics that were deleted at cluster version 1. That noted no names, so they may have had any.
    fn end_of_nameless(&self) -> i64 {
        let mut is_named = vec![false; self.partitions.len()];
        let topics = self.layout.topics.values().chain(self.deleted_topics.0.values().flatten());
        topics.flat_map(Topic::ids).for_each(|id| is_named[id.0 as usize] = true);
        // The topics of a name that came before its oldest kept one lie in this range, and are summed up in that one.
        for oldest in self.deleted_topics.0.values().filter_map(|topics| topics.first()) {
            let earliest = oldest.forerunners.as_ref().map_or(oldest.first(), |it| it.first);
            is_named[earliest.0 as usize..oldest.first().0 as usize].fill(true);
        }
        let nameless = self.partitions.iter().zip(is_named).filter(|(_, is_named)| !is_named);
        nameless.map(|(partition, _)| partition.bounds.end).max().unwrap_or(0)
    }

    pub(super) fn forerunners_of(&self, name: &str) -> Option<Forerunners> {
        let last = self.deleted_topics.last(name)?;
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
