//! What one record has in one column.

use std::ops::Range;

/// What a record has in one slot of its template.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token<'a> {
    /// A whole number, written in the shortest way. It is never `-0`, nor the lowest `i64`.
    Integer(i64),
    /// A number with a point and no exponent. `-2.50` has the digits -250 and the scale 2. It is never minus zero.
    #[allow(missing_docs)]
    Decimal { digits: i64, scale: u8 },
    /// What stands between two quotes. It is UTF-8, with no backslash and no byte below a space.
    Quoted(&'a [u8]),
    /// `true` or `false`.
    Bool(bool),
    /// `null`.
    Null,
    /// Any other bytes, with their quotes if they have any.
    Verbatim(&'a [u8]),
}

/// How a cell is printed. Up to [`MOST_DIGITS`], it is a number with so many digits after the point.
pub(crate) type Kind = u8;

pub(crate) const INTEGER: Kind = 0;
/// In a number that has a point.
pub(crate) const MOST_DIGITS: Kind = 18;
pub(crate) const QUOTED: Kind = 19;
pub(crate) const VERBATIM: Kind = 20;
pub(crate) const NULL: Kind = 21;
pub(crate) const FALSE: Kind = 22;
pub(crate) const TRUE: Kind = 23;
/// A null key or value, or no headers.
pub(crate) const ABSENT: Kind = 24;
/// A key that is the same as one of its value's tokens, without the quotes.
pub(crate) const REPEATED: Kind = 25;
/// The kinds from here on need [the second format](crate::BINARY_FORMAT).
pub(crate) const FIRST_BINARY: Kind = 26;
/// Keys that are a binary field of their value: a number as text or as eight bytes, or a string without its size.
pub(crate) const IN_DECIMAL: Kind = 26;
pub(crate) const BIG_ENDIAN: Kind = 27;
pub(crate) const CONTENT: Kind = 28;
/// A key that is its own text, and then that field as it stands.
pub(crate) const AFTER_PREFIX: Kind = 29;
/// Numbers, as the [fields](crate::binary::field::Field) of these names have them.
pub(crate) const VARINT: Kind = 30;
pub(crate) const ZIGZAG: Kind = 31;
pub(crate) const FIXED_4: Kind = 32;
pub(crate) const FIXED_8: Kind = 33;
/// Floating-point numbers, as their decimal digits. Each has a kind for each count of digits after the point.
pub(crate) const FLOAT: Kind = 34;
pub(crate) const DOUBLE: Kind = FLOAT + SCALES;
pub(crate) const SCALES: Kind = 10;
pub(crate) const KINDS: usize = (DOUBLE + SCALES) as usize;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Cell {
    pub kind: Kind,
    /// A number's digits, or a text's [`Span`].
    pub content: i64,
}

impl Cell {
    #[inline(always)]
    pub fn of(kind: Kind) -> Cell {
        Cell { kind, content: 0 }
    }

    #[inline(always)]
    pub fn text(kind: Kind, range: Range<usize>) -> Cell {
        Cell { kind, content: span(range) }
    }
}

#[inline(always)]
pub(crate) fn is_number(kind: Kind) -> bool {
    kind <= MOST_DIGITS || (VARINT..KINDS as Kind).contains(&kind)
}

#[inline(always)]
pub(crate) fn is_text(kind: Kind) -> bool {
    kind == QUOTED || kind == VERBATIM || kind == AFTER_PREFIX
}

/// Where a text lies in a buffer, in the room of a number.
pub(crate) type Span = i64;

#[inline(always)]
pub(crate) fn span(range: Range<usize>) -> Span {
    (range.start as i64) << 32 | range.end as i64
}

#[inline(always)]
pub(crate) fn range(span: Span) -> Range<usize> {
    (span >> 32) as u32 as usize..span as u32 as usize
}
