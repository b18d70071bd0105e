//! Each job's hold on the log, which follows its sources through upgrades.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::index::Partition;
use super::{Log, PartitionId, Topic};
use crate::job::Generation;
use crate::jobs::JobId;
use crate::ledger::Offset;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// The group whose offsets keep retention from passing what the first job may still read.
pub const JOB_HOLD: &str = "hold:job";

/// What lies between that and the id, in the hold of an added job.
const ADDED: &str = "/added-by-weir/";

/// Whether `group` is the hold of a job, or would be.
pub fn is_job_hold(group: &str) -> bool {
    JobId::of_hold(group).is_some()
}

impl JobId {
    /// The group that is its hold.
    pub fn hold(self) -> String {
        if self == JobId::FIRST { JOB_HOLD.to_owned() } else { format!("{JOB_HOLD}{ADDED}{}", self.0) }
    }

    /// The job whose hold `group` is, or would be.
    pub fn of_hold(group: &str) -> Option<JobId> {
        let id = match group.strip_prefix(JOB_HOLD)? {
            "" => return Some(JobId::FIRST),
            number => JobId(number.strip_prefix(ADDED)?.parse().ok()?),
        };
        (id.hold() == group).then_some(id)
    }
}

impl Log {
    /// Holds `topics` for a program that cannot do so itself until it runs. They need not exist yet.
    pub(crate) fn promise_to_job(&mut self, job_id: JobId, topics: BTreeSet<String>) {
        match job_id {
            JobId::FIRST => self.promised_topics = topics,
            // A job that was resumed may not have put its hold back yet. Its next program needs these from their start.
            _ => {
                let held = self.held_inputs.get_mut(&job_id).into_iter().flatten();
                held.filter(|(name, _)| topics.contains(*name)).flat_map(|it| it.1).for_each(|it| it.needed = 0);
                self.promised_to_added.entry(job_id).or_default().extend(topics);
            }
        }
    }

    fn end_promise(&mut self, job_id: JobId) {
        match job_id {
            JobId::FIRST => self.promised_topics.clear(),
            _ => _ = self.promised_to_added.remove(&job_id),
        }
    }

    /// Notes what the topics of an added job that stops have lost so far.
    pub(crate) fn note_held_inputs(&mut self, job_id: JobId) {
        for (name, _) in self.layout.rules.inputs_of(job_id) {
            let now = self.losses_of(job_id, name);
            self.held_inputs.entry(job_id).or_default().entry(name.clone()).or_insert(now);
        }
    }

    /// Where that was not noted, takes all that a topic has ever lost for lost since the job stopped.
    pub(crate) fn doubt_held_inputs(&mut self, job_id: JobId) {
        for (name, _) in self.layout.rules.inputs_of(job_id) {
            self.held_inputs.entry(job_id).or_default().entry(name.clone()).or_default();
        }
    }

    /// Lets retention and compaction go on as if the added job were not there.
    pub(crate) fn lift_hold(&mut self, job_id: JobId) {
        self.end_promise(job_id);
        self.groups.remove(&job_id.hold());
        self.lifted.insert(job_id);
    }

    /// Holds what is left of all that an added job's hold had kept, until the job has said how far it has got.
    pub(crate) fn hold_inputs_anew(&mut self, job_id: JobId) {
        self.lifted.remove(&job_id);
        let inputs = self.layout.rules.inputs_of(job_id).map(|(name, _)| name.clone());
        self.promised_to_added.entry(job_id).or_default().extend(inputs);
    }

    pub(crate) fn forget_reader(&mut self, job_id: JobId, version: ClusterVersion) {
        self.lift_hold(job_id);
        self.lifted.remove(&job_id);
        self.held_inputs.remove(&job_id);
        self.change_rules(|rules| rules.replace_inputs(job_id, BTreeMap::new(), version));
    }

    /// The jobs that read `topic`, are about to, or may yet go back to a program that does.
    pub(super) fn jobs_fed_by(&self, topic: &str) -> impl Iterator<Item = JobId> {
        let is_held = |topic: &Topic| topic.ids().take(1).any(|first| self.groups.has_offset(JOB_HOLD, first));
        let feeds_first = self.layout.rules.is_input(topic)
            || self.promised_topics.contains(topic)
            || self.layout.topics.get(topic).is_some_and(is_held);
        // An added job's rules are set with its promise, and outlast its program until the next has a checkpoint.
        feeds_first.then_some(JobId::FIRST).into_iter().chain(self.layout.rules.added_readers(topic))
    }

    /// Those of them that have not stopped.
    pub(super) fn jobs_needing(&self, topic: &str) -> impl Iterator<Item = JobId> {
        self.jobs_fed_by(topic).filter(|id| !self.lifted.contains(id))
    }

    pub(super) fn feeds_job(&self, topic: &str) -> bool {
        self.jobs_fed_by(topic).next().is_some()
    }

    pub(super) fn feeds_other_job(&self, topic: &str, job_id: JobId) -> bool {
        self.jobs_fed_by(topic).any(|id| id != job_id)
    }

    /// The partitions that a program which has yet to run needs, each with the offset from which it does.
    pub(super) fn promised_offsets(&self) -> impl Iterator<Item = (PartitionId, i64)> {
        let promises =
            self.promised_to_added.iter().map(|(&id, it)| (id, it)).chain([(JobId::FIRST, &self.promised_topics)]);
        promises.flat_map(move |(job_id, topics)| {
            topics.iter().flat_map(move |name| self.promised_offsets_of(job_id, name))
        })
    }

    /// A topic is needed whole, unless the job is only being resumed.
    fn promised_offsets_of(&self, job_id: JobId, name: &str) -> impl Iterator<Item = (PartitionId, i64)> {
        let before = self.held_inputs.get(&job_id).and_then(|topics| topics.get(name));
        self.layout.topics.get(name).into_iter().flat_map(Topic::ids).enumerate().map(move |(number, id)| {
            let needed = before.and_then(|all| all.get(number)).map_or(0, |it| it.needed);
            (id, self.partitions[id.0 as usize].bounds.earliest().max(needed))
        })
    }

    /// About how many bytes the records take that the first job has yet to commit, counting one copy.
    pub(crate) fn uncommitted_bytes(&self) -> u64 {
        let held = self.groups.offsets_of(JOB_HOLD);
        let held = held.filter_map(|(id, offset)| Some((self.partitions.get(id.0 as usize)?, offset.max(0))));
        let behind = held.filter(|(partition, offset)| *offset < partition.bounds.end);
        behind
            .map(|(partition, offset)| partition.bytes_between(offset, partition.bounds.end))
            .fold(0, u64::saturating_add)
    }

    /// For each partition of one of its topics, the offset from which an added job's hold keeps the records.
    pub(super) fn offsets_held_by(&self, job_id: JobId, name: &str) -> Vec<(PartitionId, i64)> {
        let offsets = BTreeMap::from_iter(self.groups.offsets_of(&job_id.hold()));
        let is_promised = self.promised_to_added.get(&job_id).is_some_and(|topics| topics.contains(name));
        let held = |(id, promised): (PartitionId, i64)| {
            let bounds = self.partitions[id.0 as usize].bounds;
            let offset = offsets.get(&id).copied().filter(|&offset| offset >= 0);
            let whole = if is_promised { Some(promised) } else { offset.is_none().then(|| bounds.earliest()) };
            (id, offset.into_iter().chain(whole).min().unwrap_or(0).max(bounds.origin))
        };
        self.promised_offsets_of(job_id, name).map(held).collect()
    }

    /// Whether the log still has every record that it held for an added job when that stopped, from those on that it
    /// has `committed`. A hold follows the commits by some seconds.
    ///
    /// A backfill may need earlier ones, so this only says whether resuming is worth a try. The job checks for itself.
    pub(crate) fn has_kept_inputs_of(&self, job_id: JobId, committed: &[Offset]) -> bool {
        let committed =
            BTreeMap::from_iter(committed.iter().map(|it| ((&it.topic, it.partition as usize), it.next_offset)));
        self.held_inputs.get(&job_id).into_iter().flatten().all(|(name, before)| {
            let ids = self.layout.topics.get(name).into_iter().flat_map(Topic::ids);
            ids.enumerate().all(|(number, id)| {
                let (before, now) = (before.get(number).copied().unwrap_or_default(), &self.partitions[id.0 as usize]);
                let needed = committed.get(&(name, number)).map_or(before.needed, |&it| it.max(before.needed));
                now.bounds.start <= needed.max(before.start) && !Losses { needed, ..before }.lacks_compacted(now)
            })
        })
    }

    /// A number that changes whenever records of a job's topics expire, are deleted, or are compacted.
    pub(crate) fn losses_of_input(&self, job_id: JobId) -> u64 {
        let losses = self.layout.rules.inputs_of(job_id).flat_map(|(name, _)| self.losses_of(job_id, name));
        losses.flat_map(|it| [it.start as u64, it.compactions]).fold(0, u64::wrapping_add)
    }

    /// Those of each partition of one of its topics.
    fn losses_of(&self, job_id: JobId, topic: &str) -> Vec<Losses> {
        let losses = |(id, needed): (PartitionId, i64)| {
            let Partition { bounds, segments, .. } = &self.partitions[id.0 as usize];
            Losses { start: bounds.start, compactions: segments.compactions, needed }
        };
        self.offsets_held_by(job_id, topic).into_iter().map(losses).collect()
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
        if job.generation == self.generation && job.is_established() {
            let kept = log.partitions_of(&self.kept).collect();
            log.groups.keep_only(&job_id.hold(), &kept);
            if !job.awaits_upgrade() {
                log.end_promise(job_id);
                log.held_inputs.remove(&job_id);
            }
        }
    }
}

/// What a partition has lost so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Losses {
    /// The records before this offset have expired.
    start: i64,
    compactions: u64,
    /// The job's hold kept the records from this offset on.
    needed: i64,
}

impl Losses {
    /// Whether compaction may since have removed one of those.
    fn lacks_compacted(self, now: &Partition) -> bool {
        now.segments.compactions > self.compactions && now.segments.sifted_end() > self.needed
    }
}

/// One partition of a topic that the log has stopped holding for a job. One that was added later began at 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldPartition {
    /// Where it began when the job stopped.
    pub start: i64,
    /// Whether records that the job still needed may have been compacted away since.
    pub is_compacted: bool,
}

/// Asks what the log held of each topic of an added job when that stopped, unless it has completed a checkpoint since.
///
/// A checkpoint does not show every loss: it may lack a topic that an upgrade has just added, and it excuses the gaps that
/// a compacted topic had at the job's first read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadHeldInputs;

impl JobQuery for ReadHeldInputs {
    type Reply = BTreeMap<String, Vec<HeldPartition>>;

    fn answer_for(&self, job_id: JobId, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let compare = |(topic, before): (&String, &Vec<Losses>)| {
            let ids = log.layout.topics.get(topic).into_iter().flat_map(Topic::ids);
            let partitions = ids.enumerate().map(|(number, id)| {
                let before = before.get(number).copied().unwrap_or_default();
                HeldPartition {
                    start: before.start,
                    is_compacted: before.lacks_compacted(&log.partitions[id.0 as usize]),
                }
            });
            (topic.clone(), partitions.collect())
        };
        log.held_inputs.get(&job_id).into_iter().flatten().map(compare).collect()
    }
}
