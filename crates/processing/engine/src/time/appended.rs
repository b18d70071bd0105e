//! How far the job has read, by the times at which the log appended the records.

use serde::{Deserialize, Serialize};

/// What some workers know of that. A barrier carries it, and hearing the same twice changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppendTimes {
    /// The earliest of the partitions that have more to read.
    slowest: Option<i64>,
    /// The latest of all.
    latest: Option<i64>,
}

impl AppendTimes {
    /// Those of one partition, whose `last` record since the generation began was appended then.
    pub fn of_partition(last: Option<i64>, is_at_end: bool) -> AppendTimes {
        AppendTimes { slowest: (!is_at_end).then(|| last.unwrap_or(i64::MIN)), latest: last }
    }

    pub fn merge(self, other: AppendTimes) -> AppendTimes {
        AppendTimes {
            slowest: self.slowest.into_iter().chain(other.slowest).min(),
            latest: self.latest.max(other.latest),
        }
    }

    /// About the earliest append time of any record that has yet to be read.
    pub fn reached_ms(self) -> Option<i64> {
        self.slowest.or(self.latest)
    }
}
