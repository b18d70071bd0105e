//! Operators that take whole batches, and wait for their state where they stand. Jobs in SQL are made of these.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::task::Poll;

use anyhow::Result;
use weir_catalog::job::Epoch;
use weir_runtime::version::ClusterVersion;
use weir_state::Key;

use super::{Data, Emitter, Maps, Pipeline, SideOutput, Stream};
use crate::dataflow::{BatchNode, UpgradeCheck, Values};
use crate::protocol::Stage;
use crate::report::{PartKind, StoppedView};
use crate::resuming::{edition_note, marks, resumption_note};
use crate::{Offsets, Replays};

/// A step that gets records as they come, whatever their keys. It may touch only the state of keys that its worker owns.
///
/// An error stops the job, and nothing of the epoch is committed.
pub trait BatchOperator: 'static {
    /// What it takes in.
    type Input: 'static;
    /// What it emits.
    type Output: 'static;

    /// Called once in each generation, after the state has been restored and before the first record.
    fn start(&mut self, _output: &BatchOutput<Self::Output>) -> Result<()> {
        Ok(())
    }

    /// Handles some records.
    fn process(&mut self, batch: Vec<Self::Input>, output: &BatchOutput<Self::Output>) -> Result<()>;

    /// Called when all of an epoch's records have been handled. What it writes and emits still belongs to that epoch.
    fn end_epoch(&mut self, output: &BatchOutput<Self::Output>) -> Result<()>;
}

/// The output of a [`BatchOperator`].
pub struct BatchOutput<T>(Emitter<T>);

impl<T> BatchOutput<T> {
    /// Hands `record` to the next step.
    pub fn emit(&self, record: T) {
        self.0.emit(record);
    }

    /// Lets the worker do other things, and returns when there is room for more output.
    pub fn pause(&self) {
        self.0.context.pause();
    }

    /// Lets the worker do other things until `future` is ready.
    pub fn wait<Outcome: 'static>(&self, future: impl Future<Output = Outcome> + 'static) -> Outcome {
        let (context, outcome) = (&self.0.context, Rc::new(Cell::new(None)));
        let (waiting, slot) = (context.clone(), outcome.clone());
        let _task = context.environment.host.spawn(async move {
            slot.set(Some(future.await));
            waiting.waker.wake();
        });
        context.wait_for(|| outcome.take().map_or(Poll::Pending, Poll::Ready))
    }
}

/// Gives a [`BatchOperator`] its state and its side outputs while it is being built.
pub struct BatchSetup {
    pipeline: Pipeline,
    stage: Stage,
}

impl BatchSetup {
    /// An ordered map of bytes for each key. Checkpoints know it by `name` alone, whatever the operator is called.
    pub fn maps<K: Key>(&self, name: &str) -> Maps<K> {
        Maps::new(&self.pipeline, name, 4)
    }

    /// The same with a quarter of the memory, for maps that usually hold little.
    pub fn minor_maps<K: Key>(&self, name: &str) -> Maps<K> {
        Maps::new(&self.pipeline, name, 1)
    }

    /// What the status says of the job's views. Each checkpoint takes the lists of all workers, as they are at its barrier.
    pub fn stopped_views(&self) -> Rc<RefCell<Vec<StoppedView>>> {
        self.pipeline.dataflow().outline.chart.stopped_views.clone()
    }

    /// Lets the operator emit into `side_output`.
    pub fn emitter<T: 'static>(&self, side_output: &SideOutput<T>) -> Emitter<T> {
        side_output.emitter(Rc::new(Cell::new(self.stage)))
    }
}

impl<T: 'static> Stream<T> {
    /// Runs the operator that `build` makes, on the workers where the records are.
    #[doc(hidden)]
    pub fn process_batches<O: BatchOperator<Input = T>>(
        self,
        name: &str,
        build: impl FnOnce(&BatchSetup) -> O,
    ) -> Stream<O::Output> {
        let (pipeline, name) = (self.pipeline.clone(), self.pipeline.claim(name));
        self.chart(&name, PartKind::Operator);
        let operator = build(&BatchSetup { pipeline: pipeline.clone(), stage: self.stage });
        let next = Stream { origin: name.clone(), ..self.successor(self.stage) };
        let output = BatchOutput(Emitter { pipe: next.pipe.clone(), context: pipeline.context().clone() });
        let node = BatchNode::new(pipeline.context(), operator, output);
        pipeline.add_node(name.clone(), next.stage, node.clone());
        self.attach(name, move |batch| node.consume(batch));
        next
    }
}

/// One value of the whole job, which checkpoints keep. All workers must end each epoch with the same.
pub struct Common<T>(Rc<Values<u8, T>>);

impl<T: Clone + Default> Common<T> {
    /// The value, once the state has been restored.
    pub fn get(&self) -> T {
        self.0.table.borrow().get(&0).cloned().unwrap_or_default()
    }

    /// Replaces it.
    pub fn set(&self, value: T) {
        *self.0.table.borrow_mut().entry(&0) = value;
    }
}

#[doc(hidden)]
impl Pipeline {
    /// Which worker this is, and how many there are.
    pub fn share(&self) -> (usize, usize) {
        (self.context().here.0, self.context().workers)
    }

    /// Which worker owns which keys.
    pub fn owners(&self) -> crate::Owners {
        self.context().owners.clone()
    }

    /// The epoch with which this generation begins. Each of its later ones is one higher.
    pub fn first_epoch(&self) -> Epoch {
        self.context().first_epoch.get()
    }

    /// Whether the job has had an earlier epoch. Its first need not be 1: not after a restore, nor under a removed job's name.
    #[doc(hidden)]
    pub fn has_past(&self) -> bool {
        self.context().has_past.get()
    }

    /// The one that this worker is laid out for.
    pub fn generation(&self) -> weir_catalog::job::Generation {
        self.context().generation.get()
    }

    /// The cluster version, on which all workers agree. When it is raised, a job that has asked is laid out again.
    ///
    /// This is for a job whose workers may be of two releases of Weir at once.
    pub fn cluster_version(&self) -> ClusterVersion {
        *self.dataflow().outline.cluster_version.insert(self.context().cluster_version.get())
    }

    /// Has Weir's log [keep the order](weir_catalog::log::KeepOrder) of all records. It needs cluster version 2.
    pub fn keep_order_of_log(&self) {
        self.dataflow().outline.needs_order = true;
    }

    /// The [identity](crate::Partitions::identity) of the input that a worker reads as `source`.
    pub fn identity_of(&self, source: &str) -> Option<String> {
        self.context().identities.borrow().get(source).cloned()
    }

    /// Its [edition](crate::Partitions::edition).
    pub fn edition_of(&self, source: &str) -> Option<String> {
        self.identity_of(&edition_note(source))
    }

    /// The *marks* called `name`, as this generation begins: an offset for each of some partitions. Unlike a state, they
    /// outlast a program that has no use for them.
    pub fn marks(&self, name: &str) -> BTreeMap<u32, i64> {
        marks(&self.context().identities.borrow(), name)
    }

    /// Takes new [marks](Self::marks) by their name, for this epoch's checkpoint. Only one worker may raise each.
    /// It needs cluster version 2.
    pub fn raised_marks(&self) -> Rc<RefCell<Offsets>> {
        self.dataflow().outline.chart.marks.clone()
    }

    /// Its [starts](crate::Partitions::fix_starts).
    pub fn starts_of(&self, source: &str) -> Offsets {
        crate::resuming::starts(&self.context().identities.borrow(), source)
    }

    /// Whether a `source` that can replay goes on where this program or any earlier one has stopped.
    pub fn is_resumed(&self, source: &str) -> bool {
        self.identity_of(&resumption_note(source)).is_some()
    }

    /// Hands the [`Maps`] called `name` on from checkpoint to checkpoint, though no operator has them.
    pub fn keep_maps<K: Key>(&self, name: &str) {
        Maps::<K>::new(self, name, 1);
    }

    /// The [`Common`] value called `name`.
    ///
    /// Before this program may take over the job, `check` is given the latest checkpoint's value, its
    /// [`Replays`], and how far each source has ever been read. It refuses the upgrade, or names the topics that it will read again.
    pub fn common<T: Data + Clone + Default>(
        &self,
        name: &str,
        check: impl AsyncFn(T, Replays, Offsets) -> Result<BTreeSet<String>> + 'static,
    ) -> Common<T> {
        let (values, check) = (Rc::new(Values::broadcast(self.context(), name)), Rc::new(check));
        self.add_state(name, values.clone());
        let common = Common(values.clone());
        let check: UpgradeCheck = Box::new(move |sources, offsets| {
            let (check, value) = (check.clone(), common.get());
            Box::pin(async move { check(value, sources, offsets).await })
        });
        self.dataflow().upgrade_checks.insert(name.to_owned(), check);
        Common(values)
    }
}
