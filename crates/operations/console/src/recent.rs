//! An answer that is shared by all who ask at about the same time.

use std::time::{Duration, Instant};

use tokio::sync::Mutex;

/// Keeps the last answer for a while, and lets only one caller at a time look for a new one.
pub(crate) struct Recent<T> {
    fresh_for: Duration,
    last: Mutex<Option<(Instant, T)>>,
}

impl<T: Clone> Recent<T> {
    pub fn new(fresh_for: Duration) -> Recent<T> {
        Recent { fresh_for, last: Mutex::new(None) }
    }

    /// Awaits `renew` only if the last answer is stale.
    pub async fn get(&self, renew: impl Future<Output = T>) -> T {
        let mut last = self.last.lock().await;
        match &*last {
            Some((found, answer)) if found.elapsed() < self.fresh_for => answer.clone(),
            _ => {
                let answer = renew.await;
                *last = Some((Instant::now(), answer.clone()));
                answer
            }
        }
    }
}
