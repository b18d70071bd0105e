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

use super::drift::{Drift, encode_noted, encode_with_drift};
use super::{EncodingError, encode, take, try_encode};
use crate::Shape;
use crate::shape::try_out;

/// How much made-up values have shown of a type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assurance {
    /// Its own code refused some, so there may be parts that were not tried. Or it has unnamed fields to skip.
    Partial,
    /// Nothing is misread. But it has an enum, whose last variants may be ones that can only be written.
    NeverMisread,
    /// Made-up values come back. But the type's own code reads them, and may tidy real ones.
    Converted,
    /// Every value comes back.
    Full,
}

/// A type whose values would be lost, or turn into others.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "`{0}` does not come back as it was encoded, so a job cannot keep it or send it. Weir stores no names: do without \
     serde's `tag`, `untagged`, `flatten`, `skip_serializing`, `skip_serializing_if` and `skip_deserializing`, put \
     variants with `skip` last, and keep JSON as text"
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
    tracing::debug!(name = type_name::<T>(), trial.has_gaps, trial.has_enum, "a type was tried on made-up values");
    match trial {
        _ if trial.is_unsupported => Err(Unfit(type_name::<T>())),
        _ if trial.has_gaps => Ok(Assurance::Partial),
        _ if trial.has_enum => Ok(Assurance::NeverMisread),
        _ if !is_plain::<T>() => Ok(Assurance::Converted),
        _ => Ok(Assurance::Full),
    }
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

/// For an archive, where a value may be followed by a [note](encode_noted).
pub(crate) fn encoder_for_values<T: Serialize + DeserializeOwned + 'static>() -> fn(&T, &mut Vec<u8>) {
    if !is_converted::<T>() {
        return encoder_without_drift();
    }
    |value, out| assert!(encode_noted(value, out).is_ok(), "{}", Unfit(type_name::<T>()))
}

/// For a table, which restores its keys by reading them. So each must be read as itself.
pub(crate) fn encoder_for_keys<K: Key>() -> fn(&K, &mut Vec<u8>) {
    if is_converted::<K>() { encode_key } else { encoder_without_drift() }
}

/// An archive also looks for a key by its bytes, so those must come back too.
pub(crate) fn encoder_for_archived_keys<K: Key>() -> fn(&K, &mut Vec<u8>) {
    if !is_converted::<K>() {
        return encoder_without_drift();
    }
    |key, out| {
        let start = out.len();
        encode_key(key, out);
        assert!(comes_back::<K>(&out[start..]), "{}", UnfitKey(type_name::<K>()));
    }
}

/// For a table's keys with their values. It keeps only the sum of their drifts.
pub(crate) fn encoder_for_entries<K: Key, V: Serialize + DeserializeOwned + 'static>() -> EntryEncoder<K, V> {
    match check_type::<(K, V)>() {
        Ok(Assurance::Full) => |entry, out, _| encode(entry, out),
        Ok(Assurance::Converted) if is_converted::<K>() => |entry, out, drift| {
            let start = out.len();
            encode_key(&entry.0, out);
            out.truncate(start);
            encode_and_add(entry, out, drift);
        },
        Ok(Assurance::Converted) => encode_and_add,
        _ => |entry, out, _| encode_checked(entry, out),
    }
}

pub(crate) type EntryEncoder<K, V> = fn(&(K, V), &mut Vec<u8>, &mut Drift);

fn encode_and_add<T: Serialize + DeserializeOwned>(value: &T, out: &mut Vec<u8>, sum: &mut Drift) {
    sum.add(encode_with_drift(value, out).unwrap_or_else(|_| panic!("{}", Unfit(type_name::<T>()))));
}

fn encode_key<K: Key>(key: &K, out: &mut Vec<u8>) {
    let start = out.len();
    encode(key, out);
    let mut rest = &out[start..];
    assert!(take::<K>(&mut rest).is_ok_and(|read| read == *key) && rest.is_empty(), "{}", UnfitKey(type_name::<K>()));
}

fn encoder_without_drift<T: Serialize + DeserializeOwned + 'static>() -> fn(&T, &mut Vec<u8>) {
    if is_checked_when_saved::<T>() { encode_checked } else { encode }
}

fn is_converted<T: Serialize + DeserializeOwned + 'static>() -> bool {
    matches!(check_type::<T>(), Ok(Assurance::Converted))
}

pub(crate) fn is_plain<T: DeserializeOwned>() -> bool {
    Shape::of::<T>().is_plain()
}

/// Whether all of `bytes` decode, to a value that is encoded as them.
fn comes_back<T: Serialize + DeserializeOwned>(mut bytes: &[u8]) -> bool {
    Drift::of::<T>(&mut bytes).is_ok_and(|drift| drift == Drift::default()) && bytes.is_empty()
}

/// A hash map has its entries in another order each time.
pub(super) fn are_alike(one: &[u8], other: &[u8]) -> bool {
    one == other || counts(one) == counts(other)
}

fn counts(bytes: &[u8]) -> [usize; 256] {
    let mut counts = [0; 256];
    bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    counts
}
