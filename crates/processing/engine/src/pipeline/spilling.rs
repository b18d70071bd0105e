//! Tables whose values say what they weigh, and whose look-ups may interrupt a record.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::DerefMut;
use std::rc::Rc;
use std::task::Poll;

use weir_catalog::TokenRange;
use weir_state::Key;
use weir_state::{PageId, RecordCodec};

use super::{Current, Data, Emitter, Interrupt, Keyed, Operator, Output, Setup, State};
use crate::dataflow::{Copies, KeyedNode, Kind, Values};
use crate::protocol::Stage;

/// Says how much memory a value takes. Of a [`State`], Weir estimates that from what is saved.
pub trait HeapSize {
    /// Roughly how many bytes it points to. This is asked at every change, so it must be quick.
    fn heap_bytes(&self) -> usize;
}

/// A [`State`] whose values say for themselves how much memory they take. Use it if most of that is not saved.
///
/// ```
/// # use weir_engine::*;
/// # use weir_engine as weir;
/// #[derive(Default, weir::Data)]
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
pub struct Spilling<K, V>(State<K, V>);

impl<K: Key, V: Data + HeapSize> Spilling<K, V> {
    /// Changes nothing, since any key may leave memory at any time.
    #[must_use]
    pub fn spilling_early(self) -> Self {
        self
    }

    /// See [`State::get`].
    #[inline(always)]
    pub fn get(&self, key: Current<'_, K>) -> Result<Option<Ref<'_, V>>, Interrupt> {
        Ok(self.0.get(key))
    }

    /// See [`State::get_mut`].
    #[inline(always)]
    pub fn get_mut(&mut self, key: Current<'_, K>) -> Result<impl DerefMut<Target = V>, Interrupt>
    where
        V: Default,
    {
        Ok(self.0.get_mut(key))
    }

    /// See [`State::for_each_changed`].
    pub fn for_each_changed(&mut self, visit: impl FnMut(Current<'_, K>, &mut V)) {
        self.0.for_each_changed(visit);
    }

    /// See [`State::change_if`].
    pub fn change_if(&mut self, is_chosen: impl FnMut(Current<'_, K>, &V) -> bool) {
        self.0.change_if(is_chosen);
    }

    /// See [`State::remove_changed_if`].
    pub fn remove_changed_if(&mut self, is_spent: impl FnMut(&V) -> bool) {
        self.0.remove_changed_if(is_spent);
    }

    /// See [`State::restate`].
    pub fn restate<O: Operator<Key = K>>(
        &self,
        setup: &mut Setup<O>,
        emit: impl FnMut(Current<'_, K>, &V, &mut Output<O>) + 'static,
    ) {
        self.0.restate(setup, emit);
    }
}

/// One worker's copy of a broadcast table.
struct Copied<K, V> {
    values: Rc<Values<K, V>>,
    has_news: Cell<bool>,
    /// What the epoch's records come to by themselves, and which epoch that is. This never leaves memory.
    news: RefCell<(u64, BTreeMap<K, V>)>,
}

/// A [`Broadcast`](super::Broadcast) that need not fit in memory. An operator asks for it with [`Setup::read_spilling`].
pub struct SpillingBroadcast<K, V> {
    copy: Rc<Copied<K, V>>,
    stage: Stage,
    /// Its place in the job's graph.
    part: usize,
}

impl<K, V> SpillingBroadcast<K, V> {
    /// Keeps what each epoch adds apart, and in memory, so that [`SpillingReplica::get_recent`] never waits.
    ///
    /// Each record is then folded twice: into the table, and into a value that begins anew in each epoch. Only the
    /// second is what [`SpillingReplica::get_recent`] gives.
    #[must_use]
    pub fn spilling_early(self) -> Self {
        self.copy.has_news.set(true);
        self
    }
}

/// This worker's copy of a [`SpillingBroadcast`]. It shows as much of an epoch as a [`Replica`](super::Replica) does.
pub struct SpillingReplica<K, V> {
    copy: Rc<Copied<K, V>>,
    /// The pages that were asked for while they were not in memory.
    misses: Rc<RefCell<Vec<PageId>>>,
    lent: Copies<V>,
}

impl<K: Key, V: Data + HeapSize> SpillingReplica<K, V> {
    fn of(copy: &Rc<Copied<K, V>>) -> Self {
        SpillingReplica { copy: copy.clone(), misses: Rc::default(), lent: Copies::with_room(1) }
    }

    /// The value of any `key`. It may have to wait, as [`Archive::get`](super::Archive::get) does.
    #[inline]
    pub fn get(&mut self, key: &K) -> Result<Option<Ref<'_, V>>, Interrupt> {
        let Values { pages, table, .. } = &*self.copy.values;
        let spot = pages.visit(key);
        if !pages.is_in_memory(spot.page) {
            self.misses.borrow_mut().push(spot.page);
            return Err(Interrupt::WAITING);
        }
        Ok(Ref::filter_map(table.borrow(), |table| table.get_at(spot, key)).ok())
    }

    /// The value of a `key` that has changed in this epoch, or that [`get`](Self::get) was asked for in it. It may
    /// not find any other key. If the key has left memory since, the whole operator waits for it. While another value
    /// of this table is borrowed, the key does not come back into memory, so each call waits again.
    ///
    /// Of a table that [spills early](SpillingBroadcast::spilling_early), it gives only what this epoch has added.
    #[inline]
    pub fn get_recent(&self, key: &K) -> Option<Ref<'_, V>> {
        let Values { pages, table, context, .. } = &*self.copy.values;
        if self.copy.has_news.get() {
            let (news, now) = (self.copy.news.borrow(), context.budget.epochs());
            return Ref::filter_map(news, |(epoch, news)| news.get(key).filter(|_| *epoch == now)).ok();
        }
        let page = pages.locate(key).page;
        (pages.is_in_memory(page) || pages.was_used(page)).then_some(())?;
        let is_in_memory = context.wait_for(|| match pages.bring(pages.locate(key).page) {
            false if !pages.is_borrowed() => Poll::Pending,
            is_in_memory => Poll::Ready(is_in_memory),
        });
        if !is_in_memory {
            return self.lent.read(&self.copy.values, key);
        }
        Ref::filter_map(table.borrow(), |table| table.get(key)).ok()
    }

    /// Whether anything in it has changed in this epoch.
    pub fn has_changed(&self) -> bool {
        self.copy.values.table.borrow().has_changed()
    }
}

impl<O: Operator> Setup<O> {
    /// Like [`Setup::state`], for values that say what they weigh.
    pub fn spilling_state<V: Data + HeapSize>(&mut self, name: &str) -> Spilling<O::Key, V> {
        Spilling(State(self.table(name, Kind::Spilling, V::heap_bytes)))
    }

    /// Like [`Setup::read`], for a table that need not fit in memory.
    pub fn read_spilling<K: Key, V: Data + HeapSize>(
        &mut self,
        from: &SpillingBroadcast<K, V>,
    ) -> SpillingReplica<K, V> {
        self.come_after(from.stage, from.part);
        let replica = SpillingReplica::of(&from.copy);
        let (pages, misses) = (from.copy.values.pages.clone(), replica.misses.clone());
        self.shared_pages.push(pages.clone());
        self.page_fetches.push(Box::new(move || Box::pin(pages.fetch(misses.take()))));
        replica
    }

    /// Before the end of each epoch in which `table` has changed, makes those keys of `state` count as changed whose
    /// values are `is_affected`. That reads all of the state.
    ///
    /// [`Operator::end_epoch`] then finds them all, so `_end` is never called.
    pub fn revisit<V: Data + HeapSize, K: Key, W: Data + HeapSize>(
        &mut self,
        state: &Spilling<O::Key, V>,
        table: &SpillingReplica<K, W>,
        is_affected: impl Fn(&V, &SpillingReplica<K, W>) -> bool + 'static,
        _end: impl FnMut(Current<'_, O::Key>, V, &SpillingReplica<K, W>, &mut Output<O>) -> Option<V> + 'static,
    ) {
        let (state, table) = (state.0.0.clone(), SpillingReplica::of(&table.copy));
        self.before_end.push(Box::new(move || {
            if table.has_changed() {
                state.change_if(|_, value| is_affected(value, &table));
            }
        }));
    }

    /// Changes nothing, since [`Operator::end_epoch`] finds every key that has changed, wherever it is.
    pub fn spill_early<V: Data + HeapSize>(
        &mut self,
        _state: &Spilling<O::Key, V>,
        _is_unfinished: impl Fn(&V) -> bool + 'static,
        _end: impl FnMut(Current<'_, O::Key>, V, &mut Output<O>) -> Option<V> + 'static,
    ) {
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
        let (context, setup) = (pipeline.context(), Setup::new(&pipeline, name.into(), stage, TokenRange::ALL.into()));
        let values = Rc::new(Values::new(context, &setup.pages, name, Kind::SpillingBroadcast, S::heap_bytes));
        pipeline.add_state(name, values.clone());
        let copy = Rc::new(Copied { values, has_news: Cell::new(false), news: RefCell::default() });
        let operator = Fold { copy: copy.clone(), fold, input: PhantomData };
        let output = Output(Emitter { pipe: pipeline.pipe(), context: context.clone() });
        let node = KeyedNode::new(setup, operator, output, Some(RecordCodec::default()));
        pipeline.add_node(name.into(), stage, node.clone());
        arrived.attach(name.into(), move |batch| node.consume(batch));
        SpillingBroadcast { copy, stage, part }
    }
}

/// Keeps one copy of a broadcast table. It is an operator so that its records can wait for their pages.
struct Fold<K, V, S, F> {
    copy: Rc<Copied<K, S>>,
    fold: F,
    input: PhantomData<V>,
}

impl<K: Key, V: 'static, S: Data + Default, F: FnMut(&mut S, &V) + 'static> Operator for Fold<K, V, S, F> {
    type Key = K;
    type Input = V;
    type Output = ();

    fn process(&mut self, key: Current<K>, value: &V, _: &mut Output<Self>) -> Result<(), Interrupt> {
        let Copied { values, has_news, news } = &*self.copy;
        values.context.note_effect();
        (self.fold)(&mut values.table.borrow_mut().entry(&key), value);
        if has_news.get() {
            let (mut news, now) = (news.borrow_mut(), values.context.budget.epochs());
            if news.0 != now {
                *news = (now, BTreeMap::new());
            }
            (self.fold)(news.1.entry(K::clone(&key)).or_default(), value);
        }
        Ok(())
    }
}
