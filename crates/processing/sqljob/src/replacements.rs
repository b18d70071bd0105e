//! Which sources an upgrade replaces. A replacement reads its topic again, and may judge the same records otherwise.
//!
//! Sources are compared by the ids of their nodes, which cover their statements and not their names. So renaming a source
//! replaces nothing, and no choice of names hides a replacement.
//!
//! No two statements say whether the same records would be late. So a source that has other columns, but the same rule,
//! is put on *trial*: its upgrade switches only if it has [accepted](crate::lateness) just the records that the old one has.
//! Any other replacement that concerns a watermark is [refused](crate::catch_up), unless the operator waives that.

use std::collections::{BTreeMap, BTreeSet};

use weir::Pipeline;
use weir_dialect::{SqlError, SqlState};
use weir_engine::Waiver;
use weir_views::{Clock, Plan, RelationKind, Replacement, Source, SourceColumn};

use crate::catch_up::name_of_id;
use crate::clocks::{self, JobClocks};
use crate::job::Output;
use crate::lateness;

/// What PostgreSQL says of an object that is not in the state that a command needs.
const NOT_READY: SqlState = SqlState::new("55000");

/// Each source of the `old` job that gives way to another source of its topic in the `new` one.
///
/// It gives way if the whole job, or one view or sink, stops reading it and begins to read the other.
pub(crate) fn find(old: (&Plan, &[Output]), new: (&Plan, &[Output])) -> Vec<Replacement> {
    let successors = old.1.iter().flat_map(|it| new.1.iter().filter(|new| new.succeeds(it)).map(move |new| (it, new)));
    let of_outputs = successors.map(|(before, after)| (old.0.needed_by([before.node]), new.0.needed_by([after.node])));
    let of_jobs = (vec![true; old.0.nodes.len()], vec![true; new.0.nodes.len()]);
    let mut pairs = BTreeMap::new();
    for (before, after) in of_outputs.chain([of_jobs]) {
        let (before, after) = (sources_of(old.0, &before), sources_of(new.0, &after));
        for (&id, &gone) in before.iter().filter(|(id, _)| !after.contains_key(id)) {
            let added = after.iter().filter(|(id, it)| it.topic == gone.topic && !before.contains_key(id));
            pairs.extend(added.map(|(&by, _)| ((id, by), gone)));
        }
    }
    let describe = |((id, by), source): ((u128, u128), &Source)| Replacement {
        id,
        names: names_of(old.0, id),
        source: source.clone(),
        by,
        is_added: old.0.nodes.iter().all(|node| node.id != by),
    };
    pairs.into_iter().map(describe).collect()
}

fn sources_of<'a>(plan: &'a Plan, is_read: &[bool]) -> BTreeMap<u128, &'a Source> {
    plan.sources().filter(|(place, _)| is_read[*place]).map(|(place, source)| (plan.nodes[place].id, source)).collect()
}

/// Those of the source whose node has this `id`. Sources with the same statement share a node.
pub(crate) fn names_of(plan: &Plan, id: u128) -> Vec<String> {
    let sources = plan.relations.iter().filter(|it| matches!(it.kind, RelationKind::Source { .. }));
    let named = sources.filter(|it| plan.nodes[it.node].id == id).map(|it| &it.name);
    let owner = plan.nodes.iter().find(|node| node.id == id).map(|node| &node.owner);
    owner.into_iter().chain(named.filter(|name| Some(*name) != owner)).cloned().collect()
}

/// Those whose place the source with this `id` takes in the upgrade to `plan`.
pub(crate) fn replaced_by(plan: &Plan, id: u128) -> impl Iterator<Item = &Replacement> {
    plan.provenance.iter().flat_map(|it| &it.replacements).filter(move |it| it.by == id)
}

/// Whether an upgrade with these `drops` gives up the lateness of a source with any of these `names`.
pub(crate) fn is_waived(names: &[String], drops: &BTreeSet<String>) -> bool {
    names.iter().any(|name| Waiver::Lateness(name).is_in(drops))
}

/// A source with a watermark that an upgrade adds in the place of one whose watermark has the same times.
pub(crate) struct Succession {
    /// Its part.
    pub new: usize,
    pub new_clock: Clock,
    /// The part of the old source, if that still runs.
    pub old: Option<usize>,
    pub old_clock: Clock,
    pub old_delay: i64,
    /// What the checkpoint has of that: its watermark, and the time of its slowest partition.
    pub kept: (Option<i64>, Option<i64>),
    old_name: String,
    /// Whether the two have one rule, and the operator has not waived that they count the same records.
    pub is_on_trial: bool,
    /// Whether the checkpoint lets that trial succeed.
    pub has_digests: bool,
}

/// Those of the upgrade to `plan`, which `drops` these.
pub(crate) fn successions<'a>(
    pipeline: &'a Pipeline,
    plan: &'a Plan,
    drops: &'a BTreeSet<String>,
) -> impl Iterator<Item = Succession> + 'a {
    let pairs =
        plan.sources().flat_map(|(new, it)| replaced_by(plan, plan.nodes[new].id).map(move |old| (new, it, old)));
    pairs.filter_map(|(new, source, Replacement { id, names, source: old, by, is_added })| {
        let (own, theirs) = source.watermark.zip(old.watermark)?;
        let has_same_column = source.columns[own.column] == old.columns[theirs.column];
        let has_same_rule = own.delay == theirs.delay && source.start == old.start && ids_of(source) == ids_of(old);
        (*is_added && has_same_column && source.time_unit == old.time_unit).then(|| Succession {
            new,
            new_clock: Clock::Watermark(*by),
            old: plan.nodes.iter().position(|node| node.id == *id),
            old_clock: Clock::Watermark(*id),
            old_delay: theirs.delay,
            kept: (
                clocks::value_in(&clocks::marks_of(pipeline, Clock::Watermark(*id))),
                lateness::slowest_time(pipeline, &name_of_id(*id), &old.topic),
            ),
            old_name: names[0].clone(),
            is_on_trial: has_same_rule && !is_waived(names, drops),
            has_digests: lateness::has_digests(pipeline, &name_of_id(*id)),
        })
    })
}

fn ids_of(source: &Source) -> Option<(std::time::Duration, Vec<&SourceColumn>)> {
    let dedup = source.dedup.as_ref()?;
    Some((dedup.horizon, dedup.columns.iter().map(|&column| &source.columns[column]).collect()))
}

/// Why a staged upgrade must not switch, by the partitions of a worker that has caught up.
pub(crate) fn failed_trial(clocks: &JobClocks) -> Option<SqlError> {
    clocks.successions.iter().filter(|it| it.is_on_trial).find_map(|Succession { new, old, old_name, .. }| {
        let partition = clocks.sources[new].differs_from(&clocks.sources[old.as_ref()?])?;
        Some(NOT_READY.error(format!(
            "the source that takes the place of \"{old_name}\" may count other records of partition {partition}, so closed \
             windows could change. To accept that, upgrade again with `{}`",
            Waiver::Lateness(old_name).option()
        )))
    })
}
