//! Hot state: a map in memory whose snapshots write what changed.
//!
//! Entries lie side by side in the order of their insertion, with a hash index and a bit each that says
//! "changed". A snapshot writes the changed ones as a *delta*, and a table is restored by replaying its
//! [`chain`] of deltas.

mod bitmap;
mod chain;
mod foresight;
mod restore;
mod snapshot;

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use weir_catalog::{Key, TokenRange, Tokenizer};

use self::bitmap::Bitmap;
use self::chain::{Chain, Label};
use self::foresight::Foresight;
pub use self::foresight::Turn;
use self::snapshot::Frozen;
pub use self::snapshot::{TableManifest, TableSnapshot};
use crate::Storage;
use crate::index::{Hash32, Index};
use crate::prefetch::prefetch;

/// A map from the keys in one range of tokens to their values, all in memory.
///
/// Any mutable access counts as a change.
pub struct Table<K, V> {
    tokenizer: Tokenizer,
    range: TokenRange,
    entries: Vec<(K, V)>,
    index: Index,
    foresight: Foresight,
    changed: Bitmap,
    /// The snapshot that is being encoded, and the entries that it has not got to yet.
    frozen: Option<Frozen<K, V>>,
    unencoded: Bitmap,
    /// For each entry, the delta that holds its newest saved copy.
    homes: Vec<Label>,
    /// The keys removed since the last snapshot, of which a delta may hold a copy.
    removed: Vec<K>,
    chain: Chain<K>,
    /// The last snapshot's bytes, whose memory the next one uses again: fresh pages cost more than the encoding.
    last_sections: Vec<Bytes>,
    /// What a record is likely to take in the next snapshot.
    record_bytes: usize,
}

/// How many keys' cache misses are overlapped at a time.
const WARM_BATCH: usize = 64;

impl<K: Key, V> Table<K, V> {
    /// An empty table for the keys in `range`.
    pub fn new(storage: &Storage, range: TokenRange) -> Table<K, V> {
        Table {
            tokenizer: storage.tokenizer,
            range,
            entries: Vec::new(),
            index: Index::default(),
            foresight: Foresight::default(),
            changed: Bitmap::default(),
            frozen: None,
            unencoded: Bitmap::default(),
            homes: Vec::new(),
            removed: Vec::new(),
            chain: Chain::default(),
            last_sections: Vec::new(),
            record_bytes: size_of::<(K, V)>() / 2,
        }
    }

    /// The number of keys.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The memory in use, apart from what keys and values point to.
    pub fn memory_bytes(&self) -> usize {
        let entries = self.entries.len() * (size_of::<(K, V)>() + size_of::<Label>());
        entries + self.index.memory_bytes() + self.last_sections.iter().map(Bytes::len).sum::<usize>()
    }

    /// The value of `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(self.hash(key), key).map(|place| &self.entries[place].1)
    }

    /// The entry of `key`, if there is one.
    #[inline]
    pub fn existing_entry(&mut self, key: &K) -> Option<Entry<'_, V>> {
        self.find(self.hash(key), key).map(|place| self.entry_at(place))
    }

    /// The entry of `key`, which is first given the default value if it has none.
    ///
    /// # Panics
    /// If the key is outside the table's range.
    #[inline]
    pub fn entry(&mut self, key: &K) -> Entry<'_, V>
    where
        V: Default,
    {
        let place = self.find_or_add(key);
        self.entry_at(place)
    }

    /// Sets the value of `key`, and returns the one before.
    ///
    /// # Panics
    /// If the key is outside the table's range.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let hash = self.hash(&key);
        let Some(place) = self.find(hash, &key) else {
            self.add(hash, key, value);
            return None;
        };
        Some(std::mem::replace(&mut *self.entry_at(place), value))
    }

    /// Removes `key`, and returns its value.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let ((key, value), home) = self.take(key)?;
        if home != Label::UNSAVED {
            self.removed.push(key);
        }
        Some(value)
    }

    /// Gives back most of the room that removed entries have left.
    pub fn release_spare_memory(&mut self) {
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    /// Starts to load the entries of up to a few hundred keys that are about to be used.
    pub fn prefetch<'a>(&self, keys: impl IntoIterator<Item = &'a K, IntoIter: Clone>) {
        let hashes = keys.into_iter().map(|key| self.hash(key));
        hashes.clone().for_each(|hash| self.index.prefetch(hash));
        hashes.filter_map(|hash| self.index.guess(hash)).for_each(|place| prefetch(&self.entries[place]));
    }

    /// Every entry, in no useful order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, value)| (key, value))
    }

    /// Like [`Table::iter`], for going through it a part at a time while it does not change.
    pub fn entries(&self) -> &[(K, V)] {
        &self.entries
    }

    /// How many entries have changed since the last snapshot.
    pub fn changed_len(&self) -> usize {
        self.changed.count()
    }

    /// Visits the entries that have changed since the last snapshot.
    pub fn for_each_changed(&mut self, mut visit: impl FnMut(&K, &mut V)) {
        self.changed.for_each_batch(|places| {
            warm_entries(&self.entries, places);
            for &place in places {
                let (key, value) = &mut self.entries[place];
                visit(key, value);
            }
        });
    }

    /// Visits every entry.
    pub fn for_each(&mut self, mut visit: impl FnMut(&K, Entry<'_, V>)) {
        for place in 0..self.entries.len() {
            self.before_change(place);
            let (key, value) = &mut self.entries[place];
            visit(key, Entry { value, changed: &mut self.changed, place });
        }
    }

    /// Takes the place of a snapshot on a copy of a table that somebody else saves.
    ///
    /// If this copy ever does take a snapshot, it will write everything.
    pub fn forget_changes(&mut self) {
        self.changed.clear();
        self.removed.clear();
        self.chain.abandon();
    }

    #[inline]
    fn hash(&self, key: &K) -> Hash32 {
        Hash32::of_key(key, &self.tokenizer)
    }

    #[inline]
    fn find(&self, hash: Hash32, key: &K) -> Option<usize> {
        self.index.find(hash, |place| self.entries[place].0 == *key)
    }

    #[inline(never)]
    fn find_or_add(&mut self, key: &K) -> usize
    where
        V: Default,
    {
        let hash = self.hash(key);
        self.find(hash, key).unwrap_or_else(|| self.add(hash, key.clone(), V::default()))
    }

    #[inline(always)]
    fn entry_at(&mut self, place: usize) -> Entry<'_, V> {
        self.before_change(place);
        Entry { value: &mut self.entries[place].1, changed: &mut self.changed, place }
    }

    fn add(&mut self, hash: Hash32, key: K, value: V) -> usize {
        assert!(self.range.contains(key.token(&self.tokenizer)), "key {key:?} belongs to another worker");
        let place = self.push(hash, key, value, Label::UNSAVED);
        self.changed.set(place, true);
        place
    }

    fn push(&mut self, hash: Hash32, key: K, value: V, home: Label) -> usize {
        let place = self.entries.len();
        self.index.insert(hash, place);
        self.entries.push((key, value));
        self.homes.push(home);
        self.chain.move_in(home, 1);
        self.changed.make_room_for(place);
        place
    }

    /// Takes an entry out, and fills its place with the last one.
    fn take(&mut self, key: &K) -> Option<((K, V), Label)> {
        let hash = self.hash(key);
        let (place, last) = (self.find(hash, key)?, self.entries.len() - 1);
        self.before_change(place);
        self.before_change(last);
        self.index.remove(hash, place);
        if place != last {
            self.index.relocate(self.hash(&self.entries[last].0), last, place);
        }
        self.changed.set(place, self.changed.get(last));
        self.changed.set(last, false);
        let home = self.homes.swap_remove(place);
        self.chain.move_out(home);
        Some((self.entries.swap_remove(place), home))
    }
}

/// Starts to load entries into the processor's cache.
#[inline]
fn warm_entries<K, V>(entries: &[(K, V)], places: &[usize]) {
    let [first_place, .., last_place] = places else { return };
    // The processor sees neighbours coming by itself.
    if last_place.wrapping_sub(*first_place) >= 2 * places.len() {
        places.iter().for_each(|&place| prefetch(&entries[place]));
    }
}

/// A value in a [`Table`]. Reading it is free; only a mutable access puts it in the next snapshot.
pub struct Entry<'a, V> {
    value: &'a mut V,
    changed: &'a mut Bitmap,
    place: usize,
}

impl<'a, V> Entry<'a, V> {
    /// The value, which now counts as changed.
    #[inline]
    pub fn into_mut(self) -> &'a mut V {
        self.changed.set(self.place, true);
        self.value
    }
}

impl<V> Deref for Entry<'_, V> {
    type Target = V;

    #[inline]
    fn deref(&self) -> &V {
        self.value
    }
}

impl<V> DerefMut for Entry<'_, V> {
    #[inline]
    fn deref_mut(&mut self) -> &mut V {
        self.changed.set(self.place, true);
        self.value
    }
}
