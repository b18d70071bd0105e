//! Puts that are in no run yet.

use std::ops::Range;

use weir_catalog::Token;

use super::position::Position;
use crate::index::{Hash32, Index};

/// The newest value of each position that was put, in no order.
#[derive(Default)]
pub struct Buffer {
    entries: Vec<Entry>,
    index: Index,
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
        self.entries.is_empty()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.entries.as_slice()) + self.index.memory_bytes() + self.bytes.len()
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn get(&self, position: Position<'_>, hash: u64) -> Option<&[u8]> {
        self.find(position, hash).map(|place| self.slice(&self.entries[place].value))
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn put(&mut self, position: Position<'_>, hash: u64, value: &[u8]) {
        if let Some(place) = self.find(position, hash) {
            self.entries[place].value = self.append(value);
            return;
        }
        self.index.insert(Hash32::of(hash), self.entries.len());
        let (key, value) = (self.append(position.key), self.append(value));
        self.entries.push(Entry { token: position.token, slot: position.slot(), key, value });
    }

    /// The entries in the order of a run.
    pub fn sorted(&self) -> impl Iterator<Item = (Position<'_>, &[u8])> {
        let mut order: Vec<(Token, &Entry)> = self.entries.iter().map(|entry| (entry.token, entry)).collect();
        // Tokens alone settle nearly everything, and sorting by them touches no entry.
        order.sort_unstable_by_key(|&(token, _)| token);
        for same_token in order.chunk_by_mut(|left, right| left.0 == right.0) {
            same_token.sort_unstable_by_key(|(_, entry)| self.position(entry));
        }
        order.into_iter().map(|(_, entry)| (self.position(entry), self.slice(&entry.value)))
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
