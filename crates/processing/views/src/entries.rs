//! The only kind of state that operators have: an ordered map for each key.
//!
//! A key is what rows are partitioned by, such as a group or a join's key. No operator reads another key's entries for a
//! row, so keys can lie on different workers.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// One operator's state, in memory.
#[derive(Default)]
pub(crate) struct Entries {
    by_key: BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, Vec<u8>>>,
    accesses: Cell<u64>,
}

impl Entries {
    pub fn get<T: DeserializeOwned>(&self, key: &[u8], name: &[u8]) -> Option<T> {
        self.accesses.update(|count| count + 1);
        self.by_key.get(key)?.get(name).map(|bytes| decode(bytes))
    }

    /// `None` deletes the entry.
    pub fn set<T: Serialize>(&mut self, key: &[u8], name: &[u8], value: Option<&T>) {
        self.accesses.update(|count| count + 1);
        if let Some(value) = value {
            let bytes = postcard::to_stdvec(value).expect("a vector takes every write");
            self.by_key.entry(key.into()).or_default().insert(name.into(), bytes);
        } else if let Some(entries) = self.by_key.get_mut(key) {
            entries.remove(name);
            if entries.is_empty() {
                self.by_key.remove(key);
            }
        }
    }

    /// Adds to an entry that is a count, and gives the count before. A count of 0 takes no room.
    pub fn add(&mut self, key: &[u8], name: &[u8], weight: i64) -> i64 {
        let before = self.get(key, name).unwrap_or(0);
        self.set(key, name, Some(&(before + weight)).filter(|count| **count != 0));
        before
    }

    /// The entries of `key` whose names begin with `prefix`, in order, and without the prefix.
    pub fn scan<'a, T: DeserializeOwned>(
        &'a self,
        key: &[u8],
        prefix: &[u8],
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], T)> + use<'a, T> {
        let mut after = prefix.to_vec();
        while after.pop_if(|last| *last == u8::MAX).is_some() {}
        let end = after.last_mut().map(|last| *last += 1).map_or(Bound::Unbounded, |()| Bound::Excluded(&after[..]));
        let range = self.by_key.get(key).map(|entries| entries.range::<[u8], _>((Bound::Included(prefix), end)));
        let skipped = prefix.len();
        range.into_iter().flatten().map(move |(name, bytes)| {
            self.accesses.update(|count| count + 1);
            (&name[skipped..], decode(bytes))
        })
    }

    pub fn len(&self) -> usize {
        self.by_key.values().map(BTreeMap::len).sum()
    }

    /// How many entries have been read or written.
    pub fn accesses(&self) -> u64 {
        self.accesses.get()
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("an entry is read as the type that it was written as")
}
