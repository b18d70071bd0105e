//! The cells of a [`RowBuffer`](super::RowBuffer), row by row.
//!
//! Rows leave in the order of their tokens, which is random. A row's cells lie side by side, a word each, so fetching
//! it misses the processor's cache once, and not once for each column.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_catalog::ledger::ColumnType;
use weir_packed::{prefetch, prefetch_growth};

use crate::column::{Batch, Column, Strings, Values};
use crate::file::{FILE_ROWS, FILE_STRING_BYTES};

/// So many rows stay in the nearest cache while one column after another is taken from them.
const GROUP_ROWS: usize = 64;
/// A string's word is its place among the spilled bytes, above its length.
const LENGTH_BITS: u32 = 24;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Cells {
    kinds: Vec<ColumnType>,
    /// A null is 0, which is the zero of every type.
    words: Vec<i64>,
    /// What does not fit a word: strings, and wide numerics, whose word is their place here plus `i64::MIN`.
    spilled: Vec<u8>,
    /// For each column, the rows that are null, in increasing order.
    nulls: Vec<Vec<u32>>,
    rows: usize,
    /// How much of `spilled` belongs to finished rows.
    finished_bytes: usize,
    /// The length of the strings in the key's columns.
    pub key_bytes: usize,
}

impl Cells {
    pub fn new(kinds: Vec<ColumnType>) -> Self {
        let nulls = vec![Vec::new(); kinds.len()];
        Self { kinds, words: Vec::new(), spilled: Vec::new(), nulls, rows: 0, finished_bytes: 0, key_bytes: 0 }
    }

    /// Gives the rows, and leaves none.
    pub fn take(&mut self) -> Cells {
        let empty = Cells::new(self.kinds.clone());
        std::mem::replace(self, empty)
    }

    #[inline]
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        let nulls: usize = self.nulls.iter().map(|rows| size_of_val(rows.as_slice())).sum();
        size_of_val(self.words.as_slice()) + self.spilled.len() + nulls
    }

    #[inline(always)]
    pub fn push_word(&mut self, word: i64) {
        self.words.push(word);
    }

    pub fn push_wide(&mut self, numeric: i128) {
        self.words.push(i64::MIN + self.spilled.len() as i64);
        self.spilled.extend_from_slice(&numeric.to_le_bytes());
    }

    pub fn push_string(&mut self, string: &[u8]) {
        self.words.push((self.spilled.len() << LENGTH_BITS | string.len()) as i64);
        self.spilled.extend_from_slice(string);
    }

    pub fn push_null(&mut self, column: usize) {
        self.words.push(0);
        self.nulls[column].push(self.rows as u32);
    }

    #[inline]
    pub fn finish_row(&mut self) {
        prefetch_growth(&self.words, 1024);
        (self.rows, self.finished_bytes) = (self.rows + 1, self.spilled.len());
    }

    #[cold]
    pub fn drop_unfinished_row(&mut self) {
        self.words.truncate(self.rows * self.kinds.len());
        self.spilled.truncate(self.finished_bytes);
        self.nulls.iter_mut().for_each(|nulls| _ = nulls.pop_if(|row| *row as usize == self.rows));
    }

    pub fn clear(&mut self) {
        (self.rows, self.finished_bytes, self.key_bytes) = (0, 0, 0);
        self.words.clear();
        self.spilled.clear();
        self.nulls.iter_mut().for_each(Vec::clear);
    }

    /// Gives back memory beyond twice what the rows take.
    pub fn shrink(&mut self) {
        self.words.shrink_to(2 * self.words.len());
        self.spilled.shrink_to(2 * self.spilled.len());
        self.nulls.iter_mut().for_each(|nulls| nulls.shrink_to(2 * nulls.len()));
    }

    /// The first column of `rows`.
    pub fn first_column(&self, rows: Range<usize>) -> Column {
        let all = self.words[rows.start * self.kinds.len()..rows.end * self.kinds.len()].chunks_exact(self.kinds.len());
        self.values(0, all.map(|row| row[0]).collect()).into()
    }

    /// The first `count` columns of `rows`.
    pub fn keys(&self, rows: &[u32], count: usize) -> Vec<Column> {
        let columns = self.transpose(rows, count).into_iter().enumerate();
        columns.map(|(position, words)| self.column(position, rows, self.values(position, words))).collect()
    }

    /// All rows in the order of their writing, as many at a time as one file takes.
    pub fn batches(cells: Cow<'_, Cells>) -> impl Iterator<Item = Batch> {
        let mut done = 0;
        std::iter::from_fn(move || {
            let next: Vec<u32> = (done as u32..cells.rows.min(done + FILE_ROWS) as u32).collect();
            let rows = cells.rows_that_fit(&next, 1);
            done += rows;
            (rows > 0).then(|| Batch { rows, columns: cells.keys(&next[..rows], cells.kinds.len()) })
        })
    }

    /// All columns of `rows`. Beyond the key, narrow numerics come as integers.
    pub fn file(&self, rows: &[u32], key_columns: usize) -> Vec<Column> {
        let column = |(position, words): (usize, Vec<i64>)| {
            let are_narrow = || self.spilled.is_empty() || words.iter().all(|&word| is_narrow(word.into()));
            let values = match self.kinds[position] {
                ColumnType::Numeric { .. } if position >= key_columns && are_narrow() => Values::Integers(words),
                _ => self.values(position, words),
            };
            self.column(position, rows, values)
        };
        self.transpose(rows, self.kinds.len()).into_iter().enumerate().map(column).collect()
    }

    /// How many of `rows` fill a file of so many `times` the usual size.
    pub fn rows_that_fit(&self, rows: &[u32], times: usize) -> usize {
        let most = rows.len().min(times * FILE_ROWS);
        if self.spilled.len() < times * FILE_STRING_BYTES {
            return most;
        }
        let mut bytes = 0;
        let fills_file = |&row: &u32| {
            let cells = self.kinds.iter().zip(&self.words[row as usize * self.kinds.len()..]);
            let strings = cells.filter(|(kind, _)| matches!(kind, ColumnType::Text | ColumnType::Bytes));
            bytes += strings.map(|(_, &word)| self.string(word).len()).sum::<usize>();
            bytes >= times * FILE_STRING_BYTES
        };
        rows[..most].iter().position(fills_file).map_or(most, |last| last + 1)
    }

    fn transpose(&self, rows: &[u32], count: usize) -> Vec<Vec<i64>> {
        let width = self.kinds.len();
        let mut columns: Vec<Vec<i64>> = (0..count).map(|_| Vec::with_capacity(rows.len())).collect();
        let mut later = rows.chunks(GROUP_ROWS).skip(1);
        for group in rows.chunks(GROUP_ROWS) {
            // The next group is asked for a few rows at a time, so that fetching it overlaps the work on this one.
            let mut next = later.next().unwrap_or_default().chunks(GROUP_ROWS.div_ceil(count.max(1)));
            for (position, column) in columns.iter_mut().enumerate() {
                for &row in next.next().unwrap_or_default() {
                    // A row may straddle two cache lines.
                    let start = self.words.as_ptr().wrapping_add((row as usize).wrapping_mul(width));
                    prefetch(start);
                    prefetch(start.wrapping_add(count - 1));
                }
                let words = &self.words[position..];
                column.extend(group.iter().map(|&row| words[(row as usize).wrapping_mul(width)]));
            }
        }
        columns
    }

    fn column(&self, position: usize, rows: &[u32], values: Values) -> Column {
        let nulls = &self.nulls[position];
        if nulls.is_empty() {
            return values.into();
        }
        let nulls = (0..).zip(rows).filter(|(_, row)| nulls.binary_search(row).is_ok());
        Column { values, nulls: nulls.map(|(place, _)| place).collect() }
    }

    fn values(&self, position: usize, words: Vec<i64>) -> Values {
        match self.kinds[position] {
            ColumnType::BigInt | ColumnType::Timestamp => Values::Integers(words),
            ColumnType::Numeric { .. } => Values::Numerics(words.into_iter().map(|word| self.numeric(word)).collect()),
            ColumnType::Double => Values::Doubles(words.into_iter().map(|word| f64::from_bits(word as u64)).collect()),
            ColumnType::Boolean => Values::Booleans(words.into_iter().map(|word| word != 0).collect()),
            ColumnType::Text | ColumnType::Bytes => {
                let mut strings = Strings::default();
                words.into_iter().for_each(|word| strings.push(self.string(word)));
                Values::Strings(strings)
            }
        }
    }

    fn numeric(&self, word: i64) -> i128 {
        if is_narrow(word.into()) {
            return word.into();
        }
        let bytes = self.spilled[word.abs_diff(i64::MIN) as usize..].first_chunk().expect("the numeric was spilled");
        i128::from_le_bytes(*bytes)
    }

    fn string(&self, word: i64) -> &[u8] {
        &self.spilled[word as usize >> LENGTH_BITS..][..word as usize & ((1 << LENGTH_BITS) - 1)]
    }
}

/// Whether a numeric is held in its word.
#[inline]
pub(super) fn is_narrow(value: i128) -> bool {
    value == i128::from((value as i64) << 2 >> 2)
}
