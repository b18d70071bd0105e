//! All runs of one table, as the catalog and each reader keep them.
//!
//! A table has a run for each kept epoch, so there may be tens of thousands. Nothing here goes through them all: the work of
//! each method follows the size of its result, and a clone shares the runs page by page.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;

use super::{Bounds, DIRECTORY, NameLimits, OWN_TABLES, Run, RunId, TableSchema};
use crate::job::Epoch;
use crate::paged::PagedMap;

/// Pages are short, because each commit changes one in every table, and that copies the page if a clone shares it.
pub(super) type RunMap<K, V> = PagedMap<K, V, 128>;

/// The runs of a table.
#[derive(Clone, Debug, Default)]
pub struct RunSet {
    merged: RunMap<RunId, Arc<Run>>,
    /// What single epochs have committed.
    unmerged: RunMap<RunId, Arc<Run>>,
}

/// The epochs that readers can choose.
#[derive(Default)]
pub struct Readable {
    /// This epoch and all later ones.
    pub oldest_kept: Epoch,
    /// These too, however old they are.
    pub named: BTreeSet<Epoch>,
    /// And for some tables these, whose names keep only them.
    pub named_for: BTreeMap<String, BTreeSet<Epoch>>,
}

impl Readable {
    /// The epochs from `oldest_kept` on, and those that have `names`.
    pub fn new<'a>(oldest_kept: Epoch, names: impl Iterator<Item = (&'a String, Epoch)>, limits: &NameLimits) -> Self {
        let mut readable = Readable { oldest_kept, ..Readable::default() };
        for (name, epoch) in names {
            let Some(tables) = limits.get(name) else {
                readable.named.insert(epoch);
                continue;
            };
            for table in tables.iter().map(String::as_str).chain(OWN_TABLES).chain([DIRECTORY]) {
                readable.named_for.entry(table.to_owned()).or_default().insert(epoch);
            }
        }
        readable
    }

    /// The first epoch from `epoch` on as of which `table` can be read.
    pub fn first_from(&self, table: &str, epoch: Epoch) -> Epoch {
        self.first_named(table, epoch).into_iter().fold(self.oldest_kept.max(epoch), Epoch::min)
    }

    fn first_named(&self, table: &str, from: Epoch) -> Option<Epoch> {
        self.named_for
            .get(table)
            .into_iter()
            .chain([&self.named])
            .filter_map(|it| it.range(from..).next())
            .min()
            .copied()
    }
}

/// Sorts after all runs that begin at or before `epoch`, and before all others.
fn after(epoch: Epoch) -> RunId {
    RunId { epochs: Bounds { first: epoch, last: Epoch(0) }, merged: false }
}

impl RunSet {
    /// The run with this id.
    pub fn get(&self, id: RunId) -> Option<&Arc<Run>> {
        if id.merged { &self.merged } else { &self.unmerged }.get(&id)
    }

    /// Adds a run. If it replaces one with the same id, that is returned.
    pub fn insert(&mut self, run: Arc<Run>) -> Option<Arc<Run>> {
        self.map_of(run.id).insert(run.id, run)
    }

    /// Every run, in the order of their ids.
    pub fn all(&self) -> Vec<&Arc<Run>> {
        let mut all = Vec::from_iter(self.merged.iter().chain(self.unmerged.iter()));
        all.sort_by_key(|(id, _)| *id);
        all.into_iter().map(|(_, run)| run).collect()
    }

    /// What each of these epochs has committed, oldest first.
    pub fn changes(&self, epochs: Bounds<Epoch>) -> impl Iterator<Item = &Arc<Run>> {
        let first = RunId { epochs: Bounds::only(epochs.first), merged: false };
        self.unmerged.values_in(first..after(epochs.last))
    }

    /// The fewest runs that together hold all that was written up to `epoch`, oldest first.
    pub fn cover(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<Run>> {
        let mut covered = Epoch(0);
        self.merged_cover(epoch).map(Some).chain([None]).flat_map(move |merged| {
            let between = after(covered)..merged.map_or(after(epoch), |run| run.id);
            covered = merged.map_or(epoch, |run| run.id.epochs.last);
            self.unmerged.values_in(between).chain(merged)
        })
    }

    /// The merged runs of the [cover](RunSet::cover).
    pub(super) fn merged_cover(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<Run>> {
        let following = move |covered| self.next_merged(after(covered), epoch);
        successors(following(Epoch(0)), move |run| following(run.id.epochs.last))
    }

    /// Removes the runs that no read as of a `readable` epoch uses, and returns them in order.
    ///
    /// A run that is not needed never is again. So a reader that has missed some states of the table, and calls this only
    /// for the latest, is left with the same runs as the catalog.
    pub fn retire(&mut self, schema: &TableSchema, readable: &Readable) -> Vec<Arc<Run>> {
        // An append-only table loses nothing in a merge, so its past is a filter on its present.
        let is_keyed = schema.is_keyed();
        let oldest_kept = if is_keyed { readable.oldest_kept } else { Epoch(u64::MAX) };
        // The last epochs of the merged runs that stay, and that contain the run at hand. The smallest is last.
        let mut around: Vec<Epoch> = Vec::new();
        let mut unneeded = self.merged_by(oldest_kept);
        unneeded.retain(|&RunId { epochs, merged }| {
            around.retain(|&last| last >= epochs.last);
            // It serves the epochs from its own last one until that of the run around it.
            let needed = around.last().is_none_or(|&until| {
                let is_named =
                    is_keyed && readable.first_named(&schema.name, epochs.last).is_some_and(|named| named < until);
                is_named || (!merged && epochs.last >= oldest_kept)
            });
            around.extend((merged && needed).then_some(epochs.last));
            !needed
        });
        unneeded.into_iter().filter_map(|id| self.map_of(id).remove(&id)).collect()
    }

    /// The merged runs that end at or before `epoch`, and the unmerged runs within them, in order.
    fn merged_by(&self, epoch: Epoch) -> Vec<RunId> {
        let following = |id: RunId| self.next_merged(RunId { merged: false, ..id }, epoch).map(|run| run.id);
        let within = self.merged_cover(epoch).flat_map(|run| self.changes(run.id.epochs)).map(|run| run.id);
        let mut ids = Vec::from_iter(successors(following(after(Epoch(0))), |&id| following(id)).chain(within));
        ids.sort();
        ids
    }

    /// The first merged run from `from` on that ends at or before `epoch`.
    fn next_merged(&self, mut from: RunId, epoch: Epoch) -> Option<&Arc<Run>> {
        loop {
            let (id, run) = self.merged.iter_from(from).next().filter(|(id, _)| id.epochs.first <= epoch)?;
            if id.epochs.last <= epoch {
                return Some(run);
            }
            // Each merge of the whole table begins at its first epoch, so there may be thousands to pass over.
            from = RunId { epochs: Bounds { first: id.epochs.first, last: epoch }, merged: true };
        }
    }

    fn map_of(&mut self, id: RunId) -> &mut RunMap<RunId, Arc<Run>> {
        if id.merged { &mut self.merged } else { &mut self.unmerged }
    }
}
