//! What the coordinator tells those who ask how the job is doing.

mod flow;

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
pub use weir_catalog::job::Recovery as RecoveryReport;
use weir_catalog::job::{Epoch, Generation, IdleMarks, ReleaseId};
use weir_catalog::sessions::SessionId;
use weir_runtime::rpc::{self, Realm};
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Address, Host};

pub use self::flow::{Counts, Graph, HotKey, Lag, Load, Part, PartKind, StageReport};
pub(crate) use self::flow::{abridged, shortened};
use crate::coordinator::Probe;

/// The job as its coordinator sees it. Its checkpoints go back only as far as this coordinator does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobReport {
    /// The generation that is running, or that ran last.
    pub generation: Generation,
    /// The release of the job's program and settings that the coordinator runs.
    pub release: ReleaseId,
    /// The cluster version for which the job is laid out, if that makes a difference to it.
    #[serde(default)]
    pub cluster_version: Option<ClusterVersion>,
    /// The newest epoch that readers can see.
    pub committed: Epoch,
    /// How far event time had come at the latest checkpoint, in milliseconds since 1970, if the job has a watermark.
    pub watermark_ms: Option<i64>,
    /// The partitions that held it back then.
    pub holdups: Vec<Holdup>,
    /// The views that had no answer then, so that their sinks got nothing.
    #[serde(default)]
    pub stopped_views: Vec<StoppedView>,
    /// The generation's workers. Empty while the job is not running.
    pub workers: Vec<WorkerReport>,
    /// The workers that are too busy to answer, the one that has been so for longest first.
    pub busy: Vec<BusyWorker>,
    /// Why nothing is being committed, from a failure until the next commit.
    pub problem: Option<String>,
    /// Why requests to the bucket fail, if the job has one and they do.
    pub bucket_problem: Option<String>,
    /// What holds up the checkpoint that is under way, if it is slow.
    pub straggler: Option<Straggler>,
    /// The latest checkpoints, oldest first.
    pub checkpoints: VecDeque<CheckpointReport>,
    /// The latest restarts of the job, oldest first.
    pub recoveries: VecDeque<RecoveryReport>,
    /// The time from one barrier to the next.
    pub interval: Duration,
    /// How far the output is behind the input.
    pub lag: Lag,
    /// What the job consists of, and how records flow through it.
    pub graph: Graph,
    /// The hottest first.
    pub hot_keys: Vec<HotKey>,
    /// What the job has counted in all committed epochs. It is exact, whatever has failed.
    pub counts: Counts,
    /// What it counted in the last epoch that this coordinator committed.
    pub latest_counts: Counts,
}

/// A coordinator whose job cannot be laid out gives no report. It ends with these words, and the reason.
pub const REFUSED: &str = "the job's program is refused: ";

impl JobReport {
    /// What would make all [holdups](JobReport::holdups) of `source` idle.
    pub fn idle_marks(&self, source: &str) -> IdleMarks {
        let holdups = self.holdups.iter().filter(|holdup| holdup.source == source);
        holdups.map(|holdup| (holdup.partition, holdup.highest_ms)).collect()
    }
}

/// A partition that the watermark waits for, and whose event time has stood still for a minute or has yet to begin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdup {
    /// The name of its source.
    pub source: String,
    /// Its number.
    pub partition: u32,
    /// Its highest event time, and a millisecond more for each time that records have woken it without raising that.
    pub highest_ms: i64,
    /// For how long it has been that, or else since the last recovery.
    pub standing_for: Duration,
    /// How far it is behind the partition that has come furthest, in event time.
    pub behind: Duration,
}

/// A view of a job in SQL that has no answer, though the job may go on committing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoppedView {
    /// What queries call it.
    pub name: String,
    /// Why it has none.
    pub cause: Stoppage,
}

/// Why a view has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stoppage {
    /// It may have one. The coordinator learns that from its first checkpoint.
    Unknown,
    /// It is new, and still reads the past.
    CatchingUp,
    /// Some row makes its query fail, with this error.
    Failed(String),
    /// It is of a staged upgrade, which waits for it, and still reads the past.
    Staged,
    /// The same, but it fails with this error.
    StagedAndFailed(String),
}

impl Stoppage {
    /// Keeps only the ends of a very long `error`.
    pub fn failed(error: impl fmt::Display) -> Stoppage {
        Stoppage::Failed(abridged(error.to_string()))
    }

    /// The same cause, for a view that is not shown yet.
    #[must_use]
    pub fn staged(self) -> Stoppage {
        if let Stoppage::Failed(error) = self { Stoppage::StagedAndFailed(error) } else { Stoppage::Staged }
    }
}

/// One running worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerReport {
    /// Its process, such as `worker 3 of m2`.
    pub name: String,
    /// How many records its sources have read in this generation.
    pub records_read: u64,
    /// How many records wait for it in the log, if it knows.
    pub backlog: Option<u64>,
    /// Its cold state.
    pub archives: ArchiveReport,
    /// How it has lately spent its time.
    pub load: Load,
}

/// A worker whose thread has been in one step for long. It is waited for as long as it computes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BusyWorker {
    /// Its process, such as `worker 3 of m2`.
    pub name: String,
    /// The part of the job whose code it runs, if any.
    pub operator: Option<String>,
    /// For how long it has done nothing else.
    pub duration: Duration,
}

/// The size of some archives, and how far their compaction has to go.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// How many runs they have.
    pub runs: u64,
    /// The size of those, before replication.
    pub bytes: u64,
    /// How much of that lies on top of older runs, and has yet to be merged with them.
    pub unmerged_bytes: u64,
    /// What the tables that do not fit in the worker's memory budget would take there.
    pub spilled_bytes: u64,
    /// How much it read in the last epoch to bring parts of tables into memory.
    #[serde(default)]
    pub reread_bytes: u64,
}

impl std::iter::Sum for ArchiveReport {
    fn sum<I: Iterator<Item = ArchiveReport>>(parts: I) -> ArchiveReport {
        parts.fold(ArchiveReport::default(), |a, b| ArchiveReport {
            runs: a.runs + b.runs,
            bytes: a.bytes + b.bytes,
            unmerged_bytes: a.unmerged_bytes + b.unmerged_bytes,
            spilled_bytes: a.spilled_bytes + b.spilled_bytes,
            reread_bytes: a.reread_bytes + b.reread_bytes,
        })
    }
}

/// How long one checkpoint took. The workers' phases are each the longest of any worker.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckpointReport {
    /// Its number.
    pub epoch: Epoch,
    /// When it became visible, in milliseconds since 1970.
    pub committed_at_ms: i64,
    /// It holds all input that had arrived by then.
    pub covers_ms: i64,
    /// From a worker's hearing of the barrier until all of its stages had aligned and ended the epoch.
    pub alignment: Duration,
    /// The longest that processing stood still at a time, for the snapshot or for encoding the output.
    pub pause: Duration,
    /// Making the snapshot and the transactions durable, while processing went on.
    pub upload: Duration,
    /// Writing the manifest, and completing the checkpoint in the catalog.
    pub decision: Duration,
    /// Committing the transactions.
    pub commit: Duration,
    /// From injecting the barrier until the epoch was visible.
    pub total: Duration,
    /// What all workers' snapshots wrote, before replication.
    pub state_bytes: u64,
    /// The worker that finished last.
    pub slowest: String,
    /// The worker that worked longest between the barrier's injection and its snapshot, while others may have waited.
    pub busiest: String,
}

/// The task behind a slow checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Straggler {
    /// The slow checkpoint.
    pub epoch: Epoch,
    /// How long ago its barrier was injected.
    pub waited: Duration,
    /// The worker that holds it up.
    pub worker: String,
    /// What that worker is busy with.
    pub cause: Delay,
}

/// Why a worker has not finished its part of a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Delay {
    /// Records wait in front of a barrier.
    Queue {
        /// The operator that they wait for.
        operator: String,
        /// The worker at the other end of the fullest channel.
        from: String,
        /// What that channel holds.
        bytes: u64,
        /// The key that the operator has lately seen most, and that key's share of its records.
        hottest_key: Option<(String, f32)>,
    },
    /// The barrier from this worker has not arrived.
    Barrier(String),
    /// The snapshot or a sink's transaction is being made durable.
    Upload,
    /// The worker has said nothing that explains it.
    Unknown,
}

impl fmt::Display for Straggler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} has waited {:.1?} for {}", self.epoch, self.waited, self.worker)?;
        match &self.cause {
            Delay::Queue { operator, from, bytes, hottest_key } => {
                write!(formatter, ", whose `{operator}` has {bytes} bytes queued on the channel from {from}")?;
                let Some((key, share)) = hottest_key else { return Ok(()) };
                write!(formatter, "; its hottest key is {key}, with {:.0}% of its records", share * 100.0)
            }
            Delay::Barrier(from) => write!(formatter, ", which waits for the barrier on the channel from {from}"),
            Delay::Upload => write!(formatter, ", which is writing its snapshot and pre-committing its output"),
            Delay::Unknown => Ok(()),
        }
    }
}

/// Asks the coordinator at `address` for its report. `None` if it does not lead, or does not answer in `limit`.
pub async fn inspect(host: &Host, realm: Realm, address: Address, limit: Duration) -> Option<JobReport> {
    match rpc::Client::<Inspection>::new(host, realm, address).call(&Inquiry::Report, Vec::new(), limit).await {
        Ok((Answer::Report(Some(report)), _)) => Some(*report),
        _ => None,
    }
}

/// What a coordinator's port serves.
pub(crate) struct Inspection;

#[derive(Serialize, Deserialize)]
pub(crate) enum Inquiry {
    Report,
    /// From the watchdog of the worker with this session, several times a second. It wants no answer. It also says
    /// for how long the worker has used no processor time.
    Busy(SessionId, BusyWorker, Duration),
    /// From the coordinator that leads.
    Probe(Probe),
    /// From a worker that has just written this to the bucket. It is new in cluster version 3.
    ReadObject(Span),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    /// There is none unless it leads.
    Report(Option<Box<JobReport>>),
    Passes(bool),
    /// Whether it has found the object's end, or why not.
    Read(Result<(), String>),
}

impl rpc::Service for Inspection {
    const TAG: [u8; 4] = *b"WJR7";
    const LARGEST_MESSAGE: usize = 16 << 20;
    // The program that serves it may be of a build that knows no deployments.
    const IS_PER_DEPLOYMENT: bool = false;
    type Request = Inquiry;
    type Reply = Answer;
}
