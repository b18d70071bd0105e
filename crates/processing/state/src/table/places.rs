//! Finds a key's place in its sheet, with one load of a cache line.
//!
//! A sheet is small, so a place and enough of a hash fit in 32 bits. A library's table would not let a caller load a
//! key's bucket ahead of time, and with millions of keys the cache misses are nearly the whole cost.

use crate::index::Hash32;
use weir_packed::prefetch;

const GROUP: usize = 16;
/// How many buckets of a group may be used on average, before the index has to be built anew.
const MOST_USED: usize = 12;
/// It has no place. Searches go on past a full group, so a bucket of one is never empty again.
const REMOVED: u32 = 1 << 31;

/// A bucket is some bits of hash and then a place plus one, or zero. Those in use come first.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Group([u32; GROUP]);

#[repr(C)]
pub(super) struct Places {
    groups: Box<[Group]>,
    /// How many more can be inserted.
    room: usize,
}

impl Places {
    pub fn with_capacity(entries: usize) -> Places {
        let groups = entries / (MOST_USED - 2) + 1;
        assert!(groups * GROUP < REMOVED as usize / 2, "a page has far fewer keys");
        Places { groups: vec![Group::default(); groups].into(), room: groups * MOST_USED }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.groups)
    }

    pub fn is_full(&self) -> bool {
        self.room == 0
    }

    /// Starts to bring the buckets of `hash` into the cache. At most one key in fifty overflows from those.
    #[inline(always)]
    pub fn prefetch(&self, hash: Hash32) {
        prefetch(self.groups.as_ptr().wrapping_add(self.home(hash)));
    }

    /// Nearly always the place of the key with this hash, if it has one. Otherwise any number.
    ///
    /// Where in its group a hash lies is random, so a branch on that would cost more than looking at all of it.
    #[inline(always)]
    pub fn guess(&self, hash: Hash32) -> usize {
        let (at, (tag, place_bits)) = (self.home(hash), self.tag(hash));
        let found = match self.groups[at].matching(tag, place_bits) {
            0 if self.groups[at].is_full() => self.groups[self.after(at)].matching(tag, place_bits),
            found => found,
        };
        found.wrapping_sub(1) as usize
    }

    /// The place with this hash that `is_match` accepts. It may be asked about any number.
    #[inline(always)]
    pub fn find(&self, hash: Hash32, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let guess = self.guess(hash);
        let is_absent = || guess == u32::MAX as usize && !self.groups[self.home(hash)].is_full();
        match is_match(guess) {
            true => Some(guess),
            false if is_absent() => None,
            false => Some(self.search(hash, &is_match)?.2),
        }
    }

    /// Adds a place that it does not have yet. It must not be full.
    #[inline(always)]
    pub fn insert(&mut self, hash: Hash32, place: usize) {
        let (mut at, bucket) = (self.home(hash), self.tag(hash).0 | (place as u32 + 1));
        self.room -= 1;
        while self.groups[at].is_full() {
            at = self.after(at);
        }
        let group = &mut self.groups[at];
        group.0[group.used() % GROUP] = bucket;
    }

    /// Notes that an entry has moved.
    pub fn relocate(&mut self, hash: Hash32, from: usize, to: usize) {
        let (at, bucket, _) = self.search(hash, &|place| place == from).expect("each entry is in its index");
        self.groups[at].0[bucket] = self.tag(hash).0 | (to as u32 + 1);
    }

    pub fn remove(&mut self, hash: Hash32, place: usize) {
        let (at, bucket, _) = self.search(hash, &|found| found == place).expect("each entry is in its index");
        let (last, Group(buckets)) = (self.groups[at].used() - 1, &mut self.groups[at]);
        if last == GROUP - 1 {
            buckets[bucket] = REMOVED;
        } else {
            buckets[bucket] = buckets[last];
            buckets[last] = 0;
            self.room += 1;
        }
    }

    /// The group, the bucket and the place.
    fn search(&self, hash: Hash32, is_match: &dyn Fn(usize) -> bool) -> Option<(usize, usize, usize)> {
        let (mut at, (tag, place_bits)) = (self.home(hash), self.tag(hash));
        loop {
            for (number, bucket) in self.groups[at].0.into_iter().enumerate() {
                let place = (bucket ^ tag).wrapping_sub(1);
                if place < place_bits && is_match(place as usize) {
                    return Some((at, number, place as usize));
                }
            }
            if !self.groups[at].is_full() {
                return None;
            }
            at = self.after(at);
        }
    }

    /// What a bucket keeps of `hash`, and the bits that this leaves for the place.
    #[inline(always)]
    fn tag(&self, hash: Hash32) -> (u32, u32) {
        let place_bits = u32::MAX >> ((self.groups.len() as u32).wrapping_mul(GROUP as u32) | 1).leading_zeros();
        (hash.0.swap_bytes() & !place_bits, place_bits)
    }

    #[inline(always)]
    fn home(&self, hash: Hash32) -> usize {
        (u64::from(hash.0).wrapping_mul(self.groups.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.groups.len() { 0 } else { at + 1 }
    }
}

impl Group {
    /// The `place_bits` of all buckets that have `tag`, put together.
    #[inline(always)]
    fn matching(&self, tag: u32, place_bits: u32) -> u32 {
        let mut all = 0;
        for bucket in &self.0 {
            let rest = bucket ^ tag;
            all |= if rest & !place_bits == 0 { rest } else { 0 };
        }
        all
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.0[GROUP - 1] != 0
    }

    #[inline(always)]
    fn used(&self) -> usize {
        self.0.iter().fold(0u32, |count, &bucket| count.wrapping_add((bucket != 0).into())) as usize
    }
}
