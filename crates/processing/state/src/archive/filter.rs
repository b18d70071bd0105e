//! Whether a part may hold a position, without reading its blocks.
//!
//! In history nearly every key has nearly every slot, and a Bloom filter of it would cost an eighth of its size only
//! to say yes. So a filter lists the *dense* slots, which most of the part's keys have, and remembers only the other
//! entries one by one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::position::Position;
use crate::index::{Hash32, Index};
use weir_packed::prefetch;

/// A lookup tries a few tens of filters, so each must rarely be wrong. This gives about 0.2%.
const BITS_PER_ENTRY: usize = 16;
const PROBES: u32 = 6;
/// All of an entry's bits lie in one line, which is one cache miss.
const LINE_BYTES: usize = 64;
/// With fewer entries than this, dense slots would save little memory and cost reads.
const LEAST_ENTRIES_FOR_DENSE_SLOTS: usize = 2048;

#[derive(Serialize, Deserialize)]
pub struct Filter {
    /// In ascending order.
    dense: Vec<Progression>,
    bloom: Bytes,
}

/// Evenly spaced slots.
#[derive(Serialize, Deserialize)]
struct Progression {
    first: u64,
    last: u64,
    step: u64,
}

impl Filter {
    /// `hash` is the position's own.
    #[inline]
    pub fn may_hold(&self, position: Position<'_>, hash: u64) -> bool {
        self.is_dense(position.slot()) || self.has_hash(hash)
    }

    #[inline]
    pub fn has_hash(&self, hash: u64) -> bool {
        !self.bloom.is_empty() && bits_of(hash, self.bloom.len()).all(|bit| self.bloom[bit / 8] >> (bit % 8) & 1 == 1)
    }

    /// Starts to bring the bits of `hash` into the processor's cache.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.bloom.as_chunks::<LINE_BYTES>().0.get(line_of(hash, self.bloom.len())).inspect(|&line| prefetch(line));
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.dense.as_slice()) + self.bloom.len()
    }

    #[inline]
    fn is_dense(&self, slot: u64) -> bool {
        let candidate = self.dense.get(self.dense.partition_point(|slots| slots.last < slot));
        candidate.is_some_and(|slots| slot >= slots.first && (slot - slots.first).is_multiple_of(slots.step))
    }
}

#[inline]
fn line_of(hash: u64, bloom_bytes: usize) -> usize {
    (((hash >> 32) * (bloom_bytes / LINE_BYTES) as u64) >> 32) as usize
}

#[inline]
fn bits_of(hash: u64, bloom_bytes: usize) -> impl Iterator<Item = usize> {
    let line = line_of(hash, bloom_bytes);
    let scattered = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (1..=PROBES).map(move |probe| line * LINE_BYTES * 8 + (scattered >> (64 - 9 * probe)) as usize % (LINE_BYTES * 8))
}

/// Gathers a part's positions, in order.
#[derive(Default)]
pub struct FilterBuilder {
    keys: usize,
    /// Each slot, and how many keys have it.
    slots: Vec<(u64, usize)>,
    slot_index: Index,
    /// Each entry's hash, and its slot's place in `slots`.
    entries: Vec<(u64, usize)>,
    /// Those that are remembered whatever is dense.
    hashes: Vec<u64>,
}

impl FilterBuilder {
    /// Adds a position whose slot may turn out to be dense.
    #[inline]
    pub fn add_slot(&mut self, slot: u64, hash: u64, same_key: bool) {
        self.keys += usize::from(!same_key);
        let last = self.entries.last().map(|&(_, place)| place).filter(|&place| self.slots[place].0 == slot);
        let known = last.or_else(|| self.slot_index.find(Hash32::of(slot), |place| self.slots[place].0 == slot));
        let place = known.unwrap_or_else(|| {
            self.slot_index.insert(Hash32::of(slot), self.slots.len());
            self.slots.push((slot, 0));
            self.slots.len() - 1
        });
        self.slots[place].1 += 1;
        self.entries.push((hash, place));
    }

    #[inline]
    pub fn add_hash(&mut self, hash: u64) {
        self.hashes.push(hash);
    }

    /// The filter of all that was added. The builder is then empty.
    pub fn finish(&mut self) -> Filter {
        let is_large = self.entries.len() >= LEAST_ENTRIES_FOR_DENSE_SLOTS;
        let is_dense = |count: usize| is_large && count * 2 >= self.keys;
        let dense = self.slots.iter().filter(|&&(_, count)| is_dense(count)).map(|&(slot, _)| slot).collect();

        let sparse = self.entries.drain(..).filter(|&(_, place)| !is_dense(self.slots[place].1));
        self.hashes.extend(sparse.map(|(hash, _)| hash));
        let mut bloom = vec![0; (self.hashes.len() * BITS_PER_ENTRY / 8).next_multiple_of(LINE_BYTES)];
        for hash in self.hashes.drain(..) {
            bits_of(hash, bloom.len()).for_each(|bit| bloom[bit / 8] |= 1 << (bit % 8));
        }
        self.slot_index = Index::with_capacity(self.slots.len());
        self.slots.clear();
        self.keys = 0;
        Filter { dense: progressions(dense), bloom: bloom.into() }
    }
}

fn progressions(mut slots: Vec<u64>) -> Vec<Progression> {
    slots.sort_unstable();
    let mut progressions: Vec<Progression> = Vec::new();
    for slot in slots {
        match progressions.last_mut() {
            Some(open) if open.first == open.last || slot - open.last == open.step => {
                (open.step, open.last) = (slot - open.last, slot);
            }
            _ => progressions.push(Progression { first: slot, last: slot, step: 1 }),
        }
    }
    progressions
}
