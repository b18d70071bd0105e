//! Dropping records whose ids have been seen.
//!
//! Whether a record is a repeat is decided when it comes, from its own append time and those of the records that were kept.
//! Forgetting ids only gives memory back, so no result depends on when that happens.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::Key;

use super::schedule::{NEVER, Schedule};
use super::{Timed, milliseconds};
use crate::dataflow::{Context, Node};
use crate::report::Counts;
use crate::{Data, Keyed, Stream};

/// An id is kept for this much longer than its horizon. A batch gets its append time before it is stored, so it can
/// appear after others that have later ones.
const SLACK_MS: i64 = 600_000;

impl<K: Key, V: Data> Keyed<K, V> {
    /// Drops each value whose key has had the same `id` within the `horizon` before. The first counts, and the order of a
    /// key's values stays as it is. A value without an id always passes.
    ///
    /// Ids are compared whole. The horizon begins when the log appended the value that was kept, so the result is the
    /// same however late the job reads the records, whatever their timestamps, and whatever crashes. With a source
    /// that has no [append times](crate::Reader::appended), ids are kept for ever.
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
    pub fn dedup_by<I: Key>(self, mut id: impl FnMut(&V) -> Option<I> + 'static, horizon: Duration) -> Keyed<K, V> {
        let (stamped, origin) = self.with_append_times();
        let (name, input) = stamped.lead_to(&format!("dedup_by after {origin}"));
        let (pipeline, horizon_ms) = (input.pipeline.clone(), milliseconds(horizon));
        pipeline.want_append_times();
        let (ids, context) = (Schedule::new(&pipeline, &format!("{name}/ids")), pipeline.context().clone());
        let seen = Rc::new(Seen::<(K, I)> { ids, horizon_ms, expired_ms: Cell::new(i64::MIN), context });
        let next = Stream { origin: name.clone(), ..input.follower(input.stage) };
        pipeline.add_node(name.clone(), next.stage, seen.clone());

        let output = next.pipe.clone();
        let counter = pipeline.dataflow().outline.chart.counter("repeats");
        input.attach(name, move |batch| {
            let mut repeats = 0;
            output.extend(batch.drain(..).filter_map(|(key, (appended_ms, value))| {
                let Some(id) = id(&value) else { return Some((key, value)) };
                let key_and_id = (key, id);
                let is_kept = seen.keep(&key_and_id, appended_ms);
                repeats += u64::from(!is_kept);
                is_kept.then_some((key_and_id.0, value))
            }));
            if repeats > 0 {
                Counts::add_label(&mut counter.borrow_mut(), &origin, repeats);
            }
            Ok(())
        });
        Keyed::in_place(next)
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

/// The ids that have been seen. Each is due at the latest append time of its records that were kept, and holds the others.
/// There are others only if it was used again after its horizon.
struct Seen<K> {
    ids: Rc<Schedule<K, Option<Box<[i64]>>>>,
    horizon_ms: i64,
    /// No record to come is within the horizon of this time, or of an earlier one.
    expired_ms: Cell<i64>,
    context: Rc<Context>,
}

impl<K: Key> Seen<K> {
    /// Notes a record with `id`, unless it is a repeat, and says whether it did.
    ///
    /// Partitions are read at their own paces, so a record may come after one that was appended long after it.
    fn keep(&self, id: &K, appended_ms: Option<i64>) -> bool {
        let (mut table, time) = (self.ids.hot.table.borrow_mut(), appended_ms.unwrap_or(NEVER));
        let slot = table.entry(id);
        let kept = slot.value.iter().flat_map(|others| others.iter().copied().chain([slot.due]));
        let is_near = |other: i64| time.max(other) == NEVER || time.abs_diff(other) <= self.horizon_ms as u64;
        if kept.clone().any(is_near) {
            return false;
        }
        let latest = kept.clone().fold(time, i64::max);
        let others = kept.chain([time]).filter(|&other| self.expired_ms.get() < other && other < latest).collect();
        let slot = slot.into_mut();
        (slot.value, slot.due) = (Some(others), NEVER);
        self.ids.bring_forward(id, slot, latest);
        true
    }
}

impl<K: Key> Node for Seen<K> {
    fn end_epoch(&self) -> anyhow::Result<()> {
        if let Some(reached_ms) = self.context.clock.reading().appended.reached_ms() {
            self.expired_ms.set(reached_ms.saturating_sub(self.horizon_ms + SLACK_MS));
            self.ids.fire(self.expired_ms.get(), usize::MAX, |_, _| None);
        }
        Ok(())
    }
}
