//! Whether input outruns the disks or the job, and how much time is left.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use weir_catalog::extents::InputRoom;
use weir_engine::report::{CheckpointReport, JobReport};

use crate::overview::show_duration;

/// Disks that last less than this are a problem.
const SHORT_NOTICE: Duration = Duration::from_secs(86_400);
/// The job's delay must have moved the same way in each of so many steps, of at least this long.
const STEPS: usize = 3;
const STEP_MS: i64 = 10_000;
/// A delay that changes by less than this in each second counts as steady.
const LEAST_DRIFT: f64 = 0.01;

/// Where things are heading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Outlook {
    /// By how much the log may still grow, counting one copy. At 0, producers are refused.
    pub input_room_bytes: Option<u64>,
    /// For how long that lasts, if the cluster has been growing steadily.
    pub input_room_seconds: Option<u64>,
    /// By how many seconds the job falls behind in each second, or gains if it is negative. Nothing while it is steady.
    pub lag_drift: Option<f64>,
    /// How long it will take to catch up, if it is gaining.
    pub catch_up_seconds: Option<u64>,
    /// How long its output will still be on time, if it is falling behind.
    pub on_time_seconds: Option<u64>,
}

impl Outlook {
    pub(super) fn new(room: Option<InputRoom>, job: Option<&JobReport>) -> Outlook {
        let mut outlook = Outlook {
            input_room_bytes: room.map(|room| room.bytes),
            input_room_seconds: room.and_then(|room| room.lasts).map(|time| time.as_secs()),
            ..Outlook::default()
        };
        if let Some(job) = job
            && let Some((behind, drift)) = drift_of(&job.checkpoints)
        {
            let slack = (2 * job.interval).saturating_sub(job.lag.peak.max(job.lag.now)).as_secs_f64();
            outlook.lag_drift = Some(drift);
            outlook.catch_up_seconds = (drift < 0.0).then(|| (behind / -drift).round() as u64);
            outlook.on_time_seconds = (drift > 0.0).then(|| (slack / drift).round() as u64);
        }
        outlook
    }

    pub(crate) fn refuses_input(&self) -> bool {
        self.input_room_bytes == Some(0)
    }

    /// A clause on disks that will soon have no room for input.
    pub(crate) fn of_disks(&self) -> Option<String> {
        let left = Some(Duration::from_secs(self.input_room_seconds?.max(1))).filter(|left| *left < SHORT_NOTICE)?;
        Some(format!("input is filling the disks, which have room for about {} more", show_duration(left)))
    }

    /// A clause on a job that is falling behind.
    pub(crate) fn of_falling_behind(&self) -> Option<String> {
        let (left, drift) = (Duration::from_secs(self.on_time_seconds?), self.lag_drift?);
        let clause = format!("input outruns the job, which falls behind by {:.0} s a minute", (60.0 * drift).ceil());
        Some(if left.is_zero() {
            clause
        } else {
            format!("{clause} and will be late in about {}", show_duration(left))
        })
    }

    /// A clause on a job that is catching up.
    pub(crate) fn of_catching_up(&self) -> Option<String> {
        let left = Duration::from_secs(self.catch_up_seconds.filter(|&seconds| seconds > 0)?);
        Some(format!("the job will have caught up in about {}", show_duration(left)))
    }

    pub(super) fn problems(&self) -> impl Iterator<Item = String> {
        let disks = match self.refuses_input() {
            true => Some("Producers are refused, since the rest of the disks is kept for the job.".to_owned()),
            false => self.of_disks().map(|clause| format!("The {clause}. Producers are slowed, and then refused.")),
        };
        disks.into_iter().chain(self.of_falling_behind().map(|clause| format!("The {clause}.")))
    }
}

/// For how many seconds input had waited at the latest barrier, and by how much that grows in a second.
fn drift_of(checkpoints: &VecDeque<CheckpointReport>) -> Option<(f64, f64)> {
    let injected_ms = |it: &CheckpointReport| it.committed_at_ms - it.total.as_millis() as i64;
    let behind_ms = |it: &CheckpointReport| (injected_ms(it) - it.covers_ms) as f64;
    let before =
        |later: &&CheckpointReport| checkpoints.iter().rfind(|it| injected_ms(later) - injected_ms(it) >= STEP_MS);
    let points = Vec::from_iter(std::iter::successors(checkpoints.back(), before).take(STEPS + 1));
    let drift =
        |later, earlier| (behind_ms(later) - behind_ms(earlier)) / (injected_ms(later) - injected_ms(earlier)) as f64;
    let overall = drift(*points.first()?, *points.get(STEPS)?);
    let is_steady = points.windows(2).all(|pair| drift(pair[0], pair[1]) * overall.signum() >= LEAST_DRIFT);
    is_steady.then(|| (behind_ms(points[0]) / 1000.0, overall))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checkpoints are 10 s apart, and at each barrier the input had waited for so many seconds.
    fn outlook(delays: &[i64]) -> Outlook {
        let checkpoint = |(number, delay): (i64, &i64)| CheckpointReport {
            committed_at_ms: number * 10_000 + 500,
            covers_ms: number * 10_000 - delay * 1000,
            total: Duration::from_millis(500),
            ..CheckpointReport::default()
        };
        let checkpoints = (0..).zip(delays).map(checkpoint).collect();
        let mut job = JobReport { checkpoints, interval: Duration::from_secs(10), ..JobReport::default() };
        job.lag.peak = Duration::from_secs(10 + *delays.last().unwrap() as u64);
        Outlook::new(None, Some(&job))
    }

    #[test]
    fn a_job_that_falls_behind_is_named_before_it_is_late() {
        let expected = "The input outruns the job, which falls behind by 6 s a minute and will be late in about 70 s.";
        assert_eq!(Vec::from_iter(outlook(&[0, 0, 1, 2, 3]).problems()), [expected]);
        let late = outlook(&[20, 25, 30, 35]).of_falling_behind();
        assert_eq!(late.unwrap(), "input outruns the job, which falls behind by 30 s a minute");
    }

    #[test]
    fn a_job_that_gains_is_told_how_long_it_needs() {
        let outlook = outlook(&[1260, 1240, 1220, 1200]);
        assert_eq!(outlook.of_catching_up().unwrap(), "the job will have caught up in about 10 min");
        assert_eq!(outlook.problems().count(), 0);
    }

    #[test]
    fn a_hiccup_is_no_trend() {
        for delays in [&[0, 0, 0, 0][..], &[0, 0, 0, 8], &[0, 3, 6, 0], &[0, 1, 2]] {
            assert_eq!(outlook(delays), Outlook::default());
        }
    }
}
