//! Errors that keep coming from one machine: its own fault, or the job's?
//!
//! Only a try without its workers can tell. That harms no other role, so it is no matter if the job was at fault.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::health::LeaveOut;
use weir_health::timeouts::STALL;
use weir_runtime::{Moment, faults};

use super::{Coordinator, Effect, Phase};

const MOST_STRIKES: usize = 3;
/// A cure was chance if the job then commits so often with the same machines.
const REDEEMING_COMMITS: usize = 10;

#[derive(Debug, Default)]
pub(super) struct Strikes {
    /// How many generations each machine has ended with an error, since the last commit.
    counts: BTreeMap<String, usize>,
    /// Those without which the last such try committed.
    last_cure: BTreeSet<String>,
    /// In how many commits they have all taken part since.
    commits_since: usize,
}

impl Strikes {
    /// Whether the job is being tried without the workers of `machine`.
    pub fn is_out(&self, machine: &str) -> bool {
        self.counts.get(machine).is_some_and(|count| *count >= MOST_STRIKES)
    }

    fn out(&self) -> BTreeSet<String> {
        self.counts.keys().filter(|machine| self.is_out(machine)).cloned().collect()
    }
}

impl Coordinator {
    /// An error that comes after a checkpoint has `waited` long is not given two more tries. Those would take most of the
    /// minute in which commits must resume.
    pub(super) fn strike(&mut self, now: Moment, machine: String, waited: Duration) {
        *self.strikes.counts.entry(machine).or_default() += if waited >= STALL / 2 { MOST_STRIKES } else { 1 };
        let machines = BTreeSet::from_iter(self.roster.members().map(|member| &member.node.machine));
        if self.strikes.out().len() > machines.len() / 2 {
            self.strikes.counts.clear();
        }
        self.update_suspects(now);
    }

    /// After a commit. The first cure may be chance, as when a sink is mended meanwhile. The second is not,
    /// unless those machines have worked well in between.
    pub(super) fn settle_strikes(&mut self, now: Moment) {
        let cure = self.strikes.out();
        self.strikes.counts.clear();
        if cure.is_empty() {
            if let Phase::Running(run) = &self.phase
                && self.strikes.last_cure.iter().all(|it| run.members.iter().any(|member| member.node.machine == *it))
            {
                self.strikes.commits_since += 1;
            }
            return;
        }
        faults::reached("job-commits-without-a-failing-machine");
        let machines = &cure & &self.strikes.last_cure;
        if !machines.is_empty() && self.strikes.commits_since < REDEEMING_COMMITS {
            tracing::warn!("going on without {machines:?}, with which the job fails");
            self.effects.push_back(Effect::LeaveOut(LeaveOut { machines, ..LeaveOut::default() }));
        }
        (self.strikes.last_cure, self.strikes.commits_since) = (cure, 0);
        self.update_suspects(now);
    }
}
