use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{TableSchema, Version, extents_of};
use crate::catalog::extents::{ExtentId, Extents, Span};
use crate::catalog::job::Epoch;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub rows: u64,
    pub overlapping: bool,
    pub files: Vec<File>,
    pub changed: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId {
    pub epochs: Bounds<Epoch>,
    pub merged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub span: Span,
    pub rows: u64,
    pub tokens: Bounds<u32>,
    pub first_rank: u64,
    pub last_rank: u64,
    pub string_bytes: u64,
    pub epochs: Bounds<Epoch>,
    pub is_index: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds<T> {
    pub first: T,
    pub last: T,
}

impl<T: Copy + Ord> Bounds<T> {
    pub fn only(value: T) -> Self {
        Self { first: value, last: value }
    }

    pub fn around(ranges: impl IntoIterator<Item = Self>) -> Option<Self> {
        ranges
            .into_iter()
            .reduce(|one, other| Self { first: one.first.min(other.first), last: one.last.max(other.last) })
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }

    pub fn contains(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }
}

impl RunId {
    pub fn order(self) -> impl Ord {
        (self.epochs.first, Reverse(self.epochs.last), Reverse(self.merged))
    }
}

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
pub struct Table {
    pub schema: TableSchema,
    pub runs: Vec<Arc<Run>>,
    pub merged_extents: BTreeMap<(Epoch, Epoch), BTreeSet<ExtentId>>,
    pub epoch_extents: BTreeMap<ExtentId, Epoch>,
}

impl Table {
    pub fn new(schema: TableSchema) -> Self {
        Self { schema, runs: Vec::new(), merged_extents: BTreeMap::new(), epoch_extents: BTreeMap::new() }
    }

    pub fn position(&self, id: RunId) -> Result<usize, usize> {
        self.runs.binary_search_by(|run| run.id.order().cmp(&id.order()))
    }

    pub fn put_epoch(&mut self, run: Run, extents: &mut Extents) {
        for extent in extents_of(&run.files) {
            let last_use = self.epoch_extents.entry(extent).or_insert_with(|| {
                extents.retain(extent);
                Epoch(0)
            });
            *last_use = run.id.epochs.last.max(*last_use);
        }
        self.put(run);
    }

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

    pub fn retire(&mut self, oldest_kept: Epoch) -> Vec<ExtentId> {
        // An append-only table loses nothing in a merge, so its past is a filter on its present.
        let oldest_kept = if self.schema.is_keyed() { oldest_kept } else { Epoch(u64::MAX) };
        let mut unused = Vec::new();
        let mut covered = Epoch(0);
        self.runs.retain(|run| {
            let RunId { epochs, merged } = run.id;
            let needed = epochs.last > covered || (!merged && epochs.last >= oldest_kept);
            if merged && !needed {
                unused.extend(self.merged_extents.remove(&(epochs.first, epochs.last)).into_iter().flatten());
            } else if merged && epochs.last <= oldest_kept {
                covered = epochs.last;
            }
            needed
        });
        let oldest_unmerged = self.runs.iter().find(|run| !run.id.merged).map(|run| run.id.epochs.last);
        let expired = |_: &ExtentId, last_use: &mut Epoch| oldest_unmerged.is_none_or(|oldest| *last_use < oldest);
        unused.extend(self.epoch_extents.extract_if(.., expired).map(|(extent, _)| extent));
        unused
    }
}
