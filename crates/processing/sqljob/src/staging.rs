//! An upgrade that changes views is [staged](weir_catalog::job::Staged): the old ones serve until the new are whole.
//!
//! Its program has all parts of both jobs. The new job's outputs are *staged*, except those that the old one has too.
//! They catch up like any others, but hold all of their changes back, as a view without an answer does. So the new job
//! by itself finds their state whole, and fills their tables in its first epoch. The old one has missed no epoch.

use std::collections::BTreeSet;

use weir_views::Plan;

use crate::job::Output;
use crate::provenance;
use crate::reserve::{Parts, graft};

/// Whether the `new` outputs change any of the `old` ones that is not known to lack some of its past.
pub(crate) fn changes_any(old: &[Output], new: &[Output], whole: Option<&BTreeSet<String>>) -> bool {
    let mut serving = old.iter().filter(|old| whole.is_none_or(|whole| whole.contains(&old.state)));
    serving.any(|old| new.iter().any(|new| new.succeeds(old) && new.view.table != old.view.table))
}

/// The parts of the `new` job, and of the one that is `serving`.
pub(crate) fn beside((mut plan, new): (Plan, Vec<Output>), serving: (Plan, Vec<Output>)) -> Parts {
    provenance::add_unproved((&mut plan, &new), (&serving.0, &serving.1));
    let places = graft(&mut plan, &serving.0, std::iter::repeat(true));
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
