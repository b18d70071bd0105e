//! Dates a connection, so that the catalog can refuse its requests if they may have been [held up](weir_catalog::log::Late).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use weir_catalog::Tokenizer;
use weir_catalog::log::{Origin, PartitionId, Sender, Sharers, UserId};
use weir_security::Right;

use super::MOST_COMMANDS;
use crate::{broker::Broker, door::Guest};

/// These send each change of a topic's settings to any broker, and fail if that closes the connection.
const SCATTERING_CLIENTS: [&str; 3] = [SARAMA, "kafka-python", "aiokafka"];
/// It does not notice that an idle connection was closed, so its next request there fails.
const SARAMA: &str = "sarama";

/// What the broker knows of a client in order to spare it refusals, since many send no change a second time.
#[derive(Default)]
pub(crate) struct Habits {
    /// Which of the [`SCATTERING_CLIENTS`] it is.
    software: Cell<Option<&'static str>>,
    /// The topics whose records it has deleted on this connection since it last deleted a topic, with their first partitions.
    trimmed: RefCell<BTreeMap<String, PartitionId>>,
}

impl Habits {
    /// `name` is that of the client's software, or its id, which by default begins with that.
    pub(super) fn note_name(&self, name: &str) {
        self.software.update(|known| known.or(SCATTERING_CLIENTS.into_iter().find(|it| name.starts_with(it))));
    }

    pub(super) fn note_trimming(&self, topic: &str, first: PartitionId) {
        let mut trimmed = self.trimmed.borrow_mut();
        if self.software.get() != Some(SARAMA) && trimmed.len() < MOST_COMMANDS {
            trimmed.insert(topic.to_owned(), first);
        }
    }

    /// A connection's own deletions do not count against it.
    pub(super) fn note_deleting(&self) {
        self.trimmed.borrow_mut().clear();
    }

    /// Waits until a topic that this connection has trimmed is made again.
    ///
    /// A client deletes records at their leader, and topics at another broker. So its next request here would count as
    /// overtaken by its own. If the connection is closed beforehand, the client takes a new one and notices nothing.
    pub async fn outdating(&self, broker: &Broker) {
        let is_made_again =
            |(topic, first): (&String, &PartitionId)| broker.view.borrow().find(topic, 0).is_ok_and(|it| it != *first);
        while !self.trimmed.borrow().iter().any(is_made_again) {
            broker.surveyed.notified().await;
        }
    }
}

/// Names a connection, and says how far the catalog had got before any request came by it.
#[derive(Clone, Copy)]
pub(crate) struct Line {
    number: u64,
    opened_after: u64,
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
        Line { number: broker.host.random(), opened_after, is_secured, was_answered: is_secured, client: None }
    }

    pub fn answered(self) -> Line {
        Line { was_answered: true, ..self }
    }

    pub(super) fn of_client(self, guest: &Guest, id: &str) -> Line {
        guest.habits.note_name(id);
        Line { client: guest.habits.software.get().map(|_| Tokenizer::new(0).bytes(id.as_bytes()).0), ..self }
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
