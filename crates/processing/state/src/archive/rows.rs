//! Entries in memory, side by side.

use std::ops::Range;

use weir_catalog::Token;

use super::position::Position;
use weir_packed::{prefetch, prefetch_growth};

/// A list of entries, in two allocations.
#[derive(Default)]
pub struct Rows {
    rows: Vec<Row>,
    bytes: Vec<u8>,
}

/// Its key begins at `start`, and is followed by its value.
struct Row {
    token: Token,
    slot: u64,
    start: u32,
    key_end: u32,
}

impl Rows {
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.rows.as_slice()) + self.bytes.len()
    }

    #[inline]
    pub fn push(&mut self, position: Position<'_>, value: &[u8]) {
        self.push_with(position, |bytes| bytes.extend_from_slice(value));
    }

    /// Adds an entry whose value is what `write` appends.
    #[inline]
    pub fn push_with(&mut self, position: Position<'_>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(position.key);
        let key_end = u32::try_from(self.bytes.len()).expect("a value is under 4 GB");
        self.rows.push(Row { token: position.token, slot: position.slot(), start, key_end });
        write(&mut self.bytes);
    }

    #[inline]
    pub fn token(&self, place: usize) -> Token {
        self.rows[place].token
    }

    #[inline]
    pub fn position(&self, place: usize) -> Position<'_> {
        let row = &self.rows[place];
        Position::new(row.token, &self.bytes[row.start as usize..row.key_end as usize], row.slot)
    }

    #[inline]
    pub fn value(&self, place: usize) -> &[u8] {
        &self.bytes[self.value_range(place)]
    }

    pub fn value_mut(&mut self, place: usize) -> &mut [u8] {
        let range = self.value_range(place);
        &mut self.bytes[range]
    }

    /// How many entries are `is_before`, if they are sorted.
    #[inline]
    pub fn count_before(&self, is_before: impl Fn(Position<'_>) -> bool) -> usize {
        let key = |row: &Row| &self.bytes[row.start as usize..row.key_end as usize];
        self.rows.partition_point(|row| is_before(Position::new(row.token, key(row), row.slot)))
    }

    /// Starts to bring all keys and values into the processor's cache.
    pub fn prefetch_all(&self) {
        self.bytes.iter().step_by(64).for_each(|byte| prefetch(byte));
    }

    /// The same for the memory that the next few entries will take.
    #[inline]
    pub fn prefetch_growth(&mut self) {
        prefetch_growth(&self.bytes, 192);
        self.rows.spare_capacity_mut().get(4).inspect(|&room| prefetch(room));
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.bytes.clear();
    }

    pub fn shrink_to_fit(&mut self) {
        self.rows.shrink_to_fit();
        self.bytes.shrink_to_fit();
    }

    #[inline]
    fn value_range(&self, place: usize) -> Range<usize> {
        self.rows[place].key_end as usize..self.rows.get(place + 1).map_or(self.bytes.len(), |next| next.start as usize)
    }
}
