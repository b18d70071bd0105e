use std::{collections::VecDeque, time::Duration};

use weir_catalog::log::PartitionId;
use weir_runtime::Moment;

use crate::stretch::Stretch;

const MOST_BYTES: usize = 32 << 20;
const MOST_STRETCHES: usize = 256;
/// Compaction may change a stretch at any time. One that has stayed this long is no staler than a slow read.
const LONGEST_STAY: Duration = Duration::from_secs(10);

/// Batches that were read from the stores for a fetch, but did not fit its response.
///
/// The index locates whole entries, so a read nearly always ends past what was asked for. The consumer's next fetch
/// starts just there, and would read that entry again.
#[derive(Default)]
pub(crate) struct Surplus {
    /// Oldest first, each with the partition and the offset at which it starts, and when it came.
    stretches: VecDeque<((PartitionId, i64), Stretch, Moment)>,
    bytes: usize,
}

impl Surplus {
    /// Keeps `stretch`, at the cost of the oldest that nobody has come back for.
    pub fn keep(&mut self, partition: PartitionId, stretch: Stretch, now: Moment) {
        let Some(first) = stretch.first() else { return };
        self.bytes += stretch.memory_bytes();
        self.stretches.push_back(((partition, first.base_offset()), stretch, now));
        while self.bytes > MOST_BYTES || self.stretches.len() > MOST_STRETCHES {
            self.remove(0);
        }
    }

    /// Drops those that have stayed too long.
    pub fn evict(&mut self, now: Moment) {
        while self.stretches.front().is_some_and(|&(.., came)| now - came >= LONGEST_STAY) {
            self.remove(0);
        }
    }

    /// The stretch that starts at `offset`, if there is one.
    pub fn get(&self, partition: PartitionId, offset: i64) -> Option<&Stretch> {
        self.find(partition, offset).map(|place| &self.stretches[place].1)
    }

    /// Gives that stretch up.
    pub fn take(&mut self, partition: PartitionId, offset: i64) -> Option<Stretch> {
        self.find(partition, offset).map(|place| self.remove(place))
    }

    fn find(&self, partition: PartitionId, offset: i64) -> Option<usize> {
        self.stretches.iter().position(|(start, ..)| *start == (partition, offset))
    }

    fn remove(&mut self, place: usize) -> Stretch {
        let (_, stretch, _) = self.stretches.remove(place).expect("the bytes belong to some stretch");
        self.bytes -= stretch.memory_bytes();
        stretch
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::log::Entry;
    use weir_kafka::{BatchBuilder, Compression};

    use super::*;

    #[test]
    fn a_stretch_is_given_once_for_its_own_offset_and_the_oldest_make_room_even_for_what_was_skipped() {
        let mut surplus = Surplus::default();
        for partition in 0..4 {
            let mut stretch = stretch_of(&[MOST_BYTES / 4, 0]);
            stretch.skip_to(1);
            surplus.keep(PartitionId(partition), stretch, Moment::default());
        }
        let mut has = |partition, offset| surplus.take(PartitionId(partition), offset).is_some();
        assert!(!has(1, 2));
        assert_eq!([has(0, 1), has(1, 0), has(1, 1), has(1, 1), has(3, 1)], [false, false, true, false, true]);
    }

    /// One entry, with a batch of one record for each of `sizes`.
    fn stretch_of(sizes: &[usize]) -> Stretch {
        let (mut builder, mut bytes, mut stretch) = (BatchBuilder::default(), Vec::new(), Stretch::default());
        for &size in sizes {
            builder.push(0, None, Some(&vec![0; size]));
            bytes.push(builder.finish(Compression::None, None).bytes().clone());
        }
        let (span, base_offset, max_timestamp) = Default::default();
        let entry = Entry { level: 0, span, base_offset, next_offset: sizes.len() as i64, max_timestamp, bytes: 0 };
        stretch.push(&entry, bytes.concat().into());
        stretch
    }
}
