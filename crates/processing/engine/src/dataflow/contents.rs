//! Each kind of state, as tools see it: entries that can be read from a checkpoint, shown, and put into an import.

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use weir_catalog::{Key, Token, TokenRange, Tokenizer};
use weir_state::{Shape, Unfit, check_noted, check_type, check_value, decode, skipping_structs};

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

    /// Refuses a job's own types, if they would not come back from a checkpoint. Names those that skip fields.
    fn check_types(&self) -> Result<Vec<&'static str>, Unfit> {
        Ok(Vec::new())
    }

    /// Fails if this worker would misread or overlook anything that another program has saved. It may read all of it.
    async fn check_saved(&self, _descriptions: &[Bytes]) -> Result<()> {
        Ok(())
    }

    /// The same for an entry that another program has exported.
    fn check_entry(&self, _entry: Entry<'_>) -> Result<()> {
        Ok(())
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
pub(crate) fn check_types<K: Key, V: Data>() -> Result<Vec<&'static str>, Unfit> {
    check_type::<K>().and(check_type::<V>())?;
    Ok([skipping_structs::<K>(), skipping_structs::<V>()].concat())
}

pub(super) fn check_entry<K: Key, V: Data>(entry: Entry<'_>) -> Result<()> {
    Ok(check_noted::<K>(entry.key).and(check_value::<K, V>(entry.key, entry.value))?)
}

pub(super) fn owns(context: &Context, key: &impl Key) -> bool {
    context.tokens().contains(key.token(&context.tokenizer))
}

/// A pair is placed by its first part, so any value will do for the rest. A job's own type of key may be placed by more,
/// and then that part alone does not say where to look.
pub(super) fn locate<K: Key>(wanted: &Value, tokenizer: &Tokenizer) -> Option<Token> {
    if let Ok(key) = K::deserialize(wanted) {
        return Some(key.token(tokenizer));
    }
    let mut tokens = Shape::samples::<K>().filter_map(|sample| Some(beginning_with(&sample, wanted)?.token(tokenizer)));
    let first = tokens.next()?;
    tokens.all(|token| token == first).then_some(first)
}

pub(super) fn has_key<K: Key>(mut entry: Entry<'_>, wanted: &Value) -> bool {
    let is_wanted = |key: K| K::deserialize(wanted).ok().or_else(|| beginning_with(&key, wanted)) == Some(key);
    decode(&mut entry.key).is_ok_and(is_wanted)
}

/// `sample`, with `wanted` as its first part.
fn beginning_with<K: Key>(sample: &K, wanted: &Value) -> Option<K> {
    let sample = serde_json::to_value(sample).ok()?;
    let mut firsts = (1..).map(|depth| "/0".repeat(depth)).take_while(|first| sample.pointer(first).is_some());
    firsts.find_map(|first| {
        let mut key = sample.clone();
        *key.pointer_mut(&first)? = wanted.clone();
        K::deserialize(key).ok()
    })
}

pub(super) fn show<K: Key, V: Data>(mut entry: Entry<'_>) -> Result<(Value, String)> {
    let (key, value): (K, V) = (decode(&mut entry.key)?, decode(&mut entry.value)?);
    let unshowable = |error| Value::from(format!("this value cannot be written as JSON: {error}")).to_string();
    Ok((serde_json::to_value(key)?, serde_json::to_string(&value).unwrap_or_else(unshowable)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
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
