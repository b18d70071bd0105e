//! Puts that are in no run yet.

use std::collections::VecDeque;
use std::ops::Range;

use weir_catalog::Token;

use super::position::Position;
use crate::index::{Hash32, Index};
use crate::prefetch::prefetch;
use crate::table::LOOK_AHEAD_STRIDE;

/// How many puts go by before one is indexed, by when its bucket has come into the cache.
const UNINDEXED: usize = 8;

/// The newest value of each position that was put, in no order.
#[derive(Default)]
pub struct Buffer {
    entries: Vec<Entry>,
    index: Index,
    /// The latest puts, oldest first, with their hashes. They are not among `entries` yet.
    unindexed: VecDeque<(u64, Entry)>,
    /// Keys and values. A value that is replaced stays, unused.
    bytes: Vec<u8>,
}

struct Entry {
    token: Token,
    slot: u64,
    key: Range<u32>,
    value: Range<u32>,
}

impl Buffer {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.unindexed.is_empty()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.entries.as_slice()) + self.index.memory_bytes() + self.bytes.len()
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn get(&self, position: Position<'_>, hash: u64) -> Option<&[u8]> {
        let latest = self.unindexed.iter().rfind(|(its, entry)| *its == hash && self.position(entry) == position);
        let entry = latest.map(|(_, entry)| entry).or_else(|| Some(&self.entries[self.find(position, hash)?]))?;
        Some(self.slice(&entry.value))
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn put(&mut self, position: Position<'_>, hash: u64, value: &[u8]) {
        self.index.prefetch(Hash32::of(hash));
        let (key, value) = (self.append(position.key), self.append(value));
        self.unindexed.push_back((hash, Entry { token: position.token, slot: position.slot(), key, value }));
        self.index_all_but(UNINDEXED);
    }

    /// Brings all but the `latest` puts into `entries`.
    #[inline]
    pub fn index_all_but(&mut self, latest: usize) {
        while self.unindexed.len() > latest {
            let (hash, entry) = self.unindexed.pop_front().expect("it is not empty");
            if let Some(place) = self.find(self.position(&entry), hash) {
                self.entries[place] = entry;
            } else {
                self.index.insert(Hash32::of(hash), self.entries.len());
                self.entries.push(entry);
            }
        }
    }

    /// The entries in the order of a run. All must have been indexed.
    pub fn sorted(&self) -> impl Iterator<Item = (Position<'_>, &[u8])> {
        assert!(self.unindexed.is_empty(), "the latest puts would be left out");
        let mut order: Vec<(Token, &Entry)> = self.entries.iter().map(|entry| (entry.token, entry)).collect();
        // Tokens alone settle nearly everything, and sorting by them touches no entry.
        order.sort_unstable_by_key(|&(token, _)| token);
        for same_token in order.chunk_by_mut(|left, right| left.0 == right.0) {
            same_token.sort_unstable_by_key(|(_, entry)| self.position(entry));
        }
        // In this order, every entry is a cache miss, and its bytes are another.
        (0..order.len()).map(move |place| {
            order.get(place + 2 * LOOK_AHEAD_STRIDE).inspect(|(_, later)| prefetch(*later));
            if let Some((_, soon)) = order.get(place + LOOK_AHEAD_STRIDE) {
                self.slice(&soon.key).first().inspect(|&byte| prefetch(byte));
                self.slice(&soon.value).last().inspect(|&byte| prefetch(byte));
            }
            let (_, entry) = order[place];
            (self.position(entry), self.slice(&entry.value))
        })
    }

    #[inline]
    fn find(&self, position: Position<'_>, hash: u64) -> Option<usize> {
        self.index.find(Hash32::of(hash), |place| self.position(&self.entries[place]) == position)
    }

    #[inline]
    fn position(&self, entry: &Entry) -> Position<'_> {
        Position::new(entry.token, self.slice(&entry.key), entry.slot)
    }

    #[inline]
    fn slice(&self, range: &Range<u32>) -> &[u8] {
        &self.bytes[range.start as usize..range.end as usize]
    }

    #[inline]
    fn append(&mut self, bytes: &[u8]) -> Range<u32> {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(bytes);
        start..u32::try_from(self.bytes.len()).expect("a value is under 4 GB")
    }
}
