use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_state::Key;

use super::panes::Sliding;
use super::sessions::{Session, Sessions};
use super::{Timed, milliseconds, schedule};
use crate::Data;

/// A way to cut event time into [`Window`]s. Those of fixed size are counted from 1970.
///
/// ```
/// # use std::time::Duration;
/// # use weir_engine::Windows;
/// let minute = Duration::from_secs(60);
/// let hours = Windows::tumbling(60 * minute);
/// let last_hour_each_minute = Windows::sliding(60 * minute, minute);
/// let visits = Windows::sessions(30 * minute);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Windows(Shape);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    Sliding { size: i64, slide: i64 },
    Sessions { gap: i64 },
}

/// A stretch of event time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Data)]
pub struct Window {
    /// The first moment in it.
    pub start: i64,
    /// The first moment after it.
    pub end: i64,
}

impl Windows {
    /// One after the other, so that each record is in one.
    pub fn tumbling(size: Duration) -> Windows {
        Windows::sliding(size, size)
    }

    /// One begins every `slide`, and they overlap. A record costs the same however many it is in.
    ///
    /// # Panics
    /// If `slide` is longer than `size`, which would leave records in no window.
    pub fn sliding(size: Duration, slide: Duration) -> Windows {
        assert!(slide <= size, "windows of {size:?} that slide by {slide:?} leave records out; slide by less");
        Windows(Shape::Sliding { size: length(size), slide: length(slide) })
    }

    /// Each key's runs of records that are less than `gap` apart. One ends `gap` after its last record.
    pub fn sessions(gap: Duration) -> Windows {
        Windows(Shape::Sessions { gap: length(gap) })
    }
}

fn length(duration: Duration) -> i64 {
    let is_whole = !duration.is_zero() && duration.subsec_nanos().is_multiple_of(1_000_000);
    assert!(is_whole, "a window cannot measure {duration:?}; use whole milliseconds, and at least one");
    milliseconds(duration)
}

impl<T: 'static> Timed<T> {
    /// Splits each record into a key and a value, and `merge`s each key's values in each window.
    ///
    /// A window that has any records gives one result, when the watermark reaches its end. The result's time is the
    /// window's last millisecond, so it can go into another window. Values are merged in any order and grouping, some
    /// before they leave the worker that read them, so the result must not depend on that.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use weir_engine::{Timed, Window, Windows};
    /// /// Every two seconds, the most bids that one auction has had in the last ten.
    /// fn most_bids(auctions_bid_on: Timed<u64>) -> Timed<(i64, Window, u64)> {
    ///     let (size, slide) = (Duration::from_secs(10), Duration::from_secs(2));
    ///     auctions_bid_on
    ///         .window("bids", Windows::sliding(size, slide), |auction| (auction, 1), |sum, more| *sum += more)
    ///         .window(
    ///             "most",
    ///             Windows::tumbling(slide),
    ///             |(_auction, window, bids)| (window.end, bids),
    ///             |most: &mut u64, bids| *most = bids.max(*most),
    ///         )
    /// }
    /// ```
    pub fn window<K: Key, A: Data + Clone>(
        self,
        name: &str,
        windows: Windows,
        split: impl FnMut(T) -> (K, A) + 'static,
        merge: impl Fn(&mut A, A) + 'static,
    ) -> Timed<(K, Window, A)> {
        match windows.0 {
            Shape::Sliding { size, slide } => self.slide(name, Sliding::new(size, slide, Rc::new(merge)), split),
            Shape::Sessions { gap } => self.gather(name, Sessions::new(gap, Rc::new(merge)), split),
        }
    }

    /// A pair is placed by its first part, so all of a key's panes go to the key's own worker.
    fn slide<K: Key, A: Data + Clone>(
        self,
        name: &str,
        rule: Sliding<A, impl Fn(&mut A, A) + 'static>,
        mut split: impl FnMut(T) -> (K, A) + 'static,
    ) -> Timed<(K, Window, A)> {
        let (mut panes, merge) = (Panes::new(rule.pane()), rule.merge.clone());
        let by_pane = move |(time, record)| {
            let (key, value) = split(record);
            ((key, panes.start_of(time)), value)
        };
        let keyed = self.0.combine_by(by_pane, move |sum, more| merge(sum, more));
        schedule::apply(keyed, (name, &rule.shape()), |((key, pane), value)| (key, (pane, value)), rule, keyed_result)
    }

    /// Records in one pane as long as the gap are sure to be in one session.
    fn gather<K: Key, A: Data>(
        self,
        name: &str,
        rule: Sessions<A, impl Fn(&mut A, A) + 'static>,
        mut split: impl FnMut(T) -> (K, A) + 'static,
    ) -> Timed<(K, Window, A)> {
        let (mut panes, merge) = (Panes::new(rule.gap), rule.merge.clone());
        let by_pane = move |(time, record)| {
            let (key, value) = split(record);
            ((key, panes.start_of(time)), Session { first: time, last: time, value })
        };
        let keyed = self.0.combine_by(by_pane, move |session, other| session.absorb(other, &*merge));
        schedule::apply(keyed, (name, &rule.shape()), |((key, _), session)| (key, session), rule, keyed_result)
    }
}

fn keyed_result<K, A>(key: K, (window, value): (Window, A)) -> (K, Window, A) {
    (key, window, value)
}

/// Cuts time into equal stretches. It remembers the last, since the next record is nearly always in it too.
struct Panes {
    length: i64,
    latest: i64,
}

impl Panes {
    fn new(length: i64) -> Panes {
        Panes { length, latest: 0 }
    }

    #[inline]
    fn start_of(&mut self, time: i64) -> i64 {
        if !(0..self.length).contains(&(time - self.latest)) {
            self.latest = time - time.rem_euclid(self.length);
        }
        self.latest
    }
}
