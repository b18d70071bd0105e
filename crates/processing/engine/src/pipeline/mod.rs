//! The API in which jobs are written.

mod batches;
mod connector;
mod keyed;
mod maps;
mod operator;
mod ordered_map;
mod spilling;
mod state;
mod stream;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;

use weir_catalog::log::Hazard;
use weir_state::Data;

pub use self::batches::{BatchOperator, BatchOutput, BatchSetup, Common};
pub(crate) use self::connector::held_topics;
pub use self::connector::{Appended, Commit, Destination, Edition, Partitions, Reader, Recovery, Sink, Skip, Source};
pub use self::keyed::{Either, Keyed};
pub use self::maps::{Keys, Maps, Names, Sweep};
pub use self::operator::{Current, Interrupt, Operator, Output, Setup};
pub use self::ordered_map::{Entries, OrderedMap};
pub use self::spilling::{HeapSize, Spilling, SpillingBroadcast, SpillingReplica};
pub use self::state::{Archive, Broadcast, Replica, State};
pub use self::stream::{Emitter, SideOutput, Stream};
use crate::Environment;
use crate::dataflow::{Context, Dataflow, Node, Outline, Pipe, Placed, Saved, SourceInput};
use crate::layout::Layout;
use crate::protocol::{Failure, Stage, WorkerIndex};
use crate::report::PartKind;

/// A job: a function that lays out a [`Pipeline`].
///
/// Every worker calls it at every start, and the coordinator too, so it must lay out the same pipeline each time.
#[derive(Clone)]
pub struct Job(Rc<dyn Fn(&Pipeline)>);

impl Job {
    /// The job that `lay_out` describes.
    pub fn new(lay_out: impl Fn(&Pipeline) + 'static) -> Job {
        Job(Rc::new(lay_out))
    }

    pub(crate) fn instantiate(&self, context: &Rc<Context>) -> Result<Dataflow, Failure> {
        let (dataflow, names, requirements) = Default::default();
        let pipeline = Pipeline(Rc::new(Parts { context: context.clone(), dataflow, names, requirements }));
        contain_panics(context, || {
            (self.0)(&pipeline);
            for (complaint, is_met) in pipeline.0.requirements.take() {
                assert!(is_met(&pipeline.dataflow()), "{complaint}");
            }
        })?;
        Ok(pipeline.0.dataflow.take())
    }

    pub(crate) fn outline(&self, environment: &Environment) -> Result<(Layout, Outline), Failure> {
        let dataflow = self.instantiate(&Context::new(environment, WorkerIndex(0), crate::Owners::equal(1)))?;
        Ok((dataflow.layout_with_leeway(environment), dataflow.outline))
    }
}

/// Runs a job's code, and turns a panic in it into a failure that names the operator.
pub(crate) fn contain_panics<T>(context: &Context, code: impl FnOnce() -> T) -> Result<T, Failure> {
    // Nothing that the code touched is used again: the failure ends the generation.
    let value = catch_unwind(AssertUnwindSafe(code)).map_err(|payload| {
        let text = payload.downcast_ref::<&str>().map(|text| (*text).to_owned());
        match text.or_else(|| payload.downcast_ref::<String>().cloned()) {
            Some(text) => context.blame_running(format!("it panicked: {text}")),
            None => resume_unwind(payload),
        }
    });
    context.check()?;
    Ok(value.expect("a panic is a failure"))
}

/// A job's sources, operators and sinks, while they are being laid out.
///
/// Checkpoints know each part by its name, so a name must be unique, and stay the same when the code changes.
#[derive(Clone)]
pub struct Pipeline(Rc<Parts>);

struct Parts {
    context: Rc<Context>,
    dataflow: RefCell<Dataflow>,
    names: RefCell<BTreeSet<Rc<str>>>,
    requirements: RefCell<Vec<Requirement>>,
}

/// What to say unless something holds once all of the job is laid out.
type Requirement = (String, Box<dyn Fn(&Dataflow) -> bool>);

impl Pipeline {
    /// The records of `source`. Its offsets are saved with every checkpoint.
    pub fn source<S: Source>(&self, name: &str, source: S) -> Stream<S::Record> {
        let (name, source, pipe) = (self.claim(name), Rc::new(source), self.pipe());
        let mut dataflow = self.dataflow();
        dataflow.outline.chart.add(&name, PartKind::Source, Stage::SOURCES, &pipe.trace);
        dataflow.outline.sources.insert(name.to_string(), source.clone());
        dataflow.inputs.push((name.clone(), Box::new(SourceInput::new(source, pipe.clone()))));
        Stream { pipeline: self.clone(), pipe, stage: Stage::SOURCES, origin: name }
    }

    /// Makes `sink` take part in every checkpoint. Streams reach it through its [`Destination`]s.
    pub fn sink(&self, name: &str, sink: Rc<dyn Sink>) {
        let name = self.claim(name);
        self.dataflow().outline.sinks.insert(name.to_string(), sink);
    }

    /// A stream that any number of operators can emit into, beside their main output.
    pub fn side_output<T: 'static>(&self) -> SideOutput<T> {
        SideOutput::new(self)
    }

    /// Gives the state called `operator/name` a version, which is 0 otherwise. A program cannot carry on from a
    /// checkpoint that has another.
    ///
    /// Weir sees for itself when a state's types change. Raise the version when only their meaning does, such as a
    /// unit. A state with an `opaque` or `saved_as` part must have one, or no other program can take over.
    pub fn declare_version(&self, state: &str, version: u32) {
        self.dataflow().versions.insert(state.to_owned(), version);
        let name = state.to_owned();
        let complaint = format!("a version is declared for `{state}`, but the job has no such state");
        self.require(complaint, move |dataflow| dataflow.states.contains_key(&name));
    }

    /// Says that the job's results are right in spite of `hazard` in the topic that `source` reads. Weir's log refuses it
    /// otherwise.
    ///
    /// ```
    /// # use weir_engine::*;
    /// /// For a job that rejects a reading which it has seen, and to which their order is nothing.
    /// fn take_any_producer(pipeline: &Pipeline) {
    ///     pipeline.tolerate("readings", Hazard::Repeats);
    ///     pipeline.tolerate("readings", Hazard::Reordering);
    /// }
    /// ```
    pub fn tolerate(&self, source: &str, hazard: Hazard) {
        let name = source.to_owned();
        self.dataflow().outline.tolerated.entry(name.clone()).or_default().insert(hazard);
        let complaint = format!("the job tolerates {hazard:?} in `{source}`, but has no such source");
        self.require(complaint, move |dataflow| dataflow.outline.sources.contains_key(&name));
    }

    /// Has Weir's log keep the topic that `source` reads for ever, whatever the cluster's retention. That suits small
    /// topics without which old results cannot be explained, such as prices.
    ///
    /// It sets the topic's `retention.ms` to -1, once, unless that is set already. An administrator can change it.
    pub fn keep_for_ever(&self, source: &str) {
        let name = source.to_owned();
        self.dataflow().outline.lasting.insert(name.clone());
        let complaint = format!("the job keeps `{source}` for ever, but has no such source");
        self.require(complaint, move |dataflow| dataflow.outline.sources.contains_key(&name));
    }

    /// What sources and sinks need in order to reach their systems.
    pub fn environment(&self) -> &Environment {
        &self.0.context.environment
    }

    pub(crate) fn context(&self) -> &Rc<Context> {
        &self.0.context
    }

    pub(crate) fn dataflow(&self) -> std::cell::RefMut<'_, Dataflow> {
        self.0.dataflow.borrow_mut()
    }

    fn pipe<T>(&self) -> Rc<Pipe<T>> {
        Pipe::new(self.context())
    }

    fn claim(&self, name: &str) -> Rc<str> {
        let name: Rc<str> = name.into();
        assert!(self.0.names.borrow_mut().insert(name.clone()), "two parts of the job are named `{name}`; rename one");
        name
    }

    pub(crate) fn add_node(&self, name: Rc<str>, stage: Stage, node: Rc<dyn Node>) {
        self.dataflow().nodes.push(Placed { name, stage, node, ended: Default::default() });
    }

    /// Records what leads to the `operator` that was laid out last, whose `state` must not miss any of it.
    pub(crate) fn note_upstream(&self, state: String, operator: &str) {
        let mut dataflow = self.dataflow();
        let upstream = dataflow.outline.chart.upstream(dataflow.outline.chart.newest());
        dataflow.upstream.insert(state, (operator.to_owned(), upstream));
    }

    /// The names of the sources and operators that lead to the operator which was laid out last.
    pub(crate) fn upstream_of_newest(&self) -> std::collections::BTreeSet<String> {
        let chart = &self.dataflow().outline.chart;
        chart.upstream(chart.newest())
    }

    /// Has the sources that lead to the operator which was laid out last give their append times. Says whether any is
    /// [timed by reading](Source::is_timed_by_reading).
    pub(crate) fn want_append_times(&self) -> bool {
        let (upstream, mut dataflow) = (self.upstream_of_newest(), self.dataflow());
        let inputs = dataflow.inputs.iter_mut().filter(|(name, _)| upstream.contains(&**name));
        inputs.for_each(|(_, input)| input.give_append_times(self.context()));
        dataflow.inputs.iter().any(|(name, input)| upstream.contains(&**name) && input.is_timed_by_reading())
    }

    /// Gives the append time of the records that a source is handing on, if it leads to a `dedup_by`. Unlike a record's
    /// own, this leaves out jumps of the log's clock.
    #[doc(hidden)]
    pub fn append_time(&self) -> impl Fn() -> Option<i64> + use<> {
        let context = self.context().clone();
        move || context.appended_ms.get()
    }

    fn require(&self, complaint: String, is_met: impl Fn(&Dataflow) -> bool + 'static) {
        self.0.requirements.borrow_mut().push((complaint, Box::new(is_met)));
    }

    pub(crate) fn require_watermarks(&self, user: &str) {
        let complaint = format!("`{user}` uses event time, but no source has watermarks; read one with `read_timed`");
        self.require(complaint, |dataflow| !dataflow.timed_sources.is_empty());
    }

    pub(crate) fn add_state(&self, name: &str, state: Rc<dyn Saved>) {
        let name = self.claim(name).to_string();
        state.contents().check_types().unwrap_or_else(|unfit| panic!("in the state `{name}`, {unfit}"));
        let mut dataflow = self.dataflow();
        dataflow.outline.states.insert(name.clone());
        dataflow.states.insert(name, state);
    }
}
