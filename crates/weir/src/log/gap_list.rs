//! The gaps in a stretch of a partition, in some two bytes each.

use std::ops::Range;

/// It is filled in the order of the offsets, and then asked in that order.
#[derive(Default)]
pub(super) struct GapList {
    /// For each gap, how far it is from the one before, and its length.
    steps: Vec<u8>,
    end: i64,
    missing: i64,
    /// How much of `steps` has been read, and the last gap in that.
    read: usize,
    current: Range<i64>,
}

impl GapList {
    pub fn push(&mut self, gap: Range<i64>) {
        let step = (gap.start - self.end, gap.end - gap.start);
        self.steps = postcard::to_extend(&step, std::mem::take(&mut self.steps)).expect("a vector takes every write");
        (self.end, self.missing) = (gap.end, self.missing + step.1);
    }

    /// How many offsets its gaps have in all.
    pub fn missing(&self) -> i64 {
        self.missing
    }

    /// Whether each of `offsets` lies in a gap. Two fetches may split one gap differently.
    pub fn covers(&mut self, mut offsets: Range<i64>) -> bool {
        while !offsets.is_empty() {
            if self.current.contains(&offsets.start) {
                offsets.start = self.current.end;
            } else if offsets.start < self.current.start || self.read == self.steps.len() {
                return false;
            } else {
                let ((distance, length), rest): ((i64, i64), _) =
                    postcard::take_from_bytes(&self.steps[self.read..]).expect("`push` wrote it");
                let start = self.current.end + distance;
                (self.read, self.current) = (self.steps.len() - rest.len(), start..start + length);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list() -> GapList {
        let mut list = GapList::default();
        for gap in [0..1, 5..7, 7..9, 20..1 << 40] {
            list.push(gap);
        }
        list
    }

    #[test]
    fn the_same_gaps_pass_however_they_are_split_and_wherever_the_reader_begins() {
        assert_eq!(list().missing(), (1 << 40) - 15);
        for gaps in [[0..1, 5..9, 20..1 << 40], [6..8, 8..9, 30..31]] {
            let mut list = list();
            assert!(gaps.into_iter().all(|gap| list.covers(gap)));
        }
    }

    #[test]
    fn a_new_gap_does_not_pass_though_more_offsets_are_excused_further_on() {
        for gap in [1..2, 4..7, 5..10, 19..21, 1 << 40..1 << 41] {
            let mut list = list();
            assert!(list.covers(0..1) && !list.covers(gap));
        }
    }
}
