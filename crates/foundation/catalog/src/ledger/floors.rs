//! Floors, below which a table's rows have expired.
//!
//! Each epoch has its own floor, which never changes, and a later epoch never has a lower one. A table as of an epoch is the
//! newest row of each key, less the rows whose time is below that floor. Readers filter by it. A merge leaves a row out only
//! once every epoch that can still read it hides it.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::run_set::RunMap;
use super::{Bounds, ColumnType, File, Readable, Run, TableSchema};
use crate::job::Epoch;

/// What the numbers in a column of times count, from 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum TimeUnit {
    Microseconds,
    Seconds,
    Days,
}

impl TimeUnit {
    /// How many of them fit in `seconds`.
    pub fn count_in(self, seconds: i64) -> i64 {
        match self {
            TimeUnit::Microseconds => seconds.saturating_mul(1_000_000),
            TimeUnit::Seconds => seconds,
            TimeUnit::Days => seconds.div_euclid(24 * 60 * 60),
        }
    }
}

/// The column by which a table's rows expire. A row whose time is `NULL` stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeColumn {
    /// Its place among the table's columns.
    pub position: usize,
    /// For a view's key, which cannot hold `NULL`: the column that says so instead.
    pub null_flag: Option<usize>,
    /// What it counts.
    pub unit: TimeUnit,
}

impl TimeColumn {
    pub(super) fn fits(&self, schema: &TableSchema) -> bool {
        let kind = |position: usize| schema.columns.get(position).map(|column| column.kind);
        let is_time = match kind(self.position) {
            Some(ColumnType::Timestamp) => self.unit == TimeUnit::Microseconds,
            kind => kind == Some(ColumnType::BigInt),
        };
        let is_flag = |flag| kind(flag) == Some(ColumnType::Boolean) && flag.max(self.position) < schema.key_columns;
        is_time && self.null_flag.is_none_or(is_flag)
    }

    /// The columns that it takes to know a row's time.
    pub fn positions(self) -> impl Iterator<Item = usize> {
        [self.position].into_iter().chain(self.null_flag)
    }

    /// Whether all versions of a row have the same time. Otherwise an expired row must go on hiding its older versions.
    pub fn is_fixed(&self, schema: &TableSchema) -> bool {
        !schema.is_keyed() || self.position < schema.key_columns
    }

    /// Whether a row's [rank](File::ranks) says its time.
    pub fn is_ranked(&self, schema: &TableSchema) -> bool {
        self.position == 1 && schema.key_columns == 2 && self.null_flag.is_none()
    }

    /// The times that these [ranks](File::ranks) stand for, if this column is the one that is ranked.
    fn times_of(&self, schema: &TableSchema, ranks: Option<Bounds<u64>>) -> Option<Bounds<i64>> {
        let time = |rank| i64::MIN.wrapping_add_unsigned(rank);
        ranks
            .filter(|_| self.is_ranked(schema))
            .map(|ranks| Bounds { first: time(ranks.first), last: time(ranks.last) })
    }

    /// The [`Run::quartiles`]. If no merge has measured them, the ends come from the ranks, and the others are estimates.
    pub fn quartiles(&self, schema: &TableSchema, run: &Run) -> Option<[i64; 5]> {
        run.quartiles.or_else(|| {
            let Bounds { first, last } = self.times_of(schema, run.ranks())?;
            let middle = first.midpoint(last);
            Some([first, first.midpoint(middle), middle, middle.midpoint(last), last])
        })
    }
}

/// One table's floor as of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// Which column it limits.
    pub column: TimeColumn,
    /// Where it is, in seconds since 1970.
    pub seconds: i64,
}

impl Floor {
    /// The lowest value that the column may have.
    pub fn lowest(&self) -> i64 {
        self.column.unit.count_in(self.seconds)
    }

    /// Whether all rows of `run` are known to be below it.
    pub fn is_above(&self, schema: &TableSchema, run: &Run) -> bool {
        run.rows == 0 || self.column.quartiles(schema, run).is_some_and(|[.., highest]| highest < self.lowest())
    }

    /// The same for a file.
    pub fn is_above_file(&self, schema: &TableSchema, file: &File) -> bool {
        self.column.times_of(schema, file.ranks).is_some_and(|times| times.last < self.lowest())
    }

    /// Whether some rows of `run` may be below it.
    pub fn may_cut(&self, schema: &TableSchema, run: &Run) -> bool {
        run.rows > 0 && self.column.quartiles(schema, run).is_none_or(|[lowest, ..]| lowest < self.lowest())
    }
}

/// One table's floors in all epochs that can be read, as the catalog and each reader keep them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Floors {
    /// Which column they limit. It never changes.
    pub column: TimeColumn,
    /// Each epoch in which the floor rose, with the seconds that it rose to.
    steps: RunMap<Reverse<Epoch>, i64>,
}

impl Floors {
    /// No epoch has a floor yet.
    pub fn new(column: TimeColumn) -> Floors {
        Floors { column, steps: RunMap::default() }
    }

    /// The floor as of `epoch`, if it has one.
    pub fn at(&self, epoch: Epoch) -> Option<Floor> {
        self.steps.iter_from(Reverse(epoch)).next().map(|(_, &seconds)| Floor { column: self.column, seconds })
    }

    /// Raises the floor from `epoch` on, unless it is that high already. No later epoch may have raised it.
    pub fn raise(&mut self, epoch: Epoch, seconds: i64) {
        if self.at(epoch).is_none_or(|floor| floor.seconds < seconds) {
            self.steps.insert(Reverse(epoch), seconds);
        }
    }

    /// How it rose in the epochs after `known`, up to `last`, oldest first.
    pub(super) fn steps_between(&self, known: Epoch, last: Epoch) -> Vec<(Epoch, i64)> {
        let steps = self.steps.iter_from(Reverse(last)).map(|(&Reverse(epoch), &seconds)| (epoch, seconds));
        let mut steps = Vec::from_iter(steps.take_while(|&(epoch, _)| epoch > known));
        steps.reverse();
        steps
    }

    /// Forgets the floors of the epochs as of which `table` cannot be read.
    pub fn retire(&mut self, table: &str, readable: &Readable) {
        let old = Vec::from_iter(self.steps.iter_from(Reverse(readable.oldest_kept)).map(|(epoch, _)| epoch.0));
        for pair in old.windows(2).filter(|pair| readable.first_from(table, pair[1]) >= pair[0]) {
            self.steps.remove(&Reverse(pair[1]));
        }
    }

    /// The floor below which a run of these `epochs` need not have any rows. `cover` makes up the table at the head.
    pub fn droppable<'a>(
        &self,
        schema: &TableSchema,
        epochs: Bounds<Epoch>,
        cover: impl Iterator<Item = &'a Run>,
        readable: &Readable,
    ) -> Option<Floor> {
        let mut older = cover.take_while(|run| run.id.epochs.last < epochs.first);
        let hides_none = self.column.is_fixed(schema)
            || older.all(|run| run.rows == 0)
            || planted("ledger-drops-a-row-that-hides-another");
        // The past of an append-only table is a filter on its present, so a run also serves the epochs within it.
        let first_served = if schema.is_keyed() { epochs.last } else { epochs.first };
        let oldest_reader = match planted("ledger-drops-what-an-earlier-epoch-needs") {
            false => readable.first_from(&schema.name, first_served),
            true => readable.oldest_kept.max(first_served),
        };
        self.at(oldest_reader).filter(|_| hides_none)
    }
}
