//! Checkpoints that are kept under a name, to be looked into or exported. The job never goes back to one.
//!
//! Asking for one is a command, and the command that completes a checkpoint with all earlier input also pins it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Checkpoint, Job, Program, Refusal};
use crate::extents::{ExtentId, Extents};
use crate::jobs::{JobId, JobSlot};
use crate::{Catalog, Context, JobCommand, JobQuery};

/// Each keeps a list of its extents in the catalog.
pub(super) const MOST_SAVEPOINTS: usize = 32;
const LONGEST_NAME: usize = 64;

/// A checkpoint that is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Savepoint {
    /// Which.
    pub checkpoint: Checkpoint,
    /// When it was completed, in milliseconds since 1970.
    pub taken_at_ms: i64,
    /// The program that took it.
    pub program: Option<Program>,
}

/// By name. `None` waits for its checkpoint.
pub(super) type Savepoints = BTreeMap<String, Option<(Savepoint, BTreeSet<ExtentId>)>>;

/// Asks for a checkpoint with all input so far, and keeps it under this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeSavepoint(pub String);

impl JobCommand for TakeSavepoint {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let job = &mut jobs[job_id].job;
        let TakeSavepoint(name) = self;
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !is_plain || !(1..=LONGEST_NAME).contains(&name.len()) {
            return Err(Refusal::SavepointName);
        }
        match job.savepoints.get(&name) {
            Some(Some(_)) => return Err(Refusal::SavepointExists(name)),
            None if job.savepoints.len() >= MOST_SAVEPOINTS => return Err(Refusal::TooManySavepoints),
            Some(None) | None => job.savepoints.insert(name, None),
        };
        job.checkpoints_asked_for += 1;
        Ok(())
    }
}

/// Keeps the latest checkpoint under this name, whatever input it lacks. If there is none, it is a [`TakeSavepoint`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepLatestCheckpoint(pub String);

impl JobCommand for KeepLatestCheckpoint {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        TakeSavepoint(self.0.clone()).apply_to(job_id, catalog, context)?;
        let (JobSlot { job, ledger, .. }, extents) = (&mut catalog.jobs[job_id], &mut catalog.extents);
        let Some(checkpoint) = job.latest else { return Ok(()) };
        let taken_at_ms = ledger.decided.map_or(context.now_ms, |(_, at_ms)| at_ms);
        // The job's program may be the successor of the one that took it, and then reads it just as well.
        let savepoint = Savepoint { checkpoint, taken_at_ms, program: job.release.program.clone() };
        job.extents.iter().for_each(|&extent| extents.retain(extent));
        job.savepoints.insert(self.0, Some((savepoint, job.extents.clone())));
        Ok(())
    }
}

/// Lets go of a savepoint, or stops waiting for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteSavepoint(pub String);

impl JobCommand for DeleteSavepoint {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let job = &mut jobs[job_id].job;
        let taken = job.savepoints.remove(&self.0).ok_or(Refusal::NoSuchSavepoint(self.0))?;
        taken.into_iter().flat_map(|(_, pinned)| pinned).for_each(|extent| extents.release(extent));
        Ok(())
    }
}

impl Job {
    /// Makes the checkpoint that has just become the latest that of every savepoint which waits.
    pub(super) fn pin(&mut self, savepoint: Savepoint, extents: &mut Extents) {
        for waiting in self.savepoints.values_mut().filter(|taken| taken.is_none()) {
            self.extents.iter().for_each(|&extent| extents.retain(extent));
            *waiting = Some((savepoint.clone(), self.extents.clone()));
        }
    }

    pub(super) fn pinned(&self) -> impl Iterator<Item = ExtentId> {
        self.savepoints.values().flatten().flat_map(|(_, extents)| extents).copied()
    }
}

/// Asks for the savepoints by name. `None` waits for its checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSavepoints;

impl JobQuery for ListSavepoints {
    type Reply = BTreeMap<String, Option<Savepoint>>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let savepoints = catalog.jobs[job_id].job.savepoints.iter();
        savepoints.map(|(name, taken)| (name.clone(), taken.as_ref().map(|(savepoint, _)| savepoint.clone()))).collect()
    }
}

/// Asks whether a savepoint or an upgrade waits for a checkpoint. Each new request changes the answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointWanted;

impl JobQuery for CheckpointWanted {
    type Reply = Option<u64>;

    fn answer_for(&self, job_id: JobId, Catalog { jobs, .. }: &Catalog) -> Option<u64> {
        let job = &jobs[job_id].job;
        (job.release.next.is_some() || job.savepoints.values().any(Option::is_none))
            .then_some(job.checkpoints_asked_for)
    }
}
