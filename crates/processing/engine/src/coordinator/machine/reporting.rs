//! What the coordinator tells people. None of it changes a decision.

use std::time::Duration;

use weir_catalog::job::Diary;
use weir_runtime::Moment;

use super::{Coordinator, KEPT_RECOVERIES, Phase};
use crate::checkpoint::Offsets;
use crate::coordinator::loads;
use crate::protocol::WorkerIndex;
use crate::report::{JobReport, Part};

impl Coordinator {
    /// How the job that consists of `parts` is doing.
    pub fn report(&self, now: Moment, parts: &[Part]) -> JobReport {
        let lag = self.freshness.lag(self.wall_clock_ms(now));
        let release = self.settings.program.release;
        let report =
            JobReport { release, interval: self.interval(), lag, busy: self.busy.report(now), ..self.report.clone() };
        let Phase::Running(run) = &self.phase else { return JobReport { graph: loads::graph(parts, &[]), ..report } };
        JobReport {
            bucket_problem: run.activities.iter().find_map(|activity| activity.bucket_problem.clone()),
            workers: run.workers(parts),
            straggler: run.straggler(now),
            graph: loads::graph(parts, &run.histories),
            hot_keys: loads::hot_keys(parts, &run.histories, |index| run.name(WorkerIndex(index))),
            ..report
        }
    }

    /// The part of the report that says what has happened, and costs nothing to get.
    pub fn history(&self) -> &JobReport {
        &self.report
    }

    pub fn interval(&self) -> Duration {
        self.settings.interval
    }

    /// Takes over what earlier coordinators have written.
    pub fn recall(&mut self, Diary { covers_ms, mut recoveries }: Diary) {
        covers_ms.inspect(|&covers_ms| self.freshness.recall(covers_ms));
        recoveries.append(&mut self.report.recoveries);
        self.report.recoveries = recoveries.split_off(recoveries.len().saturating_sub(KEPT_RECOVERIES));
    }

    /// Whether workers are reading, and none waits for a partition's server.
    pub fn are_workers_answered(&self) -> bool {
        matches!(&self.phase, Phase::Running(run) if run.activities.iter().all(|it| it.headway.unanswered.is_empty()))
    }

    /// Notes where the sources ended, having been asked `at` that moment.
    pub fn mark(&mut self, at: Moment, ends: Offsets, period: Duration) {
        self.freshness.mark(self.wall_clock_ms(at), ends, period);
        if let Some(latest) = self.report.checkpoints.back_mut() {
            latest.covers_ms = self.freshness.covers_ms();
        }
    }
}
