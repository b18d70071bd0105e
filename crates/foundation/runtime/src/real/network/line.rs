//! Where the users of a secured port, and strangers, wait for their TLS handshakes.
//!
//! A handshake costs its caller nothing, and this process's one thread a good deal. So together they get only a share
//! of the time, and a flood of them makes others wait here, and holds up nothing else.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;

/// One more ends the oldest.
const MOST_WAITING: usize = 4096;
/// Handshakes may take one part in this many of the time.
const PARTS: u32 = 4;
/// How much time they may be ahead of that, so that a few callers never wait.
const CREDIT: Duration = Duration::from_millis(100);
/// So many calls may be accepted before the line has a turn.
const MOST_PASSED_OVER: u32 = 16;

pub(super) struct Line<T> {
    waiting: VecDeque<T>,
    passed_over: u32,
    /// When the work done so far will have been paid for.
    paid_at: Rc<Cell<Instant>>,
}

impl<T> Line<T> {
    pub fn new() -> Line<T> {
        Line { waiting: VecDeque::new(), passed_over: 0, paid_at: Rc::new(Cell::new(Instant::now())) }
    }

    pub fn join(&mut self, caller: T) {
        if self.waiting.len() >= MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back(caller);
    }

    /// Notes that a call was accepted while the line may have had somebody to serve.
    pub fn pass_over(&mut self) {
        self.passed_over = self.passed_over.saturating_add(1);
    }

    /// Whether somebody can be served now, and has been passed over for long enough.
    pub fn is_overdue(&self) -> bool {
        self.passed_over >= MOST_PASSED_OVER && !self.waiting.is_empty() && self.debt() <= CREDIT
    }

    fn debt(&self) -> Duration {
        self.paid_at.get().saturating_duration_since(Instant::now())
    }

    /// The caller whose turn has come. Cancelling loses nothing.
    pub async fn next(&mut self) -> T {
        if self.waiting.is_empty() {
            return pending().await;
        }
        let debt = self.debt();
        if debt > CREDIT {
            tokio::time::sleep(debt - CREDIT).await;
        }
        // Once this task has had its turn, what it begins does no work yet, and so would seem to be free.
        tokio::task::consume_budget().await;
        self.passed_over = 0;
        self.waiting.pop_front().expect("it is not empty")
    }

    /// Charges the time that `work` takes of this thread to the line.
    pub fn charge<Work: Future>(&self, work: Work) -> impl Future<Output = Work::Output> + use<T, Work> {
        let paid_at = self.paid_at.clone();
        async move {
            let mut work = pin!(work);
            let timed = poll_fn(|context| {
                let began = Instant::now();
                let outcome = work.as_mut().poll(context);
                // A longer time is that of a process that was stopped meanwhile.
                paid_at.set(paid_at.get().max(began) + PARTS * began.elapsed().min(CREDIT));
                outcome
            });
            timed.await
        }
    }
}
