//! How each added job is doing. None of it is among the cluster's problems.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use serde::{Deserialize, Serialize};
use weir_catalog::jobs::{JobId, JobUsage, ListedJob, Phase};
use weir_engine::report::{JobReport, Stoppage, inspect};
use weir_runtime::Host;

use super::{PROBE_PATIENCE, printable};
use crate::overview::{PROMISED_INTERVALS, show_duration};
use crate::{Config, advice};

const MORE_PORTS: &str = "Add a machine, or give another job fewer workers";

/// All that is said of a job that is well.
pub(crate) const ON_TIME: &str = "It is on time.";

/// A job beside the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStatus {
    /// Its name, and the schema of its tables.
    pub name: String,
    /// No other job has had this, or will.
    pub id: JobId,
    /// How it is, in a word.
    pub state: JobState,
    /// The same in a sentence or two.
    pub sentence: String,
    /// Whether one of its views has no answer yet, since it still reads the past.
    #[serde(default)]
    pub is_catching_up: bool,
    /// The path from which its program was deployed.
    pub program: String,
    /// The newest that it has committed, or 0.
    pub epoch: u64,
    /// How far its output is behind its input. Unknown before its first commit.
    pub lag_seconds: Option<f64>,
    /// The machine of its coordinator, if one leads.
    pub leader: Option<String>,
    /// How many savepoints it has.
    pub savepoints: usize,
    /// What counts against `disk_mib`.
    pub usage: JobUsage,
    /// How many workers it runs on.
    pub workers: u16,
    /// The time between its checkpoints.
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    /// Its budget of memory, for each worker.
    pub worker_memory_mib: u64,
    /// Its budget of disk.
    pub disk_mib: u64,
    /// What each worker may read of each topic in a second.
    pub read_mib: u64,
    /// The machines that it is to run on, unless any will do.
    pub machines: BTreeSet<String>,
}

/// How an added job is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    /// It commits.
    Running,
    /// It should commit and does not, or one of its views fails.
    Failing,
    /// It has outgrown its budget, or the room on the disks.
    Stopped,
    /// It is about to be deleted.
    Removing,
}

impl JobStatus {
    /// Whether it commits, and all of its views have answers.
    pub fn is_running(&self) -> bool {
        self.state == JobState::Running && !self.is_catching_up
    }

    /// Asks each job's coordinator, and sums its answer up at `now_ms`.
    pub(crate) async fn gather(host: &Host, config: &Config, jobs: Vec<ListedJob>, now_ms: i64) -> Vec<JobStatus> {
        let describe = async |job: ListedJob| {
            let address = job.coordinator.as_ref().and_then(|session| session.address.clone());
            let report = address.map(|address| inspect(host, config.realm(), address, PROBE_PATIENCE));
            JobStatus::new(job, OptionFuture::from(report).await.flatten(), now_ms)
        };
        join_all(jobs.into_iter().map(describe)).await
    }

    fn new(job: ListedJob, report: Option<JobReport>, now_ms: i64) -> JobStatus {
        let age = |covers_ms: i64| Duration::from_millis(now_ms.saturating_sub(covers_ms).max(0) as u64);
        let lag = report.as_ref().map(|report| report.lag.now).or(job.covers_ms.map(age));
        let (state, sentence) = judge(&job, report.as_ref(), lag);
        let (sentence, settings) = (advice::for_job(&sentence, &job.planned.name), job.planned.settings);
        let stopped_views = report.map(|report| report.stopped_views).unwrap_or_default();
        JobStatus {
            name: job.planned.name,
            id: job.id,
            state,
            sentence,
            is_catching_up: stopped_views.iter().any(|view| matches!(view.cause, Stoppage::CatchingUp)),
            program: job.path,
            epoch: job.epoch.0,
            lag_seconds: lag.map(|lag| lag.as_secs_f64()),
            leader: job.coordinator.map(|session| session.node.machine),
            savepoints: job.savepoints,
            usage: job.usage,
            workers: settings.workers,
            interval: settings.interval,
            worker_memory_mib: settings.worker_memory_bytes >> 20,
            disk_mib: settings.disk_bytes >> 20,
            read_mib: settings.read_rate >> 20,
            machines: settings.machines,
        }
    }
}

fn judge(job: &ListedJob, report: Option<&JobReport>, lag: Option<Duration>) -> (JobState, String) {
    let name = &job.planned.name;
    let (placed, wanted) = (job.planned.placed_workers(), job.planned.settings.workers);
    let problem = match report {
        _ if placed == 0 => Some(format!("its machines have no free ports for it. {MORE_PORTS}")),
        Some(report) => report.problem.as_deref().map(printable),
        None => Some(format!("no coordinator leads it. If this lasts, see logs/job.{name}.coordinator.log")),
    };
    match (&job.planned.phase, problem) {
        (Phase::Stopping { cause, .. } | Phase::Stopped { cause }, _) => {
            let advice = match job.awaits_room {
                true => {
                    "It starts again by itself once the disks have room, unless it has lost records by then".to_owned()
                }
                false => format!("Make room or raise its budget, and start it with `weir job set {name}`"),
            };
            (JobState::Stopped, format!("It has stopped, since {cause}. Its input now expires unread. {advice}."))
        }
        (Phase::Removing, problem) => {
            let problem = problem.map(|problem| format!(" It has not so far: {problem}")).unwrap_or_default();
            (JobState::Removing, format!("It is deleted once it has committed its last epoch.{problem}"))
        }
        (_, Some(problem)) => (JobState::Failing, format!("It is not committing: {problem}")),
        (_, None) => {
            let views = report.map_or(&[][..], |report| &report.stopped_views);
            let fails = views.iter().any(|view| matches!(view.cause, Stoppage::Failed(_)));
            let late = lag.filter(|lag| *lag > job.planned.settings.interval * PROMISED_INTERVALS);
            let pace = late.map_or(ON_TIME.to_owned(), |lag| format!("It is {} behind.", show_duration(lag)));
            let cramped = (placed < wanted)
                .then(|| format!("Its machines have ports for only {placed} of its {wanted} workers. {MORE_PORTS}."));
            let sentences = [pace].into_iter().chain(cramped).chain(super::views::stopped_views(views));
            (if fails { JobState::Failing } else { JobState::Running }, Vec::from_iter(sentences).join(" "))
        }
    }
}
