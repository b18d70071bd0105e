//! A worker that is slow while nothing speaks against its machine. Only a try without it can tell whose fault that is.
//!
//! If the slowness then turns up on another machine, it lies in the job's code or in a host that all share.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_health::timeouts::PROBATION_AFTER_STALL;
use weir_runtime::Moment;

/// How long each try without the same machines lasts. The first leaves the slowness time to show elsewhere.
const TRIES: &[Duration] = PROBATION_AFTER_STALL.split_at(1).1;
/// For how long after it was last seen slowness that follows the job accuses nobody, and a try is remembered.
const MEMORY: Duration = TRIES[TRIES.len() - 1];

#[derive(Debug, Default)]
pub(super) struct Sidelining {
    /// The machines of the latest try, when that ends, and how many came just before it.
    machines: BTreeSet<String>,
    until: Moment,
    repeats: usize,
    excused_until: Moment,
}

impl Sidelining {
    /// The machines whose workers the job does without for now.
    pub fn machines(&self, now: Moment) -> impl Iterator<Item = &String> {
        self.machines.iter().filter(move |_| now < self.until)
    }

    /// Notes that a worker is slow just now, and says whether that is known to follow the job.
    pub fn excuses(&mut self, now: Moment) -> bool {
        let is_excused = now < self.excused_until;
        if is_excused {
            self.excused_until = now + MEMORY;
        }
        is_excused
    }

    /// The workers of `slow` have held the job back for too long. Says whether to try without them.
    pub fn should_try_without(&mut self, now: Moment, slow: BTreeSet<String>) -> bool {
        if now < self.until {
            *self = Sidelining { excused_until: now + MEMORY, ..Sidelining::default() };
            return false;
        }
        let is_relapse = now < self.until + MEMORY && !slow.is_disjoint(&self.machines);
        self.repeats = if is_relapse { (self.repeats + 1).min(TRIES.len() - 1) } else { 0 };
        (self.machines, self.until) = (slow, now + TRIES[self.repeats]);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Moment {
        Moment::default() + Duration::from_secs(second)
    }

    #[test]
    fn a_machine_that_is_slow_at_each_return_stays_out_for_longer() {
        let mut sidelining = Sidelining::default();
        for (from, until) in [(0, 50), (70, 190), (210, 450), (470, 710), (2000, 2050)] {
            assert!(sidelining.should_try_without(at(from), ["m1".to_owned()].into()));
            assert_eq!([until - 1, until].map(|second| sidelining.machines(at(second)).count()), [1, 0]);
        }
    }

    #[test]
    fn slowness_that_has_followed_the_job_is_excused_for_as_long_as_it_lasts() {
        let mut sidelining = Sidelining::default();
        assert!(sidelining.should_try_without(at(0), ["m1".to_owned()].into()) && !sidelining.excuses(at(10)));
        assert!(!sidelining.should_try_without(at(20), ["m2".to_owned()].into()));
        assert_eq!(sidelining.machines(at(20)).count(), 0);
        assert_eq!([200, 400, 600, 900].map(|second| sidelining.excuses(at(second))), [true, true, true, false]);
    }
}
