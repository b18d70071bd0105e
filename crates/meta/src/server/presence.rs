//! The leader's view of who is alive. It counts its own ticks, so a leader that was paused blames nobody.

use std::collections::BTreeMap;

use weir_catalog::changes::Change;
use weir_catalog::sessions::{Session, SessionId, Sessions};
use weir_consensus::TICK;

use crate::protocol::beat_interval;

/// A session is down once it has been silent for this many of its intervals.
const MISSED_BEATS: u64 = 3;
/// A session whose connection has closed is down unless it is heard from within this.
const RECONNECT_TICKS: u64 = 7;
/// How long a new leader takes every session to have been silent. An election lasts longer than this, and the
/// sessions search all through it. Those that died with the old leader hold up the log until they are marked down.
const ELECTION_TICKS: u64 = 5;
const END_TICKS: u64 = 600;
/// A verdict that has not reached the catalog by now is proposed again.
const REPEAT_TICKS: u64 = 10;

/// Names a connection to this voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ConnectionId(pub u64);

pub(super) struct Presence {
    now: u64,
    signs: BTreeMap<SessionId, Signs>,
}

#[derive(Default)]
struct Signs {
    heard_at: u64,
    /// `None` if this leader has never heard from the session.
    connection: Option<ConnectionId>,
    closed_at: Option<u64>,
    no_verdict_before: u64,
}

impl Presence {
    pub fn taking_over(sessions: &Sessions) -> Presence {
        let signs = sessions.iter().map(|session| (session.id, Signs::default()));
        Presence { now: ELECTION_TICKS, signs: signs.collect() }
    }

    pub fn heard(&mut self, session: SessionId, connection: ConnectionId) {
        let signs = self.signs.entry(session).or_default();
        (signs.heard_at, signs.connection, signs.closed_at) = (self.now, Some(connection), None);
    }

    pub fn disconnected(&mut self, connection: ConnectionId) {
        for signs in self.signs.values_mut().filter(|signs| signs.connection == Some(connection)) {
            signs.closed_at = Some(self.now);
        }
    }

    /// The changes that would bring `sessions` into line with what has been heard.
    pub fn tick(&mut self, sessions: &Sessions) -> Vec<Change> {
        self.now += 1;
        let now = self.now;
        self.signs.retain(|&session, _| sessions.get(session).is_some());
        let judge = |session: &Session| {
            let signs = self.signs.entry(session.id).or_insert(Signs { heard_at: now, ..Signs::default() });
            let verdict = signs.verdict(session, now).filter(|_| signs.no_verdict_before <= now)?;
            signs.no_verdict_before = now + REPEAT_TICKS;
            Some(verdict)
        };
        sessions.iter().filter_map(judge).collect()
    }
}

impl Signs {
    fn verdict(&self, session: &Session, now: u64) -> Option<Change> {
        let silence = now.saturating_sub(self.heard_at);
        let allowed = MISSED_BEATS * (beat_interval(session.node.role).as_millis() / TICK.as_millis()) as u64;
        let is_gone = silence > allowed || self.closed_at.is_some_and(|closed_at| now > closed_at + RECONNECT_TICKS);
        match (session.is_up, is_gone) {
            _ if silence > END_TICKS => Some(Change::End(session.id)),
            (true, true) => Some(Change::MarkDown(session.id)),
            (false, false) if self.connection.is_some() => Some(Change::MarkUp(session.id)),
            _ => None,
        }
    }
}
