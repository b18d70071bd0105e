//! What stands in for a shape that cannot be found.
//!
//! In a foreign type, a part that refuses every made-up value hides those after it, so a layout cannot show that they have
//! changed. Each value of such a type is saved with a *seal*: a checksum of all that serde shows of it, with the names and
//! types of its parts. Another program must read it as a value that has the same seal.

use super::{Unfit, check_noted, decode, digest};
use crate::{Data, StateError, Traits, Written};

/// One more than a note of 0.1.0 has, so neither passes for the other.
pub(crate) const SEAL_BYTES: usize = 9;

/// # Panics
/// If `value` cannot be encoded.
pub(crate) fn seal_of<T: Data>(value: &T) -> [u8; SEAL_BYTES] {
    seal_with::<T>(digest(&Written::of(value)))
}

fn seal_with<T>(digest: Result<u64, super::EncodingError>) -> [u8; SEAL_BYTES] {
    let digest = digest.unwrap_or_else(|cause| panic!("{}", Unfit::of::<T>(cause)));
    let mut seal = [0; SEAL_BYTES];
    seal[1..].copy_from_slice(&digest.to_le_bytes());
    seal
}

/// Whether the entries of an archive or an export with these types are [sealed](seal_entry).
pub fn needs_seals<K: Data, V: Data>() -> bool {
    Traits::of::<K>().has_hidden_parts || Traits::of::<V>().has_hidden_parts
}

/// Appends an entry's seal to its encoded value.
pub fn seal_entry<K: Data, V: Data>(key: &K, value: &V, out: &mut Vec<u8>) {
    out.extend(seal_with::<(K, V)>(digest(&(Written::of(key), Written::of(value)))));
}

/// Fails if this program would misread the value of an entry, or a hidden part of its key.
pub fn check_value<K: Data, V: Data>(mut key: &[u8], value: &[u8]) -> Result<(), StateError> {
    check_noted::<V>(value).or_else(|changed| {
        let Some((bare, seal)) = value.split_last_chunk() else { return Err(changed) };
        let entry = decode::<K>(&mut key).and_then(|key| Ok((key, decode::<V>(&mut { bare })?)));
        if entry.is_ok_and(|entry| seal_of(&entry) == *seal) { check_noted::<V>(bare) } else { Err(changed) }
    })
}
