//! A table as runs of files.
//!
//! A run holds the last version of each row written in a range of epochs. Any two runs of a table are apart, or
//! one contains the other. So the same list serves the current rows, the rows as of any kept epoch, and the
//! changes, which are the runs that no merge made.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{TableSchema, Version};
use crate::extents::{ExtentId, Extents, Span};
use crate::job::Epoch;

/// What a range of epochs wrote to a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// Which epochs.
    pub id: RunId,
    /// The rows in its files.
    pub rows: u64,
    /// Whether two of its files may hold the same key. The later file wins.
    pub overlapping: bool,
    /// Its files, or indexes of them.
    pub files: Vec<File>,
    /// The version that last changed `files`.
    pub changed: Version,
    /// How many of its keys no earlier epoch had written, if a merge has counted them. Never in a table with deletes.
    pub added: Option<u64>,
}

/// Names a run within its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId {
    /// The epochs that it covers.
    pub epochs: Bounds<Epoch>,
    /// Whether maintenance made it. Otherwise it is what one epoch committed.
    pub merged: bool,
}

/// A small file of rows, or an index that lists files or other indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Where it lies.
    pub span: Span,
    /// Its rows, or those of the files listed.
    pub rows: u64,
    /// The top 32 bits of its rows' tokens. Zero in an append-only table.
    pub tokens: Bounds<u32>,
    /// Where its first row stands among the rows with that token, which may fill many files.
    pub first_rank: u64,
    /// The same for its last row.
    pub last_rank: u64,
    /// The length of all its strings, which may take far less room in the file.
    pub string_bytes: u64,
    /// The epochs that wrote its rows. If there is just one, the file has no epoch column.
    pub epochs: Bounds<Epoch>,
    /// Whether it is an index.
    pub is_index: bool,
    /// The lowest and the highest rank of any row, if ranks are values: if the key has two columns, and the second is an
    /// integer or a time. Files whose ranks lie apart share no key.
    pub ranks: Option<Bounds<u64>>,
    /// How many of its rows are stored as changes to those of an earlier file. An index says which files those are.
    #[serde(default)]
    pub linked_rows: u64,
}

/// A range that includes both its ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds<T> {
    /// The lowest value.
    pub first: T,
    /// The highest value.
    pub last: T,
}

impl<T: Copy + Ord> Bounds<T> {
    /// The range of one value.
    pub fn only(value: T) -> Self {
        Self { first: value, last: value }
    }

    /// The smallest range around all of `ranges`, if there are any.
    pub fn around(ranges: impl IntoIterator<Item = Self>) -> Option<Self> {
        ranges
            .into_iter()
            .reduce(|one, other| Self { first: one.first.min(other.first), last: one.last.max(other.last) })
    }

    /// Whether a value lies in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }

    /// Whether all of `other` lies in this range.
    pub fn contains(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }
}

impl Run {
    /// The ranks of all its rows, if they are known and it has any.
    pub fn ranks(&self) -> Option<Bounds<u64>> {
        Bounds::around(self.files.iter().map(|file| file.ranks).collect::<Option<Vec<_>>>()?)
    }
}

impl RunId {
    /// Sorts runs by age, with each run before those that it contains.
    pub fn order(self) -> impl Ord {
        (self.epochs.first, Reverse(self.epochs.last), Reverse(self.merged))
    }
}

/// The fewest of a table's `runs` that together hold all that was written up to `epoch`, oldest first.
pub fn cover(runs: &[Arc<Run>], epoch: Epoch) -> Vec<&Arc<Run>> {
    let mut covered = Epoch(0);
    let mut chosen = Vec::new();
    for run in runs {
        if run.id.epochs.first > covered && run.id.epochs.last <= epoch {
            covered = run.id.epochs.last;
            chosen.push(run);
        }
    }
    chosen
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Table {
    pub schema: TableSchema,
    /// In [`RunId::order`].
    pub runs: Vec<Arc<Run>>,
    /// The extents that each merged run retains, by its first and last epoch.
    merged_extents: BTreeMap<(Epoch, Epoch), BTreeSet<ExtentId>>,
    /// The extents that the other runs retain, each with the last epoch that uses it. Successive epochs use the
    /// same extents, so a list for each run would repeat every writer's extent thousands of times.
    epoch_extents: BTreeMap<ExtentId, Epoch>,
}

impl Table {
    pub fn new(schema: TableSchema) -> Self {
        Self { schema, runs: Vec::new(), merged_extents: BTreeMap::new(), epoch_extents: BTreeMap::new() }
    }

    pub fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.merged_extents.values().flatten().chain(self.epoch_extents.keys()).copied()
    }

    pub fn position(&self, id: RunId) -> Result<usize, usize> {
        self.runs.binary_search_by(|run| run.id.order().cmp(&id.order()))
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
        self.put(run);
    }

    /// Adds a new merged run, whose files and indexed files lie in `used`.
    pub fn add_merged(&mut self, run: Run, used: BTreeSet<ExtentId>, extents: &mut Extents) {
        used.iter().for_each(|&extent| extents.retain(extent));
        self.merged_extents.entry((run.id.epochs.first, run.id.epochs.last)).or_default().extend(used);
        self.put(run);
    }

    fn put(&mut self, run: Run) {
        match self.position(run.id) {
            Ok(position) => self.runs[position] = Arc::new(run),
            Err(position) => self.runs.insert(position, Arc::new(run)),
        }
    }

    /// The extents of the merged runs that make up the table as of `epoch`.
    pub fn merged_extents_at(&self, epoch: Epoch) -> impl Iterator<Item = ExtentId> {
        let merged = cover(&self.runs, epoch).into_iter().filter(|run| run.id.merged);
        merged.filter_map(|run| self.merged_extents.get(&(run.id.epochs.first, run.id.epochs.last))).flatten().copied()
    }

    /// Drops the runs that no read as of a `named` epoch, or of `oldest_kept` or later, uses. Returns the extents to release.
    pub fn retire(&mut self, oldest_kept: Epoch, named: &BTreeSet<Epoch>) -> Vec<ExtentId> {
        // An append-only table loses nothing in a merge, so its past is a filter on its present.
        let is_keyed = self.schema.is_keyed();
        let oldest_kept = if is_keyed { oldest_kept } else { Epoch(u64::MAX) };
        let mut unused = Vec::new();
        // The last epochs of the merged runs that stay, and that contain the run at hand. The smallest is last.
        let mut around: Vec<Epoch> = Vec::new();
        self.runs.retain(|run| {
            let RunId { epochs, merged } = run.id;
            around.retain(|&last| last >= epochs.last);
            // It serves the epochs from its own last one until that of the run around it.
            let needed = around.last().is_none_or(|&until| {
                let is_named = is_keyed && named.range(epochs.last..until).next().is_some();
                is_named || until > oldest_kept || (!merged && epochs.last >= oldest_kept)
            });
            if merged && needed {
                around.push(epochs.last);
            } else if merged {
                unused.extend(self.merged_extents.remove(&(epochs.first, epochs.last)).into_iter().flatten());
            }
            needed
        });
        let oldest_unmerged = self.runs.iter().find(|run| !run.id.merged).map(|run| run.id.epochs.last);
        let expired = |_: &ExtentId, last_use: &mut Epoch| oldest_unmerged.is_none_or(|oldest| *last_use < oldest);
        unused.extend(self.epoch_extents.extract_if(.., expired).map(|(extent, _)| extent));
        unused
    }
}
