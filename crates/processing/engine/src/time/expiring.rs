use std::cell::{Ref, RefMut};
use std::rc::Rc;

use weir_catalog::Key;

use super::schedule::Schedule;
use crate::dataflow::Node;
use crate::{Current, Data, Operator, Setup};

/// One value for each key, in memory, which is forgotten when event time has passed it by.
///
/// A value goes at the first barrier whose watermark has reached its time, after the operator's timers have fired.
/// Until then it is still there, also for a record with a later time.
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
pub struct Expiring<K, V>(Rc<Schedule<K, Kept<V>>>);

/// Until when a value is kept, and the value.
type Kept<V> = (Option<i64>, V);

impl<O: Operator> Setup<O> {
    /// One value for each key, which is forgotten at an event time.
    pub fn expiring_state<V: Data + Default>(&mut self, name: &str) -> Expiring<O::Key, V> {
        self.pipeline.require_watermarks(&self.operator);
        let schedule = Schedule::new(&self.pipeline, &format!("{}/{name}", self.operator));
        self.sweepers.push(Rc::new(Expiring(schedule.clone())));
        Expiring(schedule)
    }
}

impl<K: Key, V: Data + Default> Expiring<K, V> {
    /// The value of `key`, if it has one.
    #[inline]
    pub fn get(&self, key: Current<'_, K>) -> Option<Ref<'_, V>> {
        Ref::filter_map(self.0.hot.table.borrow(), |table| Some(&table.get_in_turn(&key, key.turn)?.value.1)).ok()
    }

    /// The value of `key`, to change, which is now kept at least `until` then. A key without one gets the default.
    #[inline]
    pub fn get_mut(&mut self, key: Current<'_, K>, until: i64) -> RefMut<'_, V> {
        self.0.hot.context.note_effect();
        RefMut::map(self.0.hot.table.borrow_mut(), |table| {
            let slot = table.entry_in_turn(&key, key.turn).into_mut();
            self.0.bring_forward(&key, slot, until);
            slot.value.0 = slot.value.0.max(Some(until));
            &mut slot.value.1
        })
    }

    /// Forgets `key` now, and returns its value.
    pub fn remove(&mut self, key: Current<'_, K>) -> Option<V> {
        self.0.hot.context.note_effect();
        Some(self.0.hot.table.borrow_mut().remove(&key)?.value.1)
    }
}

impl<K: Key, V: Data + Default> Node for Expiring<K, V> {
    fn is_due(&self, watermark: i64) -> bool {
        self.0.is_due(watermark)
    }

    fn fire(&self, watermark: i64, helping: usize) -> anyhow::Result<usize> {
        Ok(self.0.fire(watermark, helping, |_, (until, _)| until.filter(|&until| until > watermark)))
    }
}
