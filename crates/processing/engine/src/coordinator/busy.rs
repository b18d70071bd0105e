//! The workers whose watchdogs say that they are alive, but too busy to answer.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::sessions::SessionId;
use weir_health::timeouts::STILL_BUSY;
use weir_runtime::Moment;

use crate::report::BusyWorker;

#[derive(Debug, Default)]
pub(super) struct Busy(BTreeMap<SessionId, (Moment, BusyWorker, Duration)>);

impl Busy {
    /// `idle` says for how long it has used no processor time.
    pub fn note(&mut self, now: Moment, session: SessionId, worker: BusyWorker, idle: Duration) {
        if self.0.insert(session, (now, worker, idle)).is_none() {
            self.0.retain(|_, (heard_at, ..)| now - *heard_at <= STILL_BUSY);
        }
    }

    /// When the watchdog of `session` last spoke.
    pub fn heard_at(&self, session: SessionId) -> Option<Moment> {
        Some(self.0.get(&session)?.0)
    }

    pub fn contains(&self, now: Moment, session: SessionId) -> bool {
        self.heard_at(session).is_some_and(|heard_at| now - heard_at <= STILL_BUSY)
    }

    /// For how long `session` has been busy without computing, and whether that is in the job's own code.
    pub fn idleness(&self, now: Moment, session: SessionId) -> Option<(Duration, bool)> {
        let (_, worker, idle) = self.0.get(&session).filter(|_| self.contains(now, session))?;
        Some((*idle, worker.operator.is_some()))
    }

    pub fn forget(&mut self, session: SessionId) {
        self.0.remove(&session);
    }

    pub fn report(&self, now: Moment) -> Vec<BusyWorker> {
        let lately = self.0.iter().filter(|(session, _)| self.contains(now, **session));
        let mut workers = Vec::from_iter(lately.map(|(_, (_, worker, _))| worker.clone()));
        workers.sort_by_key(|worker| Reverse(worker.duration));
        workers
    }
}
