//! Each kind of state, as tools see it: entries that can be read from a checkpoint, shown, and put into an import.

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use weir_catalog::{Token, TokenRange, Tokenizer};
use weir_state::Key;
use weir_state::{
    AddedFields, Read, Unfit, Verifier, Written, check_noted, check_type, check_value, decode, needs_seals, samples,
    seal_entry,
};

use super::Context;
use crate::Data;
use crate::layout::StateLayout;

/// One encoded value of some state. Its key and its value may each end in a [note](check_noted), or the value in a seal.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Entry<'a> {
    pub(crate) key: &'a [u8],
    /// Only an archive has slots.
    pub(crate) slot: Option<u64>,
    pub(crate) value: &'a [u8],
}

pub(crate) type Visit<'a> = &'a mut dyn FnMut(Entry<'_>) -> Result<()>;

#[async_trait(?Send)]
pub(crate) trait Contents {
    fn layout(&self) -> StateLayout;

    /// Refuses a job's own types, if they would not come back from a checkpoint.
    fn check_types(&self) -> Result<(), Unfit> {
        Ok(())
    }

    /// Fails if this worker would misread or overlook anything that another program has saved. It may read all of it.
    async fn check_saved(&self, _descriptions: &[Bytes]) -> Result<()> {
        Ok(())
    }

    /// The same for an entry that another program has exported.
    fn check_entry(&self, _entry: Entry<'_>) -> Result<()> {
        Ok(())
    }

    /// The value of `entry`, which lacks the `added` fields, as this program saves it.
    fn add_fields(&self, _entry: Entry<'_>, _added: &AddedFields) -> Result<Vec<u8>> {
        anyhow::bail!("this kind of state cannot gain fields")
    }

    /// Where the keys lie that are `key`, or begin with it. `None` if no key of this type can be.
    fn locate(&self, key: &Value) -> Option<Token>;

    /// Whether the key of `entry` is equal to `key` or begins with it, however that is spelled.
    fn has_key(&self, _entry: Entry<'_>, _key: &Value) -> bool {
        false
    }

    /// Visits what a checkpoint's workers have saved in `range`. The state itself is left alone.
    async fn scan(&self, descriptions: &[Bytes], range: TokenRange, visit: Visit<'_>) -> Result<()>;

    /// The key, and the value as JSON text, which unlike a [`Value`] holds integers of any width.
    fn show(&self, entry: Entry<'_>) -> Result<(Value, String)>;

    /// Adds `entry`, if its key belongs here.
    fn load(&self, entry: Entry<'_>) -> Result<()>;
}

/// See [`Contents::check_types`].
pub(super) fn check_types<K: Key, V: Data>() -> Result<(), Unfit> {
    check_type::<K>().and(check_type::<V>())
}

/// Gives `visit` an `entry` of `contents` with the `added` fields, which it was saved without.
pub(crate) fn add_fields(
    contents: &dyn Contents,
    entry: Entry<'_>,
    added: &AddedFields,
    visit: Visit<'_>,
) -> Result<()> {
    if added.is_empty() {
        return visit(entry);
    }
    // A scan may be running with the types as they were.
    AddedFields::default().without(|| visit(Entry { value: &contents.add_fields(entry, added)?, ..entry }))
}

/// Like [`Contents::scan`], for values that were saved without the `added` fields.
pub(crate) async fn scan_adding_fields(
    contents: &dyn Contents,
    (descriptions, added): (&[Bytes], &AddedFields),
    range: TokenRange,
    visit: Visit<'_>,
) -> Result<()> {
    added
        .without_during(contents.scan(descriptions, range, &mut |entry| add_fields(contents, entry, added, visit)))
        .await
}

/// See [`Contents::add_fields`].
pub(super) fn value_with_fields<K: Key, V: Data>(mut entry: Entry<'_>, added: &AddedFields) -> Result<Vec<u8>> {
    let (value, mut bytes) = (added.without(|| decode::<V>(&mut entry.value))?, Vec::new());
    Verifier::of_values().encode(&value, &mut bytes);
    if needs_seals::<K, V>() {
        seal_entry(&decode::<K>(&mut entry.key)?, &value, &mut bytes);
    }
    Ok(bytes)
}

pub(super) fn check_entry<K: Key, V: Data>(entry: Entry<'_>) -> Result<()> {
    Ok(check_noted::<K>(entry.key).and(check_value::<K, V>(entry.key, entry.value))?)
}

pub(super) fn owns(context: &Context, key: &impl Key) -> bool {
    context.tokens.contains(key.token(&context.tokenizer))
}

/// A pair is placed by its first part, so any value will do for the rest. A job's own type of key may be placed by more,
/// and then that part alone does not say where to look.
pub(super) fn locate<K: Key>(wanted: &Value, tokenizer: &Tokenizer) -> Option<Token> {
    if let Some(key) = from_json::<K>(wanted) {
        return Some(key.token(tokenizer));
    }
    let mut tokens = samples::<K>().filter_map(|sample| Some(beginning_with(&sample, wanted)?.token(tokenizer)));
    let first = tokens.next()?;
    tokens.all(|token| token == first).then_some(first)
}

pub(super) fn has_key<K: Key>(mut entry: Entry<'_>, wanted: &Value) -> bool {
    let is_wanted = |key: K| from_json(wanted).or_else(|| beginning_with(&key, wanted)) == Some(key);
    decode(&mut entry.key).is_ok_and(is_wanted)
}

fn from_json<K: Key>(key: &Value) -> Option<K> {
    serde::Deserialize::deserialize(key).ok().map(Read::<K>::value)
}

/// `sample`, with `wanted` as its first part.
fn beginning_with<K: Key>(sample: &K, wanted: &Value) -> Option<K> {
    let sample = serde_json::to_value(Written::of(sample)).ok()?;
    let mut firsts = (1..).map(|depth| "/0".repeat(depth)).take_while(|first| sample.pointer(first).is_some());
    firsts.find_map(|first| {
        let mut key = sample.clone();
        *key.pointer_mut(&first)? = wanted.clone();
        from_json(&key)
    })
}

pub(super) fn show<K: Key, V: Data>(mut entry: Entry<'_>) -> Result<(Value, String)> {
    let (key, value): (K, V) = (decode(&mut entry.key)?, decode(&mut entry.value)?);
    let unshowable = |error| Value::from(format!("this value cannot be written as JSON: {error}")).to_string();
    Ok((
        serde_json::to_value(Written::of(&key))?,
        serde_json::to_string(&Written::of(&value)).unwrap_or_else(unshowable),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
    struct PlacedBySecond(u64, u64);

    impl Key for PlacedBySecond {
        fn token(&self, tokenizer: &Tokenizer) -> Token {
            self.1.token(tokenizer)
        }
    }

    #[test]
    fn a_first_part_is_only_looked_for_if_it_places_the_key() {
        let (tokenizer, five) = (Tokenizer::new(1), Value::from(5));
        assert_eq!(locate::<(u64, u64)>(&five, &tokenizer), Some(5u64.token(&tokenizer)));
        assert_eq!(locate::<PlacedBySecond>(&five, &tokenizer), None);
        assert_eq!(locate::<PlacedBySecond>(&[5, 7].into(), &tokenizer), Some(7u64.token(&tokenizer)));
    }
}
