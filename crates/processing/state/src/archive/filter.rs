//! Whether a part may hold a position, without reading its blocks.
//!
//! In history nearly every key has nearly every slot, and a Bloom filter of it would cost an eighth of its size only
//! to say yes. So a filter lists the *dense* slots, which most of the part's keys have, and remembers only the other
//! entries one by one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::position::Position;
use crate::index::{Hash32, Index};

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
        let in_bloom = || bits_of(hash, self.bloom.len()).all(|bit| self.bloom[bit / 8] >> (bit % 8) & 1 == 1);
        self.is_dense(position.slot()) || !self.bloom.is_empty() && in_bloom()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.dense.as_slice()) + self.bloom.len()
    }

    fn is_dense(&self, slot: u64) -> bool {
        let candidate = self.dense.get(self.dense.partition_point(|slots| slots.last < slot));
        candidate.is_some_and(|slots| slot >= slots.first && (slot - slots.first).is_multiple_of(slots.step))
    }
}

#[inline]
fn bits_of(hash: u64, bloom_bytes: usize) -> impl Iterator<Item = usize> {
    let line = (((hash >> 32) * (bloom_bytes / LINE_BYTES) as u64) >> 32) as usize;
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
}

impl FilterBuilder {
    #[inline]
    pub fn add(&mut self, position: Position<'_>, same_key: bool) {
        self.keys += usize::from(!same_key);
        let (slot, slot_hash) = (position.slot(), Hash32::of(position.slot()));
        let place = self.slot_index.find(slot_hash, |place| self.slots[place].0 == slot).unwrap_or_else(|| {
            self.slot_index.insert(slot_hash, self.slots.len());
            self.slots.push((slot, 0));
            self.slots.len() - 1
        });
        self.slots[place].1 += 1;
        self.entries.push((position.hash(), place));
    }

    /// The filter of all that was added. The builder is then empty.
    pub fn finish(&mut self) -> Filter {
        let is_large = self.entries.len() >= LEAST_ENTRIES_FOR_DENSE_SLOTS;
        let is_dense = |count: usize| is_large && count * 2 >= self.keys;
        let dense = self.slots.iter().filter(|&&(_, count)| is_dense(count)).map(|&(slot, _)| slot).collect();

        self.entries.retain(|&(_, place)| !is_dense(self.slots[place].1));
        let mut bloom = vec![0; (self.entries.len() * BITS_PER_ENTRY / 8).next_multiple_of(LINE_BYTES)];
        for (hash, _) in self.entries.drain(..) {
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
