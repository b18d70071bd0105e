//! How the parts that an upgrade adds get the past of their inputs.
//!
//! A part's name covers all that leads to it. So one that the checkpoint knows is *kept*, with its state, and all after
//! a new part are new. Those are *behind* until they have had each kept input's *history*: all of its rows as of the upgrade.
//! A node with state gives that from its state, in the first epoch. A source reads its topic again, over any number of
//! epochs. A node without state passes history on.
//!
//! A view and its sinks must have one past. So where a topic may lack records, a new one of them is
//! [copied](crate::copying) from one that is kept.
//!
//! A *former* part is one of the [reserve](crate::reserve). It runs only if the checkpoint knows it as whole. Once it has
//! been *retired*, none does, so it can come back only as a new part.

mod admission;
mod history;

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use weir::{Data, Pipeline};
use weir_engine::{Common, compacted_part};
use weir_runtime::faults::planted;
use weir_views::{Changes, Node, Role};

use self::admission::Admission;
use crate::job::{Output, release_in};
use crate::order::Order;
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
    /// What a [`Provenance`](weir_views::Provenance) calls it.
    identity: String,
    /// It is a source whose history may begin wherever its topic now does. Only earlier releases plan this, or the next.
    pub may_lack_expired: bool,
    /// It is a source whose history may lack what compaction has removed.
    pub may_lack_compacted: bool,
    /// It is a sink of this part, which has no answer while a row fails here.
    pub view: Option<usize>,
    pub is_former: bool,
    /// It may be the reason to go back, so the former parts stay until it has an answer.
    is_on_trial: bool,
    /// It is an output, and can take its rows from the state of any of these.
    twins: Vec<usize>,
    kind: Kind,
}

#[derive(PartialEq)]
enum Kind {
    Source { topic: String },
    Stateless,
    Stateful,
    Output { label: String, view: String, table: String },
}

/// What each checkpoint says of the parts.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, Data)]
struct Known {
    /// Counts the upgrades that have added parts.
    round: u64,
    /// The round in which each part was added. An output is here under the name of its table too.
    added: BTreeMap<String, u64>,
    behind: BTreeSet<String>,
    /// All that a source has ever read.
    topics: BTreeSet<String>,
}

/// What follows from that for one generation.
struct Duties {
    round: u64,
    parts: Vec<Duty>,
    topics: BTreeSet<String>,
}

/// Where one part stands as a generation begins.
#[derive(Clone, Copy, Default)]
pub(crate) struct Duty {
    /// The round in which it was added.
    pub added: u64,
    /// No checkpoint has it yet.
    pub is_new: bool,
    pub is_behind: bool,
    /// It is kept, and has to give its history, or to pass that of its inputs on.
    pub gives_history: bool,
    /// It is a source that has to read its topic from the beginning.
    pub replays: bool,
    /// It is an output that is kept, but has a new table to fill.
    pub refills: bool,
    /// It is a new output, and begins with the rows of this one.
    pub copies: Option<usize>,
    is_retired: bool,
}

pub(crate) struct CatchUp {
    pub parts: Rc<[Part]>,
    known: Common<Known>,
    /// The topics in which the engine goes on. A job in Rust hands that on, but not what is `known`.
    resumed: BTreeSet<String>,
    duties: OnceCell<Duties>,
    /// For each source, whether at the latest barrier this worker had yet to read some of the topic's past.
    pub is_replaying: Vec<Cell<bool>>,
    is_over: Cell<bool>,
    needs_reserve: Cell<bool>,
}

/// The name of the part that `node` is.
pub(crate) fn name_of(node: &Node) -> String {
    format!("node {:032x}", node.id)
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
        let Parts { plan, own_nodes, outputs, changed, oldest_release } = parts;
        // Only workers of cluster version 2 can.
        let can_copy = order != Order::Arrival;
        let nodes = plan.nodes.iter().enumerate().map(|(place, node)| Part {
            name: name_of(node),
            identity: name_of(node),
            inputs: node.inputs.clone(),
            may_lack_expired: matches!(node.role(), Role::Source(source) if partial_topics.contains(&source.topic)),
            may_lack_compacted: matches!(node.role(), Role::Source(it) if partial_topics.contains(&compacted_part(&it.topic))),
            view: None,
            is_former: place >= *own_nodes,
            is_on_trial: plan.relations.iter().any(|it| it.node == place && changed.contains(&it.name)),
            twins: Vec::new(),
            kind: match node.role() {
                Role::Source(source) => Kind::Source { topic: source.topic.clone() },
                Role::Stateless => Kind::Stateless,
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
        // A view comes before its sinks.
        let view_of = |sink: &Output| outputs.iter().position(|it| it.view.name == sink.view.name);
        let outputs = outputs.iter().map(|output| Part {
            name: output.state.clone(),
            identity: output.signature.clone(),
            inputs: vec![output.node],
            may_lack_expired: false,
            may_lack_compacted: false,
            view: view_of(output)
                .filter(|_| output.topic.is_some() && !output.is_former)
                .map(|it| plan.nodes.len() + it),
            is_former: output.is_former,
            is_on_trial: !output.is_former && (changed.contains(&output.view.name) || is_recent(output)),
            twins: if can_copy { twins(output) } else { Vec::new() },
            kind: Kind::Output {
                label: output.label(),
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
            order,
            rules: crate::progress::rules_now(pipeline, order),
        };
        let known = pipeline.common("the job's parts", async move |known, read| admission.check(known, read).await);
        let resumed = parts.iter().filter_map(Part::topic).filter(|it| pipeline.is_resumed(it)).cloned().collect();
        let is_replaying = vec![Cell::new(false); parts.len()];
        let (is_over, needs_reserve) = (Cell::new(false), Cell::new(true));
        Rc::new(CatchUp { parts, known, resumed, duties: OnceCell::new(), is_replaying, is_over, needs_reserve })
    }

    /// This and what follows may be called only once the state has been restored.
    pub fn duty(&self, part: usize) -> Duty {
        self.duties().parts[part]
    }

    pub fn round(&self) -> u64 {
        self.duties().round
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

    /// Whether an epoch of this generation has ended with no history left to read.
    pub fn is_over(&self) -> bool {
        self.is_over.get()
    }

    /// Notes at the end of an epoch whether any worker `is_replaying`, and for each part whether it `has_answer`.
    /// While the job `awaits_upgrade`, its reserve stays.
    pub fn end_epoch(&self, is_replaying: bool, awaits_upgrade: bool, has_answer: impl Fn(usize) -> bool) {
        self.is_over.set(!is_replaying);
        if !awaits_upgrade && (0..self.parts.len()).all(|part| !self.parts[part].is_on_trial || has_answer(part)) {
            self.needs_reserve.set(false);
        }
        let Duties { round, parts, topics } = self.duties();
        let parts = || (0..parts.len()).filter(|&it| !self.is_retired(it)).map(|it| (&self.parts[it], parts[it]));
        let behind = parts().filter(|(_, duty)| duty.is_behind && is_replaying);
        let known = Known {
            round: *round,
            added: parts().flat_map(|(part, duty)| part.names().map(move |name| (name.clone(), duty.added))).collect(),
            behind: behind.map(|(part, _)| part.name.clone()).collect(),
            topics: topics.clone(),
        };
        if known != self.known.get() {
            self.known.set(known);
        }
    }

    fn duties(&self) -> &Duties {
        self.duties.get_or_init(|| {
            Duties::new(&self.parts, self.known.get(), &self.resumed).unwrap_or_else(|error| panic!("{error}"))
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

impl Duties {
    fn new(parts: &[Part], known: Known, resumed: &BTreeSet<String>) -> Result<Duties> {
        let own = || parts.iter().filter(|part| !part.is_former);
        let has_new = own().any(|part| !known.added.contains_key(&part.name));
        ensure!(
            !has_new || !own().any(|part| known.behind.contains(&part.name)),
            "the views of the last upgrade are still catching up. Wait until they can be read, or leave them out"
        );
        let (round, mut topics) = (known.round + u64::from(has_new), &known.topics | resumed);
        let (mut duties, mut is_wanted) = (Vec::new(), vec![false; parts.len()]);
        for (place, part) in parts.iter().enumerate().rev() {
            let added = known.added.get(&part.name).copied();
            let copies =
                part.twins.iter().copied().find(|&it| added.is_none() && known.added.contains_key(&parts[it].name));
            let is_behind = added.is_none() && copies.is_none() || known.behind.contains(&part.name);
            if part.is_former {
                duties.push(Duty { added: added.unwrap_or(round), is_retired: is_behind, ..Duty::default() });
                continue;
            }
            // State gives all of its history before the round's first checkpoint.
            let gives_history = !is_behind && is_wanted[place] && (has_new || part.kind != Kind::Stateful);
            if is_behind || gives_history && part.kind == Kind::Stateless {
                part.inputs.iter().for_each(|&input| is_wanted[input] = true);
            }
            let was_read = matches!(&part.kind, Kind::Source { topic } if !topics.insert(topic.clone()));
            let replays = was_read && (is_behind || gives_history);
            duties.push(Duty {
                added: added.unwrap_or(round),
                is_new: added.is_none(),
                is_behind,
                gives_history,
                replays,
                refills: added.is_some() && part.names().any(|name| !known.added.contains_key(name)),
                copies,
                is_retired: false,
            });
        }
        duties.reverse();
        Ok(Duties { round, parts: duties, topics })
    }
}
