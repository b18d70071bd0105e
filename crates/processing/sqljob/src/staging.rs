//! An upgrade that changes views is [staged](weir_catalog::job::Staged): the old ones serve until the new are whole.
//!
//! Its program has all parts of both jobs. The new job's outputs are *staged*, except those that the old one has too.
//! They catch up like any others, but hold all of their changes back, as a view without an answer does. So the new job
//! by itself finds their state whole, and fills their tables in its first epoch. The old one has missed no epoch.
//!
//! Until the switch, only the old job acts on the world. It has the say on the options of the sources that both have, on
//! which producers its topics take, and on the names that the ledger shows.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use weir_engine::Waiver;
use weir_views::{Plan, Sink};

use crate::job::Output;
use crate::provenance;
use crate::reserve::{Parts, graft};

/// Whether the `new` outputs change any of the `old` ones that is not known to lack some of its past.
pub(crate) fn changes_any(old: &[Output], new: &[Output], whole: Option<&BTreeSet<String>>) -> bool {
    let mut serving = old.iter().filter(|old| whole.is_none_or(|whole| whole.contains(&old.state)));
    serving.any(|old| new.iter().any(|new| new.succeeds(old) && new.view.table != old.view.table))
}

/// Refuses to stage the `new` job if it would take a topic from the producers of the one that is `serving`.
pub(crate) fn check_sinks(new: &Plan, serving: &Plan) -> Result<()> {
    for Sink { name, topic, .. } in &new.sinks {
        ensure!(
            serving.sources().all(|(_, source)| source.topic != *topic),
            "the sink \"{name}\" would take the topic '{topic}', which the old views read until the new ones are whole. \
             Remove its source in one upgrade and add the sink in the next, or do without the old views with `{}`",
            Waiver::WayBack.option()
        );
    }
    Ok(())
}

/// The topics that may take producers which store a record twice, while `plan` runs or is staged beside the `serving` one.
pub(crate) fn repeating_topics(plan: &Plan, serving: Option<&Plan>, is_first_job: bool) -> BTreeSet<String> {
    // The first job's topics stay strict unless it says otherwise. An added job has to take a topic as it is.
    let copes = |plan: &Plan, topic: &String| {
        let mut sources = plan.sources().filter(|(_, source)| source.topic == *topic).peekable();
        sources.peek()?;
        Some(plan.repeating_topics.contains(topic) || !is_first_job && sources.all(|(_, it)| it.dedup.is_some()))
    };
    let may_repeat = |topic: &&String| match (serving.and_then(|it| copes(it, topic)), copes(plan, topic)) {
        // An added job never changes what a topic takes. So it is refused now if it would be after the switch.
        (Some(old), Some(new)) if !is_first_job => old && new,
        (old, new) => old.or(new) == Some(true),
    };
    let sources = plan.sources().chain(serving.into_iter().flat_map(Plan::sources));
    sources.map(|(_, source)| &source.topic).filter(may_repeat).cloned().collect()
}

/// The parts of the `new` job, and of the one that is `serving`.
pub(crate) fn beside((mut plan, new): (Plan, Vec<Output>), serving: (Plan, Vec<Output>)) -> Parts {
    provenance::add_unproved((&mut plan, &new), (&serving.0, &serving.1));
    let places = graft(&mut plan, &serving.0, std::iter::repeat(true));
    // The length of `idle_after` is no part of a source's id.
    for node in serving.0.sources().map(|(place, _)| &serving.0.nodes[place]) {
        let shared = &mut plan.nodes[places[&node.id]];
        let owner = std::mem::take(&mut shared.owner);
        shared.clone_from(node);
        shared.owner = owner;
    }
    let shown = serving.1.iter().map(|it| Output { node: places[&serving.0.nodes[it.node].id], ..it.clone() });
    let staged = new.into_iter().filter(|new| serving.1.iter().all(|old| old.view.table != new.view.table));
    let outputs = shown.chain(staged.map(|it| Output { is_staged: true, ..it })).collect();
    let (own_nodes, changed) = (plan.nodes.len(), BTreeSet::new());
    Parts { own_nodes, plan, outputs, changed, oldest_release: None, serving: Some(serving.0) }
}

impl Output {
    /// Whether it has the name of that view, or the topic of that sink.
    pub fn succeeds(&self, old: &Output) -> bool {
        self.topic == old.topic && (self.topic.is_some() || self.view.name == old.view.name)
    }

    /// Whether it is staged, and another of `all` has its place meanwhile.
    pub fn awaits_place_in(&self, all: &[Output]) -> bool {
        self.is_staged && all.iter().any(|old| !old.is_staged && self.succeeds(old))
    }
}
