//! Offsets whose records have been removed.
//!
//! A broker gives every offset to a record or a marker, and serves the aborted ones too. So an offset that a fetch
//! passes over shows that compaction has been there, whatever the topic's settings say now.

use std::ops::Range;

use super::Fetched;
use crate::{Batch, Progress, Salvager};

impl Fetched {
    /// The first offset of the stretch whose record is gone, leaving out those that are `excused`.
    pub fn first_missing(&self, excused: &[Range<i64>]) -> Option<i64> {
        let unexcused = |gap: Range<i64>| first_outside(gap.start.max(self.from_offset)..gap.end, excused);
        let thinned = self.batches.iter().filter(|batch| is_thinned(batch));
        let thinned = thinned.filter(|batch| unexcused(batch.base_offset()..batch.next_offset()).is_some());
        let inside = thinned.flat_map(gaps_in).find_map(unexcused);
        self.between_batches.iter().cloned().find_map(unexcused).into_iter().chain(inside).min()
    }

    /// All offsets of the stretch whose records are gone, in order.
    pub fn missing(&self) -> Vec<Range<i64>> {
        let inside = self.batches.iter().filter(|batch| is_thinned(batch)).flat_map(gaps_in);
        let gaps = self.between_batches.iter().cloned().chain(inside).map(|it| it.start.max(self.from_offset)..it.end);
        let mut gaps = Vec::from_iter(gaps.filter(|gap| !gap.is_empty()));
        gaps.sort_unstable_by_key(|gap| gap.start);
        gaps
    }
}

fn is_thinned(batch: &Batch) -> bool {
    i64::from(batch.record_count()) < batch.next_offset() - batch.base_offset()
}

fn first_outside(mut offsets: Range<i64>, excused: &[Range<i64>]) -> Option<i64> {
    while let Some(around) = excused.iter().find(|it| it.contains(&offsets.start)) {
        offsets.start = around.end;
    }
    offsets.next()
}

fn gaps_in(batch: &Batch) -> Vec<Range<i64>> {
    let (mut reader, mut gaps, mut next) = (Salvager::default(), Vec::new(), batch.base_offset());
    let mut note = |offset: i64| {
        gaps.extend((next < offset).then_some(next..offset));
        next = offset.saturating_add(1);
    };
    if reader.open(batch, i64::MIN).is_ok() {
        while reader.step(|record| note(record.offset)) == Progress::Unfinished {}
    }
    note(batch.next_offset());
    gaps
}
