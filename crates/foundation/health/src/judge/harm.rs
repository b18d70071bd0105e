//! Whether a machine's late waits can be what holds anybody up.
//!
//! While the job is behind, a wait is late from [`HARMLESS_IN_A_HURRY`]. That is meant for a standing queue and for a
//! starved process, which delay everything. A few such waits among prompt ones cost less than a recovery would.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::sessions::SessionId;

use crate::FACTOR;
use crate::timeouts::{HARMLESS_IN_A_HURRY, HARMLESS_WAIT, MEMORY, SLOW_MACHINE, ticks};

/// A short wait scores one, and a prompt one takes this much away.
const RELIEF: u32 = 2;
const PROOF: u32 = 10;

/// Who has waited: one process, since it may be starved alone, or else the machine or its voter.
pub(super) type Waiter = Option<SessionId>;

/// What one machine's waits for one resource amount to.
#[derive(Default)]
pub(super) struct Harm {
    /// The tick until which a wait counts that does harm by itself.
    long_until: u64,
    scores: BTreeMap<Waiter, Score>,
}

#[derive(Default)]
struct Score {
    points: u32,
    /// The tick of its last short or long wait.
    at: u64,
    /// All such waits since it had no points.
    waited: Duration,
}

impl Score {
    fn is_recent(&self, now: u64) -> bool {
        now - self.at < ticks(MEMORY)
    }
}

impl Harm {
    pub fn note(&mut self, now: u64, waiter: Waiter, waited: Duration) {
        if waited > HARMLESS_WAIT {
            self.long_until = now + ticks(SLOW_MACHINE);
        }
        if waited > HARMLESS_IN_A_HURRY {
            self.scores.retain(|_, score| score.is_recent(now));
            let score = self.scores.entry(waiter).or_default();
            let before = if score.points > 0 { score.waited } else { Duration::ZERO };
            // The margin keeps one prompt wait from undoing the proof.
            let points = (PROOF + 2 * RELIEF).min(score.points + 1);
            *score = Score { points, at: now, waited: before.saturating_add(waited) };
        } else if let Some(score) = self.scores.get_mut(&waiter) {
            score.points = score.points.saturating_sub(RELIEF);
        }
    }

    pub fn is_proven(&self, now: u64) -> bool {
        now < self.long_until || self.scores.values().any(|score| score.points >= PROOF && score.is_recent(now))
    }

    /// The one process that has lately waited far longer than any other, if there is one.
    pub fn lone_waiter(&self, now: u64) -> Waiter {
        let recent = || self.scores.iter().filter(|(_, score)| score.is_recent(now));
        let (&waiter, longest) = recent().max_by_key(|(_, score)| score.waited)?;
        waiter.filter(|_| recent().all(|(other, score)| *other == waiter || score.waited < longest.waited / FACTOR))
    }
}
