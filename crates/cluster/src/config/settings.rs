//! The section `settings` of `cluster.toml`.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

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
    pub retention_mib: Option<u64>,
    /// The largest record that the log takes.
    pub max_record_kib: u32,
    /// Two brokers lead all partitions until they take in and serve this much a second. Then all brokers do.
    pub busy_broker_mib: u32,
    /// How long the ledger's `_changes` tables keep what an epoch wrote.
    #[serde(with = "humantime_serde")]
    pub kept_changes: Duration,
    /// How much memory each worker may use for state.
    pub worker_memory_mib: u64,
    /// How much of a stage's work may wait in front of it, and so in front of a barrier.
    /// Without it, 400 ms, or 3 ms for each running worker if that is more.
    #[serde(with = "humantime_serde")]
    pub queue_time: Option<Duration>,
    /// In place of `queue_time`, a fixed limit for each channel. It is for comparisons: skew then stalls checkpoints.
    pub queue_bytes: Option<u64>,
    /// Up to how many workers all talk to each other directly, rather than through relays.
    pub most_direct_workers: Option<usize>,
    /// Whether the job waits for `weir import`, rather than starting with no state.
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
            max_record_kib: 1024,
            busy_broker_mib: 96,
            kept_changes: Duration::from_secs(2 * 3600),
            worker_memory_mib: 1024,
            queue_time: None,
            queue_bytes: None,
            most_direct_workers: None,
            awaits_import: false,
        }
    }
}
