//! Freeing the rows that are below a table's floor.
//!
//! A window closes with the first merged run that reaches far enough beyond the last window. Its runs become one, which no
//! later merge takes in. So as a rule a run expires as a whole, and is dropped unread. A run that lies
//! across the floor is written again only if waiting for that would leave much on the disks, or for long.

use std::ops::Range;
use std::time::Duration;

use weir_catalog::ledger::{Floor, Run, TimeColumn};

use crate::column::Batch;
use crate::read::{TableView, View, time_at};
use crate::write::EXTENTS;

/// So many windows make up the lifetime of a row. More would leave less on the disks, and make lookups open more files.
const WINDOWS: i64 = 16;
/// A run that will have expired within so many windows is left to do so,
const PATIENT_WINDOWS: i64 = 4;
/// unless its expired rows are one in so many of the whole table's.
const MOST_EXPIRED_SHARE: u64 = 6;
/// Quartiles are taken from about this many rows.
const SAMPLED_ROWS: u64 = 1000;

/// What a table's floor asks of its current runs.
#[derive(Default)]
pub(super) struct Plan {
    /// The runs to write again, the most useful first. Some of these may overlap.
    pub rewrites: Vec<Range<usize>>,
    /// So many of the oldest runs belong to windows that have closed. The usual merges leave them alone.
    pub closed: usize,
}

/// For how long a table's merges may share an extent, which goes only with the last of their runs.
pub(super) fn extent_age(table: &TableView) -> Duration {
    table.floors.as_ref().map_or(EXTENTS.roll_age, |_| EXTENTS.roll_age.min(table.lifetime / (4 * WINDOWS as u32)))
}

pub(super) fn plan(view: &View, table: &TableView) -> Plan {
    let Some(floor) = table.floor_at(view.head) else { return Plan::default() };
    let (schema, runs) = (&*table.schema, table.current());
    let window = (floor.column.unit.count_in(table.lifetime.as_secs() as i64) / WINDOWS).max(1);
    let all_rows: u64 = runs.iter().map(|run| run.rows).sum();
    let is_worth_trimming = |run: &Run, floor: Floor| {
        let Some([_, upper @ ..]) = floor.column.quartiles(schema, run) else { return true };
        let quarters = upper.iter().filter(|&&time| time < floor.lowest()).count() as u64;
        let is_lasting = upper[3].saturating_sub(floor.lowest()) > window.saturating_mul(PATIENT_WINDOWS);
        quarters == 4 || quarters > 0 && (is_lasting || quarters * run.rows * MOST_EXPIRED_SHARE >= 4 * all_rows)
    };
    let is_due = |run: &Run| {
        run.id.merged
            && run.rows > 0
            && view.droppable(table, run.id.epochs).is_some_and(|it| is_worth_trimming(run, it))
    };
    let mut rewrites = Vec::from_iter((0..runs.len()).filter(|&at| is_due(&runs[at])).map(|at| at..at + 1));
    rewrites.sort_by_key(|run| !floor.is_above(schema, &runs[run.start]));

    let merged = &runs[..runs.iter().take_while(|run| run.id.merged).count()];
    let emptiness = Vec::from_iter(merged.iter().map(|run| run.rows == 0));
    rewrites.extend(stretches(&emptiness).filter(|it| it.len() > 1 && emptiness[it.start]));
    if !floor.column.is_fixed(schema) {
        return Plan { rewrites, closed: 0 };
    }
    // Times in the future close no window, or there could be any number of those.
    let present = floor.lowest().saturating_add(window.saturating_mul(WINDOWS + 1));
    let reach = |run: &Run| floor.column.quartiles(schema, run)?[3..].iter().copied().rfind(|&time| time <= present);
    let (mut closed, mut closed_at) = (0, None);
    for (position, time) in merged.iter().enumerate().filter_map(|(position, run)| Some((position, reach(run)?))) {
        if closed_at.is_none_or(|earlier| time.saturating_sub(earlier) >= window) {
            let first = (closed..position).find(|&at| !floor.is_above(schema, &runs[at]));
            rewrites.extend(first.map(|first| first..position + 1));
            (closed, closed_at) = (position + 1, Some(time));
        }
    }
    Plan { rewrites, closed }
}

/// The longest ranges of equal `values`.
fn stretches<T: PartialEq>(values: &[T]) -> impl Iterator<Item = Range<usize>> {
    values.chunk_by(T::eq).scan(0, |start, equal| {
        *start += equal.len();
        Some(*start - equal.len()..*start)
    })
}

/// Measures the [quartiles](Run::quartiles) of the rows that a merge writes.
pub(super) struct Sample {
    column: TimeColumn,
    stride: u64,
    rows: u64,
    times: Vec<i64>,
    lowest: i64,
    highest: i64,
}

impl Sample {
    pub fn new(column: TimeColumn, most_rows: u64) -> Sample {
        // It is odd, since each key's rows often come in a round number.
        let stride = (most_rows / SAMPLED_ROWS) | 1;
        Sample { column, stride, rows: 0, times: Vec::new(), lowest: i64::MAX, highest: i64::MIN }
    }

    /// Takes rows with all of their stored columns.
    pub fn add(&mut self, batch: &Batch) {
        for time in (0..batch.rows).map(|row| time_at(self.column, |position| &batch.columns[position], row)) {
            (self.lowest, self.highest) = (self.lowest.min(time), self.highest.max(time));
            self.times.extend(self.rows.is_multiple_of(self.stride).then_some(time));
            self.rows += 1;
        }
    }

    pub fn quartiles(mut self) -> Option<[i64; 5]> {
        self.times.sort_unstable();
        let at = |quarter: usize| self.times.get(self.times.len() * quarter / 4).copied();
        Some([self.lowest, at(1)?, at(2)?, at(3)?, self.highest])
    }
}
