//! Whether a machine's late waits can be what holds anybody up.
//!
//! While the job is behind, a wait is late from [`HARMLESS_IN_A_HURRY`]. That is meant for a standing queue and for a
//! starved process, which delay everything. A few such waits among prompt ones cost less than a recovery would.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::sessions::SessionId;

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
    /// Each score, with the tick of its last wait.
    scores: BTreeMap<Waiter, (u32, u64)>,
}

impl Harm {
    pub fn note(&mut self, now: u64, waiter: Waiter, waited: Duration) {
        if waited > HARMLESS_WAIT {
            self.long_until = now + ticks(SLOW_MACHINE);
        }
        if waited > HARMLESS_IN_A_HURRY {
            self.scores.retain(|_, (_, at)| now - *at < ticks(MEMORY));
            let (score, at) = self.scores.entry(waiter).or_default();
            // The margin keeps one prompt wait from undoing the proof.
            (*score, *at) = ((PROOF + 2 * RELIEF).min(*score + 1), now);
        } else if let Some((score, _)) = self.scores.get_mut(&waiter) {
            *score = score.saturating_sub(RELIEF);
        }
    }

    pub fn is_proven(&self, now: u64) -> bool {
        now < self.long_until || self.scores.values().any(|(score, at)| *score >= PROOF && now - at < ticks(MEMORY))
    }
}
