//! A node's backends: those that wait for a query, and those that the watchdog looks after.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

use super::process::{Backend, BackendId};
use super::watchdog::{self, Usage, Verdict};
use crate::Settings;
use crate::error::{Result, SqlError, SqlState};
use crate::quota::Quota;

const WATCH_PERIOD: Duration = Duration::from_millis(20);
/// All spare backends but one end when they have waited this long.
const SPARE_TIME: Duration = Duration::from_secs(10);
/// A backend that has kept more memory than this from its queries is replaced.
const MOST_BYTES_OF_A_SPARE: usize = 96 << 20;
const MOST_BYTES_OF_ALL_SPARES: usize = 512 << 20;
const PAUSE_BETWEEN_LOGGED_PANICS: Duration = Duration::from_secs(60);

pub(crate) struct Pool {
    settings: Settings,
    /// The most recently used is last.
    spares: RefCell<Vec<Spare>>,
    /// Oldest first.
    watched: RefCell<Vec<Weak<Watched>>>,
    has_queries: Notify,
    last_logged_panic: Cell<Option<Instant>>,
}

struct Spare {
    backend: Backend,
    /// That cannot be undone, so it serves only queries that would get one anyway.
    has_low_priority: bool,
    memory_bytes: usize,
    since: Instant,
}

/// A query, for as long as it has a backend.
pub(super) struct Watched {
    backend: BackendId,
    quota: Rc<Quota>,
    /// What the backend had used when the watchdog first saw this query.
    earlier_cpu_time: OnceCell<Duration>,
    /// Counted in the watchdog's looks, so that a pause of the whole machine adds nothing.
    paused_for: Cell<Duration>,
    pub is_planning: Cell<bool>,
    pub has_low_priority: Cell<bool>,
    stop: (Notify, OnceCell<SqlError>),
}

impl Pool {
    pub fn new(settings: Settings) -> Self {
        let (spares, watched, has_queries, last_logged_panic) = Default::default();
        Self { settings, spares, watched, has_queries, last_logged_panic }
    }

    pub(super) fn take(&self, quota: Rc<Quota>) -> Result<(Backend, Rc<Watched>)> {
        let has_low_priority = quota.is_crowded();
        let mut spares = std::iter::from_fn(|| {
            let mut spares = self.spares.borrow_mut();
            let latest = spares.iter().rposition(|spare| spare.has_low_priority == has_low_priority)?;
            Some(spares.remove(latest))
        });
        let spare = spares.find_map(|mut spare| spare.backend.can_work().then_some(spare.backend));
        let backend = spare.map_or_else(|| Backend::start(&self.settings), Ok).map_err(|error| {
            SqlState::UNAVAILABLE.error(format!("this node cannot start a process ({error}); try another node"))
        })?;
        if has_low_priority {
            backend.id.lower_priority();
        }
        let watched = Rc::new(Watched {
            backend: backend.id,
            quota,
            earlier_cpu_time: OnceCell::new(),
            paused_for: Cell::default(),
            is_planning: Cell::new(true),
            has_low_priority: Cell::new(has_low_priority),
            stop: Default::default(),
        });
        self.watched.borrow_mut().push(Rc::downgrade(&watched));
        self.has_queries.notify_one();
        Ok((backend, watched))
    }

    pub(super) fn give_back(&self, backend: Backend, has_low_priority: bool) {
        let (memory_bytes, mut spares) = (backend.id.memory_bytes(), self.spares.borrow_mut());
        let total = memory_bytes + spares.iter().map(|spare| spare.memory_bytes).sum::<usize>();
        if memory_bytes <= MOST_BYTES_OF_A_SPARE && total <= MOST_BYTES_OF_ALL_SPARES {
            spares.push(Spare { backend, has_low_priority, memory_bytes, since: Instant::now() });
        }
    }

    /// A client that has found a bug can repeat it at will, and must not fill the log.
    pub(super) fn log_panic(&self, panic: &str) {
        if self.last_logged_panic.get().is_none_or(|last| last.elapsed() > PAUSE_BETWEEN_LOGGED_PANICS) {
            self.last_logged_panic.set(Some(Instant::now()));
            tracing::error!("a query {panic}");
        }
    }

    /// Enforces the limits, and lets spare backends go, for ever.
    pub async fn watch(&self) {
        loop {
            if self.watched.borrow().is_empty() {
                let _ = tokio::time::timeout(SPARE_TIME, self.has_queries.notified()).await;
            }
            tokio::time::sleep(WATCH_PERIOD).await;
            self.enforce_limits();
            let mut spares = self.spares.borrow_mut();
            let unneeded = spares.partition_point(|spare| spare.since.elapsed() > SPARE_TIME);
            let unneeded = unneeded.min(spares.len().saturating_sub(1));
            spares.drain(..unneeded);
        }
    }

    fn enforce_limits(&self) {
        self.watched.borrow_mut().retain(|query| query.strong_count() > 0);
        let queries: Vec<_> = self.watched.borrow().iter().filter_map(Weak::upgrade).collect();
        let usages: Vec<_> = queries.iter().map(|query| query.usage()).collect();
        for (query, verdict) in queries.iter().zip(watchdog::judge(&usages, &self.settings)) {
            match verdict {
                Verdict::Continue => {}
                Verdict::LowerPriority => {
                    query.has_low_priority.set(true);
                    query.backend.lower_priority();
                }
                Verdict::Stop(reason) => {
                    query.stop.1.get_or_init(|| reason);
                    query.stop.0.notify_one();
                }
            }
        }
    }
}

impl Watched {
    /// Waits until the watchdog wants the query stopped, and says why.
    pub async fn stopped(&self) -> SqlError {
        self.stop.0.notified().await;
        self.stop.1.get().expect("the reason is set first").clone()
    }

    fn usage(&self) -> Usage<*const Quota> {
        let cpu_time = self.backend.cpu_time();
        self.paused_for.update(|time| if self.backend.is_paused() { time + WATCH_PERIOD } else { Duration::ZERO });
        Usage {
            paused_for: self.paused_for.get(),
            user: Rc::as_ptr(&self.quota),
            memory_bytes: self.backend.memory_bytes(),
            cpu_time: cpu_time.saturating_sub(*self.earlier_cpu_time.get_or_init(|| cpu_time)),
            is_planning: self.is_planning.get(),
            has_low_priority: self.has_low_priority.get(),
        }
    }
}
