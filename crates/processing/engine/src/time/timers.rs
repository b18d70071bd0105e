use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_catalog::Key;
use weir_state::Pages;

use crate::dataflow::{Alarm, Indexed, Saved, Values, bring_key};
use crate::{Current, Operator, Output, Setup};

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
    saved: Values<(K, i64), ()>,
    /// Those of the operator.
    pages: Rc<Pages>,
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
            let name = format!("{}/timers", self.operator);
            let (saved, pages) = (Values::resident(self.pipeline.context(), &name), self.pages.clone());
            let pending = Rc::new(PendingTimers { saved, pages, in_order, firing });
            self.pipeline.add_indexed_state(&name, pending.clone());
            self.alarms.insert(0, Box::new(pending.clone()));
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

impl<O: Operator> Alarm<O> for Rc<PendingTimers<O::Key>> {
    fn is_due(&self, watermark: i64) -> bool {
        self.in_order.borrow().first().is_some_and(|(time, _)| *time <= watermark)
    }

    fn fire(&self, watermark: i64, helping: usize, operator: &mut O, output: &mut Output<O>) -> anyhow::Result<usize> {
        let mut fired = 0;
        while fired < helping && Alarm::<O>::is_due(self, watermark) {
            let (time, key) = self.in_order.borrow_mut().pop_first().expect("one is due");
            let timer = (key, time);
            self.saved.table.borrow_mut().remove(&timer);
            self.firing.set(Some(time));
            bring_key(&self.saved.context, &self.pages, &timer.0);
            operator.on_timer(Current::new(&timer.0), time, output)?;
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

    fn index(&self) {
        self.in_order.replace(self.saved.table.borrow().iter().map(|((key, time), ())| (*time, key.clone())).collect());
    }
}
