//! Ending a generation, and how long to pause before the next.

use std::time::Duration;

use weir_health::timeouts::SETTLING;
use weir_runtime::Moment;

use super::{Coordinator, Effect, Fault, KEPT_RECOVERIES, Phase, Setback, push_bounded, tell_all};
use crate::protocol::Order;
use crate::report::{RecoveryReport, abridged};

/// The pause before the next generation doubles with each one that fails.
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

impl Coordinator {
    pub(super) fn fail(&mut self, now: Moment, setback: Setback) {
        match &mut self.phase {
            Phase::Running(run) if run.is_completing() => _ = run.failure.get_or_insert(setback),
            _ => self.retreat(now, setback),
        }
    }

    pub(super) fn retreat(&mut self, now: Moment, setback: Setback) {
        self.failures = self.failures.saturating_add(1);
        let is_persistent = setback.fault == Fault::Job || setback.fault == Fault::OutsideSystem && self.failures > 1;
        let first = if is_persistent { 10 * SHORTEST_PAUSE } else { SHORTEST_PAUSE };
        let pause = (first * (1 << (self.failures - 1).min(10))).min(LONGEST_PAUSE);
        // By then the roster has heard of a quarantine.
        let is_news = self.blame.blamed.values().any(|at| *at == now);
        let pause = if is_news { pause.max(SETTLING) } else { pause };
        let cause = abridged(setback.cause);
        self.report.problem = Some(cause.clone());
        self.restart(now, cause, pause);
        self.note_failure(setback.fault);
    }

    /// Puts the latest restart down to a failure.
    pub(super) fn note_failure(&mut self, fault: Fault) {
        let recovery = self.report.recoveries.back_mut().expect("a restart is noted");
        (recovery.is_failure, recovery.is_outside) = (true, fault == Fault::OutsideSystem);
        recovery.failed_release = (fault == Fault::Job).then_some(self.settings.program.release);
    }

    pub(super) fn restart(&mut self, now: Moment, cause: String, pause: Duration) {
        // A new coordinator knows neither yet.
        let generation = Some(self.report.generation.0).filter(|&generation| generation > 0);
        let epoch = generation.map(|_| self.report.committed.0);
        tracing::warn!(generation, epoch, "going back to the latest checkpoint: {cause}");
        let recovery = RecoveryReport {
            began_at_ms: self.wall_clock_ms(now),
            cause,
            is_failure: false,
            failed_release: None,
            is_outside: false,
            is_planned: false,
            took: None,
        };
        push_bounded(&mut self.report.recoveries, recovery, KEPT_RECOVERIES);
        self.prepare(now, pause);
    }

    pub(super) fn prepare(&mut self, now: Moment, pause: Duration) {
        let preparing = Phase::Preparing { recovered: None, not_before: now + pause };
        match std::mem::replace(&mut self.phase, preparing) {
            Phase::Running(run) => {
                tell_all(&mut self.effects, &run, Order::Stop(run.generation));
                self.effects.push_back(Effect::Recover { after: Duration::ZERO });
            }
            Phase::Preparing { .. } | Phase::Resigned => self.effects.push_back(Effect::Recover { after: pause }),
        }
    }

    pub(super) fn note_running(&mut self, now: Moment) {
        let now_ms = self.wall_clock_ms(now);
        if let Some(recovery) = self.report.recoveries.back_mut() {
            recovery.took = Some(Duration::from_millis(now_ms.abs_diff(recovery.began_at_ms)));
        }
    }
}
