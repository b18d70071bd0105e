use crate::catalog::sessions::SessionId;
use crate::catalog::{Catalog, Context};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    SessionStarted(SessionId),
    SessionDown(SessionId),
    SessionUp(SessionId),
    SessionJudged(SessionId),
    SessionEnded(SessionId),
    Tick,
}

impl Catalog {
    pub fn announce(&mut self, event: Event, context: &Context) {
        for listener in LISTENERS {
            listener(self, event, context);
        }
    }
}

const LISTENERS: &[fn(&mut Catalog, Event, &Context)] = &[
    // Health.
    crate::catalog::health::handle_event,
    // Extents.
    crate::catalog::extents::handle_event,
    // The log.
    crate::catalog::log::handle_event,
    // The ledger.

    // The job.

    // The plan.
    crate::catalog::plan::handle_event,
];
