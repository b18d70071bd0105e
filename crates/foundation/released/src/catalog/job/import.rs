use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Checkpoint, Epoch, Job, Refusal};
use crate::catalog::extents::{self, ExtentId, Extents, Span};
use crate::catalog::sessions::Sessions;
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginImport(pub Option<ImportPlan>);

impl Command for BeginImport {
    type Reply = Result<(), Refusal>;

    fn apply(self, Catalog { job, sessions, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        job.import_progress().admits(self.0)?;
        job.importers.retain(|&importer| !sessions.has_ended(importer));
        job.importers.insert(context.session);
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportCheckpoint {
    pub manifest: Span,
    pub extents: BTreeSet<ExtentId>,
    pub joins: Option<StagedParts>,
}

impl Command for ImportCheckpoint {
    type Reply = Result<(), Refusal>;

    fn apply(self, Catalog { job, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let progress = job.import_progress();
        progress.admits(self.joins.as_ref().map(|parts| parts.plan))?;
        if self.joins.is_some_and(|parts| !parts.is_complete() || progress != ImportProgress::Staged(parts)) {
            return Err(Refusal::PartsChanged);
        }
        job.adopt(Checkpoint { epoch: Epoch(0), manifest: self.manifest }, self.extents, extents)?;
        job.discard_parts(extents);
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPlan {
    pub parts: u32,
    pub input: u64,
}

impl fmt::Display for ImportPlan {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "an import in {} parts of the input with the hash {:016x}", self.parts, self.input)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPart {
    pub index: u32,
    pub plan: ImportPlan,
}

impl ImportPart {
    pub const MOST: u32 = 1024;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagePart {
    pub part: ImportPart,
    pub manifest: Span,
    pub extents: BTreeSet<ExtentId>,
}

impl Command for StagePart {
    type Reply = Result<(), Refusal>;

    fn apply(self, Catalog { job, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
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
            replaced.into_iter().for_each(|extent| extents.release(extent));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardParts;

impl Command for DiscardParts {
    type Reply = Result<usize, Refusal>;

    fn apply(self, Catalog { job, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        if job.import_progress() == ImportProgress::Over {
            return Err(Refusal::Begun);
        }
        Ok(job.discard_parts(extents))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportProgress {
    Nothing,
    Staged(StagedParts),
    Over,
}

impl ImportProgress {
    pub fn admits(&self, plan: Option<ImportPlan>) -> Result<(), Refusal> {
        match self {
            ImportProgress::Over => Err(Refusal::Begun),
            ImportProgress::Staged(staged) if Some(staged.plan) != plan => Err(Refusal::OtherImport(staged.plan)),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedParts {
    pub plan: ImportPlan,
    pub manifests: BTreeMap<u32, Span>,
}

impl StagedParts {
    pub fn is_complete(&self) -> bool {
        self.manifests.len() == self.plan.parts as usize
    }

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staging {
    pub plan: ImportPlan,
    pub parts: BTreeMap<u32, (Span, BTreeSet<ExtentId>)>,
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

    pub fn is_being_imported(&self, sessions: &Sessions) -> bool {
        match self.import_progress() {
            ImportProgress::Nothing => self.importers.iter().any(|&importer| !sessions.has_ended(importer)),
            ImportProgress::Staged(_) => true,
            ImportProgress::Over => false,
        }
    }

    pub fn discard_parts(&mut self, extents: &mut Extents) -> usize {
        let Some(staging) = self.staging.take() else { return 0 };
        staging.references().for_each(|extent| extents.release(extent));
        staging.parts.len()
    }
}
