//! What stands in for a shape that cannot be found.
//!
//! In a tuple, a part that refuses every made-up value hides those after it, so a layout cannot show that they have
//! changed. Each value of such a type is saved with a *seal*: a checksum of all that serde shows of it, with the names and
//! types of its parts. Another program must read it as a value that has the same seal.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::check::{Unfit, has_hidden_parts};
use super::digest::digest_with_names;
use super::{check_noted, decode};
use crate::StateError;

/// One more than a note of 0.1.0 has, so neither passes for the other.
pub(crate) const SEAL_BYTES: usize = 9;

/// # Panics
/// If `value` cannot be encoded.
pub(crate) fn seal_of<T: Serialize>(value: &T) -> [u8; SEAL_BYTES] {
    let digest = digest_with_names(value).unwrap_or_else(|cause| panic!("{}", Unfit::of::<T>(cause)));
    let mut seal = [0; SEAL_BYTES];
    seal[1..].copy_from_slice(&digest.to_le_bytes());
    seal
}

/// Whether the entries of an archive or an export with these types are [sealed](seal_entry).
pub fn needs_seals<K: Serialize + DeserializeOwned + 'static, V: Serialize + DeserializeOwned + 'static>() -> bool {
    has_hidden_parts::<K>() || has_hidden_parts::<V>()
}

/// Appends an entry's seal to its encoded value.
pub fn seal_entry<K: Serialize, V: Serialize>(key: &K, value: &V, out: &mut Vec<u8>) {
    out.extend(seal_of(&(key, value)));
}

/// Fails if this program would misread the value of an entry, or a hidden part of its key.
pub fn check_value<K, V>(mut key: &[u8], value: &[u8]) -> Result<(), StateError>
where
    K: Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    check_noted::<V>(value).or_else(|changed| {
        let Some((bare, seal)) = value.split_last_chunk() else { return Err(changed) };
        let entry = decode::<K>(&mut key).and_then(|key| Ok((key, decode::<V>(&mut { bare })?)));
        if entry.is_ok_and(|entry| seal_of(&entry) == *seal) { check_noted::<V>(bare) } else { Err(changed) }
    })
}
