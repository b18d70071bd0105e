//! How quickly an operator gets through records, and so how many may wait in front of a barrier.

use std::cell::Cell;
use std::time::Duration;

use weir_runtime::Moment;

/// One record in many may be slow, or the next operator. So each that is done vouches for only this many others.
const RECORDS_VOUCHED_FOR: usize = 2;
/// However little is known, so many may wait. A quiet operator then holds up no other.
const LEAST_BACKLOG: usize = 32;

/// How long recent records took.
#[derive(Default)]
pub(super) struct Speed {
    pub records: usize,
    pub took: Duration,
}

impl Speed {
    pub fn records_in(&self, time: Duration) -> usize {
        (time.div_duration_f64(self.took) * self.records.max(1) as f64).max(1.0) as usize
    }

    /// Halves the weight of the records so far.
    pub fn age(&mut self) {
        *self = Speed { records: self.records.div_ceil(2), took: self.took / 2 };
    }
}

/// A stopwatch that runs while any operator of a worker works on records, or these wait for more than their own page:
/// for other pages, for archives, or for later operators.
///
/// Their own page takes as long to read for one record as for many. If that counted, shorter queues would make each
/// record slower, which would shorten the queues again.
#[derive(Default)]
pub(crate) struct Occupation {
    operators: Cell<usize>,
    running_since: Cell<Option<Moment>>,
    elapsed: Cell<Duration>,
}

/// How many records one operator has dealt with, for its worker's [`Occupation`].
#[derive(Default)]
pub(super) struct Throughput {
    pub speed: Speed,
    is_occupied: bool,
    /// What the stopwatch last showed.
    elapsed: Duration,
}

impl Throughput {
    /// Notes whether this operator is occupied from `now` on.
    pub fn set_occupied(&mut self, worker: &Occupation, now: Moment, is_occupied: bool) {
        let was_occupied = std::mem::replace(&mut self.is_occupied, is_occupied);
        worker.operators.update(|count| count + usize::from(is_occupied) - usize::from(was_occupied));
        if let Some(since) = worker.running_since.replace((worker.operators.get() > 0).then_some(now)) {
            worker.elapsed.update(|elapsed| elapsed + (now - since));
        }
        self.speed.took += worker.elapsed.get() - std::mem::replace(&mut self.elapsed, worker.elapsed.get());
    }

    /// How many records may wait, if they are to get through in `time`.
    pub fn backlog_for(&self, time: Duration) -> usize {
        self.speed.records_in(time).min(RECORDS_VOUCHED_FOR * self.speed.records).max(LEAST_BACKLOG)
    }
}
