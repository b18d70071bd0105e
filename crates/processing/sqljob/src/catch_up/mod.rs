//! How the parts that an upgrade adds get the past of their inputs.
//!
//! A part's name covers all that leads to it. So one that the checkpoint knows is *kept*, with its state, and all after
//! a new part are new. Those are *behind* until they have had each kept input's *history*: all of its rows as of the upgrade.
//! A node with state gives that from its state, in the first epoch. A source reads its topic again, over any number of
//! epochs. A node without state passes history on, unless a view has all of its rows and [lends](crate::lending) them.
//! A node that frees state never gives history from what is left: that comes from its view's [table](crate::tables),
//! or else it [computes it again](crate::steps) from that of its inputs.
//!
//! A view and its sinks must have one past. So where an earlier release has let a topic lack records, a new one of them is
//! [copied](crate::copying) from one that is kept.
//!
//! A *former* part is one of the [reserve](crate::reserve). It runs only if the checkpoint knows it as whole. Once it has
//! been *retired*, none does, so it can come back only as a new part.

mod admission;
mod duties;
mod history;
mod verdicts;

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::Result;
use weir::Pipeline;
use weir_engine::{Common, Waiver};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;
use weir_views::{Changes, Node, Provenance, Role};

use self::admission::Admission;
pub(crate) use self::duties::Duty;
use self::duties::{Duties, Fact, Known};
use self::verdicts::Past;
use crate::job::{Output, release_in};
use crate::order::Order;
use crate::provenance::{began_in_sql, keeps_input};
use crate::reserve::Parts;

/// Ends each refusal of an upgrade that 0.3.0 would have let lack records.
pub(crate) const NO_PARTIAL_PAST: &str = "See \"Views get all of their past\" in CHANGELOG.md";

/// What flows from one part to the next.
#[derive(Clone)]
pub(crate) struct Batch {
    pub changes: Changes,
    /// Whether the kept parts have had these rows before.
    pub is_history: bool,
}

pub(crate) struct Part {
    /// That of its state.
    pub name: String,
    pub inputs: Vec<usize>,
    /// It is a source whose history may begin wherever its topic now does. Only earlier releases plan this, or the next.
    pub may_lack_expired: bool,
    /// It is a source whose history may lack what compaction has removed.
    pub may_lack_compacted: bool,
    /// It is a sink of this part, which has no answer while a row fails here.
    pub view: Option<usize>,
    pub is_former: bool,
    /// Only the new job of a [staged](crate::staging) upgrade has it.
    pub is_staged: bool,
    /// It may be the reason to go back, so the former parts stay until it has an answer.
    is_on_trial: bool,
    /// It is an output, and can take its rows from the state of any of these.
    twins: Vec<usize>,
    /// It is a node whose rows come from the log, and these views have them all.
    pub lenders: Vec<usize>,
    /// It is such a view, in this job or for the next.
    may_lend: bool,
    /// It is a node whose rows have left the state, so that a [table](crate::tables) may have to give them.
    pub may_have_table: bool,
    /// The views that write its rows to their tables, if so.
    shown_by: Vec<usize>,
    /// It is a node that takes a source or a view as it is, whatever that lacks.
    inherits: bool,
    /// It is known to lack no records, if it was added in this round or an earlier one.
    whole_through: u64,
    kind: Kind,
}

#[derive(PartialEq)]
enum Kind {
    Source {
        topic: String,
    },
    /// Its history is made of that of its inputs. So is that of a node whose state lacks some of its output.
    Stateless,
    Stateful,
    Output {
        label: String,
        view: String,
        table: String,
    },
}

pub(crate) struct CatchUp {
    pub parts: Rc<[Part]>,
    known: Common<Known>,
    /// The topics in which the engine goes on. A job in Rust hands that on, but not what is `known`.
    resumed: BTreeSet<String>,
    /// Whether its workers are those of cluster version 3.
    pub is_third: bool,
    /// Whether they are those of version 4.
    pub is_fourth: bool,
    version: ClusterVersion,
    /// Whether its upgrade is [staged](crate::staging).
    pub is_staged: bool,
    /// Some of what its upgrade gives up.
    pub drops: BTreeSet<String>,
    duties: OnceCell<Duties>,
    /// For each source, whether at the latest barrier this worker had yet to read some of the topic's past.
    pub is_replaying: Vec<Cell<bool>>,
    is_over: Cell<bool>,
    needs_reserve: Cell<bool>,
}

/// The name of the part that `node` is.
pub(crate) fn name_of(node: &Node) -> String {
    name_of_id(node.id)
}

pub(crate) fn name_of_id(id: u128) -> String {
    format!("node {id:032x}")
}

/// The parts that have all of their past, given what a checkpoint knows as JSON.
pub(crate) fn whole_parts(known: &str) -> Result<BTreeSet<String>> {
    let Known { added, behind, .. } = serde_json::from_str(known)?;
    Ok(added.into_keys().filter(|name| !behind.contains(name)).collect())
}

impl CatchUp {
    pub fn new(
        pipeline: &Pipeline,
        parts: &Parts,
        partial_topics: &BTreeSet<String>,
        once_keyed: &BTreeSet<String>,
        order: Order,
    ) -> Rc<CatchUp> {
        let Parts { plan, own_nodes, outputs, changed, oldest_release, serving } = parts;
        let is_staged = outputs.iter().any(|it| it.is_staged);
        // Only workers of cluster version 2 can.
        let can_copy = order != Order::Arrival;
        let version = if can_copy { pipeline.cluster_version() } else { ClusterVersion::FIRST };
        let (is_third, is_fourth) = (version >= ClusterVersion::THIRD, version >= ClusterVersion::FOURTH);
        // An upgrade that an earlier release has planned is carried out as that would.
        let can_lend = is_third && plan.provenance.is_some();
        let may_lend = |it: &Output| {
            let is_view = it.topic.is_none() && !it.is_former;
            is_third && is_view && it.holds_its_rows() && plan.reads_the_log(it.node, |_| true)
        };
        let lenders = |node: usize| {
            let is_of_node = |it: &Output| match plan.nodes[node].inherits_from() {
                Some(name) => it.view.name == *name && it.node == plan.nodes[node].inputs[0],
                None => it.node == node,
            };
            let has_rows = |it: &Output| is_of_node(it) && may_lend(it);
            let views = (plan.nodes.len()..).zip(outputs).filter(|(_, it)| can_lend && has_rows(it));
            Vec::from_iter(views.map(|(part, _)| part))
        };
        let has_clocks = plan.has_clocks();
        let may_have_table = |node: usize| {
            let is_named = || outputs.iter().any(|it| it.node == node) || plan.nodes[node].forgets();
            has_clocks && is_named() && plan.reads_the_log(node, |_| true)
        };
        let shown_by = |node: usize| {
            let shows = |it: &Output| it.node == node && it.topic.is_none() && !it.is_former && !it.is_staged;
            let views = (plan.nodes.len()..)
                .zip(outputs)
                .filter(|(_, it)| shows(it) && !it.holds_its_rows() && may_have_table(node));
            Vec::from_iter(views.map(|(part, _)| part))
        };
        let whole_through = |name: &String| match &plan.provenance {
            Some(Provenance { unproved, .. }) if !unproved.contains(name) => u64::MAX,
            Some(provenance) => provenance.began_in_sql.into(),
            None => began_in_sql(outputs).into(),
        };
        let nodes = plan.nodes.iter().enumerate().map(|(place, node)| Part {
            name: name_of(node),
            inputs: node.inputs.clone(),
            may_lack_expired: matches!(node.role(), Role::Source(source) if partial_topics.contains(&source.topic)),
            may_lack_compacted: matches!(node.role(), Role::Source(it) if Waiver::Compacted(&it.topic).is_in(partial_topics)),
            view: None,
            is_former: place >= *own_nodes,
            is_staged: serving.as_ref().is_some_and(|it| it.nodes.iter().all(|old| old.id != node.id)),
            is_on_trial: plan.relations.iter().any(|it| it.node == place && changed.contains(&it.name)),
            twins: Vec::new(),
            lenders: lenders(place),
            may_lend: false,
            may_have_table: may_have_table(place),
            shown_by: shown_by(place),
            inherits: node.inherits_from().is_some(),
            whole_through: if keeps_input(node) { whole_through(&name_of(node)) } else { u64::MAX },
            kind: match node.role() {
                Role::Source(source) => Kind::Source { topic: source.topic.clone() },
                Role::Stateless => Kind::Stateless,
                Role::Keyed if node.forgets() => Kind::Stateless,
                Role::Constant(_) | Role::Keyed => Kind::Stateful,
            },
        });
        let (nodes, mut is_partial) = (Vec::from_iter(nodes), Vec::new());
        for node in &nodes {
            let inherits = node.kind == Kind::Stateless && node.inputs.iter().any(|&input| is_partial[input]);
            is_partial.push(inherits || node.may_lack_expired || node.may_lack_compacted);
        }
        let needs_twin = |it: &Output| {
            it.holds_its_rows() && !it.is_former && is_partial[it.node] && !planted("sink-has-its-own-past")
        };
        let twins = |output: &Output| {
            let is_twin = |it: &Output| it.view.name == output.view.name && needs_twin(it) && needs_twin(output);
            Vec::from_iter((plan.nodes.len()..).zip(outputs).filter(|(_, it)| is_twin(it)).map(|(part, _)| part))
        };
        // A view whose old form needs no reserve may still be the reason to go back.
        let is_recent = |output: &Output| {
            oldest_release.is_some_and(|it| it < release_in(&output.view.table))
                && !planted("reserve-waits-only-for-its-successors")
        };
        // One that is staged must not make a view fail that serves.
        let view_of = |sink: &Output| {
            outputs
                .iter()
                .position(|it| it.topic.is_none() && it.view.name == sink.view.name && it.is_staged == sink.is_staged)
        };
        let outputs = outputs.iter().map(|output| Part {
            name: output.state.clone(),
            inputs: vec![output.node],
            may_lack_expired: false,
            may_lack_compacted: false,
            view: view_of(output)
                .filter(|_| output.topic.is_some() && !output.is_former)
                .map(|it| plan.nodes.len() + it),
            is_former: output.is_former,
            is_staged: output.is_staged,
            is_on_trial: !output.is_former && (changed.contains(&output.view.name) || is_recent(output)),
            twins: if can_copy { twins(output) } else { Vec::new() },
            lenders: Vec::new(),
            may_lend: may_lend(output),
            may_have_table: false,
            shown_by: Vec::new(),
            inherits: false,
            whole_through: whole_through(&output.state),
            kind: Kind::Output {
                label: output.title(),
                view: output.view.name.clone(),
                table: output.view.table.clone(),
            },
        });
        let parts: Rc<[Part]> = nodes.into_iter().chain(outputs).collect();
        let admission = Admission {
            environment: pipeline.environment().clone(),
            plan: plan.clone(),
            parts: parts.clone(),
            drops: partial_topics.clone(),
            once_keyed: once_keyed.clone(),
            starts: parts.iter().filter_map(Part::topic).map(|it| (it.clone(), pipeline.starts_of(it))).collect(),
            past: Past::of(pipeline, plan, partial_topics),
            order,
            version,
            rules: crate::progress::rules_now(pipeline, order),
        };
        let known = pipeline
            .common("the job's parts", async move |known, read, offsets| admission.check(known, read, offsets).await);
        let resumed = parts.iter().filter_map(Part::topic).filter(|it| pipeline.is_resumed(it)).cloned().collect();
        let is_replaying = vec![Cell::new(false); parts.len()];
        let (is_over, needs_reserve) = (Cell::new(false), Cell::new(true));
        Rc::new(CatchUp {
            parts,
            known,
            resumed,
            is_third,
            is_fourth,
            version,
            is_staged,
            drops: partial_topics.clone(),
            duties: OnceCell::new(),
            is_replaying,
            is_over,
            needs_reserve,
        })
    }

    /// This and what follows may be called only once the state has been restored.
    pub fn duty(&self, part: usize) -> Duty {
        self.duties().parts[part]
    }

    /// The table that gives the history of the node `part`, in this generation.
    pub fn table_for(&self, part: usize) -> Option<&String> {
        self.duties().tables.get(&part)
    }

    pub fn round(&self) -> u64 {
        self.duties().round
    }

    /// Whether this generation is the first of its round.
    pub fn opens_round(&self) -> bool {
        self.duties().opens_round
    }

    /// Tells `part` from one of the same name that has been dropped before.
    pub fn key_of(&self, part: usize) -> String {
        format!("{} of round {}", self.parts[part].name, self.duty(part).added)
    }

    pub fn needs_reserve(&self) -> bool {
        self.needs_reserve.get()
    }

    pub fn has_reserve(&self) -> bool {
        (0..self.parts.len()).any(|part| self.parts[part].is_former && !self.is_retired(part))
    }

    /// The sources of the output `part`, each with whether it is known to have all of that.
    pub fn sources_of(&self, part: usize) -> BTreeMap<usize, bool> {
        let (mut pending, mut sources, mut doubted) = (BTreeSet::from([part]), Vec::new(), BTreeSet::new());
        while let Some(place) = pending.pop_last() {
            let part = &self.parts[place];
            if self.duty(place).added > part.whole_through {
                doubted.extend(topics_feeding(&self.parts, place));
            }
            sources.extend(part.topic().map(|topic| (place, topic)));
            pending.extend(part.inputs.iter().chain(part.lenders.iter().filter(|_| part.inherits)));
        }
        sources.into_iter().map(|(source, topic)| (source, !doubted.contains(topic))).collect()
    }

    /// Whether `part` takes no more input, and has no use for its state.
    pub fn is_retired(&self, part: usize) -> bool {
        self.parts[part].is_former && (!self.needs_reserve() || self.duty(part).is_retired)
    }

    /// The changes in `batches` that are news to `part`.
    pub fn news(&self, part: usize, batches: Vec<Batch>) -> impl Iterator<Item = Changes> + use<> {
        let takes_history = self.duty(part).is_behind || planted("kept-part-takes-history");
        let batches = if self.is_retired(part) { Vec::new() } else { batches };
        batches.into_iter().filter(move |batch| takes_history || !batch.is_history).map(|batch| batch.changes)
    }

    /// Whether at the latest barrier this worker had yet to read some of any topic's past.
    pub fn has_past_to_read(&self) -> bool {
        self.is_replaying.iter().any(Cell::get)
    }

    /// Whether the [rejects](crate::rejects) of the source `part` wait until its views are shown.
    pub fn holds_rejects_back(&self, part: usize) -> bool {
        self.parts[part].is_former || self.parts[part].is_staged && self.is_fourth
    }

    /// Whether an epoch of this generation has ended with no history left to read.
    pub fn is_over(&self) -> bool {
        self.is_over.get()
    }

    /// Notes at the end of an epoch whether any worker `is_replaying`, and for each part whether it `has_answer`.
    /// Its reserve stays until it `may_retire` that. In the `failing` parts themselves, some rows fail.
    pub fn end_epoch(
        &self,
        is_replaying: bool,
        may_retire: impl FnOnce() -> bool,
        failing: &[usize],
        has_answer: impl Fn(usize) -> bool,
    ) {
        self.is_over.set(!is_replaying);
        let have_answers = (0..self.parts.len()).all(|part| !self.parts[part].is_on_trial || has_answer(part));
        if have_answers && (!self.has_reserve() || may_retire()) {
            self.needs_reserve.set(false);
        }
        let Duties { round, parts, topics, .. } = self.duties();
        let parts = || (0..parts.len()).filter(|&it| !self.is_retired(it)).map(|it| (&self.parts[it], parts[it]));
        let behind = parts().filter(|(_, duty)| duty.is_behind && is_replaying);
        let names = parts().flat_map(|(part, duty)| part.names().map(move |name| (name.clone(), duty.added)));
        let facts =
            parts().flat_map(|(part, duty)| Vec::from_iter(duty.facts().map(|(fact, value)| (fact.of(part), value))));
        let lenders = self.parts.iter().enumerate().filter(|(_, it)| it.may_lend);
        let complete = lenders.filter_map(|(place, view)| match (self.is_fourth, failing.contains(&place)) {
            (true, false) => Some((Fact::Complete.of(view), 1)),
            (false, true) => Some((Fact::Flawed.of(view), 1)),
            _ => None,
        });
        let tables = parts().filter_map(|(node, _)| {
            Some((
                Fact::Shown.of(node)
                    + self.parts[*node.shown_by.iter().find(|view| has_answer(**view))?].names().last()?,
                1,
            ))
        });
        let known = Known {
            round: *round,
            added: names.chain(facts).chain(complete).chain(tables).collect(),
            behind: behind.map(|(part, _)| part.name.clone()).collect(),
            topics: topics.clone(),
        };
        if known != self.known.get() {
            self.known.set(known);
        }
    }

    fn duties(&self) -> &Duties {
        self.duties.get_or_init(|| {
            Duties::new(&self.parts, self.known.get(), &self.resumed, self.version)
                .unwrap_or_else(|error| panic!("{error}"))
        })
    }
}

impl Part {
    /// The one that it reads, if it is a source.
    pub fn topic(&self) -> Option<&String> {
        if let Kind::Source { topic } = &self.kind { Some(topic) } else { None }
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        [&self.name].into_iter().chain(if let Kind::Output { table, .. } = &self.kind { Some(table) } else { None })
    }
}

/// The topics whose records reach `part` through no state.
fn topics_feeding(parts: &[Part], part: usize) -> BTreeSet<&String> {
    let (mut pending, mut topics) = (BTreeSet::from([part]), BTreeSet::new());
    while let Some(place) = pending.pop_last() {
        topics.extend(parts[place].topic());
        if place == part || parts[place].kind == Kind::Stateless {
            pending.extend(&parts[place].inputs);
        }
    }
    topics
}
