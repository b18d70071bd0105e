use std::cell::RefCell;
use std::rc::Rc;

use super::{Context, Trace};

type Consumer<T> = Box<dyn FnMut(&mut Vec<T>) -> anyhow::Result<()>>;

/// Carries records from one operator to the next on the same worker.
///
/// A full batch is handed on at once, by a plain call, so records stay in the processor's cache all the way
/// down a chain of operators, and no pipe ever holds more than a batch.
pub(crate) struct Pipe<T> {
    context: Rc<Context>,
    batch_records: usize,
    batch: RefCell<Vec<T>>,
    consumer: RefCell<Option<(Rc<str>, Consumer<T>)>>,
    pub trace: Trace,
}

/// A pipe of any type.
pub(crate) trait Flush {
    /// Hands on what there is, though it is not a full batch.
    fn flush(&self);
}

impl<T> Pipe<T> {
    pub fn new(context: &Rc<Context>) -> Rc<Pipe<T>> {
        let batch_records = context.batch_records();
        Rc::new(Pipe {
            context: context.clone(),
            batch_records,
            batch: RefCell::default(),
            consumer: RefCell::new(None),
            trace: Trace::default(),
        })
    }

    pub fn attach(&self, operator: Rc<str>, consumer: impl FnMut(&mut Vec<T>) -> anyhow::Result<()> + 'static) {
        self.consumer.replace(Some((operator, Box::new(consumer))));
    }

    pub fn is_attached(&self) -> bool {
        self.consumer.borrow().is_some()
    }

    #[inline]
    pub fn push(&self, record: T) {
        let mut batch = self.batch.borrow_mut();
        batch.push(record);
        if batch.len() >= self.batch_records {
            self.hand_on(&mut batch);
        }
    }

    /// Like [`Pipe::push`] for each of `records`.
    #[inline]
    pub fn extend(&self, records: impl IntoIterator<Item = T>) {
        let mut batch = self.batch.borrow_mut();
        for record in records {
            batch.push(record);
            if batch.len() >= self.batch_records {
                self.hand_on(&mut batch);
            }
        }
    }

    /// Lets `add` put at most so many records straight into the batch. It is asked again whenever it adds that many.
    #[inline]
    pub fn fill(&self, mut add: impl FnMut(&mut Vec<T>, usize) -> Option<()>) -> Option<()> {
        let mut batch = self.batch.borrow_mut();
        loop {
            let room = self.batch_records - batch.len();
            add(&mut batch, room)?;
            if batch.len() < self.batch_records {
                return Some(());
            }
            self.hand_on(&mut batch);
        }
    }

    /// Like [`Pipe::extend`] for another pipe's batch, which is not copied unless records wait here.
    pub fn pass(&self, other: &mut Vec<T>) {
        if self.batch.borrow().is_empty() { self.hand_on(other) } else { self.extend(other.drain(..)) }
    }

    /// The graph has no cycles, so the consumer cannot come back to the batch that is borrowed here.
    fn hand_on(&self, batch: &mut Vec<T>) {
        self.trace.records.set(self.trace.records.get() + batch.len() as u64);
        if let Some((operator, consumer)) = &mut *self.consumer.borrow_mut() {
            self.context.run_as(operator, || consumer(batch));
        }
        batch.clear();
    }
}

impl<T> Flush for Pipe<T> {
    fn flush(&self) {
        let mut batch = self.batch.borrow_mut();
        if !batch.is_empty() {
            self.hand_on(&mut batch);
        }
    }
}
