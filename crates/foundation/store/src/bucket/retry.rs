//! Trying until it works, and saying meanwhile why it does not.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::Notify;
use weir_runtime::faults::reached;
use weir_runtime::{Backoff, Moment};

use super::{Bucket, ObjectError};

/// How long a small request may take. It doubles with each that runs out, so a slow link is only slow.
/// Past [`MOST_PATIENCE`] the end of an outage would be missed for too long, so a [`Straggler`] takes over.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 4;
pub const MOST_PATIENCE: Duration = LEAST_PATIENCE.saturating_mul(1 << MOST_DOUBLINGS);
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
    pub(crate) fn is_failing(&self) -> bool {
        self.troubles.failing().is_some()
    }

    /// Repeats `request`, which moves about `bytes`, until it succeeds.
    pub(super) async fn insist<T, Request: Future<Output = Result<T, ObjectError>>>(
        &self,
        verb: &str,
        bytes: u64,
        request: impl Fn() -> Request,
    ) -> T {
        let least = LEAST_PATIENCE + Duration::from_secs(bytes / BYTES_PER_SECOND_OF_PATIENCE);
        let (mut retries, mut failures, mut doublings, mut _told) = (RETRIES, 0u32, 0, None);
        let mut straggler = Straggler::default();
        loop {
            let (began, patience) = (self.host.now(), least * (1 << doublings));
            let error = match self.attempt(verb, patience, request().boxed_local(), &mut straggler).await {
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
            }
            // Workers that were throttled together should not come back together.
            let pause = retries.next_pause();
            self.host.sleep(pause / 2 + pause / 2 * (self.host.random() % 1000) as u32 / 1000).await;
        }
    }

    pub(super) async fn attempt<'a, T>(
        &self,
        verb: &str,
        patience: Duration,
        mut request: Attempt<'a, T>,
        straggler: &mut Straggler<'a, T>,
    ) -> Result<T, ObjectError> {
        let either = async {
            tokio::select! {
                biased;
                outcome = &mut request => outcome,
                outcome = straggler.outcome() => outcome,
            }
        };
        let outcome = self.host.timeout(patience, either).await.unwrap_or_else(|_| {
            straggler.offer(request, patience, self.host.now());
            Err(ObjectError(format!("no answer in {} s", patience.as_secs())))
        });
        outcome.map_err(|cause| ObjectError(format!("cannot {verb} {}: {cause}", self.objects.location())))
    }
}

/// What a process has to tell of its bucket.
#[derive(Default)]
pub struct Troubles {
    /// The latest errors of the requests that are still being tried.
    failing: RefCell<Vec<Weak<ObjectError>>>,
    failed: Notify,
    loss: RefCell<Option<(Moment, String)>>,
}

impl Troubles {
    pub fn current(&self, now: Moment) -> Option<String> {
        let loss = self.loss.borrow().clone().filter(|(at, _)| now - *at < LOSS_IS_TOLD_FOR).map(|(_, loss)| loss);
        loss.or_else(|| self.failing().map(|error| error.to_string()))
    }

    pub fn failing(&self) -> Option<Rc<ObjectError>> {
        self.failing.borrow().iter().find_map(Weak::upgrade)
    }

    /// Waits until a request has failed so often that it is told.
    pub async fn until_failing(&self) {
        self.failed.notified().await;
    }

    pub fn note_loss(&self, now: Moment, loss: String) {
        self.loss.replace(Some((now, loss)));
    }

    /// Tells of `error` for as long as the result is kept.
    fn note_failing(&self, error: ObjectError) -> Rc<ObjectError> {
        let (error, mut failing) = (Rc::new(error), self.failing.borrow_mut());
        failing.retain(|other| other.strong_count() > 0);
        failing.push(Rc::downgrade(&error));
        self.failed.notify_waiters();
        error
    }
}
