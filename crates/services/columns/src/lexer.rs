//! Finds the token that starts at some place in a text.
//!
//! A token becomes a number only if printing that number gives the same bytes. `007`, `-0` and `1e3` stay text.

use weir_runtime::faults::planted;
use wide::{CmpEq, CmpLt, i8x16};

use crate::cell::{Cell, FALSE, INTEGER, Kind, MOST_DIGITS, NULL, QUOTED, TRUE, VERBATIM};
use crate::{SLACK, digits};

/// A buffer whose text runs up to `end`, and is followed by [`SLACK`] zeros.
#[derive(Clone, Copy)]
pub(crate) struct Text<'a> {
    pub buffer: &'a [u8],
    pub end: usize,
}

impl<'a> Text<'a> {
    /// The bytes from `at`, which is not past the end.
    #[inline(always)]
    pub fn window(self, at: usize) -> &'a [u8; SLACK] {
        self.buffer[at..].first_chunk().expect("zeros follow the text")
    }

    /// The token that starts at `at`, and where it ends.
    #[inline(always)]
    pub fn token(self, at: usize) -> Option<(Cell, usize)> {
        let window = self.window(at);
        if window[0] == b'"' {
            return self.string(at);
        }
        let sign = usize::from(window[0] == b'-');
        let (magnitude, count) = leading_digits(window, sign);
        let length = sign + count;
        let is_shortest = (window[sign] != b'0') | (length == 1);
        if (1..=19).contains(&count) & is_shortest & (magnitude as i64 >= 0) & !IS_OF_WORD[usize::from(window[length])]
        {
            return Some((Cell { kind: INTEGER, content: signed(magnitude, sign) }, at.wrapping_add(length)));
        }
        self.other(at, sign, magnitude, count)
    }

    /// What starts with `count` digits after its sign, and is no integer.
    #[inline(never)]
    fn other(self, at: usize, sign: usize, whole: u64, count: usize) -> Option<(Cell, usize)> {
        let point = at + sign + count;
        if self.buffer[point] == b'.' && (count == 1 || count > 1 && self.buffer[at + sign] != b'0') {
            let (fraction, scale) = leading_digits(self.window(point), 1);
            let end = point + 1 + scale;
            if scale > 0 && count + scale <= usize::from(MOST_DIGITS) && !IS_OF_WORD[usize::from(self.buffer[end])] {
                let magnitude = whole * 10u64.pow(scale as u32) + fraction;
                if magnitude > 0 || sign == 0 || planted("columns-drop-sign-of-zero") {
                    return Some((Cell { kind: scale as Kind, content: signed(magnitude, sign) }, end));
                }
            }
        }
        let end = at + self.buffer[at..].iter().position(|&byte| !IS_OF_WORD[usize::from(byte)])?;
        let cell = match &self.buffer[at..end] {
            b"" => return None,
            b"null" => Cell::of(NULL),
            b"false" => Cell::of(FALSE),
            b"true" => Cell::of(TRUE),
            _ => Cell::text(VERBATIM, at..end),
        };
        Some((cell, end))
    }

    #[inline(always)]
    fn string(self, at: usize) -> Option<(Cell, usize)> {
        let end = at + 1 + plain_length(&self.buffer[at + 1..])?;
        if self.buffer[end] == b'"' {
            Some((Cell::text(QUOTED, at + 1..end), end + 1))
        } else {
            self.odd_string(at, end)
        }
    }

    /// One that is plain up to `end`.
    #[inline(never)]
    fn odd_string(self, at: usize, mut end: usize) -> Option<(Cell, usize)> {
        let mut is_plain = true;
        loop {
            match *self.buffer[..self.end].get(end)? {
                b'"' => break,
                b'\\' => (is_plain, end) = (false, end + 2),
                byte => (is_plain, end) = (is_plain && byte >= b' ', end + 1),
            }
        }
        let is_plain = is_plain && str::from_utf8(&self.buffer[at + 1..end]).is_ok();
        if is_plain || planted("columns-overlook-escapes") {
            return Some((Cell::text(QUOTED, at + 1..end), end + 1));
        }
        Some((Cell::text(VERBATIM, at..end + 1), end + 1))
    }
}

#[inline(always)]
fn leading_digits(window: &[u8; SLACK], start: usize) -> (u64, usize) {
    digits::leading(|skipped| u64::from_le_bytes(*window[start + skipped..].first_chunk().expect("it is long enough")))
}

/// With no branch, since signs can be random.
#[inline(always)]
fn signed(magnitude: u64, sign: usize) -> i64 {
    (magnitude as i64 ^ (sign as i64).wrapping_neg()).wrapping_add(sign as i64)
}

/// A token without quotes is a run of these bytes.
const IS_OF_WORD: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0u8);
    while byte < 0x80 {
        table[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | b'+' | b'-');
        byte += 1;
    }
    table
};

/// How many of the bytes that `text` starts with are printable ASCII, and no quote or backslash, if another follows them.
#[inline(never)]
pub(crate) fn plain_length(text: &[u8]) -> Option<usize> {
    let mut skipped = 0;
    while let Some(bytes) = text[skipped..].first_chunk() {
        if let Some(place) = first_not_plain(*bytes) {
            return Some(skipped + place);
        }
        skipped += 16;
    }
    // The end is looked at along with some bytes before it, which are known to be plain.
    let Some(bytes) = text.last_chunk() else {
        return text.iter().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\' | 0x7f..));
    };
    first_not_plain(*bytes).map(|place| text.len() - 16 + place)
}

#[inline(always)]
fn first_not_plain(bytes: [u8; 16]) -> Option<usize> {
    // As signed numbers, bytes beyond ASCII are below a space too.
    let bytes = i8x16::from(bytes.map(u8::cast_signed));
    let equal = |byte: u8| bytes.cmp_eq(i8x16::splat(byte.cast_signed()));
    let marks = (bytes.cmp_lt(i8x16::splat(0x20)) | equal(0x7f) | equal(b'"') | equal(b'\\')).move_mask();
    (marks != 0).then(|| marks.trailing_zeros() as usize)
}
