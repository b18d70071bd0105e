//! Keys, values and records as bytes.
//!
//! Fields follow each other with no names or tags, as in postcard. The difference is in the integers, which
//! are nearly all that a job moves: an integer's first byte gives its length, so it is written and read with
//! one store or load and no branch that depends on its size. `journal/cost.md` has the figures.

mod decoder;
mod encoder;
#[cfg(test)]
mod tests;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::decoder::Decoder;
use self::encoder::Encoder;
use crate::StateError;
use crate::prefetch::prefetch_growth;

/// Appends `value` to `out`.
///
/// # Panics
/// If its type needs a format that describes itself, as `#[serde(flatten)]` does.
#[inline]
pub fn encode<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    prefetch_growth(out);
    if let Err(error) = value.serialize(&mut Encoder(out)) {
        panic!("{} cannot be encoded: {error}", std::any::type_name::<T>());
    }
}

/// Takes a value from the front of `bytes`.
#[inline]
pub fn decode<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, StateError> {
    let mut decoder = Decoder(bytes);
    let value = T::deserialize(&mut decoder).map_err(wrong_type::<T>)?;
    *bytes = decoder.0;
    Ok(value)
}

/// Like [`decode`], without the reason for a failure, and quicker for it: the value stays in registers.
#[inline(always)]
pub fn try_decode<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let mut decoder = Decoder(bytes);
    let value = T::deserialize(&mut decoder).ok()?;
    *bytes = decoder.0;
    Some(value)
}

/// Checks that nothing was left over after values of type `T`, as it would be if they were written as another.
pub fn expect_end<T>(rest: &[u8]) -> Result<(), StateError> {
    if rest.is_empty() { Ok(()) } else { Err(wrong_type::<T>(EncodingError::Invalid)) }
}

#[cold]
fn wrong_type<T>(cause: EncodingError) -> StateError {
    StateError::WrongType { type_name: std::any::type_name::<T>(), cause }
}

/// Why a value cannot be encoded or decoded. It has no text of its own, so that results stay in registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
// As a single byte, it would make the compiler move the value that it overlaps in odd pieces, by way of the stack.
#[repr(u64)]
pub enum EncodingError {
    /// The bytes stop within a value.
    #[error("the bytes end too soon")]
    Truncated,
    /// The bytes are no value of this type, or the type's own code refused.
    #[error("the value is not valid for its type")]
    Invalid,
    /// The type needs names, tags or lengths that this format does not have.
    #[error("serde's `flatten`, `untagged`, `tag` and `skip_serializing_if` are not supported")]
    Unsupported,
}

impl serde::ser::Error for EncodingError {
    fn custom<T: std::fmt::Display>(_: T) -> EncodingError {
        EncodingError::Invalid
    }
}

impl serde::de::Error for EncodingError {
    fn custom<T: std::fmt::Display>(_: T) -> EncodingError {
        EncodingError::Invalid
    }
}

/// A first byte with no bit set is followed by all 8 bytes of an integer of over 56 bits. Otherwise its lowest
/// set bit, counted from 1, is the length, and the integer lies above that bit.
const FULL_WIDTH: u8 = 0;
/// Followed by the 16 bytes of a 128-bit integer. No narrow integer is written so: it is a zero in two bytes.
const DOUBLE_WIDTH: [u8; 2] = [0b10, 0];
