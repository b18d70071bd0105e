//! The coordinator's part: what it is told of the plan, and how it puts that in force.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;

use super::Revision;
use crate::job::Generation;
use crate::jobs::JobId;
use crate::sessions::{Role, Session, SessionId};
use crate::{Catalog, Context, JobCommand, JobQuery, Query};

/// What the plan asks of one coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The plan's revision.
    pub revision: Revision,
    /// Whether the plan waits for [`Enact`].
    pub is_pending: bool,
    /// Whether it should resign after the next checkpoint.
    pub should_hand_over: bool,
    /// The time between checkpoints, once the cluster has settings.
    pub interval: Option<Duration>,
    /// How many workers of each machine to run on. Empty if the plan lists no machines.
    pub places: BTreeMap<String, u16>,
    /// The latest change, in words.
    pub reason: String,
    /// The last generation of the coordinator that last resigned.
    pub handed_over_at: Option<Generation>,
}

/// Asks for the [`Assignment`] of the coordinator with this session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AssignmentOf(pub SessionId);

impl JobQuery for AssignmentOf {
    type Reply = Assignment;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Assignment {
        let plan = &catalog.plan;
        let first = Assignment {
            revision: plan.revision,
            is_pending: !plan.is_enacted(),
            should_hand_over: catalog.should_hand_over(self.0),
            interval: plan.interval_of(job_id),
            places: plan.jobs.get(&job_id).map_or_else(|| plan.wanted.places(), |job| job.places(&plan.wanted)),
            reason: plan.reason.clone(),
            handed_over_at: plan.handed_over_at,
        };
        if job_id == JobId::FIRST {
            return first;
        }
        // No machine waits for an added job.
        let (handed_over_at, reason) = catalog.jobs[job_id].added.handed_over.clone().unzip();
        Assignment { is_pending: false, handed_over_at, reason: reason.unwrap_or(first.reason), ..first }
    }
}

/// Asks for [`Assignment::revision`] and [`Assignment::should_hand_over`], which are cheap to watch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlanNews(pub SessionId);

impl Query for PlanNews {
    type Reply = (Revision, bool);

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        (catalog.plan.revision, catalog.should_hand_over(self.0))
    }
}

/// The coordinator says that the job uses nothing but what the plan wants, so machines may stop the rest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Enact {
    /// The plan that it means. If that has changed since, it is not put in force.
    pub revision: Revision,
    /// Whether it also resigns. Whoever claims the job next fences it, as after a crash.
    pub hands_over: bool,
}

impl JobCommand for Enact {
    type Reply = ();

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) {
        if catalog.jobs[job_id].job.coordinator != Some(context.session) {
            return;
        } else if job_id != JobId::FIRST {
            if self.hands_over {
                catalog.jobs[job_id].job.coordinator = None;
                catalog.note_hand_over(job_id, "its coordinator's machine is slow, or about to stop".to_owned());
            }
            return;
        }
        if self.revision == catalog.plan.revision {
            catalog.enact();
        }
        if self.hands_over {
            reached("coordinator-hands-over");
            let is_unasked =
                catalog.plan.version >= ClusterVersion::THIRD && !catalog.should_hand_over(context.session);
            if let Some(own) = catalog.sessions.get(context.session).filter(|own| is_unasked && own.is_suspect) {
                catalog.plan.reason = format!("{} is slow", own.node.machine);
            }
            catalog.jobs[job_id].job.coordinator = None;
            catalog.plan.handed_over_at = Some(catalog.jobs[job_id].job.generation);
            catalog.revise_plan();
        }
    }
}

impl Catalog {
    /// Whether `coordinator` should make way for another, which is then also a reason not to claim the job.
    pub(crate) fn should_hand_over(&self, coordinator: SessionId) -> bool {
        let stands_back = |session: &Session| self.plan.wanted.stands_back(&session.node.machine);
        let Some(own) = self.sessions.get(coordinator).filter(|own| stands_back(own)) else { return false };
        let mut others = self.sessions.up_in(own.node.job, Role::Coordinator);
        others.any(|other| !stands_back(other) && (own.is_suspect || !other.is_suspect))
    }

    /// With no generation to spare, there is no better moment to wait for.
    pub(super) fn enact_if_no_job_runs(&mut self) {
        if !self.jobs.first().job.coordinator.is_some_and(|session| self.sessions.is_up(session)) {
            self.enact();
        }
    }

    fn enact(&mut self) {
        if !self.plan.is_enacted() {
            self.plan.in_force = self.plan.wanted.clone();
            self.revise_plan();
        }
    }
}
