//! The last check of an upgrade: what each view may lack that one of its forerunners has.
//!
//! It reads only the finished plan, and takes nothing for granted of how that was made. In doubt, a view has a loss.

use std::collections::BTreeSet;

use super::past::{Ids, Past, needs, shown, states, topic_of, topics, with_inputs};
use crate::plan::{Plan, Relation};

/// A materialized view, and the plan that has it.
type Placed<'a> = (&'a Plan, &'a Relation);

/// What an upgrade does to one view and its sinks.
#[derive(Default)]
struct Loss {
    /// It needs one of the upgrade's drops of records.
    needs_a_drop: bool,
    /// It may lack records that a forerunner has, of a topic whose records are dropped.
    is_by_a_drop: bool,
    /// The same, of any other topic.
    is_without_a_drop: bool,
}

impl Past {
    /// The views to which `plan` may give less of the past than a forerunner has. One is excused if it alone needs the
    /// upgrade's drops of records, and they cover its loss.
    ///
    /// A changed source is left out, since all of its views begin again.
    pub fn bystanders<'a>(&self, plan: &'a Plan) -> Vec<&'a String> {
        let Some(last) = self.plans.first() else { return Vec::new() };
        let [partial, unknown] = self.flawed_nodes().map(|nodes| &nodes & &self.whole);
        let not_partial = &self.whole - &partial;
        let sound = &not_partial - &unknown;
        let loss_of = |view: &Relation| {
            let (is_kept, moved) = (self.keeps(last, (plan, view)), new_sinks(last, (plan, view)));
            let is_new = !is_kept || !moved.is_empty() || !self.whole.contains(&id_of((plan, view)));
            let mut loss = Loss { needs_a_drop: is_new && self.reads_dropped(plan, view.node), ..Loss::default() };
            let mut forerunners = if is_kept { Vec::new() } else { self.forerunners(last, (plan, view)) };
            forerunners.extend(moved.into_iter().flatten().filter(|(_, old)| old.name != view.name));
            // The new sink of a view that is kept gets the rows of that.
            let replays = !is_kept || self.is_partial(view) != Some(false);

            for (earlier, old) in forerunners.into_iter().filter(|&it| self.whole.contains(&id_of(it))) {
                let had = Ids::from_iter(with_inputs(earlier, [old.node]).map(|(_, it)| it.id));
                let common = with_inputs(plan, [view.node]).filter(|(_, it)| had.contains(&it.id));
                let had_topics = BTreeSet::from_iter(common.filter_map(|(_, it)| topic_of(it)));
                // Each topic whose records it may lack, and whether that is for state which is known to lack some.
                let replayed = needs(plan, view.node, &self.whole).into_iter().filter(|_| replays);
                let mut gaps = Vec::from_iter(replayed.map(|topic| (topic, false)));
                for (at, id) in states(plan, view.node).filter(|(_, id)| !had.contains(id)) {
                    if partial.contains(&id) {
                        gaps.extend(needs(plan, at, &not_partial).into_iter().map(|topic| (topic, true)));
                    } else if unknown.contains(&id) {
                        gaps.extend(needs(plan, at, &sound).into_iter().map(|topic| (topic, false)));
                    }
                }
                // Without a drop, the other gaps are refused once the log shows that records have expired.
                for (topic, is_known) in gaps {
                    let is_dropped = self.partial_topics.contains(topic);
                    loss.needs_a_drop |= is_dropped;
                    loss.is_by_a_drop |= is_dropped && had_topics.contains(topic);
                    loss.is_without_a_drop |= !is_dropped && is_known && had_topics.contains(topic);
                }
            }
            loss
        };
        let losses = Vec::from_iter(shown(plan).map(|view| (&view.name, loss_of(view))));
        let is_shared = losses.iter().filter(|(_, it)| it.needs_a_drop).count() > 1;
        let unexcused = losses.into_iter().filter(|(_, it)| it.is_without_a_drop || it.is_by_a_drop && is_shared);
        unexcused.map(|(name, _)| name).collect()
    }

    /// Whether `view` goes on with the rows that it has in the `last` job, or in the reserve.
    fn keeps(&self, last: &Plan, (plan, view): Placed<'_>) -> bool {
        let id = id_of((plan, view));
        let is_in =
            |earlier: &Plan| shown(earlier).any(|old| old.name == view.name && is_alike((earlier, old), (plan, view)));
        // A node that the last job has too does not tell whether the reserve still runs.
        let is_in_reserve =
            || self.whole.contains(&id) && last.nodes.iter().all(|it| it.id != id) && self.plans.iter().any(is_in);
        is_in(last) && !view.moves_a_name(last) || is_in_reserve()
    }

    /// The newest view of its name that has caught up. For a new name, all views of its topics that are removed.
    fn forerunners<'a>(&'a self, last: &'a Plan, (plan, view): Placed<'_>) -> Vec<Placed<'a>> {
        let has = |plan: &Plan, name: &String| shown(plan).any(|it| it.name == *name);
        if has(last, &view.name) {
            let mut all = self.plans.iter().flat_map(|plan| shown(plan).map(move |it| (plan, it)));
            return Vec::from_iter(all.find(|&it| it.1.name == view.name && self.whole.contains(&id_of(it))));
        }
        let own = BTreeSet::from_iter(topics(plan, view.node));
        let removed = shown(last).filter(|it| !has(plan, &it.name));
        removed.filter(|it| topics(last, it.node).any(|it| own.contains(it))).map(|it| (last, it)).collect()
    }
}

/// For each sink of `view` that does not go on as it was, the view that the `last` job writes to its topic.
fn new_sinks<'a>(last: &'a Plan, (plan, view): Placed<'_>) -> Vec<Option<Placed<'a>>> {
    let names = |it: &Relation| Vec::from_iter(it.schema.fields().iter().map(|field| field.name().clone()));
    let formers = plan.sinks.iter().filter(|it| it.view == view.name).map(|sink| {
        let former = last.sinks.iter().find(|it| it.topic == sink.topic)?;
        Some((last, last.relation(&former.view)?))
    });
    formers.filter(|it| !it.is_some_and(|old| is_alike(old, (plan, view)) && names(old.1) == names(view))).collect()
}

fn is_alike(old: Placed<'_>, new: Placed<'_>) -> bool {
    id_of(old) == id_of(new) && old.1.key == new.1.key
}

fn id_of((plan, view): Placed<'_>) -> u128 {
    plan.nodes[view.node].id
}
