//! A block: sorted entries that fill one block of the store, and decode by themselves.
//!
//! An entry is a header, whatever the header's low two bits call for, and the value, whose length is the rest of
//! the header. A key's evenly spaced slots so cost one byte each beyond their values. Numbers are varints.
//!
//! | low bits | then | the entry is |
//! | --- | --- | --- |
//! | 0 | nothing | padding: the block has ended |
//! | 1 | nothing | the same key's, the same step below the last slot |
//! | 2 | a step | the same key's, that step below the last slot |
//! | 3 | the token less the last; the key's length; the key; the slot less the last, zigzag | a new key's first |

use std::cmp::Ordering;
use std::ops::Range;

use weir_catalog::Token;

use super::position::Position;

const PADDING: u64 = 0;
const SAME_STEP: u64 = 1;
const NEW_STEP: u64 = 2;
const NEW_KEY: u64 = 3;

/// What the next entry is coded against. Each block starts with a new one.
#[derive(Default)]
pub struct Encoder {
    token: Token,
    slot: u64,
    step: u64,
}

impl Encoder {
    /// Appends an entry. `same_key` says that the one before it in this block has its key.
    #[inline]
    pub fn push(&mut self, out: &mut Vec<u8>, position: Position<'_>, same_key: bool, value: &[u8]) {
        let header = (value.len() as u64) << 2;
        let step = self.slot.wrapping_sub(position.slot());
        if !same_key {
            put_varint(out, header | NEW_KEY);
            put_varint(out, position.token.0 - self.token.0);
            put_varint(out, position.key.len() as u64);
            out.extend_from_slice(position.key);
            put_varint(out, step << 1 ^ (step as i64 >> 63) as u64);
            self.token = position.token;
        } else if step == self.step {
            put_varint(out, header | SAME_STEP);
        } else {
            put_varint(out, header | NEW_STEP);
            put_varint(out, step);
            self.step = step;
        }
        self.slot = position.slot();
        out.extend_from_slice(value);
    }
}

/// A place among a block's entries. It keeps offsets, so every call is given the same bytes.
#[derive(Default)]
pub struct Cursor {
    token: Token,
    key: Range<usize>,
    slot: u64,
    step: u64,
    /// The next entry starts where this ends.
    value: Range<usize>,
    end: usize,
}

impl Cursor {
    /// A cursor before the first entry of the block that lies at `block`.
    pub fn new(block: Range<usize>) -> Cursor {
        Cursor { value: block.start..block.start, end: block.end, ..Cursor::default() }
    }

    /// Moves to the next entry, if there is one.
    #[inline]
    pub fn advance(&mut self, bytes: &[u8]) -> bool {
        let mut at = self.value.end;
        if at == self.end {
            return false;
        }
        let header = take_varint(bytes, &mut at);
        let step = match header & 3 {
            PADDING => return false,
            SAME_STEP => self.step,
            NEW_STEP => {
                self.step = take_varint(bytes, &mut at);
                self.step
            }
            _ => {
                self.token.0 += take_varint(bytes, &mut at);
                let key_bytes = take_varint(bytes, &mut at) as usize;
                self.key = at..at + key_bytes;
                at = self.key.end;
                let zigzag = take_varint(bytes, &mut at);
                zigzag >> 1 ^ (zigzag & 1).wrapping_neg()
            }
        };
        self.slot = self.slot.wrapping_sub(step);
        self.value = at..at + (header >> 2) as usize;
        true
    }

    #[inline]
    pub fn position<'a>(&self, bytes: &'a [u8]) -> Position<'a> {
        Position::new(self.token, &bytes[self.key.clone()], self.slot)
    }

    #[inline]
    pub fn value<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.value.clone()]
    }
}

/// The value at `wanted` in `block`.
pub fn search<'a>(block: &'a [u8], wanted: Position<'_>) -> Option<&'a [u8]> {
    let mut cursor = Cursor::new(0..block.len());
    // Comparing keys is the dear part, so it is done once for each.
    let (mut key_start, mut key_order) = (0, Ordering::Less);
    while cursor.advance(block) {
        if cursor.key.start != key_start {
            let here = cursor.position(block);
            (key_start, key_order) = (cursor.key.start, (here.token, here.key).cmp(&(wanted.token, wanted.key)));
        }
        match key_order.then(wanted.slot().cmp(&cursor.slot)) {
            Ordering::Less => {}
            Ordering::Equal => return Some(cursor.value(block)),
            Ordering::Greater => break,
        }
    }
    None
}

#[inline]
fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
fn take_varint(bytes: &[u8], at: &mut usize) -> u64 {
    let (mut value, mut shift) = (0, 0);
    loop {
        let byte = bytes[*at];
        *at += 1;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return value;
        }
        shift += 7;
    }
}
