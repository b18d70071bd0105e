//! Turns rows back into the bytes that were sent.

use crate::cell::{ABSENT, Cell, FALSE, INTEGER, NULL, QUOTED, REPEATED, TRUE, VERBATIM, is_number, range};
use crate::template::{HEAD_BYTES, Literal, Template};
use crate::{FIRST_SLOT, HEADERS, KEYS, LARGEST_RECORD, Malformed, Parts, Row, SLACK, digits};

/// Prints one record at a time into a buffer, which it keeps.
#[derive(Default)]
pub struct Printer {
    buffer: Vec<u8>,
}

/// What starts at some place in a value.
#[derive(Clone, Copy)]
pub enum Mark {
    /// The template's literal with this number.
    Literal(u16),
    /// The token that keys repeat.
    Key,
}

impl Printer {
    /// The key, value and headers of `row`.
    #[inline]
    pub fn print<'a>(&'a mut self, row: Row<'a>) -> Result<Parts<'a>, Malformed> {
        self.print_marked(row, |_, _| {})
    }

    /// Likewise, and tells `mark` where in the value its pieces start, in order. A compressor need look nowhere else.
    #[inline]
    pub fn print_marked<'a>(&'a mut self, row: Row<'a>, mark: impl FnMut(Mark, usize)) -> Result<Parts<'a>, Malformed> {
        let room = row.block.content_bytes().min(LARGEST_RECORD) + SLACK;
        if self.buffer.len() < room {
            self.buffer.resize(room, 0);
        }
        print(row, &mut self.buffer[..room], mark).ok_or(Malformed)
    }

    /// Writes a [decimal](crate::Token::Decimal) as it was sent, or an integer if `scale` is 0.
    pub(crate) fn number(digits: i64, scale: u8, room: &mut [u8; SLACK]) -> &[u8] {
        let size = put_token(Cell { kind: scale, content: digits }, &[], room, 0).expect("a number fits");
        &room[..size]
    }
}

#[inline(always)]
fn print<'a>(row: Row<'a>, buffer: &'a mut [u8], mut mark: impl FnMut(Mark, usize)) -> Option<Parts<'a>> {
    let (template, key_slot) = (&row.shape.template, row.shape.key_slot.unwrap_or(usize::MAX));
    let (last, literals) = template.literals.split_last()?;
    let (mut end, mut repeated, mut is_null) = (0, 0..0, false);
    for (slot, literal) in literals.iter().enumerate() {
        mark(Mark::Literal(slot as u16), end);
        let start = put_literal(template, literal, buffer, end)?;
        let (cell, texts) = row.cell(FIRST_SLOT.wrapping_add(slot)).ok()?;
        end = put_token(cell, texts, buffer, start)?;
        if slot == key_slot {
            repeated = if cell.kind == QUOTED { start + 1..end - 1 } else { start..end };
            mark(Mark::Key, repeated.start);
        }
        is_null = cell.kind == ABSENT;
    }
    mark(Mark::Literal(literals.len() as u16), end);
    end = put_literal(template, last, buffer, end)?;
    let key = match row.cell(KEYS).ok()? {
        (Cell { kind: REPEATED, .. }, _) => Some(repeated),
        (Cell { kind: ABSENT, .. }, _) => None,
        (cell, texts) => Some(end..put_token(cell, texts, buffer, end)?),
    };
    let (headers, texts) = row.cell(HEADERS).ok()?;
    Some(Parts {
        key: key.map(|key| &buffer[key]),
        value: (!is_null).then(|| &buffer[..end]),
        headers: (headers.kind == VERBATIM).then(|| &texts[range(headers.content)]),
    })
}

// Each of these writes at `at`, and gives the end of what it wrote. It may overwrite some bytes after that.

#[inline(always)]
fn put_literal(template: &Template, literal: &Literal, buffer: &mut [u8], at: usize) -> Option<usize> {
    if literal.size > HEAD_BYTES {
        return put(template.text_of(literal), buffer, at);
    }
    *buffer.get_mut(at..)?.first_chunk_mut()? = literal.head;
    Some(at.wrapping_add(literal.size))
}

#[inline(always)]
fn put_token(cell: Cell, texts: &[u8], buffer: &mut [u8], at: usize) -> Option<usize> {
    if cell.kind == INTEGER { put_integer(cell.content, buffer, at) } else { put_other(cell, texts, buffer, at) }
}

#[inline(always)]
fn put_integer(number: i64, buffer: &mut [u8], at: usize) -> Option<usize> {
    let (room, sign): (&mut [u8; 25], _) = (buffer.get_mut(at..)?.first_chunk_mut()?, usize::from(number < 0));
    room[0] = b'-';
    Some(at.wrapping_add(sign + digits::write(number.unsigned_abs(), room[sign..].first_chunk_mut()?)))
}

#[inline(never)]
fn put_other(Cell { kind, content }: Cell, texts: &[u8], buffer: &mut [u8], at: usize) -> Option<usize> {
    match kind {
        QUOTED => {
            let start = put(b"\"", buffer, at)?;
            let end = put_text(content, texts, buffer, start)?;
            put(b"\"", buffer, end)
        }
        VERBATIM => put_text(content, texts, buffer, at),
        NULL => put(b"null", buffer, at),
        FALSE => put(b"false", buffer, at),
        TRUE => put(b"true", buffer, at),
        ABSENT => Some(at),
        scale if is_number(scale) => put_decimal(content, scale.into(), buffer, at),
        _ => None,
    }
}

fn put_decimal(number: i64, scale: usize, buffer: &mut [u8], at: usize) -> Option<usize> {
    // Zeros before the digits, for a number such as 0.005.
    let mut padded = [b'0'; 48];
    let end = 24 + digits::write(number.unsigned_abs(), padded.last_chunk_mut()?);
    let at = put(&b"-"[..usize::from(number < 0)], buffer, at)?;
    let at = put(&padded[(end - scale - 1).min(24)..end - scale], buffer, at)?;
    let at = put(b".", buffer, at)?;
    put(&padded[end - scale..end], buffer, at)
}

#[inline(always)]
fn put_text(span: i64, texts: &[u8], buffer: &mut [u8], at: usize) -> Option<usize> {
    let text = range(span);
    if text.len() > SLACK {
        return put(&texts[text], buffer, at);
    }
    *buffer.get_mut(at..)?.first_chunk_mut::<SLACK>()? = *texts[text.start..].first_chunk()?;
    Some(at + text.len())
}

#[inline(always)]
fn put(bytes: &[u8], buffer: &mut [u8], at: usize) -> Option<usize> {
    let end = at + bytes.len();
    buffer.get_mut(at..end)?.copy_from_slice(bytes);
    Some(end)
}
