//! When a partition has been quiet for long enough to be idle, or to be reported.

use std::time::Duration;

use weir_runtime::Moment;

/// A longer gap between barriers may be an outage that only another worker has seen. It counts once that has had its say.
const MOST_UNCONFIRMED: Duration = Duration::from_secs(5);

/// What barriers have seen of one partition. It measures lengths of time only, which setting a clock does not change.
///
/// None of it is saved: a recovery is a fault, after which every wait begins anew.
pub(super) struct Quiet {
    last_record: Moment,
    /// When it was last seen, and for how long it had been quiet by then.
    seen: (Moment, Duration),
    is_silent: bool,
    /// Its highest event time, and since when it has been that.
    standing: (i64, Moment),
}

impl Quiet {
    pub fn new(now: Moment, highest: i64, is_silent: bool) -> Quiet {
        Quiet { last_record: now, seen: (now, Duration::ZERO), is_silent, standing: (highest, now) }
    }

    /// Says whether any record has come after a `silence` without one.
    pub fn ends_silence(&mut self, now: Moment, has_records: bool, silence: Duration) -> bool {
        if !has_records {
            self.is_silent |= now - self.last_record >= silence;
            return false;
        }
        self.last_record = now;
        std::mem::take(&mut self.is_silent)
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    /// Whether its last fault may have kept producers from other partitions too: it lasts, or no barrier has come to see
    /// how long it did. A mere move of its leader does not.
    pub fn may_hold_up_others(&self, now: Moment, writable_for: Duration) -> bool {
        let gap = now - self.seen.0;
        writable_for.is_zero() || gap.saturating_sub(writable_for) > MOST_UNCONFIRMED
    }

    /// For how long the partition has not been active, though it could have been.
    ///
    /// A producer that waits for one partition sends nothing to the others. So it also counts for how long `all` had
    /// been writable at the last barrier.
    pub fn quiet_for(&mut self, now: Moment, is_active: bool, writable_for: Duration, all: Duration) -> Duration {
        let (before, quiet_for) = self.seen;
        let confirmed = quiet_for.min(all);
        let quiet_for = writable_for.min(confirmed + (now - before));
        self.seen = (now, if is_active || all.is_zero() { Duration::ZERO } else { quiet_for });
        self.seen.1.min(confirmed + MOST_UNCONFIRMED)
    }

    /// For how long the partition's highest event time has been `highest`.
    pub fn standing_for(&mut self, now: Moment, highest: i64) -> Duration {
        if self.standing.0 != highest {
            self.standing = (highest, now);
        }
        now - self.standing.1
    }
}
