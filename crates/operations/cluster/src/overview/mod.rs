//! All that a person who was paged needs to know, in one value. The console and the metrics both show it.

mod diagnosis;

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use weir_catalog::health::Verdict;
use weir_engine::report::{JobReport, RecoveryReport};

pub(crate) use self::diagnosis::show as show_duration;
pub use self::diagnosis::{Diagnosis, Level};
use crate::added_jobs::JobStatus;
use crate::machine::DiskReading;
use crate::{Config, Machine, Outlook, Role, Status};

/// Enough for a chart of the last ten minutes, at the default interval.
const SHOWN_CHECKPOINTS: usize = 60;
/// Output lags input by at most this many intervals, unless something has failed.
pub(crate) const PROMISED_INTERVALS: u32 = 2;
/// Two clocks that both agree with the voters' may differ by this much.
const CLOCKS_TOLERANCE_MS: i64 = 2000;

/// A cluster at one moment. It takes about 340 bytes of JSON for each worker, and 240 for each machine.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Overview {
    /// What all the rest comes to.
    pub health: Diagnosis,
    /// When it was made, in milliseconds since 1970.
    pub at_ms: i64,
    /// How far the output is behind the input. It goes on growing without a coordinator. Unknown before the job has
    /// started, and without a quorum unless this machine has seen it before.
    pub lag: Option<Duration>,
    /// Whether `lag` may be too short by any amount, because the clocks were set back to before the latest commit.
    pub is_lag_in_doubt: bool,
    /// What `lag` should never pass.
    pub promise: Duration,
    /// Whether the catalog answers.
    pub has_quorum: bool,
    /// Whether the cluster has workers at all.
    pub has_job: bool,
    /// Whether the job reads the built-in log, and not Apache Kafka.
    #[serde(skip)]
    pub has_own_log: bool,
    /// See [`Status::awaits_import`].
    pub awaits_import: bool,
    /// See [`Status::awaits_take_over`].
    pub awaits_take_over: bool,
    /// See [`Status::epoch`].
    pub epoch: Option<u64>,
    /// See [`Status::backup_ms`].
    pub backup_ms: Option<i64>,
    /// See [`Status::missing_copies`].
    pub missing_copies: Option<u64>,
    /// How many of those files have no copy on a running machine.
    pub unavailable_files: u64,
    /// How many stores take no new copies, for lack of space.
    pub full_stores: usize,
    /// Whether the cluster's bucket fails any process, or has lost objects.
    pub is_bucket_failing: bool,
    /// See [`Status::outlook`].
    pub outlook: Outlook,
    /// See [`Status::catching_up`].
    pub catching_up: usize,
    /// All that is amiss, in words.
    pub problems: Vec<String>,
    /// In the order of the [`Config`].
    pub machines: Vec<MachineOverview>,
    /// The latest restarts of the job, oldest first, under whichever coordinator.
    pub recoveries: VecDeque<RecoveryReport>,
    /// With only its latest checkpoints, and no recoveries. Unknown while no coordinator leads.
    pub job: Option<JobReport>,
    /// See [`Status::jobs`].
    pub jobs: Vec<JobStatus>,
}

/// One machine.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MachineOverview {
    /// Its name.
    pub name: String,
    /// The host and port of its console.
    pub console: String,
    /// What it should run, besides workers.
    pub roles: Vec<Role>,
    /// How many workers it should run.
    pub workers: u16,
    /// Those of its roles in which it leads.
    pub leads: Vec<Role>,
    /// Whether its own process answers.
    pub is_up: bool,
    /// What is amiss with it or its processes.
    pub problems: Vec<String>,
    /// What it was found to be, if it is a suspect.
    pub verdict: Option<Verdict>,
    /// Unknown if it does not answer.
    pub disk: Option<DiskReading>,
    /// Whether that disk takes no new copies, for lack of space.
    pub is_full: bool,
}

impl Overview {
    /// Sums up `status` at `at_ms`.
    pub(crate) fn new(config: &Config, status: &Status, at_ms: i64) -> Overview {
        let mut job = status.job.clone();
        let recoveries = job.as_mut().map(|job| {
            job.checkpoints.drain(..job.checkpoints.len().saturating_sub(SHOWN_CHECKPOINTS));
            std::mem::take(&mut job.recoveries)
        });
        let age = |covers_ms: i64| Duration::from_millis(at_ms.saturating_sub(covers_ms).max(0) as u64);
        let mut overview = Overview {
            health: Diagnosis::default(),
            at_ms,
            lag: job.as_ref().map(|job| job.lag.now).or(status.diary.covers_ms.map(age)),
            is_lag_in_doubt: status.diary.covers_ms > Some(at_ms + CLOCKS_TOLERANCE_MS)
                && job.as_ref().is_none_or(|job| job.checkpoints.is_empty()),
            promise: job.as_ref().map_or(config.settings.interval, |job| job.interval) * PROMISED_INTERVALS,
            has_quorum: status.stores.is_some(),
            has_job: config.workers() > 0,
            has_own_log: config.connections.kafka.is_none(),
            awaits_import: status.awaits_import,
            awaits_take_over: status.awaits_take_over,
            epoch: status.epoch,
            backup_ms: status.backup_ms,
            missing_copies: status.missing_copies,
            unavailable_files: status.stores.as_ref().map_or(0, |stores| stores.unavailable),
            full_stores: status.stores.as_ref().map_or(0, |stores| stores.full_stores),
            is_bucket_failing: status.is_bucket_failing || status.stores.iter().any(|it| !it.lost_objects.is_empty()),
            outlook: status.outlook,
            catching_up: status.catching_up,
            problems: status.problems.clone(),
            machines: config.machines.iter().map(|it| MachineOverview::new(it, status)).collect(),
            recoveries: recoveries.unwrap_or_else(|| status.diary.recoveries.clone()),
            job,
            jobs: status.jobs.clone(),
        };
        overview.health = Diagnosis::of(&overview);
        overview
    }
}

impl MachineOverview {
    fn new(machine: &Machine, status: &Status) -> MachineOverview {
        let own = || status.processes.iter().filter(|process| process.machine == machine.name);
        MachineOverview {
            name: machine.name.clone(),
            console: machine.address(Role::Machine).to_string(),
            roles: machine.roles.clone(),
            workers: machine.workers,
            leads: own()
                .filter(|process| process.leader && process.job.is_none())
                .map(|process| process.role)
                .collect(),
            is_up: own().next().is_some_and(|process| !process.paused),
            problems: status.problems_of(&machine.name),
            verdict: status.suspects.get(&machine.name).copied(),
            disk: status.disks.get(&machine.name).copied(),
            is_full: status.is_disk_full(&machine.name),
        }
    }
}
