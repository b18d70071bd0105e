//! Valid batches that wait for a flush.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use bytes::Bytes;
use tokio::sync::{Mutex, Notify, oneshot};
use weir_catalog::log::{Fate, StagedBatch};
use weir_runtime::Moment;

use crate::{allowance::Allowance, memory::Pinned};

/// What a batch counts for beyond its size. This keeps a flush of tiny batches from making a huge command.
const BATCH_OVERHEAD_BYTES: usize = 256;

pub(crate) struct Staging {
    flush_bytes: usize,
    requests: RefCell<VecDeque<Request>>,
    bytes: Cell<usize>,
    /// Whether the next flush should start without waiting for its time.
    is_urgent: Cell<bool>,
    /// Wakes the flusher.
    changed: Notify,
    /// Those who wait for room: one request of each user at most.
    line: Mutex<()>,
    /// Wakes the first of them.
    drained: Notify,
    /// When the flush that is under way began.
    pub flushing_since: Cell<Option<Moment>>,
}

/// A batch as it is to be stored.
pub(crate) struct ValidBatch {
    pub staged: StagedBatch,
    pub bytes: Bytes,
    /// The memory that its records take in a consumer.
    pub footprint: u32,
}

/// The batches of one produce request.
pub(crate) struct Request {
    pub batches: Vec<ValidBatch>,
    pub fates: oneshot::Sender<Vec<Fate>>,
    /// Its user pays until the flush is over, whether or not anybody still waits for that.
    memory: Pinned,
}

impl Staging {
    pub fn new(flush_bytes: usize) -> Staging {
        let (requests, bytes, is_urgent, changed, line, drained, flushing_since) = Default::default();
        Staging { flush_bytes, requests, bytes, is_urgent, changed, line, drained, flushing_since }
    }

    /// Waits for room, which users get in turn, and queues `batches`, which keep `memory_bytes` in memory.
    ///
    /// The answer gives their fates, in order.
    pub async fn push(
        &self,
        allowance: &Allowance,
        batches: Vec<ValidBatch>,
        memory_bytes: usize,
        is_urgent: bool,
    ) -> oneshot::Receiver<Vec<Fate>> {
        let _first_of_user = allowance.staging_line.lock().await;
        let _first_of_all = self.line.lock().await;
        while self.bytes.get() >= 4 * self.flush_bytes {
            self.drained.notified().await;
        }
        let (fates, answer) = oneshot::channel();
        let memory = allowance.memory.pin(memory_bytes + batches.len() * BATCH_OVERHEAD_BYTES);
        let request = Request { batches, fates, memory };
        let was_empty = self.bytes.replace(self.bytes.get() + request.cost()) == 0;
        self.requests.borrow_mut().push_back(request);
        self.is_urgent.set(self.is_urgent.get() || is_urgent || self.bytes.get() >= self.flush_bytes);
        if was_empty || self.is_urgent.get() {
            self.changed.notify_waiters();
        }
        answer
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.get() == 0
    }

    /// Whether a flush is due before its time, although fewer than `bytes` wait. Then a client is held up.
    pub fn is_urgent_below(&self, bytes: usize) -> bool {
        self.is_urgent.get() && self.bytes.get() < bytes
    }

    pub async fn wait_for_any(&self) {
        while self.is_empty() {
            self.changed.notified().await;
        }
    }

    pub async fn wait_for_urgency(&self) {
        while !self.is_urgent.get() {
            self.changed.notified().await;
        }
    }

    /// The oldest requests, up to about twice the size that starts a flush.
    pub fn take(&self) -> Vec<Request> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while let Some(request) = self.requests.borrow_mut().pop_front_if(|_| bytes < 2 * self.flush_bytes) {
            bytes += request.cost();
            taken.push(request);
        }
        self.bytes.set(self.bytes.get() - bytes);
        self.is_urgent.set(self.bytes.get() > 0);
        self.drained.notify_waiters();
        taken
    }
}

impl Request {
    fn cost(&self) -> usize {
        self.memory.bytes()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use weir_simulator::check_seeds;

    use super::*;

    #[test]
    fn users_get_room_in_turn_and_pay_until_the_flush_is_over() {
        check_seeds(0..1, async |simulation| {
            let (host, staging) = (simulation.host(), Staging::new(10));
            let [hog, other] = ["hog", "other"].map(|name| Allowance::for_user(&host, name, 0));
            let requests = [(&hog, 100), (&hog, 101), (&hog, 102), (&hog, 103), (&other, 50)];
            let pushes = join_all(requests.map(|(user, bytes)| staging.push(user, Vec::new(), bytes, false)));
            let flushes = async {
                let mut taken = Vec::new();
                while taken.len() < requests.len() {
                    staging.wait_for_any().await;
                    taken.extend(staging.take());
                }
                taken
            };
            let (_, taken) = futures::join!(pushes, flushes);
            assert_eq!(Vec::from_iter(taken.iter().map(Request::cost)), [100, 101, 50, 102, 103]);
            assert!(!hog.memory.is_empty());
            drop(taken);
            assert!(hog.memory.is_empty());
        });
    }
}
