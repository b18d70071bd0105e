//! Which rows of a file have the same keys as rows of the file before it.

use std::ops::Range;

use weir_catalog::ledger::ColumnType;
use weir_packed::{Error, pack, put_varint, unpack_part};

use crate::column::Column;
use crate::file::chunk::{self, take_count, take_integers};
use crate::order::Keys;

/// So many keys are looked for before all are.
const PROBES: usize = 16;

/// Both files are in order, so their pairs of rows lie in stretches.
///
/// It is stored as the number of stretches and three packed columns: the old rows and the new rows that lie before each
/// stretch and have no pair, and its length.
pub(crate) struct Pairing {
    stretches: Vec<Stretch>,
    old_rows: usize,
    new_rows: usize,
}

/// Rows of the two files that pair off one to one.
#[derive(Clone, Copy, Default)]
pub(super) struct Stretch {
    old: usize,
    new: usize,
    /// How many pairs come before it.
    pair: usize,
    length: usize,
}

/// Some neighbouring rows of a linked file.
pub(super) struct Window {
    pub rows: Part,
    /// Where they are among the file's paired rows, and among its others.
    pub paired: Part,
    pub unpaired: Part,
}

/// The values that are `wanted` of so many in `all`.
pub(super) struct Part {
    pub wanted: Range<usize>,
    pub all: usize,
}

impl Part {
    pub fn take_integers(&self, bytes: &mut &[u8]) -> Result<Vec<i64>, Error> {
        let mut values = Vec::new();
        unpack_part(bytes, self.all, self.wanted.clone(), &mut values).map(|()| values)
    }

    pub fn take_column(&self, mut bytes: &[u8], kind: ColumnType) -> Result<Column, Error> {
        chunk::take(&mut bytes, kind, self.all).map(|column| self.of(column))
    }

    pub fn take_nulls(&self, bytes: &mut &[u8]) -> Result<Vec<u32>, Error> {
        let nulls =
            chunk::take_nulls(bytes, self.all)?.into_iter().filter(|&row| self.wanted.contains(&(row as usize)));
        Ok(nulls.map(|row| row - self.wanted.start as u32).collect())
    }

    pub fn of(&self, all: Column) -> Column {
        if self.wanted.len() == self.all { all } else { all.select([self.wanted.clone()]) }
    }
}

impl Stretch {
    pub fn in_old(self) -> Range<usize> {
        self.old..self.old + self.length
    }

    pub fn in_new(self) -> Range<usize> {
        self.new..self.new + self.length
    }

    pub fn pairs(self) -> Range<usize> {
        self.pair..self.pair + self.length
    }
}

impl Pairing {
    /// `None` unless at least half the rows of each file have a pair.
    pub(super) fn find(old: &Keys<'_>, new: &Keys<'_>) -> Option<Pairing> {
        let (old_rows, new_rows) = (old.rows(), new.rows());
        let found = (0..PROBES).filter(|probe| old.has(new.position(probe * new_rows / PROBES))).count();
        if found < PROBES / 4 {
            return None;
        }
        let (mut next, mut stretches) = (Stretch::default(), Vec::new());
        while next.old < old_rows && next.new < new_rows {
            let length = old.common_rows(next.old, new, next.new);
            if length > 0 {
                stretches.push(Stretch { length, ..next });
                next = Stretch { old: next.old + length, new: next.new + length, pair: next.pair + length, length: 0 };
            } else {
                // Different keys may have one position. Then both go unpaired, which only costs their bytes.
                let order = old.position(next.old).cmp(&new.position(next.new));
                next.old += usize::from(order.is_le());
                next.new += usize::from(order.is_ge());
            }
        }
        (2 * next.pair >= old_rows.max(new_rows)).then_some(Pairing { stretches, old_rows, new_rows })
    }

    pub(super) fn put(&self, out: &mut Vec<u8>) {
        let count = self.stretches.len();
        let lengths =
            |rows: &mut dyn Iterator<Item = Range<usize>>| rows.take(count).map(|it| it.len() as i64).collect();
        let columns: [Vec<i64>; 3] = [
            lengths(&mut self.unpaired_old()),
            lengths(&mut self.unpaired_new()),
            lengths(&mut self.stretches().map(Stretch::pairs)),
        ];
        put_varint(count as u64, out);
        columns.iter().for_each(|column| pack(column, out));
    }

    pub(super) fn take(bytes: &mut &[u8], old_rows: usize, new_rows: usize) -> Result<Pairing, Error> {
        let count = take_count(bytes, new_rows)?;
        let [dropped, added, lengths] = [(); 3].map(|()| take_integers(bytes, count));
        let (mut last, mut stretches) = (Stretch::default(), Vec::new());
        for ((dropped, added), length) in dropped?.into_iter().zip(added?).zip(lengths?) {
            let [dropped, added, length] = [dropped, added, length].map(|rows| rows as u32 as usize);
            last = Stretch {
                old: last.in_old().end + dropped,
                new: last.in_new().end + added,
                pair: last.pairs().end,
                length,
            };
            if last.in_old().end > old_rows || last.in_new().end > new_rows {
                return Err(Error::Invalid);
            }
            stretches.push(last);
        }
        Ok(Pairing { stretches, old_rows, new_rows })
    }

    /// The same for only some `old` rows, and all new rows that lie between the pairs on either side of those.
    pub(super) fn around(&self, old: Range<usize>) -> (Pairing, Window) {
        let pairs_before = |row: usize| self.stretches().map(|it| row.saturating_sub(it.old).min(it.length)).sum();
        let pairs: Range<usize> = pairs_before(old.start)..pairs_before(old.end);
        let start = pairs.start.checked_sub(1).map_or(0, |before| self.rows_of(before).1 + 1);
        let end = if pairs.end < self.paired() { self.rows_of(pairs.end).1 } else { self.new_rows };
        let cut = |stretch: Stretch| {
            let (first, last) = (stretch.pair.max(pairs.start), stretch.pairs().end.min(pairs.end));
            (first < last).then(|| Stretch {
                old: stretch.old + (first - stretch.pair) - old.start,
                new: stretch.new + (first - stretch.pair) - start,
                pair: first - pairs.start,
                length: last - first,
            })
        };
        let stretches = self.stretches().filter_map(cut).collect();
        let window = Window {
            rows: Part { wanted: start..end, all: self.new_rows },
            unpaired: Part { wanted: start - pairs.start..end - pairs.end, all: self.new_rows - self.paired() },
            paired: Part { wanted: pairs, all: self.paired() },
        };
        (Pairing { stretches, old_rows: old.len(), new_rows: end - start }, window)
    }

    /// How many pairs there are.
    pub(super) fn paired(&self) -> usize {
        self.stretches.last().map_or(0, |last| last.pairs().end)
    }

    pub(super) fn stretches(&self) -> impl Iterator<Item = Stretch> + Clone {
        self.stretches.iter().copied()
    }

    /// The old row and the new row of a pair.
    pub(super) fn rows_of(&self, pair: usize) -> (usize, usize) {
        let stretch = self.stretches[self.stretches.partition_point(|stretch| stretch.pair <= pair) - 1];
        (stretch.old + pair - stretch.pair, stretch.new + pair - stretch.pair)
    }

    /// The rows of the old file before each stretch, and after the last. Some of these ranges are empty.
    pub fn unpaired_old(&self) -> impl Iterator<Item = Range<usize>> {
        gaps(self.stretches().map(Stretch::in_old), self.old_rows)
    }

    /// The same for the new file.
    pub fn unpaired_new(&self) -> impl Iterator<Item = Range<usize>> {
        gaps(self.stretches().map(Stretch::in_new), self.new_rows)
    }

    /// The new file from start to end: by turns some of its unpaired rows, counted among those, and a stretch.
    pub(super) fn pieces(&self) -> impl Iterator<Item = (Range<usize>, Stretch)> {
        let end = Stretch { pair: self.paired(), ..Stretch::default() };
        let pieces = self.unpaired_new().zip(self.stretches().chain([end]));
        pieces.map(|(added, stretch)| (added.start - stretch.pair..added.end - stretch.pair, stretch))
    }

    pub(super) fn new_rows(&self) -> usize {
        self.new_rows
    }

    /// Whether each pair has the same value in both columns, and there are no nulls.
    pub(super) fn has_same(&self, old: &Column, new: &Column) -> bool {
        (old.nulls.is_empty() && new.nulls.is_empty())
            && self.stretches().all(|it| old.common_rows(it.in_old(), new, it.new) == it.length)
    }

    /// A column of the new file, whose paired rows are as in `old`.
    pub(super) fn interleave(&self, old: &Column, added: &Column) -> Column {
        let mut column = old.select([]);
        column.reserve(self.new_rows);
        for (rows, stretch) in self.pieces() {
            column.extend(added, rows);
            column.extend(old, stretch.in_old());
        }
        column
    }
}

fn gaps(ranges: impl Iterator<Item = Range<usize>>, end: usize) -> impl Iterator<Item = Range<usize>> {
    ranges
        .chain(std::iter::once(end..end))
        .scan(0, |start, range| Some(std::mem::replace(start, range.end)..range.start))
}
