//! Turns rows back into the bytes that were sent.
//!
//! A shape's tokens are printed a column at a time, into one buffer. A row is then a list of pieces of that.

use crate::binary::field;
use crate::cell::{
    ABSENT, Cell, FALSE, INTEGER, MOST_DIGITS, NULL, QUOTED, REPEATED, TRUE, VERBATIM, is_number, range,
};
use crate::cell::{AFTER_PREFIX, BIG_ENDIAN, CONTENT, IN_DECIMAL};
use crate::column::Column;
use crate::texts::Budget;
use crate::{Block, FIRST_SLOT, HEADERS, KEYS, LARGEST_RECORD, Malformed, Parts, Row, SLACK, Shape, digits, require};

/// Prints one record at a time into a buffer, which it keeps.
#[derive(Default)]
pub struct Printer {
    buffer: Vec<u8>,
}

impl Printer {
    /// The key, value and headers of `row`.
    #[inline(always)]
    pub fn print<'a>(&'a mut self, row: Row<'a>) -> Result<Parts<'a>, Malformed> {
        let row = row.pieces()?;
        let [key, headers] = [row.key(), row.headers()].map(|piece| piece.map(|it| row.text(it)));
        let Some(size) = row.value_size() else { return Ok(Parts { key, value: None, headers }) };
        if self.buffer.len() < size + SLACK {
            require(size <= LARGEST_RECORD)?;
            self.buffer.resize(size + SLACK, 0);
        }
        let mut end = 0;
        for (literal, token) in row.slots() {
            end = row.copy(literal, &mut self.buffer, end);
            end = row.copy(token, &mut self.buffer, end);
        }
        row.copy(row.last_literal(), &mut self.buffer, end);
        Ok(Parts { key, value: Some(&self.buffer[..size]), headers })
    }
}

/// Where a text lies among those of its shape. Pieces of one shape that are equal have the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    start: u32,
    size: u32,
}

impl Piece {
    /// One of no bytes. No cell's text starts where it does, so it also stands for null.
    pub const NONE: Piece = Piece { start: 0, size: 0 };

    /// How many bytes it has.
    #[inline(always)]
    pub fn size(self) -> usize {
        self.size as usize
    }

    /// What follows its first `count` bytes.
    #[inline(always)]
    #[must_use]
    pub fn after(self, count: usize) -> Piece {
        Piece { start: self.start.wrapping_add(count as u32), size: self.size - count as u32 }
    }
}

/// One record as pieces of text. Its value is the literal and the token of each slot, and then the last literal.
#[derive(Clone, Copy)]
pub struct Pieces<'a> {
    buffer: &'a [u8],
    literals: &'a [Piece],
    cells: &'a [Piece],
}

impl<'a> Pieces<'a> {
    /// The key, unless it is null.
    #[inline(always)]
    pub fn key(&self) -> Option<Piece> {
        Some(self.cells[KEYS]).filter(|piece| piece.start > 0)
    }

    /// The headers, if there are any.
    #[inline(always)]
    pub fn headers(&self) -> Option<Piece> {
        Some(self.cells[HEADERS]).filter(|piece| piece.start > 0)
    }

    /// The value's size, unless it is null.
    #[inline(always)]
    pub fn value_size(&self) -> Option<usize> {
        let add = |sum: usize, (literal, token): (Piece, Piece)| sum.wrapping_add(literal.size() + token.size());
        let size = self.slots().fold(self.last_literal().size(), add);
        (size > 0 || self.cells.get(FIRST_SLOT) != Some(&Piece::NONE)).then_some(size)
    }

    /// For each slot, the literal before it and its token.
    #[inline(always)]
    pub fn slots(&self) -> impl Iterator<Item = (Piece, Piece)> + use<'a> {
        self.literals.iter().copied().zip(self.cells[FIRST_SLOT..].iter().copied())
    }

    /// What follows the last token.
    #[inline(always)]
    pub fn last_literal(&self) -> Piece {
        self.literals[self.literals.len() - 1]
    }

    /// The bytes of `piece`.
    #[inline(always)]
    pub fn text(&self, piece: Piece) -> &'a [u8] {
        &self.buffer[piece.start as usize..piece.start as usize + piece.size()]
    }

    /// Writes `piece` at `at`, and gives its end. `room` must have [`SLACK`] after that, which may be overwritten.
    #[inline(always)]
    pub fn copy(&self, piece: Piece, room: &mut [u8], at: usize) -> usize {
        if piece.size() <= SLACK {
            let padded: [u8; SLACK] = self.bytes_at(piece.start as usize);
            *room[at..].first_chunk_mut().expect("there is slack") = padded;
        } else {
            room[at..][..piece.size()].copy_from_slice(self.text(piece));
        }
        at.wrapping_add(piece.size())
    }

    /// With how many bytes two pieces of this shape both begin.
    #[inline(always)]
    pub fn common_size(&self, one: Piece, other: Piece) -> usize {
        let (mut size, most) = (0, one.size().min(other.size()));
        while size < most && one != other {
            let [one, other] = [one, other].map(|it| u64::from_le_bytes(self.bytes_at(it.start as usize + size)));
            if one != other {
                return most.min(size + (one ^ other).trailing_zeros() as usize / 8);
            }
            size += 8;
        }
        most
    }

    #[inline(always)]
    fn bytes_at<const N: usize>(&self, start: usize) -> [u8; N] {
        self.buffer[start..start + N].try_into().expect("there are so many")
    }
}

/// The text of all records of one shape.
pub(crate) struct Printed {
    buffer: Vec<u8>,
    literals: Vec<Piece>,
    /// Row by row.
    cells: Vec<Piece>,
}

impl Printed {
    pub fn of(block: &Block, shape: &Shape) -> Result<Printed, Malformed> {
        let width = FIRST_SLOT + shape.template.slots();
        let (mut buffer, mut cells) = (vec![0], vec![Piece::NONE; shape.records * width]);
        buffer.reserve(block.content_bytes() / block.shapes().len());
        // Quotes that a whole column has go into the literals around it.
        let is_quoted = |column| (FIRST_SLOT..width).contains(&column) && shape.kind_of(column) == Some(QUOTED);
        let literals = Vec::from_iter((FIRST_SLOT..).zip(shape.literals()).map(|(column, text)| {
            let [before, after] = [column - 1, column].map(|it| &b"\""[..usize::from(is_quoted(it))]);
            append(&mut buffer, &[before, text, after])
        }));
        for number in 0..width {
            let (column, pieces) =
                (shape.column(number, block)?, cells.chunks_exact_mut(width).map(|row| &mut row[number]));
            match shape.kind_of(number) {
                Some(ABSENT | REPEATED | IN_DECIMAL) => {}
                kind if kind == Some(VERBATIM) || is_quoted(number) => adopt_texts(column, pieces, &mut buffer),
                _ => print_cells(column, pieces, &mut buffer, &block.printing)?,
            }
        }
        if let Some(number) = shape.key_slot.map(|slot| FIRST_SLOT + slot) {
            let (keys, tokens, has_quotes) =
                (shape.column(KEYS, block)?, shape.column(number, block)?, !is_quoted(number));
            for (place, row) in cells.chunks_exact_mut(width).enumerate() {
                let (key, token) = (keys.cell(place), tokens.cell(place));
                if key.kind == REPEATED {
                    let quotes = u32::from(has_quotes && token.kind == QUOTED);
                    row[KEYS] = Piece { start: row[number].start + quotes, size: row[number].size - 2 * quotes };
                } else if (IN_DECIMAL..=AFTER_PREFIX).contains(&key.kind) {
                    row[KEYS] = append_key(key, keys, (token, row[number]), &mut buffer)?;
                    block.printing.spend(row[KEYS].size())?;
                }
            }
        } else if matches!(shape.kind_of(KEYS), None | Some(REPEATED)) {
            recover_keys(block, shape, &literals, &mut cells, &mut buffer)?;
        }
        buffer.extend([0; SLACK]);
        Ok(Printed { buffer, literals, cells })
    }

    #[inline(always)]
    pub fn row(&self, place: usize) -> Pieces<'_> {
        let width = self.literals.len() + (FIRST_SLOT - 1);
        Pieces {
            buffer: &self.buffer,
            literals: &self.literals,
            cells: &self.cells[place.wrapping_mul(width)..][..width],
        }
    }
}

/// Prints the keys that are repeated in a shape which has no slot for that. Each is its record's whole value.
///
/// Only the splitter of commit `2c403a07` has stored such keys, when it cut binary values out of their shape.
fn recover_keys(
    block: &Block,
    shape: &Shape,
    literals: &[Piece],
    cells: &mut [Piece],
    buffer: &mut Vec<u8>,
) -> Result<(), Malformed> {
    let keys = shape.column(KEYS, block)?;
    let rows = cells.chunks_exact_mut(FIRST_SLOT + shape.template.slots()).enumerate();
    for (place, row) in rows.filter(|(place, _)| keys.cell(*place).kind == REPEATED) {
        let start = buffer.len();
        let slots = literals.iter().zip(&row[FIRST_SLOT..]).flat_map(|(literal, token)| [literal, token]);
        for piece in slots.chain(literals.last()) {
            block.printing.spend(piece.size())?;
            buffer.extend_from_within(piece.start as usize..piece.start as usize + piece.size());
        }
        let is_quoted = shape.template.is_bare() && shape.column(FIRST_SLOT, block)?.cell(place).kind == QUOTED;
        let quotes = usize::from(is_quoted);
        row[KEYS] = Piece { start: (start + quotes) as u32, size: (buffer.len() - start - 2 * quotes) as u32 };
    }
    Ok(())
}

fn append(buffer: &mut Vec<u8>, texts: &[&[u8]]) -> Piece {
    let start = buffer.len();
    texts.iter().for_each(|text| buffer.extend_from_slice(text));
    Piece { start: start as u32, size: (buffer.len() - start) as u32 }
}

/// For a column whose texts are all there is to print.
fn adopt_texts<'a>(column: &Column, pieces: impl Iterator<Item = &'a mut Piece>, buffer: &mut Vec<u8>) {
    let all = append(buffer, &[&column.buffer]);
    for (place, piece) in pieces.enumerate() {
        let text = range(column.cell(place).content);
        *piece = Piece { start: all.start + text.start as u32, size: text.len() as u32 };
    }
}

fn print_cells<'a>(
    column: &Column,
    pieces: impl Iterator<Item = &'a mut Piece>,
    buffer: &mut Vec<u8>,
    budget: &Budget,
) -> Result<(), Malformed> {
    let mut last = (Cell::of(ABSENT), Piece::NONE);
    for (place, piece) in pieces.enumerate() {
        let cell = column.cell(place);
        if cell != last.0 {
            last.0 = cell;
            last.1 =
                if cell.kind <= MOST_DIGITS { append_number(cell, buffer) } else { append_other(cell, column, buffer) };
            budget.spend(last.1.size())?;
        }
        *piece = last.1;
    }
    Ok(())
}

#[inline(always)]
fn append_number(cell: Cell, buffer: &mut Vec<u8>) -> Piece {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; digits::ROOM]);
    let size = digits::write_number(cell.content, cell.kind, buffer.last_chunk_mut().expect("it was just added")).len();
    buffer.truncate(start.wrapping_add(size));
    Piece { start: start as u32, size: size as u32 }
}

fn append_other(cell: Cell, column: &Column, buffer: &mut Vec<u8>) -> Piece {
    match cell.kind {
        QUOTED => append(buffer, &[b"\"", &column.buffer[range(cell.content)], b"\""]),
        VERBATIM => append(buffer, &[&column.buffer[range(cell.content)]]),
        NULL => append(buffer, &[b"null"]),
        FALSE => append(buffer, &[b"false"]),
        TRUE => append(buffer, &[b"true"]),
        kind if is_number(kind) => {
            let (bytes, size) = field::print(cell);
            append(buffer, &[&bytes[..size]])
        }
        _ => Piece::NONE,
    }
}

/// For a `key` of the column `keys` that is made of a binary field, which has been printed.
fn append_key(
    key: Cell,
    keys: &Column,
    (cell, field): (Cell, Piece),
    buffer: &mut Vec<u8>,
) -> Result<Piece, Malformed> {
    let bytes = field.start as usize..field.start as usize + field.size();
    Ok(match key.kind {
        IN_DECIMAL => {
            require(cell.content != i64::MIN)?;
            append_number(Cell { kind: INTEGER, ..cell }, buffer)
        }
        BIG_ENDIAN => append(buffer, &[&cell.content.to_be_bytes()]),
        CONTENT => field.after(field::varint(&buffer[bytes]).ok_or(Malformed)?.1),
        _ => {
            let prefix = append(buffer, &[&keys.buffer[range(key.content)]]);
            buffer.extend_from_within(bytes);
            Piece { size: prefix.size + field.size, ..prefix }
        }
    })
}
