//! Dropping records whose ids have been seen.
//!
//! Whether a record is a repeat is decided when it comes, from its own append time and those of the records that were kept.
//! Ids lie whole in sorted files, whose filters answer for nearly all new ones. An id counts as forgotten from a barrier on,
//! whenever a merge gives its room back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_runtime::faults::planted;
use weir_state::{ArchiveKind, Key, try_decode};

use super::{Timed, milliseconds};
use crate::report::Counts;
use crate::{Archive, Current, Data, Emitter, Interrupt, Keyed, Operator, Output, SideOutput, Stream};

const NEVER: i64 = i64::MAX;
/// Among an id's times, stands for all before the last. The new log may have taken a repeat long before the import.
const EVER_SINCE: i64 = i64::MIN;
/// An id is kept for this much longer than its horizon. A batch gets its append time before it is stored, so it can
/// appear after others that have later ones.
const SLACK_MS: i64 = 600_000;

impl<K: Key, V: Data> Keyed<K, V> {
    /// Drops each value whose key has had the same `id` within the `horizon` before. The first counts, and the order of a
    /// key's values stays as it is. A value without an id always passes.
    ///
    /// Ids are compared whole. The horizon begins when the log appended the value that was kept, so the result is the
    /// same however late the job reads the records, whatever their timestamps, and whatever crashes. With a source
    /// that has no [append times](crate::Reader::poll_appended), ids are kept for ever. With Apache Kafka they are kept
    /// for at least the horizon, [by the job's own time](crate::Source::is_timed_by_reading).
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use weir_engine::*;
    /// /// Each payment is an account, an id and a number of cents.
    /// fn once_each(payments: Stream<(i64, String, i64)>) -> Keyed<i64, i64> {
    ///     payments
    ///         .key_by(|(account, id, cents)| (account, (id, cents)))
    ///         .dedup_by(|(id, _)| Some(id.clone()), Duration::from_secs(7 * 86_400))
    ///         .map_values(|(_, cents)| cents)
    /// }
    /// ```
    ///
    /// # Panics
    /// Unless it comes straight after the first `key_by`. Or if the same source has another `dedup_by`: checkpoints know
    /// it by its source's name.
    pub fn dedup_by<I: Key>(self, id: impl FnMut(&V) -> Option<I> + 'static, horizon: Duration) -> Keyed<K, V> {
        let (stamped, origin) = self.with_append_times();
        stamped.dedup_stamped(origin, id, move |_| horizon, None)
    }
}

impl<K: Key, V: 'static> Stream<(K, (Option<i64>, V))> {
    /// Like [`Keyed::dedup_by`], for records of `source` that have their append times, and are on their keys' workers.
    /// What it drops goes to `repeats`. Each record has its own `horizon`, and that of none is the longest.
    #[doc(hidden)]
    pub fn dedup_in_place<I: Key>(
        self,
        source: &str,
        id: impl FnMut(&V) -> Option<I> + 'static,
        horizon: impl Fn(Option<&V>) -> Duration + Clone + 'static,
        repeats: &SideOutput<V>,
    ) -> Stream<(K, V)> {
        Keyed::in_place(self).dedup_stamped(source.into(), id, horizon, Some(repeats)).into_stream()
    }
}

impl<K: Key, V: 'static> Keyed<K, (Option<i64>, V)> {
    fn dedup_stamped<I: Key>(
        self,
        origin: Rc<str>,
        mut id: impl FnMut(&V) -> Option<I> + 'static,
        horizon: impl Fn(Option<&V>) -> Duration + Clone + 'static,
        dropped: Option<&SideOutput<V>>,
    ) -> Keyed<K, V> {
        let longest = horizon.clone();
        let sighted = self.map_values(move |(appended_ms, value)| Sighting {
            id: id(&value),
            appended_ms: appended_ms.unwrap_or(NEVER),
            horizon_ms: milliseconds(horizon(Some(&value))),
            value: Cell::new(Some(value)),
        });
        sighted.process(&format!("dedup_by after {origin}"), |setup| {
            let is_timed_by_reading = setup.pipeline.want_append_times();
            let kind = ArchiveKind::Expiring(|mut kept| try_decode(&mut kept).expect("`Kept` begins with `last`"));
            let (ids, horizon) = (Archive::new(setup, "ids", kind, None), Box::new(move || longest(None)));
            let (context, upstream) = (ids.cold.context.clone(), setup.pipeline.upstream_of_newest());
            let wall_clock_ms = context.environment.host.wall_clock_ms();
            ids.cold.on_import(move |kept: &mut Kept| {
                let times = context.imported_at_ms.borrow();
                match upstream.iter().filter_map(|source| times.get(source)).max() {
                    // Another cluster's times mean nothing here.
                    Some(&now_ms) => *kept = Kept { last: now_ms, all: vec![EVER_SINCE, now_ms] },
                    None => kept.renew(wall_clock_ms),
                }
            });
            let repeats = setup.pipeline.dataflow().outline.chart.counter("repeats");
            let dropped = dropped.map(|dropped| setup.emitter(dropped));
            Dedup { ids, horizon, is_timed_by_reading, repeats, origin, dropped }
        })
    }
}

impl<T: Data> Stream<T> {
    /// Like [`Keyed::dedup_by`], for ids that are unique in the whole stream.
    ///
    /// Records go to the workers that own their ids, and so lose their order: go on with [`Stream::key_by_unordered`] or
    /// [`Stream::combine_by`]. If the order matters, use [`Keyed::dedup_by`].
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use weir_engine::*;
    /// /// Each event is an id, a customer and a number of units.
    /// fn usage(events: Stream<(String, i64, u64)>) -> Keyed<i64, u64> {
    ///     events
    ///         .dedup_by(|(id, _, _)| Some(id.clone()), Duration::from_secs(35 * 86_400))
    ///         .combine_by(|(_, customer, units)| (customer, units), |sum, more| *sum += more)
    /// }
    /// ```
    ///
    /// # Panics
    /// If the records have been keyed before, or if the same source has another `dedup_by`.
    pub fn dedup_by<I: Key>(self, mut id: impl FnMut(&T) -> Option<I> + 'static, horizon: Duration) -> Stream<T> {
        let without_ids = self.follower(self.stage);
        let passing = without_ids.pipe.clone();
        let with_ids = self.then("dedup_by", move |batch, output| {
            for record in batch.drain(..) {
                match id(&record) {
                    Some(id) => output.push((id, record)),
                    None => passing.push(record),
                }
            }
        });
        let kept = with_ids.key_by_unordered(|pair| pair).dedup_by(|_| Some(0u8), horizon).into_stream();
        let origin = kept.origin.clone();
        Stream { origin, ..kept.map(|(_, record)| record).merge(without_ids) }
    }
}

impl<T: Data> Timed<T> {
    /// Like [`Stream::dedup_by`]. The horizon goes by the log's time here too, and not by the watermark.
    pub fn dedup_by<I: Key>(self, mut id: impl FnMut(&T) -> Option<I> + 'static, horizon: Duration) -> Timed<T> {
        Timed(self.0.dedup_by(move |(_, record)| id(record), horizon))
    }
}

struct Dedup<K, I, V> {
    ids: Archive<(K, I), Kept>,
    horizon: Box<dyn Fn() -> Duration>,
    /// A record may then be far older than its time, so it is a repeat for as long as its id is remembered.
    is_timed_by_reading: bool,
    repeats: Rc<RefCell<BTreeMap<String, u64>>>,
    origin: Rc<str>,
    dropped: Option<Emitter<V>>,
}

struct Sighting<I, V> {
    id: Option<I>,
    appended_ms: i64,
    horizon_ms: i64,
    /// An operator only borrows its input, in case it has to wait. This one takes the value once it need not.
    value: Cell<Option<V>>,
}

/// The records with one id that were kept. There are several only if it was used again after its horizon.
#[derive(Data)]
struct Kept {
    /// The latest of their append times. The id is forgotten once no record to come is within the horizon of this.
    last: i64,
    /// All of their append times, unless `last` is the only one.
    all: Vec<i64>,
}

impl Kept {
    /// Begins a new horizon as well, for a source that has times of its own.
    fn renew(&mut self, now_ms: i64) {
        if self.all.is_empty() {
            self.all.push(self.last);
        }
        self.all.push(now_ms);
        self.last = self.last.max(now_ms);
    }
}

impl<K: Key, I: Key, V> Dedup<K, I, V> {
    /// Notes a record with `id`, unless it is a repeat, and says whether it did.
    ///
    /// Partitions are read at their own paces, so a record may come after one that was appended long after it.
    fn keep(&mut self, id: Current<(K, I)>, time: i64, horizon_ms: i64) -> Result<bool, Interrupt> {
        let mut all = match self.ids.get(id, 0) {
            Err(_) if planted("dedup-trusts-a-hash") => return Ok(false),
            kept => kept?.map_or_else(Vec::new, |kept| if kept.all.is_empty() { vec![kept.last] } else { kept.all }),
        };
        let is_near = |other: i64| match other {
            EVER_SINCE => all.last().is_some_and(|&last| time <= last),
            _ => time.max(other) == NEVER || time.abs_diff(other) <= horizon_ms as u64,
        };
        if all.iter().any(|&other| self.is_timed_by_reading || is_near(other)) {
            return Ok(false);
        }
        let expired_ms = self.ids.cold.archive.borrow().now();
        all.retain(|&other| other > expired_ms);
        // If the source's clock has been set far back, ids are kept until it has caught up, and not forgotten at once.
        let last = all.iter().copied().fold(time.max(expired_ms + 1), i64::max);
        all.extend((last != time || !all.is_empty()).then_some(time));
        self.ids.put(id, 0, &Kept { last, all });
        Ok(true)
    }
}

impl<K: Key, I: Key, V: 'static> Operator for Dedup<K, I, V> {
    type Key = K;
    type Input = Sighting<I, V>;
    type Output = V;

    fn process(&mut self, key: Current<K>, seen: &Sighting<I, V>, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let id = seen.id.clone().map(|id| (K::clone(&key), id));
        if id.map_or(Ok(true), |id| self.keep(Current::new(&id), seen.appended_ms, seen.horizon_ms))? {
            output.emit(key, seen.value.take().expect("a record is finished once"));
        } else {
            Counts::add_label(&mut self.repeats.borrow_mut(), &self.origin, 1);
            self.dropped.iter().zip(seen.value.take()).for_each(|(dropped, value)| dropped.emit(value));
        }
        Ok(())
    }

    fn end_epoch(&mut self, _: &mut Output<Self>) -> anyhow::Result<()> {
        if let Some(reached_ms) = self.ids.cold.context.clock.reading().appended.reached_ms() {
            let horizon_ms =
                if planted("ids-expire-without-their-horizon") { 0 } else { milliseconds((self.horizon)()) };
            self.ids.cold.archive.borrow_mut().expire(reached_ms.saturating_sub(horizon_ms + SLACK_MS));
        }
        Ok(())
    }
}
