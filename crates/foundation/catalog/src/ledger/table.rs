//! A table in the catalog: its runs, the versions that changed them, and the extents that they retain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::expiry::Expiry;
use super::run_set::RunMap;
use super::{Bounds, Floors, Readable, Readers, Run, RunId, RunSet, TableSchema, Version};
use crate::extents::{ExtentId, Extents};
use crate::job::Epoch;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Table {
    pub schema: TableSchema,
    runs: VersionedRuns,
    /// The extents that each merged run retains, by its first and last epoch.
    merged_extents: RunMap<(Epoch, Epoch), BTreeSet<ExtentId>>,
    /// The extents that the other runs retain, each with the last epoch that uses it. Successive epochs use the
    /// same extents, so a list for each run would repeat every writer's extent thousands of times.
    epoch_extents: BTreeMap<ExtentId, Epoch>,
    #[serde(default)]
    pub expiry: Option<Expiry>,
}

/// It is stored as a list of the runs.
#[derive(Clone, Debug, Default)]
struct VersionedRuns {
    set: RunSet,
    /// Each run, by [`Run::changed`].
    by_version: RunMap<(Version, RunId), ()>,
}

impl Table {
    pub fn new(schema: TableSchema) -> Self {
        let (runs, merged_extents, epoch_extents) = Default::default();
        Self { schema, runs, merged_extents, epoch_extents, expiry: None }
    }

    pub fn floors(&self) -> Option<&Floors> {
        self.expiry.as_ref().map(|expiry| &expiry.floors)
    }

    pub fn runs(&self) -> &RunSet {
        &self.runs.set
    }

    /// The runs that were added or changed after `version`, in the order of those changes.
    pub fn changed_after(&self, version: Version) -> impl Iterator<Item = &Arc<Run>> {
        let greatest = RunId { epochs: Bounds { first: Epoch(u64::MAX), last: Epoch(0) }, merged: false };
        self.runs.by_version.iter_from((version, greatest)).filter_map(|((_, id), ())| self.runs.set.get(*id))
    }

    /// Those of them whose latest change is not after `through`.
    pub fn changed_between(&self, after: Version, through: Version) -> Vec<Arc<Run>> {
        self.changed_after(after).take_while(|run| run.changed <= through).cloned().collect()
    }

    pub fn count_runs(&self) -> usize {
        self.runs.by_version.len()
    }

    pub fn forget_runs(&mut self) {
        self.runs = VersionedRuns::default();
    }

    /// Puts back a run that was [forgotten](Table::forget_runs). It fails if the table has the run.
    pub fn restore_run(&mut self, run: Arc<Run>) -> Option<()> {
        self.runs.set.get(run.id).is_none().then(|| self.runs.put(run))
    }

    pub fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.all_merged_extents().chain(self.epoch_extents.keys().copied())
    }

    /// Adds what an epoch committed, or gives such a run other files with the same rows. Reading it takes `used`.
    pub fn put_epoch(&mut self, run: Run, used: impl IntoIterator<Item = ExtentId>, extents: &mut Extents) {
        for extent in used {
            let last_use = self.epoch_extents.entry(extent).or_insert_with(|| {
                extents.retain(extent);
                Epoch(0)
            });
            *last_use = run.id.epochs.last.max(*last_use);
        }
        self.runs.put(Arc::new(run));
    }

    /// Adds a merged run, whose files and indexed files lie in `used`. If it replaces one, `readers` get that one's extents.
    pub fn add_merged(&mut self, run: Run, used: BTreeSet<ExtentId>, extents: &mut Extents, readers: &mut Readers) {
        used.iter().for_each(|&extent| extents.retain(extent));
        self.merged_extents.insert(epochs_of(&run), used).into_iter().flatten().for_each(|old| readers.retire(old));
        self.runs.put(Arc::new(run));
    }

    /// The extents of the merged runs that make up the table as of `epoch`.
    pub fn merged_extents_at(&self, epoch: Epoch) -> impl Iterator<Item = ExtentId> {
        let floor = self.floors().and_then(|floors| floors.at(epoch));
        let cover = self.runs.set.merged_cover(if self.schema.is_keyed() { epoch } else { Epoch(u64::MAX) });
        let is_needed =
            move |run: &Run| run.id.epochs.first <= epoch && !floor.is_some_and(|it| it.is_above(&self.schema, run));
        cover
            .filter(move |run| is_needed(run))
            .filter_map(|run| self.merged_extents.get(&epochs_of(run)))
            .flatten()
            .copied()
    }

    /// The extents of all its merged runs, whichever epochs need them.
    pub fn all_merged_extents(&self) -> impl Iterator<Item = ExtentId> {
        self.merged_extents.iter().flat_map(|(_, extents)| extents).copied()
    }

    /// Drops the runs that no read as of a `readable` epoch uses. Returns the extents to release.
    pub fn retire(&mut self, readable: &Readable) -> Vec<ExtentId> {
        self.expiry.iter_mut().for_each(|expiry| expiry.floors.retire(&self.schema.name, readable));
        let retired = self.runs.set.retire(&self.schema, readable);
        retired.iter().for_each(|run| _ = self.runs.by_version.remove(&(run.changed, run.id)));
        let merged = retired.iter().filter(|run| run.id.merged);
        let mut unused = Vec::from_iter(merged.filter_map(|run| self.merged_extents.remove(&epochs_of(run))).flatten());
        if retired.iter().any(|run| !run.id.merged) {
            let oldest = self.runs.set.changes(Bounds { first: Epoch(0), last: Epoch(u64::MAX) }).next();
            let expired = |_: &ExtentId, last_use: &mut Epoch| oldest.is_none_or(|run| *last_use < run.id.epochs.last);
            unused.extend(self.epoch_extents.extract_if(.., expired).map(|(extent, _)| extent));
        }
        unused
    }
}

fn epochs_of(run: &Run) -> (Epoch, Epoch) {
    (run.id.epochs.first, run.id.epochs.last)
}

impl VersionedRuns {
    fn put(&mut self, run: Arc<Run>) {
        let key = (run.changed, run.id);
        if let Some(replaced) = self.set.insert(run) {
            self.by_version.remove(&(replaced.changed, replaced.id));
        }
        self.by_version.insert(key, ());
    }
}

impl Serialize for VersionedRuns {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.set.all().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for VersionedRuns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut runs = VersionedRuns::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|run| runs.put(run));
        Ok(runs)
    }
}
