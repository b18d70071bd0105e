//! A file's rows, decoded so that any key's can be found and copied at once.

use std::ops::Range;

use weir_catalog::Tokenizer;

use crate::column::{Column, Value, Values};
use crate::order::tokens;

/// Neighbouring rows with the same first column form a *group*. A key has one, unless another key has its token.
pub(super) struct Block {
    /// That of each group, in rising order.
    tokens: Vec<u32>,
    /// The first row of each group, and then the number of rows.
    starts: Cells,
    /// The stored columns. The first has a cell for each group, and the others one for each row.
    pub columns: Vec<Cells>,
}

/// One column.
pub(super) enum Cells {
    /// Numbers without nulls, as their distances from the least, each in `width` bytes.
    Narrow {
        least: i128,
        width: usize,
        bytes: Box<[u8]>,
        is_numeric: bool,
    },
    Plain(Column),
}

impl Block {
    /// `columns` are all stored columns of one file.
    pub fn new(mut columns: Vec<Column>, tokenizer: &Tokenizer) -> Block {
        let (keys, rows) = (&columns[0], columns[0].len());
        let starts = Vec::from_iter((0..rows).filter(|&row| row == 0 || keys.compare(row - 1, row).is_ne()));
        if starts.len() < rows {
            columns[0] = keys.select(starts.iter().map(|&row| row..row + 1));
        }
        let starts = Values::Integers(starts.into_iter().chain([rows]).map(|row| row as i64).collect());
        let tokens = tokens(&columns[0], tokenizer);
        Block { tokens, starts: Cells::of(starts.into()), columns: columns.into_iter().map(Cells::of).collect() }
    }

    /// The groups of `key`, which has `token`, each with its rows.
    pub fn find(&self, token: u32, key: &Value) -> impl Iterator<Item = (usize, Range<usize>)> {
        let start = |group| self.starts.integer(group).expect("a start is an integer") as usize;
        let groups = (self.first_from(token)..self.tokens.len()).take_while(move |&group| self.tokens[group] == token);
        groups
            .filter(move |&group| self.columns[0].value(group) == *key)
            .map(move |group| (group, start(group)..start(group + 1)))
    }

    /// The first group with at least `token`. Tokens are spread evenly, so a guess spares most of a search's cache misses.
    fn first_from(&self, token: u32) -> usize {
        let (tokens, count) = (&self.tokens[..], self.tokens.len());
        let (Some(&first), Some(&last)) = (tokens.first(), tokens.last()) else { return 0 };
        let guess =
            (u64::from(token.clamp(first, last) - first) * count as u64 / (u64::from(last - first) + 1)) as usize;
        let near = guess.saturating_sub(count.isqrt())..count.min(guess + count.isqrt());
        let is_near = tokens[near.start] < token && token <= tokens[near.end - 1];
        let range = if is_near { near } else { 0..count };
        range.start + tokens[range].partition_point(|&other| other < token)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.tokens[..]) + self.starts.bytes() + self.columns.iter().map(Cells::bytes).sum::<usize>()
    }
}

impl Cells {
    fn of(column: Column) -> Cells {
        let narrow = match &column.values {
            _ if !column.nulls.is_empty() => None,
            Values::Integers(values) => Cells::narrow(values, false),
            Values::Numerics(values) => Cells::narrow(values, true),
            _ => None,
        };
        narrow.unwrap_or(Cells::Plain(column))
    }

    fn narrow<T: Copy + Ord + Into<i128>>(values: &[T], is_numeric: bool) -> Option<Cells> {
        let (least, most): (i128, i128) = (values.iter().copied().min()?.into(), values.iter().copied().max()?.into());
        let width = (u64::BITS - u64::try_from(most.abs_diff(least)).ok()?.leading_zeros()).div_ceil(8) as usize;
        // Each is written and read as eight bytes, of which the next overwrites those that it does not need.
        let mut bytes = vec![0; values.len() * width + 8];
        for (row, &value) in values.iter().enumerate().filter(|_| width > 0) {
            bytes[row * width..][..8].copy_from_slice(&((value.into() - least) as u64).to_le_bytes());
        }
        Some(Cells::Narrow { least, width, bytes: bytes.into(), is_numeric })
    }

    pub fn value(&self, row: usize) -> Value {
        match self {
            Cells::Narrow { least, width, bytes, is_numeric: true } => {
                Value::Numeric(widen(*least, *width, bytes, row))
            }
            Cells::Narrow { least, width, bytes, .. } => Value::Integer(widen(*least, *width, bytes, row) as i64),
            Cells::Plain(column) => column.value(row),
        }
    }

    /// `None` in a column of another type, or with nulls.
    pub fn integer(&self, row: usize) -> Option<i64> {
        let Cells::Narrow { least, width, bytes, is_numeric: false } = self else { return None };
        Some(widen(*least, *width, bytes, row) as i64)
    }

    /// Appends a cell to a column of its type.
    #[inline]
    pub fn copy(&self, row: usize, to: &mut Column) {
        match (self, &mut to.values) {
            (Cells::Plain(column), _) => to.extend(column, row..row + 1),
            (Cells::Narrow { least, width, bytes, .. }, Values::Integers(values)) => {
                values.push(widen(*least, *width, bytes, row) as i64);
            }
            (Cells::Narrow { least, width, bytes, .. }, Values::Numerics(values)) => {
                values.push(widen(*least, *width, bytes, row));
            }
            _ => panic!("a column changed its type"),
        }
    }

    pub fn string_bytes(&self, row: usize) -> usize {
        if let Cells::Plain(column) = self { column.string_bytes(row..row + 1) } else { 0 }
    }

    fn bytes(&self) -> usize {
        size_of::<Cells>()
            + match self {
                Cells::Narrow { bytes, .. } => bytes.len(),
                Cells::Plain(column) => column.bytes(),
            }
    }
}

#[inline]
fn widen(least: i128, width: usize, bytes: &[u8], row: usize) -> i128 {
    let word = u64::from_le_bytes(*bytes[row * width..].first_chunk().expect("eight bytes follow the last cell"));
    least + i128::from(word & u64::MAX.checked_shr(64 - 8 * width as u32).unwrap_or(0))
}
