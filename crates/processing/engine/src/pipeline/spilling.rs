//! State for keys that anybody can make up, which therefore may not fit in memory.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use weir_catalog::Key;

use super::{Current, Data, Emitter, Interrupt, Keyed, Operator, Output, Setup};
use crate::dataflow::{Hot, KeyedNode, Misses, Revisiting, Spill};
use crate::protocol::Stage;

/// Says how much memory a value takes, so that a worker knows when to spill.
pub trait HeapSize {
    /// Roughly how many bytes it points to. This is asked at every change, so it must be quick.
    fn heap_bytes(&self) -> usize;
}

/// Like [`State`](super::State), but when a worker's memory budget is used up, keys move to the store until they are
/// next used. The job then gets slower, and its results stay the same.
///
/// Any access may have to wait, as [`Archive::get`](super::Archive::get) does. So read each such state before writing
/// any or emitting anything. A key that comes back from the store counts as changed in that epoch.
///
/// ```
/// # use weir_engine::*;
/// #[derive(Default, serde::Serialize, serde::Deserialize)]
/// struct Pages(Vec<u64>);
///
/// impl HeapSize for Pages {
///     fn heap_bytes(&self) -> usize {
///         8 * self.0.capacity()
///     }
/// }
///
/// struct Visits(Spilling<i64, Pages>);
///
/// impl Operator for Visits {
///     type Key = i64;
///     type Input = u64;
///     type Output = usize;
///
///     fn process(&mut self, visitor: Current<i64>, &page: &u64, output: &mut Output<Self>) -> Result<(), Interrupt> {
///         let mut pages = self.0.get_mut(visitor)?;
///         pages.0.push(page);
///         output.emit(visitor, pages.0.len());
///         Ok(())
///     }
/// }
///
/// fn visits(pages: Keyed<i64, u64>) -> Keyed<i64, usize> {
///     pages.process("visits", |setup| Visits(setup.spilling_state("pages")))
/// }
/// ```
pub struct Spilling<K, V> {
    pub(super) spill: Rc<Spill<K, V>>,
    misses: Misses<K>,
}

impl<K: Key, V: Data + HeapSize> Spilling<K, V> {
    /// Lets keys spill before their epoch has ended. Without this, all values that one epoch uses have to fit in
    /// memory, which matters if they can be large.
    ///
    /// [`Operator::end_epoch`] does not find such a key. So either it must have no use for this state, or the state
    /// must have a [revisit](Setup::revisit) that also chooses every value that `end_epoch` has something to do for.
    #[must_use]
    pub fn spilling_early(self) -> Self {
        self.spill.may_spill_early.set(true);
        self
    }

    /// The value of `key`, if it has one.
    #[inline(always)]
    pub fn get(&self, key: Current<'_, K>) -> Result<Option<Ref<'_, V>>, Interrupt> {
        self.recall(&key)?;
        Ok(Ref::filter_map(self.spill.hot.table.borrow(), |table| table.get_in_turn(&key, key.turn)).ok())
    }

    /// The value of `key`, to change. A key without one is first given the default.
    #[inline(always)]
    pub fn get_mut(&mut self, key: Current<'_, K>) -> Result<impl DerefMut<Target = V>, Interrupt>
    where
        V: Default,
    {
        self.recall(&key)?;
        let Spill { hot, heap_bytes, .. } = &*self.spill;
        hot.context.note_effect();
        let value = RefMut::map(hot.table.borrow_mut(), |table| table.entry_in_turn(&key, key.turn).into_mut());
        Ok(Weighed::new(value, heap_bytes))
    }

    /// Visits the keys whose values have changed in this epoch. They are all in memory, but for those that
    /// [spilled early](Setup::spill_early).
    pub fn for_each_changed(&mut self, mut visit: impl FnMut(Current<'_, K>, &mut V)) {
        let Spill { hot, heap_bytes, .. } = &*self.spill;
        hot.context.note_effect();
        let mut table = hot.table.borrow_mut();
        table.for_each_changed(|key, value| visit(Current::new(key), &mut Weighed::new(value, heap_bytes)));
    }

    /// Forgets those of the keys changed in this epoch whose values are `is_spent`.
    pub fn remove_changed_if(&mut self, mut is_spent: impl FnMut(&V) -> bool) {
        let mut spent = Vec::new();
        self.for_each_changed(|key, value| spent.extend(is_spent(value).then(|| K::clone(&key))));
        spent.iter().for_each(|key| self.spill.remove(key));
    }

    #[inline(always)]
    fn recall(&self, key: &K) -> Result<(), Interrupt> {
        if self.spill.recall(key, &self.misses) { Ok(()) } else { Err(Interrupt::WAITING) }
    }
}

/// Lends a value, and then adds to a total what it has grown by.
struct Weighed<'a, P: DerefMut<Target: HeapSize>> {
    value: P,
    bytes_before: usize,
    total: &'a Cell<usize>,
}

impl<'a, P: DerefMut<Target: HeapSize>> Weighed<'a, P> {
    #[inline(always)]
    fn new(value: P, total: &'a Cell<usize>) -> Self {
        Weighed { bytes_before: value.heap_bytes(), value, total }
    }
}

impl<P: DerefMut<Target: HeapSize>> Deref for Weighed<'_, P> {
    type Target = P::Target;

    #[inline(always)]
    fn deref(&self) -> &P::Target {
        &self.value
    }
}

impl<P: DerefMut<Target: HeapSize>> DerefMut for Weighed<'_, P> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut P::Target {
        &mut self.value
    }
}

impl<P: DerefMut<Target: HeapSize>> Drop for Weighed<'_, P> {
    #[inline(always)]
    fn drop(&mut self) {
        let bytes = self.value.heap_bytes();
        if bytes != self.bytes_before {
            self.total.set((self.total.get() + bytes).saturating_sub(self.bytes_before));
        }
    }
}

/// A [`Broadcast`](super::Broadcast) that spills. An operator asks for it with [`Setup::read_spilling`].
pub struct SpillingBroadcast<K, V> {
    spill: Rc<Spill<K, V>>,
    stage: Stage,
    /// Its place in the job's graph.
    part: usize,
}

impl<K, V> SpillingBroadcast<K, V> {
    /// Lets keys spill before their epoch has ended, as [`Spilling::spilling_early`] does.
    ///
    /// Each record is then folded twice: into the table, and into a value that begins anew in each epoch. Only the
    /// second is what [`SpillingReplica::get_recent`] gives.
    #[must_use]
    pub fn spilling_early(self) -> Self {
        self.spill.may_spill_early.set(true);
        self
    }
}

/// This worker's copy of a [`SpillingBroadcast`]. It shows as much of an epoch as a [`Replica`](super::Replica) does.
pub struct SpillingReplica<K, V>(Spilling<K, V>);

impl<K: Key, V: Data + HeapSize> SpillingReplica<K, V> {
    /// The value of any `key`. It may have to wait, as [`Spilling::get`] does.
    #[inline]
    pub fn get(&mut self, key: &K) -> Result<Option<Ref<'_, V>>, Interrupt> {
        self.0.recall(key)?;
        Ok(self.get_from_table(key))
    }

    /// The value of a `key` that has changed in this epoch, or that [`get`](Self::get) was asked for in it. This never
    /// waits, and so may not find any other key.
    ///
    /// Of a table that [spills early](SpillingBroadcast::spilling_early), it gives only what this epoch has added.
    #[inline]
    pub fn get_recent(&self, key: &K) -> Option<Ref<'_, V>> {
        if self.0.spill.may_spill_early.get() {
            return Ref::filter_map(self.0.spill.news.borrow(), |news| news.get(key)).ok();
        }
        self.get_from_table(key)
    }

    #[inline]
    fn get_from_table(&self, key: &K) -> Option<Ref<'_, V>> {
        Ref::filter_map(self.0.spill.hot.table.borrow(), |table| table.get(key)).ok()
    }
}

impl<O: Operator> Setup<O> {
    /// One value for each key, in memory for as long as there is room.
    pub fn spilling_state<V: Data + HeapSize>(&mut self, name: &str) -> Spilling<O::Key, V> {
        let name = format!("{}/{name}", self.operator);
        let spill = Spill::new(&name, Hot::keyed(self.pipeline.context()));
        self.pipeline.add_state(&name, spill.clone());
        let hot = spill.hot.clone();
        self.prefetches.push(Box::new(move |hashes, turns| hot.table.borrow_mut().look_ahead(hashes, turns)));
        self.wait_for(spill)
    }

    /// Like [`Setup::read`], for a table that spills.
    pub fn read_spilling<K: Key, V: Data + HeapSize>(
        &mut self,
        from: &SpillingBroadcast<K, V>,
    ) -> SpillingReplica<K, V> {
        self.come_after(from.stage, from.part);
        SpillingReplica(self.wait_for(from.spill.clone()))
    }

    /// Ends each epoch in which `table` has changed for all keys of `state` whose values are `is_affected`. That reads
    /// all of the state.
    ///
    /// Those that are in memory count as changed, for [`Operator::end_epoch`] to find. Those that have spilled may not
    /// fit there, so each is given to `end` instead, which must do the same for it. It returns the key's new value.
    pub fn revisit<V: Data + HeapSize, K: Key, W: Data + HeapSize>(
        &mut self,
        state: &Spilling<O::Key, V>,
        table: &SpillingReplica<K, W>,
        is_affected: impl Fn(&V, &SpillingReplica<K, W>) -> bool + 'static,
        mut end: impl FnMut(Current<'_, O::Key>, V, &SpillingReplica<K, W>, &mut Output<O>) -> Option<V> + 'static,
    ) {
        let table = table.0.spill.clone();
        let [one, other] = [(); 2].map(|()| SpillingReplica(Spilling { spill: table.clone(), misses: Rc::default() }));
        let occasion = Box::new(move || match table.may_spill_early.get() {
            true => !table.news.borrow().is_empty(),
            false => table.hot.table.borrow().changed_len() > 0,
        });
        let is_chosen = move |value: &V| is_affected(value, &one);
        let end = move |key: Current<'_, O::Key>, value: V, output: &mut Output<O>| end(key, value, &other, output);
        self.revisits.push(Box::new(Revisiting::new(&state.spill, occasion, is_chosen, end)));
    }

    /// Lets keys of `state` spill before their epoch has ended, for when a [revisit](Setup::revisit) upstream changes
    /// more of them than fit in memory.
    ///
    /// [`Operator::end_epoch`] does not find such a key. If its value `is_unfinished`, it is given to `end` instead,
    /// which must do the same for it, and returns its new value. What serde skips of a value is lost as it spills.
    pub fn spill_early<V: Data + HeapSize>(
        &mut self,
        state: &Spilling<O::Key, V>,
        is_unfinished: impl Fn(&V) -> bool + 'static,
        end: impl FnMut(Current<'_, O::Key>, V, &mut Output<O>) -> Option<V> + 'static,
    ) {
        state.spill.may_spill_early.set(true);
        self.revisits.push(Box::new(Revisiting::new(&state.spill, Box::new(|| false), is_unfinished, end)));
    }

    fn wait_for<K: Key, V: Data + HeapSize>(&mut self, spill: Rc<Spill<K, V>>) -> Spilling<K, V> {
        let (misses, fetch) = spill.fetcher();
        self.fetches.push(fetch);
        Spilling { spill, misses }
    }
}

impl<K: Key, V: Data> Keyed<K, V> {
    /// Like [`Keyed::broadcast`], for a table that may not fit in memory.
    pub fn spilling_broadcast<S: Data + Default + HeapSize>(
        self,
        name: &str,
        fold: impl FnMut(&mut S, &V) + 'static,
    ) -> SpillingBroadcast<K, S> {
        let (arrived, part) = self.send_to_all(name);
        let (pipeline, stage) = (arrived.pipeline.clone(), arrived.stage);
        let context = pipeline.context();
        let spill = Spill::new(name, Hot::broadcast(context));
        pipeline.add_state(name, spill.clone());
        let (misses, fetch) = spill.fetcher();
        let operator = Fold { table: Spilling { spill: spill.clone(), misses }, fold, input: PhantomData };
        let output = Output(Emitter { pipe: pipeline.pipe(), context: context.clone() });
        let node = KeyedNode::new(context, operator, output, Vec::new(), vec![fetch], None, Vec::new());
        let node = Rc::new(RefCell::new(node));
        pipeline.add_node(name.into(), stage, node.clone());
        arrived.attach(name.into(), move |batch| node.borrow_mut().consume(batch));
        SpillingBroadcast { spill, stage, part }
    }
}

/// Keeps one copy of a broadcast table. It is an operator so that its keys can wait for the store.
struct Fold<K, V, S, F> {
    table: Spilling<K, S>,
    fold: F,
    input: PhantomData<V>,
}

impl<K: Key, V: 'static, S: Data + Default + HeapSize, F: FnMut(&mut S, &V) + 'static> Operator for Fold<K, V, S, F> {
    type Key = K;
    type Input = V;
    type Output = ();

    fn process(&mut self, key: Current<K>, value: &V, _: &mut Output<Self>) -> Result<(), Interrupt> {
        (self.fold)(&mut *self.table.get_mut(key)?, value);
        if self.table.spill.may_spill_early.get() {
            (self.fold)(self.table.spill.news.borrow_mut().entry(K::clone(&key)).or_default(), value);
        }
        Ok(())
    }
}
