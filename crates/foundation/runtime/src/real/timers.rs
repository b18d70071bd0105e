//! A thread's timers, which wake it once for each millisecond in which any is due.
//!
//! Tokio's wake it two or three times for each: when one is set, whenever it moves down a level of the wheel, and when it
//! is due. Wake-ups are nearly all that an idle process costs. See `journal/fixed-cost.md`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};
use tokio::io::{Interest, unix::AsyncFd};

use crate::Moment;

/// An alarm that is further away is set again after this long.
const LONGEST_ALARM: Duration = Duration::from_secs(86_400);

/// The millisecond at which a timer is due, and a number of its own.
type Key = (u64, u64);

pub(super) struct Timers {
    started: Instant,
    waiting: RefCell<BTreeMap<Key, Waker>>,
    next_number: Cell<u64>,
    /// That of [`Timers::keep_firing`].
    driver: Cell<Option<Waker>>,
}

impl Timers {
    pub fn new() -> Rc<Timers> {
        // The steady clock's milliseconds begin with the wall clock's, so all timers of one tick fall into the same.
        let wall_clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let started = Instant::now() - Duration::from_nanos(u64::from(wall_clock.subsec_nanos() % 1_000_000));
        let (waiting, next_number, driver) = Default::default();
        Rc::new(Timers { started, waiting, next_number, driver })
    }

    pub fn now(&self) -> Moment {
        Moment::after_start(self.started.elapsed())
    }

    pub fn sleep_until(self: &Rc<Self>, deadline: Moment) -> impl Future<Output = ()> + use<> {
        let due_ms = u64::try_from(deadline.since_start().as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX);
        let key = (due_ms, self.next_number.replace(self.next_number.get() + 1));
        // A loop around a deadline that has passed must not keep the other tasks from running.
        tokio::task::coop::cooperative(Sleep { timers: self.clone(), key, is_set: false })
    }

    /// Runs as a task. So whatever reached the sockets before a timer was due is read before that timer's task goes on.
    pub async fn keep_firing(self: Rc<Self>) {
        let alarm = open_alarm().expect("the operating system has no room for a timer");
        let mut set_for_ms = None;
        poll_fn(|task| {
            self.driver.set(Some(task.waker().clone()));
            while let Poll::Ready(Ok(mut rung)) = alarm.poll_read_ready(task) {
                // Setting it again empties it, so it need not be read.
                rung.clear_ready();
                set_for_ms = None;
                self.fire();
            }
            let first_ms = self.waiting.borrow().keys().next().map(|(due_ms, _)| *due_ms);
            if let Some(due_ms) = first_ms.filter(|_| first_ms != set_for_ms) {
                set(alarm.get_ref(), Moment::after_start(Duration::from_millis(due_ms)) - self.now());
                set_for_ms = first_ms;
            }
            Poll::Pending
        })
        .await
    }

    fn fire(&self) {
        let now_ms = self.now().since_start().as_millis() as u64;
        let next = || Some(self.waiting.borrow_mut().first_entry().filter(|it| it.key().0 <= now_ms)?.remove());
        std::iter::from_fn(next).for_each(Waker::wake);
    }

    /// Has the alarm set anew, if the timer that has come or gone is the first.
    fn note_change(&self, key: Key) {
        if self.waiting.borrow().keys().next().is_none_or(|first| key <= *first) {
            self.driver.take().into_iter().for_each(Waker::wake);
        }
    }
}

struct Sleep {
    timers: Rc<Timers>,
    key: Key,
    is_set: bool,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<()> {
        let Sleep { timers, key, is_set } = &mut *self;
        if *is_set {
            let mut waiting = timers.waiting.borrow_mut();
            let Some(waker) = waiting.get_mut(key) else { return Poll::Ready(()) };
            waker.clone_from(task.waker());
        } else if u128::from(key.0) <= timers.now().since_start().as_millis() {
            return Poll::Ready(());
        } else {
            *is_set = true;
            timers.waiting.borrow_mut().insert(*key, task.waker().clone());
            timers.note_change(*key);
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let waker = self.is_set.then(|| self.timers.waiting.borrow_mut().remove(&self.key)).flatten();
        if waker.is_some() {
            self.timers.note_change(self.key);
        }
    }
}

#[expect(unsafe_code, reason = "tokio has no safe way to wait for a descriptor")]
fn open_alarm() -> std::io::Result<AsyncFd<OwnedFd>> {
    let alarm = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
    // SAFETY: an `OwnedFd` stays open, and the same, until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(alarm, Interest::READABLE) }?)
}

fn set(alarm: &OwnedFd, wait: Duration) {
    // Zero would switch it off.
    let it_value = wait.clamp(Duration::from_nanos(1), LONGEST_ALARM).try_into().expect("a day fits");
    let once = Itimerspec { it_interval: Default::default(), it_value };
    timerfd_settime(alarm, TimerfdTimerFlags::empty(), &once).expect("the alarm is open, and the time is valid");
}
