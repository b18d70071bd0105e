//! A planned change: wait for the new workers, take a checkpoint, and begin a generation right after its commit.
//!
//! That is the same restart as after a failure. Only its moment is chosen, so that next to nothing is read twice.

use std::time::Duration;

use weir_catalog::plan::{Assignment, Enact};
use weir_runtime::{Moment, faults};

use super::{Coordinator, Effect, KEPT_RECOVERIES, Phase, push_bounded, tell_all};
use crate::coordinator::run::{Run, Step};
use crate::protocol::Order;
use crate::report::RecoveryReport;

/// How long new workers are waited for. Those that come later join after some later commit.
const GATHERING: Duration = Duration::from_secs(8);
/// How long the last checkpoint is waited for. The change may be meant to cure what holds it up.
const CLOSING: Duration = Duration::from_secs(30);
/// That wait starts anew while workers restore or are busy, up to this long. Otherwise each step of a rolling restart
/// would throw away the work that the step before it had caused, and nothing would commit until the last.
const LONGEST_CLOSING: Duration = Duration::from_secs(600);

/// What the plan asks, and has not got yet.
#[derive(Debug)]
pub(super) struct Switch {
    enact: Enact,
    reason: String,
    /// Whether the workers are still awaited, or else the checkpoint.
    is_gathering: bool,
    /// When that wait ends.
    until: Moment,
    asked_at: Moment,
}

impl Coordinator {
    pub(super) fn replan(&mut self, now: Moment, assignment: Assignment) {
        let Assignment { revision, is_pending, should_hand_over, interval, places, reason, .. } = assignment;
        self.revision = revision;
        self.roster.replan(&places);
        self.crowd = (!places.is_empty()).then(|| self.roster.expected());
        if let Some(interval) = interval {
            let before = std::mem::replace(&mut self.settings.interval, interval);
            if let Phase::Running(Run { step: Step::Open { barrier_at }, .. }) = &mut self.phase
                && interval < before
            {
                *barrier_at = (now + interval).min(*barrier_at);
            }
        }
        let enact = Enact { revision, hands_over: should_hand_over };
        let switch = Switch { enact, reason, is_gathering: true, until: now + GATHERING, asked_at: now };
        self.switch = (is_pending || should_hand_over).then_some(switch);
    }

    /// When the switch stops waiting. A durable step is always waited for.
    pub(super) fn switch_due(&self) -> Option<Moment> {
        let Phase::Running(run) = &self.phase else { return None };
        self.switch.as_ref().map(|switch| switch.until).filter(|_| !run.is_completing())
    }

    /// Whether the generation ends with its next commit.
    pub(super) fn is_about_to_switch(&self) -> bool {
        self.switch.as_ref().is_some_and(|switch| !switch.is_gathering)
    }

    /// Takes the switch as far as it can go now.
    pub(super) fn pursue_switch(&mut self, now: Moment) {
        let Some(switch) = &mut self.switch else { return };
        let Phase::Running(run) = &self.phase else { return self.enact() };
        let is_at_work = matches!(run.step, Step::Restoring { .. })
            || run.members.iter().any(|member| self.busy.contains(now, member.session));
        if is_at_work && !switch.is_gathering {
            switch.until = (now + CLOSING).min(switch.asked_at + LONGEST_CLOSING);
        }
        if switch.is_gathering {
            if now < switch.until && !self.roster.is_complete() {
                return;
            }
            (switch.is_gathering, switch.until) = (false, now + CLOSING);
            if !switch.enact.hands_over && !self.has_better_workers() {
                return self.enact();
            }
        }
        if self.switch_due().is_some_and(|due| due <= now) {
            faults::reached("switch-gives-up-on-checkpoint");
            self.restart(now, "no checkpoint could be taken before a change".to_owned(), Duration::ZERO);
            self.enact();
        } else if let Phase::Running(Run { step: Step::Open { barrier_at }, .. }) = &mut self.phase {
            *barrier_at = now;
        }
    }

    /// Ends the generation, whose last checkpoint has just been committed, unless the new workers are still awaited.
    pub(super) fn switch_after_commit(&mut self, now: Moment) {
        let Some(switch) = self.switch.as_ref().filter(|switch| !switch.is_gathering) else { return };
        faults::reached("planned-switch");
        if !switch.enact.hands_over {
            self.change(now, switch.reason.clone());
        }
        self.enact();
    }

    /// Begins a new generation, though nothing has failed.
    pub(super) fn change(&mut self, now: Moment, cause: String) {
        tracing::info!("beginning a new generation: {cause}");
        let report = RecoveryReport {
            began_at_ms: self.wall_clock_ms(now),
            cause,
            is_failure: false,
            failed_release: None,
            is_outside: false,
            is_planned: true,
            took: None,
        };
        push_bounded(&mut self.report.recoveries, report, KEPT_RECOVERIES);
        self.prepare(now, Duration::ZERO);
    }

    fn has_better_workers(&self) -> bool {
        matches!(&self.phase, Phase::Running(run) if self.roster.has_better_than(&run.members))
    }

    fn enact(&mut self) {
        if let Some(Switch { enact, reason, .. }) = self.switch.take() {
            self.enact_as(enact, &reason);
        }
    }

    pub(super) fn enact_as(&mut self, enact: Enact, reason: &str) {
        if enact.hands_over {
            tracing::info!("handing the job over to another coordinator: {reason}");
            if let Phase::Running(run) = std::mem::replace(&mut self.phase, Phase::Resigned) {
                tell_all(&mut self.effects, &run, Order::Stop(run.generation));
            }
        }
        self.effects.push_back(Effect::Enact(enact));
    }
}
