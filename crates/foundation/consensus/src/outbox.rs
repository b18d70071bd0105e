//! What voters send each other, and when.
//!
//! A commit needs only a majority, and a message and a sync cost the same for one entry as for ten. So a
//! leader writes at once to just enough followers, the *eager* ones, and to the others once a tick. A follower
//! that falls behind, or that a lazy one overtakes, loses its place. Raft sees only a slow network.

use bytes::Bytes;
use raft::eraftpb::Message;
use raft::{ProgressState, Raft};
use serde::{Deserialize, Serialize};

use crate::gate::{Incarnation, Report};
use crate::log::Log;
use crate::message::RaftMessage;
use crate::reach::Reach;
use crate::{LogId, raft_id};

/// A follower that has said nothing for this many ticks has missed a heartbeat.
const SILENT_TICKS: u64 = 3;

/// What one voter has for another at one moment, with at most one piece. It may be lost, repeated or delayed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) from: usize,
    pub(crate) stamp: Vec<Incarnation>,
    pub(crate) reaches: Vec<Reach>,
    /// The index at which the sender's log ends.
    pub(crate) end: u64,
    pub(crate) letters: Vec<Letter>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Letter {
    Probe,
    Report(Report),
    /// Says nothing, to a voter that needs to see the stamp.
    Notice,
    Raft(Box<RaftMessage>),
    /// The leader of `term` has stepped down, so the reader need wait only so many ticks before it campaigns.
    Resignation {
        term: u64,
        patience: u8,
    },
    /// Asks for the pieces of this snapshot from this byte on.
    Fetch(LogId, usize),
    Piece(Piece),
}

/// Some bytes of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub snapshot: LogId,
    pub snapshot_bytes: usize,
    pub offset: usize,
    pub data: Bytes,
    /// Whether no more come until they are asked for.
    pub ends_window: bool,
}

impl Letter {
    pub fn raft(message: &Message) -> Letter {
        Letter::Raft(Box::new(RaftMessage::new(message)))
    }
}

pub(crate) struct Outbox {
    slot: usize,
    peers: Vec<Peer>,
    /// Where the log ended at the previous tick. A prompt follower has come this far by the next.
    mark: u64,
}

#[derive(Clone, Default)]
struct Peer {
    letters: Vec<Letter>,
    is_lazy: bool,
    is_due: bool,
    /// Since the last tick, a lazy follower has been ahead of it. This shows a delay that is shorter than a tick.
    was_overtaken: bool,
    silent_ticks: u64,
}

impl Outbox {
    pub fn new(slot: usize, voters: usize) -> Outbox {
        Outbox { slot, peers: vec![Peer::default(); voters], mark: 0 }
    }

    pub fn post(&mut self, to: usize, letter: Letter) {
        let peer = &mut self.peers[to];
        peer.is_due |= !peer.is_lazy;
        peer.letters.push(letter);
    }

    pub fn heard_from(&mut self, slot: usize) {
        self.peers[slot].silent_ticks = 0;
    }

    pub fn discard_letters(&mut self, to: usize) {
        self.peers[to] = Peer::default();
    }

    pub fn note_overtaking(&mut self, raft: &Raft<Log>) {
        let matched = |slot| raft.prs().get(raft_id(slot)).expect("the voters never change").matched;
        let lazy = (0..self.peers.len()).filter(|&slot| self.peers[slot].is_lazy);
        let Some(furthest) = lazy.map(matched).max() else { return };
        for (slot, peer) in self.peers.iter_mut().enumerate() {
            peer.was_overtaken |= !peer.is_lazy && matched(slot) < furthest;
        }
    }

    /// Makes all letters due, and chooses who is lazy until the next tick.
    pub fn tick(&mut self, raft: &Raft<Log>) {
        let mut prompt = Vec::new();
        for (slot, peer) in self.peers.iter_mut().enumerate().filter(|(slot, _)| *slot != self.slot) {
            let progress = raft.prs().get(raft_id(slot)).expect("the voters never change");
            let keeps_up = progress.state == ProgressState::Replicate && progress.matched >= self.mark;
            if raft.leader_id == raft.id && keeps_up && peer.silent_ticks < SILENT_TICKS {
                prompt.push((peer.was_overtaken, peer.is_lazy, slot));
            }
            peer.was_overtaken = false;
            (peer.is_lazy, peer.is_due, peer.silent_ticks) = (false, true, peer.silent_ticks + 1);
        }
        prompt.sort_unstable();
        for (.., slot) in prompt.into_iter().skip(self.peers.len() / 2) {
            self.peers[slot].is_lazy = true;
        }
        self.mark = raft.raft_log.last_index();
    }

    pub fn take(&mut self, stamp: &[Incarnation], reaches: &[Reach], end: u64) -> Vec<(usize, Envelope)> {
        let mut envelopes = Vec::new();
        for (to, peer) in self.peers.iter_mut().enumerate() {
            let is_due = std::mem::take(&mut peer.is_due);
            while is_due && !peer.letters.is_empty() {
                let piece = peer.letters.iter().position(|letter| matches!(letter, Letter::Piece(_)));
                let later = peer.letters.split_off(piece.map_or(peer.letters.len(), |place| place + 1));
                let letters = std::mem::replace(&mut peer.letters, later);
                let (stamp, reaches) = (stamp.to_vec(), reaches.to_vec());
                envelopes.push((to, Envelope { from: self.slot, stamp, reaches, end, letters }));
            }
        }
        envelopes
    }
}
