//! One table's part of one page.

use weir_catalog::Tokenizer;
use weir_runtime::faults::planted;

use super::bitmap::Bitmap;
use super::column::Column;
use super::places::Places;
use crate::Key;
use crate::index::Hash32;
use crate::pages::{Address, Addresses, Blob};

/// Entries side by side in the order of their insertion, with a hash index.
// What each record needs is in the first cache line.
#[repr(C, align(64))]
pub(super) struct Sheet<K, V> {
    pub entries: Vec<(K, V)>,
    /// The entries that have changed in this epoch, since the sheet last came into memory.
    pub changed: Bitmap,
    pub index: Places,
    /// While a snapshot still needs it as it is, the keys that its page had at the barrier.
    pub frozen: Option<Addresses>,
    /// The other entries that count as changed in this epoch. These bits stay while the sheet is not in memory.
    pub marked: Bitmap,
    pub keys: Column,
    pub values: Column,
    /// The sum of the [checksums](Address::checksum) of its keys.
    pub checksum: u32,
    /// No entry is due before this.
    pub due: i64,
    /// What its keys and values point to.
    pub heap_bytes: usize,
    /// What it takes in memory, or would, as its page last heard.
    pub bytes: usize,
    /// `None` while it is in memory.
    pub absent: Option<Absent<K, V>>,
}

pub(super) struct Absent<K, V> {
    /// How many entries its columns have. After a change of owners, some may be another page's.
    pub len: usize,
    /// Entries to insert when it comes back, and the memory that they take.
    pub later: Vec<(K, V)>,
    pub later_bytes: usize,
    /// What an earlier generation has [kept](super::kept) of it.
    pub kept: Option<Box<Sheet<K, V>>>,
}

impl<K, V> Absent<K, V> {
    pub fn new(len: usize) -> Option<Absent<K, V>> {
        Some(Absent { len, later: Vec::new(), later_bytes: 0, kept: None })
    }
}

impl<K: Key, V> Sheet<K, V> {
    pub fn with_capacity(entries: usize) -> Sheet<K, V> {
        Sheet {
            entries: Vec::with_capacity(room_for(entries)),
            changed: Bitmap::default(),
            frozen: None,
            index: Places::with_capacity(entries),
            marked: Bitmap::default(),
            keys: Column::default(),
            values: Column::default(),
            checksum: 0,
            due: i64::MAX,
            heap_bytes: 0,
            bytes: 0,
            absent: None,
        }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        match self.entries.capacity() {
            0 => 0,
            room => room * size_of::<(K, V)>() + self.index.memory_bytes() + self.heap_bytes,
        }
    }

    /// # Panics
    /// If it is not in memory.
    #[inline(always)]
    pub fn find(&self, hash: Hash32, key: &K) -> Option<usize> {
        let found = self.index.find(hash, |place| self.entries.get(place).is_some_and(|entry| entry.0 == *key));
        assert!(found.is_some() || self.absent.is_none(), "a key was used while its page was not in memory");
        found
    }

    /// Adds an entry, and gives its place. The columns do not hear of it, and the index must have room.
    #[inline(always)]
    pub fn push(&mut self, address: Address, entry: (K, V)) -> usize {
        let place = self.entries.len();
        if place == self.entries.capacity() {
            self.entries.reserve_exact(room_for(place + 1) - place);
        }
        self.index.insert(address.hash(), place);
        self.entries.push(entry);
        self.checksum = self.checksum.wrapping_add(address.checksum());
        place
    }

    /// Builds its index anew, with room to grow.
    #[cold]
    pub fn reindex(&mut self, tokenizer: &Tokenizer) {
        self.index = Places::with_capacity(self.entries.len() * 3 / 2);
        for (place, (key, _)) in self.entries.iter().enumerate() {
            self.index.insert(Address::of(key, tokenizer).hash(), place);
        }
    }

    /// Takes the entry at `place` out, and fills its place with the last one, whose key has `last_hash`.
    pub fn swap_remove(&mut self, place: usize, address: Address, last_hash: Hash32) -> (K, V) {
        let last = self.entries.len() - 1;
        self.index.remove(address.hash(), place);
        if place != last {
            self.index.relocate(last_hash, last, place);
        }
        self.changed.swap_remove(place, last);
        self.marked.swap_remove(place, last);
        self.keys.stale.insert(place);
        if !planted("moved-value-is-not-saved") {
            self.values.stale.insert(place);
        }
        self.checksum = self.checksum.wrapping_sub(address.checksum());
        self.entries.swap_remove(place)
    }

    /// Gives up its columns, so that all of it is written when it is next saved.
    pub fn forget_columns(&mut self) {
        self.keys = Column::default();
        self.keys.stale = Bitmap::full(self.entries.len());
        self.values = self.keys.clone();
    }

    pub fn blobs(&self) -> Vec<Blob> {
        self.keys.blobs().chain(self.values.blobs()).collect()
    }

    pub fn is_saved(&self) -> bool {
        self.keys.stale.is_empty() && self.values.stale.is_empty()
    }
}

/// The room that a sheet of so many `entries` has: 16, 20, 24, 28, 32, 40 and so on, since spare room counts against the budget.
///
/// So a sheet comes back with the room that it had. Otherwise its first new key would copy it, and might split its page.
fn room_for(entries: usize) -> usize {
    entries.next_multiple_of(1 << entries.max(4).ilog2() >> 2)
}
