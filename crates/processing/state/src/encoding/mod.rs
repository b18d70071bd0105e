//! Keys, values and records as bytes.
//!
//! Fields follow each other with no names or tags, as in postcard. The difference is in the integers, which
//! are nearly all that a job moves: an integer's first byte gives its length, so it is written and read with
//! one store or load and no branch that depends on its size. `journal/cost.md` has the figures.

mod check;
mod decoder;
mod digest;
mod drift;
mod encoder;
mod seal;
#[cfg(test)]
mod tests;

use std::any::Any;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::check::{Unfit, Verifier, check_type};
use self::decoder::Decoder;
use self::digest::digest;
pub use self::drift::check_noted;
pub(crate) use self::drift::{Drift, are_alike, expect_end_or_note, fingerprint};
use self::encoder::Encoder;
pub(crate) use self::seal::{SEAL_BYTES, seal_of};
pub use self::seal::{check_value, needs_seals, seal_entry};
use crate::{Data, Read, StateError, Written};
pub use weir_packed::Error as EncodingError;
use weir_packed::{StackLimit, prefetch_growth};

/// Appends `value` to `out`. That takes at least one byte, so whoever counts bytes misses no value.
///
/// # Panics
/// If it is nested too deeply, or has a foreign part that cannot be written.
#[inline]
pub fn encode<T: Data>(value: &T, out: &mut Vec<u8>) {
    prefetch_growth(out, 192);
    if let Err(cause) = try_encode(&Written::of(value), out) {
        panic!("{}", Unfit::of::<T>(cause));
    }
}

/// The same for Weir's own descriptions of files.
#[inline]
pub(crate) fn encode_serde<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    try_encode(value, out).expect("it needs no names");
}

#[inline(always)]
pub(crate) fn try_encode<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) -> Result<(), EncodingError> {
    let start = out.len();
    value.serialize(&mut Encoder(out, StackLimit::for_writing()))?;
    if out.len() == start {
        out.push(FILLER);
    }
    Ok(())
}

/// Takes a value from the front of `bytes`.
#[inline]
pub fn decode<T: Data>(bytes: &mut &[u8]) -> Result<T, StateError> {
    take(bytes).map(Read::<T>::value).map_err(wrong_type::<T>)
}

/// Undoes [`encode_serde`].
#[inline]
pub(crate) fn decode_serde<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, StateError> {
    take(bytes).map_err(wrong_type::<T>)
}

/// Like [`encode`], but copies a `Vec<u8>` at once, which serde would hand over byte by byte.
#[inline]
pub(crate) fn encode_whole<T: Data>(value: &T, out: &mut Vec<u8>) {
    match (value as &dyn Any).downcast_ref::<Vec<u8>>() {
        Some(bytes) => {
            encode(&bytes.len(), out);
            out.extend_from_slice(bytes);
        }
        None => encode(value, out),
    }
}

/// The same for [`decode`].
#[inline]
pub(crate) fn decode_whole<T: Data>(bytes: &mut &[u8]) -> Result<T, StateError> {
    let mut value = None::<T>;
    if let Some(value) = (&mut value as &mut dyn Any).downcast_mut::<Option<Vec<u8>>>() {
        *value = Some(borrow_bytes(bytes)?.to_vec());
    }
    value.map_or_else(|| decode(bytes), Ok)
}

/// Takes a `Vec<u8>` from the front of `bytes`, without copying it.
#[inline]
pub(crate) fn borrow_bytes<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], StateError> {
    let taken = try_decode::<usize>(bytes).and_then(|length| bytes.split_off(..length));
    taken.ok_or_else(|| wrong_type::<Vec<u8>>(EncodingError::Truncated))
}

/// Like [`decode`], without the reason for a failure, and quicker for it: the value stays in registers.
#[inline(always)]
pub fn try_decode<T: Data>(bytes: &mut &[u8]) -> Option<T> {
    let mut decoder = Decoder(bytes, StackLimit::for_reading());
    let value = T::read_data(&mut decoder).ok()?;
    *bytes = after_value(bytes, decoder.0)?;
    Some(value)
}

#[inline(always)]
pub(crate) fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, EncodingError> {
    let mut decoder = Decoder(bytes, StackLimit::for_reading());
    let value = T::deserialize(&mut decoder)?;
    *bytes = after_value(bytes, decoder.0).ok_or(EncodingError::Truncated)?;
    Ok(value)
}

/// What follows the value that begins `bytes`, and has left `rest` unread.
#[inline(always)]
fn after_value<'a>(bytes: &[u8], rest: &'a [u8]) -> Option<&'a [u8]> {
    if rest.len() == bytes.len() { rest.strip_prefix(&[FILLER]) } else { Some(rest) }
}

/// Checks that nothing was left over after values of type `T`, as it would be if they were written as another.
pub fn expect_end<T>(rest: &[u8]) -> Result<(), StateError> {
    if rest.is_empty() { Ok(()) } else { Err(wrong_type::<T>(EncodingError::Invalid)) }
}

#[cold]
fn wrong_type<T>(cause: EncodingError) -> StateError {
    StateError::WrongType { type_name: std::any::type_name::<T>(), cause }
}

/// Stands for a value that has no bytes of its own, such as `()`.
pub(crate) const FILLER: u8 = 0;
/// A first byte with no bit set is followed by all 8 bytes of an integer of over 56 bits. Otherwise its lowest
/// set bit, counted from 1, is the length, and the integer lies above that bit.
const FULL_WIDTH: u8 = 0;
/// Followed by the 16 bytes of a 128-bit integer. No narrow integer is written so: it is a zero in two bytes.
const DOUBLE_WIDTH: [u8; 2] = [0b10, 0];
