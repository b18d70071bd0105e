//! Runs an [`Operator`]. This is the one place where records wait for state, while those of other keys go on.
//!
//! A record whose page is not in memory joins that page's queue before the operator sees it. One that the operator
//! interrupts, because it needs something else from the store, is [`parked`].

mod parked;
mod runner;
mod speed;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use weir_state::{PageHold, Pages, RecordCodec, Spot};

pub(crate) use self::parked::{Fetch, PageFetch, check_read_bytes};
use self::runner::Runner;
pub(crate) use self::speed::Occupation;
use super::coroutine::{Coroutine, Step};
use super::{Context, Node};
use crate::pipeline::{Operator, Output, Setup};

/// Starts to load state into the processor's cache, given where a batch's keys are and whose turns are next.
pub(crate) type Prefetch = Box<dyn Fn(&[Spot], Range<usize>)>;
/// Emits what an import has put in one state.
pub(crate) type Restate<O> = Box<dyn FnOnce(&mut Output<O>)>;
type Batch<O> = Vec<(<O as Operator>::Key, <O as Operator>::Input)>;

/// Something that an operator has to do when the watermark passes.
pub(crate) trait Alarm<O: Operator> {
    fn is_due(&self, watermark: i64) -> bool;

    /// Does at most `helping` of the things that are due, and says how many. It may wait for pages.
    fn fire(&self, watermark: i64, helping: usize, operator: &mut O, output: &mut Output<O>) -> Result<usize>;
}

pub(crate) struct KeyedNode<O: Operator> {
    context: Rc<Context>,
    pages: Rc<Pages>,
    /// Those of the broadcast tables that it reads, and that may leave memory.
    shared_pages: Vec<Rc<Pages>>,
    /// The coroutine keeps this borrowed while it is suspended.
    runner: Rc<RefCell<Runner<O>>>,
    coroutine: RefCell<Coroutine>,
    /// The page of the record or the timer in which it was suspended.
    held: Cell<Option<PageHold>>,
    /// The records that came meanwhile.
    backlog: RefCell<Batch<O>>,
    has_begun_to_end: Cell<bool>,
}

impl<O: Operator> KeyedNode<O> {
    /// With a `codec`, records wait in less memory.
    pub fn new(
        setup: Setup<O>,
        operator: O,
        output: Output<O>,
        codec: Option<RecordCodec<(O::Key, O::Input)>>,
    ) -> Rc<KeyedNode<O>> {
        let (context, (coroutine, held, backlog, has_begun_to_end)) =
            (setup.pipeline.context().clone(), Default::default());
        let (pages, shared_pages) = (setup.pages.clone(), setup.shared_pages.clone());
        let runner = Rc::new(RefCell::new(Runner::new(setup, operator, output, codec)));
        Rc::new(KeyedNode { context, pages, shared_pages, runner, coroutine, held, backlog, has_begun_to_end })
    }

    pub fn consume(&self, batch: &mut Batch<O>) -> Result<()> {
        if self.is_busy() {
            self.backlog.borrow_mut().append(batch);
            return Ok(());
        }
        self.take_in(batch)
    }

    fn take_in(&self, batch: &mut Batch<O>) -> Result<()> {
        std::mem::swap(&mut self.runner.borrow_mut().batch, batch);
        self.run(Runner::take_in).map(drop)
    }

    fn run(&self, work: impl FnOnce(&mut Runner<O>) -> Result<usize> + 'static) -> Result<Step> {
        let runner = self.runner.clone();
        let work = move || work(&mut runner.borrow_mut());
        self.coroutine.borrow_mut().start(&self.context, work).inspect(|&step| self.hold_current_page(step))
    }

    fn resume(&self) -> Result<Step> {
        self.coroutine.borrow_mut().resume(&self.context).inspect(|&step| self.hold_current_page(step))
    }

    fn hold_current_page(&self, step: Step) {
        let page = self.pages.current().filter(|_| !matches!(step, Step::Done(_)));
        self.held.set(page.map(|page| self.pages.hold(page)));
    }

    fn is_busy(&self) -> bool {
        self.coroutine.borrow().is_suspended() || !self.backlog.borrow().is_empty()
    }
}

impl<O: Operator> Node for KeyedNode<O> {
    fn restate(&self) -> Result<()> {
        self.run(Runner::restate).map(drop)
    }

    fn advance(&self, is_closing: bool, has_room: bool) -> Result<bool> {
        let step = match has_room {
            true if self.coroutine.borrow().is_suspended() => self.resume()?,
            true if self.is_busy() => self.take_in(&mut self.backlog.take()).map(|()| Step::Suspended)?,
            true if self.runner.borrow_mut().can_go_on() => self.run(Runner::go_on)?,
            _ => Step::Stuck,
        };
        if !self.is_busy() {
            self.runner.borrow_mut().ask_for_state(is_closing, has_room);
        }
        Ok(step != Step::Stuck)
    }

    fn is_idle(&self) -> bool {
        !self.is_busy() && self.runner.borrow().is_idle()
    }

    fn hurry(&self) {
        if !self.is_busy() {
            self.pages.read_awaited();
        }
    }

    fn is_full(&self) -> bool {
        self.is_busy() || self.runner.borrow().is_full()
    }

    fn keeps_shared_pages_out(&self) -> bool {
        self.coroutine.borrow().is_suspended() && self.shared_pages.iter().any(|it| it.is_borrowed())
    }

    fn is_settled(&self) -> bool {
        !self.is_busy() && self.runner.borrow().is_settled()
    }

    fn is_due(&self, watermark: i64) -> bool {
        !self.has_begun_to_end.get() && self.runner.borrow().is_due(watermark)
    }

    fn fire(&self, watermark: i64, helping: usize) -> Result<usize> {
        let step = self.run(move |runner| runner.fire(watermark, helping))?;
        Ok(if let Step::Done(fired) = step { fired } else { 0 })
    }

    fn begin_to_end(&self) -> Result<()> {
        if self.has_begun_to_end.replace(true) { Ok(()) } else { self.run(Runner::end_epoch).map(drop) }
    }

    fn end_epoch(&self) -> Result<()> {
        self.has_begun_to_end.set(false);
        Ok(())
    }
}
