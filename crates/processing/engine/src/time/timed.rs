use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_state::Key;

use super::FURTHEST;
use crate::{Data, Keyed, Stream};

/// Records that each have an event time, in milliseconds since 1970, and of which none is late.
///
/// Late records are taken out once, where a stream gets its times. So no window or join has to drop any.
///
/// ```
/// # use std::time::Duration;
/// # use weir_engine::{Timed, Window, Windows};
/// fn errors_each_minute(lines: Timed<(String, u16)>) -> Timed<(String, Window, u64)> {
///     let minutes = Windows::tumbling(Duration::from_secs(60));
///     let errors = lines.filter(|(_, status)| *status >= 500);
///     errors.window("errors", minutes, |(page, _)| (page, 1), |sum, more| *sum += more)
/// }
/// ```
#[must_use = "a stream that leads nowhere is thrown away"]
pub struct Timed<T>(pub(super) Stream<(i64, T)>);

impl<T: 'static> Timed<T> {
    /// Turns each record into another with the same time.
    pub fn map<U: 'static>(self, mut change: impl FnMut(T) -> U + 'static) -> Timed<U> {
        Timed(self.0.map(move |(time, record)| (time, change(record))))
    }

    /// Keeps the records that `is_kept` likes.
    pub fn filter(self, mut is_kept: impl FnMut(&T) -> bool + 'static) -> Timed<T> {
        Timed(self.0.filter(move |(_, record)| is_kept(record)))
    }

    /// Turns each record into any number of others with the same time.
    pub fn flat_map<I: IntoIterator<Item: 'static>>(self, mut expand: impl FnMut(T) -> I + 'static) -> Timed<I::Item> {
        Timed(self.0.flat_map(move |(time, record)| expand(record).into_iter().map(move |part| (time, part))))
    }

    /// The records of both streams, in no particular order between the two.
    pub fn merge(self, other: Timed<T>) -> Timed<T> {
        Timed(self.0.merge(other.0))
    }

    /// Two streams that each have every record.
    pub fn tee(self) -> (Timed<T>, Timed<T>)
    where
        T: Clone,
    {
        let (original, copy) = self.0.tee();
        (Timed(original), Timed(copy))
    }

    /// Like [`Stream::key_by`], with each value's time beside it, for an operator with [`Timers`](super::Timers).
    pub fn key_by<K: Key, V: Data>(self, split: impl FnMut(T) -> (K, V) + 'static) -> Keyed<K, (i64, V)> {
        self.0.key_by(keeping_time(split))
    }

    /// Like [`Stream::key_by_unordered`], with each value's time beside it.
    pub fn key_by_unordered<K: Key, V: Data>(self, split: impl FnMut(T) -> (K, V) + 'static) -> Keyed<K, (i64, V)> {
        self.0.key_by_unordered(keeping_time(split))
    }

    /// The pairs of time and record, as a plain stream.
    pub fn into_stream(self) -> Stream<(i64, T)> {
        self.0
    }
}

fn keeping_time<T, K, V>(mut split: impl FnMut(T) -> (K, V)) -> impl FnMut((i64, T)) -> (K, (i64, V)) {
    move |(time, record)| {
        let (key, value) = split(record);
        (key, (time, value))
    }
}

impl<T: 'static> Stream<T> {
    /// Gives each record a time, so that an operator's output can go into a window. The second stream is the late ones.
    ///
    /// These times do not move the watermark. What a timer emits with its own time is not late, unless the timer was.
    ///
    /// ```
    /// # use weir_engine::{Destination, Stream, Timed};
    /// struct Sale { closed_at: i64, price: u64 }
    ///
    /// fn prices(sales: Stream<Sale>, late_sales: impl Destination<Sale>) -> Timed<u64> {
    ///     let (sales, late) = sales.timed(|sale| sale.closed_at);
    ///     late.write_to(late_sales);
    ///     sales.map(|sale| sale.price)
    /// }
    /// ```
    ///
    /// # Panics
    /// If the late records lead nowhere.
    pub fn timed(self, mut time_of: impl FnMut(&T) -> i64 + 'static) -> (Timed<T>, Stream<T>) {
        self.pipeline.require_watermarks(&self.origin);
        let late = self.follower(self.stage).required("late records");
        let (context, stage, diverted) = (self.pipeline.context().clone(), self.stage, late.pipe.clone());
        let successors = Rc::<RefCell<BTreeSet<String>>>::default();
        let watcher = successors.clone();
        let in_time = self.then("timed", move |batch, output| {
            let watermark = context.clock.watermark_after(stage, &successors.borrow());
            for record in batch.drain(..) {
                match time_of(&record) {
                    time if time < watermark => diverted.push(record),
                    time => output.push((time.min(FURTHEST), record)),
                }
            }
        });
        in_time.pipe.trace.list_successors(watcher);
        (Timed(in_time), late)
    }
}
