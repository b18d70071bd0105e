use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::{LogId, raft_id};

/// The log as raft-rs reads it: all in memory, and ahead of the disk by the writes that are under way.
pub(crate) struct Log {
    members: ConfState,
    /// The last entry that the snapshot covers.
    pub snapshot_id: LogId,
    pub snapshot: Bytes,
    /// The entry before the first that is kept. It trails the snapshot, so a voter that lags a little needs none.
    base: LogId,
    entries: VecDeque<Entry>,
    /// Each voter's [reach](crate::reach), as last given to the journal. The owner's is how much of this log is committed.
    pub reached: Vec<u64>,
}

impl Log {
    pub fn new(voters: usize) -> Log {
        let members = ConfState { voters: (0..voters).map(raft_id).collect(), ..ConfState::default() };
        Log {
            members,
            snapshot_id: LogId::START,
            snapshot: Bytes::new(),
            base: LogId::START,
            entries: VecDeque::new(),
            reached: vec![0; voters],
        }
    }

    /// Adds `entry`, in place of any with its index or a later one.
    pub fn put(&mut self, entry: Entry) {
        let index = entry.index;
        assert!(self.snapshot_id.index < index && index <= self.end() + 1, "entry {index} does not join the log");
        self.entries.truncate(self.position(index));
        self.entries.push_back(entry);
    }

    /// Replaces everything with a snapshot.
    pub fn restore(&mut self, id: LogId, snapshot: Bytes) {
        (self.snapshot_id, self.snapshot, self.base) = (id, snapshot, id);
        self.entries.clear();
    }

    /// Takes a snapshot as of `index`, and forgets the entries that the previous one covered.
    pub fn compact(&mut self, index: u64, snapshot: Bytes) {
        let term = self.term(index).expect("a snapshot is taken at an entry of the log");
        self.entries.drain(..self.position(self.snapshot_id.index + 1));
        self.base = self.snapshot_id;
        (self.snapshot_id, self.snapshot) = (LogId { term, index }, snapshot);
    }

    pub fn latest_snapshot(&self) -> crate::Snapshot {
        crate::Snapshot { id: self.snapshot_id, data: self.snapshot.clone() }
    }

    pub fn after_snapshot(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.position(self.snapshot_id.index + 1)..)
    }

    /// How raft-rs names a snapshot that was taken at `id`. The members never change, and the data travels apart.
    pub fn as_snapshot(&self, id: LogId) -> Snapshot {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (id.term, id.index);
        metadata.set_conf_state(self.members.clone());
        snapshot
    }

    fn end(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    fn position(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        // The replica sets the term and the vote itself, and the leader says what is committed.
        Ok(RaftState::new(HardState::default(), self.members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        most_bytes: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (most_bytes, mut bytes) = (most_bytes.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            bytes += entry.data.len() as u64;
            entry.index == low || bytes <= most_bytes
        };
        Ok(self.entries.range(self.position(low)..self.position(high)).take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.base.index => Err(StorageError::Compacted.into()),
            _ if index > self.end() => Err(StorageError::Unavailable.into()),
            _ if index == self.base.index => Ok(self.base.term),
            _ => Ok(self.entries[self.position(index)].term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end())
    }

    fn snapshot(&self, _at_least: u64, _to: u64) -> raft::Result<Snapshot> {
        Ok(self.as_snapshot(self.snapshot_id))
    }
}
