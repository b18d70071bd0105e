//! Dates a connection, so that the catalog can refuse its requests if they may have been [held up](weir_catalog::log::Late).

use std::time::Duration;

use weir_catalog::Tokenizer;
use weir_catalog::log::{Late, Origin, Sender, Sharers, UserId, Write};
use weir_security::Right;

use crate::{broker::Broker, door::Guest};

/// For how long a client's greeting may wait for the voters.
const DATING_PATIENCE: Duration = Duration::from_secs(1);

/// Names a connection, and says how far the catalog had got before any request came by it.
#[derive(Clone, Copy)]
pub(crate) struct Line {
    number: u64,
    opened_after: u64,
    /// The version of the broker's layout when it opened.
    layout: u64,
    is_secured: bool,
    /// Until then the whole connection may have been held up, and its client may have given up long before.
    was_answered: bool,
    /// See [`weir_catalog::log::ChangeTopic::client`].
    pub(super) client: Option<u64>,
}

impl Line {
    pub fn new(broker: &Broker, opened_after: u64) -> Line {
        let is_secured = broker.host.credentials().is_some();
        // On a secured cluster, every client has waited for the broker's part of a handshake.
        let (number, layout) = (broker.host.random(), broker.view.borrow().layout.version);
        Line { number, opened_after, layout, is_secured, was_answered: is_secured, client: None }
    }

    pub fn answered(self) -> Line {
        Line { was_answered: true, ..self }
    }

    /// How far the catalog has got. What the broker knows by itself may lack a change that another has just confirmed.
    pub async fn present_date(broker: &Broker) -> u64 {
        _ = broker.host.timeout(DATING_PATIENCE, broker.confirm_layout()).await;
        broker.meta.known_index()
    }

    /// For the requests that follow a greeting or a login, whose answer left after `date`.
    pub fn opened_after(self, date: u64) -> Line {
        Line { opened_after: self.opened_after.max(date), ..self }
    }

    /// Whether `write` would overtake its requests.
    pub fn precedes(self, write: Write) -> bool {
        write.overtakes(self.number, self.opened_after)
    }

    /// Why its requests may have been sent before the broker's present layout came about, if they may.
    pub(super) fn may_precede_layout(self, broker: &Broker) -> Option<Late> {
        if self.layout < broker.view.borrow().layout.version {
            Some(Late::Overtaken)
        } else {
            (!self.was_answered).then_some(Late::Undated)
        }
    }

    pub(super) fn of_client(self, guest: &Guest, id: &str) -> Line {
        guest.habits.note_name(id);
        Line { client: guest.habits.scatters_settings().then(|| Tokenizer::new(0).bytes(id.as_bytes()).0), ..self }
    }

    pub(super) fn origin(self, guest: &Guest, sender: Sender) -> Origin {
        let is_administrator = guest.caller.rights().is_some_and(|rights| rights.allow(Right::Administer));
        Origin {
            user: guest.allowance.user,
            sharers: Sharers(guest.caller.peers_with(Right::Read)),
            is_administrator,
            is_certified: self.is_secured && guest.allowance.user == UserId::TRUSTED,
            connection: self.number,
            sent_after: self.opened_after,
            is_unanswered: !self.was_answered,
            sender,
        }
    }
}
