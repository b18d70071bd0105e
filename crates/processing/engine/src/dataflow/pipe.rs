use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use super::{Batching, Context, Outlet, Trace};

type Consumer<T> = Box<dyn FnMut(&mut Vec<T>) -> anyhow::Result<()>>;

/// Carries records from one operator to the next on the same worker.
///
/// A full batch is handed on at once, by a plain call, so records stay in the processor's cache all the way
/// down a chain of operators, and no pipe ever holds more than a batch.
pub(crate) struct Pipe<T> {
    context: Rc<Context>,
    pub batching: Rc<Batching>,
    batch: RefCell<Vec<T>>,
    consumer: RefCell<Option<(Rc<str>, Consumer<T>)>>,
    is_shut: Cell<bool>,
    pub trace: Trace,
}

/// A pipe of any type.
pub(crate) trait Flush {
    /// Hands on what there is, though it is not a full batch.
    fn flush(&self);

    /// Makes it drop its records, or hand them on again, by its consumer's name and the outlets that lead to it.
    fn shut_if(&self, is_to_be_shut: &dyn Fn(&str, &BTreeSet<Outlet>) -> bool) -> bool;
}

impl<T> Pipe<T> {
    pub fn new(context: &Rc<Context>) -> Rc<Pipe<T>> {
        Rc::new(Pipe {
            context: context.clone(),
            batching: Batching::new(context.batch_records()),
            batch: RefCell::default(),
            consumer: RefCell::new(None),
            is_shut: Cell::new(false),
            trace: Trace::default(),
        })
    }

    pub fn attach(&self, operator: Rc<str>, consumer: impl FnMut(&mut Vec<T>) -> anyhow::Result<()> + 'static) {
        self.consumer.replace(Some((operator, Box::new(consumer))));
    }

    /// Notes that the records of `feeder` come straight here too.
    pub fn follow<U>(&self, feeder: &Pipe<U>) {
        self.trace.follow(&feeder.trace);
        self.batching.follow(&feeder.batching);
    }

    /// Notes that the operator at the place `operator` in the chart emits into this.
    pub fn leave(&self, operator: usize) {
        self.trace.leave(operator);
        self.batching.is_emitted.set(true);
    }

    pub fn is_attached(&self) -> bool {
        self.consumer.borrow().is_some()
    }

    #[inline(always)]
    pub fn push(&self, record: T) {
        let mut batch = self.batch.borrow_mut();
        batch.push(record);
        self.hand_on_if_full(&mut batch);
    }

    /// Like [`Pipe::push`] for each of `records`.
    #[inline]
    pub fn extend(&self, records: impl IntoIterator<Item = T>) {
        let (records, mut batch) = (records.into_iter(), self.batch.borrow_mut());
        // As a rule they are made of one batch, and fit. One loop then moves them all, and checks nothing.
        if records.size_hint().1.is_some_and(|most| most <= self.batching.records() - batch.len()) {
            batch.extend(records);
            return self.hand_on_if_full(&mut batch);
        }
        for record in records {
            batch.push(record);
            self.hand_on_if_full(&mut batch);
        }
    }

    /// Lets `add` put at most so many records straight into the batch.
    #[inline]
    pub fn fill<R>(&self, add: impl FnOnce(&mut Vec<T>, usize) -> Option<R>) -> Option<R> {
        let mut batch = self.batch.borrow_mut();
        let start = batch.len();
        let outcome = add(&mut batch, self.batching.records() - start);
        if outcome.is_none() {
            batch.truncate(start);
        }
        self.hand_on_if_full(&mut batch);
        outcome
    }

    /// Like [`Pipe::extend`] for another pipe's batch, which is not copied unless records wait here.
    pub fn pass(&self, other: &mut Vec<T>) {
        if self.batch.borrow().is_empty() { self.hand_on(other) } else { self.extend(other.drain(..)) }
    }

    #[inline(always)]
    fn hand_on_if_full(&self, batch: &mut Vec<T>) {
        if batch.len() >= self.batching.records() {
            self.hand_on(batch);
        }
    }

    /// The graph has no cycles, so the consumer cannot come back to the batch that is borrowed here.
    #[inline(never)]
    fn hand_on(&self, batch: &mut Vec<T>) {
        self.trace.records.set(self.trace.records.get() + batch.len() as u64);
        if let Some((operator, consumer)) = &mut *self.consumer.borrow_mut()
            && !self.is_shut.get()
        {
            self.context.run_as(operator, || consumer(batch));
        }
        batch.clear();
    }
}

impl<T> Flush for Pipe<T> {
    fn shut_if(&self, is_to_be_shut: &dyn Fn(&str, &BTreeSet<Outlet>) -> bool) -> bool {
        let consumer = self.consumer.borrow();
        self.is_shut.set(consumer.as_ref().is_some_and(|(name, _)| is_to_be_shut(name, &self.trace.outlets.borrow())));
        self.is_shut.get()
    }

    fn flush(&self) {
        let mut batch = self.batch.borrow_mut();
        if !batch.is_empty() {
            self.hand_on(&mut batch);
        }
    }
}
