use serde::{Deserialize, Serialize};

use super::Revision;
use crate::catalog::sessions::{Role, Session, SessionId};
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Enact {
    pub revision: Revision,
    pub hands_over: bool,
}

impl Command for Enact {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        if catalog.job.coordinator != Some(context.session) {
            return;
        }
        if self.revision == catalog.plan.revision {
            catalog.enact();
        }
        if self.hands_over {
            catalog.job.coordinator = None;
            catalog.plan.handed_over_at = Some(catalog.job.generation);
            catalog.revise_plan();
        }
    }
}

impl Catalog {
    pub fn should_hand_over(&self, coordinator: SessionId) -> bool {
        let stands_back = |session: &Session| self.plan.wanted.stands_back(&session.node.machine);
        let Some(own) = self.sessions.get(coordinator).filter(|own| stands_back(own)) else { return false };
        self.sessions.up(Role::Coordinator).any(|other| !stands_back(other) && (own.is_suspect || !other.is_suspect))
    }

    pub fn enact_if_no_job_runs(&mut self) {
        if !self.job.coordinator.is_some_and(|session| self.sessions.is_up(session)) {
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
