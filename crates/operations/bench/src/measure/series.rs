//! How a cluster fares over time.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::Serialize;
use weir_cluster::{Config, LogSize, MachineUsage, Observation, Role, Usage};
use weir_engine::report::{ArchiveReport, CheckpointReport, RecoveryReport};

use super::tally::Tally;
use crate::report::rounded;
use crate::sent::{Purpose, Sent};

const SAMPLE_SECONDS: u64 = 5;
const POINT_SECONDS: u64 = 10;

/// When to look at the cluster, without end.
pub(super) fn schedule(warmup: Duration, end: Duration) -> impl Iterator<Item = Duration> {
    let times = (0..).map(Duration::from_secs);
    times.filter(move |time| time.as_secs().is_multiple_of(SAMPLE_SECONDS) || [warmup, end].contains(time))
}

/// The first time after `time` that is in every schedule.
pub(super) fn sample_after(time: Duration) -> Duration {
    Duration::from_secs((time.as_secs() + 1).next_multiple_of(SAMPLE_SECONDS))
}

pub(super) fn has_point(time: Duration) -> bool {
    !time.is_zero() && time.as_secs().is_multiple_of(POINT_SECONDS)
}

/// All that was observed of the cluster. Times count from the start of the load.
pub(super) struct Series {
    /// That start, since 1970.
    pub began: Duration,
    pub start: Instant,
    pub machines: Vec<String>,
    pub points: Vec<Point>,
    /// From the start of the measured time to its end.
    pub samples: Vec<Sample>,
    /// What had been sent at each of those.
    pub sent: Vec<BTreeMap<Purpose, Sent>>,
    /// A coordinator's history dies with it, so these are gathered at every sample.
    pub checkpoints: BTreeMap<u64, CheckpointReport>,
    pub recoveries: BTreeMap<i64, RecoveryReport>,
    /// After the last point.
    pub log: Option<LogSize>,
    latest: Option<Observation>,
    /// What the next point's rates count from.
    previous: Option<Sample>,
    /// Of those that no point has shown.
    slowest_checkpoint: Option<Duration>,
    lags_shown_until: Duration,
}

/// What the cluster had used by some time.
pub(super) struct Sample {
    pub at: Duration,
    pub roles: BTreeMap<Role, Usage>,
    /// With the bytes on its disk.
    pub machines: Vec<(Usage, u64)>,
}

/// One moment of the run. Rates and worst cases are of the time since the point before.
#[derive(Serialize)]
pub(super) struct Point {
    second: f64,
    epoch: u64,
    seconds_since_epoch: f64,
    /// The worst of the epochs that appeared, if any did.
    lag_seconds: Option<f64>,
    #[serde(flatten)]
    cluster: Option<ClusterPoint>,
}

/// What nobody could tell at the time is null.
#[derive(Serialize)]
struct ClusterPoint {
    machines: usize,
    workers: usize,
    checkpoint_seconds: Option<f64>,
    cores: BTreeMap<Role, f64>,
    busiest_machine_cores: f64,
    memory_mib: BTreeMap<Role, u64>,
    sockets: BTreeMap<Role, u64>,
    disk_bytes: u64,
    stored_bytes: Option<u64>,
    extents: Option<u64>,
    missing_copies: Option<u64>,
    ledger_runs: Option<BTreeMap<String, usize>>,
    archives: Option<ArchiveReport>,
    backlog: Option<u64>,
    problem: Option<String>,
}

impl Series {
    pub fn new(config: &Config, start: Instant) -> Series {
        Series {
            began: UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(start.elapsed()),
            start,
            machines: config.machines.iter().map(|machine| machine.name.clone()).collect(),
            points: Vec::new(),
            samples: Vec::new(),
            sent: Vec::new(),
            checkpoints: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            log: None,
            latest: None,
            previous: None,
            slowest_checkpoint: None,
            lags_shown_until: Duration::ZERO,
        }
    }

    pub fn observe(&mut self, at: Duration, mut observation: Observation, is_measured: bool) {
        if let Some(job) = &mut observation.job {
            job.checkpoints.drain(..).for_each(|report| self.note_checkpoint(report));
            self.recoveries.extend(job.recoveries.drain(..).map(|report| (report.began_at_ms, report)));
        }
        self.samples.extend(is_measured.then(|| Sample::of(at, &observation)));
        self.previous.get_or_insert_with(|| Sample::of(at, &observation));
        self.latest = Some(observation);
    }

    pub fn add_point(&mut self, at: Duration, tally: &Tally) -> &Point {
        let seen_at = tally.sightings.last().map(|last| last.at).unwrap_or_default();
        let lags = tally.timeline.range((Excluded(self.lags_shown_until), Unbounded)).map(|(_, lag)| *lag);
        self.lags_shown_until = seen_at;
        let point = Point {
            second: rounded(at.as_secs_f64()),
            epoch: tally.epoch,
            seconds_since_epoch: rounded(at.saturating_sub(seen_at).as_secs_f64()),
            lag_seconds: lags.max().map(|lag| rounded(lag.as_secs_f64())),
            cluster: self.latest.take().map(|observation| self.cluster_point(at, observation)),
        };
        self.points.push(point);
        &self.points[self.points.len() - 1]
    }

    /// The second of the run at which a process's clock showed `unix_ms`.
    pub fn second_of(&self, unix_ms: i64) -> f64 {
        rounded(unix_ms as f64 / 1000.0 - self.began.as_secs_f64())
    }

    fn note_checkpoint(&mut self, report: CheckpointReport) {
        let (total, is_of_this_run) = (report.total, self.second_of(report.committed_at_ms) >= 0.0);
        if is_of_this_run && self.checkpoints.insert(report.epoch.0, report).is_none() {
            self.slowest_checkpoint = self.slowest_checkpoint.max(Some(total));
        }
    }

    fn cluster_point(&mut self, at: Duration, observation: Observation) -> ClusterPoint {
        let now = Sample::of(at, &observation);
        let before = self.previous.replace(Sample::of(at, &observation)).expect("every observation leaves one");
        let cores = |now: Usage, then| rounded(now.since(then).cpu_seconds / (at - before.at).as_secs_f64());
        let of_machines = now.machines.iter().zip(&before.machines).map(|(now, then)| cores(now.0, then.0));
        let Observation { machines, stores, ledger_runs, job, .. } = observation;
        let workers = job.as_ref().map(|job| &job.workers).filter(|workers| !workers.is_empty());
        ClusterPoint {
            machines: machines.iter().filter(|machine| machine.is_up).count(),
            workers: workers.map_or(0, Vec::len),
            checkpoint_seconds: self.slowest_checkpoint.take().map(|total| rounded(total.as_secs_f64())),
            cores: now.roles.iter().map(|(&role, &usage)| (role, cores(usage, before.of_role(role)))).collect(),
            busiest_machine_cores: of_machines.fold(0.0, f64::max),
            memory_mib: now.roles.iter().map(|(&role, usage)| (role, usage.memory_bytes >> 20)).collect(),
            sockets: by_role(&machines, |machine| &machine.sockets),
            disk_bytes: machines.iter().map(|machine| machine.disk_bytes).sum(),
            stored_bytes: stores.as_ref().map(|stores| stores.bytes),
            extents: stores.as_ref().map(|stores| stores.extents),
            missing_copies: stores.as_ref().map(|stores| stores.missing_copies),
            ledger_runs,
            archives: workers.map(|workers| workers.iter().map(|worker| worker.archives).sum()),
            backlog: workers.and_then(|workers| workers.iter().map(|worker| worker.backlog).sum()),
            problem: job.and_then(|job| job.problem.or(job.straggler.map(|straggler| straggler.to_string()))),
        }
    }
}

impl Sample {
    fn of(at: Duration, observation: &Observation) -> Sample {
        let total = |machine: &MachineUsage| (machine.roles.values().copied().sum(), machine.disk_bytes);
        let roles = by_role(&observation.machines, |machine| &machine.roles);
        Sample { at, roles, machines: observation.machines.iter().map(total).collect() }
    }

    pub fn of_role(&self, role: Role) -> Usage {
        self.roles.get(&role).copied().unwrap_or_default()
    }
}

fn by_role<T: Copy + std::iter::Sum>(
    machines: &[MachineUsage],
    figures: impl Fn(&MachineUsage) -> &BTreeMap<Role, T>,
) -> BTreeMap<Role, T> {
    let total = |role| machines.iter().filter_map(|machine| figures(machine).get(role).copied()).sum();
    let roles: BTreeSet<_> = machines.iter().flat_map(|machine| figures(machine).keys()).collect();
    roles.into_iter().map(|role| (*role, total(role))).collect()
}

/// A line of progress.
impl fmt::Display for Point {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let time = |seconds: Option<f64>| seconds.map_or("-".to_owned(), |seconds| format!("{seconds:.2} s"));
        let Point { second, epoch, seconds_since_epoch, lag_seconds, cluster } = self;
        write!(out, "{second:>5.0} s: epoch {epoch} ({seconds_since_epoch:.0} s ago), lag {}", time(*lag_seconds))?;
        let Some(cluster) = cluster else { return Ok(()) };
        write!(
            out,
            ", checkpoint {}, {:.1} cores, {} MiB, {} machines, {} workers, missing copies {}",
            time(cluster.checkpoint_seconds),
            cluster.cores.values().sum::<f64>(),
            cluster.memory_mib.values().sum::<u64>(),
            cluster.machines,
            cluster.workers,
            cluster.missing_copies.map_or("unknown".to_owned(), |count| count.to_string()),
        )?;
        cluster.problem.iter().try_for_each(|problem| write!(out, "; {problem}"))
    }
}
