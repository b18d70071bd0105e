//! A hash index into entries that lie elsewhere.
//!
//! It is our own because a library's table does not let a caller load a key's bucket ahead of time, and with
//! millions of keys the cache misses are nearly the whole cost.

use std::hint::select_unpredictable;

use weir_packed::prefetch;

/// The buckets of one cache line. Probing starts at the first of a group, and so nearly always ends within it.
const GROUP: usize = 8;

/// Open addressing with linear probing. A bucket is 32 bits of hash and then the entry's place plus one, or zero.
pub struct Index {
    buckets: Vec<u64>,
    /// Turns 32 bits of hash into a bucket's number.
    shift: u32,
    len: usize,
}

/// The bits of a hash that the index keeps.
#[derive(Clone, Copy, Default)]
pub struct Hash32(pub(crate) u32);

impl Hash32 {
    /// Mixes all of `hash` in: the tokens of one worker share their top bits.
    #[inline]
    pub(crate) fn of(hash: u64) -> Hash32 {
        Hash32((hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }

    #[inline]
    fn bucket(self, place: usize) -> u64 {
        u64::from(self.0) << 32 | u64::from(u32::try_from(place + 1).expect("a worker has under 2^32 keys"))
    }
}

impl Default for Index {
    fn default() -> Index {
        Index::with_capacity(0)
    }
}

impl Index {
    pub fn with_capacity(entries: usize) -> Index {
        let buckets = (entries + entries / 3 + 1).next_power_of_two().max(GROUP);
        Index { buckets: vec![0; buckets], shift: 32 - buckets.trailing_zeros(), len: 0 }
    }

    /// The first place with this hash that `is_match` accepts.
    #[inline(always)]
    pub fn find(&self, hash: Hash32, mut is_match: impl FnMut(usize) -> bool) -> Option<usize> {
        match self.guess(hash) {
            Some(place) if is_match(place) => Some(place),
            None => None,
            Some(_) => self.probe(hash, is_match),
        }
    }

    /// The first place with this hash, which is nearly always the only one.
    ///
    /// Where in its group a hash lies is random, so a branch on that would cost more than looking at all of it.
    #[inline(always)]
    pub fn guess(&self, hash: Hash32) -> Option<usize> {
        let choose = |found, &bucket| select_unpredictable(hash_in(bucket).0 == hash.0, bucket as u32, found);
        let mut at = self.home(hash);
        loop {
            let group = self.group(at);
            match group.iter().rfold(0, choose) {
                0 if group[GROUP - 1] == 0 => return None,
                0 => at = self.after(at | (GROUP - 1)),
                found => return Some(found as usize - 1),
            }
        }
    }

    #[cold]
    fn probe(&self, hash: Hash32, mut is_match: impl FnMut(usize) -> bool) -> Option<usize> {
        let mut at = self.home(hash);
        loop {
            let bucket = self.buckets[at];
            let place = (bucket as u32 as usize).checked_sub(1)?;
            if hash_in(bucket).0 == hash.0 && is_match(place) {
                return Some(place);
            }
            at = self.after(at);
        }
    }

    /// Starts to bring the bucket of `hash` into the cache.
    #[inline]
    pub fn prefetch(&self, hash: Hash32) {
        prefetch(self.group(self.home(hash)));
    }

    /// Adds an entry that is not in the index yet.
    #[inline]
    pub fn insert(&mut self, hash: Hash32, place: usize) {
        if (self.len + 1) * 4 > self.buckets.len() * 3 {
            self.grow();
        }
        self.put(hash.bucket(place));
    }

    /// Notes that an entry has moved.
    pub fn relocate(&mut self, hash: Hash32, from: usize, to: usize) {
        let at = self.locate(hash, from);
        self.buckets[at] = hash.bucket(to);
    }

    fn locate(&self, hash: Hash32, place: usize) -> usize {
        let mut at = self.home(hash);
        while self.buckets[at] != hash.bucket(place) {
            assert!(self.buckets[at] != 0, "entry {place} is missing from its index");
            at = self.after(at);
        }
        at
    }

    #[inline]
    fn put(&mut self, bucket: u64) {
        let home = self.home(hash_in(bucket));
        let mut at = home + self.buckets[home..home + GROUP - 1].iter().filter(|&&other| other != 0).count();
        while self.buckets[at] != 0 {
            at = self.after(at);
        }
        self.buckets[at] = bucket;
        self.len += 1;
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Index::with_capacity(self.buckets.len()));
        old.buckets.into_iter().filter(|&bucket| bucket != 0).for_each(|bucket| self.put(bucket));
    }

    #[inline]
    fn group(&self, start: usize) -> &[u64; GROUP] {
        self.buckets[start..].first_chunk().expect("groups are whole")
    }

    #[inline]
    fn home(&self, hash: Hash32) -> usize {
        (hash.0 >> self.shift) as usize & !(GROUP - 1)
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        at.wrapping_add(1) & self.buckets.len().wrapping_sub(1)
    }
}

#[inline]
fn hash_in(bucket: u64) -> Hash32 {
    Hash32((bucket >> 32) as u32)
}
