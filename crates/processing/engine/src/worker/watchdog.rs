//! Being busy is not being dead.
//!
//! A worker decides on one thread, so an operator that computes for a minute silences its session. A second
//! thread sees that the first has stopped coming round, and speaks for it: it keeps the session, and tells the
//! coordinator what the worker is busy with. Whatever kills, pauses or cuts off the process silences both threads.
//! It also says whether the first computes, or only hangs, and whether the whole process is kept from running.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::sync::Notify;
use weir_catalog::plan::Membership;
use weir_catalog::sessions::SessionId;
use weir_health::timeouts::{self, LOOK, MISSED_LOOKS};
use weir_meta::{Identity, Meta, Voters};
use weir_runtime::{Address, Host, faults, rpc};

use crate::report::{BusyWorker, Inquiry, Inspection};

/// A process that uses less processor time than this between two looks does not compute. The clocks are no more exact.
const LEAST_WORK: Duration = Duration::from_micros(500);

/// What a worker's main thread shows its watchdog.
#[derive(Default)]
pub(crate) struct Watchdog {
    turns: AtomicU64,
    /// The processor time that the process had used at the last look.
    computed: Mutex<Duration>,
    /// The watchdog's longest wait for the processor. Unlike the main thread, it runs no operator that could block.
    stall: Mutex<Duration>,
    /// The sum of those waits.
    stalled: Mutex<Duration>,
    /// How many workers the job has.
    workers: AtomicUsize,
    is_free: Notify,
    /// Empty outside the job's code. It keeps its buffer, since it is set for every batch.
    operator: Mutex<String>,
    coordinator: Mutex<Option<Address>>,
    membership: Mutex<Arc<Membership>>,
}

impl Watchdog {
    /// Starts the thread, which ends when this is dropped.
    pub(super) fn start(host: &Host, meta: &Meta) -> Arc<Watchdog> {
        let watchdog = Arc::<Watchdog>::default();
        let (watched, identity, session) = (Arc::downgrade(&watchdog), meta.identity().clone(), meta.session());
        host.spawn_thread("watchdog", async move |host| {
            let is_busy = Notify::new();
            tokio::select! {
                biased;
                () = keep_looking(&host, &identity, session, watched.clone(), &is_busy) => {}
                never = keep_session(&host, &identity, session, &watched, &is_busy) => match never {},
            }
        });
        watchdog
    }

    /// Runs on the main thread, for as long as that is free to.
    pub(super) async fn keep_feeding(&self, host: &Host, meta: &Meta) -> Infallible {
        loop {
            self.turns.fetch_add(1, Ordering::Relaxed);
            self.workers.store(meta.crowd().0, Ordering::Relaxed);
            *lock(&self.membership) = meta.voters().membership();
            meta.vitals().note_stall(std::mem::take(&mut lock(&self.stall)));
            _ = host.timeout(timeouts::turn(meta.crowd().0), self.is_free.notified()).await;
        }
    }

    /// Takes a turn now, which saves the main thread a wake-up for the next.
    pub(super) fn feed(&self) {
        self.is_free.notify_one();
    }

    pub(super) fn report_to(&self, coordinator: Address) {
        *lock(&self.coordinator) = Some(coordinator);
    }

    pub fn computed(&self) -> Duration {
        *lock(&self.computed)
    }

    pub fn stalled(&self) -> Duration {
        *lock(&self.stalled)
    }

    /// Notes whose code runs from now on.
    pub fn note_operator(&self, operator: Option<&str>) {
        let mut noted = lock(&self.operator);
        noted.clear();
        noted.push_str(operator.unwrap_or_default());
    }
}

/// Time is counted in looks, so that a process which was paused does not claim to have been busy.
async fn keep_looking(host: &Host, identity: &Identity, session: SessionId, watched: Weak<Watchdog>, is_busy: &Notify) {
    let (mut turns, mut missed, mut coordinator) = (0, 0, None);
    let (mut idle, mut looks) = (0, 1);
    loop {
        let stall = sleep_through(host, looks).await;
        let Some(watchdog) = watched.upgrade() else { return };
        *lock(&watchdog.stalled) += stall;
        let longest = stall.max(*lock(&watchdog.stall));
        *lock(&watchdog.stall) = longest;
        let before = std::mem::replace(&mut turns, watchdog.turns.load(Ordering::Relaxed));
        missed = if turns == before { missed + looks } else { 0 };
        let computed = host.work_of_other_threads();
        let worked = std::mem::replace(&mut *lock(&watchdog.computed), computed).abs_diff(computed);
        idle = if missed > 0 && worked < LEAST_WORK { idle + looks } else { 0 };
        let (was_free, workers) = (missed < MISSED_LOOKS + looks, watchdog.workers.load(Ordering::Relaxed));
        looks = if missed == 0 { timeouts::looks_at_once(workers) } else { 1 };
        if missed < MISSED_LOOKS {
            continue;
        }
        if was_free {
            faults::reached("watchdog-speaks-for-busy-worker");
            let address = lock(&watchdog.coordinator).clone();
            coordinator = address.map(|it| rpc::Client::<Inspection>::new(host, identity.cluster.realm(), it));
        }
        let operator = Some(lock(&watchdog.operator).clone()).filter(|name| !name.is_empty());
        let busy = BusyWorker { name: identity.node().to_string(), operator, duration: LOOK * missed };
        // A pause that is shorter than a beat need not trouble the voters.
        if missed.is_multiple_of((timeouts::worker_beat(workers).div_duration_f64(LOOK) as u32).max(1)) {
            is_busy.notify_one();
        }
        coordinator
            .as_ref()
            .inspect(|coordinator| coordinator.tell(&Inquiry::Busy(session, busy, LOOK * idle), Vec::new()));
    }
}

/// Gives the longest wait for the processor. One sleep ends at random.
async fn sleep_through(host: &Host, looks: u32) -> Duration {
    let due = host.now() + LOOK * looks;
    if looks > 1 {
        return host.sleep_watchfully(LOOK * looks + host.about(LOOK) - LOOK / 2).await;
    }
    let stall = host.sleep_watchfully(host.about(LOOK / 2)).await;
    stall.max(host.sleep_watchfully(due - host.now()).await)
}

async fn keep_session(
    host: &Host,
    identity: &Identity,
    session: SessionId,
    watched: &Weak<Watchdog>,
    is_busy: &Notify,
) -> Infallible {
    let voters = Voters::of(host, identity);
    loop {
        is_busy.notified().await;
        watched.upgrade().inspect(|watchdog| voters.learn(&lock(&watchdog.membership)));
        voters.beat_for(session).await;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}
