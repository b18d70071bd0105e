//! Noticing that the load is no longer light.

use std::{cell::Cell, rc::Rc, time::Duration};

use tokio::sync::Notify;
use weir_catalog::log::{Layout, SpreadLeaders};

use crate::broker::Broker;

const WINDOW: Duration = Duration::from_secs(1);
/// What a produce request counts for beyond its size. Small requests keep a broker busy with few bytes.
const REQUEST_BYTES: usize = 256;

/// One more leader's flushes cost about as much as so many bytes a second between zones. See `journal/bytes-in-their-zone.md`.
const LEADER_PRICE_BYTES: f64 = 200_000.0;

/// What this broker has done since the window began.
#[derive(Default)]
pub(crate) struct Load {
    bytes: Cell<u64>,
    /// Those of them that went to jobs.
    fetched: Cell<u64>,
    writing: Cell<Duration>,
    began: Notify,
}

impl Load {
    /// Counts a produce request as it was sent. What is stored of it may be far smaller.
    pub fn add_request(&self, bytes: usize) {
        self.add_bytes(REQUEST_BYTES + bytes);
    }

    /// Counts records that went to a consumer.
    pub fn add_bytes(&self, bytes: usize) {
        if self.bytes.replace(self.bytes.get() + bytes as u64) == 0 {
            self.began.notify_waiters();
        }
    }

    /// Counts records that went to a job, besides [`Load::add_bytes`].
    pub fn add_fetched(&self, bytes: usize) {
        self.fetched.update(|fetched| fetched + bytes as u64);
    }

    /// Counts time that a large flush spent on its way to the stores, which shows a slow link as bytes cannot.
    pub fn add_writing(&self, time: Duration) {
        self.writing.set(self.writing.get() + time);
    }
}

/// Has all brokers lead for as long as the load is not light. Each takes the others' to be like its own.
pub(crate) async fn watch(broker: Rc<Broker>) {
    let Broker { host, load, .. } = &*broker;
    let mut was_slow = false;
    loop {
        while load.bytes.get() == 0 {
            load.began.notified().await;
        }
        host.sleep(WINDOW).await;
        let homes = broker.view.borrow().layout.homes();
        // Once all lead, the load must fall well below the limit, or one that hovers there would keep moving them.
        let margin = if broker.view.borrow().layout.is_spread { 1.25 } else { 1.0 };
        let has_many_bytes =
            load.bytes.take() as f64 * homes as f64 * margin > broker.view.borrow().layout.limits.busy_bytes as f64;
        // One slow window may be a checkpoint that has the stores busy, which more leaders would not help.
        let is_slow = load.writing.take() > WINDOW / 2;
        let stays_slow = std::mem::replace(&mut was_slow, is_slow) && is_slow;
        let fetched = load.fetched.take() as f64 * margin;
        let is_dear = fetched > LEADER_PRICE_BYTES && is_spreading_cheaper(&broker.view.borrow().layout, fetched);
        if stays_slow || has_many_bytes || is_dear {
            broker.meta.execute(SpreadLeaders).await;
        }
    }
}

/// Whether all brokers should lead for the sake of the jobs' fetches, of which each leader serves `fetched` bytes a second.
fn is_spreading_cheaper(layout: &Layout, fetched: f64) -> bool {
    let [gathered, spread] = [false, true].map(|is_spread| Layout { is_spread, ..layout.clone() }.crossings());
    let all_fetched = fetched * if layout.is_spread { spread.1 } else { gathered.1 } as f64;
    let price = |(crossing, leaders): (f64, usize)| crossing * all_fetched + leaders as f64 * LEADER_PRICE_BYTES;
    spread.0 < gathered.0 && price(spread) < price(gathered)
}
