//! Whether a program reads saved values as they were written.
//!
//! Nothing is saved unless it comes back. But the first release did save such values, beside a checksum of what their
//! type made of them: summed for each section of a table, and as a *note* after a value in an archive or an export. Those
//! may be read just as they were written, or just as that program read them.

use std::any::type_name;

use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;

use super::{decode, expect_end, try_encode};
use crate::{Data, StateError, Written};

/// A checksum of what a program makes of the values that do not come back as they were saved. Zero if all do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Drift(u64);

impl Drift {
    /// Takes a value from the front of `bytes`.
    pub fn of<T: Data>(bytes: &mut &[u8]) -> Result<Drift, StateError> {
        let (all, changed) = (*bytes, |_| StateError::TypeChanged(type_name::<T>()));
        let value = decode::<T>(bytes)?;
        let saved = &all[..all.len() - bytes.len()];
        let mut again = Vec::with_capacity(saved.len() + 8);
        try_encode(&Written::of(&value), &mut again).map_err(changed)?;
        if are_alike(&again, saved) {
            return Ok(Drift::default());
        }
        // A hash map has its entries in another order each time.
        again.sort_unstable();
        // With what was saved, so that a sum shows two values that have changed places.
        again.extend_from_slice(saved);
        Ok(Drift(Tokenizer::new(0).bytes(&again).0.max(1)))
    }

    #[inline]
    pub fn add(&mut self, other: Drift) {
        self.0 = self.0.wrapping_add(other.0);
    }

    pub fn is_none(self) -> bool {
        self.0 == 0
    }
}

/// Fails if this program would misread the value that was saved as `bytes`, perhaps with a note.
pub fn check_noted<T: Data>(mut bytes: &[u8]) -> Result<(), StateError> {
    let is_right = Drift::of::<T>(&mut bytes).is_ok_and(|drift| {
        if drift.is_none() { expect_end_or_note::<T>(bytes).is_ok() } else { bytes == drift.0.to_le_bytes() }
    });
    if is_right { Ok(()) } else { Err(StateError::TypeChanged(type_name::<T>())) }
}

/// Like [`expect_end`], but a note may be left.
pub(crate) fn expect_end_or_note<T>(rest: &[u8]) -> Result<(), StateError> {
    if rest.len() == size_of::<Drift>() { Ok(()) } else { expect_end::<T>(rest) }
}

/// Whether they have the same bytes in any order, as two encodings of a hash map do. Stored checksums rest on this.
pub(crate) fn are_alike(one: &[u8], other: &[u8]) -> bool {
    one == other || counts(one) == counts(other)
}

/// A checksum of `items` in their order, which is the same for those that [are alike](are_alike).
pub(crate) fn fingerprint<'a, T: Data>(items: impl IntoIterator<Item = &'a T>) -> Option<[u8; 8]> {
    let scatter = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes();
    let (mut print, mut bytes) = (0, Vec::new());
    for item in items {
        bytes.clear();
        try_encode(&Written::of(item), &mut bytes).ok()?;
        let squares = bytes.iter().map(|&byte| scatter(u64::from(byte) + 1).wrapping_pow(2));
        print = squares.fold(scatter(print), u64::wrapping_add);
    }
    Some(print.to_le_bytes())
}

fn counts(bytes: &[u8]) -> [usize; 256] {
    let mut counts = [0; 256];
    bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    counts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    /// Text that is read without the `LETTER` at its beginning.
    #[derive(PartialEq, Serialize, Deserialize, Data)]
    #[serde(from = "String")]
    struct Without<const LETTER: char>(String);

    impl<const LETTER: char> From<String> for Without<LETTER> {
        fn from(saved: String) -> Self {
            Without(saved.trim_start_matches([' ', LETTER]).to_owned())
        }
    }

    #[test]
    fn a_value_with_a_note_is_read_as_it_was_written_or_as_it_was_read_then_and_in_no_third_way() {
        let mut saved = Vec::new();
        encode(&" a1".to_owned(), &mut saved);
        assert!(check_noted::<Without<'a'>>(&saved).is_err());
        let note = Drift::of::<Without<'a'>>(&mut &saved[..]).unwrap().0.to_le_bytes();
        saved.extend(note);
        check_noted::<Without<'a'>>(&saved).and(check_noted::<String>(&saved)).unwrap();
        assert!(check_noted::<Without<'b'>>(&saved).is_err());
    }
}
