//! How high the timestamps of a partition's expired records went. A query by time needs that to know that it misses none.
//!
//! Producers choose timestamps, so the records that are left do not tell. Nor does the index, since one of its pages may
//! reach from expired records to the newest. So each partition keeps a staircase of the highest timestamp so far.

use serde::{Deserialize, Serialize};

use super::index::Partition;
use super::{Hazard, Log, PartitionId, TIMESTAMP_AFTER_MAX_MS};
use crate::{Catalog, Query};

/// An answer is too high by at most about a fifteenth of the time that the partition's records span.
const MOST_STEPS: usize = 32;

/// Each step is an offset, and a timestamp that no record before the next step exceeds. Both rise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Peaks(Vec<(i64, i64)>);

impl Peaks {
    fn note(&mut self, offset: i64, timestamp: i64, start: i64) {
        let steps = &mut self.0;
        if steps.last().is_some_and(|&(_, peak)| peak >= timestamp) {
            return;
        }
        steps.drain(..steps.partition_point(|&(first, _)| first < start).saturating_sub(1));
        steps.push((offset, timestamp));
        if steps.len() > MOST_STEPS {
            let joined_height = |&place: &usize| steps[place + 1].1.abs_diff(steps[place - 1].1);
            let place = (1..MOST_STEPS).min_by_key(joined_height).unwrap_or(1);
            steps[place].1 = steps.remove(place + 1).1;
        }
    }

    fn before(&self, offset: i64) -> Option<i64> {
        self.0.iter().rfind(|(first, _)| *first < offset).map(|&(_, peak)| peak)
    }
}

impl Partition {
    /// Notes the highest `timestamp` of the records that were just added at `offset`. It needs cluster version 3.
    pub(super) fn note_peak(&mut self, offset: i64, timestamp: i64) {
        self.peaks.note(offset, timestamp, self.bounds.start);
    }
}

impl Log {
    /// Notes what is known of the records from before cluster version 3, which begins at `now_ms`.
    ///
    /// The index has the timestamps of those that are left. Any others may have had any that the log accepts by now.
    pub(crate) fn note_earlier_peaks(&mut self, now_ms: i64) {
        for (name, topic) in &self.layout.topics {
            let is_unbounded = self.layout.rules.is_tolerated(name, Hazard::FutureTimestamps);
            let latest = if is_unbounded { i64::MAX } else { now_ms.saturating_add(TIMESTAMP_AFTER_MAX_MS) };
            for id in topic.ids() {
                let partition = &mut self.partitions[id.0 as usize];
                let (start, mut peaks) = (partition.bounds.start, Peaks::default());
                if start > 0 {
                    peaks.note(0, latest, start);
                }
                partition.entries_from(start).for_each(|it| peaks.note(it.base_offset, it.max_timestamp, start));
                partition.peaks = peaks;
            }
        }
    }
}

/// Asks, for each partition, for a timestamp that none of its expired records exceeds. There is none until one has expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpiredPeaks(pub Vec<PartitionId>);

impl Query for ExpiredPeaks {
    type Reply = Vec<Option<i64>>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let peak = |id: &PartitionId| log.partitions.get(id.0 as usize).and_then(|it| it.peaks.before(it.bounds.start));
        self.0.iter().map(peak).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peak_is_never_too_low_and_at_most_a_fifteenth_of_what_is_kept_too_high() {
        const KEPT: i64 = 3000;
        // Records are up to 100 ms late, and every 500th has a timestamp from long ago.
        let timestamp = |offset: i64| if offset % 500 == 7 { 0 } else { 10 * offset - offset * 7919 % 100 };
        let (mut peaks, mut highest) = (Peaks::default(), i64::MIN);
        for offset in 0..10 * KEPT {
            let start = (offset - KEPT).max(0);
            peaks.note(offset, timestamp(offset), start);
            assert!(peaks.0.len() <= MOST_STEPS);
            if start == 0 {
                assert_eq!(peaks.before(start), None);
                continue;
            }
            highest = highest.max(timestamp(start - 1));
            let excess = peaks.before(start).unwrap() - highest;
            assert!((0..=10 * KEPT / 15).contains(&excess), "{excess} at {offset}");
        }
    }
}
