//! Keys that are one of the fields of their binary values, in whichever encoding. Such a key takes no room of its own.

use super::field::{self, Field, unzigzag};
use crate::cell::{AFTER_PREFIX, BIG_ENDIAN, CONTENT, Cell, IN_DECIMAL, INTEGER, REPEATED, VERBATIM, ZIGZAG};
use crate::cell::{is_number, range};
use crate::{FIRST_SLOT, KEYS, digits};

/// A key may have a header and a tag of so many bytes before its field.
const LONGEST_PREFIX: usize = 20;
/// A field must be the key of so many of the first records, or of all. A small number may be by chance.
const WITNESSES: usize = 3;

/// Finds the slot that has the first keys among `cells`, and has each key that it can refer to that.
pub(super) fn link(cells: &mut [Cell], fields: &[Field], buffer: &[u8]) -> Option<usize> {
    let width = FIRST_SLOT + fields.len();
    let has_keys = |cells: &[Cell], slot: usize, change: fn(Cell) -> Cell| {
        let mut rows = cells.chunks_exact(width).take(WITNESSES);
        rows.all(|row| reference(row[KEYS], change(row[FIRST_SLOT + slot]), buffer).is_some())
    };
    // Nothing but its key shows that a number in a message has its sign in the lowest bit.
    let signed = |cell: Cell| Cell { kind: ZIGZAG, content: unzigzag(cell.content as u64) };
    let slot = (0..fields.len()).find(|&slot| has_keys(cells, slot, |cell| cell)).or_else(|| {
        let slot = (0..fields.len()).find(|&slot| fields[slot] == Field::Varint && has_keys(cells, slot, signed))?;
        cells[FIRST_SLOT + slot..].iter_mut().step_by(width).for_each(|cell| *cell = signed(*cell));
        Some(slot)
    })?;
    for row in cells.chunks_exact_mut(width) {
        row[KEYS] = reference(row[KEYS], row[FIRST_SLOT + slot], buffer).unwrap_or(row[KEYS]);
    }
    Some(slot)
}

/// The cell from which `key` is printed, given `field`.
#[inline(always)]
fn reference(key: Cell, field: Cell, buffer: &[u8]) -> Option<Cell> {
    if key.kind == INTEGER && is_number(field.kind) {
        return (key.content == field.content).then_some(Cell::of(IN_DECIMAL));
    }
    let (mut room, number) = ([0; digits::ROOM], is_number(field.kind).then(|| field::print(field)));
    let token = number.as_ref().map_or_else(|| &buffer[range(field.content)], |(bytes, size)| &bytes[..*size]);
    let text = match key.kind {
        INTEGER => digits::write_number(key.content, INTEGER, &mut room),
        VERBATIM => &buffer[range(key.content)],
        _ => return None,
    };
    if text == token {
        Some(Cell::of(REPEATED))
    } else if number.is_none() && token.get(field::varint(token)?.1..) == Some(text) {
        Some(Cell::of(CONTENT))
    } else if number.is_some() && *text == field.content.to_be_bytes() {
        Some(Cell::of(BIG_ENDIAN))
    } else {
        let size = text.strip_suffix(token).filter(|it| key.kind == VERBATIM && it.len() <= LONGEST_PREFIX)?.len();
        let start = range(key.content).start;
        // A short field may be the end of a key by chance. Its prefix is then no header, but most of the key.
        (token.len() >= 3 || text[0] == 0).then_some(Cell::text(AFTER_PREFIX, start..start + size))
    }
}
