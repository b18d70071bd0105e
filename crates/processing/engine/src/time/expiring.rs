use std::cell::{Ref, RefMut};

use weir_runtime::faults::planted;
use weir_state::Key;

use super::FURTHEST;
use super::schedule::{Schedule, Slot, schedule};
use crate::dataflow::Alarm;
use crate::{Current, Data, Operator, Output, Setup};

/// When a value is due whose time had passed before it was written. It counts until the next barrier takes it away.
const AT_ONCE: i64 = i64::MIN;

/// One value for each key, which is forgotten when event time has passed it by.
///
/// A value goes at the first barrier whose watermark has reached its time, after the operator's timers have fired.
/// Until then it is still there, also for a record with a later time. Its room is given back a little later,
/// together with that of many others, and no result depends on when.
///
/// ```
/// # use weir_engine::{Current, Expiring, Interrupt, Keyed, Operator, Output, Timed};
/// /// Drops a payment whose id has been seen within a day.
/// struct Deduplicate(Expiring<String, bool>);
///
/// impl Operator for Deduplicate {
///     type Key = String;
///     type Input = (i64, u64);
///     type Output = u64;
///
///     fn process(&mut self, id: Current<String>, paid: &(i64, u64), out: &mut Output<Self>) -> Result<(), Interrupt> {
///         let &(time, cents) = paid;
///         if !std::mem::replace(&mut *self.0.get_mut(id, time + 86_400_000), true) {
///             out.emit(id, cents);
///         }
///         Ok(())
///     }
/// }
///
/// fn once_each(payments: Timed<(String, u64)>) -> Keyed<String, u64> {
///     payments.key_by(|payment| payment).process("once", |setup| Deduplicate(setup.expiring_state("seen")))
/// }
/// ```
pub struct Expiring<K, V>(Schedule<K, Kept<V>>);

/// Until when a value is kept, and the value.
type Kept<V> = (Option<i64>, V);

impl<O: Operator> Setup<O> {
    /// One value for each key, which is forgotten at an event time.
    pub fn expiring_state<V: Data + Default>(&mut self, name: &str) -> Expiring<O::Key, V> {
        self.pipeline.require_watermarks(&self.operator);
        let schedule = schedule(self, name);
        self.alarms.push(Box::new(Expiring(schedule.clone())));
        Expiring(schedule)
    }
}

impl<K: Key, V: Data + Default> Expiring<K, V> {
    /// The value of `key`, if it has one.
    #[inline]
    pub fn get(&self, key: Current<'_, K>) -> Option<Ref<'_, V>> {
        let watermark = self.0.context.clock.watermark();
        let slot = Ref::filter_map(self.0.table.borrow(), |table| table.get_in_turn(&key, key.turn)).ok()?;
        counts(&slot, watermark).then(|| Ref::map(slot, |slot| &slot.value.1))
    }

    /// The value of `key`, to change, which is now kept at least `until` then. A key without one gets the default.
    #[inline]
    pub fn get_mut(&mut self, key: Current<'_, K>, until: i64) -> RefMut<'_, V> {
        self.0.context.note_effect();
        let watermark = self.0.context.clock.watermark();
        RefMut::map(self.0.table.borrow_mut(), |table| {
            let slot = table.entry_in_turn(&key, key.turn).into_mut();
            if slot.value.0.is_some() && !counts(slot, watermark) {
                *slot = Slot::default();
            }
            if slot.value.0 < Some(until) {
                (slot.value.0, slot.due) = (Some(until), clearing_time(until, watermark));
            }
            &mut slot.value.1
        })
    }

    /// Forgets `key` now, and returns its value.
    pub fn remove(&mut self, key: Current<'_, K>) -> Option<V> {
        self.0.context.note_effect();
        let slot = self.0.table.borrow_mut().remove(&key)?;
        counts(&slot, self.0.context.clock.watermark()).then_some(slot.value.1)
    }
}

/// It goes by the watermark that the last barrier left, so it takes only what no read would find.
impl<O: Operator, V: Data + Default> Alarm<O> for Expiring<O::Key, V> {
    fn is_due(&self, _: i64) -> bool {
        self.0.is_due(self.0.context.clock.watermark())
    }

    fn fire(&self, _: i64, helping: usize, _: &mut O, _: &mut Output<O>) -> anyhow::Result<usize> {
        let watermark = self.0.context.clock.watermark();
        // In a checkpoint of 0.1.0, a value may be due before its time.
        let stays = |_: &O::Key, slot: &mut Slot<Kept<V>>| {
            let until = slot.value.0.filter(|&until| until > watermark);
            until.map(|until| slot.due = clearing_time(until, watermark)).is_some()
        };
        Ok((0..helping).take_while(|_| self.0.visit_due(watermark, stays)).count())
    }
}

#[inline]
fn counts<V>(slot: &Slot<Kept<V>>, watermark: i64) -> bool {
    slot.value.0 > Some(watermark) || slot.due == AT_ONCE || planted("value-counts-until-it-is-cleared")
}

/// Rounds `until` up, by at most an eighth of the time that is left. So a page is read and rewritten about a dozen times
/// in its values' lives to clear them out, and not at every barrier.
#[inline]
fn clearing_time(until: i64, watermark: i64) -> i64 {
    if until <= watermark {
        return AT_ONCE;
    }
    let left = if watermark > -FURTHEST { until.saturating_sub(watermark) } else { 0 };
    until | ((1 << (left / 8).max(1).ilog2()) - 1)
}
