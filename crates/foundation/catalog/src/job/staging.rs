//! Upgrades whose old views serve until the new ones are whole.
//!
//! Such an upgrade is *staged*. Its program runs both jobs and shows the old one, and the catalog keeps the two programs
//! that can follow it. The command that completes the first checkpoint in which all new views have an answer switches to
//! the new job, and [`CancelStaged`] goes back to the old. Either finds all of its state in any checkpoint that it can
//! start from, so neither needs a check, and whichever command comes first leaves nothing for the other.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{Epoch, Generation, Job, Program, Refusal, ReleaseId};
use crate::jobs::JobId;
use crate::log::OUTPUT_SINK;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// A program that has some of the parts of a staged one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    /// It may drop all others.
    pub program: Program,
    /// Whether it has the sink that writes to topics. It has every other.
    pub writes_topics: bool,
}

/// The two ways out of a staged upgrade.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Staged {
    /// The new job by itself.
    pub forward: Successor,
    /// The old job by itself.
    pub back: Successor,
}

/// Where a job's upgrades stand, from cluster version 3 on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Staging {
    /// Counts them, their switches, their cancellations and views' first floors. A plan in SQL is right only after the one that it was made for.
    pub revision: u64,
    /// There is none unless the newest program is of a staged upgrade.
    pub staged: Option<Staged>,
    /// The checkpoint with which it switches, if that is completed.
    whole_in: Option<(Generation, Epoch)>,
}

impl Staging {
    pub(super) fn is_unused(&self) -> bool {
        self.revision == 0
    }

    pub(super) fn replace(&mut self, staged: Option<Staged>) -> Option<Staged> {
        std::mem::replace(self, Staging { revision: self.revision + 1, staged, whole_in: None }).staged
    }
}

impl Job {
    /// Whether an upgrade has been accepted, and has yet to take over or to switch.
    pub(crate) fn is_upgrading(&self) -> bool {
        self.awaits_upgrade() || self.upgrades.staged.is_some()
    }

    /// Has the upgrades refused that are being planned now. None may be under way.
    pub(crate) fn overtake_plans(&mut self) {
        self.upgrades.replace(None);
    }

    /// Ends the staged upgrade, and has the `chosen` program follow it.
    fn unstage(&mut self, chosen: fn(Staged) -> Successor) {
        if let Some(Successor { program, writes_topics }) = self.upgrades.replace(None).map(chosen) {
            self.release.next = Some(program);
            self.sinks.next.retain(|sink| writes_topics || sink != OUTPUT_SINK);
        }
    }
}

impl Catalog {
    /// Switches to the new job of a staged upgrade, if that is whole in the checkpoint that has just been completed.
    pub(super) fn switch_if_whole(&mut self, job_id: JobId, generation: Generation, epoch: Epoch) {
        let job = &mut self.jobs[job_id].job;
        if job.upgrades.whole_in == Some((generation, epoch)) {
            reached("staged-upgrade-switches");
            job.unstage(|staged| staged.forward);
            self.hand_over(job_id, true);
        }
    }
}

/// Says that all views of the staged upgrade have an answer in this checkpoint, which is still being taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwitchStaged(pub Generation, pub Epoch);

impl JobCommand for SwitchStaged {
    type Reply = ();

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _: &Context) {
        let (SwitchStaged(generation, epoch), job) = (self, &mut catalog.jobs[job_id].job);
        // A program that waits has other views than the sender's.
        let is_own = generation == job.generation && (!job.awaits_upgrade() || planted("switch-is-for-any-upgrade"));
        if is_own && job.upgrades.staged.is_some() && job.upgrades.whole_in.is_none_or(|(by, _)| by < generation) {
            job.upgrades.whole_in = Some((generation, epoch));
        }
    }
}

/// Goes back to the job that a staged upgrade still shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelStaged;

impl JobCommand for CancelStaged {
    /// The release that it is or will be, and its program.
    type Reply = Result<(ReleaseId, Program), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let job = &mut catalog.jobs[job_id].job;
        let program = job.upgrades.staged.as_ref().ok_or(Refusal::NothingStaged)?.back.program.clone();
        job.unstage(|staged| staged.back);
        Ok((catalog.hand_over(job_id, false), program))
    }
}

/// Asks for the [`Staging`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStaging;

impl JobQuery for ReadStaging {
    type Reply = Staging;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Staging {
        catalog.jobs[job_id].job.upgrades.clone()
    }
}
