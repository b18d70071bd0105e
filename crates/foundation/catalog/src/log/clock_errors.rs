//! By how much the log's clock has jumped, for each record.
//!
//! A batch carries the time of day at which it was appended. The time between two batches is the difference of those only
//! if no clock was set meanwhile. So each append is compared with the cluster's running time, which nobody can set.

use serde::{Deserialize, Serialize};

use super::index::Partition;
use crate::{Catalog, Command, Context, Query};

/// A flush may take this long to be committed, so a smaller change is not noted.
pub(super) const TOLERANCE_MS: u64 = 5000;

/// Offsets of one partition, each with how far the log's clock had got ahead of the running time from there on.
///
/// That counts from the cluster's first append. It is empty until a clock jumps, or the whole cluster stands still.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClockErrors(Vec<(i64, i64)>);

impl ClockErrors {
    /// What to take off the append time of the record at `offset`.
    pub fn error_ms(&self, offset: i64) -> i64 {
        let earlier = self.0.partition_point(|&(from, _)| from <= offset);
        self.0[..earlier].last().map_or(0, |&(_, error_ms)| error_ms)
    }
}

impl Partition {
    /// Notes the error in the append time of the records that come next.
    pub fn note_clock_error(&mut self, error_ms: i64) {
        if self.clock_errors.error_ms(self.bounds.end).abs_diff(error_ms) > TOLERANCE_MS {
            let ClockErrors(errors) = &mut self.clock_errors;
            errors.drain(..errors.partition_point(|&(from, _)| from <= self.bounds.start).saturating_sub(1));
            errors.push((self.bounds.end, error_ms));
        }
    }
}

/// Asks where each partition of a topic ends, and for its errors up to there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClockErrors(pub String);

impl Query for ReadClockErrors {
    type Reply = Vec<(i64, ClockErrors)>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let ids = log.layout.topics.get(&self.0).into_iter().flat_map(|topic| topic.ids());
        let partitions = ids.filter_map(|id| log.partitions.get(id.0 as usize));
        partitions.map(|partition| (partition.bounds.end, partition.clock_errors.clone())).collect()
    }
}

/// Replies with the append time, less its error, of a record that came now. Errors count from now, if none has come yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TakeLogTime;

impl Command for TakeLogTime {
    type Reply = i64;

    fn apply(self, Catalog { log, .. }: &mut Catalog, &Context { now_ms, running_ms, .. }: &Context) -> i64 {
        log.clock_origin_ms
            .get_or_insert(now_ms.saturating_sub_unsigned(running_ms))
            .saturating_add_unsigned(running_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_steps_add_up_and_errors_are_forgotten_with_their_records() {
        let mut partition = Partition::default();
        for error_ms in [0, 3000, 6000, 7000, -90_000, 0] {
            partition.note_clock_error(error_ms);
            partition.bounds.end += 1;
        }
        let errors =
            |partition: &Partition| Vec::from_iter((0..7).map(|offset| partition.clock_errors.error_ms(offset)));
        assert_eq!(errors(&partition), [0, 0, 6000, 6000, -90_000, 0, 0]);
        partition.bounds.start = 4;
        partition.note_clock_error(8000);
        assert_eq!(errors(&partition), [0, 0, 0, 0, -90_000, 0, 8000]);
    }
}
