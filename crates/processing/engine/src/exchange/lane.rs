//! A lane, and this worker's channels in it, which share one window.

use serde::{Deserialize, Serialize};
use weir_catalog::job::Epoch;
use weir_runtime::Moment;

use super::channel::{Incoming, Outgoing};
use super::routes::Hop;
use super::window::Window;
use crate::protocol::{Stage, WorkerIndex};
use crate::time::Reading;

/// One hop into one stage. Lanes never wait for each other's credit, and only ever for later lanes' room,
/// so the exchange cannot deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lane {
    pub(super) stage: Stage,
    pub(super) hop: Hop,
}

#[derive(Debug)]
pub(super) struct Channels {
    /// Both in order of peer.
    pub(super) outgoing: Vec<Outgoing>,
    pub(super) incoming: Vec<Incoming>,
    pub(super) window: Window,
    /// The incoming channel whose turn it is.
    pub(super) turn: usize,
    /// A barrier that goes out once all that this worker relays from before it has gone.
    pub(super) deferred_barrier: Option<(Epoch, Reading)>,
}

impl Lane {
    pub(super) fn both(stage: Stage) -> [Lane; 2] {
        [Hop::Row, Hop::Column].map(|hop| Lane { stage, hop })
    }
}

impl Channels {
    pub(super) fn to(&mut self, peer: WorkerIndex) -> Option<&mut Outgoing> {
        let index = self.outgoing.binary_search_by_key(&peer, |channel| channel.peer).ok()?;
        Some(&mut self.outgoing[index])
    }

    pub(super) fn from(&mut self, peer: WorkerIndex) -> Option<&mut Incoming> {
        let index = self.incoming.binary_search_by_key(&peer, |channel| channel.peer).ok()?;
        Some(&mut self.incoming[index])
    }

    pub(super) fn is_due(&mut self, peer: WorkerIndex) -> bool {
        let window = self.window.channel_bytes();
        self.to(peer).is_some_and(|channel| channel.is_due())
            || self.from(peer).is_some_and(|channel| channel.is_credit_due(window))
    }

    /// Answers a sender that has waited for credit. An even share is too little for a long link, or for the one
    /// busy channel among many, so the lane lends its whole window once over, for as long as it is not backed up.
    pub(super) fn lend(&mut self, peer: WorkerIndex) -> Option<()> {
        let is_underused = self.window.is_underused(self.incoming.iter().map(Incoming::queued_bytes).sum());
        let lent: u64 = self.incoming.iter().map(|channel| channel.borrowed_shares).sum();
        let spare = self.incoming.len() as u64 - lent;
        let borrowed = &mut self.from(peer)?.borrowed_shares;
        *borrowed = if is_underused { *borrowed + spare.min(*borrowed + 1) } else { *borrowed / 2 };
        Some(())
    }

    pub(super) fn is_at_barrier(&self, epoch: Epoch) -> bool {
        self.incoming.iter().all(|channel| channel.barrier() == Some(epoch))
    }

    pub(super) fn observe(&mut self, now: Moment, drained_bytes: u64) {
        let is_backlogged = self.incoming.iter().any(|channel| channel.front().is_some());
        self.window.observe(now, drained_bytes, is_backlogged);
    }
}
