//! What coordinators and workers say to each other.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_catalog::job::{Epoch, Generation};
use weir_catalog::sessions::SessionId;
use weir_kafka::KnownBrokers;
use weir_runtime::Address;

use crate::checkpoint::{Fingerprints, Identities, Offsets, StatePart, WorkerSnapshot};
use crate::exchange::{Routes, Shipment};
use crate::report::ArchiveReport;
use crate::time::Position;
use crate::{Owners, ProgramId};

/// A worker's place among those of one generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WorkerIndex(pub usize);

/// How many exchanges lie between the sources and an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stage(pub u8);

/// One place in the job where records change workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EdgeId(pub usize);

/// The first message on a connection to a worker.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Hello {
    /// Names the session that it means, since a new process may have taken over the port. A worker that is
    /// another program hangs up, so no generation mixes two. The address is the coordinator's own.
    Coordinator(SessionId, ProgramId, Address),
    Peer {
        generation: Generation,
        from: WorkerIndex,
    },
}

impl Hello {
    /// The payload of a peer's. Jobs take over each other's ports, and count their generations apart.
    pub fn job_of(meta: &weir_meta::Meta) -> bytes::Bytes {
        Vec::from_iter(Some(meta.job()).filter(|it| !it.is_first()).into_iter().flat_map(|it| it.0.to_le_bytes()))
            .into()
    }
}

/// From the coordinator to a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// With the time on the coordinator's clock.
    Ping(Duration),
    /// Drop whatever is running, restore, and run as part of this generation.
    Deploy(Box<Deployment>),
    /// Drop this generation.
    Stop(Generation),
    /// Put the barrier of this epoch behind what the sources have read.
    Inject(Generation, Epoch),
    /// The checkpoint is complete, so the catalog now keeps its files.
    Completed(Generation, Epoch),
    /// Some worker's memory is full of this epoch's output, so leave the timers that have not fired for the next.
    Curtail(Generation, Epoch),
    /// The voter in this slot leads. One of a crowd beats seldom, and would find that out only when it is in a hurry.
    Follow(usize),
}

/// A worker's share of a generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Deployment {
    pub generation: Generation,
    pub index: WorkerIndex,
    pub routes: Routes,
    /// Unless the shares are equal ranges. It travels as the [payload](Order::payload).
    #[serde(skip)]
    pub owners: Option<Owners>,
    /// By how much to stretch timeouts, after generations that failed.
    pub patience: u32,
    /// How many workers the cluster is meant to have, if that may have changed since this one started.
    pub crowd: Option<usize>,
    pub peers: BTreeMap<WorkerIndex, Address>,
    /// The checkpoint to restore.
    pub epoch: Epoch,
    /// The epoch to begin.
    pub next_epoch: Epoch,
    /// The digest of the program that took it.
    pub saved_by: Option<String>,
    /// The partitions to read, and from where.
    pub offsets: Offsets,
    pub fingerprints: Fingerprints,
    pub identities: Identities,
    pub brokers: KnownBrokers,
    /// The checkpoint's state that overlaps this worker's keys.
    pub state: Vec<StatePart>,
    pub clock: Position,
    /// What the coordinator's build of the job consists of. A worker whose build differs would drop some of it.
    pub parts: BTreeSet<String>,
}

/// From a worker to the coordinator.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    Pong(Option<Box<Activity>>),
    About(Generation, Progress),
}

/// How a worker's generation is getting on.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// The state is restored, and the peers are connected.
    Running,
    /// The sources have reached the end of their input, for the first time in this generation.
    CaughtUp,
    /// The open epoch has used up the memory budget, so the next barrier should come early.
    Crowded(Epoch),
    /// The epoch has used up the memory budget while it closes, and timers anywhere may be adding to it.
    Flooded(Epoch),
    /// The snapshot and the transactions of this epoch are durable.
    Prepared(Epoch, Box<WorkerSnapshot>, SnapshotCost),
    /// This peer is waited for, and has not answered for some seconds. The worker goes on waiting.
    PeerSilent(WorkerIndex),
    Failed(Failure),
}

/// What one worker's part in a checkpoint took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotCost {
    pub alignment: Duration,
    /// The part of that for which it worked on records.
    pub busy: Duration,
    pub pause: Duration,
    pub upload: Duration,
    pub state_bytes: u64,
}

/// Why a worker cannot go on with its generation.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Failure {
    #[error("lost touch with {0}: {1}")]
    PeerLost(WorkerIndex, String),
    #[error("operator `{operator}` failed: {cause}")]
    Operator { operator: String, cause: String },
    #[error("cannot restore `{state}` from {epoch}, and will not fall back to an older one: {cause}")]
    Unrestorable { state: String, epoch: Epoch, cause: String },
    #[error("another build of the job runs than on the coordinator: only one has {0}. Restart both with the same")]
    OtherBuild(String),
    #[error("{0}")]
    Other(String),
}

/// What a worker is doing, as it tells whenever it is polled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Activity {
    /// The time that came with the ping.
    pub asked_at: Duration,
    /// Only some answers carry them.
    pub gauges: Option<Gauges>,
    pub records_read: u64,
    pub backlog: Option<u64>,
    pub archives: ArchiveReport,
    /// The stage whose barriers it waits for.
    pub aligning: Option<Stage>,
    pub is_uploading: bool,
    pub bucket_problem: Option<String>,
    /// A peer whose barrier has not come.
    pub awaited: Option<WorkerIndex>,
    /// The channel with the most records in front of its barrier, if the worker is busy rather than held up.
    pub queue: Option<Queue>,
    pub headway: Headway,
}

/// Whether a worker gets on with its restore, its checkpoint and its partitions, and else what it waits for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Headway {
    /// Changes with each step of a restore or a checkpoint.
    pub steps: u64,
    /// Whether it waits for the stores, the bucket or a sink.
    pub waits_for_storage: bool,
    /// The peers that it has called or pinged, and that have not answered.
    pub silent_peers: BTreeSet<WorkerIndex>,
    /// Some of the partitions whose servers do not answer it, each with its source and its next offset.
    pub unanswered: Vec<(String, u32, i64)>,
}

/// What a worker has done since its generation began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Gauges {
    /// The time on its own clock.
    pub at: Duration,
    pub worked: Duration,
    /// The processor time that its process has used. Only its growth means anything.
    pub computed: Duration,
    /// How late its watchdog has woken, added up. Only its growth means anything.
    pub stalled: Duration,
    /// For each part of the job's graph.
    pub records: Vec<u64>,
    pub stages: Vec<StageTimes>,
    /// For each exchange, the key that has lately arrived most and its share, if it stands out.
    pub hottest_keys: Vec<Option<(String, f32)>>,
}

/// For how long a stage has been run, and for how long it had no room for its output.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StageTimes {
    pub busy: Duration,
    pub held_back: Duration,
}

/// Records that wait for an operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Queue {
    /// For how long the worker has been at work since the barrier was injected.
    pub busy: Duration,
    pub from: WorkerIndex,
    pub operator: String,
    pub bytes: u64,
    /// The key that it has lately seen most, and that key's share.
    pub hottest_key: Option<(String, f32)>,
}

/// From one worker to another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// With the length of each parcel's records, which follow as the payload.
    Shipment(Shipment, Vec<usize>),
    Ping,
    Pong,
    /// Its payload is part of the next shipment's, which is too large for one message and comes with none.
    Piece,
}

impl Order {
    /// What follows it on the link. There is none before cluster version 3, since 0.3.0 would ignore it.
    pub fn payload(&self) -> Vec<bytes::Bytes> {
        let Order::Deploy(deployment) = self else { return Vec::new() };
        Vec::from_iter(deployment.owners.as_ref().map(Owners::encode))
    }

    pub fn with_payload(mut self, payload: &[u8]) -> Option<Order> {
        if let Order::Deploy(deployment) = &mut self
            && !payload.is_empty()
        {
            deployment.owners = Some(Owners::decode(payload, deployment.routes.workers())?);
        }
        Some(self)
    }
}

impl Notice {
    /// What follows it on the link. 0.2.0 sends none, and ignores it.
    pub fn payload(&self) -> Vec<bytes::Bytes> {
        match self {
            Notice::About(_, Progress::Prepared(_, snapshot, _))
                if !snapshot.stopped_views.is_empty() || !snapshot.marks.is_empty() =>
            {
                vec![crate::dataflow::encode(&(&snapshot.stopped_views, &snapshot.marks))]
            }
            _ => Vec::new(),
        }
    }

    pub fn with_payload(mut self, payload: &[u8]) -> postcard::Result<Notice> {
        match &mut self {
            _ if payload.is_empty() => {}
            Notice::About(_, Progress::Prepared(_, snapshot, _)) => {
                (snapshot.stopped_views, snapshot.marks) = postcard::from_bytes(payload)?;
            }
            _ => {}
        }
        Ok(self)
    }
}

impl Stage {
    pub const SOURCES: Stage = Stage(0);

    pub fn next(self) -> Stage {
        Stage(self.0 + 1)
    }
}

impl fmt::Display for WorkerIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "worker #{}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Stoppage, StoppedView};

    #[test]
    fn a_snapshot_is_announced_as_0_2_0_does_it_whatever_views_have_stopped() {
        let notice = |stopped_views| {
            let snapshot = WorkerSnapshot { stopped_views, ..WorkerSnapshot::default() };
            Notice::About(Generation(1), Progress::Prepared(Epoch(2), snapshot.into(), SnapshotCost::default()))
        };
        let stopped = notice(vec![StoppedView { name: "owed".into(), cause: Stoppage::CatchingUp }]);
        assert_eq!(crate::link::TAG, *b"WEN9");
        assert_eq!(postcard::to_stdvec(&stopped), postcard::to_stdvec(&notice(Vec::new())));
        let received = notice(Vec::new()).with_payload(&stopped.payload().concat()).unwrap();
        assert_eq!(format!("{received:?}"), format!("{stopped:?}"));
    }
}
