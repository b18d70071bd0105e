//! Making sure that what is encoded comes back.
//!
//! Serde lets a type write what it cannot read, or reads as something else: `tag` needs names, and after a `skip` the
//! variants are numbered one way for writing and another for reading. So a type is tried on made-up values before a
//! job may use it. Where those cannot show everything, each real value is read back as it is encoded.

use std::any::{TypeId, type_name};
use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::Key;

use super::drift::Drift;
use super::{EncodingError, encode, take, try_encode};
use crate::Shape;
use crate::shape::try_out;

/// How much made-up values have shown of a type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assurance {
    /// Real values may fare otherwise: its own code reads them, or refused some, or it has unnamed fields to skip.
    Partial,
    /// Nothing is misread. But it has an enum, whose last variants may be ones that can only be written.
    NeverMisread,
    /// Every value comes back.
    Full,
}

/// A type whose values would be lost, or turn into others.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "`{0}` does not come back as it was encoded, so a job cannot keep it or send it. Weir stores no names: do without \
     serde's `tag`, `untagged`, `flatten`, `skip_serializing`, `skip_serializing_if` and `skip_deserializing`, put \
     variants with `skip` last, and keep JSON as text. Round and tidy values when they are made, and not as they are \
     written or read"
)]
pub struct Unfit(&'static str);

/// A type of key under which saved state could not be found again.
#[derive(Debug, thiserror::Error)]
#[error(
    "a key of `{0}` does not come back as it was encoded, so a job cannot keep state under it. Tidy keys when they are \
     made, and not as they are read"
)]
struct UnfitKey(&'static str);

/// Tries `T` on made-up values.
pub fn check_type<T: Serialize + DeserializeOwned + 'static>() -> Result<Assurance, Unfit> {
    thread_local! {
        static KNOWN: RefCell<BTreeMap<TypeId, Result<Assurance, Unfit>>> = RefCell::default();
    }
    KNOWN.with_borrow_mut(|known| *known.entry(TypeId::of::<T>()).or_insert_with(try_type::<T>))
}

fn try_type<T: Serialize + DeserializeOwned>() -> Result<Assurance, Unfit> {
    let trial = try_out(|value: T| {
        let mut bytes = Vec::new();
        try_encode(&value, &mut bytes)?;
        comes_back::<T>(&bytes).then_some(()).ok_or(EncodingError::Unsupported)
    });
    let verdict = match trial {
        _ if trial.is_unsupported => Err(Unfit(type_name::<T>())),
        _ if trial.has_gaps || !is_plain::<T>() => Ok(Assurance::Partial),
        _ if trial.has_enum => Ok(Assurance::NeverMisread),
        _ => Ok(Assurance::Full),
    };
    tracing::debug!(name = type_name::<T>(), assurance = ?verdict.ok(), "a type was tried on made-up values");
    verdict
}

/// Like [`encode`], and reads the value back.
///
/// # Panics
/// If it does not come back.
#[inline(never)]
pub fn encode_checked<T: Serialize + DeserializeOwned>(value: &T, out: &mut Vec<u8>) {
    let start = out.len();
    encode(value, out);
    assert!(comes_back::<T>(&out[start..]), "{}", Unfit(type_name::<T>()));
}

/// A checkpoint that cannot be read is found out too late, so saving takes nothing on trust.
pub(crate) fn is_checked_when_saved<T: Serialize + DeserializeOwned + 'static>() -> bool {
    !matches!(check_type::<T>(), Ok(Assurance::Full))
}

/// A value that is read as another would make results depend on whether there was a recovery. So none is saved.
pub(crate) fn encoder_for_values<T: Serialize + DeserializeOwned + 'static>() -> fn(&T, &mut Vec<u8>) {
    if is_checked_when_saved::<T>() { encode_checked } else { encode }
}

/// A table restores its keys by reading them, and an archive looks for one by its bytes. So both must come back.
pub(crate) fn encoder_for_keys<K: Key>() -> fn(&K, &mut Vec<u8>) {
    if is_checked_when_saved::<K>() { encode_key } else { encode }
}

fn encode_key<K: Key>(key: &K, out: &mut Vec<u8>) {
    let start = out.len();
    encode(key, out);
    let is_same = take::<K>(&mut &out[start..]).is_ok_and(|read| read == *key);
    assert!(is_same && comes_back::<K>(&out[start..]), "{}", UnfitKey(type_name::<K>()));
}

pub(crate) fn is_plain<T: DeserializeOwned>() -> bool {
    Shape::of::<T>().is_plain()
}

/// Whether all of `bytes` decode, to a value that is encoded as them.
fn comes_back<T: Serialize + DeserializeOwned>(mut bytes: &[u8]) -> bool {
    Drift::of::<T>(&mut bytes).is_ok_and(|drift| drift.is_none()) && bytes.is_empty()
}

/// A hash map has its entries in another order each time.
pub(super) fn are_alike(one: &[u8], other: &[u8]) -> bool {
    one == other || counts(one) == counts(other)
}

/// A checksum of `items` in their order, which is the same for those that [are alike](are_alike).
pub(crate) fn fingerprint<'a, T: Serialize + 'a>(items: impl IntoIterator<Item = &'a T>) -> Option<[u8; 8]> {
    let scatter = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes();
    let (mut print, mut bytes) = (0, Vec::new());
    for item in items {
        bytes.clear();
        try_encode(item, &mut bytes).ok()?;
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
