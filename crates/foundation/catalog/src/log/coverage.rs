//! Which records of a topic an epoch has read.
//!
//! An epoch lists its offsets by the names of its sources. The topic that has such a name today may be a later one, or the
//! source may lie outside the log.

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{JOB_HOLD, Layout, Log, PartitionId, Rules, Topic};
use crate::Catalog;
use crate::job::Epoch;
use crate::ledger::{Bounds, EpochDescription};

/// The epochs that have read a topic before that many deletions are refused, as if they had read a namesake.
const MOST_LIVES: usize = 16;

/// A topic's life, in epochs. Cluster version 1 notes none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Epochs {
    /// The newest one when it was made, or last brought back.
    pub made_after: Option<Epoch>,
    /// The first and the last that have read it.
    read_in: Option<Bounds<Epoch>>,
    /// The same for each time before it was deleted and brought back. It is new in cluster version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    read_before: Vec<Bounds<Epoch>>,
}

impl Epochs {
    /// For a topic that comes back. The epochs in between may have read another of its name.
    pub fn end_life(&mut self) {
        // One that came back at cluster version 3 may have such epochs among those that it has noted.
        let earliest = self.made_after.map_or(Epoch(0), Epoch::next);
        self.read_before.extend(self.read_in.take().map(|it| Bounds { first: it.first.max(earliest), ..it }));
        self.read_before.drain(..self.read_before.len().saturating_sub(MOST_LIVES));
    }
}

/// What a reader of one epoch is to see of a topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// The records before the offsets that the epoch lists.
    Listed,
    /// None, since the job began to read it later.
    Nothing,
    /// All, since it is no input of the job.
    Everything,
    /// The epoch has read another topic of its name, or may have.
    Namesake,
}

impl Layout {
    /// That of the topic `name` at `epoch`, which `is_listed` if it has offsets under that name.
    pub fn coverage(&self, name: &str, epoch: Epoch, is_listed: bool, is_newest: bool) -> Option<Coverage> {
        let topic = self.topics.get(name)?;
        let Epochs { made_after, read_in, ref read_before } = topic.epochs;
        let may_be_input = self.rules.may_be_input(name);
        let is_read_later = self.rules.is_input(name) || read_before.iter().chain(&read_in).any(|it| epoch < it.last);
        // For a topic without a date, which has never been brought back. Ids are given out in order, so an earlier topic of
        // its name has left a hole before its own.
        let follows_a_deletion = || {
            let ids = self.topics.values().flat_map(|it| it.ids());
            ids.filter(|id| *id < topic.first()).count() < topic.first().0 as usize
        };
        let unread = if is_read_later { Coverage::Nothing } else { Coverage::Everything };
        Some(if !is_listed {
            unread
        } else if read_before.iter().any(|it| (it.first..=it.last).contains(&epoch)) {
            Coverage::Listed
        } else if !is_newest && made_after.is_some_and(|it| epoch <= it) && self.deleted_partitions > 0 {
            Coverage::Namesake
        } else if read_in.is_some_and(|it| it.first <= epoch && (epoch <= it.last || may_be_input)) {
            Coverage::Listed
        } else if !is_newest && made_after.is_none() && follows_a_deletion() {
            Coverage::Namesake
        } else if made_after.is_some() && read_in.is_none() && self.rules.knows_inputs() {
            // Each epoch that has read it would have been noted.
            Coverage::Everything
        } else if may_be_input || made_after.is_none() && !is_newest && self.rules.has_inputs() {
            Coverage::Listed
        } else {
            unread
        })
    }
}

impl Rules {
    fn may_be_input(&self, topic: &str) -> bool {
        self.is_input(topic) || !self.knows_inputs()
    }
}

impl Log {
    /// The newest epoch when the topic `name` was made, if that is known.
    pub(crate) fn made_after(&self, name: &str) -> Option<Epoch> {
        self.layout.topics.get(name)?.epochs.made_after
    }
}

impl Catalog {
    /// A topic with records that the first job reads. Until the job has said which those are, it may read any.
    pub fn input_in_log(&self) -> Option<&str> {
        let Log { layout, partitions, .. } = &self.log;
        let has_records = |id: PartitionId| {
            let bounds = partitions[id.0 as usize].bounds;
            self.records_within(id, bounds.earliest()..bounds.end) > 0
        };
        let mut inputs = layout.topics.iter().filter(|(name, _)| layout.rules.may_be_input(name));
        inputs.find(|(_, topic)| topic.ids().any(has_records)).map(|(name, _)| name.as_str())
    }

    /// Notes that a topic has just been made.
    pub(super) fn date_topic(&mut self, name: &str) {
        self.date_growth(name, 0);
        let epoch = Some(self.jobs.first().ledger.head()).filter(|_| self.plan.version >= ClusterVersion::SECOND);
        self.log.layout.topics.entry(name.to_owned()).and_modify(|topic| topic.epochs.made_after = epoch);
    }

    /// Notes the topics that an epoch has read. No broker needs to know, so the layout keeps its version.
    ///
    /// A source may have a topic's name, and lie elsewhere. The job's hold is on partitions, and so says which it really reads.
    pub(crate) fn note_topics_read(&mut self, EpochDescription { epoch, offsets, .. }: &EpochDescription) {
        let (Log { layout: Layout { topics, rules, .. }, groups, .. }, last) = (&mut self.log, *epoch);
        let needs_hold = self.plan.version >= ClusterVersion::THIRD && rules.knows_inputs();
        let is_read =
            |topic: &Topic| !needs_hold || topic.epochs.read_in.is_some() || groups.has_offset(JOB_HOLD, topic.first());
        let names = offsets.chunk_by(|a, b| a.topic == b.topic).map(|it| &it[0].topic);
        for name in names.filter(|name| self.plan.version >= ClusterVersion::SECOND && rules.may_be_input(name)) {
            if let Some(topic) = topics.get_mut(name).filter(|topic| is_read(topic)) {
                topic.epochs.read_in = Some(Bounds { first: topic.epochs.read_in.map_or(last, |it| it.first), last });
            }
        }
    }
}
