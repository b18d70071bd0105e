//! Checks that the log gives each offset to one record, and skips none.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use weir_clients::Offsets;
use weir_clients::load::Acknowledged;
use weir_oracle::Topic;

const WORD_BITS: i64 = u64::BITS as i64;

/// The offsets that were acknowledged. Each one after a partition's first gap takes a bit of memory.
#[derive(Default)]
pub(crate) struct Tiling(BTreeMap<(Topic, i32), Taken>);

#[derive(Default)]
struct Taken {
    /// All offsets below this are taken.
    floor: i64,
    /// A bit for each offset from there on.
    words: VecDeque<u64>,
}

impl Tiling {
    /// For a log that already reached to `ends`.
    pub fn after(ends: &Offsets) -> Tiling {
        Tiling(ends.iter().map(|(&partition, &floor)| (partition, Taken { floor, words: VecDeque::new() })).collect())
    }

    /// Fails if `batch` overlaps another.
    pub fn add(&mut self, batch: &Acknowledged) -> Result<()> {
        let (partition, offsets) = (batch.partition, &batch.offsets);
        let taken = self.0.entry(partition).or_default();
        let is_new = offsets.clone().all(|offset| taken.insert(offset));
        ensure!(is_new, "in {partition:?} the log acknowledged {offsets:?}, of which some were already taken");
        Ok(())
    }

    /// Fails unless the batches fill each partition exactly up to its end.
    pub fn check_fills(&self, ends: &Offsets) -> Result<()> {
        for partition in ends.keys().chain(self.0.keys()) {
            let end = ends.get(partition).copied().unwrap_or(0);
            let (gap, count) = self.0.get(partition).map_or((0, 0), |taken| (taken.first_gap(), taken.count()));
            ensure!(
                gap == end && count == end,
                "{partition:?} ends at {end}, but the log acknowledged {count} offsets, and not offset {gap}"
            );
        }
        Ok(())
    }
}

impl Taken {
    /// Returns false if it was taken before.
    fn insert(&mut self, offset: i64) -> bool {
        let distance = offset - self.floor;
        if distance < 0 {
            return false;
        }
        let (index, bit) = ((distance / WORD_BITS) as usize, 1 << (distance % WORD_BITS));
        self.words.resize(self.words.len().max(index + 1), 0);
        let was_free = self.words[index] & bit == 0;
        self.words[index] |= bit;
        while self.words.front() == Some(&u64::MAX) {
            self.words.pop_front();
            self.floor += WORD_BITS;
        }
        was_free
    }

    fn first_gap(&self) -> i64 {
        self.floor + self.words.front().map_or(0, |word| i64::from(word.trailing_ones()))
    }

    fn count(&self) -> i64 {
        self.floor + self.words.iter().map(|word| i64::from(word.count_ones())).sum::<i64>()
    }
}
