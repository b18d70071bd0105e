//! When barriers are injected, and the order in which checkpoints are completed.
//!
//! A checkpoint has two halves. The workers align, take snapshots and pre-commit. Then the coordinator decides and
//! commits. The first half of one checkpoint may overlap the second half of the one before. No checkpoint is decided
//! until the one before is committed, so a recovery has only the latest to finish.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use weir_catalog::job::Epoch;
use weir_runtime::Moment;

use super::timeliness::lag_to_judge;
use super::{Coordinator, Effect, Phase, push_bounded, tell_all};
use crate::coordinator::brokers::{Brokers, Server};
use crate::coordinator::freshness::Freshness;
use crate::coordinator::roster::machines;
use crate::coordinator::run::{Prepared, Run, Step};
use crate::protocol::Order;
use crate::report::CheckpointReport;

const KEPT_CHECKPOINTS: usize = 1024;
/// The next checkpoint is expected to be as slow as the slowest of so many before it.
const TELLING_CHECKPOINTS: usize = 16;
/// Users also count a producer's linger and a reader's poll as lag, which the coordinator cannot see.
const CLIENTS_DELAY: Duration = Duration::from_millis(100);
/// A checkpoint that takes longer to complete is in trouble, such as full disks, which another snapshot would add to.
const LONGEST_OVERLAP: Duration = Duration::from_secs(1);

/// The time from one barrier to the next: the interval, or less if output would otherwise lag by over two intervals.
///
/// A record waits for up to one period, and then for its checkpoint. If checkpoints take up to 160 ms at an interval of
/// 250 ms, this allows 200 ms for them and 100 for the clients, which leaves 200. It never more than doubles their number.
pub(super) fn barrier_period(interval: Duration, checkpoints: &VecDeque<CheckpointReport>) -> Duration {
    // How old the oldest unread input was at a commit. If that is over two intervals, no period would have helped.
    let delay = |it: &CheckpointReport| Duration::from_millis(it.committed_at_ms.abs_diff(it.covers_ms));
    let recent = checkpoints.iter().rev().take(TELLING_CHECKPOINTS).take_while(|it| delay(it) < 2 * interval);
    let slowest = recent.clone().map(|it| it.total).max().unwrap_or_default();
    // What had waited before the barrier is only an estimate, and may be off by half an interval. So the median counts.
    let mut waits = Vec::from_iter(recent.map(|it| delay(it).saturating_sub(it.total)));
    waits.sort_unstable();
    let usual_wait = waits.get(waits.len() / 2).copied().unwrap_or_default();
    let reserve = slowest * 5 / 4 + usual_wait + CLIENTS_DELAY.min(interval * 2 / 5);
    (2 * interval).saturating_sub(reserve).clamp(interval / 2, interval)
}

impl Coordinator {
    /// The epochs whose records the workers have read, up to the one that takes records now. `None` unless they run.
    pub fn uncommitted_epochs(&self) -> Option<RangeInclusive<Epoch>> {
        let Phase::Running(run) = &self.phase else { return None };
        let open = match run.step {
            Step::Restoring { .. } => return None,
            Step::Open { .. } => run.epoch,
            Step::Collecting(_) => run.epoch.next(),
        };
        Some(self.report.committed.next()..=open)
    }

    pub(super) fn may_inject(&self, run: &Run, at: Moment) -> bool {
        let overlaps = self.can_overlap && run.failure.is_none() && !self.is_about_to_switch();
        let is_young = |completing: &Prepared| at <= completing.prepared_at + LONGEST_OVERLAP;
        run.prepared.len() <= usize::from(overlaps) && run.prepared.iter().all(is_young)
    }

    /// Starts to complete the oldest checkpoint that is prepared, unless that is under way.
    pub(super) fn complete_next(&mut self) {
        if let Phase::Running(run) = &mut self.phase
            && let Some(manifest) = run.prepared.front_mut().and_then(|oldest| oldest.manifest.take())
        {
            self.freshness.completing = manifest.offsets.clone();
            self.effects.push_back(Effect::Complete(run.generation, manifest));
        }
    }

    pub(super) fn handle_committed(&mut self, now: Moment, decision: Duration, commit: Duration) {
        let committed_at_ms = self.wall_clock_ms(now);
        let Phase::Running(run) = &mut self.phase else { panic!("committed while not running") };
        let Prepared { injected_at, report, counts, latest_counts, watermark_ms, .. } =
            run.prepared.pop_front().expect("only a checkpoint that is prepared is committed");
        let (epoch, total) = (report.epoch, now - injected_at);
        self.freshness.commit(committed_at_ms, committed_at_ms - total.as_millis() as i64);
        let covers_ms = self.freshness.covers_ms();
        let report = CheckpointReport { committed_at_ms, covers_ms, decision, commit, total, ..report };
        (self.report.counts, self.report.latest_counts, self.report.watermark_ms) =
            (counts, latest_counts, watermark_ms);
        let [took_ms, lag_ms] = [total, self.freshness.lag(committed_at_ms).peak].map(|time| time.as_millis() as u64);
        tracing::info!(generation = run.generation.0, epoch = epoch.0, took_ms, lag_ms, "an epoch is committed");
        let [decision_us, commit_us, total_us] = [decision, commit, total].map(|time| time.as_micros() as u64);
        tracing::debug!(target: "phases", epoch = epoch.0, decision_us, commit_us, total_us, "a checkpoint is over");
        trace_oldest_unread(&self.freshness, &self.stalls.brokers, run, epoch, committed_at_ms);
        push_bounded(&mut self.report.checkpoints, report, KEPT_CHECKPOINTS);
        (self.report.committed, self.report.problem) = (epoch, None);
        self.failures = 0;
        let lag = lag_to_judge(self.freshness.lag(committed_at_ms).now, total, self.settings.interval);
        self.timeliness.note_commit(now, lag, self.settings.interval);

        let at_work = machines(&run.members);
        tell_all(&mut self.effects, run, Order::Completed(run.generation, epoch));
        if let Some(setback) = run.failure.take() {
            self.retreat(now, setback);
        } else if self.switch.is_some() {
            self.switch_after_commit(now);
        } else {
            self.move_after_commit(now);
        }
        self.complete_next();
        self.stalls.note_commit(total);
        self.settle_blame(now, &at_work);
    }
}

/// Says which partition sets the lag after the commit of `epoch`.
fn trace_oldest_unread(freshness: &Freshness, brokers: &Brokers, run: &Run, epoch: Epoch, now_ms: i64) {
    if tracing::enabled!(target: "phases", tracing::Level::DEBUG)
        && let Some((arrived_ms, source, partition)) = freshness.oldest_unread()
    {
        let (worker, of_partitions) = run.reader_of(source, partition).unzip();
        let broker =
            if let Server::Broker(machine) = brokers.server_of(source, partition) { Some(machine) } else { None };
        let (epoch, age_ms) = (epoch.0, now_ms - arrived_ms);
        tracing::debug!(target: "phases", epoch, age_ms, source, partition, worker, of_partitions, broker, "the oldest unread record");
    }
}
