use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Log, PartitionId, Topic};
use crate::catalog::job::Generation;
use crate::catalog::{Catalog, Command, Context};

pub const JOB_HOLD: &str = "hold:job";

impl Log {
    pub fn promise_to_job(&mut self, topics: BTreeSet<String>) {
        self.promised_topics = topics;
    }

    pub fn would_lose_unknown_partition(&self, starts: &[i64]) -> bool {
        let has_offset = |partition| self.groups.has_offset(JOB_HOLD, partition);
        let held = self.layout.topics.values().filter(|topic| topic.ids().any(has_offset));
        let added = held.flat_map(Topic::ids).filter(|&partition| !has_offset(partition));
        let mut places = self.partitions_of(&self.promised_topics).chain(added).map(|partition| partition.0 as usize);
        places.any(|place| starts.get(place).is_some_and(|&start| self.partitions[place].bounds.start < start))
    }

    fn partitions_of(&self, topics: &BTreeSet<String>) -> impl Iterator<Item = PartitionId> {
        topics.iter().filter_map(|name| self.layout.topics.get(name)).flat_map(Topic::ids)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NarrowJobHold {
    pub generation: Generation,
    pub kept: BTreeSet<String>,
}

impl Command for NarrowJobHold {
    type Reply = ();

    fn apply(self, Catalog { job, log, .. }: &mut Catalog, _: &Context) {
        if job.generation == self.generation && job.is_established() {
            let kept = log.partitions_of(&self.kept).collect();
            log.groups.keep_only(JOB_HOLD, &kept);
            if !job.awaits_upgrade() {
                log.promised_topics.clear();
            }
        }
    }
}
