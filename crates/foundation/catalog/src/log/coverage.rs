//! Which records of a topic an epoch has read.
//!
//! An epoch lists its offsets by the names of its sources. The topic that has such a name today may be a later one, or the
//! source may lie outside the log.

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{JOB_HOLD, Layout, Log, Rules, Topic};
use crate::Catalog;
use crate::job::Epoch;
use crate::ledger::{Bounds, EpochDescription};

/// A topic's life, in epochs. Cluster version 1 notes none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Epochs {
    /// The newest one when it was made.
    made_after: Option<Epoch>,
    /// The first and the last that have read it.
    read_in: Option<Bounds<Epoch>>,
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
        let (Epochs { made_after, read_in }, may_be_input) = (topic.epochs, self.rules.may_be_input(name));
        let is_read_later = self.rules.is_input(name) || read_in.is_some_and(|it| epoch < it.last);
        // Ids are given out in order, so an earlier topic of its name has left a hole before its own.
        let follows_a_deletion = || {
            let ids = self.topics.values().flat_map(|it| it.ids());
            ids.filter(|id| *id < topic.first()).count() < topic.first().0 as usize
        };
        let unread = if is_read_later { Coverage::Nothing } else { Coverage::Everything };
        Some(if !is_listed {
            unread
        } else if read_in.is_some_and(|it| it.first <= epoch && (epoch <= it.last || may_be_input)) {
            Coverage::Listed
        } else if !is_newest && made_after.is_none_or(|made_after| epoch <= made_after) && follows_a_deletion() {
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
    /// Notes that a topic has just been made.
    pub(super) fn date_topic(&mut self, name: &str) {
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
