//! One worker's instance of a job: what the pipeline API builds, and what the worker drives.

mod batched;
mod batching;
mod chart;
mod cold;
mod combiner;
mod contents;
mod context;
mod coroutine;
mod edge;
mod input;
mod keyed;
mod outbox;
mod pipe;
mod restating;
mod saved;
mod values;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_catalog::job::Epoch;
use weir_catalog::log::Hazard;
use weir_runtime::version::ClusterVersion;

pub(crate) use self::batched::BatchNode;
pub(crate) use self::batching::{Batching, keep_order};
pub(crate) use self::chart::{Chart, Outlet, Trace};
pub(crate) use self::cold::Cold;
pub(crate) use self::combiner::Combiner;
pub use self::contents::Entry;
pub(crate) use self::contents::{Contents, Visit, add_fields, scan_adding_fields};
pub(crate) use self::context::Context;
pub(crate) use self::edge::{Edge, Shuffle};
pub(crate) use self::input::{Input, SourceInput};
pub(crate) use self::keyed::{Alarm, Fetch, KeyedNode, PageFetch, Prefetch, Restate, check_read_bytes};
pub(crate) use self::pipe::{Flush, Pipe};
pub(crate) use self::restating::Imported;
pub(crate) use self::saved::{Durable, Saved, SavedState, Snapshot, States, decode_all, encode, save};
pub(crate) use self::values::{Copies, Kind, Values, are_released};
use crate::Environment;
use crate::layout::{Layout, Leeway};
use crate::pipeline::{Partitions, Sink};
use crate::protocol::Stage;
use crate::time::SourceTimes;

/// All parts of a job, each list in an order in which records only flow forwards.
#[derive(Default)]
pub(crate) struct Dataflow {
    pub inputs: Vec<(Rc<str>, Box<dyn Input>)>,
    pub timed_sources: Vec<Rc<SourceTimes>>,
    pub pipes: Vec<Rc<dyn Flush>>,
    pub edges: Vec<Rc<dyn Edge>>,
    pub nodes: Vec<Placed>,
    pub states: States,
    /// How many states each operator restates, by its place in the chart.
    pub restated: BTreeMap<usize, usize>,
    pub outline: Outline,
    /// The pipes that end in each destination.
    pub ends: BTreeMap<String, Vec<Rc<Batching>>>,
    /// The columns of each destination that has any.
    pub tables: BTreeMap<String, String>,
    /// The destinations with a key, once for each of their [nearest outlets](Trace::nearest), or with none.
    pub keyed_tables: Vec<(String, Option<Outlet>)>,
    /// The declared versions of states.
    pub versions: BTreeMap<String, u32>,
    pub leeway: Leeway,
    /// See [`Layout::upstream`].
    pub upstream: BTreeMap<String, (String, BTreeSet<String>)>,
    /// How many [`Maps`](crate::Maps) there are.
    pub maps: Rc<Cell<usize>>,
    /// By the name of the state that each reads.
    pub upgrade_checks: BTreeMap<String, UpgradeCheck>,
}

/// See [`Pipeline::common`](crate::Pipeline::common).
pub(crate) type UpgradeCheck =
    Box<dyn Fn(crate::Replays, crate::Offsets) -> LocalBoxFuture<'static, anyhow::Result<BTreeSet<String>>>>;

/// What the coordinator needs to know of a job.
#[derive(Default)]
pub(crate) struct Outline {
    pub sources: BTreeMap<String, Rc<dyn Partitions>>,
    /// What the job tolerates in each source.
    pub tolerated: BTreeMap<String, BTreeSet<Hazard>>,
    /// The sources whose topics are to be kept for ever.
    pub lasting: BTreeSet<String>,
    pub sinks: BTreeMap<String, Rc<dyn Sink>>,
    pub states: BTreeSet<String>,
    pub chart: Chart,
    /// Whether it needs the order of records in different partitions.
    pub needs_order: bool,
    /// The cluster version for which it is laid out, if that makes a difference.
    pub cluster_version: Option<ClusterVersion>,
}

const LAYOUT_OF_VERSION: &str = "the layout of cluster version ";

impl Outline {
    /// Names each source, sink and piece of state, and any cluster version after the first.
    pub fn parts(&self) -> BTreeSet<String> {
        let sources = self.sources.keys().map(|name| format!("the source `{name}`"));
        let sinks = self.sinks.keys().map(|name| format!("the sink `{name}`"));
        let states = self.states.iter().map(|name| format!("the state `{name}`"));
        let version = self.cluster_version.filter(|&it| it > ClusterVersion::FIRST);
        sources.chain(sinks).chain(states).chain(version.map(|it| format!("{LAYOUT_OF_VERSION}{it}"))).collect()
    }

    /// The cluster version for which the job with these [`parts`](Self::parts) was laid out.
    pub fn version_of(parts: &BTreeSet<String>) -> ClusterVersion {
        let named = parts.iter().find_map(|part| part.strip_prefix(LAYOUT_OF_VERSION)?.parse().ok());
        named.map_or(ClusterVersion::FIRST, ClusterVersion)
    }
}

/// A node, and where it stands.
pub(crate) struct Placed {
    pub name: Rc<str>,
    pub stage: Stage,
    pub node: Rc<dyn Node>,
    /// The last epoch that it has ended.
    pub ended: Cell<Epoch>,
}

/// An operator that holds records back, and so has a part in closing an epoch.
pub(crate) trait Node {
    /// Begins to emit what an import has brought. Until that is done, it is full.
    fn restate(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Asks for what records wait for. If it `has_room`, goes on with some that have it. Says whether there were any.
    fn advance(&self, _is_closing: bool, _has_room: bool) -> anyhow::Result<bool> {
        Ok(false)
    }

    /// Whether [`Node::advance`] is sure to do nothing. A job in SQL has hundreds of nodes, of which few are at work.
    fn is_idle(&self) -> bool {
        false
    }

    /// Asks for all pages that records wait for. Called once it has all of the epoch's input.
    fn hurry(&self) {}

    /// Whether so many records wait that it must be given no more.
    fn is_full(&self) -> bool {
        false
    }

    /// Whether it waits with a value of a broadcast table in hand, so that a page which another node needs cannot come in.
    fn keeps_shared_pages_out(&self) -> bool {
        false
    }

    /// Whether no records wait.
    fn is_settled(&self) -> bool {
        true
    }

    /// Whether it has timers up to `watermark`.
    fn is_due(&self, _watermark: i64) -> bool {
        false
    }

    /// Fires at most `helping` of those timers, and says how many. Called once it has all of the epoch's input.
    fn fire(&self, _watermark: i64, _helping: usize) -> anyhow::Result<usize> {
        Ok(0)
    }

    /// Does the part of ending the epoch that may have to wait. It is not settled until that is done.
    fn begin_to_end(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Emits all that belongs to the epoch. Called after its input has been processed, and its timers fired.
    fn end_epoch(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

impl Dataflow {
    pub fn layout(&self, environment: &Environment) -> Layout {
        let state = |(name, state): (&String, &Rc<dyn Saved>)| {
            (name.clone(), state.contents().layout().with_version(self.versions.get(name).copied()))
        };
        let has_state = |operator: &str| {
            self.states.keys().any(|it| it.strip_prefix(operator).is_some_and(|it| it.starts_with('/')))
        };
        let operators = self.nodes.iter().filter(|node| has_state(&node.name));
        Layout {
            stages: operators.map(|node| (node.name.to_string(), node.stage)).collect(),
            program: environment.settings.program.digest.clone(),
            states: self.states.iter().map(state).collect(),
            sources: self.outline.sources.keys().cloned().collect(),
            sinks: self.outline.sinks.keys().cloned().collect(),
            tables: self.tables.clone(),
            upstream: self.upstream.clone(),
            leeway: Leeway::default(),
        }
    }

    pub fn layout_with_leeway(&self, environment: &Environment) -> Layout {
        Layout { leeway: self.leeway.clone(), ..self.layout(environment) }
    }

    /// With event time there is one more, which is empty. Its barriers tell all workers whether any has timers left.
    pub fn last_stage(&self) -> Stage {
        let last = self.edges.iter().map(|edge| edge.stage()).max().unwrap_or(Stage::SOURCES);
        if self.timed_sources.is_empty() { last } else { last.next() }
    }

    /// Pushes every record that is in a pipe as far as it can go.
    pub fn flush(&self) {
        self.pipes.iter().for_each(|pipe| pipe.flush());
    }
}
