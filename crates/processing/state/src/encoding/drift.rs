//! Telling a type that has always changed what it reads from one that has begun to.
//!
//! A value is saved just as its type writes it. If the type's own code reads those bytes as something that it would
//! write otherwise, a checksum of that is saved too. So the next program can compare its reading with this one's.

use std::any::type_name;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;

use super::check::are_alike;
use super::{decode, encode, expect_end, try_encode};
use crate::StateError;

/// A checksum of what a program makes of the values that do not come back as they were saved. Zero if all do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Drift(u64);

impl Drift {
    /// Takes a value from the front of `bytes`.
    pub fn of<T: Serialize + DeserializeOwned>(bytes: &mut &[u8]) -> Result<Drift, StateError> {
        let (all, changed) = (*bytes, |_| StateError::TypeChanged(type_name::<T>()));
        let value = decode::<T>(bytes)?;
        let saved = &all[..all.len() - bytes.len()];
        let mut again = Vec::with_capacity(saved.len() + 8);
        try_encode(&value, &mut again).map_err(changed)?;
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

    /// What follows a value whose length is known. Nearly always, that is nothing.
    pub fn note(self) -> impl Iterator<Item = u8> {
        self.0.to_le_bytes().into_iter().filter(move |_| self.0 != 0)
    }
}

/// Like [`encode`], and adds a note if the value does not come back, for [`check_noted`]. [`decode`] leaves that unread.
pub fn encode_noted<T: Serialize + DeserializeOwned>(value: &T, out: &mut Vec<u8>) -> Result<(), StateError> {
    let drift = encode_with_drift(value, out)?;
    out.extend(drift.note());
    Ok(())
}

/// Like [`encode`], and reads the value back.
pub(super) fn encode_with_drift<T: Serialize + DeserializeOwned>(
    value: &T,
    out: &mut Vec<u8>,
) -> Result<Drift, StateError> {
    let start = out.len();
    encode(value, out);
    let mut rest = &out[start..];
    let drift = Drift::of::<T>(&mut rest)?;
    expect_end::<T>(rest).map(|()| drift)
}

/// Fails unless this program makes the same of a value as the one that saved it, and any note, as `bytes`.
pub fn check_noted<T: Serialize + DeserializeOwned>(mut bytes: &[u8]) -> Result<(), StateError> {
    let is_same = Drift::of::<T>(&mut bytes).is_ok_and(|drift| drift.note().eq(bytes.iter().copied()));
    if is_same { Ok(()) } else { Err(StateError::TypeChanged(type_name::<T>())) }
}

/// Like [`expect_end`], but a note may be left.
pub(crate) fn expect_end_or_note<T>(rest: &[u8]) -> Result<(), StateError> {
    if rest.len() == size_of::<Drift>() { Ok(()) } else { expect_end::<T>(rest) }
}
