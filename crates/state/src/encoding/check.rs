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

use super::{EncodingError, encode, take, try_encode};
use crate::shape::try_out;
use crate::{Shape, StateError};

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

/// Like [`encode`], but for a value that its type tidies as it reads, this writes the tidy form. So what is saved says
/// what this program makes of it, and [`check_comes_back`] tells whether another agrees.
///
/// # Panics
/// If the value cannot be read.
#[inline(never)]
fn encode_tidied<T: Serialize + DeserializeOwned>(value: &T, out: &mut Vec<u8>) {
    let start = out.len();
    encode(value, out);
    let Some(tidy) = saved_again::<T>(&out[start..]) else { panic!("{}", Unfit(type_name::<T>())) };
    // If reading changed that too, this program would get another value than it does now.
    if !are_alike(&tidy, &out[start..]) && comes_back::<T>(&tidy) {
        out.truncate(start);
        out.extend(tidy);
    }
}

/// A checkpoint that cannot be read is found out too late, so saving takes nothing on trust.
pub(crate) fn is_checked_when_saved<T: Serialize + DeserializeOwned + 'static>() -> bool {
    !matches!(check_type::<T>(), Ok(Assurance::Full))
}

pub(crate) fn encoder_for_saving<T: Serialize + DeserializeOwned + 'static>() -> fn(&T, &mut Vec<u8>) {
    if is_converted::<T>() { encode_tidied } else { encoder_for_archived_keys() }
}

/// For a table, which restores its keys by reading them. So each must be read as itself, tidy or not.
pub(crate) fn encoder_for_keys<K: Key>() -> fn(&K, &mut Vec<u8>) {
    if !is_converted::<K>() {
        return encoder_for_saving();
    }
    |key, out| {
        check_key(key, out);
        encode_tidied(key, out);
    }
}

/// The same, for keys with their values.
pub(crate) fn encoder_for_entries<K: Key, V: Serialize + DeserializeOwned + 'static>() -> fn(&(K, V), &mut Vec<u8>) {
    if !is_converted::<K>() || !is_converted::<(K, V)>() {
        return encoder_for_saving();
    }
    |entry, out| {
        check_key(&entry.0, out);
        encode_tidied(entry, out);
    }
}

/// Leaves `scratch` as it was.
fn check_key<K: Key>(key: &K, scratch: &mut Vec<u8>) {
    let start = scratch.len();
    encode(key, scratch);
    assert!(take::<K>(&mut &scratch[start..]).is_ok_and(|read| read == *key), "{}", Unfit(type_name::<K>()));
    scratch.truncate(start);
}

fn is_converted<T: Serialize + DeserializeOwned + 'static>() -> bool {
    matches!(check_type::<T>(), Ok(Assurance::Converted))
}

/// An archive looks for a key by its bytes, so those are never tidied.
pub(crate) fn encoder_for_archived_keys<T: Serialize + DeserializeOwned + 'static>() -> fn(&T, &mut Vec<u8>) {
    if matches!(check_type::<T>(), Ok(Assurance::Full | Assurance::Converted)) { encode } else { encode_checked }
}

pub(crate) fn is_plain<T: DeserializeOwned>() -> bool {
    Shape::of::<T>().is_plain()
}

/// Fails unless this program reads all that another has saved as `bytes`, and would save it so too.
pub fn check_comes_back<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<(), StateError> {
    if comes_back::<T>(bytes) { Ok(()) } else { Err(StateError::TypeChanged(type_name::<T>())) }
}

/// Whether all of `bytes` decode, to a value that is encoded as them.
fn comes_back<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    saved_again::<T>(bytes).is_some_and(|again| are_alike(&again, bytes))
}

fn saved_again<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut rest, mut again) = (bytes, Vec::with_capacity(bytes.len() + 8));
    take::<T>(&mut rest).and_then(|value| try_encode(&value, &mut again)).ok()?;
    rest.is_empty().then_some(again)
}

/// A hash map has its entries in another order each time.
fn are_alike(one: &[u8], other: &[u8]) -> bool {
    one == other || counts(one) == counts(other)
}

fn counts(bytes: &[u8]) -> [usize; 256] {
    let mut counts = [0; 256];
    bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    counts
}
