//! The job's first state, when it is built outside the job.
//!
//! One command, [`ImportCheckpoint`], makes it the checkpoint of epoch 0. If several computers build it, each first
//! *stages* its part, which keeps the part's bytes alive after that computer has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;

use super::{Checkpoint, Epoch, Job, Refusal};
use crate::extents::{self, ExtentId, Extents, Span};
use crate::jobs::JobId;
use crate::sessions::Sessions;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// Says that the sender is building a part of this plan, or else an import in one piece, until its session ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginImport(pub Option<ImportPlan>);

impl JobCommand for BeginImport {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, sessions, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        let job = &mut jobs[job_id].job;
        job.import_progress().admits(self.0)?;
        job.importers.retain(|&importer| !sessions.has_ended(importer));
        job.importers.insert(context.session);
        Ok(())
    }
}

/// Gives a job that has not begun the state to start from, as the checkpoint of epoch 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportCheckpoint {
    /// Where its state is listed.
    pub manifest: Span,
    /// Where its state lies.
    pub extents: BTreeSet<ExtentId>,
    /// The parts that it joins, which must be just those that are staged. None if it was built in one piece.
    pub joins: Option<StagedParts>,
}

impl JobCommand for ImportCheckpoint {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let job = &mut jobs[job_id].job;
        let progress = job.import_progress();
        progress.admits(self.joins.as_ref().map(|parts| parts.plan))?;
        if self.joins.is_some_and(|parts| !parts.is_complete() || progress != ImportProgress::Staged(parts)) {
            reached("import-parts-change-while-joined");
            return Err(Refusal::PartsChanged);
        }
        job.adopt(Checkpoint { epoch: Epoch(0), manifest: self.manifest }, self.extents, extents)?;
        job.discard_parts(extents);
        Ok(())
    }
}

/// What all parts of one import have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPlan {
    /// How many parts the keys are cut into.
    pub parts: u32,
    /// A hash of what is imported.
    pub input: u64,
}

impl fmt::Display for ImportPlan {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "an import in {} parts of the input with the hash {:016x}", self.parts, self.input)
    }
}

/// One computer's share of an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPart {
    /// Which part, from 0.
    pub index: u32,
    /// Of what.
    pub plan: ImportPlan,
}

impl ImportPart {
    /// The most parts that an import can have.
    pub const MOST: u32 = 1024;
}

/// Keeps a part until the others are in. It replaces any earlier one with the same index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagePart {
    /// Which it is.
    pub part: ImportPart,
    /// Where its state is listed.
    pub manifest: Span,
    /// Where its state lies.
    pub extents: BTreeSet<ExtentId>,
}

impl JobCommand for StagePart {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let job = &mut jobs[job_id].job;
        let StagePart { part: ImportPart { index, plan }, manifest, extents: mut needed } = self;
        if index >= plan.parts || plan.parts > ImportPart::MOST {
            return Err(Refusal::NoSuchPart);
        }
        job.import_progress().admits(Some(plan))?;
        extents.check(manifest)?;
        if let Some(&gone) = needed.iter().find(|&&extent| !extents.contains(extent)) {
            return Err(extents::Refusal::Gone(gone).into());
        }
        needed.insert(manifest.extent);
        needed.iter().for_each(|&extent| extents.retain(extent));
        let staging = job.staging.get_or_insert_with(|| Staging { plan, parts: BTreeMap::new() });
        if let Some((_, replaced)) = staging.parts.insert(index, (manifest, needed)) {
            reached("import-part-is-replaced");
            replaced.into_iter().for_each(|extent| extents.release(extent));
        }
        Ok(())
    }
}

/// Forgets every staged part, so that another import can be made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardParts;

impl JobCommand for DiscardParts {
    /// How many there were.
    type Reply = Result<usize, Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let job = &mut jobs[job_id].job;
        if job.import_progress() == ImportProgress::Over {
            return Err(Refusal::Begun);
        }
        Ok(job.discard_parts(extents))
    }
}

/// Asks for the [`ImportProgress`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportState;

impl JobQuery for ImportState {
    type Reply = ImportProgress;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> ImportProgress {
        catalog.jobs[job_id].job.import_progress()
    }
}

/// How far the import has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportProgress {
    /// Nothing has been imported or staged.
    Nothing,
    /// At least one part is staged.
    Staged(StagedParts),
    /// The job has been imported or claimed, after which it is too late to import.
    Over,
}

impl ImportProgress {
    /// Whether a part of `plan` can be taken now. Without a plan, whether an import in one piece can.
    pub fn admits(&self, plan: Option<ImportPlan>) -> Result<(), Refusal> {
        match self {
            ImportProgress::Over => Err(Refusal::Begun),
            ImportProgress::Staged(staged) if Some(staged.plan) != plan => Err(Refusal::OtherImport(staged.plan)),
            _ => Ok(()),
        }
    }
}

/// The parts that are in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedParts {
    /// What they are parts of.
    pub plan: ImportPlan,
    /// Where the state of each is listed, by its index.
    pub manifests: BTreeMap<u32, Span>,
}

impl StagedParts {
    /// Whether none is missing.
    pub fn is_complete(&self) -> bool {
        self.manifests.len() == self.plan.parts as usize
    }

    /// The indices of the parts that are not in.
    pub fn missing(&self) -> impl Iterator<Item = u32> {
        (0..self.plan.parts).filter(|index| !self.manifests.contains_key(index))
    }
}

impl fmt::Display for StagedParts {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} of {} parts are in", self.manifests.len(), self.plan.parts)?;
        let missing: Vec<_> = self.missing().map(|index| index.to_string()).collect();
        if missing.is_empty() { Ok(()) } else { write!(out, ". Missing: {}", missing.join(", ")) }
    }
}

/// [`StagedParts`], with the extents that each references.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Staging {
    plan: ImportPlan,
    parts: BTreeMap<u32, (Span, BTreeSet<ExtentId>)>,
}

impl Staging {
    pub fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.parts.values().flat_map(|(_, extents)| extents).copied()
    }
}

impl Job {
    fn import_progress(&self) -> ImportProgress {
        if self.generation.0 > 0 || self.latest.is_some() {
            return ImportProgress::Over;
        }
        let Some(Staging { plan, parts }) = &self.staging else { return ImportProgress::Nothing };
        let manifests = parts.iter().map(|(index, (manifest, _))| (*index, *manifest)).collect();
        ImportProgress::Staged(StagedParts { plan: *plan, manifests })
    }

    /// Whether some of the job's first state is staged, or is being built.
    pub(crate) fn is_being_imported(&self, sessions: &Sessions) -> bool {
        match self.import_progress() {
            ImportProgress::Nothing => self.importers.iter().any(|&importer| !sessions.has_ended(importer)),
            ImportProgress::Staged(_) => true,
            ImportProgress::Over => false,
        }
    }

    /// Says how many there were.
    pub(super) fn discard_parts(&mut self, extents: &mut Extents) -> usize {
        let Some(staging) = self.staging.take() else { return 0 };
        staging.references().for_each(|extent| extents.release(extent));
        staging.parts.len()
    }
}
