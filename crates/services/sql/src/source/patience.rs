//! How long a statement goes on waiting for the ledger's data.
//!
//! Its waits add up, so small reads that get through late do not put off the error for a large one that never will.
//! But what arrives earns time, so a long statement that makes progress does not fail.

use std::time::Duration;

/// How long a statement waits for a few megabytes. Enough to give up on two silent stores and ask the third.
pub(super) const MOST: Duration = Duration::from_secs(20);
/// What it has left after any rows have arrived, however few and however late.
const LEAST: Duration = Duration::from_secs(10);
/// What each byte earns: a second for 100 kB.
const FOR_A_BYTE: Duration = Duration::from_micros(10);

/// Its times count from any one moment.
pub(super) struct Patience {
    /// As of `since`. It runs down only while there are `waits`.
    left: Duration,
    since: Duration,
    waits: usize,
}

impl Patience {
    pub fn new() -> Self {
        Self { left: MOST, since: Duration::ZERO, waits: 0 }
    }

    pub fn left(&self, now: Duration) -> Duration {
        if self.waits == 0 { self.left } else { self.left.saturating_sub(now - self.since) }
    }

    pub fn begin_wait(&mut self, now: Duration) {
        *self = Self { left: self.left(now), since: now, waits: self.waits + 1 };
    }

    /// A wait that brings no `bytes` earns nothing. A plan may come from a cache, while no store can be reached.
    pub fn end_wait(&mut self, now: Duration, bytes: usize) {
        let least = if bytes > 0 { LEAST } else { Duration::ZERO };
        let earned = FOR_A_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX);
        *self = Self { left: (self.left(now) + earned).clamp(least, MOST), since: now, waits: self.waits - 1 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that are left after `reads`, each of which begins and ends at some second, and brings some bytes.
    fn left_after(reads: impl IntoIterator<Item = (u64, u64, usize)>) -> u64 {
        let mut patience = Patience::new();
        for (begin, end, bytes) in reads {
            patience.begin_wait(Duration::from_secs(begin));
            assert!(!patience.left(Duration::from_secs(end)).is_zero(), "it gave up before second {end}");
            patience.end_wait(Duration::from_secs(end), bytes);
        }
        patience.left(Duration::MAX).as_secs()
    }

    #[test]
    fn waits_add_up_and_the_time_between_them_does_not_count() {
        assert_eq!(left_after([(0, 4, 100), (60, 63, 100)]), 13);
    }

    #[test]
    fn an_answer_without_rows_is_no_progress() {
        assert_eq!(left_after([(0, 19, 0)]), 1);
    }

    #[test]
    fn waits_at_the_same_time_count_once() {
        let mut patience = Patience::new();
        (0..5).for_each(|second| patience.begin_wait(Duration::from_secs(second)));
        assert_eq!(patience.left(Duration::from_secs(19)), Duration::from_secs(1));
    }

    #[test]
    fn a_statement_that_makes_progress_goes_on_for_hours() {
        assert_eq!(left_after((0..1000).map(|read| (read * 19, read * 19 + 19, 2 << 20))), 20);
        assert_eq!(left_after((0..1000).map(|read| (read * 9, read * 9 + 9, 1))), 10);
    }
}
