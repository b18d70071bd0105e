//! Reads a block. A column is unpacked when it is first needed.

use std::cell::OnceCell;

use bytes::Bytes;
use weir_packed::pack;

use crate::cell::{Cell, FALSE, FIRST_BINARY, INTEGER, Kind, MOST_DIGITS, NULL, QUOTED, TRUE, Token, VERBATIM, range};
use crate::column::Column;
use crate::printer::{Pieces, Printed};
use crate::template::Template;
use crate::texts::Budget;
use crate::wire::{put_count, take_byte, take_count, take_indexes, take_integers, take_sized};
use crate::{
    BINARY_FORMAT, FIRST_SLOT, FORMAT, KEYS, MOST_BYTES, MOST_RECORDS, MOST_SHAPES, MOST_SLOTS, Malformed, require,
};

/// The records that a [`Splitter`](crate::Splitter) packed.
///
/// Whatever its bytes, reading it takes time and memory in proportion to their number, the count of its records and
/// its [content's size](Self::content_bytes).
pub struct Block {
    timestamps: Vec<i64>,
    /// Each record's shape, and its place among that shape's records. Empty if there is one shape.
    places: Vec<(u16, u16)>,
    shapes: Vec<Shape>,
    content_bytes: usize,
    unpacking: Budget,
    pub(crate) printing: Budget,
}

/// A template, and the columns of the records that have it.
pub struct Shape {
    pub(crate) template: Template,
    pub(crate) key_slot: Option<usize>,
    pub(crate) records: usize,
    columns: Vec<LazyColumn>,
    printed: OnceCell<Printed>,
}

struct LazyColumn {
    unpacked: OnceCell<Column>,
    /// That of all its cells, if they have the same.
    kind: Option<Kind>,
    packed: Bytes,
}

/// One record of a block.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    block: &'a Block,
    shape: &'a Shape,
    shape_number: u32,
    /// Among the records of its shape.
    place: u32,
}

impl Block {
    /// Reads all but the columns.
    pub fn open(bytes: Bytes) -> Result<Block, Malformed> {
        let input = &mut &bytes[..];
        let (records, content_bytes) = take_sizes(input)?;
        let timestamps = take_integers(input, records)?;
        let mut counts = vec![0; take_count(input, MOST_SHAPES)?];
        let places = if let [count] = &mut counts[..] {
            *count = records;
            Vec::new()
        } else {
            let numbers = take_indexes(input, records, counts.len())?;
            let place = |&shape: &i64| {
                counts[shape as usize] += 1;
                (shape as u16, counts[shape as usize] as u16 - 1)
            };
            numbers.iter().map(place).collect()
        };
        let shapes: Vec<_> = counts.iter().map(|&it| Shape::read(&bytes, input, it)).collect::<Result<_, _>>()?;
        // A token has at least one byte, unless it is a whole value.
        let tokens: usize = shapes.iter().map(|shape| shape.records * shape.template.slots()).sum();
        require(input.is_empty() && tokens <= content_bytes + records)?;
        let [unpacking, printing] = [content_bytes; 2].map(Budget::of);
        Ok(Block { timestamps, places, shapes, content_bytes, unpacking, printing })
    }

    /// What [`content_bytes`](Self::content_bytes) will be, once these `bytes` are opened.
    pub fn content_bytes_of(mut bytes: &[u8]) -> Result<usize, Malformed> {
        Ok(take_sizes(&mut bytes)?.1)
    }

    /// Whether `bytes` have binary fields, which no release before 0.4.0 can read.
    pub fn has_binary_fields(bytes: &[u8]) -> bool {
        bytes.first() == Some(&BINARY_FORMAT)
    }

    /// The size of all its keys, values and headers.
    pub fn content_bytes(&self) -> usize {
        self.content_bytes
    }

    /// One for each record, in order.
    #[inline]
    pub fn timestamps(&self) -> &[i64] {
        &self.timestamps
    }

    /// All that its records have.
    pub fn shapes(&self) -> &[Shape] {
        &self.shapes
    }

    /// The record at `index`, which must be one of its own.
    #[inline(always)]
    pub fn row(&self, index: usize) -> Row<'_> {
        let (shape_number, place) = self.places.get(index).map_or((0, index as u32), |it| (it.0.into(), it.1.into()));
        Row { block: self, shape: &self.shapes[shape_number as usize], shape_number, place }
    }
}

/// Appends all of a block that comes before its shapes.
pub(crate) fn write_head(
    timestamps: &[i64],
    content_bytes: usize,
    shapes: usize,
    numbers: &[i64],
    output: &mut Vec<u8>,
) {
    output.push(FORMAT);
    put_count(timestamps.len(), output);
    put_count(content_bytes, output);
    pack(timestamps, output);
    put_count(shapes, output);
    if shapes > 1 {
        pack(numbers, output);
    }
}

fn take_sizes(input: &mut &[u8]) -> Result<(usize, usize), Malformed> {
    require(matches!(take_byte(input)?, FORMAT | BINARY_FORMAT))?;
    Ok((take_count(input, MOST_RECORDS)?, take_count(input, MOST_BYTES)?))
}

impl Shape {
    fn read(block: &Bytes, input: &mut &[u8], records: usize) -> Result<Shape, Malformed> {
        let slots = take_count(input, MOST_SLOTS.min(input.len()))?;
        let key_slot = take_count(input, slots)?.checked_sub(1);
        let (template, mut columns) = (Template::read(input, slots)?, Vec::with_capacity(FIRST_SLOT + slots));
        for _ in 0..FIRST_SLOT + slots {
            let packed = block.slice_ref(take_sized(input)?);
            columns.push(LazyColumn { unpacked: OnceCell::new(), kind: Column::kind_of(&packed), packed });
        }
        Ok(Shape { template, key_slot, records, columns, printed: OnceCell::new() })
    }

    /// The kind of all cells of a column, if they have the same.
    #[inline(always)]
    pub(crate) fn kind_of(&self, column: usize) -> Option<Kind> {
        self.columns[column].kind
    }

    #[inline(always)]
    pub(crate) fn column(&self, number: usize, block: &Block) -> Result<&Column, Malformed> {
        let lazy = &self.columns[number];
        match lazy.unpacked.get() {
            Some(column) => Ok(column),
            None => lazy.unpack(self.records, &block.unpacking),
        }
    }

    /// Whether a column has the records' keys, or the tokens that those repeat.
    pub(crate) fn has_keys_in(key_slot: Option<usize>, column: usize) -> bool {
        column == KEYS || key_slot.is_some_and(|slot| column == FIRST_SLOT + slot)
    }

    pub(crate) fn packed_columns(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.columns.iter().map(|column| &column.packed[..])
    }

    /// The texts of its template. A value is these, with a token between each two.
    pub fn literals(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.template.literals.iter().map(|literal| self.template.text_of(literal))
    }
}

impl<'a> Row<'a> {
    /// Its shape's place among the [block's](Block::shapes).
    #[inline(always)]
    pub fn shape_number(&self) -> usize {
        self.shape_number as usize
    }

    /// What it has in a slot of its template, unless that is a binary number.
    #[inline(always)]
    pub fn token(&self, slot: usize) -> Result<Token<'a>, Malformed> {
        let (Cell { kind, content }, buffer) = self.cell(FIRST_SLOT.wrapping_add(slot))?;
        Ok(match kind {
            INTEGER => Token::Integer(content),
            QUOTED => Token::Quoted(&buffer[range(content)]),
            VERBATIM => Token::Verbatim(&buffer[range(content)]),
            NULL => Token::Null,
            FALSE | TRUE => Token::Bool(kind == TRUE),
            scale @ ..=MOST_DIGITS => Token::Decimal { digits: content, scale },
            _ => return Err(Malformed),
        })
    }

    /// The token in `slot`, if it is an integer. This is quicker than [`token`](Self::token).
    #[inline(always)]
    pub fn integer(&self, slot: usize) -> Option<i64> {
        self.shape.column(FIRST_SLOT.wrapping_add(slot), self.block).ok()?.integer(self.place as usize)
    }

    /// Whether the token in `slot` is sure not to be [verbatim](Token::Verbatim). This unpacks nothing.
    #[inline(always)]
    pub fn is_regular(&self, slot: usize) -> bool {
        self.shape.kind_of(FIRST_SLOT + slot).is_some_and(|kind| kind != VERBATIM && kind < FIRST_BINARY)
    }

    /// Its text. The first call prints all records of its shape.
    #[inline(always)]
    pub fn pieces(&self) -> Result<Pieces<'a>, Malformed> {
        let printed = match self.shape.printed.get() {
            Some(printed) => printed,
            None => Printed::of(self.block, self.shape).map(|it| self.shape.printed.get_or_init(|| it))?,
        };
        Ok(printed.row(self.place as usize))
    }

    /// Its cell in a column, and the buffer that has the column's texts.
    #[inline(always)]
    fn cell(&self, column: usize) -> Result<(Cell, &'a [u8]), Malformed> {
        let column = self.shape.column(column, self.block)?;
        Ok((column.cell(self.place as usize), &column.buffer))
    }
}

impl LazyColumn {
    #[cold]
    fn unpack(&self, records: usize, budget: &Budget) -> Result<&Column, Malformed> {
        let column = Column::read(&self.packed, records, budget)?;
        Ok(self.unpacked.get_or_init(|| column))
    }
}
