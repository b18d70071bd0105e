//! The job's hold on the log, which follows its sources through upgrades.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Log, PartitionId, Topic};
use crate::job::Generation;
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand};

/// The group whose offsets keep retention from passing what the job may still read.
pub const JOB_HOLD: &str = "hold:job";

impl Log {
    /// Holds `topics` for a program that cannot do so itself until it runs. They need not exist yet.
    pub(crate) fn promise_to_job(&mut self, topics: BTreeSet<String>) {
        self.promised_topics = topics;
    }

    /// Whether the job reads `topic`, is about to, or may yet go back to a program that does.
    pub(super) fn feeds_job(&self, topic: &str) -> bool {
        let is_held = |topic: &Topic| topic.ids().take(1).any(|first| self.groups.has_offset(JOB_HOLD, first));
        self.layout.rules.is_input(topic)
            || self.promised_topics.contains(topic)
            || self.layout.topics.get(topic).is_some_and(is_held)
    }

    /// The partitions that a program which has yet to run needs whole.
    pub(super) fn promised_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions_of(&self.promised_topics)
    }

    /// About how many bytes the records take that the job has yet to commit, counting one copy.
    pub(crate) fn uncommitted_bytes(&self) -> u64 {
        let held = self.groups.offsets_of(JOB_HOLD);
        let held = held.filter_map(|(id, offset)| Some((self.partitions.get(id.0 as usize)?, offset.max(0))));
        let behind = held.filter(|(partition, offset)| *offset < partition.bounds.end);
        behind
            .map(|(partition, offset)| partition.bytes_between(offset, partition.bounds.end))
            .fold(0, u64::saturating_add)
    }

    fn partitions_of(&self, topics: &BTreeSet<String>) -> impl Iterator<Item = PartitionId> {
        topics.iter().filter_map(|name| self.layout.topics.get(name)).flat_map(Topic::ids)
    }
}

/// Lets go of every topic but those `kept`. A dropped source cannot do that itself: its code is gone.
///
/// Only a generation that has completed a checkpoint may, since until then the job can go back to a program that
/// reads other topics. One that is over may not, since its successor may hold new ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NarrowJobHold {
    /// The generation that asks.
    pub generation: Generation,
    /// The topics that it reads.
    pub kept: BTreeSet<String>,
}

impl JobCommand for NarrowJobHold {
    type Reply = ();

    fn apply_to(self, job_id: JobId, Catalog { jobs, log, .. }: &mut Catalog, _: &Context) {
        let job = &mut jobs[job_id].job;
        if job_id == JobId::FIRST && job.generation == self.generation && job.is_established() {
            let kept = log.partitions_of(&self.kept).collect();
            log.groups.keep_only(JOB_HOLD, &kept);
            if !job.awaits_upgrade() {
                log.promised_topics.clear();
            }
        }
    }
}
