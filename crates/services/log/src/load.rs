//! Noticing that the load is no longer light.

use std::{cell::Cell, rc::Rc, time::Duration};

use tokio::sync::Notify;
use weir_catalog::log::SpreadLeaders;

use crate::broker::Broker;

const WINDOW: Duration = Duration::from_secs(1);
/// What a produce request counts for beyond its size. Small requests keep a broker busy with few bytes.
const REQUEST_BYTES: usize = 256;

/// What this broker has done since the window began.
#[derive(Default)]
pub(crate) struct Load {
    bytes: Cell<u64>,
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
        if stays_slow || has_many_bytes {
            broker.meta.execute(SpreadLeaders).await;
        }
    }
}
