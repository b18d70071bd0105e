//! What is said on a voter's port.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;
use weir_catalog::changes::Outcome;
use weir_catalog::pieces::{PieceId, PlainPieceId, RunPieceId};
use weir_catalog::plan::{Membership, MembershipVersion};
use weir_catalog::sessions::SessionId;
use weir_catalog::timelines::Position;
use weir_runtime::Sampler;
use weir_runtime::rpc::Service;
use weir_runtime::version::{ClusterVersion, Rehearsal};

use crate::server::FolderReport;

pub(crate) struct MetaService;

impl Service for MetaService {
    const TAG: [u8; 4] = *b"WME9";
    const LARGEST_MESSAGE: usize = 1 << 30;
    type Request = Request;
    type Reply = Answer;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    /// The cluster's version, or an earlier one.
    pub version: ClusterVersion,
    pub reply: Reply,
    /// Who the voters are, unless the caller is known to know.
    #[serde(default, skip_serializing_if = "is_default")]
    pub membership: Option<Arc<Membership>>,
}

/// A cluster whose votes have never moved spends no bytes on saying so.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Names all that voters and probers send.
pub fn show_formats(sampler: &mut impl Sampler) {
    sampler.service::<MetaService>("a voter");
    sampler.service::<crate::prober::Echo>("a prober");
    sampler.tagged::<weir_health::Report>("beat");
    sampler.tagged::<weir_health::Orders>("reply to a beat");
    sampler.tagged::<CatalogPiece>("piece of a frozen catalog");
    weir_consensus::show_formats(sampler);
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The payload is an envelope from another voter, for the slot `to` of this roster. There is no reply.
    /// `seen` is the latest change in the sender's catalog.
    Peer {
        roster: Roster,
        from: usize,
        to: usize,
        seen: Position,
        folder: FolderReport,
        #[serde(default, skip_serializing_if = "is_default")]
        tenure: u32,
        /// Is sent when it changes, and then every few seconds.
        #[serde(default, skip_serializing_if = "is_default")]
        membership: Option<Arc<Membership>>,
    },
    /// Any voter answers this at once.
    Status,
    /// Only the leader answers this.
    Leader(Caller, Ask),
    /// Any voter answers this at once.
    Clock,
    /// A successor asks its predecessor to stop for good, and for the [piece](Reply::Journal) of its journal at `offset`.
    HandOver { membership: Arc<Membership>, offset: usize },
}

/// Stands for the names of a cluster's founding voters, in the order of their slots.
///
/// Voters with different rosters would take each other for somebody else, so they do not listen to each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(u64);

impl Roster {
    /// That of the voters with these names.
    pub fn of<'a>(names: impl IntoIterator<Item = &'a str>) -> Roster {
        Roster(digest(&postcard::to_stdvec(&Vec::from_iter(names)).expect("names can be encoded")) as u64)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Caller {
    /// Every request is a sign of this session's life.
    pub session: Option<SessionId>,
    /// The latest change that the caller has been told of.
    pub seen: Position,
    /// Whether it knows of more than one voter. One that is [alone](VoterStatus::is_alone) is then none of its own.
    pub knows_several: bool,
    /// The membership that it knows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub membership: MembershipVersion,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// A sign of life. The payload is empty, or a report for the judge of health.
    Beat,
    /// The payload is a change.
    Change(Urgency),
    /// The payload is a query.
    Query,
    /// The payload is a query, to be answered once the answer has another digest.
    Watch { unlike: u128 },
    /// A store has synced its bookmark at this index. It is answered when the leader needs a later one, or at
    /// once if it `is_moving` it already.
    Witness { index: u64, is_moving: bool },
    /// Is answered once the stores have witnessed this index. See [`Reply::Unwitnessed`].
    Witnessed { index: u64 },
    /// Keeps the catalog as it is now for a while. The answer is its position.
    Freeze,
    /// The answer is a [`CatalogPiece`] of the catalog that was frozen there, or none if that is gone.
    Piece(Position, PlainPieceId),
    /// The message that is new in [`ClusterVersion::REHEARSAL`].
    Rehearse(Rehearsal),
    /// As [`Ask::Piece`], for an id that only a leader at cluster version 3 gives out.
    RunPiece(Position, RunPieceId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CatalogPiece {
    pub bytes: Bytes,
    next: Option<PlainPieceId>,
    #[serde(default)]
    next_runs: Option<RunPieceId>,
}

impl CatalogPiece {
    pub fn new((bytes, next): (Bytes, Option<PieceId>)) -> CatalogPiece {
        match next {
            None => CatalogPiece { bytes, next: None, next_runs: None },
            Some(PieceId::Plain(id)) => CatalogPiece { bytes, next: Some(id), next_runs: None },
            Some(PieceId::Runs(id)) => CatalogPiece { bytes, next: None, next_runs: Some(id) },
        }
    }

    pub fn next(&self) -> Option<PieceId> {
        self.next.map(PieceId::Plain).or(self.next_runs.map(PieceId::Runs))
    }
}

impl Ask {
    pub fn for_piece(frozen_at: Position, id: PieceId) -> Ask {
        match id {
            PieceId::Plain(id) => Ask::Piece(frozen_at, id),
            PieceId::Runs(id) => Ask::RunPiece(frozen_at, id),
        }
    }

    /// Whether the leader may hold it for as long as [`LONGEST_WATCH`].
    pub fn is_slow(self) -> bool {
        matches!(self, Ask::Watch { .. } | Ask::Witness { .. })
    }
}

/// How soon a command is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// As soon as possible.
    AtOnce,
    /// It may wait 25 ms to share its messages and syncs with others, which is most of what a command costs.
    CanWait,
    /// The same, but only until this many commands are waiting, itself included.
    Among(u16),
}

/// How many [calls](Ask::Witness) a store has under way, so that the next round need not wait for a slow link.
pub(crate) const WITNESS_CALLS: usize = 4;

/// The longest that the leader holds back a command that [can wait](Urgency::CanWait).
pub(crate) const GATHERING: Duration = Duration::from_millis(25);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Reply {
    Status(VoterStatus),
    /// Ask again, and of this slot if one is named. A change may or may not have been made.
    Retry(Option<usize>),
    /// What came of it, as of this change.
    Outcome(Position, Outcome),
    /// The same, but it counts only once this index is [witnessed](Ask::Witnessed). Were the caller to lose patience
    /// and start again, it would need a later one each time.
    Unwitnessed(Position, Outcome, u64),
    /// Milliseconds since 1970, by this voter's machine.
    Clock(i64),
    /// The payload is a piece of a journal with this length and digest.
    Journal {
        length: usize,
        digest: u128,
    },
}

/// How one voter is doing, by its own account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    /// It leads, and is serving.
    pub is_leader: bool,
    /// If it leads, it answers nobody until more stores have vouched for its catalog.
    pub awaits_stores: bool,
    /// It is waiting at the boot gate for enough other voters to answer.
    pub is_gated: bool,
    /// It may not vote freely yet: it is gated, or its log may lack what it once acknowledged.
    pub is_catching_up: bool,
    /// It is known to have lost committed entries, and has yet to get them back.
    pub has_gone_back: bool,
    /// Its Raft term.
    pub term: u64,
    /// The index of the last change that it has applied.
    pub applied: u64,
    /// It takes itself for the only voter. It needs nobody's consent for that, so it may lead a catalog of its own.
    pub is_alone: bool,
}

/// The longest that the leader holds a watch before it has the caller ask again.
pub(crate) const LONGEST_WATCH: Duration = Duration::from_secs(20);

pub(crate) fn digest(answer: &[u8]) -> u128 {
    SipHasher13::new().hash(answer).as_u128()
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    weir_runtime::tagged::encode(value).into()
}
