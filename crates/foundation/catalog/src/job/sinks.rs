//! Which sinks may hold unfinished transactions.
//!
//! Only a sink's own code can commit what was decided, and abort the rest. So a program takes over only if it has
//! every sink that is *open*. If it lacks one, the old program closes that first, and the upgrade waits until it has.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{Generation, Job, Refusal};
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Sinks {
    open: BTreeSet<String>,
    /// The generation that said so.
    opened_by: Generation,
    /// Whether another program has taken over since.
    pub is_inherited: bool,
    /// Those of the program that waits to take over.
    pub next: BTreeSet<String>,
    /// Whether all are to be closed, because an added job is stopping.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_closing: bool,
}

impl Job {
    /// Whether the open sinks were opened by an earlier program. The present one's may never have worked.
    pub fn has_inherited_sinks(&self) -> bool {
        self.sinks.is_inherited
    }

    pub(crate) fn open_sinks(&self) -> &BTreeSet<String> {
        &self.sinks.open
    }

    pub(crate) fn set_closing(&mut self, is_closing: bool) {
        self.sinks.is_closing = is_closing;
    }

    pub(super) fn is_closing(&self) -> bool {
        self.sinks.is_closing
    }

    /// The open sinks that keep a waiting program from taking over, or the job from stopping.
    pub(super) fn sinks_to_close(&self) -> BTreeSet<String> {
        if self.sinks.is_closing {
            return self.sinks.open.clone();
        }
        let waits = self.awaits_upgrade() && !planted("upgrade-abandons-dropped-sink");
        if waits { &self.sinks.open - &self.sinks.next } else { BTreeSet::new() }
    }
}

/// Says which sinks a generation will write to, before any worker does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSinks(pub Generation, pub BTreeSet<String>);

impl JobCommand for OpenSinks {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let job = &mut jobs[job_id].job;
        let OpenSinks(generation, sinks) = self;
        if generation != job.generation {
            return Err(Refusal::Fenced(generation));
        }
        (job.sinks.open, job.sinks.opened_by, job.sinks.is_inherited) = (sinks, generation, false);
        Ok(())
    }
}

/// Asks which generation last [opened](OpenSinks) the sinks. What a later one wrote there is not of this history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastOpened;

impl JobQuery for LastOpened {
    type Reply = Generation;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Generation {
        catalog.jobs[job_id].job.sinks.opened_by
    }
}

/// Says that a generation has left nothing unfinished in the [`SinksToClose`], and so lets the new program take over.
///
/// They are still the same ones, since another upgrade would have fenced the generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseSinks(pub Generation);

impl JobCommand for CloseSinks {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let (CloseSinks(generation), job) = (self, &mut catalog.jobs[job_id].job);
        if generation != job.generation {
            return Err(Refusal::Fenced(generation));
        }
        reached("upgrade-closes-sinks");
        job.sinks.open = &job.sinks.open - &job.sinks_to_close();
        catalog.switch_program(job_id);
        catalog.finish_winding_down(job_id, context);
        Ok(())
    }
}

/// Asks for the sinks that must be closed before a waiting program can take over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SinksToClose;

impl JobQuery for SinksToClose {
    type Reply = BTreeSet<String>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> BTreeSet<String> {
        catalog.jobs[job_id].job.sinks_to_close()
    }
}
