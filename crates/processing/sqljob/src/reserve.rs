//! The way back from an upgrade at cluster version 2, which cannot [stage](crate::staging) one: which parts of earlier jobs
//! a job keeps up to date, without showing them.
//!
//! Records can expire while a changed view reads its topic again, and then only the old view's state has them. So that
//! stays in *reserve* until each changed source and view has an answer. An upgrade back finds those parts kept.
//!
//! This only decides what is laid out. Whether a former part still runs is in each [checkpoint](crate::catch_up).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use weir::Data;
use weir_views::{Plan, Relation, RelationKind, Role};

use crate::catch_up::name_of;
use crate::job::{Output, outputs, release_in};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize, Data)]
pub(crate) struct Reserve {
    /// Oldest first.
    pub jobs: Vec<FormerJob>,
    /// For each output of this job that has taken over the state of another: its table, and that state.
    pub states: BTreeMap<String, String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize, Data)]
pub(crate) struct FormerJob {
    /// With only those relations and sinks that are in reserve.
    plan: Vec<u8>,
    /// The state of each output, by its signature.
    states: BTreeMap<String, String>,
    /// The last release that had added or changed any of its outputs.
    release: u64,
}

/// A job's own parts, each kind followed by those that it has in reserve.
pub(crate) struct Parts {
    pub plan: Plan,
    pub own_nodes: usize,
    pub outputs: Vec<Output>,
    /// The names of the sources and views that are in reserve.
    pub changed: BTreeSet<String>,
    /// The reserve leads back to the outputs as this release left them.
    pub oldest_release: Option<u64>,
    /// That of the old job, while the upgrade is [staged](crate::staging).
    pub serving: Option<Plan>,
}

impl Reserve {
    /// That of a job with this `plan` and these `outputs`, which follows the `previous` one, whose reserve this is.
    ///
    /// If it is known which parts are still `whole`, the others are left out.
    pub fn hand_on(
        &self,
        previous: (&Plan, &[Output]),
        (plan, outputs): (&Plan, &[Output]),
        whole: Option<&BTreeSet<String>>,
    ) -> Result<Reserve> {
        let states = previous.1.iter().map(|it| (it.signature.clone(), it.state.clone())).collect();
        let release = previous.1.iter().map(|it| release_in(&it.view.table)).max().unwrap_or(0);
        let newest = FormerJob { plan: previous.0.to_bytes(), states, release };
        let jobs = Vec::from_iter(self.jobs.iter().map(|job| (job, whole)).chain([(&newest, None)]));

        let (mut next, mut own) = (Reserve::default(), BTreeSet::from_iter(plan.nodes.iter().map(name_of)));
        let mut pending = Vec::from_iter(outputs.iter().filter(|it| it.holds_its_rows()));
        let mut claim = |state_of: &dyn Fn(&Output) -> Vec<String>| {
            pending.retain(|output| {
                let Some(state) = state_of(output).into_iter().find(|it| own.insert(it.clone())) else { return true };
                next.states.extend((state != output.view.table).then(|| (output.view.table.clone(), state)));
                false
            });
        };
        for (job, _) in jobs.iter().rev() {
            claim(&|output| Vec::from_iter(job.states.get(&output.signature).cloned()));
        }
        // A view that is renamed takes the rows of its old self, if no node has them.
        claim(&|output| {
            let is_alike = |old: &&Output| {
                let are_views = old.topic.is_none() && output.topic.is_none() && old.holds_its_rows();
                are_views
                    && previous.0.nodes[old.node].id == plan.nodes[output.node].id
                    && plan.reads_the_log(output.node, |_| true)
            };
            previous.1.iter().filter(is_alike).map(|old| old.state.clone()).collect()
        });
        claim(&|output| vec![output.view.table.clone()]);
        for (job, whole) in jobs {
            next.jobs.extend(job.narrowed(plan, &own, whole)?);
        }
        Ok(next)
    }

    /// Adds it to the job's own `plan` and `outputs`.
    pub fn beside(&self, mut plan: Plan, mut outputs: Vec<Output>) -> Result<Parts> {
        let (own_nodes, mut changed) = (plan.nodes.len(), BTreeSet::new());
        for job in &self.jobs {
            let (former, former_outputs) = job.read()?;
            let places =
                graft(&mut plan, &former, former.needed_by(former.relations.iter().map(Relation::node_for_readers)));
            for output in former_outputs.into_iter().filter(Output::holds_its_rows) {
                if outputs.iter().all(|it| it.state != output.state) {
                    outputs.push(Output { node: places[&former.nodes[output.node].id], is_former: true, ..output });
                }
            }
            changed.extend(former.relations.into_iter().map(|it| it.name));
        }
        let oldest_release = self.jobs.iter().map(|job| job.release).min();
        Ok(Parts { plan, own_nodes, outputs, changed, oldest_release, serving: None })
    }
}

impl FormerJob {
    pub fn read(&self) -> Result<(Plan, Vec<Output>)> {
        let plan = Plan::from_bytes(&self.plan)?;
        let outputs = outputs(&plan, |_, signature| self.states.get(signature).cloned())?;
        Ok((plan, outputs))
    }

    /// Those of its relations that the `new` plan changes, and that the state of its `own` parts could not give back.
    fn narrowed(&self, new: &Plan, own: &BTreeSet<String>, whole: Option<&BTreeSet<String>>) -> Result<Option<Self>> {
        let ((mut plan, outputs), topics) =
            (self.read()?, BTreeSet::from_iter(new.relations.iter().filter_map(topic_of)));
        // For each node: whether its rows would have to come from a topic, and whether all that it reads is still read.
        let (mut needs_log, mut is_fed) = (Vec::<bool>::new(), Vec::<bool>::new());
        for node in &plan.nodes {
            let inputs = || node.inputs.iter().copied();
            let (needs, fed) = match node.role() {
                Role::Source(source) => (true, topics.contains(&source.topic)),
                Role::Keyed if own.contains(&name_of(node)) && !node.forgets() => (false, true),
                _ => (inputs().any(|it| needs_log[it]), inputs().all(|it| is_fed[it])),
            };
            needs_log.push(needs);
            is_fed.push(fed);
        }
        plan.sinks.retain(|sink| new.sinks.iter().any(|it| it.topic == sink.topic));
        let has_successor = |old: &Output| old.topic.iter().all(|topic| new.sinks.iter().any(|it| it.topic == *topic));
        plan.relations.retain(|old| {
            let stays = topic_of(old).is_some()
                || old.kind != RelationKind::View
                    && new.relations.iter().any(|it| it.name == old.name && it.kind == old.kind);
            let outputs =
                outputs.iter().filter(|it| it.view.name == old.name && it.holds_its_rows() && has_successor(it));
            let mut parts = outputs.map(|it| it.state.clone()).chain([name_of(&plan.nodes[old.node])]);
            let is_changed = parts.any(|part| !own.contains(&part) && whole.is_none_or(|it| it.contains(&part)));
            stays && is_changed && needs_log[old.node] && is_fed[old.node]
        });
        let kept = outputs
            .into_iter()
            .filter(|it| has_successor(it) && plan.relations.iter().any(|view| view.name == it.view.name));
        let states = kept.map(|it| (it.signature, it.state)).collect();
        Ok((!plan.relations.is_empty()).then(|| FormerJob { plan: plan.to_bytes(), states, release: self.release }))
    }
}

/// Adds to `plan` those nodes of `other` that are `needed`, unless it has them. Gives the place of each node by its id.
pub(crate) fn graft(plan: &mut Plan, other: &Plan, needed: impl IntoIterator<Item = bool>) -> BTreeMap<u128, usize> {
    let mut places: BTreeMap<u128, usize> = plan.nodes.iter().map(|node| node.id).zip(0..).collect();
    for (node, is_needed) in other.nodes.iter().zip(needed) {
        if is_needed && *places.entry(node.id).or_insert(plan.nodes.len()) == plan.nodes.len() {
            let mut copy = node.clone();
            copy.inputs.iter_mut().for_each(|input| *input = places[&other.nodes[*input].id]);
            plan.nodes.push(copy);
        }
    }
    places
}

fn topic_of(relation: &Relation) -> Option<&String> {
    if let RelationKind::Source { topic, .. } = &relation.kind { Some(topic) } else { None }
}
