//! Runs a [`BatchOperator`] on a coroutine, so that it can wait in the middle of a call.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use anyhow::Result;

use super::coroutine::{Coroutine, Step};
use super::{Context, Node};
use crate::pipeline::{BatchOperator, BatchOutput};

pub(crate) struct BatchNode<O: BatchOperator> {
    context: Rc<Context>,
    /// The coroutine keeps this borrowed while it is suspended.
    parts: Rc<RefCell<Parts<O>>>,
    coroutine: RefCell<Coroutine>,
    /// The records that came meanwhile.
    backlog: RefCell<Vec<O::Input>>,
    has_started: Cell<bool>,
    has_begun_to_end: Cell<bool>,
}

type Parts<O> = (O, BatchOutput<<O as BatchOperator>::Output>);

impl<O: BatchOperator> BatchNode<O> {
    pub fn new(context: &Rc<Context>, operator: O, output: BatchOutput<O::Output>) -> Rc<BatchNode<O>> {
        let (coroutine, backlog, has_started, has_begun_to_end) = Default::default();
        let parts = Rc::new(RefCell::new((operator, output)));
        Rc::new(BatchNode { context: context.clone(), parts, coroutine, backlog, has_started, has_begun_to_end })
    }

    pub fn consume(&self, batch: &mut Vec<O::Input>) -> Result<()> {
        let was_busy = self.is_full();
        self.backlog.borrow_mut().append(batch);
        if was_busy { Ok(()) } else { self.take_in().map(drop) }
    }

    fn take_in(&self) -> Result<Step> {
        let batch = self.backlog.take();
        self.run(move |operator, output| operator.process(batch, output))
    }

    fn run(&self, work: impl FnOnce(&mut O, &BatchOutput<O::Output>) -> Result<()> + 'static) -> Result<Step> {
        let parts = self.parts.clone();
        let work = move || {
            let (operator, output) = &mut *parts.borrow_mut();
            work(operator, output).map(|()| 0)
        };
        self.coroutine.borrow_mut().start(&self.context, Box::new(work))
    }
}

impl<O: BatchOperator> Node for BatchNode<O> {
    fn advance(&self, _is_closing: bool, has_room: bool) -> Result<bool> {
        let step = match has_room && self.is_full() {
            false => Step::Stuck,
            true if !self.has_started.replace(true) => self.run(O::start)?,
            true if self.coroutine.borrow().is_suspended() => self.coroutine.borrow_mut().resume(&self.context)?,
            true => self.take_in()?,
        };
        Ok(step != Step::Stuck)
    }

    fn is_idle(&self) -> bool {
        !self.is_full()
    }

    fn is_full(&self) -> bool {
        !self.has_started.get() || self.coroutine.borrow().is_suspended() || !self.backlog.borrow().is_empty()
    }

    fn is_settled(&self) -> bool {
        !self.is_full()
    }

    fn begin_to_end(&self) -> Result<()> {
        if self.has_begun_to_end.replace(true) { Ok(()) } else { self.run(O::end_epoch).map(drop) }
    }

    fn end_epoch(&self) -> Result<()> {
        self.has_begun_to_end.set(false);
        Ok(())
    }
}
