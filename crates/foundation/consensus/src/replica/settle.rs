//! Turns what raft-rs has decided into writes, letters and events, without ever waiting for the disk.

use raft::eraftpb::{Message, MessageType};
use raft::{Ready, SnapshotStatus};
use weir_runtime::faults::reached;

use super::{Event, Replica};
use crate::journal::{Ballot, Record};
use crate::outbox::Letter;
use crate::writes::Waiting;
use crate::{LogId, slot_of};

impl Replica {
    /// Works out the consequences of all inputs so far.
    pub fn settle(&mut self) {
        loop {
            self.note_durable_log();
            // The ballot goes first, so that no prefix of the journal has an entry from beyond its term.
            self.record_ballot();
            let ready = if self.node.has_ready() { self.take_ready() } else { 0 };
            let letters = std::mem::take(&mut self.promises);
            if let Some(waiting) = self.writes.hold(Waiting { ready, letters }) {
                self.release(waiting);
            }
            if ready == 0 {
                return;
            }
        }
    }

    pub(super) fn release(&mut self, Waiting { ready, letters }: Waiting) {
        self.node.on_persist_ready(ready);
        letters.into_iter().for_each(|(to, letter)| self.outbox.post(to, letter));
    }

    fn note_durable_log(&mut self) {
        let log = &self.node.raft.raft_log;
        let (index, applied) = (log.persisted, log.applied);
        if !self.gate.is_caught_up() {
            self.gate.note_log(LogId { term: log.term(index).unwrap_or(0), index });
        }
        if self.delivered.min(index) > applied {
            self.node.advance_apply_to(self.delivered.min(index));
        }
    }

    fn record_ballot(&mut self) {
        let (term, vote, gate) = (self.node.raft.term, self.node.raft.vote, self.gate.memory());
        if (term, vote, gate) != (self.ballot.term, self.ballot.vote, &self.ballot.gate) {
            self.ballot = Ballot { term, vote, gate: gate.clone() };
            self.writes.append(Record::Ballot(self.ballot.clone()));
        }
    }

    fn take_ready(&mut self) -> u64 {
        let mut ready = self.node.ready();
        self.record_log(&mut ready);
        for entry in ready.take_committed_entries() {
            self.delivered = entry.index;
            self.events.push_back(Event::Apply(LogId { term: entry.term, index: entry.index }, entry.data));
        }
        for read in ready.take_read_states() {
            let round = u64::from_le_bytes(read.request_ctx.try_into().expect("a read is named by its round"));
            self.events.push_back(Event::ReadConfirmed { round, index: read.index });
        }
        let (at_once, once_durable, number) = (ready.take_messages(), ready.take_persisted_messages(), ready.number());
        self.node.advance_append_async(ready);
        at_once.iter().for_each(|message| self.post(message));
        for message in &once_durable {
            // This one promises nothing about the disk, and a slow sync must not look like a lost follower.
            if message.msg_type == MessageType::MsgHeartbeatResponse {
                self.post(message);
            } else {
                self.promises.push((slot_of(message.to), Letter::raft(message)));
            }
        }
        number
    }

    fn record_log(&mut self, ready: &mut Ready) {
        let snapshot = ready.snapshot();
        if !snapshot.is_empty() {
            reached("voter-takes-snapshot");
            assert!(!snapshot.data.is_empty(), "a snapshot was installed before it was fetched");
            let id = LogId { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
            self.node.mut_store().restore(id, snapshot.data.clone());
            self.rewrite_journal();
            self.delivered = id.index;
            self.events.push_back(Event::Restore(self.node.store().latest_snapshot()));
        }
        for entry in ready.take_entries() {
            self.writes.append(Record::entry(&entry));
            self.node.mut_store().put(entry);
        }
    }

    fn post(&mut self, message: &Message) {
        self.outbox.post(slot_of(message.to), Letter::raft(message));
        if message.msg_type == MessageType::MsgSnapshot {
            // So the offer is repeated after each heartbeat, and no entries are sent, until the follower has it all.
            self.node.report_snapshot(message.to, SnapshotStatus::Failure);
        }
    }
}
