//! Adding a job, changing it, and removing it.
//!
//! [`DraftJob`] makes an empty job, in which its first program can be checked like any later one. The
//! [`Upgrade`](crate::job::Upgrade) to that program starts it, so a crash in between leaves only a draft, which expires.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;

use super::budget::Readings;
use super::spell::Spell;
use super::{JobId, JobSettings, JobSlot, JobUsage, Phase, PlannedJob};
use crate::incarnations::Dates;
use crate::job::{Epoch, Generation, JobRelease, Program};
use crate::log::{DeclareInputs, InputRefusal};
use crate::sessions::Role;
use crate::{Catalog, Command, Context, Event, JobCommand, JobQuery, Query};

const MOST_JOBS: usize = 100;
const MOST_WORKERS: u16 = 1000;
const LONGEST_NAME: usize = 40;
/// Longer than the check of a program can take.
const DRAFT_MS: u64 = 600_000;

/// What the catalog keeps of an added job outside the [plan](PlannedJob), because no machine acts on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Added {
    /// Its epochs begin here, above all that a reader may remember of its name.
    pub first_epoch: Epoch,
    /// For each loss since it was added, by the first epoch after that: its last epoch that was kept.
    pub kept_at_losses: BTreeMap<Epoch, Epoch>,
    /// As in the [`Plan`](crate::plan::Plan).
    pub handed_over: Option<(Generation, String)>,
    /// As of the last tick.
    pub usage: JobUsage,
    /// What its input had lost when it stopped without a checkpoint, if that was below cluster version 4.
    #[serde(default)]
    pub losses: Option<u64>,
    #[serde(default, skip_serializing_if = "Readings::is_blank")]
    pub readings: Readings,
    /// It [lacks a stand-in](PlannedJob::lacks_stand_in).
    #[serde(default, skip_serializing_if = "Spell::is_over")]
    pub exposed: Spell,
    /// The offsets of its newest visible epoch, from cluster version 4 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub committed: Vec<crate::ledger::Offset>,
    /// From cluster version 4 on, and only after a loss.
    #[serde(default, skip_serializing_if = "is_undated")]
    pub dates: Dates,
}

fn is_undated((growths, former): &Dates) -> bool {
    growths.is_empty() && former.is_empty()
}

/// Why a job was not added, changed or removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error(
        "a job's name is a lower-case letter, and then at most {} such letters, digits and underscores. It cannot be \
         public, log, weir or information_schema, or begin with pg_",
        LONGEST_NAME - 1
    )]
    BadName,
    #[error("there is already a job `{0}`: change it with `weir upgrade --name {0}`, or choose another name")]
    NameTaken(String),
    #[error("a cluster runs at most {MOST_JOBS} jobs beside its first")]
    TooMany,
    #[error("this cluster was founded without a job, and so cannot run any")]
    NoFirstJob,
    #[error(
        "the first job's program was built with an earlier release of Weir: build it again, and run `weir upgrade`"
    )]
    OldProgram,
    #[error("a job needs from 1 to {MOST_WORKERS} workers")]
    BadWorkerCount,
    #[error("the cluster has no machine `{0}`: `weir plan` lists them")]
    NoSuchMachine(String),
    #[error("the machines have too few free ports for the job: add a machine, or use fewer workers")]
    NoRoom,
    #[error("the job already keeps {} MiB, so its budget must be above that", .0.div_ceil(1 << 20))]
    BudgetTooLow(u64),
    #[error("the first job cannot be removed, and has no budgets. `weir set` and `weir rescale` change how it runs")]
    FirstJob,
    #[error("the job has stopped: see `weir job list`, and start it again with `weir job set`")]
    Stopped,
    #[error("the job is being removed")]
    Removing,
    #[error("the named epoch `{0}` needs the job's tables: drop it first, with `weir epoch drop` and its `--name`")]
    NamedEpoch(String),
    #[error(transparent)]
    Input(#[from] InputRefusal),
    #[error(
        "the job stopped before its first checkpoint, and some of its input has expired or been compacted since. To do \
         without that, remove the job and add it again"
    )]
    InputIsGone,
}

/// Makes a job that has no program yet, in place of any other such of its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DraftJob {
    /// Its name.
    pub name: String,
    /// How it is to run.
    pub settings: JobSettings,
}

impl Command for DraftJob {
    type Reply = Result<JobId, Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let DraftJob { name, settings } = self;
        check_name(&name)?;
        let namesake = catalog.plan.jobs.iter().find(|(_, job)| job.name == name);
        let is_old = |session| catalog.history.build_of(session).newest < ClusterVersion::THIRD;
        if namesake.is_some_and(|(_, job)| !matches!(job.phase, Phase::Draft { .. })) {
            return Err(Refusal::NameTaken(name));
        } else if namesake.is_none() && catalog.plan.jobs.len() >= MOST_JOBS {
            return Err(Refusal::TooMany);
        } else if catalog.plan.wanted.workers() == 0 {
            return Err(Refusal::NoFirstJob);
        } else if catalog.sessions.up(Role::Coordinator).any(|session| is_old(session.id)) {
            return Err(Refusal::OldProgram);
        }
        let former_draft = namesake.map(|(id, _)| *id);
        // One epoch is left out, so that a reader which goes on from the namesake's last begins in the gap.
        let above_namesake = catalog.jobs.removed.get(&name).map(|last| last.next().next());
        let first_epoch = above_namesake.max(catalog.incarnations.first_epoch()).unwrap_or_default();
        let (id, phase) = (catalog.jobs.next_id(), Phase::Draft { since_ms: context.running_ms });
        catalog.plan_job(id, PlannedJob { name, settings, phase, coordinators: Vec::new(), workers: Vec::new() })?;
        let mut slot = JobSlot { added: Added { first_epoch, ..Added::default() }, ..JobSlot::default() };
        slot.ledger.retention = catalog.jobs.first().ledger.retention;
        catalog.jobs.add(slot);
        former_draft.into_iter().for_each(|id| catalog.delete_job(id, context));
        catalog.revise_plan();
        Ok(id)
    }
}

fn check_name(name: &str) -> Result<(), Refusal> {
    let is_plain = name.starts_with(|it: char| it.is_ascii_lowercase())
        && name.bytes().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_');
    let is_reserved = ["public", "log", "weir", "information_schema"].contains(&name) || name.starts_with("pg_");
    if is_plain && !is_reserved && name.len() <= LONGEST_NAME { Ok(()) } else { Err(Refusal::BadName) }
}

/// Gives an added job other settings, and starts it again if it has stopped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeJob(pub JobSettings);

impl JobCommand for ChangeJob {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let before = catalog.plan.jobs.get(&job_id).ok_or(Refusal::FirstJob)?.clone();
        let (ChangeJob(settings), used) = (self, catalog.jobs[job_id].added.usage.total());
        let is_resumed = matches!(before.phase, Phase::Stopping { .. } | Phase::Stopped { .. });
        let is_intact = catalog.jobs[job_id].added.losses.map(|it| it == catalog.log.losses_of_input(job_id));
        let is_fourth = catalog.plan.version >= ClusterVersion::FOURTH;
        if before.phase == Phase::Removing {
            return Err(Refusal::Removing);
        } else if used > settings.disk_bytes {
            return Err(Refusal::BudgetTooLow(used));
        } else if is_intact == Some(false) && !is_fourth {
            return Err(Refusal::InputIsGone);
        }
        // Its processes take these up as they run.
        let JobSettings { interval, disk_bytes, .. } = settings;
        let needs_restart = settings != JobSettings { interval, disk_bytes, ..before.settings.clone() };
        let was_lifted = matches!(before.phase, Phase::Stopped { .. });
        let phase = if is_resumed { Phase::Running } else { before.phase.clone() };
        catalog.plan_job(job_id, PlannedJob { settings, phase, ..before })?;
        if is_resumed {
            reached("stopped-job-resumes");
            // This changes only what is known of a job that stopped at cluster version 3.
            match is_intact {
                _ if !(was_lifted && is_fourth) => {}
                Some(true) => catalog.log.note_held_inputs(job_id),
                Some(false) | None => catalog.log.doubt_held_inputs(job_id),
            }
            catalog.resume(job_id);
        }
        if is_resumed || needs_restart {
            catalog.restart_job(job_id, "the job's settings were changed".to_owned());
        }
        catalog.revise_plan();
        Ok(())
    }
}

/// Deletes an added job with its tables and its state, once it has committed what it has decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveJob {
    /// Whether it goes at once, though its topics or outside systems may then lack its last epoch.
    pub abandons_output: bool,
}

impl JobCommand for RemoveJob {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        if job_id == JobId::FIRST {
            return Err(Refusal::FirstJob);
        } else if let Some(name) = catalog.jobs[job_id].ledger.epoch_names().next() {
            return Err(Refusal::NamedEpoch(name.clone()));
        }
        if self.abandons_output {
            catalog.delete_job(job_id, context);
        } else if catalog.plan.jobs[&job_id].phase != Phase::Removing {
            catalog.log.lift_hold(job_id);
            catalog.wind_down(job_id, Phase::Removing, context);
        }
        Ok(())
    }
}

/// Asks whether the job could take a program with these inputs now, beside the other jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanRead(pub DeclareInputs);

impl JobQuery for CanRead {
    type Reply = Result<(), Refusal>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        match catalog.plan.jobs.get(&job_id).map(|job| &job.phase) {
            Some(Phase::Stopping { .. } | Phase::Stopped { .. }) => Err(Refusal::Stopped),
            Some(Phase::Removing) => Err(Refusal::Removing),
            Some(Phase::Draft { .. } | Phase::Running) | None => Ok(catalog.check_inputs(job_id, &self.0)?),
        }
    }
}

impl Catalog {
    /// Puts `job` into the plan, unless it cannot run so.
    fn plan_job(&mut self, id: JobId, job: PlannedJob) -> Result<(), Refusal> {
        if !(1..=MOST_WORKERS).contains(&job.settings.workers) {
            return Err(Refusal::BadWorkerCount);
        }
        let former = self.plan.jobs.get(&id).map(|it| &it.settings.machines);
        let mut named = job.settings.machines.iter().filter(|&name| former.is_none_or(|it| !it.contains(name)));
        if let Some(unknown) = named.find(|name| self.plan.wanted.machine(name).is_none()) {
            return Err(Refusal::NoSuchMachine(unknown.clone()));
        }
        let before = self.plan.jobs.clone();
        self.plan.jobs.insert(id, job);
        self.place_jobs();
        if !self.plan.jobs[&id].has_all_ports() {
            self.plan.jobs = before;
            return Err(Refusal::NoRoom);
        }
        Ok(())
    }

    /// Lets a job take a program that reads these `inputs`. An added job's first program starts it.
    pub(crate) fn admit_program(&mut self, job_id: JobId, inputs: DeclareInputs) -> Result<(), Refusal> {
        let program = CanRead(inputs);
        if job_id != JobId::FIRST || self.plan.version >= ClusterVersion::FOURTH {
            program.answer_for(job_id, self)?;
        }
        let Some(planned) = self.plan.jobs.get(&job_id) else { return Ok(()) };
        self.log.add_reader(job_id, &program.0, self.plan.version);
        if matches!(planned.phase, Phase::Draft { .. }) {
            self.set_phase(job_id, Phase::Running);
        }
        Ok(())
    }

    /// Fences the job, and has its next coordinator do nothing but finish what was decided.
    pub(super) fn wind_down(&mut self, job_id: JobId, phase: Phase, context: &Context) {
        self.jobs[job_id].job.set_closing(true);
        self.restart_job(job_id, "the job is stopping".to_owned());
        self.set_phase(job_id, phase);
        self.finish_winding_down(job_id, context);
    }

    /// Stops or deletes a job that is winding down, once it owes its sinks nothing.
    pub(crate) fn finish_winding_down(&mut self, job_id: JobId, context: &Context) {
        let Some(planned) = self.plan.jobs.get(&job_id) else { return };
        let slot = &self.jobs[job_id];
        match planned.phase.clone() {
            Phase::Stopping { since_ms, cause } => self.stop_if_settled(job_id, since_ms, cause, context),
            // Its tables go with it, so they need not be finished.
            Phase::Removing if !slot.owes_output() => self.delete_job(job_id, context),
            Phase::Draft { since_ms } if context.running_ms - since_ms >= DRAFT_MS => self.delete_job(job_id, context),
            Phase::Draft { .. } | Phase::Running | Phase::Stopped { .. } | Phase::Removing => {}
        }
    }

    pub(super) fn set_phase(&mut self, job_id: JobId, phase: Phase) {
        self.plan.jobs.entry(job_id).and_modify(|job| job.phase = phase);
        self.readers.next_version();
        self.revise_plan();
    }

    fn delete_job(&mut self, job_id: JobId, context: &Context) {
        reached("job-is-deleted");
        let sessions = Vec::from_iter(self.sessions.iter().filter(|it| it.node.job == job_id).map(|it| it.id));
        sessions.into_iter().for_each(|session| self.end(Context { session, ..*context }));
        let (Some(planned), Some(slot)) = (self.plan.jobs.remove(&job_id), self.jobs.slots.remove(&job_id)) else {
            return;
        };
        if slot.decided_epoch() > Epoch(0) {
            self.jobs.removed.insert(planned.name, slot.decided_epoch());
        }
        self.log.forget_reader(job_id, self.plan.version);
        self.release_unwritten_topics();
        self.retire_all(slot.references());
        self.revise_plan();
    }

    /// Whether the job's processes may run, and hold records back from retention.
    pub(crate) fn is_active(&self, job_id: JobId) -> bool {
        let phase = self.plan.jobs.get(&job_id).map(|job| &job.phase);
        job_id == JobId::FIRST || matches!(phase, Some(Phase::Running | Phase::Stopping { .. }))
    }

    /// The added jobs that readers see: the name and the newest visible epoch of each.
    pub(crate) fn schemas(&self) -> Vec<Schema> {
        let shown = self.plan.jobs.iter().filter(|(_, job)| !matches!(job.phase, Phase::Draft { .. }));
        shown.map(|(&id, job)| Schema { id, name: job.name.clone(), head: self.jobs[id].ledger.head() }).collect()
    }
}

pub(crate) fn handle_event(catalog: &mut Catalog, event: Event, context: &Context) {
    if event != Event::Tick {
        return;
    }
    for job_id in Vec::from_iter(catalog.plan.jobs.keys().copied()) {
        catalog.keep_to_budget(job_id, context);
        catalog.finish_winding_down(job_id, context);
    }
    catalog.replace_lost_processes(context.running_ms);
}

/// An added job, as the ledger's readers know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Which.
    pub id: JobId,
    /// Its name.
    pub name: String,
    /// Its latest visible epoch.
    pub head: Epoch,
}

/// Asks for the added jobs that have a program, oldest first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListJobs;

/// How an added job stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedJob {
    /// Which.
    pub id: JobId,
    /// What the plan says of it.
    pub planned: PlannedJob,
    /// The newest epoch that it has committed, to its tables or to any other sink.
    pub epoch: Epoch,
    /// What counts against its budget.
    pub usage: JobUsage,
    /// The path from which its program was deployed.
    pub path: String,
    /// See [`Diary::covers_ms`](crate::job::Diary::covers_ms).
    pub covers_ms: Option<i64>,
    /// Where its coordinator listens, if one leads.
    pub coordinator: Option<crate::sessions::Session>,
    /// How many savepoints it has.
    pub savepoints: usize,
    /// Whether it was stopped for want of room, and resumes by itself once there is some.
    #[serde(default)]
    pub awaits_room: bool,
}

impl Query for ListJobs {
    type Reply = Vec<ListedJob>;

    fn answer(&self, catalog: &Catalog) -> Vec<ListedJob> {
        let list = |Schema { id, head, .. }| {
            let slot = &catalog.jobs[id];
            ListedJob {
                id,
                planned: catalog.plan.jobs[&id].clone(),
                epoch: if slot.writes_tables() { head } else { slot.decided_epoch() },
                usage: slot.added.usage,
                path: JobRelease.answer_in(id, catalog).program.map(|it| it.path).unwrap_or_default(),
                covers_ms: crate::job::ReadDiary.answer_in(id, catalog).covers_ms,
                coordinator: crate::job::CurrentCoordinator.answer_in(id, catalog),
                savepoints: crate::job::ListSavepoints.answer_in(id, catalog).len(),
                awaits_room: slot.added.readings.awaited_room.is_some(),
            }
        };
        catalog.schemas().into_iter().map(list).collect()
    }
}

/// Asks for the files that the added jobs and their savepoints need. A job in SQL needs none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListAddedPrograms;

impl Query for ListAddedPrograms {
    /// Each with whether a job needs it in order to run.
    type Reply = Vec<(Program, bool)>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        files_of(catalog.jobs.slots().skip(1))
    }
}

/// The programs of these jobs and of their savepoints that are files, each with whether a job needs it in order to run.
pub fn files_of<'a>(slots: impl Iterator<Item = &'a JobSlot>) -> Vec<(Program, bool)> {
    let mut all = Vec::from_iter(slots.flat_map(|slot| slot.job.programs()).filter(|(it, _)| it.plan.is_none()));
    all.sort_by_key(|(_, is_needed)| !is_needed);
    let mut seen = BTreeSet::new();
    all.retain(|(program, _)| seen.insert((&program.digest, &program.path)));
    all.into_iter().map(|(program, is_needed)| (program.clone(), is_needed)).collect()
}
