mod blueprint;
mod change;
mod enact;
mod restart;
mod survival;

use serde::{Deserialize, Serialize};

pub use blueprint::*;
pub use change::*;
pub use enact::*;
pub use restart::*;
pub use survival::*;

use crate::catalog::job::Generation;
use crate::catalog::settings::Settings;
use crate::catalog::{Catalog, Context, Event};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub revision: Revision,
    pub settings: Option<Settings>,
    pub wanted: Blueprint,
    pub in_force: Blueprint,
    pub restart: Option<Restart>,
    pub reason: String,
    pub handed_over_at: Option<Generation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u64);

impl Plan {
    pub fn note_hand_over(&mut self, last: Generation, reason: String) {
        (self.handed_over_at, self.reason) = (Some(last), reason);
    }

    pub fn is_enacted(&self) -> bool {
        self.wanted == self.in_force
    }
}

impl Catalog {
    pub fn revise_plan(&mut self) {
        self.plan.revision.0 += 1;
        self.count_offers();
        self.extents.follow_plan(&self.plan.wanted);
        self.log.follow_plan(&self.plan.wanted, &self.sessions);
    }
}

pub fn handle_event(catalog: &mut Catalog, event: Event, _: &Context) {
    match event {
        Event::SessionStarted(_) => catalog.log.follow_plan(&catalog.plan.wanted, &catalog.sessions),
        Event::Tick => catalog.enact_if_no_job_runs(),
        _ => {}
    }
}
