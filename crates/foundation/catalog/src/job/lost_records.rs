//! The records that a job has gone on without.
//!
//! An operator says that a source may skip what it has lost. Only the job's program can find out which records those
//! are, so its next generation does. They are listed by the command that completes its first checkpoint, which also uses
//! the permission up. So no epoch lacks records that are not listed, and no permission excuses a later loss.
//!
//! A permission counts only while the session that gave it is up, and waits to be told what was skipped. Otherwise one
//! that the job could not use at once would excuse whatever was lost afterwards, with nobody to hear of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Epoch, Generation, Refusal};
use crate::incarnations::LogGap;
use crate::jobs::JobId;
use crate::sessions::SessionId;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// What a job has skipped, and what it may.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostRecords {
    /// The sources that may skip what is gone, and who has said so.
    pub excused: BTreeMap<String, SessionId>,
    /// What a generation skips, until it has completed a checkpoint.
    noted: Option<(Generation, Vec<LogGap>)>,
    /// Oldest first.
    pub skipped: Vec<LogGap>,
}

impl LostRecords {
    pub(super) fn is_empty(&self) -> bool {
        *self == LostRecords::default()
    }

    pub(super) fn complete(&mut self, generation: Generation, epoch: Epoch) {
        self.excused.clear();
        let noted = self.noted.take().filter(|(by, _)| *by == generation);
        self.skipped.extend(noted.into_iter().flat_map(|(_, gaps)| gaps).map(|gap| LogGap { epoch, ..gap }));
    }
}

/// Lets the sources of these names go on without the records that they have lost, and has the job recover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipLost(pub Vec<String>);

impl JobCommand for SkipLost {
    /// The latest epoch that is not concerned.
    type Reply = Epoch;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Epoch {
        catalog.depose_coordinator(job_id, format!("the job skips what the source {} has lost", self.0.join(" and ")));
        let job = &mut catalog.jobs[job_id].job;
        job.lost_records.excused.extend(self.0.into_iter().map(|source| (source, context.session)));
        job.latest_epoch()
    }
}

/// Asks which sources may skip what is gone now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcusedSources;

impl JobQuery for ExcusedSources {
    type Reply = BTreeSet<String>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> BTreeSet<String> {
        let excused = catalog.jobs[job_id].job.lost_records.excused.iter();
        excused.filter(|(_, by)| catalog.sessions.is_up(**by)).map(|(source, _)| source.clone()).collect()
    }
}

/// Says which records a generation skips, before it reads any. Their epoch is not known yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteLost(pub Generation, pub Vec<LogGap>);

impl JobCommand for NoteLost {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let (NoteLost(generation, gaps), job) = (self, &mut catalog.jobs[job_id].job);
        if generation != job.generation {
            return Err(Refusal::Fenced(generation));
        }
        job.lost_records.noted = Some((generation, gaps));
        Ok(())
    }
}

/// Asks for the [`LostRecords`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLostRecords;

impl JobQuery for ReadLostRecords {
    type Reply = LostRecords;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> LostRecords {
        catalog.jobs[job_id].job.lost_records.clone()
    }
}
