//! What a voter does as time passes. None of it is needed for safety.

use std::cmp::Reverse;
use std::ops::Range;

use raft::StateRole;
use weir_runtime::faults::reached;

use super::{HEARTBEAT_TICKS, LOYAL_TICKS, Replica};
use crate::outbox::Letter;
use crate::{LogId, raft_id};

/// How long a follower waits for its leader. It starts after the others' loyalty has run out.
const PATIENCE_TICKS: Range<usize> = LOYAL_TICKS + 1..13;
/// A follower that has missed no heartbeat for this long gives its leader up sooner.
const PUNCTUAL_TICKS: usize = 150;
/// A voter below its floor that has had no leader for this long asks for a lower one.
const STUCK_TICKS: usize = 15;
/// A leader whose disk takes this long over a write makes way for another, if there is one.
const STALLED_DISK_TICKS: u64 = 30;
/// A reluctant voter gives the others this long to elect one of themselves.
const RELUCTANT_TICKS: usize = 40;
/// A leader that has made way lets the reluctant ones try too.
const RETIREMENT_TICKS: usize = 2 * RELUCTANT_TICKS;
/// The patience of a candidate and of a new leader grows with each term in which no leader commits, up to this factor.
const MOST_PATIENCE: u64 = 6;
/// A voter that defers to a rival gives it this long to ask for its vote.
const DEFERENCE_TICKS: usize = 20;
/// After a resignation each voter in turn has this long to be elected.
const SUCCESSOR_TICKS: u8 = 2;

impl Replica {
    /// Lets one [`TICK`](super::TICK) pass. `random` spreads elections out.
    pub fn tick(&mut self, random: u64) {
        self.writes.tick();
        self.outbox.tick(&self.node.raft);
        if !self.gate.is_open() {
            return self.probe();
        }
        self.tick_transfers();
        self.keep_patience();
        self.deferring_ticks = self.deferring_ticks.saturating_sub(1);
        self.node.tick();
        self.miss_punctual_leader();
        self.leaderless_ticks = match self.node.raft.state {
            StateRole::Leader => 0,
            _ if self.leader().is_some() => self.node.raft.election_elapsed,
            _ => self.leaderless_ticks + 1,
        };
        if self.node.raft.state == StateRole::Leader {
            return self.tick_as_leader();
        }
        if self.is_stuck_below_floor() {
            reached("voter-asks-for-lower-floor");
            self.probe();
        } else if self.should_campaign() {
            self.redraw_patience(random);
            (self.node.raft.election_elapsed, self.leaderless_ticks) = (0, 0);
            self.node.campaign().expect("a voter may always campaign");
        } else if self.leader().is_some() {
            self.redraw_patience(random);
        }
    }

    /// Ends its loyalty at the first heartbeat that is missed after a long time without. A leader that is starved, far away or
    /// on a lossy link misses some all the time, and is given the whole of [`LOYAL_TICKS`].
    fn miss_punctual_leader(&mut self) {
        let raft = &mut self.node.raft;
        if raft.state == StateRole::Follower && raft.election_elapsed < 2 * HEARTBEAT_TICKS {
            self.punctual_ticks += 1;
        } else if std::mem::take(&mut self.punctual_ticks) >= PUNCTUAL_TICKS && raft.state == StateRole::Follower {
            raft.election_elapsed = raft.election_elapsed.max(LOYAL_TICKS);
        }
    }

    /// A new leader must be given the time for its first answers to arrive.
    fn keep_patience(&mut self) {
        let (longest, raft) = (LOYAL_TICKS * self.patience_factor(), &mut self.node.raft);
        self.leading_ticks = if raft.state == StateRole::Leader { self.leading_ticks + 1 } else { 0 };
        if raft.commit_to_current_term() {
            self.settled_term = raft.term;
        } else if (1..=longest - LOYAL_TICKS).contains(&self.leading_ticks) {
            raft.election_elapsed = 0;
        }
    }

    /// A term begins only where a majority is reached, so a voter that is cut off does not grow patient.
    fn patience_factor(&self) -> usize {
        self.term().saturating_sub(self.settled_term + 1).clamp(1, MOST_PATIENCE) as usize
    }

    fn tick_as_leader(&mut self) {
        if self.writes.ticks > STALLED_DISK_TICKS && self.owner.voters > 1 {
            reached("leader-disk-stalls");
            self.step_down();
        }
    }

    /// Stops leading, and has the others, if there are any, elect one of themselves without waiting to miss it.
    pub fn make_way(&mut self) {
        if self.owner.voters == 1 {
            return;
        }
        reached("leader-is-too-slow");
        // An append that came after the resignation would win its reader back.
        self.settle();
        let matched = |slot| self.node.raft.prs().get(raft_id(slot)).expect("the voters never change").matched;
        let mut successors = Vec::from_iter(self.others());
        successors.sort_by_key(|&slot| Reverse(matched(slot)));
        for (turn, slot) in (0..).zip(successors) {
            self.outbox.post(slot, Letter::Resignation { term: self.term(), patience: turn * SUCCESSOR_TICKS });
        }
        self.step_down();
        self.patience = RETIREMENT_TICKS;
    }

    /// It only ends this voter's loyalty and its wait early. The election is like any other.
    pub(super) fn take_resignation(&mut self, from: usize, term: u64, patience: u8) {
        if (term, raft_id(from)) == (self.term(), self.node.raft.leader_id) {
            self.step_down();
            self.patience = patience.into();
        }
    }

    /// `rival`, whose log ends at `last`, has asked whether it would win. If this voter has asked too, one of them stops.
    ///
    /// On slow links all begin before they hear of each other, so chance alone would split the votes term after term.
    /// It defers only once in a term, since the rival may hear no answers.
    pub(super) fn meet_rival(&mut self, rival: usize, last: LogId) {
        let is_outranked = (last, Reverse(rival)) > (self.last(), Reverse(self.owner.slot));
        if self.node.raft.state == StateRole::PreCandidate && is_outranked && self.deferred_in != Some(self.term()) {
            reached("voter-defers-to-a-rival");
            self.step_down();
            (self.deferred_in, self.deferring_ticks) = (Some(self.term()), DEFERENCE_TICKS);
        }
    }

    /// Says whether this voter should lead only if no other can.
    pub fn set_reluctant(&mut self, is_reluctant: bool) {
        self.is_reluctant = is_reluctant && self.owner.voters > 1;
    }

    pub(super) fn probe(&mut self) {
        self.others().for_each(|slot| self.outbox.post(slot, Letter::Probe));
    }

    pub(super) fn is_stuck_below_floor(&self) -> bool {
        !self.gate.is_caught_up() && self.node.raft.election_elapsed >= STUCK_TICKS
    }

    fn should_campaign(&self) -> bool {
        // The library insists that a new leader's log is already durable.
        let is_settled = self.writes.is_idle() && !self.node.has_ready();
        let is_deferring = self.deferring_ticks > 0 && self.deferred_in == Some(self.term());
        let is_willing = !is_deferring && (!self.is_reluctant || self.leaderless_ticks >= RELUCTANT_TICKS);
        // Only a candidate waits longer. A follower's campaign begins by asking, and disturbs no election that is won.
        let is_candidate = self.node.raft.state == StateRole::Candidate;
        let patience = self.patience * if is_candidate { self.patience_factor() } else { 1 };
        self.node.raft.election_elapsed >= patience && is_willing && self.gate.is_caught_up() && is_settled
    }

    fn redraw_patience(&mut self, random: u64) {
        self.patience = PATIENCE_TICKS.start + (random % PATIENCE_TICKS.len() as u64) as usize;
    }
}
