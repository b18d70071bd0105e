mod diary;
mod import;
mod program;
mod savepoints;
mod sinks;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::diary::*;
pub use self::import::*;
pub use self::program::*;
pub use self::savepoints::*;
pub use self::sinks::*;
use crate::catalog::extents::{self, ExtentId, Extents, Span};
use crate::catalog::sessions::{Role, Session, SessionId};
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Job {
    pub coordinator: Option<SessionId>,
    pub generation: Generation,
    pub latest: Option<Checkpoint>,
    pub extents: BTreeSet<ExtentId>,
    pub staging: Option<import::Staging>,
    pub importers: BTreeSet<SessionId>,
    pub completed_by: Option<Generation>,
    pub release: Release,
    pub offers: BTreeMap<String, Program>,
    pub sinks: sinks::Sinks,
    pub savepoints: savepoints::Savepoints,
    pub checkpoints_asked_for: u64,
    pub diary: Diary,
}

impl Job {
    pub fn has_run(&self) -> bool {
        self.completed_by > Some(Generation(0))
    }

    pub fn is_established(&self) -> bool {
        self.completed_by == Some(self.generation)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub manifest: Span,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

impl std::fmt::Display for Generation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "generation {}", self.0)
    }
}

impl std::fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "epoch {}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("another process coordinates the job")]
    NotCoordinator,
    #[error("{0} is over")]
    Fenced(Generation),
    #[error("{0} does not follow the latest checkpoint")]
    OutOfTurn(Epoch),
    #[error(
        "the job already has state, and nothing was imported. Only a new cluster that awaits an import can take one"
    )]
    Begun,
    #[error(
        "the cluster holds parts of {0}, and this is not one of them. Give every part the same input and the same \
         number of parts, or start over with `weir import --discard-parts`"
    )]
    OtherImport(ImportPlan),
    #[error("there is no such part: they count from 0, and there are at most {}", ImportPart::MOST)]
    NoSuchPart,
    #[error("the staged parts have changed")]
    PartsChanged,
    #[error("the job has been upgraded to another program")]
    Superseded,
    #[error("the job recovered while the new program was being checked. Nothing was changed. Try again")]
    CheckedAnother,
    #[error("a savepoint's name is 1 to 64 letters, digits, dots, hyphens and underscores")]
    SavepointName,
    #[error("there is already a savepoint `{0}`: choose another name, or delete it first")]
    SavepointExists(String),
    #[error("there is no savepoint `{0}`: see `weir savepoint list`")]
    NoSuchSavepoint(String),
    #[error("a cluster keeps at most {} savepoints: delete one first", savepoints::MOST_SAVEPOINTS)]
    TooManySavepoints,
    #[error("the checkpoint cannot be completed: {0}")]
    Extent(#[from] extents::Refusal),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimJob(pub ReleaseId);

impl Command for ClaimJob {
    type Reply = Result<Generation, Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        if catalog.should_hand_over(context.session) || catalog.is_needless_suspect(context.session) {
            // One that was taken for dead has stopped leading, but is the coordinator again once it is back.
            // All others would wait for it.
            catalog.job.coordinator.take_if(|session| *session == context.session);
            return Err(Refusal::NotCoordinator);
        }
        let current = catalog.job.coordinator.and_then(|id| catalog.sessions.get(id));
        let current = current.filter(|it| it.is_up && !catalog.is_needless_suspect(it.id)).cloned();
        let job = &mut catalog.job;
        if self.0 != job.release.id {
            return Err(Refusal::Superseded);
        }
        // One that is still taken for dead would lose the job to the next such at once.
        if current.is_some_and(|other| other.id != context.session) || !catalog.sessions.is_up(context.session) {
            return Err(Refusal::NotCoordinator);
        }
        job.coordinator = Some(context.session);
        // There are some only if the job was told to wait for them no longer.
        job.discard_parts(&mut catalog.extents);
        job.generation.0 += 1;
        Ok(job.generation)
    }
}

impl Catalog {
    fn is_needless_suspect(&self, coordinator: SessionId) -> bool {
        self.sessions.get(coordinator).is_some_and(|session| session.is_suspect)
            && self.sessions.up(Role::Coordinator).any(Session::is_fit)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GiveWay;

impl Command for GiveWay {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        if catalog.sessions.up(Role::Coordinator).any(|other| other.is_fit() && other.id != context.session) {
            catalog.job.coordinator.take_if(|session| *session == context.session);
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginGeneration;

impl Command for BeginGeneration {
    type Reply = Result<(Generation, Option<Checkpoint>), Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let job = &mut catalog.job;
        if job.coordinator != Some(context.session) {
            return Err(Refusal::NotCoordinator);
        }
        job.generation.0 += 1;
        let begun = (job.generation, job.latest);
        // A program that keeps failing completes no checkpoint, and must be replaceable all the same.
        catalog.switch_program();
        Ok(begun)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteCheckpoint {
    pub generation: Generation,
    pub checkpoint: Checkpoint,
    pub extents: BTreeSet<ExtentId>,
}

impl Command for CompleteCheckpoint {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let Catalog { job, extents, .. } = catalog;
        let CompleteCheckpoint { generation, checkpoint, extents: needed } = self;
        if generation != job.generation {
            return Err(Refusal::Fenced(generation));
        }
        if checkpoint.epoch != job.latest.map_or(Epoch(0), |latest| latest.epoch).next() {
            return Err(Refusal::OutOfTurn(checkpoint.epoch));
        }
        job.adopt(checkpoint, needed, extents)?;
        job.pin(Savepoint { checkpoint, taken_at_ms: context.now_ms, program: job.release.program.clone() }, extents);
        catalog.switch_program();
        Ok(())
    }
}

impl Job {
    fn adopt(
        &mut self,
        checkpoint: Checkpoint,
        mut needed: BTreeSet<ExtentId>,
        extents: &mut Extents,
    ) -> Result<(), Refusal> {
        extents.check(checkpoint.manifest)?;
        if let Some(&gone) = needed.iter().find(|&&extent| !extents.contains(extent)) {
            return Err(extents::Refusal::Gone(gone).into());
        }

        needed.insert(checkpoint.manifest.extent);
        needed.difference(&self.extents).for_each(|&extent| extents.retain(extent));
        self.extents.difference(&needed).for_each(|&extent| extents.release(extent));
        (self.latest, self.extents, self.completed_by) = (Some(checkpoint), needed, Some(self.generation));
        Ok(())
    }
}
