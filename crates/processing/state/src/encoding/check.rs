//! Making sure that what is encoded comes back.
//!
//! Serde lets a type write what it cannot read, or reads as something else: `tag` needs names, and after a `skip` the
//! variants are numbered one way for writing and another for reading. So a type is tried on made-up values before a
//! job may use it. Those cannot show what its own code does to others, so each real value is also read back as it is encoded.

use std::any::{TypeId, type_name};
use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::Key;
use weir_packed::prefetch_growth;

use super::digest::{Lists, Place, digest, varies};
use super::real_values::check_type_by;
use super::{EncodingError, encode_whole, take, try_encode};
use crate::Shape;
use crate::shape::{try_out, writes_what_it_has};

/// How much made-up values have shown of a type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assurance {
    /// Real values may fare otherwise: its own code reads them, or refused some, or it has unnamed fields to skip.
    Partial,
    /// Derived code reads it. But it has an enum, whose last variants may be ones that can only be written.
    NeverMisread,
    /// Derived code reads it, and all of it was seen.
    Full,
}

/// A type whose values would be lost, or turn into others.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(transparent)]
pub struct Unfit(Flaw);

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Flaw {
    #[error(
        "`{0}` does not come back as it was encoded, so a job cannot keep it or send it. Weir stores no names: do \
         without serde's `tag`, `untagged`, `flatten`, `skip_serializing`, `skip_serializing_if` and \
         `skip_deserializing`, put variants with `skip` last, write fields in the order in which they are read, and \
         keep JSON as text. Round and tidy values when they are made, and not as they are written or read"
    )]
    Changed(&'static str),
    #[error(
        "`{0}` does not come back as it was encoded, so a job cannot keep it or send it. Weir stores no names or kinds, \
         and a part of it asks for them. Do without serde's `tag`, `untagged` and `flatten`, and keep JSON as text. A \
         type that calls `deserialize_any` must be written as text"
    )]
    AsksForKinds(&'static str),
    #[error(
        "`{0}` does not come back as it was, since its `Serialize` or a `serialize_with` rounds, sorts or tidies a \
         field. A crash would change results. Do that when the value is made, or only if the serializer \
         `is_human_readable`"
    )]
    Lossy(&'static str),
    #[error(
        "`{0}` has a field or a variant with `serde(skip)`, which does not come back after a crash or on another \
         worker. Save the field. Or, if no result depends on it, say so with `pipeline.tolerate_skipped_fields({0:?})`"
    )]
    Skipping(&'static str),
    #[error(
        "a key of `{0}` does not come back as it was encoded, so a job cannot keep state under it. Tidy keys when they \
         are made, and not as they are read"
    )]
    Key(&'static str),
    #[error(
        "a value of `{0}` is nested too deeply to be saved or sent. Nothing that depends on it was committed. Keep a \
         long chain in a `Vec`"
    )]
    TooDeep(&'static str),
}

impl Unfit {
    /// A `T` could not be written or read back, for this `cause`.
    #[cold]
    pub fn of<T>(cause: EncodingError) -> Unfit {
        if cause == EncodingError::TooDeep { Unfit(Flaw::TooDeep(type_name::<T>())) } else { Unfit::changed::<T>() }
    }

    /// The key of a `T` was read back as another.
    pub fn key<T>() -> Unfit {
        Unfit(Flaw::Key(type_name::<T>()))
    }

    /// The type with this `name` has a field with `serde(skip)`, which the job does not tolerate.
    pub fn skipping(name: &'static str) -> Unfit {
        Unfit(Flaw::Skipping(name))
    }

    pub(super) fn lossy<T>() -> Unfit {
        Unfit(Flaw::Lossy(type_name::<T>()))
    }

    pub(super) fn changed<T>() -> Unfit {
        Unfit(Flaw::Changed(type_name::<T>()))
    }
}

/// Tries `T` on made-up values.
pub fn check_type<T: Serialize + DeserializeOwned + 'static>() -> Result<Assurance, Unfit> {
    known::<T>().verdict
}

/// In what a value may rightly differ from what it comes back as.
#[derive(Clone, Copy)]
pub(super) struct Leeway {
    pub lists: Lists,
    /// Whether other calls may write the same bytes. Not so if a part may have been given a text in place of a number.
    has_other_calls: bool,
}

pub(super) fn leeway_of<T: Serialize + DeserializeOwned + 'static>() -> Leeway {
    known::<T>().leeway
}

/// Whether a part of `T` takes no made-up value, so that it has to be [checked by real ones](check_type_by).
pub(super) fn has_refusing_parts<T: Serialize + DeserializeOwned + 'static>() -> bool {
    known::<T>().has_refusing_parts
}

/// Whether a value of `T` may come back with the bytes of a text in another order.
pub(super) fn may_scramble<T: Serialize + DeserializeOwned + 'static>() -> bool {
    known::<T>().may_scramble
}

/// Whether its [`Shape`] leaves parts of `T` out.
pub(crate) fn has_hidden_parts<T: Serialize + DeserializeOwned + 'static>() -> bool {
    known::<T>().has_hidden_parts
}

/// The names of the structs in `T` that are seen to have a field with `serde(skip)`.
pub fn skipping_structs<T: Serialize + DeserializeOwned + 'static>() -> &'static [&'static str] {
    known::<T>().skipping_structs
}

/// What made-up values have shown of a type.
#[derive(Clone, Copy)]
struct Known {
    verdict: Result<Assurance, Unfit>,
    leeway: Leeway,
    may_scramble: bool,
    has_refusing_parts: bool,
    has_hidden_parts: bool,
    skipping_structs: &'static [&'static str],
}

#[inline(never)]
fn known<T: Serialize + DeserializeOwned + 'static>() -> Known {
    thread_local! {
        static KNOWN: RefCell<BTreeMap<TypeId, Known>> = RefCell::default();
    }
    KNOWN.with_borrow_mut(|known| *known.entry(TypeId::of::<T>()).or_insert_with(try_type::<T>))
}

fn try_type<T: Serialize + DeserializeOwned>() -> Known {
    let shape = Shape::of::<T>();
    let lists = if shape.may_reorder() {
        Lists::in_any_order_but(shape.plain_lists(Place::ROOT).leak())
    } else {
        Lists::IN_ORDER
    };
    let try_with = |leeway: Leeway| {
        try_out(|value: T| {
            // Its own code may well refuse a value that was made up.
            try_encode(&value, &mut Vec::new())?;
            bytes_that_come_back(&value, leeway).map(drop).ok_or(EncodingError::Unsupported)
        })
    };
    let mut leeway = Leeway { lists, has_other_calls: true };
    let mut trial = try_with(leeway);
    if trial.has_open_kinds || trial.has_hidden_parts {
        leeway.has_other_calls = false;
        trial = try_with(leeway);
    }
    let write = |value: &T| bytes_that_come_back(value, leeway);
    let verdict = match trial {
        _ if trial.is_unsupported && trial.asks_for_kinds => Err(Unfit(Flaw::AsksForKinds(type_name::<T>()))),
        _ if trial.is_unsupported => Err(Unfit::changed::<T>()),
        _ if !is_standard::<T>() && !writes_what_it_has(&write) => Err(Unfit::lossy::<T>()),
        _ if trial.has_gaps || !shape.is_plain() => Ok(Assurance::Partial),
        _ if trial.has_enum => Ok(Assurance::NeverMisread),
        _ => Ok(Assurance::Full),
    };
    let (name, awaits_real_values) = (type_name::<T>(), trial.has_refusing_parts);
    tracing::debug!(name, assurance = ?verdict.ok(), awaits_real_values, "a type was tried on made-up values");
    Known {
        verdict,
        leeway,
        may_scramble: shape.may_scramble(),
        has_refusing_parts: trial.has_refusing_parts,
        has_hidden_parts: trial.has_hidden_parts,
        skipping_structs: trial.skipping_structs.leak(),
    }
}

/// Like [`encode`](super::encode), and reads the value back. Gives what it has read.
///
/// # Panics
/// If it does not come back.
#[inline]
pub fn encode_checked<T: Serialize + DeserializeOwned + 'static>(value: &T, out: &mut Vec<u8>) -> T {
    prefetch_growth(out, 192);
    write_and_read(value, out, leeway_of::<T>).unwrap_or_else(|cause| panic!("{}", Unfit::of::<T>(cause)))
}

/// A value that is read as another would make results depend on whether there was a recovery. So none is saved.
pub(crate) fn encoder_for_values<T: Serialize + DeserializeOwned + 'static>() -> fn(&T, &mut Vec<u8>) {
    if is_standard::<T>() {
        encode_whole
    } else if has_refusing_parts::<T>() {
        |value, out| {
            let start = out.len();
            encode_checked(value, out);
            check_type_by(value, Some(&out[start..])).unwrap_or_else(|unfit| panic!("{unfit}"));
        }
    } else {
        |value, out| drop(encode_checked(value, out))
    }
}

/// A key can also be compared with what it is read as, which shows what serde does not.
pub(crate) fn encoder_for_keys<K: Key>() -> fn(&K, &mut Vec<u8>) {
    if is_standard::<K>() { encode_whole } else { encode_key }
}

fn encode_key<K: Key>(key: &K, out: &mut Vec<u8>) {
    let is_same = write_and_read(key, out, leeway_of::<K>).is_ok_and(|read| read == *key);
    assert!(is_same, "{}", Unfit::key::<K>());
}

pub(crate) fn is_plain<T: DeserializeOwned>() -> bool {
    Shape::of::<T>().is_plain()
}

/// Whether `T` is made of the standard library's types alone. Serde's own code for those gives every value back,
/// but for a weak pointer's.
pub(crate) fn is_standard<T>() -> bool {
    let mut names = type_name::<T>().split(|letter: char| !letter.is_alphanumeric() && !"_:".contains(letter));
    names.all(|name| name.split_once("::").is_none_or(|(root, _)| ["core", "alloc", "std"].contains(&root)))
        && !type_name::<T>().contains("::Weak<")
}

pub(super) fn bytes_that_come_back<T: Serialize + DeserializeOwned>(value: &T, leeway: Leeway) -> Option<Vec<u8>> {
    let mut written = Vec::new();
    write_and_read(value, &mut written, || leeway).is_ok().then_some(written)
}

/// Appends `value` to `out`, and gives what those bytes are read as, if serde shows that to be the same.
#[inline(always)]
fn write_and_read<T: Serialize + DeserializeOwned>(
    value: &T,
    out: &mut Vec<u8>,
    leeway: impl FnOnce() -> Leeway,
) -> Result<T, EncodingError> {
    let start = out.len();
    try_encode(value, out)?;
    let mut rest = &out[start..];
    let read: T = take(&mut rest)?;
    if !rest.is_empty() {
        return Err(EncodingError::Invalid);
    }
    let is_same = are_same(value, &read, Lists::IN_ORDER)? || is_same_anyway(value, &read, &out[start..], leeway())?;
    if is_same { Ok(read) } else { Err(EncodingError::Invalid) }
}

#[inline(always)]
fn are_same<T: Serialize>(value: &T, read: &T, lists: Lists) -> Result<bool, EncodingError> {
    Ok(digest(0, [value], lists)? == digest(0, [read], lists)?)
}

/// Whether only a set or a hash map has another order, or the `written` bytes are made by other calls.
#[inline(never)]
fn is_same_anyway<T: Serialize + DeserializeOwned>(
    value: &T,
    read: &T,
    written: &[u8],
    Leeway { lists, has_other_calls }: Leeway,
) -> Result<bool, EncodingError> {
    let mut again = Vec::new();
    Ok(are_same(value, read, lists)?
        || has_other_calls && try_encode(read, &mut again).is_ok() && again == written
        || are_same(value, read, lists.scrambled())? && varies(|| digest(0, [&take::<T>(&mut { written })?], lists))?)
}
