use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Generation, Job, Refusal};
use crate::catalog::plan::{Duty, PlannedMachine};
use crate::catalog::sessions::Role;
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReleaseId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub path: String,
    pub digest: String,
    pub drops: BTreeSet<String>,
}

impl Program {
    fn as_reason(&self) -> String {
        format!("the job is upgraded to {}", self.path)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub id: ReleaseId,
    pub program: Option<Program>,
    pub next: Option<Program>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferFirstProgram {
    pub machine: String,
    pub program: Program,
}

impl Command for OfferFirstProgram {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        if catalog.job.release.program.is_none() {
            catalog.job.offers.insert(self.machine, self.program);
            catalog.count_offers();
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgrade {
    pub program: Program,
    pub fits: Option<Generation>,
    pub sinks: BTreeSet<String>,
    pub added_topics: BTreeSet<String>,
}

impl Command for Upgrade {
    type Reply = Result<ReleaseId, Refusal>;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let Catalog { job, log, sessions, .. } = catalog;
        if !job.was_completed_by(self.fits) {
            return Err(Refusal::CheckedAnother);
        }
        let id = ReleaseId(job.release.id.0 + 1);
        let reason = self.program.as_reason();
        (job.release.next, job.sinks.next) = (Some(self.program), self.sinks);
        log.promise_to_job(self.added_topics);
        let is_led = job.coordinator.is_some_and(|coordinator| sessions.is_up(coordinator));
        if !job.sinks_to_close().is_empty() {
            // Whichever coordinator of the old program comes next closes them, and runs no further.
            catalog.depose_coordinator(reason);
        } else if is_led && job.is_established() {
            job.checkpoints_asked_for += 1;
        } else {
            catalog.switch_program();
        }
        Ok(id)
    }
}

impl Job {
    pub fn awaits_upgrade(&self) -> bool {
        self.release.next.is_some()
    }

    pub fn was_completed_by(&self, generation: Option<Generation>) -> bool {
        self.completed_by == generation
    }
}

impl Catalog {
    pub fn count_offers(&mut self) {
        let Catalog { job, plan, .. } = self;
        if job.release.program.is_some() {
            return job.offers.clear();
        }
        let runs_job = |machine: &&PlannedMachine| {
            machine.duty == Duty::Serving && (machine.workers > 0 || machine.roles.contains(&Role::Coordinator))
        };
        let offers = Vec::from_iter(plan.wanted.machines.iter().filter(runs_job).map(|it| job.offers.get(&it.name)));
        let votes = |program: &Program| offers.iter().flatten().filter(|it| it.digest == program.digest).count();
        if let Some(&program) = offers.iter().flatten().find(|program| 2 * votes(program) > offers.len()) {
            (job.release.id.0, job.release.program) = (job.release.id.0 + 1, Some(program.clone()));
            job.offers.clear();
        }
    }

    pub fn switch_program(&mut self) {
        let job = &mut self.job;
        let is_free = job.sinks_to_close().is_empty();
        let Some(program) = job.release.next.take_if(|_| is_free) else { return };
        let reason = program.as_reason();
        job.release = Release { id: ReleaseId(job.release.id.0 + 1), program: Some(program), next: None };
        job.sinks.is_inherited = true;
        self.depose_coordinator(reason);
    }

    pub fn restart_job(&mut self, reason: String) {
        self.job.release.id.0 += 1;
        self.depose_coordinator(reason);
    }

    fn depose_coordinator(&mut self, reason: String) {
        let job = &mut self.job;
        // A job that has never been claimed can still take an import.
        if job.generation > Generation(0) {
            (job.coordinator, job.generation) = (None, Generation(job.generation.0 + 1));
            self.plan.note_hand_over(job.generation, reason);
        }
    }
}
