//! Keeps a Kafka request that was held up from undoing a later one.
//!
//! A request can be held up anywhere, and arrive after its client has given up on it and sent later ones another way.
//! Nothing in it says so. But it came by an older connection, so a connection may undo only what no other has done
//! since it began. The broker dates the connection ([`Origin`]), and the catalog each change ([`Write`]). They are
//! compared when the command is applied, so it does not matter where the delay was.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Log, Origin, PartitionId};
use crate::Tokenizer;
use crate::sessions::SessionId;

/// Connections have random numbers, so none has this one.
pub(super) const NO_CONNECTION: u64 = u64::MAX;
/// For one table of [`LastWrites`]: about 300 kB.
const MOST_SUBJECTS: usize = 8192;

/// Why a request counts as held up. It has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Late {
    #[error("the request may be older than a change that was made since; send it again on a new connection")]
    Overtaken,
    #[error("the request may have been held up along with its connection; send it again on that")]
    Undated,
}

/// One change by a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The [one](Origin::connection) by which it came.
    pub connection: u64,
    /// The [index](crate::Context::index) of its command.
    pub index: u64,
}

impl Write {
    /// Whether it may be later than a request that has this [`Origin::connection`] and [`Origin::sent_after`].
    pub fn overtakes(self, connection: u64, sent_after: u64) -> bool {
        self.connection != connection && self.index > sent_after
    }
}

impl Origin {
    pub(super) fn check_newer_than(&self, last: Option<&Write>) -> Result<(), Late> {
        let may_be_older = last.is_some_and(|last| last.overtakes(self.connection, self.sent_after));
        if may_be_older { Err(Late::Overtaken) } else { Ok(()) }
    }

    pub(super) fn check_may_undo(&self, last: Option<&Write>) -> Result<(), Late> {
        self.check_newer_than(last)?;
        if self.is_unanswered && last.is_some() { Err(Late::Undated) } else { Ok(()) }
    }

    /// A write that stands for `last` too. So if that may be later than this connection, it keeps the connection out.
    pub(super) fn write_after(&self, last: Option<&Write>, index: u64) -> Write {
        Write { connection: if self.check_newer_than(last).is_ok() { self.connection } else { NO_CONNECTION }, index }
    }
}

/// What a [`Write`] was to.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    /// The topic or group of this name was to be deleted, whether or not there was one.
    Deletion(&'a str),
    /// One setting of the topic with this first partition.
    Setting(PartitionId, &'a str),
    /// Where a partition starts.
    Start(PartitionId),
}

impl Subject<'_> {
    /// It is stored, so it must never change. Two subjects that share one only cost a client a new connection.
    fn hash(self) -> u64 {
        let (kind, PartitionId(partition), name) = match self {
            Subject::Deletion(name) => (0, PartitionId(0), name),
            Subject::Setting(first, name) => (1, first, name),
            Subject::Start(partition) => (2, partition, ""),
        };
        Tokenizer::new(0).bytes(&[&[kind][..], &partition.to_le_bytes(), name.as_bytes()].concat()).0
    }
}

/// The last write to each subject, in bounded room. It may give one that is too late, but never one that is too early.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LastWrites {
    /// Each with its [client](super::ChangeTopic::client), if that is named.
    by_hash: BTreeMap<u64, (Write, Option<u64>)>,
    /// Stands for all that were dropped to make room.
    forgotten: Option<Write>,
}

impl LastWrites {
    pub fn get(&self, subject: Subject) -> Option<&Write> {
        self.by_hash.get(&subject.hash()).map(|(write, _)| write).or(self.forgotten.as_ref())
    }

    pub fn is_by(&self, subject: Subject, client: u64) -> bool {
        self.by_hash.get(&subject.hash()).is_some_and(|(_, last)| *last == Some(client))
    }

    pub fn note(&mut self, subject: Subject, origin: &Origin, client: Option<u64>, index: u64) {
        self.by_hash.insert(subject.hash(), (origin.write_after(self.get(subject), index), client));
        if self.by_hash.len() > MOST_SUBJECTS {
            self.forget_older_half();
        }
    }

    fn forget_older_half(&mut self) {
        let mut indexes = Vec::from_iter(self.by_hash.values().map(|(write, _)| write.index));
        let index = *indexes.select_nth_unstable(MOST_SUBJECTS / 2).1;
        let dropped = self.by_hash.extract_if(.., |_, (write, _)| write.index <= index).map(|(_, (write, _))| write);
        // A client that fills the table by itself is not to shut itself out.
        let connections = dropped.chain(self.forgotten).map(|write| write.connection);
        let connection = connections.reduce(|one, other| if one == other { one } else { NO_CONNECTION });
        self.forgotten = connection.map(|connection| Write { connection, index });
    }
}

impl Log {
    /// Refuses a connection whose broker has been down since it began. Its client has gone to another, and may have done
    /// anything there. The broker closes such connections too, but it may hear of its absence only after their requests.
    pub(super) fn check_broker_stayed(&self, origin: &Origin, broker: SessionId) -> Result<(), Late> {
        let was_away = self.layout.broker_of(broker).is_some_and(|it| !it.is_up || it.returned_at > origin.sent_after);
        if was_away { Err(Late::Overtaken) } else { Ok(()) }
    }
}

#[test]
fn a_full_table_lets_no_late_request_through_and_keeps_no_new_connection_out() {
    let (mut writes, count) = (LastWrites::default(), 3 * MOST_SUBJECTS as u32);
    let origin =
        |connection, sent_after: u32| Origin { connection, sent_after: sent_after.into(), ..Origin::default() };
    let subject = |number| Subject::Start(PartitionId(number));
    (1..=count).for_each(|number| writes.note(subject(number), &origin(1, 0), None, number.into()));
    assert!(writes.by_hash.len() <= MOST_SUBJECTS);
    for number in 1..=count {
        let outcomes = [origin(2, number - 1), origin(2, count), origin(1, 0)]
            .map(|origin| origin.check_newer_than(writes.get(subject(number))));
        assert_eq!(outcomes, [Err(Late::Overtaken), Ok(()), Ok(())]);
    }
}
