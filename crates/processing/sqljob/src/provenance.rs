//! Which of a job's parts are known to have all of their sources' records.
//!
//! 0.2.0 and 0.3.0 could build a part from only some, with a `--drop`, and what they noted of that is not reliable. So
//! each of their parts is *unproved*. Views and sinks run on such parts for as long as they do not change. An upgrade
//! that puts any other on one has to prove it first, which [its admission](crate::catch_up) does from the checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use weir_views::{Node, Plan, Provenance, Role};

use crate::catch_up::name_of;
use crate::job::{FIRST_RELEASE, Output, release_in};
use crate::replacements;

/// That of the job with this `plan` and these `outputs`. It follows the first of its `forerunners`, which keeps the others
/// in reserve.
pub(crate) fn trace(
    forerunners: &[(Plan, Vec<Output>)],
    (plan, outputs): (&Plan, &[Output]),
    is_first: bool,
) -> Provenance {
    let began_in_sql = match forerunners.first() {
        Some((Plan { provenance: Some(provenance), .. }, _)) => provenance.began_in_sql,
        _ => forerunners.iter().any(|(_, outputs)| began_in_sql(outputs)),
    };
    if forerunners.is_empty() && is_first {
        return Provenance { is_unbroken: true, began_in_sql: true, ..Provenance::default() };
    }
    // For each part, whether the newest job that has it keeps it in reserve, and has proved it.
    let mut known = BTreeMap::new();
    for (age, (plan, outputs)) in forerunners.iter().enumerate().rev() {
        let is_proved = |part: &String| plan.provenance.as_ref().is_some_and(|it| !it.unproved.contains(part));
        known.extend(parts_of(plan, outputs).map(|part| (part.clone(), (age > 0, is_proved(&part)))));
    }
    let returning = parts_of(plan, outputs).filter(|part| known.get(part).is_some_and(|it| it.0)).collect();
    let is_unbroken = forerunners.first().and_then(|it| it.0.provenance.as_ref()).is_some_and(|it| it.is_unbroken);
    let replacements = forerunners.first().map(|old| replacements::find((&old.0, &old.1), (plan, outputs)));
    let replacements = replacements.unwrap_or_default();
    if is_unbroken {
        return Provenance { returning, replacements, is_unbroken, began_in_sql, ..Provenance::default() };
    }
    let mut unproved = BTreeSet::from_iter(parts_of(plan, outputs).filter(|it| !known.get(it).is_some_and(|it| it.1)));

    let mut to_prove = BTreeMap::new();
    for relation in plan.relations.iter().filter(|it| it.is_kept()) {
        let is_as_in = |earlier: &Plan| relation.is_unchanged_in(earlier);
        let (mut nodes, mut own) =
            (Vec::new(), Vec::from_iter(outputs.iter().filter(|it| it.view.name == relation.name)));
        if !forerunners.iter().any(|(earlier, _)| is_as_in(earlier)) {
            nodes.push(relation.node);
        } else if forerunners.iter().any(|(earlier, theirs)| is_as_in(earlier) && own.iter().all(|it| has(theirs, it)))
        {
            continue;
        } else if relation.inherited.is_some() {
            own.retain(|it| it.topic.is_some());
        }
        nodes.extend(own.iter().map(|it| it.node));
        let parts = upstream(plan, nodes).map(name_of).chain(own.iter().map(|it| it.state.clone()));
        to_prove.extend(parts.filter(|part| unproved.remove(part)).map(|part| (part, relation.name.clone())));
    }
    Provenance { unproved, to_prove, returning, replacements, is_unbroken, began_in_sql }
}

/// Has `plan` say which parts are unproved of those that only the `other` job has, which runs beside it.
pub(crate) fn add_unproved((plan, outputs): (&mut Plan, &[Output]), other: (&Plan, &[Output])) {
    let own = BTreeSet::from_iter(parts_of(plan, outputs));
    let is_unproved = |part: &String| other.0.provenance.as_ref().is_none_or(|it| it.unproved.contains(part));
    if let Some(provenance) = &mut plan.provenance {
        provenance.unproved.extend(parts_of(other.0, other.1).filter(|part| !own.contains(part) && is_unproved(part)));
    }
}

/// Whether a job of an earlier release with these `outputs` still shows that the cluster began with it.
pub(crate) fn began_in_sql(outputs: &[Output]) -> bool {
    outputs.iter().any(|it| release_in(&it.state) <= FIRST_RELEASE)
}

/// A sink that has moved from another view is not the same, even if it has kept its state.
fn has(outputs: &[Output], output: &Output) -> bool {
    outputs.iter().any(|old| old.view.name == output.view.name && old.signature == output.signature)
}

/// These `nodes` and all that they read, but for what they inherit.
fn upstream(plan: &Plan, nodes: Vec<usize>) -> impl Iterator<Item = &Node> {
    let mut pending = BTreeSet::from_iter(nodes);
    std::iter::from_fn(move || {
        let node = &plan.nodes[pending.pop_last()?];
        pending.extend(node.inputs.iter().filter(|_| node.inherits_from().is_none()));
        Some(node)
    })
}

/// Those that keep anything of their input.
fn parts_of<'a>(plan: &'a Plan, outputs: &'a [Output]) -> impl Iterator<Item = String> + 'a {
    let nodes = plan.nodes.iter().filter(|node| keeps_input(node));
    nodes.map(name_of).chain(outputs.iter().filter(|it| it.holds_its_rows()).map(|it| it.state.clone()))
}

pub(crate) fn keeps_input(node: &Node) -> bool {
    match node.role() {
        Role::Source(source) => source.dedup.is_some(),
        Role::Keyed => true,
        Role::Constant(_) | Role::Stateless => false,
    }
}
