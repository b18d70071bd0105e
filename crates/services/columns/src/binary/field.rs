//! Reads one field of a binary value, and prints it again.

use weir_runtime::faults::planted;

use crate::FIRST_SLOT;
use crate::cell::{Cell, DOUBLE, FIXED_4, FIXED_8, FLOAT, Kind, SCALES, VARINT, VERBATIM, ZIGZAG};

/// The most bytes that a number takes.
pub(crate) const LONGEST: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Field {
    /// Seven bits in each byte, the lowest first.
    Varint,
    /// The same, with the sign in the lowest bit.
    Zigzag,
    /// Four or eight bytes, the lowest first.
    Fixed4,
    Fixed8,
    /// Any bytes after their count, which is a varint or a zigzag. Its cell has the count too.
    Sized,
    ZigzagSized,
    /// All other fields together, which may be none.
    Rest,
}

impl Field {
    /// The cell of the field that starts at `at`, and where it ends.
    #[inline(always)]
    pub fn read(self, buffer: &[u8], at: usize) -> Option<(Cell, usize)> {
        let bytes = &buffer[at..];
        let (kind, content, size) = match self {
            Field::Varint => varint(bytes).map(|(number, size)| (VARINT, number as i64, size))?,
            Field::Zigzag => varint(bytes).map(|(number, size)| (ZIGZAG, unzigzag(number), size))?,
            Field::Fixed4 => (FIXED_4, i32::from_le_bytes(*bytes.first_chunk()?).into(), 4),
            Field::Fixed8 => (FIXED_8, i64::from_le_bytes(*bytes.first_chunk()?), 8),
            Field::Rest => return Some((Cell::text(VERBATIM, at..buffer.len()), buffer.len())),
            Field::Sized | Field::ZigzagSized => {
                let (content, size) = self.content(bytes)?;
                let end = at + size + content.len();
                return Some((Cell::text(VERBATIM, at..end), end));
            }
        };
        Some((Cell { kind, content }, at + size))
    }

    /// What the sized field at the start of `bytes` holds, and the size of its count.
    #[inline(always)]
    pub fn content(self, bytes: &[u8]) -> Option<(&[u8], usize)> {
        let (number, size) = varint(bytes)?;
        let count = if self == Field::Sized { number } else { unzigzag(number) as u64 };
        Some((bytes[size..].get(..usize::try_from(count).ok()?)?, size))
    }
}

/// The varint at the start of `bytes` and its size, if there is no shorter one for that number.
#[inline(always)]
pub(crate) fn varint(bytes: &[u8]) -> Option<(u64, usize)> {
    let mut number = 0;
    for (place, &byte) in bytes.iter().take(LONGEST).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            let is_shortest = byte > 0 || place == 0 || planted("columns-drop-padding-of-varint");
            return (is_shortest && (place < LONGEST - 1 || byte <= 1)).then_some((number, place + 1));
        }
    }
    None
}

#[inline(always)]
pub(super) fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ ((number & 1) as i64).wrapping_neg()
}

/// The bytes of a number of one of the binary kinds, and how many of them count.
#[inline(always)]
pub(crate) fn print(Cell { kind, content }: Cell) -> ([u8; 16], usize) {
    let fixed = |bits: u64, size| (u128::from(bits).to_le_bytes(), size);
    let mut number = match kind {
        VARINT => content as u64,
        ZIGZAG => (content << 1 ^ content >> 63) as u64,
        FIXED_4 => return fixed(content as u64, 4),
        FIXED_8 => return fixed(content as u64, 8),
        FLOAT..DOUBLE => return fixed((decimal(content, kind - FLOAT) as f32).to_bits().into(), 4),
        _ => return fixed(decimal(content, kind.wrapping_sub(DOUBLE)).to_bits(), 8),
    };
    let (mut bytes, mut last) = ([0; 16], 0);
    while number >= 0x80 {
        (bytes[last], number, last) = (number as u8 | 0x80, number >> 7, last + 1);
    }
    bytes[last] = number as u8;
    (bytes, last + 1)
}

/// Division is exact to the last bit on every processor.
fn decimal(digits: i64, scale: Kind) -> f64 {
    digits as f64 / POWERS[usize::from(scale % SCALES)]
}

const POWERS: [f64; SCALES as usize] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];

/// Gives the floating-point numbers of each column as decimals, if nearly all are. `19.99` then takes 11 bits, and not 50.
pub(super) fn find_decimals(cells: &mut [Cell], fields: &[Field], key_slot: Option<usize>) {
    let width = FIRST_SLOT + fields.len();
    let is_fixed = |&slot: &usize| matches!(fields[slot], Field::Fixed4 | Field::Fixed8) && Some(slot) != key_slot;
    for column in (0..fields.len()).filter(is_fixed).map(|slot| FIRST_SLOT + slot) {
        let samples = cells[column..].iter().step_by(width).take(super::SAMPLES);
        let scales = Vec::from_iter(samples.map(|&cell| (0..SCALES).find(|&scale| as_decimal(cell, scale).is_some())));
        let has_enough = 8 * scales.iter().flatten().count() >= 7 * scales.len();
        if let Some(&scale) = scales.iter().flatten().max().filter(|_| has_enough) {
            cells[column..]
                .iter_mut()
                .step_by(width)
                .for_each(|cell| *cell = as_decimal(*cell, scale).unwrap_or(*cell));
        }
    }
}

fn as_decimal(cell: Cell, scale: Kind) -> Option<Cell> {
    let (number, kind, most_digits) = match cell.kind {
        FIXED_4 => (f32::from_bits(cell.content as u32).into(), FLOAT + scale, 1 << 21),
        _ => (f64::from_bits(cell.content as u64), DOUBLE + scale, 1 << 44),
    };
    let decimal = Cell { kind, content: (number * POWERS[usize::from(scale)]).round() as i64 };
    let [(own, size), (sent, _)] = [decimal, cell].map(print);
    let is_same = own[..size] == sent[..size] || planted("columns-round-floats");
    (decimal.content.unsigned_abs() < most_digits && is_same).then_some(decimal)
}
