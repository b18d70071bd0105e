//! The shape that operators want the cluster to have.
//!
//! A [`Change`] is one command, and only edits what is *wanted*. The coordinator puts that *in force* between two
//! generations ([`Enact`]), and only then do machines stop or restart processes. Everybody acts on the plan as it is,
//! and not on how it came about, so a crash halfway through a change needs no special case.

mod blueprint;
mod change;
mod enact;
mod membership;
mod restart;
mod survival;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

pub use blueprint::{Blueprint, Duty, PlannedMachine};
pub use change::{Change, ChangePlan, Refusal};
pub use enact::{Assignment, AssignmentOf, Enact, PlanNews};
pub use membership::{Member, Membership, MembershipVersion, Predecessor, RemoveVoter, TookOver};
pub use restart::{Restart, Restarted};
pub use survival::{Flaw, Survival};

use crate::job::Generation;
use crate::jobs::{JobId, PlannedJob};
use crate::settings::Settings;
use crate::{Catalog, Context, Event, Query};

/// The cluster's machines and settings. It is empty until the cluster has been [founded](crate::settings::Found).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Grows whenever anything here changes.
    pub revision: Revision,
    /// What every process may send and write.
    #[serde(default)]
    pub version: ClusterVersion,
    /// The settings.
    pub settings: Option<Settings>,
    /// The shape after all changes.
    pub wanted: Blueprint,
    /// The shape that the job may still be running in.
    pub in_force: Blueprint,
    /// Who the voters are.
    #[serde(default)]
    pub membership: Membership,
    /// The rolling restart that is under way.
    pub restart: Option<Restart>,
    /// The latest change, in words.
    pub reason: String,
    /// The last generation of the coordinator that last resigned.
    pub handed_over_at: Option<Generation>,
    /// The jobs beside the first. There are none before cluster version 3.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub jobs: BTreeMap<JobId, PlannedJob>,
}

/// Numbers the states of a [`Plan`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u64);

impl Plan {
    /// The time between a job's checkpoints, once the cluster has settings.
    pub fn interval_of(&self, job_id: JobId) -> Option<Duration> {
        let own = self.jobs.get(&job_id).map(|job| job.settings.interval);
        own.or(self.settings.as_ref().map(|settings| settings.interval))
    }

    /// Whether the cluster has its machines and settings.
    pub fn is_founded(&self) -> bool {
        self.settings.is_some()
    }

    /// Whether all that is wanted is in force.
    pub fn is_enacted(&self) -> bool {
        self.wanted == self.in_force
    }

    /// How many workers `machine` runs: the new ones at once, and the old ones until the job has left them.
    pub fn workers_of(&self, machine: &str) -> Option<u16> {
        [&self.wanted, &self.in_force].into_iter().filter_map(|it| Some(it.machine(machine)?.workers)).max()
    }

    /// Likewise, whether it runs the [spare worker](Blueprint::spare_worker).
    pub fn has_spare_worker(&self, machine: &str) -> bool {
        [&self.wanted, &self.in_force].into_iter().any(|it| it.spare_worker() == Some(machine))
    }
}

impl Catalog {
    /// Has the job's next coordinator report a planned change, and not a recovery.
    pub(crate) fn note_hand_over(&mut self, job_id: JobId, reason: String) {
        let slot = &mut self.jobs[job_id];
        match job_id {
            JobId::FIRST => (self.plan.handed_over_at, self.plan.reason) = (Some(slot.job.generation), reason),
            _ => slot.added.handed_over = Some((slot.job.generation, reason)),
        }
    }

    /// Tells the stores and the brokers of a change to the plan.
    pub(crate) fn revise_plan(&mut self) {
        self.plan.revision.0 += 1;
        self.count_offers(JobId::FIRST);
        self.place_jobs();
        self.extents.follow_plan(&self.plan.wanted);
        self.log.follow_plan(&self.plan.wanted, &self.sessions);
    }
}

pub(crate) fn handle_event(catalog: &mut Catalog, event: Event, _: &Context) {
    match event {
        Event::SessionStarted(_) => catalog.log.follow_plan(&catalog.plan.wanted, &catalog.sessions),
        Event::Tick => catalog.enact_if_no_job_runs(),
        _ => {}
    }
}

/// Asks for the [`Plan`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadPlan;

impl Query for ReadPlan {
    type Reply = Plan;

    fn answer(&self, catalog: &Catalog) -> Plan {
        catalog.plan.clone()
    }
}

/// Asks for [`Plan::revision`], which is cheap to watch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlanRevision;

impl Query for PlanRevision {
    type Reply = Revision;

    fn answer(&self, catalog: &Catalog) -> Revision {
        catalog.plan.revision
    }
}
