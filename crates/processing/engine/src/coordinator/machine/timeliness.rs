//! Whether a generation is worth replacing with one that does without a slow machine, or has more workers.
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
/// A job whose lag has not fallen in this time does not catch up with the workers that it has.
const PATIENCE: Duration = Duration::from_secs(10);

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
    /// What the latest commit has left, and whether that was clearly less than the one before.
    lag: Duration,
    is_falling: bool,
    /// While commits are late.
    delay: Option<Delay>,
}

#[derive(Debug)]
struct Delay {
    /// When the lag was last compared, and what it was.
    compared: (Moment, Duration),
    /// Whether it had then not fallen since the time before.
    is_stuck: bool,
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
            lag: zero,
            is_falling: false,
            delay: None,
        }
    }

    /// Notes a commit that leaves input as old as `lag`.
    pub fn note_commit(&mut self, now: Moment, lag: Duration, interval: Duration) {
        if self.committed_at.replace(now).is_none() {
            self.cost = HIGHEST_COST.min(2 * (now - self.started_at));
        }
        // Up to a whole interval, more frequent barriers keep output within two. Only a cheap move is better than that.
        let harmless = (self.cost / 2).clamp(interval / 2, interval).min(LONGEST_HARMLESS_LAG);
        let late_by = lag.saturating_sub(harmless);
        let is_catching_up = self.catching_up_from.is_some_and(|peak| self.is_young(now) || lag <= peak);
        self.catching_up_from = self.catching_up_from.filter(|_| !late_by.is_zero()).map(|peak| peak.max(lag));
        self.lateness = if late_by.is_zero() || is_catching_up { Duration::ZERO } else { self.lateness + late_by };
        self.is_falling = has_fallen(std::mem::replace(&mut self.lag, lag), lag);
        self.delay = match self.delay.take() {
            _ if late_by.is_zero() => None,
            Some(delay) if now - delay.compared.0 < PATIENCE => Some(delay),
            before => {
                let is_stuck = before.is_some_and(|it| !has_fallen(it.compared.1, lag));
                Some(Delay { compared: (now, lag), is_stuck })
            }
        };
    }

    /// Whether staying has by now cost more lag than moving would, and the lag does not fall by itself.
    pub fn is_at_risk(&self) -> bool {
        self.lateness > self.cost && !self.is_falling
    }

    /// Whether to start a generation in which this `share` of the workers would be new.
    ///
    /// Its cost would come on top of any lag. So a job that is late takes them only if it does not catch up without them,
    /// or if their share of the backlog is worth more.
    pub fn may_grow_by(&self, share: f64) -> bool {
        self.delay.as_ref().is_none_or(|delay| delay.is_stuck || self.lag.mul_f64(share) >= self.cost)
    }

    /// Whether the generation's own start explains that it is late.
    pub fn is_starting(&self, now: Moment) -> bool {
        self.catching_up_from.is_some() && self.is_young(now)
    }

    /// When the next commit is no longer worth waiting for. The recovery would take a while to its first, too.
    pub fn commit_due(&self, interval: Duration) -> Moment {
        let allowance = if self.catching_up_from.is_some() { self.cost } else { self.cost / 2 };
        self.committed_at.unwrap_or(self.started_at) + longest_commit_gap(interval) + allowance
    }

    fn is_young(&self, now: Moment) -> bool {
        now - self.started_at <= GRACE * self.cost
    }
}

/// Less than a tenth may be chance.
fn has_fallen(from: Duration, to: Duration) -> bool {
    to < from - from / 10
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first second at which a generation `is_so`, if a commit at each second leaves these milliseconds.
    ///
    /// It took `start_ms` to the first of them.
    fn first(is_so: fn(&Timeliness) -> bool, start_ms: u64, lags_ms: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut timeliness = Timeliness::new(Moment::default() + Duration::from_millis(1000 - start_ms));
        let is_so = |&(second, lag_ms): &(u64, u64)| {
            let now = Moment::default() + Duration::from_secs(second);
            timeliness.note_commit(now, Duration::from_millis(lag_ms), Duration::from_secs(1));
            is_so(&timeliness)
        };
        (1..).zip(lags_ms).find(is_so).map(|(second, _)| second)
    }

    fn first_at_risk(lags_ms: impl IntoIterator<Item = u64>) -> Option<u64> {
        first(Timeliness::is_at_risk, 1000, lags_ms)
    }

    #[test]
    fn lateness_must_add_up_to_the_cost_of_a_move() {
        assert_eq!(first_at_risk([100, 2000, 2000, 100, 2000, 2000, 100]), None);
        assert_eq!(first_at_risk([100, 2000, 2000, 2000]), Some(4));
        assert_eq!(first_at_risk([100, 3500]), Some(2));
    }

    #[test]
    fn only_a_cheap_move_is_made_while_output_is_within_two_intervals() {
        let lags_ms = || [100].into_iter().chain([900; 1000]);
        assert_eq!([100, 1000].map(|start_ms| first(Timeliness::is_at_risk, start_ms, lags_ms())), [Some(2), None]);
    }

    #[test]
    fn no_move_is_made_while_the_lag_falls() {
        assert_eq!(first_at_risk([100, 2900, 2500, 2000, 1500, 900]), None);
        assert_eq!(first_at_risk([100, 2900, 2500, 2000, 2000]), Some(5));
    }

    #[test]
    fn workers_return_once_the_job_has_caught_up_or_needs_them() {
        let first_return = |lags_ms: Vec<u64>| first(|it| it.may_grow_by(0.1), 1000, lags_ms);
        assert_eq!(first_return((0..=30).rev().map(|step| step * 500).collect()), Some(29));
        assert_eq!(first_return(vec![3000; 30]), Some(11));
        assert_eq!(first_return(vec![60_000, 50_000]), Some(1));
    }

    #[test]
    fn a_generation_may_catch_up_but_not_fall_behind_for_ever() {
        let catching_up = (3..9).chain((0..40).rev().map(|step| 1 + step / 6));
        assert_eq!(first_at_risk(catching_up.map(|seconds| seconds * 1000)), None);
        assert_eq!(first_at_risk((3..40).map(|seconds| seconds * 1000)), Some(11));
    }
}
