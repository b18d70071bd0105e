//! Whom a prober pings: few machines while all is well, and many once any answer is late.

use std::collections::BTreeSet;

use weir_catalog::sessions::SessionId;

use crate::timeouts::{CYCLE, ROUND};

/// How many machines an alert prober pings in a round, besides those that were late. Rare losses show only in many pings.
const ALERT_PINGS: usize = 8;
/// For how many rounds a late answer keeps it alert.
const ALERT_ROUNDS: u32 = 12;

/// One prober's choices.
#[derive(Debug, Default)]
pub struct Rounds {
    peers: Vec<SessionId>,
    next: usize,
    /// Those whose last ping was late. They are pinged in every round.
    late: BTreeSet<SessionId>,
    alert_rounds: u32,
}

impl Rounds {
    /// Gives it the probers of the other machines. `random` keeps all probers from pinging the same one at once.
    pub fn set_peers(&mut self, peers: Vec<SessionId>, random: u64) {
        self.late.retain(|late| peers.contains(late));
        (self.next, self.peers) = (random as usize % peers.len().max(1), peers);
    }

    /// Notes how a ping went.
    pub fn note(&mut self, peer: SessionId, is_late: bool) {
        if !is_late {
            self.late.remove(&peer);
        } else if self.peers.contains(&peer) {
            self.late.insert(peer);
            self.alert_rounds = ALERT_ROUNDS;
        }
    }

    /// Whom to ping now. It `must_be_alert` as a suspect's prober, or on the judge's orders.
    pub fn begin(&mut self, must_be_alert: bool) -> BTreeSet<SessionId> {
        let is_alert = must_be_alert || self.alert_rounds > 0;
        self.alert_rounds = self.alert_rounds.saturating_sub(1);
        let calm_pings = self.peers.len().div_ceil(CYCLE.div_duration_f64(ROUND) as usize);
        let count = calm_pings.max(if is_alert { ALERT_PINGS } else { 0 }).min(self.peers.len());
        let in_turn = self.peers.iter().cycle().skip(self.next).take(count);
        let chosen = in_turn.chain(&self.late).copied().collect();
        self.next = (self.next + count) % self.peers.len().max(1);
        chosen
    }

    /// A peer for trial traffic, which must not be slow itself.
    pub fn prompt_peer(&self, random: u64) -> Option<SessionId> {
        let prompt = Vec::from_iter(self.peers.iter().filter(|peer| !self.late.contains(peer)));
        prompt.get(random as usize % prompt.len().max(1)).map(|peer| **peer)
    }
}
