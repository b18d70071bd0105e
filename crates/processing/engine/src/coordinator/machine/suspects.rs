//! Leaving a machine that has a verdict against it.
//!
//! One that is silent or cut off will let no commit through, so the job recovers at once. One that is only slow is left
//! just after a commit, as a planned change, and only if lag is at risk. If that commit is overdue, the job recovers.
//! But while the bucket cannot be read, late commits are better than a recovery, which would have to wait for it.

use std::collections::BTreeSet;

use weir_catalog::plan::Enact;
use weir_runtime::{Moment, faults};

use super::{Coordinator, Fault, Phase, Setback};
use crate::coordinator::roster::Member;

/// The machines that are only slow.
#[derive(Debug, Default)]
pub(in crate::coordinator) struct Slow {
    pub machines: BTreeSet<String>,
    /// Whether this coordinator's is one of them, and a fit coordinator could take over.
    pub has_own: bool,
}

impl Coordinator {
    /// Ends a generation that runs on a suspect, unless its next commit is worth waiting for.
    pub(super) fn leave_suspects(&mut self, now: Moment) {
        let may_wait = self.commit_due().is_some_and(|due| now < due || self.lacks_bucket);
        let is_borne = |member: &&Member| may_wait && self.slow.machines.contains(&member.node.machine);
        let Some(Member { node, .. }) = self.needless_suspects().find(|member| !is_borne(member)) else { return };
        faults::reached("job-leaves-a-suspect");
        let cause = format!("lost {node}: its machine is silent or slow");
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }

    /// When a generation that runs on a slow machine is given up, unless it commits first.
    pub(super) fn suspects_due(&self) -> Option<Moment> {
        let is_slow = |member: &Member| self.slow.machines.contains(&member.node.machine);
        let can_leave = !self.lacks_bucket && !self.slow.machines.is_empty();
        self.commit_due().filter(|_| can_leave && self.needless_suspects().any(is_slow))
    }

    fn commit_due(&self) -> Option<Moment> {
        let Phase::Running(run) = &self.phase else { return None };
        run.failure.is_none().then(|| self.timeliness.commit_due(self.settings.interval))
    }

    /// Begins a new generation if there are better workers for it. Just after a commit, it has least to do twice.
    pub(super) fn move_after_commit(&mut self, now: Moment) {
        let (Phase::Running(run), false) = (&self.phase, self.lacks_bucket) else { return };
        let slow = self.needless_suspects().next().map(|member| member.node.machine.clone());
        let is_at_risk = self.timeliness.is_at_risk();
        if is_at_risk && self.slow.has_own {
            faults::reached("slow-coordinator-hands-over");
            self.enact_as(Enact { revision: self.revision, hands_over: true }, "its machine is slow");
        } else if let Some(machine) = slow.as_ref().filter(|_| is_at_risk) {
            faults::reached("job-moves-off-a-slow-machine");
            self.change(now, format!("{machine} is slow"));
        } else if self.roster.has_gathered(now) && self.roster.has_better_than(&run.members) {
            let choice = self.roster.choice();
            let newcomers = choice.iter().filter(|member| run.place_of(member.session).is_none()).count();
            if (slow.is_none() || newcomers > 0) && self.timeliness.may_grow_by(newcomers as f64 / choice.len() as f64)
            {
                self.change(now, "more workers are available".to_owned());
            }
        }
    }

    /// Whether shorter waits than usual should count against a machine. A generation's start makes any job fall behind.
    pub fn is_in_a_hurry(&self, now: Moment) -> bool {
        self.freshness.is_falling_behind() && !self.timeliness.is_starting(now)
    }

    fn needless_suspects(&self) -> impl Iterator<Item = &Member> {
        self.roster.needless_suspects(if let Phase::Running(run) = &self.phase { &run.members } else { &[] })
    }
}
