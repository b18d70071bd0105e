//! The quick way for a short value whose tokens are all integers, as in most measurements.
//!
//! It reads the value where it lies, through a window whose fixed size makes checks of bounds needless. It gives the same
//! row as the general way, and leaves to that whatever is unusual.

use wide::{CmpEq, i8x16};

use super::{Fit, Rows};
use crate::cell::{ABSENT, Cell, INTEGER, REPEATED};
use crate::lexer::{LEAD, Text, integer};
use crate::{Parts, SLACK};

/// Any place that fits a byte has [`LEAD`] bytes before it here, and [`SLACK`] behind.
const WINDOW: usize = LEAD + 256 + SLACK;

impl Rows {
    /// Like [`Rows::add`], for `parts` that lie in `around`.
    #[inline(always)]
    pub(super) fn add_integers(&mut self, around: &[u8], parts: Parts<'_>, headers: Cell) -> Option<Fit> {
        let value = parts.value.filter(|_| self.began_with_integers)?;
        let (window, length) = (window_on::<WINDOW>(around, value, LEAD)?, u8::try_from(value.len()).ok()?);
        let (before, width) = (self.cells.len(), self.width());
        self.cells.extend([Cell::of(if parts.key.is_some() { REPEATED } else { ABSENT }), headers]);
        let repeated = self.push_integers(window, length);
        let is_repeated = |key: &[u8], (start, size): (u8, usize)| {
            let [own, other] =
                [window_on::<SLACK>(around, key, 0)?, window[LEAD + usize::from(start)..].first_chunk()?];
            (size == key.len() && common_length(own, other) >= size).then_some(true)
        };
        let has_key = repeated.and_then(|token| match parts.key.zip(self.key_slot) {
            Some((key, _)) => is_repeated(key, token),
            None => Some(parts.key.is_none()),
        });
        self.cells.truncate(before + if has_key.is_some() { width } else { 0 });
        Some(Fit { has_text: false, has_key: has_key? })
    }

    /// Gives where the token in the key's slot starts, and its size.
    #[inline(never)]
    fn push_integers(&mut self, window: &[u8; WINDOW], length: u8) -> Option<(u8, usize)> {
        let (last, literals) = self.template.literals.split_last()?;
        let value = Text { buffer: &window[LEAD..], end: length.into() };
        let (mut at, mut repeated, key_slot) = (0, (0, 0), self.key_slot.unwrap_or(usize::MAX));
        for (slot, literal) in literals.iter().enumerate() {
            let start = self.template.pass(literal, value, usize::from(at))? as u8;
            let (content, size) = integer(window[usize::from(start)..].first_chunk()?)?;
            if slot == key_slot {
                repeated = (start, size);
            }
            self.cells.push(Cell { kind: INTEGER, content });
            at = start.checked_add(size as u8)?;
        }
        (self.template.pass(last, value, usize::from(at))? == value.end).then_some(repeated)
    }
}

/// The bytes of `around` from `lead` before `part`, if that lies there and has enough around it.
#[inline(always)]
fn window_on<'a, const SIZE: usize>(around: &'a [u8], part: &[u8], lead: usize) -> Option<&'a [u8; SIZE]> {
    around.get(part.as_ptr().addr().wrapping_sub(around.as_ptr().addr()).wrapping_sub(lead)..)?.first_chunk()
}

#[inline(always)]
fn common_length(one: &[u8; SLACK], other: &[u8; SLACK]) -> usize {
    let (one, other): ([i8x16; 2], [i8x16; 2]) = (bytemuck::cast(*one), bytemuck::cast(*other));
    (one[0].cmp_eq(other[0]).move_mask() | one[1].cmp_eq(other[1]).move_mask() << 16).trailing_ones() as usize
}
