//! Finding the entries of a batch of keys ahead of their use.
//!
//! Finding a key takes two cache misses, one after the other. So its bucket is asked for two strides before its
//! turn, and its entry one stride before. The place found then is kept, and spares each use a search of its own.

use std::ops::Range;

use weir_catalog::Key;

use super::{Entry, Table};
use crate::index::Hash32;
use crate::prefetch::prefetch;

/// How many keys apart the steps of [`Table::look_ahead`] are. Working through this many outlasts a cache miss.
pub(crate) const LOOK_AHEAD_STRIDE: usize = 16;
/// A table this small is in the processor's cache anyway.
const WORTH_LOOKING_AHEAD: usize = 4096;

/// A key's position in its batch. It is only a hint: a wrong one costs time, and nothing else.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn(pub usize);

/// The likely places of the keys of this stride and the next.
#[derive(Default)]
pub(super) struct Foresight([u32; 2 * LOOK_AHEAD_STRIDE]);

impl<K: Key, V> Table<K, V> {
    /// Prepares for a batch of keys with these `hashes`. Call it just before their `turns`, up to 16 at a time.
    #[inline]
    pub fn look_ahead(&mut self, hashes: &[Hash32], turns: Range<usize>) {
        if self.len() < WORTH_LOOKING_AHEAD {
            return;
        }
        let ahead = |keys: usize| {
            // Nothing came before the first turns to prepare for them.
            let start = if turns.start == 0 { 0 } else { turns.start.wrapping_add(keys) };
            (start..turns.end.wrapping_add(keys)).zip(hashes.get(start..).unwrap_or_default())
        };
        ahead(2 * LOOK_AHEAD_STRIDE).for_each(|(_, &hash)| self.index.prefetch(hash));
        for (turn, &hash) in ahead(LOOK_AHEAD_STRIDE) {
            let place = self.index.guess(hash).unwrap_or(0);
            prefetch(&self.entries[place]);
            self.foresight.0[turn % (2 * LOOK_AHEAD_STRIDE)] = place as u32;
        }
    }

    /// Like [`Table::get`], and quicker if `key` was looked ahead for.
    #[inline(always)]
    pub fn get_in_turn(&self, key: &K, turn: Turn) -> Option<&V> {
        self.foreseen(key, turn).map(|place| &self.entries[place].1).or_else(|| self.get(key))
    }

    /// Like [`Table::entry`], and quicker if `key` was looked ahead for.
    #[inline(always)]
    pub fn entry_in_turn(&mut self, key: &K, turn: Turn) -> Entry<'_, V>
    where
        V: Default,
    {
        let place = self.foreseen(key, turn).unwrap_or_else(|| self.find_or_add(key));
        self.entry_at(place)
    }

    #[inline(always)]
    fn foreseen(&self, key: &K, Turn(turn): Turn) -> Option<usize> {
        let place = self.foresight.0[turn % (2 * LOOK_AHEAD_STRIDE)] as usize;
        self.entries.get(place).is_some_and(|(found, _)| found == key).then_some(place)
    }
}
