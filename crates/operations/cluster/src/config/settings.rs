//! A cluster's settings, in the units that people use.
//!
//! Their home is the catalog. Those in a `cluster.toml` are read once, by `weir format`, to found the cluster.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_catalog::log::{LogLimits, LogPolicy};
use weir_catalog::settings::{self, LedgerFiles};
use weir_engine::{Connections, QueueBound};

/// What applies to all machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The job's program, at the same absolute path on every machine. Without one, the billing job runs.
    pub job: Option<PathBuf>,
    /// The time between checkpoints.
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    /// How many partitions a new topic of the job has.
    pub partitions: u32,
    /// How long the log keeps a record after appending it.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// How much the log keeps at most, counting one copy, unless a job still needs more. Without it, time alone decides.
    ///
    /// It bounds the log's use of the disks, at the price of records that go before their time; no gain was measured.
    /// It is off because no one size suits all disks. Turn it on if `retention`'s worth of input may not fit.
    /// `journal/log.md` says how the log is cut.
    pub retention_mib: Option<u64>,
    /// How often the log recodes its newest records, which then take about a third of the room.
    #[serde(with = "humantime_serde")]
    pub recode_interval: Duration,
    /// The largest record that the log takes.
    pub max_record_kib: u32,
    /// Two brokers lead all partitions until they take in and serve this much a second. Then all brokers do.
    pub busy_broker_mib: u32,
    /// The zones of the Kafka clients that name none, each like `10.0.1.0/24=east-a`.
    pub subnets: Vec<String>,
    /// How long the ledger's `_changes` tables keep what an epoch wrote.
    #[serde(with = "humantime_serde")]
    pub kept_changes: Duration,
    /// Which of the ledger's files go to the bucket, if the cluster has one.
    pub ledger_files: LedgerFiles,
    /// How much memory each worker may use for state.
    pub worker_memory_mib: u64,
    /// How much of a stage's work may wait in front of it, and so in front of a barrier.
    /// Without it, 400 ms, or 3 ms for each running worker if that is more.
    #[serde(with = "humantime_serde")]
    pub queue_time: Option<Duration>,
    /// In place of `queue_time`, a fixed limit for each channel. It is for comparisons: skew then stalls checkpoints.
    ///
    /// It gained nothing, and so is off: under skew, with 64 KiB, a checkpoint took a median of 145 s, against 1.74 s
    /// with a bound in time. Turn it on only to repeat that comparison, which is in `journal/alignment.md`.
    pub queue_bytes: Option<u64>,
    /// Up to how many workers all talk to each other directly, rather than through relays.
    pub most_direct_workers: Option<usize>,
    /// Whether the job waits for `weir import`, rather than starting with no state.
    ///
    /// It lets a job begin from existing history, which is no gain that was measured. It is off because a job with
    /// nothing to import would wait for ever. Turn it on when founding a cluster for an import, since that cannot be
    /// done later. See `journal/import.md`.
    pub awaits_import: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            job: None,
            interval: Duration::from_secs(10),
            partitions: 16,
            retention: Duration::from_secs(7 * 24 * 3600),
            retention_mib: None,
            recode_interval: Duration::from_millis(LogPolicy::default().recode_ms),
            max_record_kib: 1024,
            busy_broker_mib: 96,
            subnets: Vec::new(),
            kept_changes: Duration::from_secs(2 * 3600),
            ledger_files: LedgerFiles::All,
            worker_memory_mib: 1024,
            queue_time: None,
            queue_bytes: None,
            most_direct_workers: None,
            awaits_import: false,
        }
    }
}

impl Settings {
    /// These and the `connections`, as the catalog keeps them.
    pub(crate) fn to_catalog(&self, connections: &Connections) -> settings::Settings {
        let job = weir_engine::Settings {
            interval: self.interval,
            partitions: self.partitions,
            memory_budget: self.worker_memory_mib << 20,
            queue_bound: self.queue_time.map(QueueBound::Time).or(self.queue_bytes.map(QueueBound::Bytes)),
            most_direct_workers: self.most_direct_workers,
            kept_changes: self.kept_changes,
            awaits_import: self.awaits_import,
            ..weir_engine::Settings::default()
        };
        let mut shared = job.to_catalog(connections);
        shared.first_program = self.job.as_ref().map(|path| path.to_string_lossy().into_owned());
        shared.ledger_files = self.ledger_files;
        shared.log.retention.age_ms = self.retention.as_millis().try_into().unwrap_or(u64::MAX);
        shared.log.retention.bytes = self.retention_mib.map_or(u64::MAX, |mib| mib.saturating_mul(1 << 20));
        shared.log.recode_ms = self.recode_interval.as_millis().try_into().unwrap_or(u64::MAX);
        shared.log_limits = LogLimits {
            max_record_bytes: (self.max_record_kib as usize) << 10,
            busy_bytes: u64::from(self.busy_broker_mib) << 20,
        };
        shared.subnets = self.subnets.iter().filter_map(|subnet| subnet.parse().ok()).collect();
        shared
    }

    /// The reverse of [`Settings::to_catalog`].
    pub(crate) fn from_catalog(shared: &settings::Settings) -> (Settings, Connections) {
        let (job, connections) = weir_engine::Settings::from_catalog(shared);
        let (queue_time, queue_bytes) = match job.queue_bound {
            Some(QueueBound::Time(time)) => (Some(time), None),
            Some(QueueBound::Bytes(bytes)) => (None, Some(bytes)),
            None => (None, None),
        };
        let settings = Settings {
            job: shared.first_program.as_ref().map(PathBuf::from),
            interval: shared.interval,
            partitions: job.partitions,
            retention: Duration::from_millis(shared.log.retention.age_ms),
            retention_mib: Some(shared.log.retention.bytes).filter(|&bytes| bytes < u64::MAX).map(|bytes| bytes >> 20),
            recode_interval: Duration::from_millis(shared.log.recode_ms),
            max_record_kib: (shared.log_limits.max_record_bytes >> 10) as u32,
            busy_broker_mib: (shared.log_limits.busy_bytes >> 20) as u32,
            subnets: shared.subnets.iter().map(ToString::to_string).collect(),
            kept_changes: shared.ledger.duration,
            ledger_files: shared.ledger_files,
            worker_memory_mib: job.memory_budget >> 20,
            queue_time,
            queue_bytes,
            most_direct_workers: job.most_direct_workers,
            awaits_import: job.awaits_import,
        };
        (settings, connections)
    }
}
