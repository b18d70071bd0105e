use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_state::Key;
use weir_state::{ArchiveKind, Pages, Residency, Turn, heap_bytes};

use super::{Archive, Broadcast, Data, Emitter, Pipeline, Replica, SideOutput, State};
use crate::dataflow::{Alarm, Cold, Fetch, Kind, Outlet, PageFetch, Prefetch, Restate, Values};
use crate::protocol::Stage;
use crate::time::PendingTimers;

/// A step of a job that remembers things for each key.
///
/// Whatever it must remember after a crash goes into state that it got from its [`Setup`]. Its other fields
/// start anew with every recovery.
///
/// ```
/// # use weir_engine::*;
/// /// Passes on only the first record of each key.
/// struct First(State<String, bool>);
///
/// impl Operator for First {
///     type Key = String;
///     type Input = i64;
///     type Output = i64;
///
///     fn process(&mut self, id: Current<String>, cents: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
///         if self.0.get(id).is_none() {
///             *self.0.get_mut(id) = true;
///             output.emit(id, *cents);
///         }
///         Ok(())
///     }
/// }
///
/// fn without_repeats(payments: Keyed<String, i64>) -> Keyed<String, i64> {
///     payments.process("first", |setup| First(setup.state("seen")))
/// }
/// ```
pub trait Operator: Sized + 'static {
    /// What its records and its state are keyed by.
    type Key: Key;
    /// What it takes in.
    type Input: 'static;
    /// What it emits, under the same keys.
    type Output: 'static;

    /// Handles one record. An error or a panic stops the job, and nothing of the epoch is committed.
    fn process(
        &mut self,
        key: Current<'_, Self::Key>,
        input: &Self::Input,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt>;

    /// Called when the watermark reaches a time that was set with [`Timers`](crate::Timers). It cannot read archives.
    fn on_timer(&mut self, _key: Current<'_, Self::Key>, _time: i64, _output: &mut Output<Self>) -> anyhow::Result<()> {
        anyhow::bail!("it set a timer, but has no `on_timer`; add one")
    }

    /// Called when all of an epoch's records have been handled, and all broadcast tables have all of it.
    /// What it writes and emits still belongs to that epoch.
    fn end_epoch(&mut self, _output: &mut Output<Self>) -> anyhow::Result<()> {
        Ok(())
    }
}

/// A key that this worker owns. Only its holder can touch the key's state, or emit under it.
#[derive(Debug)]
pub struct Current<'a, K> {
    key: &'a K,
    pub(crate) turn: Turn,
}

impl<'a, K> Current<'a, K> {
    pub(crate) fn new(key: &'a K) -> Current<'a, K> {
        Current::in_turn(key, Turn::default())
    }

    pub(crate) fn in_turn(key: &'a K, turn: Turn) -> Current<'a, K> {
        Current { key, turn }
    }
}

impl<K> Clone for Current<'_, K> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K> Copy for Current<'_, K> {}

impl<K> std::ops::Deref for Current<'_, K> {
    type Target = K;

    fn deref(&self) -> &K {
        self.key
    }
}

/// An operator's main output.
pub struct Output<O: Operator>(pub(super) Emitter<(O::Key, O::Output)>);

impl<O: Operator> Output<O> {
    /// Hands `value` to the next step.
    #[inline(always)]
    pub fn emit(&mut self, key: Current<'_, O::Key>, value: O::Output) {
        self.0.emit((O::Key::clone(&key), value));
    }
}

/// Why [`Operator::process`] did not finish: it failed, or it has to wait for an [`Archive`]. Pass it on with `?`.
#[derive(Debug)]
pub struct Interrupt(Option<anyhow::Error>);

impl Interrupt {
    pub(super) const WAITING: Interrupt = Interrupt(None);

    pub(crate) fn into_failure(self) -> Option<anyhow::Error> {
        self.0
    }
}

impl<E: Into<anyhow::Error>> From<E> for Interrupt {
    fn from(error: E) -> Interrupt {
        Interrupt(Some(error.into()))
    }
}

/// Gives an operator its state and its side outputs while it is being built.
pub struct Setup<O: Operator> {
    pub(crate) pipeline: Pipeline,
    pub(crate) operator: Rc<str>,
    pub(super) stage: Rc<Cell<Stage>>,
    /// Its place in the job's graph.
    pub(super) part: usize,
    /// Those that lead to the operator.
    pub(super) outlets: BTreeSet<Outlet>,
    pub(crate) pages: Rc<Pages>,
    pub(crate) prefetches: Vec<Prefetch>,
    pub(crate) fetches: Vec<Fetch>,
    pub(crate) page_fetches: Vec<PageFetch>,
    pub(crate) shared_pages: Vec<Rc<Pages>>,
    pub(crate) before_end: Vec<Box<dyn FnMut()>>,
    pub(crate) after_end: Vec<Box<dyn Fn()>>,
    pub(crate) restatements: Vec<Restate<O>>,
    /// Each goes off only once those before it have nothing due.
    pub(crate) alarms: Vec<Box<dyn Alarm<O>>>,
    pub(crate) timers: Option<Rc<PendingTimers<O::Key>>>,
}

impl<O: Operator> Setup<O> {
    pub(super) fn new(pipeline: &Pipeline, operator: Rc<str>, stage: Stage, tokens: weir_state::TokenSet) -> Setup<O> {
        let stage = Rc::new(Cell::new(stage));
        Setup {
            pipeline: pipeline.clone(),
            pages: Pages::new(&pipeline.context().budget, &operator, tokens, Residency::WhileThereIsRoom),
            operator,
            stage,
            part: pipeline.dataflow().outline.chart.newest(),
            outlets: BTreeSet::new(),
            prefetches: Vec::new(),
            fetches: Vec::new(),
            page_fetches: Vec::new(),
            shared_pages: Vec::new(),
            before_end: Vec::new(),
            after_end: Vec::new(),
            alarms: Vec::new(),
            restatements: Vec::new(),
            timers: None,
        }
    }

    /// One value for each key. There may be far more than fit in memory.
    pub fn state<V: Data>(&mut self, name: &str) -> State<O::Key, V> {
        State(self.values(name))
    }

    pub(crate) fn values<V: Data>(&mut self, name: &str) -> Rc<Values<O::Key, V>> {
        self.table(name, Kind::Keyed, heap_bytes)
    }

    pub(super) fn table<V: Data>(&mut self, name: &str, kind: Kind, weigh: fn(&V) -> usize) -> Rc<Values<O::Key, V>> {
        let name = format!("{}/{name}", self.operator);
        let values = Rc::new(Values::new(self.pipeline.context(), &self.pages, &name, kind, weigh));
        self.pipeline.add_state(&name, values.clone());
        let table = values.table.clone();
        self.prefetches.push(Box::new(move |spots, turns| table.borrow_mut().look_ahead(spots, turns)));
        values
    }

    pub(super) fn cold<K: Key, V: Data>(&mut self, name: &str, cold: Cold<K, V>) -> Rc<Cold<K, V>> {
        let cold = Rc::new(cold.uniting_spellings());
        self.pipeline.add_state(&format!("{}/{name}", self.operator), cold.clone());
        let unsettled = cold.clone();
        self.after_end.push(Box::new(move || unsettled.settle()));
        cold
    }

    /// Any number of values for each key, in numbered slots, which may be far more than fits in memory.
    ///
    /// With a `retention`, a slot that lies further than that below its key's highest may be forgotten.
    pub fn archive<V: Data>(&mut self, name: &str, retention: Option<u64>) -> Archive<O::Key, V> {
        Archive::new(self, name, ArchiveKind::Slots, retention)
    }

    /// Lets the operator emit into `side_output`.
    pub fn emitter<T: 'static>(&mut self, side_output: &SideOutput<T>) -> Emitter<T> {
        let emitter = side_output.emitter(self.stage.clone());
        emitter.pipe.leave(self.part);
        emitter.pipe.trace.outlets.borrow_mut().extend(&self.outlets);
        emitter
    }

    /// Lets the operator read `broadcast`, and makes its epochs end only after the table's do.
    pub fn read<K, V>(&mut self, broadcast: &Broadcast<K, V>) -> Replica<K, V> {
        self.come_after(broadcast.stage, broadcast.part);
        Replica(broadcast.state.clone())
    }

    pub(super) fn come_after(&mut self, stage: Stage, part: usize) {
        self.stage.set(self.stage.get().max(stage));
        self.pipeline.dataflow().outline.chart.parts[self.part].inputs.push(part);
    }
}
