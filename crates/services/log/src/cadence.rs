//! When to flush: at once while the broker is quiet, and otherwise on a beat that follows from the checkpoint interval.
//!
//! A flush costs the cluster about the same whatever its size. `journal/flushes.md` has the measurements.

use std::{cell::Cell, rc::Rc, time::Duration};

use tokio::sync::Notify;
use weir_catalog::settings::ReadSettings;
use weir_runtime::Moment;

use crate::{broker::Broker, budget::Budget, staging::Haste};

/// A broker is quiet up to 25 requests, or a megabyte, a second.
const REQUEST_PRICE: Duration = Duration::from_millis(40);
const BYTE_PRICE: Duration = Duration::from_micros(1);
const QUIET_CREDIT: Duration = Duration::from_millis(400);
/// The wait for a flush adds at most this part of a checkpoint interval to the lag.
const FLUSHES_A_CHECKPOINT: u32 = 8;
/// Each divides a second, so that flushes share wake-ups with all else that is done every second.
const PERIODS_MS: [u64; 10] = [1000, 500, 250, 200, 125, 100, 50, 40, 25, 20];
/// The checkpoint interval is watched for so long after a write.
const WATCH_TIME: Duration = Duration::from_secs(60);

pub(crate) struct Cadence {
    period: Cell<Duration>,
    quiet: Budget,
    written: Notify,
}

impl Cadence {
    pub fn new(longest_period: Duration) -> Cadence {
        Cadence { period: Cell::new(longest_period), quiet: Budget::with_credit(QUIET_CREDIT), written: Notify::new() }
    }

    /// The time from one beat to the next.
    pub fn period(&self) -> Duration {
        self.period.get()
    }

    /// Notes a produce request, and gives it a flush to itself if the broker is quiet.
    pub fn on_request(&self, now: Moment, bytes: usize) -> Haste {
        let is_quiet = !self.quiet.is_spent(now);
        self.quiet.spend(now, REQUEST_PRICE + BYTE_PRICE * bytes as u32);
        if is_quiet { Haste::Quiet } else { Haste::OnBeat }
    }

    pub fn on_flush(&self) {
        self.written.notify_one();
    }
}

pub(crate) async fn follow_checkpoint_interval(broker: Rc<Broker>) {
    let Broker { host, meta, cadence, settings, .. } = &*broker;
    let mut known = None;
    loop {
        cadence.written.notified().await;
        while let Ok(news) = host.timeout(WATCH_TIME, meta.watch(ReadSettings, &known)).await {
            known = news;
            // A log that feeds no job may have none.
            let interval = known.as_ref().map(|it| it.interval).filter(|it| !it.is_zero());
            cadence.period.set(interval.map_or(Duration::MAX, period_for).min(settings.flush_interval));
        }
    }
}

fn period_for(checkpoint_interval: Duration) -> Duration {
    let [longer @ .., shortest] = PERIODS_MS.map(Duration::from_millis);
    longer.into_iter().find(|&period| period <= checkpoint_interval / FLUSHES_A_CHECKPOINT).unwrap_or(shortest)
}
