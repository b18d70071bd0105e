//! Which sources an upgrade replaces. A replacement reads its topic again, and may judge the same records otherwise.
//!
//! Sources are compared by the ids of their nodes, which cover their statements and not their names. So renaming a source
//! replaces nothing, and no choice of names hides a replacement.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use weir_engine::Waiver;
use weir_views::{Node, Plan, RelationKind, Source};

use crate::job::Output;

/// A source of a plan, and its node.
type Placed<'a> = (&'a Node, &'a Source);

/// Each source of the `old` job that gives way to another source of its topic in the `new` one, with that source.
///
/// It gives way if the whole job, or one view or sink, stops reading it and begins to read the other.
pub(crate) fn find<'a>(old: (&'a Plan, &[Output]), new: (&'a Plan, &[Output])) -> Vec<(Placed<'a>, Placed<'a>)> {
    let successors = old.1.iter().flat_map(|it| new.1.iter().filter(|new| new.succeeds(it)).map(move |new| (it, new)));
    let of_outputs = successors.map(|(before, after)| (old.0.needed_by([before.node]), new.0.needed_by([after.node])));
    let of_jobs = (vec![true; old.0.nodes.len()], vec![true; new.0.nodes.len()]);
    let mut replacements = Vec::new();
    for (before, after) in of_outputs.chain([of_jobs]) {
        let (before, after) = (sources_of(old.0, &before), sources_of(new.0, &after));
        let lacks = |all: &[Placed], node: &Node| all.iter().all(|it| it.0.id != node.id);
        for gone in before.iter().filter(|it| lacks(&after, it.0)) {
            let added = after.iter().filter(|it| it.1.topic == gone.1.topic && lacks(&before, it.0));
            replacements.extend(added.map(|added| (*gone, *added)));
        }
    }
    replacements
}

fn sources_of<'a>(plan: &'a Plan, is_read: &[bool]) -> Vec<Placed<'a>> {
    plan.sources().filter(|(place, _)| is_read[*place]).map(|(place, source)| (&plan.nodes[place], source)).collect()
}

/// Refuses to replace a source that has a watermark, unless the upgrade `drops` its lateness.
///
/// No change is safe. Whether a record was late depends on which partitions were idle or new at the time, which nothing
/// says any longer, and on the records before it that the source accepted, which any column or start can change.
pub(crate) fn check_lateness(old: (&Plan, &[Output]), new: (&Plan, &[Output]), drops: &BTreeSet<String>) -> Result<()> {
    for ((node, _), _) in find(old, new).into_iter().filter(|((_, source), _)| source.watermark.is_some()) {
        let sources = old.0.relations.iter().filter(|it| matches!(it.kind, RelationKind::Source { .. }));
        // Sources with the same statement share a node.
        let names = Vec::from_iter(sources.filter(|it| old.0.nodes[it.node].id == node.id).map(|it| &it.name));
        let name = names.first().copied().unwrap_or(&node.owner);
        ensure!(
            names.into_iter().chain([name]).any(|name| Waiver::Lateness(name).is_in(drops)),
            "another source would take the place of \"{name}\" and judge its past again, and could find other records \
             late. Closed windows would then change, and `rejects` would still list records that count. Keep \"{name}\" \
             with its views and sinks, and add a second source with new ones. Or give `{}`",
            Waiver::Lateness(name).option()
        );
    }
    Ok(())
}
