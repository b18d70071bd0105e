//! Hedging: when one store lags, the same read or write is also tried without it, and the first to finish counts.
//!
//! It covers the second or two before a verdict, and faults that get none.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_health::timeouts::{HEDGE, MEMORY};
use weir_meta::Crowd;
use weir_runtime::faults::{planted, reached};

use super::peer::Peer;

/// How many times longer than the others a store must take to lag.
const FACTOR: u32 = 4;
/// This many calls pay for one hedge that was not needed. So hedges add little to a cluster that is overloaded.
const PRICE: u32 = 32;
/// How many hedges may be under way, or unpaid.
const MOST_OWED: u32 = 10;

/// A process's budget for hedges.
#[derive(Default)]
pub(super) struct Hedges {
    debt: Cell<u32>,
    usual_read: Cell<Duration>,
}

/// After how long a store lags, if others take `usual`.
pub(super) fn lags_after(usual: Duration, crowd: Crowd) -> Duration {
    (usual * FACTOR).max(HEDGE * crowd.patience())
}

impl Hedges {
    /// Waits for `first`. Once `laggard` names a store, `second` runs too, and stands in for `first` if it succeeds sooner.
    pub(super) async fn race<T, E, Second: Future<Output = Option<T>>>(
        &self,
        first: impl Future<Output = Result<T, E>>,
        laggard: impl Future<Output = Option<Rc<Peer>>>,
        second: impl FnOnce(Rc<Peer>) -> Second,
    ) -> Result<T, E> {
        self.debt.update(|debt| debt.saturating_sub(1));
        let charged = Cell::new(0);
        let hedge = async {
            let laggard = laggard.await?;
            if self.debt.get() + PRICE > MOST_OWED * PRICE || planted("store-never-hedges") {
                return None;
            }
            reached("store-hedges");
            charged.set(PRICE);
            self.debt.update(|debt| debt + PRICE);
            Some((second(laggard.clone()).await?, laggard))
        };
        let outcome = tokio::select! {
            biased;
            outcome = first => match outcome {
                Ok(value) => return Ok(value),
                Err(failure) => Err(failure),
            },
            Some((value, laggard)) = hedge => {
                reached("store-hedge-wins");
                tracing::info!("store {} lagged, and is passed over for a while", laggard.store.0);
                laggard.dislike(MEMORY);
                Ok(value)
            }
        };
        // A hedge that was needed is free.
        self.debt.update(|debt| debt.saturating_sub(charged.get()));
        outcome
    }

    /// What this process's reads have lately taken.
    pub(super) fn usual_read(&self) -> Duration {
        self.usual_read.get()
    }

    pub(super) fn note_read(&self, took: Duration) {
        self.usual_read.update(|usual| (usual * 7 + took) / 8);
    }
}
