//! Valid batches that wait for a flush.
//!
//! Users share the flushes by bytes, whatever the size of their requests (self-clocked fair queueing). Each request gets a
//! [`Place`], which is its size beyond that of its user's last one, and flushes take requests in the order of their places.
//! No user waits for room that another holds.

use std::cell::{Cell, RefCell};
use std::{cmp::Reverse, collections::BTreeMap, rc::Rc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use weir_catalog::log::{PartitionId, UserId};
use weir_kafka::Storable;
use weir_runtime::{Host, Moment};

use crate::sequencer::{Claim, Fate, Offer, StreamEnd};
use crate::{allowance::Allowance, memory::Pinned};

/// What a batch counts for beyond its size: the memory and the work of keeping track of it.
const BATCH_OVERHEAD_BYTES: usize = 256;

/// How many bytes will have been flushed, for each user who always has some waiting, once a request has been.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(u64);

/// When a flush should start.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Haste {
    #[default]
    OnBeat,
    /// So long after the last one began, since one of many small clients is held up.
    Paced(Reverse<Duration>),
    /// At once, since little would be saved by waiting.
    Quiet,
    /// At once, since a client is held up or enough has gathered.
    Urgent,
}

pub(crate) struct Staging {
    flush_bytes: usize,
    /// By place, and then in order of arrival.
    requests: RefCell<BTreeMap<(Place, u64), Request>>,
    arrivals: Cell<u64>,
    /// The place of the last request that a flush took. A user who was idle starts here, and so has saved nothing up.
    front: Cell<Place>,
    bytes: Cell<usize>,
    haste: Cell<Haste>,
    /// Whether the flusher has batches that it could not yet decide on.
    pub has_leftovers: Cell<bool>,
    /// How soon those get a flush, once they may be ready.
    pub leftovers_haste: Cell<Haste>,
    /// Wakes the flusher.
    changed: Notify,
    /// Wakes those who wait for room: one request of each user at most.
    drained: Notify,
    /// When the flush that is under way began.
    pub flushing_since: Cell<Option<Moment>>,
}

/// A batch as it is to be stored.
pub(crate) struct ValidBatch {
    pub partition: PartitionId,
    pub user: UserId,
    pub records: u32,
    /// Present if its producer is idempotent.
    pub claim: Option<Claim>,
    /// As [`LogLimits::max_record_bytes`](crate::LogLimits::max_record_bytes) counts it.
    pub largest_record_bytes: usize,
    /// Whether it breaks one of its topic's rules. It is then only looked for among the stored ones.
    pub breaks_rule: bool,
    /// Whether it follows what its producer stored in a deleted topic of the same name. Its stream may then skip to it.
    pub carries_on: bool,
    /// Where its stream ended when it was found to be no [duplicate](crate::duplicates), if it had to be. A batch from a
    /// connection that has died may yet be stored before it.
    pub compared_with: Option<StreamEnd>,
    pub route: crate::relay::Route,
    pub max_timestamp: i64,
    pub storable: Storable,
}

impl ValidBatch {
    pub fn offer(&self, max_record_bytes: usize) -> Offer {
        let is_too_large = self.largest_record_bytes > max_record_bytes;
        let refusal = if self.breaks_rule { Some(Fate::BreaksRule) } else { is_too_large.then_some(Fate::TooLarge) };
        let ValidBatch { records, claim, carries_on, compared_with, .. } = *self;
        Offer { records, claim, refusal, carries_on, compared_with }
    }
}

/// Those of one produce request's batches that were not relayed at once.
pub(crate) struct Request {
    batches: Vec<Pending>,
    cost: usize,
    _answer: Rc<Answer>,
}

/// A batch that awaits its fate. Its request is answered once it and all the others have been dropped.
pub(crate) struct Pending {
    pub batch: ValidBatch,
    /// When the flusher or the relay took it.
    pub taken_at: Moment,
    /// Keeps later batches from being [relayed](crate::relay) past it.
    pub ticket: Option<Rc<()>>,
    answer: Rc<Answer>,
    place: usize,
}

struct Answer {
    fates: RefCell<Vec<Fate>>,
    sender: Option<oneshot::Sender<Vec<Fate>>>,
    /// Its user pays until the flush is over, whether or not anybody still waits for that.
    _memory: Pinned,
}

impl Staging {
    pub fn new(flush_bytes: usize) -> Staging {
        let (requests, arrivals, front, bytes, haste, has_leftovers, changed, drained, flushing_since) =
            Default::default();
        Staging {
            flush_bytes,
            requests,
            arrivals,
            front,
            bytes,
            haste,
            has_leftovers,
            leftovers_haste: Cell::new(Haste::Urgent),
            changed,
            drained,
            flushing_since,
        }
    }

    /// Waits until the user has room, and queues `batches`, which keep `memory_bytes` in memory.
    ///
    /// `divert` sees each first, and may keep it. The answer gives the fates of all, in order.
    pub async fn push(
        &self,
        allowance: &Allowance,
        batches: Vec<ValidBatch>,
        memory_bytes: usize,
        haste: Haste,
        divert: impl FnMut(Pending) -> Option<Pending>,
    ) -> oneshot::Receiver<Vec<Fate>> {
        let mut place = allowance.staging_line.lock().await;
        while *place >= self.front.get().after(4 * self.flush_bytes) {
            self.drained.notified().await;
        }
        let ((sender, fates), count) = (oneshot::channel(), batches.len());
        let memory = allowance.memory.pin(memory_bytes + count * BATCH_OVERHEAD_BYTES);
        let (bytes, unknown) = (memory.bytes(), RefCell::new(vec![Fate::Unknown; count]));
        let answer = Rc::new(Answer { fates: unknown, sender: Some(sender), _memory: memory });
        let pend = |(place, batch)| Pending {
            batch,
            taken_at: Moment::default(),
            ticket: None,
            answer: answer.clone(),
            place,
        };
        let batches = Vec::from_iter((0..).zip(batches).map(pend).filter_map(divert));
        let cost = (bytes * batches.len()).checked_div(count).unwrap_or(bytes);
        if cost == 0 {
            return fates;
        }
        let request = Request { batches, cost, _answer: answer };
        let was_empty = self.bytes.replace(self.bytes.get() + request.cost()) == 0;
        *place = self.front.get().max(*place).after(request.cost());
        self.requests.borrow_mut().insert((*place, self.arrivals.replace(self.arrivals.get() + 1)), request);
        let haste = if self.bytes.get() >= self.flush_bytes { Haste::Urgent } else { haste.max(self.haste.get()) };
        if self.haste.replace(haste) != haste || was_empty || self.is_full() {
            self.changed.notify_waiters();
        }
        fates
    }

    /// Starts a flush, if the flusher has leftovers. They may now be ready.
    pub fn wake_for_leftovers(&self) {
        if self.has_leftovers.get() {
            self.haste.update(|haste| haste.max(self.leftovers_haste.get()));
            self.changed.notify_waiters();
        }
    }

    /// Has what is staged flushed with at least this `haste`.
    pub fn hasten(&self, haste: Haste) {
        if !self.is_empty() && haste > self.haste.get() {
            self.haste.set(haste);
            self.changed.notify_waiters();
        }
    }

    /// Whether it has all that one flush takes.
    fn is_full(&self) -> bool {
        self.bytes.get() >= 2 * self.flush_bytes
    }

    pub async fn wait_until_full(&self) {
        while !self.is_full() {
            self.changed.notified().await;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.get() == 0
    }

    /// Whether a flush is due before its time, although fewer than `bytes` wait. Then a client is held up.
    pub fn is_urgent_below(&self, bytes: usize) -> bool {
        self.haste.get() == Haste::Urgent && self.bytes.get() < bytes
    }

    pub async fn wait_for_any(&self) {
        while self.is_empty() && self.haste.get() == Haste::OnBeat {
            self.changed.notified().await;
        }
    }

    /// Waits until a flush is due before its beat. The last one `began` then.
    pub async fn wait_for_haste(&self, host: &Host, began: Moment) {
        loop {
            match self.haste.get() {
                Haste::OnBeat => self.changed.notified().await,
                Haste::Paced(Reverse(gap)) if host.now() < began + gap => {
                    _ = host.timeout(began + gap - host.now(), self.changed.notified()).await
                }
                _ => return,
            }
        }
    }

    /// The first requests, up to about twice the size that starts a flush.
    pub fn take(&self) -> Vec<Request> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < 2 * self.flush_bytes
            && let Some(((place, _), request)) = self.requests.borrow_mut().pop_first()
        {
            self.front.set(place);
            bytes += request.cost();
            taken.push(request);
        }
        self.bytes.set(self.bytes.get() - bytes);
        self.haste.set(if self.is_empty() { Haste::OnBeat } else { Haste::Urgent });
        self.drained.notify_waiters();
        taken
    }
}

impl Place {
    fn after(self, bytes: usize) -> Place {
        Place(self.0 + bytes as u64)
    }
}

impl Request {
    fn cost(&self) -> usize {
        self.cost
    }

    pub fn into_pending(self, taken_at: Moment) -> impl Iterator<Item = Pending> {
        self.batches.into_iter().map(move |pending| Pending { taken_at, ..pending })
    }
}

impl Pending {
    pub fn settle(self, fate: Fate) {
        self.answer.fates.borrow_mut()[self.place] = fate;
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        // The client may have gone. Its retry will be recognised.
        _ = self.sender.take().map(|sender| sender.send(self.fates.take()));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use weir_runtime::Host;
    use weir_simulator::check_seeds;

    use super::*;

    #[test]
    fn all_of_a_users_small_requests_share_the_next_flush_beside_anothers_large_ones() {
        check_seeds(0..1, async |simulation| {
            let (host, staging) = (simulation.host(), Staging::new(4 << 20));
            let [hog, other] = ["hog", "other"].map(|name| Allowance::for_user(&host, name, 0));
            let requests = [vec![(&hog, 30 << 20); 4], vec![(&other, 400); 200]].concat();
            let flushes = flush_all(&host, &staging, &requests).await;
            assert_eq!(Vec::from_iter(flushes.iter().map(Vec::len)), [201, 1, 1, 1]);
        });
    }

    #[test]
    fn busy_users_get_equal_bytes_whatever_the_size_of_their_requests() {
        for (large, small) in [(30_000, 400), (4_000, 3_000), (1_000, 10)] {
            check_seeds(0..1, async move |simulation| {
                let (host, staging) = (simulation.host(), Staging::new(4_000));
                let [one, other] = ["one", "other"].map(|name| Allowance::for_user(&host, name, 0));
                let requests = [vec![(&one, large); 300_000 / large], vec![(&other, small); 300_000 / small]].concat();
                let mut lead = 0;
                for cost in flush_all(&host, &staging, &requests).await.iter().flatten().map(Request::cost) {
                    lead += if cost == large { cost as isize } else { -(cost as isize) };
                    assert!(lead.unsigned_abs() <= large + small, "one is {lead} bytes ahead");
                }
            });
        }
    }

    /// Pushes all `requests` at once, and gives what each flush takes.
    async fn flush_all(host: &Host, staging: &Staging, requests: &[(&Allowance, usize)]) -> Vec<Vec<Request>> {
        let pushes =
            join_all(requests.iter().map(|&(user, bytes)| staging.push(user, Vec::new(), bytes, Haste::OnBeat, Some)));
        let flushes = async {
            let mut flushes = Vec::new();
            while flushes.iter().map(Vec::len).sum::<usize>() < requests.len() {
                host.sleep(Duration::from_millis(100)).await;
                flushes.push(staging.take());
            }
            flushes
        };
        futures::join!(pushes, flushes).1
    }

    #[test]
    fn no_user_waits_for_anothers_room_and_each_pays_until_the_flush_is_over() {
        check_seeds(0..1, async |simulation| {
            let (host, staging) = (simulation.host(), Staging::new(10));
            let [hog, other] = ["hog", "other"].map(|name| Allowance::for_user(&host, name, 0));
            let requests = [(&hog, 100), (&hog, 101), (&hog, 102), (&hog, 103), (&other, 50)];
            let pushes =
                join_all(requests.map(|(user, bytes)| staging.push(user, Vec::new(), bytes, Haste::OnBeat, Some)));
            let flushes = async {
                let mut taken = Vec::new();
                while taken.len() < requests.len() {
                    staging.wait_for_any().await;
                    taken.extend(staging.take());
                }
                taken
            };
            let (_, taken) = futures::join!(pushes, flushes);
            assert_eq!(Vec::from_iter(taken.iter().map(Request::cost)), [50, 100, 101, 102, 103]);
            assert!(!hog.memory.is_empty());
            drop(taken);
            assert!(hog.memory.is_empty());
        });
    }
}
