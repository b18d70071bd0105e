//! The cells that the records of one shape have in one place.

use weir_packed::pack;

use crate::cell::{Cell, INTEGER, KINDS, Kind, is_number, is_text};
use crate::texts::{self, Budget, TextWriter};
use crate::wire::{put_sized, take_byte, take_indexes, take_integers};
use crate::{Malformed, SLACK, require};

/// In place of a kind, this says that each cell has its own.
pub(crate) const MIXED: u8 = u8::MAX;

#[derive(Default)]
pub(crate) struct ColumnWriter {
    integers: Vec<i64>,
    bytes: Vec<u8>,
    texts: TextWriter,
}

impl ColumnWriter {
    /// Appends a column of at least one cell. Its texts are in `buffer`. Gives the work that those took.
    pub fn write(
        &mut self,
        cells: impl ExactSizeIterator<Item = Cell> + Clone,
        buffer: &[u8],
        output: &mut Vec<u8>,
    ) -> usize {
        let ColumnWriter { integers, bytes, texts } = self;
        let (kind, mut differences) = (cells.clone().next().expect("a shape has a record").kind, 0);
        integers.resize(cells.len(), 0);
        for (integer, cell) in integers.iter_mut().zip(cells.clone()) {
            (*integer, differences) = (cell.content, differences | cell.kind ^ kind);
        }
        bytes.clear();
        let work = if differences != 0 {
            let only = |is_wanted: fn(Kind) -> bool| cells.clone().filter(move |it| is_wanted(it.kind));
            bytes.push(MIXED);
            pack(refill(integers, cells.clone().map(|cell| cell.kind.into())), bytes);
            pack(refill(integers, only(is_number).map(|cell| cell.content)), bytes);
            texts.write(buffer, refill(integers, only(is_text).map(|cell| cell.content)), bytes)
        } else {
            bytes.push(kind);
            if is_number(kind) {
                pack(integers, bytes);
            }
            if is_text(kind) { texts.write(buffer, integers, bytes) } else { 0 }
        };
        put_sized(bytes, output);
        work
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.integers[..]) + self.bytes.capacity() + self.texts.memory_bytes()
    }
}

#[inline(always)]
fn refill(integers: &mut Vec<i64>, values: impl Iterator<Item = i64>) -> &[i64] {
    integers.clear();
    integers.extend(values);
    integers
}

/// A column that has been unpacked.
pub(crate) struct Column {
    /// That of all cells, unless there are `kinds`.
    kind: Kind,
    kinds: Vec<Kind>,
    contents: Vec<i64>,
    /// Its texts, and then [`SLACK`].
    pub buffer: Vec<u8>,
}

impl Column {
    /// The kind that all cells of a packed column have, if they have the same.
    pub fn kind_of(packed: &[u8]) -> Option<Kind> {
        packed.first().copied().filter(|&kind| kind != MIXED)
    }

    pub fn read(mut input: &[u8], count: usize, budget: &Budget) -> Result<Column, Malformed> {
        let (kind, mut buffer, input) = (take_byte(&mut input)?, Vec::new(), &mut input);
        let (kinds, contents) = match kind {
            MIXED => {
                let kinds = Vec::from_iter(take_indexes(input, count, KINDS)?.iter().map(|&kind| kind as Kind));
                let count = |is_wanted: fn(Kind) -> bool| kinds.iter().filter(|&&kind| is_wanted(kind)).count();
                let mut numbers = take_integers(input, count(is_number))?.into_iter();
                let mut texts = texts::read(input, count(is_text), &mut buffer, budget)?.into_iter();
                let content = |&kind: &Kind| match kind {
                    kind if is_number(kind) => numbers.next().expect("they were counted"),
                    kind if is_text(kind) => texts.next().expect("they were counted"),
                    _ => 0,
                };
                let contents = kinds.iter().map(content).collect();
                (kinds, contents)
            }
            kind if is_number(kind) => (Vec::new(), take_integers(input, count)?),
            kind if is_text(kind) => (Vec::new(), texts::read(input, count, &mut buffer, budget)?),
            _ => (Vec::new(), vec![0; count]),
        };
        buffer.extend([0; SLACK]);
        require(input.is_empty()).map(|()| Column { kind, kinds, contents, buffer })
    }

    #[inline(always)]
    pub fn integer(&self, row: usize) -> Option<i64> {
        let is_integer = self.kind == INTEGER || self.kinds.get(row) == Some(&INTEGER);
        self.contents.get(row).copied().filter(|_| is_integer)
    }

    #[inline(always)]
    pub fn cell(&self, row: usize) -> Cell {
        Cell { kind: self.kinds.get(row).copied().unwrap_or(self.kind), content: self.contents[row] }
    }
}
