use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use weir_catalog::Key;

use crate::dataflow::{Hot, Indexed, Saved};
use crate::{Current, Operator, Setup};

/// Calls [`Operator::on_timer`] for a key when the watermark reaches a time, exactly once, whatever crashes.
///
/// Timers fire at a barrier, in order of time, after all of the epoch's records. Some of those may have later times
/// than the timer, so an operator that cares must compare them.
///
/// ```
/// # use weir_engine::{Current, Interrupt, Keyed, Operator, Output, State, Timed, Timers};
/// /// Reports the time of a device's last sign of life, once the watermark is a minute past it.
/// struct Watchdog {
///     last_seen: State<u64, i64>,
///     timers: Timers<u64>,
/// }
///
/// impl Operator for Watchdog {
///     type Key = u64;
///     type Input = (i64, ());
///     type Output = i64;
///
///     fn process(&mut self, device: Current<u64>, input: &(i64, ()), _: &mut Output<Self>) -> Result<(), Interrupt> {
///         let mut last_seen = self.last_seen.get_mut(device);
///         self.timers.cancel(device, *last_seen + 60_000);
///         *last_seen = input.0.max(*last_seen);
///         self.timers.set(device, *last_seen + 60_000);
///         Ok(())
///     }
///
///     fn on_timer(&mut self, device: Current<u64>, time: i64, output: &mut Output<Self>) -> anyhow::Result<()> {
///         self.last_seen.remove(device);
///         output.emit(device, time - 60_000);
///         Ok(())
///     }
/// }
///
/// fn silent(devices_seen: Timed<u64>) -> Keyed<u64, i64> {
///     (devices_seen.key_by(|device| (device, ())))
///         .process("watchdog", |setup| Watchdog { last_seen: setup.state("last seen"), timers: setup.timers() })
/// }
/// ```
pub struct Timers<K>(Rc<PendingTimers<K>>);

/// One operator's timers that have not fired.
pub(crate) struct PendingTimers<K> {
    /// A pair is placed by its first part, so a timer follows its key to another worker.
    saved: Hot<(K, i64), ()>,
    in_order: RefCell<BTreeSet<(i64, K)>>,
    /// The time of the timer whose code is running.
    firing: Cell<Option<i64>>,
}

impl<O: Operator> Setup<O> {
    /// The operator's timers.
    pub fn timers(&mut self) -> Timers<O::Key> {
        let pending = self.timers.get_or_insert_with(|| {
            self.pipeline.require_watermarks(&self.operator);
            let (in_order, firing) = Default::default();
            let pending = Rc::new(PendingTimers { saved: Hot::keyed(self.pipeline.context()), in_order, firing });
            self.pipeline.add_indexed_state(&format!("{}/timers", self.operator), pending.clone());
            pending
        });
        Timers(pending.clone())
    }
}

impl<K: Key> Timers<K> {
    /// Sets a timer, unless `key` has one for that time. One that the watermark has passed fires at the next barrier.
    ///
    /// # Panics
    /// If a timer sets another that is not later, which could go on for ever.
    pub fn set(&mut self, key: Current<'_, K>, time: i64) {
        assert!(self.0.firing.get() < Some(time), "a timer set another for {time}; it may only set later ones");
        self.0.saved.context.note_effect();
        let (mut saved, timer) = (self.0.saved.table.borrow_mut(), (K::clone(&key), time));
        if saved.get(&timer).is_none() {
            saved.insert(timer, ());
            self.0.in_order.borrow_mut().insert((time, K::clone(&key)));
        }
    }

    /// Takes a timer back, if `key` has one for that time.
    pub fn cancel(&mut self, key: Current<'_, K>, time: i64) {
        self.0.saved.context.note_effect();
        if self.0.saved.table.borrow_mut().remove(&(K::clone(&key), time)).is_some() {
            self.0.in_order.borrow_mut().remove(&(time, K::clone(&key)));
        }
    }

    /// The watermark that the last barrier left, or a time long ago at first. Every timer up to it has fired.
    pub fn watermark(&self) -> i64 {
        self.0.saved.context.clock.watermark()
    }
}

impl<K: Key> PendingTimers<K> {
    pub fn is_due(&self, watermark: i64) -> bool {
        self.in_order.borrow().first().is_some_and(|(time, _)| *time <= watermark)
    }

    /// Takes at most `helping` timers that are due, calls `on_timer` for each, and says how many.
    pub fn fire(
        &self,
        watermark: i64,
        helping: usize,
        mut on_timer: impl FnMut(&K, i64) -> anyhow::Result<()>,
    ) -> anyhow::Result<usize> {
        let mut fired = 0;
        while fired < helping && self.is_due(watermark) {
            let (time, key) = self.in_order.borrow_mut().pop_first().expect("one is due");
            let timer = (key, time);
            self.saved.table.borrow_mut().remove(&timer);
            self.firing.set(Some(time));
            on_timer(&timer.0, time)?;
            self.firing.set(None);
            fired += 1;
        }
        Ok(fired)
    }
}

impl<K: Key> Indexed for PendingTimers<K> {
    fn state(&self) -> &dyn Saved {
        &self.saved
    }

    fn index(&self, places: Range<usize>) -> bool {
        let saved = self.saved.table.borrow();
        let timers = saved.entries().iter().take(places.end).skip(places.start);
        self.in_order.borrow_mut().extend(timers.map(|((key, time), ())| (*time, key.clone())));
        places.end < saved.len()
    }
}
