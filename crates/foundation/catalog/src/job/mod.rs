//! Who coordinates the job, its generation, and its latest checkpoint.
//!
//! A checkpoint becomes the truth at one command, [`CompleteCheckpoint`], which checks the generation in the
//! same step. So once [`BeginGeneration`] has returned, the checkpoint that it named stays the latest until
//! the new generation completes another.

mod diary;
mod idle;
mod import;
mod lost_records;
mod program;
mod savepoints;
mod sinks;
mod staging;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

pub use self::diary::{Diary, ReadDiary, Recovery, WriteDiary};
pub use self::idle::{IdleMarks, IdleMarksOf, MarkIdle};
pub use self::import::{
    BeginImport, DiscardParts, ImportCheckpoint, ImportPart, ImportPlan, ImportProgress, ImportState, StagePart,
    StagedParts,
};
pub use self::lost_records::{ExcusedSources, LostRecords, NoteLost, ReadLostRecords, SkipLost};
pub use self::program::{
    Course, CurrentRelease, EndReserve, JobRelease, OfferFirstProgram, Program, Release, ReleaseId, Upgrade,
};
pub use self::savepoints::{
    CheckpointWanted, DeleteSavepoint, KeepLatestCheckpoint, ListSavepoints, Savepoint, TakeSavepoint,
};
pub use self::sinks::{CloseSinks, LastOpened, OpenSinks, SinksToClose};
pub use self::staging::{CancelStaged, ReadStaging, Staged, Staging, Successor, SwitchStaged};
use crate::extents::{self, ExtentId, Extents, Span};
use crate::health::longest_commit_gap;
use crate::jobs::JobId;
use crate::sessions::{Role, Session, SessionId};
use crate::timelines::Position;
use crate::{Catalog, Context, JobCommand, JobQuery, Query};

/// What the catalog knows of one job, apart from its output.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Job {
    /// Only this session may begin a generation.
    pub coordinator: Option<SessionId>,
    /// Only this generation may complete a checkpoint.
    pub generation: Generation,
    /// The only checkpoint that the job can start from. Its output may be visible, so no older one could be used.
    pub latest: Option<Checkpoint>,
    /// The extents that the latest checkpoint references.
    extents: BTreeSet<ExtentId>,
    /// The parts of an import that wait for the rest.
    staging: Option<import::Staging>,
    /// The sessions that have begun an import. Some may have ended.
    importers: BTreeSet<SessionId>,
    /// The generation that completed the latest checkpoint. An import counts as generation 0.
    completed_by: Option<Generation>,
    /// For how long the cluster had run by then. Since cluster version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    completed_at_ms: Option<u64>,
    release: Release,
    #[serde(default, skip_serializing_if = "Staging::is_unused")]
    upgrades: Staging,
    /// The epochs with which the job has said that it would [end a reserve](EndReserve): the last that is past, and all to come.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    reserve_ends: BTreeSet<Epoch>,
    /// What each machine has offered as the first program, until that is named.
    offers: BTreeMap<String, Program>,
    sinks: sinks::Sinks,
    savepoints: savepoints::Savepoints,
    checkpoints_asked_for: u64,
    diary: Diary,
    /// By source.
    #[serde(default)]
    idle_marks: BTreeMap<String, IdleMarks>,
    #[serde(default, skip_serializing_if = "LostRecords::is_empty")]
    pub(crate) lost_records: LostRecords,
}

impl Job {
    /// The extents that the latest checkpoint, the savepoints and any staged parts need.
    pub fn references(&self) -> impl Iterator<Item = ExtentId> {
        let staged = self.staging.iter().flat_map(import::Staging::references);
        self.extents.iter().copied().chain(self.pinned()).chain(staged)
    }

    /// The latest checkpoint, and those of the savepoints.
    pub fn checkpoints(&self) -> impl Iterator<Item = Checkpoint> {
        self.latest.into_iter().chain(self.savepoints.values().flatten().map(|(savepoint, _)| savepoint.checkpoint))
    }

    /// The highest of its [references](Job::references) that is an object, or else 0.
    pub fn newest_object(&self) -> ExtentId {
        self.references().filter(|extent| extent.is_object()).max().unwrap_or_default()
    }

    /// Its programs and those of its savepoints, each with whether it needs that one in order to run.
    pub fn programs(&self) -> impl Iterator<Item = (&Program, bool)> {
        let Release { program, next, outdated, .. } = &self.release;
        let kept = self.savepoints.values().flatten().filter_map(|(savepoint, _)| savepoint.program.as_ref());
        program.iter().chain(next).map(|it| (it, true)).chain(kept.chain(outdated).map(|it| (it, false)))
    }

    /// Whether any generation has completed a checkpoint, and so has held all the input that it needs.
    pub(crate) fn has_run(&self) -> bool {
        self.completed_by > Some(Generation(0))
    }

    /// Whether the running generation has completed a checkpoint.
    pub(crate) fn is_established(&self) -> bool {
        self.completed_by == Some(self.generation)
    }
}

/// A complete checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Its number.
    pub epoch: Epoch,
    /// Where its offsets, transactions and state are listed.
    pub manifest: Span,
}

/// One attempt at running the job, from a restore until a failure. It only grows, and fences all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// The number of a checkpoint, and of the output that it commits. Epoch 0 is the start: empty, or imported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch after this one.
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

/// Why a command about the job changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The sender is not the coordinator.
    #[error("another process coordinates the job")]
    NotCoordinator,
    /// A later generation has begun.
    #[error("{0} is over")]
    Fenced(Generation),
    /// The checkpoint is not the one after the latest.
    #[error("{0} does not follow the latest checkpoint")]
    OutOfTurn(Epoch),
    /// An import came too late.
    #[error(
        "the job already has state, and nothing was imported. Only a new cluster that awaits an import can take one"
    )]
    Begun,
    /// Parts of another import are staged.
    #[error(
        "the cluster holds parts of {0}, and this is not one of them. Give every part the same input and the same \
         number of parts, or start over with `weir import --discard-parts`"
    )]
    OtherImport(ImportPlan),
    /// The part's index is not below the number of parts, or that is too high.
    #[error("there is no such part: they count from 0, and there are at most {}", ImportPart::MOST)]
    NoSuchPart,
    /// A part was replaced or discarded while the parts were being joined.
    #[error("the staged parts have changed")]
    PartsChanged,
    /// The sender's program is not the job's any more.
    #[error("the job has been upgraded to another program")]
    Superseded,
    /// Another generation has completed a checkpoint since an upgrade was checked.
    #[error("the job recovered while the new program was being checked. Nothing was changed. Try again")]
    CheckedAnother,
    /// A savepoint cannot be called that.
    #[error("a savepoint's name is 1 to 64 letters, digits, dots, hyphens and underscores")]
    SavepointName,
    /// The name is taken.
    #[error("there is already a savepoint `{0}`: choose another name, or delete it first")]
    SavepointExists(String),
    /// The name is not known.
    #[error("there is no savepoint `{0}`: see `weir savepoint list`")]
    NoSuchSavepoint(String),
    /// There is no room for another.
    #[error("a cluster keeps at most {} savepoints: delete one first", savepoints::MOST_SAVEPOINTS)]
    TooManySavepoints,
    /// The checkpoint names bytes that are not safely stored.
    #[error("the checkpoint cannot be completed: {0}")]
    Extent(#[from] extents::Refusal),
    /// The catalog lacks changes that a worker had been told of when it finished its part of the checkpoint.
    #[error("{0} is given up, since the voters came back with old disks while it was being taken")]
    PartlyLost(Epoch),
    /// The job's program has changed since an upgrade in SQL was planned.
    #[error("another upgrade or a floor took effect while this one was being planned. Nothing was changed. Try again")]
    PlannedForAnother,
    /// There is no upgrade to cancel.
    #[error(
        "no upgrade is staged: the last one has switched to its new views, or changed none. To undo it, upgrade to the \
         old file"
    )]
    NothingStaged,
    /// The job cannot take the program beside the other jobs.
    #[error("{0}. Nothing was changed")]
    Added(crate::jobs::Refusal),
}

/// Makes the sender the coordinator, if it is of the current release and there is no [other](CurrentCoordinator), and
/// fences the running generation. A suspect is refused while a fit coordinator is up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimJob(pub ReleaseId);

impl JobCommand for ClaimJob {
    /// How far generations have got. It is 1 only for the first claim of the first incarnation.
    type Reply = Result<Generation, Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        if catalog.should_hand_over(context.session) || catalog.is_needless_suspect(context.session) {
            // One that was taken for dead has stopped leading, but is the coordinator again once it is back.
            // All others would wait for it.
            catalog.jobs[job_id].job.coordinator.take_if(|session| *session == context.session);
            return Err(Refusal::NotCoordinator);
        }
        let current = CurrentCoordinator.answer_for(job_id, catalog);
        let job = &mut catalog.jobs[job_id].job;
        let is_stopped = job.is_closing() && job.sinks_to_close().is_empty();
        if (self.0 != job.release.id || is_stopped) && !planted("upgrade-skips-fence") {
            reached("old-program-is-refused");
            return Err(Refusal::Superseded);
        }
        // One that is still taken for dead would lose the job to the next such at once.
        if current.is_some_and(|other| other.id != context.session) || !catalog.sessions.is_up(context.session) {
            return Err(Refusal::NotCoordinator);
        }
        job.coordinator = Some(context.session);
        // There are some only if the job was told to wait for them no longer.
        job.discard_parts(&mut catalog.extents);
        job.generation = Generation(job.generation.0 + 1).max(catalog.incarnations.first_generation());
        Ok(job.generation)
    }
}

impl Catalog {
    /// Whether `coordinator` is a suspect that a fit one can replace. It is not asked, as it may be too slow to answer.
    fn is_needless_suspect(&self, coordinator: SessionId) -> bool {
        let suspect = self.sessions.get(coordinator).filter(|session| session.is_suspect);
        suspect.is_some_and(|own| self.sessions.up_in(own.node.job, Role::Coordinator).any(Session::is_fit))
    }

    /// Whether the machine of `coordinator` is only slow, and `job` still commits. It then chooses when to hand over.
    fn is_slow_but_commits(&self, coordinator: &Session, job: &Job) -> bool {
        let is_slow = self.health.suspect(&coordinator.node.machine).is_some_and(|it| it.verdict.ailment.is_slowness());
        let Some((at_ms, interval)) = job.completed_at_ms.zip(self.plan.interval_of(coordinator.node.job)) else {
            return false;
        };
        let gap = Duration::from_millis(self.history.running_ms().saturating_sub(at_ms));
        is_slow && job.is_established() && gap <= longest_commit_gap(interval)
    }
}

/// The coordinator resigns, if a fit one could take over. Whoever claims the job next fences it, as after a crash.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GiveWay;

impl JobCommand for GiveWay {
    type Reply = ();

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) {
        if catalog.sessions.up_in(job_id, Role::Coordinator).any(|other| other.is_fit() && other.id != context.session)
        {
            catalog.jobs[job_id].job.coordinator.take_if(|session| *session == context.session);
        }
    }
}

/// Fences the running generation, and says which checkpoint the next starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginGeneration;

impl JobCommand for BeginGeneration {
    type Reply = Result<(Generation, Option<Checkpoint>), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let job = &mut catalog.jobs[job_id].job;
        if job.coordinator != Some(context.session) {
            return Err(Refusal::NotCoordinator);
        }
        job.generation.0 += 1;
        let begun = (job.generation, job.latest);
        // A program that keeps failing completes no checkpoint, and must be replaceable all the same.
        catalog.switch_program(job_id);
        Ok(begun)
    }
}

/// The decision: from here on the checkpoint's transactions must be committed, whoever has to do it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteCheckpoint {
    /// The generation that took it.
    pub generation: Generation,
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// Where its state lies.
    pub extents: BTreeSet<ExtentId>,
    /// Whether the manifest is synced on all copies and waits for this command to confirm it, which saves another.
    pub is_staged: bool,
    /// The latest changes that its workers had been told of. Those cover their pre-commits and confirmations, which wait
    /// for no witness. So voters with old disks may lack them, and nothing else would show that.
    #[serde(default)]
    pub seen: BTreeSet<Position>,
    /// It holds all input that was acknowledged before this [request](CheckpointWanted). A program of 0.2.0 does not say.
    #[serde(default)]
    pub answers: Option<u64>,
    /// Whether all of its transactions are committed by commands to this catalog. The reply then waits for no witness,
    /// since theirs do. It changes nothing else, so older voters may ignore it.
    #[serde(default)]
    pub is_committed_here: bool,
}

impl CompleteCheckpoint {
    /// For a checkpoint that needs nothing but its manifest, which is confirmed already.
    pub fn new(generation: Generation, checkpoint: Checkpoint) -> Self {
        let (extents, seen) = Default::default();
        Self { generation, checkpoint, extents, is_staged: false, seen, answers: None, is_committed_here: false }
    }
}

impl JobCommand for CompleteCheckpoint {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let next_epoch = catalog.next_epoch(job_id);
        let Catalog { jobs, extents, history, plan, .. } = catalog;
        let job = &mut jobs[job_id].job;
        let CompleteCheckpoint { generation, checkpoint, extents: needed, is_staged, seen, answers, .. } = self;
        if generation != job.generation && !planted("decision-skips-fence") {
            reached("stale-decision-is-refused");
            return Err(Refusal::Fenced(generation));
        }
        if checkpoint.epoch != next_epoch {
            return Err(Refusal::OutOfTurn(checkpoint.epoch));
        }
        if seen.into_iter().any(|it| history.timelines.check(it).is_err()) && !planted("decision-trusts-lost-changes") {
            reached("decision-rests-on-lost-changes");
            return Err(Refusal::PartlyLost(checkpoint.epoch));
        }
        if is_staged {
            extents.check_confirm(checkpoint.manifest)?;
            extents.confirm(checkpoint.manifest);
        }
        job.adopt(checkpoint, needed, extents)?;
        job.lost_records.complete(generation, checkpoint.epoch);
        job.completed_at_ms = (plan.version >= ClusterVersion::THIRD).then_some(context.running_ms);
        if plan.version < ClusterVersion::SECOND || answers.is_none_or(|request| request == job.checkpoints_asked_for) {
            job.pin(
                Savepoint { checkpoint, taken_at_ms: context.now_ms, program: job.release.program.clone() },
                extents,
            );
        }
        catalog.jobs[job_id].ledger.decide(checkpoint.epoch, context);
        catalog.release_unwritten_topics();
        catalog.switch_if_whole(job_id, generation, checkpoint.epoch);
        catalog.switch_program(job_id);
        Ok(())
    }
}

impl Job {
    /// Makes `checkpoint` the latest, and moves the references to the extents that it needs.
    fn adopt(
        &mut self,
        checkpoint: Checkpoint,
        mut needed: BTreeSet<ExtentId>,
        extents: &mut Extents,
    ) -> Result<(), Refusal> {
        extents.check(checkpoint.manifest)?;
        if let Some(&gone) = needed.iter().find(|&&extent| !extents.contains(extent)) {
            reached("decision-names-deleted-extent");
            return Err(extents::Refusal::Gone(gone).into());
        }
        if planted("checkpoint-references-no-state") {
            needed.clear();
        }
        needed.insert(checkpoint.manifest.extent);
        needed.difference(&self.extents).for_each(|&extent| extents.retain(extent));
        self.extents.difference(&needed).for_each(|&extent| extents.release(extent));
        (self.latest, self.extents, self.completed_by) = (Some(checkpoint), needed, Some(self.generation));
        Ok(())
    }
}

/// Asks for the coordinator's session, unless it is down, or is a suspect while a fit coordinator is up. One that is only
/// slow stays for as long as its job commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CurrentCoordinator;

impl JobQuery for CurrentCoordinator {
    type Reply = Option<Session>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Option<Session> {
        let job = &catalog.jobs[job_id].job;
        let session = catalog.sessions.get(job.coordinator?)?;
        let is_borne = !catalog.is_needless_suspect(session.id) || catalog.is_slow_but_commits(session, job);
        (session.is_up && is_borne).then(|| session.clone())
    }
}

/// Asks for the latest checkpoint, and the generation that completed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LatestCheckpoint;

impl JobQuery for LatestCheckpoint {
    type Reply = Option<(Checkpoint, Generation)>;

    fn answer_for(&self, job_id: JobId, Catalog { jobs, .. }: &Catalog) -> Self::Reply {
        let job = &jobs[job_id].job;
        job.latest.zip(job.completed_by)
    }
}

/// Asks for the time of day at which the cluster was founded, in milliseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundedAt;

impl Query for FoundedAt {
    type Reply = i64;

    fn answer(&self, Catalog { history, .. }: &Catalog) -> Self::Reply {
        history.first_stamp_ms.unwrap_or_default()
    }
}

/// Asks for how long the cluster had run at the latest change. See [`Context::running_ms`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunningTime;

impl Query for RunningTime {
    type Reply = Duration;

    fn answer(&self, Catalog { history, .. }: &Catalog) -> Duration {
        Duration::from_millis(history.running_ms())
    }
}

/// Asks for the [`Job`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobState;

impl JobQuery for JobState {
    type Reply = Job;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Job {
        catalog.jobs[job_id].job.clone()
    }
}
