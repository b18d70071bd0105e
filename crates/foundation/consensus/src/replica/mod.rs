mod receive;
mod settle;
#[cfg(test)]
mod tests;
mod tick;
mod transfer;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::{Config, RawNode, StateRole};
use weir_runtime::faults::planted;

use self::transfer::Download;
pub use self::transfer::PIECE_BYTES;
use crate::gate::{Gate, Incarnation, reports_needed};
use crate::journal::{self, Ballot, Condition, Record};
use crate::log::Log;
use crate::outbox::{Letter, Outbox};
use crate::reach::Reach;
use crate::writes::Writes;
use crate::{Envelope, ForeignJournal, LogId, Owner, Snapshot, Write, raft_id, slot_of};

/// How often [`Replica::tick`] is due. Ticks that a pause has missed must not be made up.
pub const TICK: Duration = Duration::from_millis(100);

const HEARTBEAT_TICKS: usize = 2;
/// A leader that no majority has answered for this long steps down. Its followers support no rival for as long.
const LOYAL_TICKS: usize = 7;
const MOST_APPENDS_IN_FLIGHT: usize = 256;
/// How much more log may pile up while another voter fetches the snapshot, since a new one would make it start over.
const LOG_BYTES_WHILE_SENDING: u64 = 256 << 20;

/// One voter.
///
/// After any number of inputs, call [`Replica::settle`] and then take the events, the envelopes and the write.
pub struct Replica {
    owner: Owner,
    gate: Gate,
    /// By slot.
    reaches: Vec<Reach>,
    node: RawNode<Log>,
    /// The last ballot that was given to the journal.
    ballot: Ballot,
    writes: Writes,
    outbox: Outbox,
    /// Letters that may leave once the present state is durable.
    promises: Vec<(usize, Letter)>,
    events: VecDeque<Event>,
    /// The index of the last entry that was made an event.
    delivered: u64,
    /// After this many ticks without a leader, the voter campaigns.
    patience: usize,
    read_rounds: u64,
    is_reluctant: bool,
    /// Ticks since it last had a leader, or campaigned. Unlike the library's count, a vote for another does not end it.
    leaderless_ticks: usize,
    /// For how many ticks it has followed leaders without missing a heartbeat.
    punctual_ticks: usize,
    /// The latest term in which it has seen a leader commit.
    settled_term: u64,
    /// The term in which it last gave up its campaign for a rival's, and for how much longer it keeps out.
    deferred_in: Option<u64>,
    deferring_ticks: usize,
    /// For how long it has led in this term.
    leading_ticks: usize,
    download: Option<Download>,
    piece_bytes: usize,
    /// For how much longer it expects to be asked for pieces of its snapshot.
    sending_ticks: u32,
}

/// What the replicated state machine must do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Start over from this snapshot.
    Restore(Snapshot),
    /// Apply this committed entry. A leader's first is empty.
    Apply(LogId, Bytes),
    /// A majority has confirmed the leader since this round began.
    ReadConfirmed {
        /// What [`Replica::begin_read`] returned.
        round: u64,
        /// A state that has applied this entry is new enough.
        index: u64,
    },
}

impl Replica {
    /// Starts from the bytes of a journal, which may be empty, old, torn or damaged. `nonce` must be random.
    pub fn boot(owner: Owner, journal: &[u8], nonce: u64) -> Result<Replica, ForeignJournal> {
        Replica::boot_in_tenure(owner, journal, nonce, 0)
    }

    /// The same, for a vote that has moved to another machine `tenure` times.
    pub fn boot_in_tenure(owner: Owner, journal: &[u8], nonce: u64, tenure: u32) -> Result<Replica, ForeignJournal> {
        let (ballot, log) = journal::read(owner, journal)?;
        if owner.voters == 1 && Condition::of(owner, journal) == Condition::Damaged {
            return Err(ForeignJournal::Damaged);
        }
        let reaches = Vec::from_iter(log.reached.iter().map(|&index| Reach { index, nonce: 0 }));
        let memory = ballot.gate.clone().in_tenure(owner.slot, tenure);
        let mut gate = Gate::boot(owner.slot, memory, nonce, reports_needed(owner.voters));
        if planted("voter-skips-catch-up") {
            let memory = crate::gate::Memory { owed: Some(LogId::START), ..ballot.gate.clone() };
            gate = Gate::boot(owner.slot, memory, nonce, 0);
        }
        // What was read may not be synced, and may be followed by rubbish.
        let mut writes = Writes::default();
        writes.replace(log.latest_snapshot(), journal::tail(owner, &ballot, &log));
        writes.appended_bytes = log.after_snapshot().map(|entry| entry.data.len() as u64).sum();
        let delivered = log.snapshot_id.index;
        let restore = (delivered > 0).then(|| Event::Restore(log.latest_snapshot()));
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let mut node = RawNode::new(&config(owner, delivered), log, &silence).expect("the configuration is valid");
        (node.raft.term, node.raft.vote) = (ballot.term, ballot.vote);
        // Raft never overwrites what it knows to be committed.
        let log = &mut node.raft.raft_log;
        log.commit_to(reaches[owner.slot].index.min(log.last_index()));
        Ok(Replica {
            settled_term: ballot.term,
            deferred_in: None,
            deferring_ticks: 0,
            leading_ticks: 0,
            owner,
            gate,
            reaches,
            node,
            ballot,
            writes,
            outbox: Outbox::new(owner.slot, owner.voters),
            promises: Vec::new(),
            events: restore.into_iter().collect(),
            delivered,
            // Nobody is disturbed by an early campaign, which begins by asking whether it would win.
            patience: 1 + owner.slot,
            read_rounds: 0,
            is_reluctant: false,
            leaderless_ticks: 0,
            punctual_ticks: 0,
            download: None,
            piece_bytes: PIECE_BYTES,
            sending_ticks: 0,
        })
    }

    /// Adds an entry, if this voter leads and has room. It is committed if an [`Event::Apply`] has the same id.
    pub fn propose(&mut self, data: Vec<u8>) -> Option<LogId> {
        self.leading()?;
        self.node.propose(Vec::new(), data).ok()?;
        Some(self.last())
    }

    /// Asks a majority whether this voter still leads, and returns the round that may be confirmed.
    pub fn begin_read(&mut self) -> Option<u64> {
        self.leading()?;
        self.read_rounds += 1;
        self.node.read_index(self.read_rounds.to_le_bytes().to_vec());
        Some(self.read_rounds)
    }

    /// Replaces the log up to an entry that has been applied with `snapshot`, unless a later one has come meanwhile.
    pub fn compact(&mut self, Snapshot { id, data }: Snapshot) {
        assert!(id.index <= self.delivered, "a snapshot is ahead of the events");
        if id.index > self.node.store().snapshot_id.index {
            self.node.mut_store().compact(id.index, data);
            self.rewrite_journal();
        }
    }

    /// Whether the log has outgrown both `threshold` bytes and its snapshot.
    pub fn is_worth_compacting(&self, threshold: u64) -> bool {
        let log = self.node.store();
        // A snapshot keeps a voter's disk busy, so they do not all take theirs at the same entry.
        let limit = threshold.max(log.snapshot.len() as u64) / 8 * (8 + self.owner.slot as u64);
        let grace = if self.sending_ticks > 0 { LOG_BYTES_WHILE_SENDING } else { 0 };
        self.writes.appended_bytes > limit + grace && self.delivered > log.snapshot_id.index
    }

    /// The next thing for the state machine to do.
    pub fn take_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// What to send, and to which slots.
    pub fn take_envelopes(&mut self) -> Vec<(usize, Envelope)> {
        // Stamping late is safe: letters are discarded when either end's incarnation changes.
        self.outbox.note_overtaking(&self.node.raft);
        if self.writes.has_finished_any {
            let own = Reach { index: self.node.raft.raft_log.applied, nonce: self.incarnation(self.owner.slot).nonce };
            self.reaches[self.owner.slot].raise_to(own);
        }
        self.outbox.take(&self.gate.memory().incarnations, &self.reaches, self.last().index)
    }

    /// What to write next. There is none until the one before has been [written](Replica::written).
    pub fn take_write(&mut self) -> Option<Write> {
        if self.writes.is_due() {
            self.record_reaches();
        }
        self.writes.start()
    }

    /// They are not worth a write of their own. None is kept beyond this log, so that an old disk stays what it was.
    fn record_reaches(&mut self) {
        let own = self.node.raft.raft_log.applied;
        let mut reached = Vec::from_iter(self.reaches.iter().map(|reach| reach.index.min(own)));
        reached[self.owner.slot] = own;
        if reached != self.node.store().reached {
            self.writes.append(Record::Reached(reached.clone()));
            self.node.mut_store().reached = reached;
        }
    }

    /// Forgets how far the voters' disks had got, because the operator accepts that some have gone back.
    pub fn accept_loss(&mut self) {
        self.reaches.fill(Reach::default());
    }

    /// Whether its log is known to lack committed entries that it once had.
    pub fn has_gone_back(&self) -> bool {
        self.has_lost(self.owner.slot, self.last())
    }

    /// The write is durable.
    pub fn written(&mut self) {
        let waiting = self.writes.finish();
        self.release(waiting);
    }

    /// The term in which this voter leads, once it has committed an entry in it.
    pub fn leading(&self) -> Option<u64> {
        let raft = &self.node.raft;
        (raft.state == StateRole::Leader && raft.apply_to_current_term()).then_some(raft.term)
    }

    /// For how long the write that is under way has been.
    pub fn disk_wait(&self) -> Duration {
        TICK * self.writes.ticks.saturating_sub(1) as u32
    }

    /// The slot of a leader that was heard from lately.
    pub fn leader(&self) -> Option<usize> {
        let raft = &self.node.raft;
        let is_fresh = raft.state == StateRole::Leader || raft.election_elapsed <= 2 * HEARTBEAT_TICKS;
        (raft.leader_id != raft::INVALID_ID && is_fresh).then(|| slot_of(raft.leader_id))
    }

    /// The voter's term.
    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    /// The voter's boot gate.
    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    /// The end of its log.
    pub fn last(&self) -> LogId {
        let log = &self.node.raft.raft_log;
        LogId { term: log.last_term(), index: log.last_index() }
    }

    fn incarnation(&self, slot: usize) -> Incarnation {
        self.gate.memory().incarnations[slot]
    }

    fn has_lost(&self, slot: usize, last: LogId) -> bool {
        self.reaches[slot].is_lost_by(self.incarnation(slot), last) && !planted("voter-skips-catch-up")
    }

    /// Has the journal written anew from memory.
    pub fn rewrite_journal(&mut self) {
        let log = self.node.store();
        self.writes.replace(log.latest_snapshot(), journal::tail(self.owner, &self.ballot, log));
    }

    fn step_down(&mut self) {
        let term = self.term();
        self.node.raft.become_follower(term, raft::INVALID_ID);
    }

    fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let own = self.owner.slot;
        (0..self.owner.voters).filter(move |&slot| slot != own)
    }
}

fn config(owner: Owner, applied: u64) -> Config {
    // The library would time elections with the system's randomness, and without asking the gate.
    const NEVER: usize = usize::MAX / 2;
    Config {
        applied,
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: LOYAL_TICKS,
        min_election_tick: NEVER,
        max_election_tick: NEVER + 1,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: 256 << 10,
        max_inflight_msgs: MOST_APPENDS_IN_FLIGHT,
        max_uncommitted_size: 64 << 20,
        ..Config::new(raft_id(owner.slot))
    }
}
