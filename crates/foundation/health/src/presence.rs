//! Which processes are alive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::changes::Change;
use weir_catalog::sessions::{Session, SessionId, Sessions};

use crate::timeouts::{ELECTION, MISSED_BEATS, RECONNECTING, SESSION, SILENT_MACHINE, STALL, beat, ticks};

/// A change that has not reached the catalog after so many ticks is proposed again.
pub(crate) const REPEAT_TICKS: u64 = 10;

/// Names a connection to the voters' leader. A later one has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub u64);

#[derive(Default)]
pub(crate) struct Presence {
    pub now: u64,
    signs: BTreeMap<SessionId, Signs>,
    /// The connections that have closed since the last tick. A lost zone closes thousands, so they are gone through once.
    closed: BTreeSet<ConnectionId>,
}

#[derive(Default)]
struct Signs {
    heard_at: u64,
    /// It was up under the last leader, and has yet to reach this one.
    is_awaited: bool,
    /// `None` if this leader has never heard from the session, or not since its machine fell silent.
    connection: Option<ConnectionId>,
    closed_at: Option<u64>,
    no_change_before: u64,
    longest_silence: Option<Duration>,
}

impl Presence {
    pub fn taking_over(sessions: &Sessions) -> Presence {
        let signs =
            sessions.iter().map(|session| (session.id, Signs { is_awaited: session.is_up, ..Signs::default() }));
        Presence { now: ticks(ELECTION), signs: signs.collect(), closed: BTreeSet::new() }
    }

    pub fn heard(&mut self, session: SessionId, connection: ConnectionId) {
        let signs = self.signs.entry(session).or_default();
        signs.is_awaited = false;
        // After a cut, an abandoned connection may deliver its last request, and then close.
        let open = signs.connection.filter(|it| signs.closed_at.is_none() && !self.closed.contains(it));
        (signs.heard_at, signs.connection, signs.closed_at) = (self.now, open.max(Some(connection)), None);
    }

    /// Takes the word of `session` for how long it may be silent.
    pub fn allow(&mut self, session: SessionId, longest_silence: Option<Duration>) {
        if let Some(signs) = self.signs.get_mut(&session) {
            signs.longest_silence = longest_silence.or(signs.longest_silence);
        }
    }

    pub fn disconnected(&mut self, connection: ConnectionId) {
        self.closed.insert(connection);
    }

    /// For how many ticks `session` has not been heard.
    pub fn silence(&self, session: SessionId) -> u64 {
        self.signs.get(&session).map_or(0, |signs| self.now - signs.heard_at)
    }

    /// True at one tick, if by then most machines have a process that reached the last leader, and not this one.
    ///
    /// Only those that have been marked down count. So if they are dead, the next leader awaits none of them, and stays.
    pub fn is_out_of_reach(&self, sessions: &Sessions) -> bool {
        let machines = |is_counted: &dyn Fn(&Session, &Signs) -> bool| {
            let own = sessions.iter().filter(|it| it.node.job.is_first());
            let counted = own.filter(|it| self.signs.get(&it.id).is_some_and(|signs| is_counted(it, signs)));
            BTreeSet::from_iter(counted.map(|session| &session.node.machine)).len()
        };
        self.now == ticks(STALL) && 2 * machines(&|it, signs| signs.is_awaited && !it.is_up) > machines(&|_, _| true)
    }

    /// The changes that would bring `sessions` into line with what has been heard. Each has `slack` more ticks than usual.
    pub fn tick(&mut self, sessions: &Sessions, slack: u64, is_silent: impl Fn(&str) -> bool) -> Vec<Change> {
        let closed = std::mem::take(&mut self.closed);
        for signs in self.signs.values_mut().filter(|signs| signs.connection.is_some_and(|it| closed.contains(&it))) {
            signs.closed_at = Some(self.now);
        }
        self.now += 1;
        let now = self.now;
        self.signs.retain(|&session, _| sessions.get(session).is_some());
        let judge = |session: &Session| {
            let signs = self.signs.entry(session.id).or_insert(Signs { heard_at: now, ..Signs::default() });
            let is_silent = is_silent(&session.node.machine);
            let change = signs.change(session, now, slack, is_silent).filter(|_| signs.no_change_before <= now)?;
            signs.no_change_before = now + REPEAT_TICKS;
            Some(change)
        };
        sessions.iter().filter_map(judge).collect()
    }
}

impl Signs {
    fn change(&mut self, session: &Session, now: u64, slack: u64, is_machine_silent: bool) -> Option<Change> {
        self.connection.take_if(|_| is_machine_silent);
        let silence = now - self.heard_at;
        let usual = (beat(session.node.role) * MISSED_BEATS).max(SILENT_MACHINE * 3 / 2);
        let allowed = ticks(self.longest_silence.unwrap_or(usual)) + slack;
        let has_hung_up = self.closed_at.is_some_and(|closed_at| now > closed_at + ticks(RECONNECTING) + slack);
        match (session.is_up, is_machine_silent || has_hung_up || silence > allowed) {
            _ if silence > ticks(SESSION) => Some(Change::End(session.id)),
            (true, true) => Some(Change::MarkDown(session.id)),
            (false, false) if self.connection.is_some() => Some(Change::MarkUp(session.id)),
            _ => None,
        }
    }
}
