//! Where the records go that a job [restates](crate::State::restate) after an import.
//!
//! They are for its tables. State that was imported too has them already, and after a move so have the old cluster's
//! topics and its tables without a key. Nothing tells them from new records. So if they could reach any of those, the
//! first epoch reads no input and fires no timers, and the pipes into those parts are shut until it has ended.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_catalog::job::Epoch;

use super::{Dataflow, Outlet};
use crate::checkpoint::Manifest;
use crate::protocol::Deployment;

/// Its key among the identities of the checkpoint of epoch 0.
const NOTE: &str = "the import";

/// What an import has brought.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Imported {
    /// Whether it was a savepoint.
    pub is_move: bool,
    /// The names of the states that it has filled, if only with nothing.
    pub states: BTreeSet<String>,
}

impl Imported {
    pub fn note_in(&self, manifest: &mut Manifest) {
        manifest.identities.insert(NOTE.to_owned(), serde_json::to_string(self).expect("it has only names"));
    }

    /// Nothing, unless `deployment` starts from an import's own checkpoint.
    pub fn of(deployment: &Deployment) -> Imported {
        let note = deployment.identities.get(NOTE).filter(|_| deployment.epoch == Epoch(0));
        note.map(|note| serde_json::from_str(note).expect("`note_in` wrote it")).unwrap_or_default()
    }

    /// Whether it has filled the broadcast table `part`, or a state of the operator of that name.
    pub fn has_filled(&self, part: &str) -> bool {
        let mut rests = self.states.iter().filter_map(|state| state.strip_prefix(part));
        rests.any(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

impl Dataflow {
    /// Shuts the pipes by which restated records would count twice, and says whether there are any.
    pub fn shut_out_restated(&self, imported: &Imported) -> bool {
        let only_adds = |part: &str| self.ends.contains_key(part) && self.keyed_tables.iter().all(|it| it.0 != part);
        let would_count_twice = |part: &str, outlets: &BTreeSet<Outlet>| {
            (imported.has_filled(part) || imported.is_move && only_adds(part))
                && outlets.iter().any(|&outlet| self.restated_states(outlet) > 0)
        };
        self.pipes.iter().filter(|pipe| pipe.shut_if(&would_count_twice)).count() > 0
    }

    pub fn open_pipes(&self) {
        self.pipes.iter().for_each(|pipe| _ = pipe.shut_if(&|_, _| false));
    }

    /// How many states the operator that has `outlet` restates.
    fn restated_states(&self, outlet: Outlet) -> usize {
        self.restated.get(&outlet.operator).copied().unwrap_or(0)
    }

    /// The tables with a key that an import may leave empty.
    ///
    /// Nothing shows where a restatement emits. So an operator needs one for each outlet that such tables rely on.
    /// Outlets that lead to the same table count as one.
    pub fn unrestated_tables(&self) -> BTreeSet<&String> {
        let mut ways = BTreeMap::<_, BTreeSet<Outlet>>::new();
        for (table, outlet) in &self.keyed_tables {
            ways.entry((table, outlet.map(|it| it.operator))).or_default().extend(outlet);
        }
        let needs = BTreeSet::from_iter(ways.iter().map(|((_, operator), outlets)| (*operator, outlets)));
        let is_short = |outlet: &Outlet| {
            needs.iter().filter(|(operator, _)| *operator == Some(outlet.operator)).count()
                > self.restated_states(*outlet)
        };
        ways.iter().filter(|(_, outlets)| outlets.first().is_none_or(is_short)).map(|((table, _), _)| *table).collect()
    }
}
