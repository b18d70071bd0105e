//! When a partition has been quiet for long enough to be idle, or to be reported.

use std::time::Duration;

use weir_runtime::Moment;

/// What barriers have seen of one partition. It measures lengths of time only, which setting a clock does not change.
pub(super) struct Quiet {
    offset: i64,
    last_record: Moment,
    last_activity: Moment,
    was_silent: bool,
    /// Its highest event time, and since when it has been that.
    standing: (i64, Moment),
}

impl Quiet {
    pub fn new(now: Moment, offset: i64, highest: i64) -> Quiet {
        Quiet { offset, last_record: now, last_activity: now, was_silent: false, standing: (highest, now) }
    }

    /// Says whether the partition has been quiet for `idle_after`. It `is_active` if it has had a record that counts
    /// towards its progress.
    ///
    /// Any record ends a silence, since a producer that comes back begins with its oldest. But more of the kind that
    /// offer nothing must not hold the watermark for ever.
    pub fn at_barrier(&mut self, now: Moment, offset: i64, is_active: bool, idle_after: Duration) -> bool {
        let has_moved = std::mem::replace(&mut self.offset, offset) != offset;
        if has_moved {
            self.last_record = now;
        }
        if is_active || has_moved && self.was_silent {
            self.last_activity = now;
        }
        self.was_silent = now - self.last_record >= idle_after;
        now - self.last_activity >= idle_after
    }

    /// For how long the partition's highest event time has been `highest`.
    pub fn standing_for(&mut self, now: Moment, highest: i64) -> Duration {
        if self.standing.0 != highest {
            self.standing = (highest, now);
        }
        now - self.standing.1
    }
}
