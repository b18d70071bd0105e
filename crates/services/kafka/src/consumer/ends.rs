//! Where the partitions end, and for how long that is believed.

use std::cell::{Cell, RefCell, RefMut};
use std::time::Duration;

use weir_runtime::{Host, Moment, faults::planted};

use super::outages::Outages;
use crate::LeaderEpoch;
use crate::leaders::WITNESS_PATIENCE;

/// How often the leader of a quiet partition is confirmed.
pub(super) const CONFIRMATION_PERIOD: Duration = Duration::from_secs(2);

/// A silent broker may have more by now, and so may the successor of one that still answers.
pub(super) struct Ends {
    host: Host,
    trusted_for: Duration,
    partitions: Vec<Known>,
    /// How many responses the consumer has taken.
    pub taken: Cell<usize>,
    /// Until then it is in no hurry to hear that they have moved.
    pub gathers_until: Cell<Moment>,
}

/// What a leader said of one partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct End {
    /// Not the stable offset: records that an open transaction holds back are on their way.
    pub offset: i64,
    /// The leader's. One without an epoch has confirmed its lead by itself.
    pub epoch: Option<LeaderEpoch>,
}

/// Each moment is when the question was asked, since its answer may have waited for a busy reader.
#[derive(Clone, Default)]
struct Known {
    heard: Cell<Option<(End, Moment)>>,
    /// When its leader last answered, and how many responses the consumer had taken by then.
    came: Cell<Option<(Moment, usize)>>,
    /// Whether that answer had more than the one before it. Only a leader has news.
    has_grown: Cell<bool>,
    confirmed: Cell<Option<(End, Moment)>>,
    /// Whether its leader could not be confirmed. Only an answer ends that, so that there is news to wake a reader with.
    is_doubted: Cell<bool>,
    /// Whether its leader has said that it cannot reach the next records' bucket. Its other answers then count for nothing.
    lacks_bucket: Cell<bool>,
    outages: RefCell<Outages>,
}

impl Ends {
    pub fn new(host: &Host, partitions: usize, trusted_for: Duration) -> Ends {
        let (taken, gathers_until) = Default::default();
        Ends { host: host.clone(), trusted_for, partitions: vec![Known::default(); partitions], taken, gathers_until }
    }

    pub fn hear(&self, index: usize, end: End, asked_at: Moment) {
        let known = &self.partitions[index];
        known.lacks_bucket.set(false);
        self.note_answer(index);
        let before = known.heard.replace(Some((end, asked_at)));
        known.has_grown.set(before.is_some_and(|(before, _)| before.epoch == end.epoch && before.offset < end.offset));
        if before.is_none_or(|(before, _)| before != end) || known.confirmed.get().is_some() {
            known.is_doubted.set(false);
        }
    }

    /// Notes that a partition's leader answers, if only to a greeting. Its fetches may then just be slow.
    pub fn note_answer(&self, index: usize) {
        if !self.partitions[index].lacks_bucket.get() {
            self.partitions[index].came.set(Some((self.host.now(), self.taken.get())));
        }
    }

    /// Notes that a partition's leader cannot get at its records. If it `lacks_bucket`, another broker may.
    pub fn note_storage_error(&self, index: usize, lacks_bucket: bool) {
        self.partitions[index].lacks_bucket.set(lacks_bucket && !planted("storage-error-counts-as-an-answer"));
    }

    /// What was last heard of each partition, however long ago.
    pub fn last_heard(&self) -> Vec<Option<End>> {
        self.partitions.iter().map(|known| Some(known.heard.get()?.0)).collect()
    }

    /// Notes which leader was confirmed, if any, after `end` had been heard.
    pub fn confirm(&self, index: usize, end: End, leader: Option<LeaderEpoch>, asked_at: Moment) {
        let (known, is_confirmed) = (&self.partitions[index], leader == end.epoch);
        known.confirmed.set(is_confirmed.then_some((end, asked_at)));
        known.is_doubted.update(|is_doubted| is_doubted || !is_confirmed);
    }

    /// Where a partition ends, if a broker that is known to lead has just now said so.
    pub fn certain(&self, index: usize) -> Option<i64> {
        let (known, now) = (&self.partitions[index], self.host.now());
        let end = self.recent(known)?;
        let is_confirmed = |(it, at)| it == end && now - at <= CONFIRMATION_PERIOD + 2 * WITNESS_PATIENCE;
        let leads = end.epoch.is_none() || known.has_grown.get() || known.confirmed.get().is_some_and(is_confirmed);
        leads.then_some(end.offset)
    }

    /// Whether a partition's broker is silent, or may have been replaced.
    pub fn is_in_doubt(&self, index: usize) -> bool {
        let known = &self.partitions[index];
        self.recent(known).is_none() || known.is_doubted.get()
    }

    /// Whether a partition's broker is silent, and is not just waiting for its turn with a consumer that `is_behind`.
    pub fn is_unanswered(&self, index: usize, is_behind: bool) -> bool {
        let (at, taken) = self.partitions[index].came.get().unzip();
        let has_missed_turn = self.taken.get() - taken.unwrap_or(0) > self.partitions.len() + 2;
        at.is_none_or(|at| self.host.now() - at > 2 * self.trusted_for) && (!is_behind || has_missed_turn)
    }

    pub fn outages(&self, index: usize) -> RefMut<'_, Outages> {
        self.partitions[index].outages.borrow_mut()
    }

    pub fn writable_for(&self, index: usize) -> Duration {
        self.outages(index).time_without(self.host.now())
    }

    fn recent(&self, known: &Known) -> Option<End> {
        known.heard.get().filter(|&(_, at)| self.host.now() - at <= self.trusted_for).map(|(end, _)| end)
    }
}
