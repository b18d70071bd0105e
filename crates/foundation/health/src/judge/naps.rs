//! Whether a machine, or one of its processes, is kept from the processor nearly all the time.
//!
//! Where all machines are short of processor time, a ping is late only if it outlasts the worst that could befall any
//! of them, which can be a second. But that befalls a sound machine now and then, and a stopped one every time.
//! And no ping shows a single process that is stopped, while it answers too often to be taken for dead or stuck.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_catalog::sessions::{SessionId, Sessions};

use super::quantile;
use crate::FACTOR;
use crate::timeouts::HARMLESS_WAIT;

/// They span three seconds at least, so late pings give their verdict first where they can.
const KEPT: usize = 12;

/// How late each of a machine's processes woke from its last naps. The voters' leader has no session.
#[derive(Default)]
pub(super) struct Naps(BTreeMap<Option<SessionId>, VecDeque<Duration>>);

impl Naps {
    pub fn note(&mut self, session: Option<SessionId>, overslept: Duration) {
        let naps = self.0.entry(session).or_default();
        naps.push_back(overslept);
        naps.drain(..naps.len().saturating_sub(KEPT));
    }

    pub fn forget_ended(&mut self, sessions: &Sessions) {
        self.0.retain(|session, _| session.is_none_or(|session| sessions.get(session).is_some()));
    }

    /// The median of the process which fares worst. Two naps in a row show sooner that things have got worse.
    pub fn typical(&self) -> Duration {
        let typical =
            |naps: &VecDeque<Duration>| quantile(naps.iter().copied(), 2).max(naps.iter().copied().rev().take(2).min());
        self.0.values().filter_map(typical).max().unwrap_or_default()
    }

    /// How late a process wakes from five naps in six, if that does harm and is far more than is `usual`.
    pub fn excess(&self, usual: Duration) -> Option<Duration> {
        let known = self.0.values().filter(|naps| naps.len() == KEPT);
        let nearly_always = known.filter_map(|naps| quantile(naps.iter().copied(), 4)).max()?;
        (nearly_always > HARMLESS_WAIT.max(usual * FACTOR)).then_some(nearly_always)
    }
}
