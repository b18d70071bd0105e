//! Bounds what an added job's backfill takes of the brokers, the stores and the network.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_kafka::Batch;
use weir_runtime::{Host, Moment};

/// A reader may be ahead of its rate by what it could read in this time.
const BURST: Duration = Duration::from_millis(250);

pub(super) struct Throttle {
    host: Host,
    bytes_per_second: u64,
    /// When all that it has read would have been read at that rate.
    paid_at: Moment,
    pause: Option<LocalBoxFuture<'static, ()>>,
}

impl Throttle {
    pub fn new(host: Host, bytes_per_second: u64) -> Throttle {
        Throttle { paid_at: host.now(), host, bytes_per_second: bytes_per_second.max(1), pause: None }
    }

    /// Ready once more may be read.
    pub fn poll(&mut self, task: &mut Context<'_>) -> Poll<()> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.poll_unpin(task));
        }
        self.pause = None;
        Poll::Ready(())
    }

    pub fn charge(&mut self, batches: &[Batch]) {
        let (now, bytes) = (self.host.now(), batches.iter().map(|batch| batch.bytes().len()).sum::<usize>());
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        if self.paid_at > now + BURST {
            self.pause = Some(self.host.sleep_until(now + (self.paid_at - now - BURST)));
        }
    }
}
