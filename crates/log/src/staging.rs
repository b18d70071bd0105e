//! Valid batches that wait for a flush.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use bytes::Bytes;
use tokio::sync::{Notify, oneshot};
use weir_catalog::log::{Fate, StagedBatch};
use weir_runtime::Moment;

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
    /// Wakes connections that wait for room.
    drained: Notify,
    /// When the flush that is under way began.
    pub flushing_since: Cell<Option<Moment>>,
}

/// The batches of one produce request.
pub(crate) struct Request {
    pub batches: Vec<(StagedBatch, Bytes)>,
    pub fates: oneshot::Sender<Vec<Fate>>,
    /// The batches may be slices of the request, which keep all of it in memory, or may have grown larger than it.
    request_bytes: usize,
}

impl Staging {
    pub fn new(flush_bytes: usize) -> Staging {
        let (requests, bytes, is_urgent, changed, drained, flushing_since) = Default::default();
        Staging { flush_bytes, requests, bytes, is_urgent, changed, drained, flushing_since }
    }

    pub async fn wait_for_room(&self) {
        while self.bytes.get() >= 4 * self.flush_bytes {
            self.drained.notified().await;
        }
    }

    /// Queues `batches`. The answer gives their fates, in order.
    pub fn push(
        &self,
        batches: Vec<(StagedBatch, Bytes)>,
        request_bytes: usize,
        is_urgent: bool,
    ) -> oneshot::Receiver<Vec<Fate>> {
        let (fates, answer) = oneshot::channel();
        let request = Request { batches, fates, request_bytes };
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
        self.request_bytes + self.batches.len() * BATCH_OVERHEAD_BYTES
    }
}
