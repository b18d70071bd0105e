//! Creating, changing and deleting topics.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{Hazard, Log, LogPolicy, PartitionId, Ruling, Topic, TopicConfig};
use crate::jobs::JobId;
use crate::{Catalog, Command, Context, Query};

/// Those of deleted topics count too, since no id is given out twice.
pub(super) const MOST_PARTITIONS: usize = 100_000;
/// One worker may have to name all of a topic's partitions in one request, and `weir verify` those of three topics. A
/// broker reads no request that names over about 15,000.
pub const MOST_TOPIC_PARTITIONS: u32 = 4096;

/// Why a name cannot be used again yet. The catalog cannot refuse that, since voters of 0.3.0 would apply the command.
pub const NAME_WAS_USED: &str = "a deleted topic has had this name, or may have, and its consumers would skip records of \
     the new one. Finish the upgrade with `weir raise-version`, and then try again";

/// Creates a topic.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CreateTopic {
    /// Its name.
    pub name: String,
    /// How many partitions it is to have.
    pub partitions: u32,
    /// Only says whether it could be created.
    pub is_trial: bool,
    /// Its own settings.
    #[serde(default)]
    pub config: TopicConfig,
}

/// Why a topic was not created or changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum TopicRefusal {
    #[error("the topic already exists")]
    Exists,
    #[error("a topic's name must be 1 to 249 letters, digits, dots, hyphens and underscores")]
    BadName,
    #[error("a topic may have 1 to {MOST_TOPIC_PARTITIONS} partitions, and all that were ever made {MOST_PARTITIONS}")]
    BadPartitionCount,
    #[error("there is no such topic")]
    Unknown,
    #[error("the topic already has {0} partitions; ask for more than that")]
    NoGrowth(u32),
    #[error(
        "the topic feeds a job, and more partitions would reorder a key's records. Stop its producers, let the job catch \
         up, and upgrade to one that tolerates `Hazard::Reordering`. A job in SQL needs a second topic instead: see \
         \"Adding partitions\" in docs/log.md"
    )]
    FeedsJob,
    #[error("the job has yet to start, and to say what it needs of its topics; try again once it has")]
    AwaitsJob,
    #[error(
        "the job reads the topic. So it cannot be deleted or compacted, and records can be deleted only up to the \
         offsets of the group `hold:job`"
    )]
    JobNeedsIt,
    #[error("a group whose id starts with `hold:` has yet to read the records; move its offsets on, or delete it")]
    Held,
    #[error("the offset is beyond the partition's end, or negative")]
    OutOfRange,
    #[error("the topic is a job's output. It cannot get more partitions, nor be deleted while the job writes to it")]
    JobWritesIt,
}

impl Command for CreateTopic {
    type Reply = Result<(), TopicRefusal>;

    fn apply(mut self, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let log = &mut catalog.log;
        log.check_new_topic(&self.name, self.partitions)?;
        if self.config.compacts() && log.feeds_job(&self.name) {
            return Err(TopicRefusal::JobNeedsIt);
        }
        if !self.is_trial {
            log.layout.rules.add_defaults(&self.name, &mut self.config);
            let topic = log.grow_topic(self.name.clone(), self.partitions, catalog.plan.version);
            topic.config = self.config;
            if catalog.plan.version >= ClusterVersion::THIRD {
                topic.timeline = catalog.history.timelines.latest().timeline;
            }
            catalog.date_topic(&self.name);
        }
        Ok(())
    }
}

/// Refuses a name that no topic may have.
pub fn check_topic_name(name: &str) -> Result<(), TopicRefusal> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_plain && name.len() <= 249 && !matches!(name, "" | "." | "..") { Ok(()) } else { Err(TopicRefusal::BadName) }
}

/// Gives a topic more partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddPartitions {
    /// Its name.
    pub name: String,
    /// How many it is to have in all.
    pub partitions: u32,
    /// Only says whether it could grow.
    pub is_trial: bool,
}

impl Command for AddPartitions {
    type Reply = Result<(), TopicRefusal>;

    fn apply(self, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let log = &mut catalog.log;
        let &Topic { partitions: present, is_output, .. } =
            log.layout.topics.get(&self.name).ok_or(TopicRefusal::Unknown)?;
        if is_output {
            return Err(TopicRefusal::JobWritesIt);
        } else if self.partitions <= present {
            return Err(TopicRefusal::NoGrowth(present));
        } else if self.partitions > MOST_TOPIC_PARTITIONS
            || log.partitions.len() + (self.partitions - present) as usize > MOST_PARTITIONS
        {
            return Err(TopicRefusal::BadPartitionCount);
        }
        match (log.layout.rules.on(&self.name, Hazard::Reordering), self.is_trial) {
            (Ruling::Allowed, true) => {}
            (Ruling::Allowed, false) => {
                log.grow_topic(self.name.clone(), self.partitions, catalog.plan.version);
                catalog.date_growth(&self.name, present);
            }
            (Ruling::Refused, true) => return Err(TopicRefusal::FeedsJob),
            (Ruling::Refused, false) => {
                log.count_refusals(self.name, Hazard::Reordering, 1);
                return Err(TopicRefusal::FeedsJob);
            }
            (Ruling::Undecided, _) => return Err(TopicRefusal::AwaitsJob),
        }
        Ok(())
    }
}

/// Changes a topic's settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigureTopic {
    /// Its name.
    pub name: String,
    /// The new values. A setting without one returns to what a job has asked for, or else to its default.
    pub changes: BTreeMap<String, Option<String>>,
    /// Only says whether they could be changed.
    pub is_trial: bool,
}

impl Command for ConfigureTopic {
    type Reply = Result<(), TopicRefusal>;

    fn apply(mut self, Catalog { log, plan, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let feeds_job = log.feeds_job(&self.name);
        let topic = log.layout.topics.get_mut(&self.name).ok_or(TopicRefusal::Unknown)?;
        let mut config = topic.config.clone();
        // Its broker has done this too, but may not have heard of the job yet.
        if plan.version >= ClusterVersion::THIRD {
            log.layout.rules.keep_defaults(&self.name, &config, &mut self.changes);
        }
        for (name, value) in self.changes {
            config.0.remove(&name);
            config.0.extend(value.map(|value| (name, value)));
        }
        if config.compacts() && !topic.config.compacts() && feeds_job {
            return Err(TopicRefusal::JobNeedsIt);
        }
        if !self.is_trial && config != topic.config {
            if topic.config.age_ms().is_some() && config.age_ms().is_none() {
                log.history.demand_mark();
            }
            topic.config = config;
            // The next tick says what is old enough by the new settings.
            topic.ids().for_each(|id| log.partitions[id.0 as usize].segments.ripe_end = 0);
            log.layout_changed();
        }
        Ok(())
    }
}

/// Deletes a topic, with its records and the offsets that groups have in it. From cluster version 3 it can be
/// [brought back](super::UndeleteTopic) for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteTopic {
    /// Its first partition. Unlike a name, that cannot come to mean a later topic while the command is held up.
    pub first: PartitionId,
}

impl Command for DeleteTopic {
    type Reply = Result<(), TopicRefusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let (name, topic) = catalog.log.topic_of(self.first)?;
        let (name, ids) = (name.to_owned(), Vec::from_iter(topic.ids()));
        if catalog.log.feeds_job(&name) {
            return Err(TopicRefusal::JobNeedsIt);
        } else if catalog.is_written_by_job(&name) {
            return Err(TopicRefusal::JobWritesIt);
        }
        catalog
            .check_may_delete(&name, ids.iter().map(|&id| (id, catalog.log.partitions[id.0 as usize].bounds.end)))?;

        catalog.keep_gaps_of(&name);
        let Catalog { log, extents, plan, .. } = catalog;
        if plan.version >= ClusterVersion::THIRD {
            log.put_in_trash(extents, &name, context, plan.version);
        } else {
            ids.iter().for_each(|id| log.partitions[id.0 as usize].clear(extents));
        }
        let forgotten = match plan.version >= ClusterVersion::SECOND {
            true => log.deleted_topics.add(&name, &log.layout.topics[&name]),
            false => ids.clone(),
        };
        forgotten.iter().for_each(|id| log.partitions[id.0 as usize].sequences.clear(extents));
        // Without its streams, it would take its producers' retries for new records.
        forgotten.first().into_iter().for_each(|&first| log.purge(extents, first));
        log.groups.forget(&name, |partition| ids.binary_search(&partition).is_ok(), plan.version);
        log.refusals.retain(|(topic, _), _| *topic != name);
        log.duplicates.remove(&name);
        log.aging.remove(&name);
        log.layout.topics.remove(&name);
        log.layout.deleted_partitions += ids.len() as u32;
        log.layout_changed();
        Ok(())
    }
}

/// Deletes a partition's records before an offset. Replies with the offset at which it then starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeleteRecords {
    /// Whose they are.
    pub partition: PartitionId,
    /// The first offset to keep. It may be the partition's end.
    pub before: i64,
}

impl Command for DeleteRecords {
    type Reply = Result<i64, TopicRefusal>;

    fn apply(self, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let (name, _) = catalog.log.topic_of(self.partition)?;
        let bounds = catalog.log.partitions[self.partition.0 as usize].bounds;
        if !(0..=bounds.end).contains(&self.before) {
            return Err(TopicRefusal::OutOfRange);
        } else if self.before > bounds.earliest() {
            catalog.check_may_delete(name, [(self.partition, self.before)])?;
            catalog.log.partitions[self.partition.0 as usize].trim(&mut catalog.extents, self.before);
        }
        Ok(self.before.max(bounds.earliest()))
    }
}

impl Log {
    pub(super) fn check_new_topic(&self, name: &str, partitions: u32) -> Result<(), TopicRefusal> {
        check_topic_name(name)?;
        let total = self.partitions.len() + partitions as usize;
        if self.layout.topics.contains_key(name) {
            return Err(TopicRefusal::Exists);
        } else if !(1..=MOST_TOPIC_PARTITIONS).contains(&partitions) || total > MOST_PARTITIONS {
            return Err(TopicRefusal::BadPartitionCount);
        }
        Ok(())
    }

    fn topic_of(&self, partition: PartitionId) -> Result<(&str, &Topic), TopicRefusal> {
        let (name, _) = self.layout.name_of(partition).ok_or(TopicRefusal::Unknown)?;
        Ok((name, &self.layout.topics[name]))
    }
}

impl Catalog {
    /// Refuses to let partitions of `topic` have these `starts`, if a hold or the job needs a record before them.
    fn check_may_delete(
        &self,
        topic: &str,
        starts: impl IntoIterator<Item = (PartitionId, i64)>,
    ) -> Result<(), TopicRefusal> {
        let held = self.held_offsets();
        // Nothing says how far the job has read if its hold was lifted.
        let holds = Vec::from_iter(self.log.jobs_needing(topic).map(JobId::hold));
        let may_go =
            |(id, start)| held.allow(id, start) && holds.iter().all(|hold| self.log.groups.has_offset(hold, id));
        match starts.into_iter().all(may_go) {
            true => Ok(()),
            false if !holds.is_empty() => Err(TopicRefusal::JobNeedsIt),
            false if held.is_all_held => Err(TopicRefusal::AwaitsJob),
            false => Err(TopicRefusal::Held),
        }
    }
}

/// Asks for what holds for topics without settings of their own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadLogPolicy;

impl Query for ReadLogPolicy {
    type Reply = LogPolicy;

    fn answer(&self, catalog: &Catalog) -> LogPolicy {
        catalog.log.policy
    }
}

/// Asks for about how many bytes one copy of each partition's records takes, indexed by [`PartitionId`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionSizes;

impl Query for PartitionSizes {
    type Reply = Vec<u64>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Vec<u64> {
        log.partitions.iter().map(|it| it.bytes_between(it.bounds.start, it.bounds.end)).collect()
    }
}
