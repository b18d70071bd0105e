//! Finding the entries of a batch of keys ahead of their use.
//!
//! Finding a key takes two cache misses, one after the other. So its bucket is asked for two strides before its
//! turn, and its entry one stride before. The place found then is kept, and spares each use a search of its own.

use std::ops::Range;

use super::{Entry, Table};
use crate::Key;
use crate::pages::{PageId, Spot};
use weir_packed::{prefetch, vectorized};

/// How many keys apart the steps of [`Table::look_ahead`] are. Working through this many outlasts a cache miss.
const LOOK_AHEAD_STRIDE: usize = 16;
/// A table this small is in the processor's cache anyway.
const WORTH_LOOKING_AHEAD: usize = 4096;

/// A key's position in its batch. It is only a hint: a wrong one costs time, and nothing else.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn(pub usize);

/// The likely places of the keys of this stride and the next.
#[derive(Default)]
pub(super) struct Foresight([(PageId, u32); 2 * LOOK_AHEAD_STRIDE]);

impl<K: Key, V> Table<K, V> {
    /// Prepares for a batch of keys at these `spots`. Call it just before their `turns`, up to 16 at a time.
    #[inline]
    pub fn look_ahead(&mut self, spots: &[Spot], turns: Range<usize>) {
        if self.len >= WORTH_LOOKING_AHEAD {
            vectorized!(self.ask_ahead(spots, turns));
        }
    }

    #[inline(always)]
    fn ask_ahead(&mut self, spots: &[Spot], turns: Range<usize>) {
        let ahead = |keys: usize| {
            // Nothing came before the first turns to prepare for them.
            let start = if turns.start == 0 { 0 } else { turns.start.wrapping_add(keys) };
            start..turns.end.wrapping_add(keys).min(spots.len())
        };
        let sheets = &self.sheets[..];
        for turn in ahead(2 * LOOK_AHEAD_STRIDE) {
            sheets[spots[turn].page.index()].index.prefetch(spots[turn].hash);
        }
        for turn in ahead(LOOK_AHEAD_STRIDE) {
            let Spot { page, hash } = spots[turn];
            let (sheet, place) = (&sheets[page.index()], sheets[page.index()].index.guess(hash));
            // A new key goes after the last.
            prefetch(sheet.entries.as_ptr().wrapping_add(place.min(sheet.entries.len())));
            sheet.changed.prefetch(place);
            self.foresight.0[turn % (2 * LOOK_AHEAD_STRIDE)] = (page, place as u32);
        }
    }

    /// Like [`Table::get`], and quicker if `key` was looked ahead for.
    #[inline(always)]
    pub fn get_in_turn(&self, key: &K, turn: Turn) -> Option<&V> {
        self.foreseen(key, turn).map(|(_, value)| value).or_else(|| self.get(key))
    }

    /// Like [`Table::entry`], and quicker if `key` was looked ahead for.
    #[inline(always)]
    pub fn entry_in_turn(&mut self, key: &K, turn: Turn) -> Entry<'_, V>
    where
        V: Default,
    {
        let (page, place) = self.foreseen(key, turn).map(|(at, _)| at).unwrap_or_else(|| self.find_or_add(key));
        self.entry_at(page, place)
    }

    #[inline(always)]
    fn foreseen(&self, key: &K, Turn(turn): Turn) -> Option<((PageId, usize), &V)> {
        let (page, place) = self.foresight.0[turn % (2 * LOOK_AHEAD_STRIDE)];
        let (found, value) = self.sheets.get(page.index())?.entries.get(place as usize)?;
        (found == key).then_some(((page, place as usize), value))
    }
}
