//! Which program runs the job.
//!
//! An upgrade is one command, [`Upgrade`]. The new *release* takes over with the command that completes the next
//! checkpoint or begins the next generation. That same command fences the old program for good, and the machines then
//! start the new one. So there is no moment at which a crash could leave an upgrade half done. A program that drops
//! a sink takes over with [`CloseSinks`](super::CloseSinks) instead.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::{Epoch, Generation, Job, Refusal, Staged};
use crate::jobs::JobId;
use crate::log::DeclareInputs;
use crate::plan::{Duty, PlannedMachine};
use crate::sessions::Role;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// Counts a job's upgrades, and the changes of its settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReleaseId(pub u64);

/// A job's program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// Where every machine had it at the time.
    pub path: String,
    /// The SHA-256 of the file, in hexadecimal.
    pub digest: String,
    /// The states, sources, sinks and tables of the checkpoint that it may do without, and the expired records or
    /// the former input of sources that come back.
    pub drops: BTreeSet<String>,
    /// For a job in SQL, what its statements were planned as. `weir` runs this, and needs the file no more.
    #[serde(default)]
    pub plan: Option<String>,
}

impl Program {
    fn as_reason(&self) -> String {
        format!("the job is upgraded to {}", self.path)
    }
}

/// The program that runs the job, and the one that is about to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Only a coordinator of this release may claim the job.
    pub id: ReleaseId,
    /// `None` until the machines have agreed on the [first program](OfferFirstProgram).
    pub program: Option<Program>,
    /// Takes over at the next checkpoint.
    pub next: Option<Program>,
    /// What ran the job under a release of Weir whose programs cannot join this one, until the machines have agreed on
    /// its rebuilt file.
    pub outdated: Option<Program>,
}

/// Says which file the sender's machine has as the job's first program.
///
/// The one that most of the job's machines have becomes its program, for good. So a stale file on one machine does not,
/// and nor does any that is put at the same path later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferFirstProgram {
    /// The name of the machine.
    pub machine: String,
    /// Its file.
    pub program: Program,
}

impl JobCommand for OfferFirstProgram {
    type Reply = ();

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _context: &Context) {
        if catalog.jobs[job_id].job.release.program.is_none() {
            catalog.jobs[job_id].job.offers.insert(self.machine, self.program);
            catalog.count_offers(job_id);
        }
    }
}

/// Makes `program` the job's next, in place of any that is still waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgrade {
    /// The new program.
    pub program: Program,
    /// The generation whose checkpoint the program was found to fit, if there was a checkpoint.
    pub fits: Option<Generation>,
    /// The names of its sinks.
    pub sinks: BTreeSet<String>,
    /// The topics of the sources that it adds. Nothing expires from them until it can hold them itself.
    pub added_topics: BTreeSet<String>,
    /// The epoch of the checkpoint that it was found to fit. Earlier releases do not say.
    #[serde(default)]
    pub checked: Option<Epoch>,
    /// What it means for a job in SQL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub course: Option<Box<Course>>,
    /// The topics that it reads, and what it needs of them. A first job's program says so from cluster version 4 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inputs: Option<DeclareInputs>,
}

/// Where an upgrade of a job in SQL comes from, and where it leads. It needs cluster version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Course {
    /// The [revision](super::Staging::revision) that its plan follows.
    pub revision: u64,
    /// What may follow it, if it is staged.
    pub staged: Option<Staged>,
}

impl JobCommand for Upgrade {
    /// The release that it is or will be.
    type Reply = Result<ReleaseId, Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let job = &catalog.jobs[job_id].job;
        let latest = job.latest_epoch();
        let missed_an_end = self.checked.is_some_and(|it| job.reserve_ends.range(..=latest).any(|&end| it < end));
        let is_overtaken = self.course.as_ref().is_some_and(|it| it.revision != job.upgrades.revision);
        if is_overtaken && !planted("plan-outlives-a-switch") {
            return Err(Refusal::PlannedForAnother);
        } else if !job.was_completed_by(self.fits) || missed_an_end && !planted("upgrade-counts-on-an-ended-reserve") {
            reached("upgrade-was-checked-too-early");
            return Err(Refusal::CheckedAnother);
        }
        catalog.admit_program(job_id, self.inputs.unwrap_or_default()).map_err(Refusal::Added)?;
        let Catalog { jobs, log, plan, .. } = catalog;
        let job = &mut jobs[job_id].job;
        (job.release.next, job.sinks.next) = (Some(self.program), self.sinks);
        if plan.version >= ClusterVersion::THIRD {
            job.upgrades.replace(self.course.and_then(|course| course.staged));
        }
        log.promise_to_job(job_id, self.added_topics);
        // The checkpoint that ends a reserve must not come between the check and the new program.
        let is_ending = job.reserve_ends.last().is_some_and(|&end| end > latest);
        Ok(catalog.hand_over(job_id, is_ending))
    }
}

/// Asks whether the checkpoint of this epoch may be the first without the state that the job keeps in reserve.
///
/// It may not while an upgrade waits, whose check may have counted on that state. All workers get the same answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndReserve(pub Epoch);

impl JobCommand for EndReserve {
    type Reply = bool;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _context: &Context) -> bool {
        let job = &mut catalog.jobs[job_id].job;
        if job.awaits_upgrade() || self.0 <= job.latest_epoch() {
            return false;
        }
        let last_past = job.reserve_ends.range(..=job.latest_epoch()).next_back().copied();
        job.reserve_ends.retain(|&end| Some(end) >= last_past);
        job.reserve_ends.insert(self.0);
        true
    }
}

impl Job {
    pub(crate) fn latest_epoch(&self) -> Epoch {
        self.latest.map_or(Epoch(0), |checkpoint| checkpoint.epoch)
    }

    /// Whether a program waits to take over.
    pub(crate) fn awaits_upgrade(&self) -> bool {
        self.release.next.is_some()
    }

    /// Whether what fitted a checkpoint of `generation` fits the latest. All checkpoints of one generation hold the
    /// same kinds of state, and point into the same systems. Another generation's may not.
    pub(crate) fn was_completed_by(&self, generation: Option<Generation>) -> bool {
        self.completed_by == generation
    }
}

impl Catalog {
    /// Names the first program if most of the job's machines have offered it. A change of the plan can bring that about.
    pub(crate) fn count_offers(&mut self, job_id: JobId) {
        let (job, plan) = (&mut self.jobs[job_id].job, &self.plan);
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
            job.release.outdated = None;
            job.offers.clear();
        }
    }

    /// Has the program that waits take over: `at_once`, or else with the next checkpoint. Gives the release that it will be.
    pub(super) fn hand_over(&mut self, job_id: JobId, at_once: bool) -> ReleaseId {
        let job = &mut self.jobs[job_id].job;
        let id = ReleaseId(job.release.id.0 + 1);
        let reason = job.release.next.as_ref().map(Program::as_reason).unwrap_or_default();
        let is_led = job.coordinator.is_some_and(|coordinator| self.sessions.is_up(coordinator));
        if !job.sinks_to_close().is_empty() {
            // Whichever coordinator of the old program comes next closes them, and runs no further.
            self.depose_coordinator(job_id, reason);
        } else if is_led && job.is_established() && job.release.outdated.is_none() && !at_once {
            job.checkpoints_asked_for += 1;
        } else {
            reached("upgrade-takes-over-at-once");
            self.switch_program(job_id);
        }
        id
    }

    /// Lets a program that is waiting take over, and fences the old one.
    pub(super) fn switch_program(&mut self, job_id: JobId) {
        let job = &mut self.jobs[job_id].job;
        let is_free = job.sinks_to_close().is_empty();
        let Some(program) = job.release.next.take_if(|_| is_free) else { return };
        let reason = program.as_reason();
        job.release = Release { id: ReleaseId(job.release.id.0 + 1), program: Some(program), ..Release::default() };
        job.sinks.is_inherited = true;
        self.depose_coordinator(job_id, reason);
    }

    /// Fences the job's processes, so that their machines start them again.
    pub(crate) fn restart_job(&mut self, job_id: JobId, reason: String) {
        self.jobs[job_id].job.release.id.0 += 1;
        self.depose_coordinator(job_id, reason);
    }

    pub(super) fn depose_coordinator(&mut self, job_id: JobId, reason: String) {
        let job = &mut self.jobs[job_id].job;
        // A job that has never been claimed can still take an import.
        if job.generation > Generation(0) && !planted("upgrade-skips-fence") {
            (job.coordinator, job.generation) = (None, Generation(job.generation.0 + 1));
            self.note_hand_over(job_id, reason);
        }
    }
}

/// Asks for the [`Release`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRelease;

impl JobQuery for JobRelease {
    type Reply = Release;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Release {
        catalog.jobs[job_id].job.release.clone()
    }
}

/// Asks for [`Release::id`], which is cheap to watch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CurrentRelease;

impl JobQuery for CurrentRelease {
    type Reply = ReleaseId;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> ReleaseId {
        catalog.jobs[job_id].job.release.id
    }
}
