//! What running clients hold on to under a topic's name, and which therefore passes from each topic of that name to the next.

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;

use super::{Layout, Log, PartitionId, Topic, topics::MOST_PARTITIONS};
use crate::sessions::ClusterId;

/// That of a name which is first used at cluster version 4 is the default, so that not even a restore changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// With `timeline`, it makes [the id of the name](Topic::identity_of_name).
    first: u32,
    timeline: u64,
    has_epochs: bool,
    /// Whether the name has gone back to a topic with lower ids.
    #[serde(default)]
    pub has_gone_back: bool,
}

impl Topic {
    /// Its topic id, if it is called `name` in `cluster`.
    ///
    /// A restore or a copy keeps the ids of the topics that it has. It gives partitions' ids out again, but on another timeline.
    pub fn identity(&self, name: &str, cluster: ClusterId) -> u128 {
        identity(name, self.first(), self.timeline, cluster)
    }

    /// An id that all later topics of its name share with it. One from before cluster version 4 has its own.
    pub fn identity_of_name(&self, name: &str, cluster: ClusterId) -> u128 {
        let Lineage { first, timeline, .. } = self.lineage();
        identity(name, PartitionId(first), timeline, cluster)
    }

    /// Whether Weir 0.3.0 may have told clients of a leader epoch under its name. It did so for a topic that it made again.
    pub fn has_epochs(&self) -> bool {
        self.lineage().has_epochs
    }

    fn lineage(&self) -> Lineage {
        let own = || Lineage {
            first: self.first().0,
            timeline: self.timeline,
            has_epochs: self.reuses_offsets(),
            has_gone_back: false,
        };
        self.lineage.unwrap_or_else(own)
    }
}

impl Layout {
    /// A number for each partition, by its id, that never falls from one topic of a name to the next.
    ///
    /// It is that id, as in earlier releases, to which a cluster can go back even by a restore. But once a name may have got
    /// lower ids again, it is above all ids for good.
    pub fn ranks(&self) -> Vec<u32> {
        let mut ranks = Vec::from_iter(0..self.partition_ids());
        let topics = self.topics.values().filter(|topic| self.has_lost_ids || topic.lineage().has_gone_back);
        topics.flat_map(Topic::ids).for_each(|id| ranks[id.0 as usize] = MOST_PARTITIONS as u32);
        ranks
    }
}

impl Log {
    /// For the topic that takes `name` now, whether it is new or is brought back.
    pub(super) fn lineage_of(&self, name: &str) -> Lineage {
        self.deleted_topics.last(name).map(Topic::lineage).unwrap_or_default()
    }
}

fn identity(name: &str, first: PartitionId, timeline: u64, cluster: ClusterId) -> u128 {
    let made_as = [name.as_bytes(), &first.0.to_le_bytes()].concat();
    // Kafka's tools would take an id for an option if its Base64 began with a hyphen, which needs the highest bit.
    SipHasher13::new_with_keys(cluster.fingerprint(), timeline).hash(&made_as).as_u128() >> 1
}
