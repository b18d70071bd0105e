//! Trying until it works, and saying meanwhile why it does not.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_runtime::faults::{planted, reached};
use weir_runtime::{Backoff, Moment};

use super::{Bucket, ObjectError};

/// How long a small request may take. It doubles with each that runs out, so a slow link is only slow.
/// Past [`MOST_PATIENCE`] a [`Straggler`] takes over.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 4;
pub const MOST_PATIENCE: Duration = LEAST_PATIENCE.saturating_mul(1 << MOST_DOUBLINGS);
/// A request that was sent during an outage may never be answered. So another is sent beside it this often.
const HEDGE_PERIOD: Duration = Duration::from_secs(15);
const BYTES_PER_SECOND_OF_PATIENCE: u64 = 2 << 20;
pub const RETRIES: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(4));
/// Buckets refuse a request now and then, which is nobody's business.
pub const FAILURES_WORTH_TELLING: u32 = 3;
/// Whoever needs a lost object asks again sooner than this.
const LOSS_IS_TOLD_FOR: Duration = Duration::from_secs(15);

type Attempt<'a, T> = LocalBoxFuture<'a, Result<T, ObjectError>>;

/// An attempt that has run out of the most patience, and goes on beside the next ones. So no request is too slow.
pub struct Straggler<'a, T> {
    /// With the time after which a newer one takes its place, in case its answer will never come.
    kept: Option<(Attempt<'a, T>, Moment)>,
    /// For how long that one is kept. It doubles with each.
    term: Duration,
}

impl<T> Default for Straggler<'_, T> {
    fn default() -> Self {
        Straggler { kept: None, term: Duration::ZERO }
    }
}

impl<'a, T> Straggler<'a, T> {
    fn offer(&mut self, attempt: Attempt<'a, T>, patience: Duration, now: Moment) {
        if patience >= MOST_PATIENCE && self.kept.as_ref().is_none_or(|(_, until)| now >= *until) {
            self.term = 2 * self.term.max(patience);
            self.kept = Some((attempt, now + self.term));
        }
    }

    async fn outcome(&mut self) -> Result<T, ObjectError> {
        let Some((attempt, _)) = &mut self.kept else { return std::future::pending().await };
        let outcome = attempt.await;
        self.kept = None;
        outcome
    }
}

impl Bucket {
    /// Repeats `request`, which moves about `bytes`, until it succeeds.
    pub(super) async fn insist<T, Request: Future<Output = Result<T, ObjectError>>>(
        &self,
        verb: &str,
        bytes: u64,
        request: impl Fn() -> Request,
    ) -> T {
        self.insist_and_tell(verb, bytes, request, || {}).await
    }

    /// The same, and calls `on_failing` at each failure once there have been more than a sound bucket has.
    pub(super) async fn insist_and_tell<T, Request: Future<Output = Result<T, ObjectError>>>(
        &self,
        verb: &str,
        bytes: u64,
        request: impl Fn() -> Request,
        mut on_failing: impl FnMut(),
    ) -> T {
        let least = LEAST_PATIENCE + time_for(bytes);
        let (mut retries, mut failures, mut doublings, mut _told) = (RETRIES, 0u32, 0, None);
        let mut straggler = Straggler::default();
        loop {
            let (began, patience) = (self.host.now(), least * (1 << doublings));
            let error = match self.attempt(verb, bytes, patience, || request().boxed_local(), &mut straggler).await {
                Ok(value) => return value,
                Err(error) => error,
            };
            reached("bucket-request-is-repeated");
            let has_run_out = self.host.now() - began >= patience;
            doublings = MOST_DOUBLINGS.min(doublings + u32::from(has_run_out));
            failures = failures.saturating_add(1);
            if failures >= FAILURES_WORTH_TELLING || has_run_out {
                if self.problem().is_none() {
                    tracing::warn!("{error}");
                }
                _told = Some(self.troubles.note_failing(error));
                on_failing();
            }
            // Workers that were throttled together should not come back together.
            let pause = retries.next_pause();
            self.host.sleep(pause / 2 + pause / 2 * (self.host.random() % 1000) as u32 / 1000).await;
        }
    }

    pub(super) async fn attempt<'a, T>(
        &self,
        verb: &str,
        bytes: u64,
        patience: Duration,
        request: impl Fn() -> Attempt<'a, T>,
        straggler: &mut Straggler<'a, T>,
    ) -> Result<T, ObjectError> {
        let (mut first, period) = (request(), HEDGE_PERIOD + time_for(bytes));
        let hedges = async {
            self.host.sleep(period).await;
            loop {
                reached("bucket-request-is-hedged");
                let next = self.host.sleep(period);
                if let Ok(Ok(value)) = self.host.timeout(period, request()).await {
                    return value;
                }
                next.await;
            }
        };
        let any = async {
            tokio::select! {
                biased;
                outcome = &mut first => outcome,
                outcome = straggler.outcome() => outcome,
                value = hedges, if !planted("bucket-waits-for-one-request") => Ok(value),
            }
        };
        let outcome = self.host.timeout(patience, any).await.unwrap_or_else(|_| {
            straggler.offer(first, patience, self.host.now());
            Err(ObjectError(format!("no answer in {} s", patience.as_secs())))
        });
        outcome.map_err(|cause| ObjectError(format!("cannot {verb} {}: {cause}", self.objects.location())))
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs(bytes / BYTES_PER_SECOND_OF_PATIENCE)
}

/// What a process has to tell of its bucket. It is only for people: no request is steered by another's trouble here.
#[derive(Default)]
pub struct Troubles {
    /// The latest errors of the requests that are still being tried.
    failing: RefCell<Vec<Weak<ObjectError>>>,
    loss: RefCell<Option<(Moment, String)>>,
}

impl Troubles {
    pub fn current(&self, now: Moment) -> Option<String> {
        let loss = self.loss.borrow().clone().filter(|(at, _)| now - *at < LOSS_IS_TOLD_FOR).map(|(_, loss)| loss);
        loss.or_else(|| self.failing().map(|error| error.to_string()))
    }

    fn failing(&self) -> Option<Rc<ObjectError>> {
        self.failing.borrow().iter().find_map(Weak::upgrade)
    }

    pub fn note_loss(&self, now: Moment, loss: String) {
        self.loss.replace(Some((now, loss)));
    }

    /// Tells of `error` for as long as the result is kept.
    fn note_failing(&self, error: ObjectError) -> Rc<ObjectError> {
        let (error, mut failing) = (Rc::new(error), self.failing.borrow_mut());
        failing.retain(|other| other.strong_count() > 0);
        failing.push(Rc::downgrade(&error));
        error
    }
}
