//! Whether a generation is late enough to be worth replacing with one that does without a slow machine.
//!
//! Any new generation must load its state again, and so is late for a while. That work also makes sound machines look slow.

use std::time::Duration;

use weir_catalog::health::longest_commit_gap;
use weir_runtime::Moment;

use crate::coordinator::diary::mark_period;

/// However long the interval is, a commit is late if it leaves older input than this.
const LONGEST_HARMLESS_LAG: Duration = Duration::from_secs(2);
/// A new generation is taken to add no more lag than this.
const HIGHEST_COST: Duration = Duration::from_secs(3);
/// Its lag may grow for so many times as long as that.
const GRACE: u32 = 5;

/// The lag to hold against a commit whose `checkpoint` took so long. At long intervals, the error of the `estimate` alone
/// could make it late, so only what is certain counts.
pub(super) fn lag_to_judge(estimate: Duration, checkpoint: Duration, interval: Duration) -> Duration {
    let error = mark_period(interval);
    if error > LONGEST_HARMLESS_LAG { estimate.saturating_sub(error).max(checkpoint) } else { estimate }
}

#[derive(Debug)]
pub(super) struct Timeliness {
    started_at: Moment,
    committed_at: Option<Moment>,
    /// The lag that another generation would add: twice the time that this one took to its first commit.
    cost: Duration,
    /// The most lag that a commit has left. `None` once one has been on time.
    catching_up_from: Option<Duration>,
    /// By how much the latest commits were late, added up.
    lateness: Duration,
}

impl Timeliness {
    /// For a generation that starts `now`.
    pub fn new(now: Moment) -> Timeliness {
        let zero = Duration::ZERO;
        Timeliness {
            started_at: now,
            committed_at: None,
            cost: HIGHEST_COST,
            catching_up_from: Some(zero),
            lateness: zero,
        }
    }

    /// Notes a commit that leaves input as old as `lag`.
    pub fn note_commit(&mut self, now: Moment, lag: Duration, interval: Duration) {
        if self.committed_at.replace(now).is_none() {
            self.cost = HIGHEST_COST.min(2 * (now - self.started_at));
        }
        let late_by = lag.saturating_sub(LONGEST_HARMLESS_LAG.min(interval / 2));
        let is_young = now - self.started_at <= GRACE * self.cost;
        let is_catching_up = self.catching_up_from.is_some_and(|peak| is_young || lag <= peak);
        self.catching_up_from = self.catching_up_from.filter(|_| !late_by.is_zero()).map(|peak| peak.max(lag));
        self.lateness = if late_by.is_zero() || is_catching_up { Duration::ZERO } else { self.lateness + late_by };
    }

    /// Whether staying has by now cost more lag than moving would.
    pub fn is_at_risk(&self) -> bool {
        self.lateness > self.cost
    }

    /// When the next commit is no longer worth waiting for.
    pub fn commit_due(&self, interval: Duration) -> Moment {
        let allowance = self.catching_up_from.map_or(Duration::ZERO, |_| self.cost);
        self.committed_at.unwrap_or(self.started_at) + longest_commit_gap(interval) + allowance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which lag is first at risk, if a commit at each second leaves these milliseconds.
    fn first_at_risk(lags_ms: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut timeliness = Timeliness::new(Moment::default());
        let is_at_risk = |&(second, lag_ms): &(u64, u64)| {
            let now = Moment::default() + Duration::from_secs(second);
            timeliness.note_commit(now, Duration::from_millis(lag_ms), Duration::from_secs(1));
            timeliness.is_at_risk()
        };
        (1..).zip(lags_ms).find(is_at_risk).map(|(second, _)| second)
    }

    #[test]
    fn lateness_must_add_up_to_the_cost_of_a_move() {
        assert_eq!(first_at_risk([100, 1500, 1500, 100, 1500, 1500, 100]), None);
        assert_eq!(first_at_risk([100, 1500, 1500, 1500]), Some(4));
        assert_eq!(first_at_risk([100, 3000]), Some(2));
    }

    #[test]
    fn a_generation_may_catch_up_but_not_fall_behind_for_ever() {
        let catching_up = (3..9).chain((0..40).rev().map(|step| 1 + step / 6));
        assert_eq!(first_at_risk(catching_up.map(|seconds| seconds * 1000)), None);
        assert_eq!(first_at_risk((3..40).map(|seconds| seconds * 1000)), Some(11));
    }
}
