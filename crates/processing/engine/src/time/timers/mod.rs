mod saved;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_state::Key;

use self::saved::SavedTimers;
use super::schedule::NEVER;
use crate::dataflow::{Alarm, Values};
use crate::{Current, Data, Operator, Output, Setup};

/// Calls [`Operator::on_timer`] for a key when the watermark reaches a time, exactly once, whatever crashes.
///
/// Timers fire at a barrier, each key's in order of time, after all of the epoch's records. Some of those may have later
/// times than the timer, so an operator that cares must compare them.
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
    times: Rc<Values<K, Times>>,
    /// The time of the timer whose code is running.
    firing: Cell<Option<i64>>,
}

/// One key's timers. Most keys have one, which takes no allocation.
#[derive(Data)]
struct Times {
    first: i64,
    later: BTreeSet<i64>,
}

impl Default for Times {
    fn default() -> Times {
        Times { first: NEVER, later: BTreeSet::new() }
    }
}

impl Times {
    #[inline]
    fn contains(&self, time: i64) -> bool {
        self.first == time || self.later.contains(&time)
    }

    #[inline]
    fn insert(&mut self, time: i64) {
        let later = self.first.max(time);
        if time != self.first && later != NEVER {
            self.later.insert(later);
        }
        self.first = self.first.min(time);
    }

    /// Says whether any are left.
    #[inline]
    fn remove(&mut self, time: i64) -> bool {
        if time == self.first {
            self.first = self.later.pop_first().unwrap_or(NEVER);
        } else {
            self.later.remove(&time);
        }
        if self.later.is_empty() {
            // An empty set keeps its memory.
            self.later = BTreeSet::new();
        }
        self.first != NEVER
    }
}

impl<O: Operator> Setup<O> {
    /// The operator's timers.
    pub fn timers(&mut self) -> Timers<O::Key> {
        if let Some(pending) = &self.timers {
            return Timers(pending.clone());
        }
        self.pipeline.require_watermarks(&self.operator);
        let (times, name) = (self.values::<Times>("timers"), format!("{}/timers", self.operator));
        times.table.borrow_mut().set_due(|times| times.first);
        let saved = Rc::new(SavedTimers::new(&name, times.clone()));
        self.pipeline.dataflow().states.insert(name, saved);
        let pending = Rc::new(PendingTimers { times, firing: Cell::new(None) });
        self.alarms.insert(0, Box::new(pending.clone()));
        Timers(self.timers.insert(pending).clone())
    }
}

impl<K: Key> Timers<K> {
    /// Sets a timer, unless `key` has one for that time. One that the watermark has passed fires at the next barrier.
    ///
    /// # Panics
    /// If a timer sets another that is not later, which could go on for ever.
    pub fn set(&mut self, key: Current<'_, K>, time: i64) {
        assert!(self.0.firing.get() < Some(time), "a timer set another for {time}; it may only set later ones");
        self.0.times.context.note_effect();
        // The watermark never gets that far.
        if time != NEVER {
            let mut table = self.0.times.table.borrow_mut();
            let mut times = table.entry_in_turn(&key, key.turn);
            if !times.contains(time) {
                times.insert(time);
            }
        }
    }

    /// Takes a timer back, if `key` has one for that time.
    pub fn cancel(&mut self, key: Current<'_, K>, time: i64) {
        self.0.times.context.note_effect();
        let mut table = self.0.times.table.borrow_mut();
        let has_it = table.get_in_turn(&key, key.turn).is_some_and(|times| times.contains(time));
        if has_it && !table.entry_in_turn(&key, key.turn).remove(time) {
            table.remove(&key);
        }
    }

    /// The watermark that the last barrier left, or a time long ago at first. Every timer up to it has fired.
    pub fn watermark(&self) -> i64 {
        self.0.times.context.clock.watermark()
    }
}

impl<O: Operator> Alarm<O> for Rc<PendingTimers<O::Key>> {
    fn is_due(&self, watermark: i64) -> bool {
        self.times.is_due(watermark)
    }

    fn fire(&self, watermark: i64, helping: usize, operator: &mut O, output: &mut Output<O>) -> anyhow::Result<usize> {
        for fired in 0..helping {
            let mut timer = None;
            self.times.visit_due(watermark, |key, times| times.remove(timer.insert((key.clone(), times.first)).1));
            let Some((key, time)) = timer else { return Ok(fired) };
            self.firing.set(Some(time));
            operator.on_timer(Current::new(&key), time, output)?;
            self.firing.set(None);
        }
        Ok(helping)
    }
}
