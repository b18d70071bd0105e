//! The cluster's jobs, each under an id that is never used again.
//!
//! A [`JobSlot`] has all that belongs to one job. Extents, topics, sessions and the ledger's
//! [readers](crate::ledger::Readers) belong to the cluster. A command or a query reaches a job in the envelope
//! [`InJob`](crate::InJob), and one without an envelope reaches the [first](JobId::FIRST).
//!
//! The first job is what the cluster is for. An *added* job runs on what that leaves: it has budgets, and no say in the
//! health of machines, in who leads a partition, or in when the plan takes effect.

mod added;
mod budget;
mod planned;
mod spell;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

pub(crate) use self::added::handle_event;
pub use self::added::{
    CanRead, ChangeJob, DraftJob, ListAddedPrograms, ListJobs, ListedJob, Refusal, RemoveJob, Schema, files_of,
};
pub use self::budget::{JobUsage, LEDGER_SINK};
pub use self::planned::{JobProcess, JobSettings, Phase, PlannedJob};
use crate::extents::ExtentId;
use crate::job::{Epoch, Job};
use crate::ledger::Ledger;
use crate::log::Output;

/// Names a job. A later job has a greater id, so a job that takes the name of a removed one inherits nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

impl JobId {
    /// The job that every cluster has from its founding on.
    pub const FIRST: JobId = JobId(0);

    /// Whether it is that one.
    pub fn is_first(&self) -> bool {
        *self == JobId::FIRST
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "job {}", self.0)
    }
}

/// A command or a query was sent to a job that the cluster does not have. Nothing was changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the cluster does not have {0}")]
pub struct NoSuchJob(pub JobId);

/// All that the catalog knows of one job. Its generations and epochs count apart from those of other jobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobSlot {
    /// Its coordinator, generation, program, latest checkpoint and savepoints.
    pub job: Job,
    /// Its tables, transactions and visible epochs.
    pub ledger: Ledger,
    /// The topics that it writes, and the records that it has prepared for them.
    pub(crate) output: Output,
    /// It stays empty for the first job.
    pub(crate) added: added::Added,
}

impl JobSlot {
    /// The job's newest epoch, once the latest checkpoint's output has been committed.
    pub fn decided_epoch(&self) -> Epoch {
        self.job.latest.map_or(Epoch(0), |latest| latest.epoch).max(self.ledger.head())
    }

    /// Each extent, as often as the job has retained it.
    pub(crate) fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.job.references().chain(self.ledger.references()).chain(self.output.references())
    }
}

/// Every job of the cluster.
///
/// Indexing panics if there is no such job. A [`JobCommand`](crate::JobCommand) or a [`JobQuery`](crate::JobQuery) may
/// index by the id that it is given, because the envelope has been checked.
#[derive(Clone, Debug)]
pub struct Jobs {
    /// It always has the first job.
    slots: BTreeMap<JobId, JobSlot>,
    /// No job has had a greater id.
    newest: JobId,
    /// The last epoch of the latest removed job of each name.
    removed: BTreeMap<String, Epoch>,
}

impl Default for Jobs {
    fn default() -> Jobs {
        Jobs::from_parts(JobSlot::default(), LaterJobs::default())
    }
}

/// All jobs but the first, as they are [stored](crate::stored).
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LaterJobs {
    slots: BTreeMap<JobId, JobSlot>,
    newest: JobId,
    removed: BTreeMap<String, Epoch>,
}

impl Jobs {
    /// The job with the id [`JobId::FIRST`].
    pub fn first(&self) -> &JobSlot {
        &self[JobId::FIRST]
    }

    /// Fails unless the cluster has the job `id`.
    pub fn check(&self, id: JobId) -> Result<(), NoSuchJob> {
        if self.slots.contains_key(&id) { Ok(()) } else { Err(NoSuchJob(id)) }
    }

    /// Every job's id, oldest first.
    pub fn ids(&self) -> Vec<JobId> {
        self.slots.keys().copied().collect()
    }

    /// Every job, oldest first.
    pub fn slots(&self) -> impl Iterator<Item = &JobSlot> {
        self.slots.values()
    }

    pub(crate) fn slots_mut(&mut self) -> impl Iterator<Item = &mut JobSlot> {
        self.slots.values_mut()
    }

    /// Passes over the ids that a lost history may have given out.
    pub(crate) fn skip_ids(&mut self, step: u32) {
        self.newest.0 += u64::from(step);
    }

    fn next_id(&self) -> JobId {
        JobId(self.newest.0 + 1)
    }

    pub(crate) fn add(&mut self, slot: JobSlot) -> JobId {
        self.newest = self.next_id();
        self.slots.insert(self.newest, slot);
        self.newest
    }

    /// No job has had a later epoch or generation, and none would begin with one.
    pub(crate) fn highest_number(&self) -> u64 {
        let of_slot = |slot: &JobSlot| slot.decided_epoch().max(slot.added.first_epoch).0.max(slot.job.generation.0);
        self.slots().map(of_slot).chain(self.removed.values().map(|epoch| epoch.0)).fold(0, u64::max)
    }

    pub(crate) fn from_parts(first: JobSlot, LaterJobs { mut slots, newest, removed }: LaterJobs) -> Jobs {
        slots.insert(JobId::FIRST, first);
        Jobs { slots, newest, removed }
    }

    pub(crate) fn into_parts(self) -> (JobSlot, LaterJobs) {
        let Jobs { mut slots, newest, removed } = self;
        (slots.remove(&JobId::FIRST).expect("the first job is never removed"), LaterJobs { slots, newest, removed })
    }
}

impl Index<JobId> for Jobs {
    type Output = JobSlot;

    fn index(&self, id: JobId) -> &JobSlot {
        &self.slots[&id]
    }
}

impl IndexMut<JobId> for Jobs {
    fn index_mut(&mut self, id: JobId) -> &mut JobSlot {
        self.slots.get_mut(&id).expect("the job's id has been checked")
    }
}

#[cfg(test)]
mod tests;
