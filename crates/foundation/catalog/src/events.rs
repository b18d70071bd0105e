use crate::sessions::SessionId;
use crate::{Catalog, Context};

/// Something that no command asked for, and that any subject of the catalog may act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The session has begun, and is up. Its node's previous session has already ended.
    SessionStarted(SessionId),
    /// The session has fallen silent. It may come back.
    SessionDown(SessionId),
    /// The session was down, and has been heard from.
    SessionUp(SessionId),
    /// The session has become a suspect, or is one no longer.
    SessionJudged(SessionId),
    /// The session is over. It is still listed, as down, while this event is handled.
    SessionEnded(SessionId),
    /// About two seconds have passed. The context names no session.
    Tick,
}

impl Catalog {
    /// Tells each subject of `event`, under the same rules as [`Command::apply`](crate::Command::apply).
    pub(crate) fn announce(&mut self, event: Event, context: &Context) {
        for listener in LISTENERS {
            listener(self, event, context);
        }
    }
}

const LISTENERS: &[fn(&mut Catalog, Event, &Context)] = &[
    // Health.
    crate::health::handle_event,
    // Extents.
    crate::extents::handle_event,
    // The log.
    crate::log::handle_event,
    // The ledger.

    // The jobs.
    crate::jobs::handle_event,
    // The plan.
    crate::plan::handle_event,
    // Backups.
    crate::backups::handle_event,
];
