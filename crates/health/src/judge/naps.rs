//! Whether a machine is kept from the processor nearly all the time.
//!
//! Where all machines are short of processor time, a ping is late only if it outlasts the worst that could befall any
//! of them, which can be a second. But that befalls a sound machine now and then, and a stopped one every time.

use std::collections::VecDeque;
use std::time::Duration;

use super::quantile;
use crate::FACTOR;
use crate::timeouts::HARMLESS_WAIT;

/// They span three seconds at least, so late pings give their verdict first where they can.
const KEPT: usize = 12;

/// How late a machine's prober woke from its last naps.
#[derive(Default)]
pub(super) struct Naps(VecDeque<Duration>);

impl Naps {
    pub fn note(&mut self, overslept: Duration) {
        self.0.push_back(overslept);
        self.0.drain(..self.0.len().saturating_sub(KEPT));
    }

    pub fn median(&self) -> Duration {
        quantile(self.0.iter().copied(), 2).unwrap_or_default()
    }

    /// How late it wakes from five naps in six, if that does harm and is far more than is `usual`.
    pub fn excess(&self, usual: Duration) -> Option<Duration> {
        let nearly_always = quantile(self.0.iter().copied(), 4).filter(|_| self.0.len() == KEPT)?;
        (nearly_always > HARMLESS_WAIT.max(usual * FACTOR)).then_some(nearly_always)
    }
}
