//! Raft for voters that may come back with an old or an empty disk.
//!
//! Raft assumes that a voter never forgets what it has synced. A restored backup breaks that without a trace,
//! so every start passes the boot [`gate`] before it takes part. A [`Replica`] is one voter: raft-rs behind
//! that gate. It does no I/O. Its driver feeds it envelopes, ticks and finished writes, and takes out
//! envelopes, writes and committed entries.

pub mod gate;
mod journal;
mod log;
mod message;
mod outbox;
mod reach;
mod replica;
mod writes;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use journal::{
    Condition, ForeignJournal, Owner, founding_journal, is_founding, journal_contents, journal_head, restored_journal,
    seal, sound_length, tenure_of,
};
pub use outbox::Envelope;
pub use replica::{Event, PIECE_BYTES, Replica, TICK};
pub use writes::Write;

/// Names an entry of the log. Of two logs, the one whose last id is greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    /// The term of the leader that made the entry.
    pub term: u64,
    /// Its place in the log, from 1.
    pub index: u64,
}

impl LogId {
    /// The last id of an empty log.
    pub const START: LogId = LogId { term: 0, index: 0 };
}

/// The replicated state as of one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// The last entry that it covers.
    pub id: LogId,
    /// The state. It is empty only at [`LogId::START`].
    pub data: Bytes,
}

/// Names all that a voter stores, or sends to another.
pub fn show_formats(sampler: &mut impl weir_runtime::Sampler) {
    sampler.packed::<journal::Record>(&format!("record of a voter's journal {}", journal::FORMAT.version));
    sampler.packed::<Envelope>("envelope between voters 1");
}

/// Raft numbers its members from 1.
fn raft_id(slot: usize) -> u64 {
    slot as u64 + 1
}

fn slot_of(raft_id: u64) -> usize {
    raft_id as usize - 1
}
