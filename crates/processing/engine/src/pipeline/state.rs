use std::cell::{Ref, RefCell, RefMut};
use std::rc::Rc;

use weir_state::Key;
use weir_state::{ArchiveKind, Lookup};

use super::{Current, Data, Interrupt, Operator, Output, Setup};
use crate::dataflow::{Cold, Values};
use crate::protocol::Stage;

/// One value for each key. A checkpoint saves the values that were borrowed mutably since the last.
///
/// What does not fit in a worker's memory stays in the store, and its records wait until it has been read. So a value
/// may be saved and read again between any two records, and a field with `serde(skip)` is then back at its default.
///
/// This operator emits a sum once in an epoch, however many records changed it:
///
/// ```
/// # use weir_engine::*;
/// # use anyhow as weir;
/// struct Sum(State<String, i64>);
///
/// impl Operator for Sum {
///     type Key = String;
///     type Input = i64;
///     type Output = i64;
///
///     fn process(&mut self, key: Current<String>, more: &i64, _: &mut Output<Self>) -> Result<(), Interrupt> {
///         *self.0.get_mut(key) += more;
///         Ok(())
///     }
///
///     fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
///         self.0.for_each_changed(|key, sum| output.emit(key, *sum));
///         Ok(())
///     }
/// }
///
/// fn sums(amounts: Keyed<String, i64>) -> Keyed<String, i64> {
///     amounts.process("sum", |setup| Sum(setup.state("sums")))
/// }
/// ```
pub struct State<K, V>(pub(super) Rc<Values<K, V>>);

impl<K: Key, V> State<K, V> {
    /// The value of `key`, if it has one.
    #[inline(always)]
    pub fn get(&self, key: Current<'_, K>) -> Option<Ref<'_, V>> {
        Ref::filter_map(self.0.table.borrow(), |table| table.get_in_turn(&key, key.turn)).ok()
    }

    /// The value of `key`, to change. A key without one is first given the default.
    #[inline(always)]
    pub fn get_mut(&mut self, key: Current<'_, K>) -> RefMut<'_, V>
    where
        V: Default,
    {
        self.0.context.note_effect();
        RefMut::map(self.0.table.borrow_mut(), |table| table.entry_in_turn(&key, key.turn).into_mut())
    }

    /// Forgets `key`, and returns its value.
    pub fn remove(&mut self, key: Current<'_, K>) -> Option<V> {
        self.0.context.note_effect();
        self.0.table.borrow_mut().remove(&key)
    }

    /// Visits the keys whose values have changed in this epoch.
    pub fn for_each_changed(&mut self, mut visit: impl FnMut(Current<'_, K>, &mut V)) {
        self.0.for_each_changed(|key, value| visit(Current::new(key), value));
    }

    /// Looks at every key of this worker, and makes those that are `is_chosen` count as changed.
    ///
    /// That reads all of the state that is not in memory.
    pub fn change_if(&mut self, mut is_chosen: impl FnMut(Current<'_, K>, &V) -> bool) {
        self.0.change_if(|key, value| is_chosen(Current::new(key), value));
    }

    /// Forgets those of the keys changed in this epoch whose values are `is_spent`.
    pub fn remove_changed_if(&mut self, is_spent: impl FnMut(&V) -> bool) {
        self.0.remove_changed_if(is_spent);
    }
}

impl<K: Key, V: Data> State<K, V> {
    /// Calls `emit` for each key that an import has brought, before the job's first record. What it emits is committed
    /// once, with the first epoch.
    ///
    /// A new cluster's tables are empty. So an operator that keeps a row for each key needs this, or the rows of keys
    /// that never change again would be missing.
    ///
    /// What it emits reaches no operator or broadcast table whose state was imported too. After a savepoint's import,
    /// it reaches no topic either, and no table without a key.
    ///
    /// ```
    /// # use weir_engine::*;
    /// struct Sum(State<String, i64>);
    ///
    /// impl Operator for Sum {
    ///     type Key = String;
    ///     type Input = i64;
    ///     type Output = i64;
    ///
    ///     fn process(&mut self, key: Current<String>, more: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
    ///         let mut sum = self.0.get_mut(key);
    ///         *sum += more;
    ///         output.emit(key, *sum);
    ///         Ok(())
    ///     }
    /// }
    ///
    /// fn sums(amounts: Keyed<String, i64>) -> Keyed<String, i64> {
    ///     amounts.process("sum", |setup: &mut Setup<Sum>| {
    ///         let sums = setup.state("sums");
    ///         sums.restate(setup, |key, sum, output| output.emit(key, *sum));
    ///         Sum(sums)
    ///     })
    /// }
    /// ```
    pub fn restate<O: Operator<Key = K>>(
        &self,
        setup: &mut Setup<O>,
        mut emit: impl FnMut(Current<'_, K>, &V, &mut Output<O>) + 'static,
    ) {
        let values = self.0.clone();
        setup.restatements.push(Box::new(move |output| {
            values.change_if(|key, value| {
                emit(Current::new(key), value, output);
                false
            });
        }));
    }
}

/// Values by key and *slot*, which is usually a time. It lies in the store, and is read as it is needed.
///
/// ```
/// # use weir_engine::*;
/// struct Daily(Archive<i64, u64>);
///
/// impl Operator for Daily {
///     type Key = i64;
///     type Input = u64;
///     type Output = (u64, u64);
///
///     fn process(&mut self, page: Current<i64>, &day: &u64, output: &mut Output<Self>) -> Result<(), Interrupt> {
///         let visits = self.0.get(page, day)?.unwrap_or(0) + 1;
///         self.0.put(page, day, &visits);
///         output.emit(page, (day, visits));
///         Ok(())
///     }
/// }
///
/// fn daily_visits(days_of_visits: Keyed<i64, u64>) -> Keyed<i64, (u64, u64)> {
///     days_of_visits.process("daily", |setup| Daily(setup.archive("visits", Some(365))))
/// }
/// ```
pub struct Archive<K, V> {
    pub(crate) cold: Rc<Cold<K, V>>,
    /// Slots that were asked for while they were not in memory.
    misses: Rc<RefCell<Vec<(K, u64)>>>,
}

impl<K: Key, V: Data> Archive<K, V> {
    /// `K` is the operator's key, or a pair that begins with it.
    pub(crate) fn new(setup: &mut Setup<impl Operator>, name: &str, kind: ArchiveKind, retention: Option<u64>) -> Self {
        let cold = setup.cold(name, Cold::new(setup.pipeline.context(), kind, retention));
        let archive = Archive { cold: cold.clone(), misses: Rc::default() };
        let misses = archive.misses.clone();
        setup.fetches.push(Box::new(move || {
            Some(cold.archive.borrow_mut().fetch_some_to_keep(misses.take().iter().map(|(key, slot)| (key, *slot))))
        }));
        archive
    }

    /// The value of `key` at `slot`.
    ///
    /// If only the store knows, this returns an interrupt. Pass it on with `?`: the record is set aside, with
    /// the later ones of its key, and is processed again from the start when the answer has come. Other keys
    /// go on meanwhile. So read archives before writing any state or emitting anything, or the job fails.
    pub fn get(&self, key: Current<'_, K>, slot: u64) -> Result<Option<V>, Interrupt> {
        match self.cold.archive.borrow_mut().get(&key, slot) {
            Lookup::Found(value) => Ok(Some(value)),
            Lookup::Absent => Ok(None),
            Lookup::NotInMemory => {
                self.misses.borrow_mut().push((K::clone(&key), slot));
                Err(Interrupt::WAITING)
            }
        }
    }

    /// Sets the value of `key` at `slot`. It never waits.
    pub fn put(&mut self, key: Current<'_, K>, slot: u64, value: &V) {
        self.cold.context.note_effect();
        self.cold.archive.borrow_mut().put(&key, slot, value);
    }
}

/// A table of which every worker has a copy. An operator asks for it with [`Setup::read`](super::Setup::read).
///
/// ```
/// # use weir_engine::*;
/// struct Price(Replica<String, i64>);
///
/// impl Operator for Price {
///     type Key = i64;
///     type Input = String;
///     type Output = Option<i64>;
///
///     fn process(&mut self, order: Current<i64>, item: &String, output: &mut Output<Self>) -> Result<(), Interrupt> {
///         output.emit(order, self.0.get(item).map(|price| *price));
///         Ok(())
///     }
/// }
///
/// fn priced(orders: Keyed<i64, String>, changes: Keyed<String, i64>) -> Keyed<i64, Option<i64>> {
///     let prices = changes.broadcast("prices", |price, newer| *price = newer);
///     orders.process("price", |setup| Price(setup.read(&prices)))
/// }
/// ```
pub struct Broadcast<K, V> {
    pub(super) state: Rc<Values<K, V>>,
    pub(super) stage: Stage,
    /// Its place in the job's graph.
    pub(super) part: usize,
}

/// This worker's copy of a [`Broadcast`].
///
/// While an epoch is open, how much of that epoch it shows is a matter of timing. In
/// [`Operator::end_epoch`](super::Operator::end_epoch) it shows all of it.
pub struct Replica<K, V>(pub(super) Rc<Values<K, V>>);

impl<K: Key, V> Replica<K, V> {
    /// The value of any `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<Ref<'_, V>> {
        Ref::filter_map(self.0.table.borrow(), |table| table.get(key)).ok()
    }

    /// Whether anything in it has changed in this epoch.
    pub fn has_changed(&self) -> bool {
        self.0.table.borrow().has_changed()
    }
}
