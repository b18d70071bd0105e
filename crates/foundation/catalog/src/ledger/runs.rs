//! A table as runs of files.
//!
//! A run holds the last version of each row written in a range of epochs. Any two runs of a table are apart, or
//! one contains the other. So the same list serves the current rows, the rows as of any kept epoch, and the
//! changes, which are the runs that no merge made.

use std::cmp::{Ordering, Reverse};

use serde::{Deserialize, Serialize};

use super::Version;
use crate::extents::Span;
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
    /// The lowest time of its rows, the three quartiles and the highest, if it was merged once the table had a floor.
    /// `NULL` counts as the highest time that there can be.
    #[serde(default)]
    pub quartiles: Option<[i64; 5]>,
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

/// Runs sort by age, and each run comes before those that it contains.
impl Ord for RunId {
    fn cmp(&self, other: &RunId) -> Ordering {
        let key = |id: &RunId| (id.epochs.first, Reverse(id.epochs.last), Reverse(id.merged));
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for RunId {
    fn partial_cmp(&self, other: &RunId) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
