use bytes::Bytes;

use crate::Snapshot;
use crate::journal::Record;
use crate::outbox::Letter;

/// Past this, letters that wait for a stalled disk are dropped, as the network might drop them.
const MOST_HELD: usize = 4096;

/// Bytes to make durable, after which [`Replica::written`](crate::Replica::written) is due.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// They go at the end of the journal.
    Append(Bytes),
    /// They follow the [head](crate::journal_head) of a new journal, which takes the old one's place in one step.
    Replace(Snapshot, Bytes),
}

/// One write is under way at a time, and all that comes meanwhile shares the next.
#[derive(Default)]
pub(crate) struct Writes {
    bytes: Vec<u8>,
    /// Set if `bytes` are for a new journal.
    snapshot: Option<Snapshot>,
    next: Waiting,
    under_way: Option<Waiting>,
    /// For how long the write has been under way.
    pub ticks: u64,
    /// About how much log has been added since the last snapshot.
    pub appended_bytes: u64,
    /// Until a write has finished, what was read at the start may not be durable.
    pub has_finished_any: bool,
}

/// What waits for a write.
#[derive(Default)]
pub(crate) struct Waiting {
    /// The number of the last batch from raft-rs.
    pub ready: u64,
    pub letters: Vec<(usize, Letter)>,
}

impl Writes {
    pub fn append(&mut self, record: Record) {
        let before = self.bytes.len();
        record.add_to(&mut self.bytes);
        self.appended_bytes += (self.bytes.len() - before) as u64;
    }

    pub fn replace(&mut self, snapshot: Snapshot, tail: Vec<u8>) {
        (self.bytes, self.snapshot, self.appended_bytes) = (tail, Some(snapshot), 0);
    }

    /// Holds `waiting` until all that has been written so far is durable, or gives it back if that is now.
    pub fn hold(&mut self, waiting: Waiting) -> Option<Waiting> {
        let held = match &mut self.under_way {
            _ if !self.bytes.is_empty() => &mut self.next,
            Some(under_way) => under_way,
            None => return Some(waiting),
        };
        held.ready = held.ready.max(waiting.ready);
        held.letters.extend(waiting.letters);
        held.letters.truncate(MOST_HELD);
        None
    }

    pub fn discard_letters(&mut self, to: usize) {
        for waiting in self.under_way.iter_mut().chain([&mut self.next]) {
            waiting.letters.retain(|(addressee, _)| *addressee != to);
        }
    }

    pub fn is_due(&self) -> bool {
        self.under_way.is_none() && !self.bytes.is_empty()
    }

    pub fn start(&mut self) -> Option<Write> {
        if !self.is_due() {
            return None;
        }
        self.under_way = Some(std::mem::take(&mut self.next));
        let bytes = std::mem::take(&mut self.bytes).into();
        Some(match self.snapshot.take() {
            Some(snapshot) => Write::Replace(snapshot, bytes),
            None => Write::Append(bytes),
        })
    }

    pub fn finish(&mut self) -> Waiting {
        (self.ticks, self.has_finished_any) = (0, true);
        self.under_way.take().expect("a write finished that was never started")
    }

    pub fn tick(&mut self) {
        self.ticks += u64::from(self.under_way.is_some());
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.is_none() && self.bytes.is_empty()
    }
}
