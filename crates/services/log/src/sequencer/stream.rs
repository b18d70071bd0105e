//! The rules for one producer's batches to one partition.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use weir_catalog::log::{self, Provenance, RecentBatch, StreamId};
use weir_kafka::ErrorCode;
use weir_runtime::faults::{planted, reached};

/// Kafka's clients keep at most this many batches in flight on a connection.
const RECENT_BATCHES: usize = 5;
/// Sequence numbers wrap at this.
const MODULUS: u32 = 1 << 31;

/// A [`log::Stream`] that needs no memory of its own, since a flush copies one for nearly every small batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Stream {
    pub epoch: i16,
    pub next: u32,
    pub recent: SmallVec<[RecentBatch; RECENT_BATCHES]>,
}

impl From<log::Stream> for Stream {
    fn from(log::Stream { epoch, next, recent }: log::Stream) -> Stream {
        Stream { epoch, next, recent: recent.into_iter().collect() }
    }
}

impl From<Stream> for log::Stream {
    fn from(Stream { epoch, next, recent }: Stream) -> log::Stream {
        log::Stream { epoch, next, recent: recent.into_iter().collect() }
    }
}

/// How far a stream has got, which changes with each batch. The default is that of a stream without any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamEnd {
    pub epoch: i16,
    pub next: u32,
}

impl Stream {
    pub fn end(&self) -> StreamEnd {
        StreamEnd { epoch: self.epoch, next: self.next }
    }
}

/// What an idempotent producer says of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub stream: StreamId,
    pub epoch: i16,
    /// The sequence number of its first record.
    pub first: u32,
    pub records: u32,
    /// A CRC of the batch as it was sent, which its retries share.
    pub checksum: u32,
    /// The CRC that cluster version 1 noted in its place. Only a batch that has just arrived has one.
    #[serde(skip)]
    pub former_checksum: Option<u32>,
}

/// What became of a batch. Leaders tell [relays](crate::relay::parcel) by the variants' numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// It is in the log, from this offset.
    Appended(i64),
    /// It already was, from this offset.
    Repeated(i64),
    /// Its sequence number has been used, at this offset if that is known. Only [the log](crate::repeats) can tell
    /// whether that was for the same records.
    Reused(Option<i64>),
    /// Its sequence number is not the next.
    OutOfOrder,
    /// Its producer has since begun a new epoch.
    StaleEpoch,
    /// The log has lost what it knew of its producer, or never gave out that id.
    UnknownProducer,
    /// It is no repeat, and has a record that is over the limit.
    TooLarge,
    /// It is no repeat, and breaks one of its topic's rules.
    BreaksRule,
    /// It begins a new epoch, and has not been compared with its producer's latest batches.
    Uncompared,
    /// It is sound and new, but its request was refused whole for another batch's sake.
    Withheld,
    /// Another broker leads the partition.
    NotLeader,
    /// The partition's sequence numbers could not be read in time.
    Unsequenced,
    /// It may be in the log, or may yet be.
    Unknown,
    /// The partition's leader cannot write at present, and has not stored it.
    Stuck,
    /// The partition's leader gave this answer, when this broker [passed it on](crate::relay).
    #[serde(skip)]
    Relayed(Result<i64, ErrorCode>),
}

/// Fails unless the batch is the next of `stream`.
pub(super) fn check(stream: &Stream, claim: &Claim, provenance: impl FnOnce() -> Provenance) -> Result<(), Fate> {
    if stream.recent.is_empty() {
        // A producer that is told so carries on from 0 in a new epoch. A known one must not be: its first batch is only late.
        match provenance() {
            Provenance::Foreign if claim.epoch == 0 => return Err(Fate::UnknownProducer),
            Provenance::Foreign | Provenance::MaybeForgotten if claim.first > 0 => return Err(Fate::UnknownProducer),
            _ => {}
        }
    }
    let expected = if claim.epoch > stream.epoch { 0 } else { stream.next };
    if claim.epoch < stream.epoch {
        Err(Fate::StaleEpoch)
    } else if claim.first == expected || planted("log-skips-deduplication") {
        Ok(())
    } else if let Some(fate) = recognise(stream, claim) {
        reached("log-recognises-repeat");
        Err(fate)
    } else if planted("log-allows-sequence-gap") {
        Ok(())
    } else {
        reached("log-refuses-sequence-gap");
        Err(Fate::OutOfOrder)
    }
}

/// Whether the batch comes after all that `stream` has, though perhaps not next.
pub(super) fn is_ahead(stream: &Stream, claim: &Claim) -> bool {
    let distance = claim.first.wrapping_sub(stream.next) % MODULUS;
    stream.recent.is_empty() || claim.epoch > stream.epoch || claim.epoch == stream.epoch && distance < MODULUS / 2
}

/// The fate of the batch, if it may be a retry.
pub(super) fn recognise(stream: &Stream, claim: &Claim) -> Option<Fate> {
    if claim.epoch != stream.epoch {
        return None;
    }
    let mut first = stream.next;
    for batch in stream.recent.iter().rev() {
        first = first.wrapping_sub(batch.records) % MODULUS;
        if (first, batch.records) == (claim.first, claim.records) {
            let is_same = batch.checksum.is_some_and(|it| it == claim.checksum || Some(it) == claim.former_checksum)
                || planted("log-ignores-checksum");
            return Some(if is_same { Fate::Repeated(batch.offset) } else { Fate::Reused(Some(batch.offset)) });
        }
    }
    let oldest = stream.recent.first().filter(|_| stream.recent.len() == RECENT_BATCHES)?;
    let distance = first.wrapping_sub(claim.first) % MODULUS;
    let is_behind = (claim.records..MODULUS / 2).contains(&distance) && i64::from(distance) <= oldest.offset;
    is_behind.then_some(Fate::Reused(None))
}

/// Notes that the batch is in the log from `offset`.
pub(super) fn advance(stream: &mut Stream, claim: &Claim, offset: i64) {
    // The recent batches' numbers are counted back from the next, so none may lie before a gap.
    if (claim.epoch, claim.first) != (stream.epoch, stream.next) {
        stream.recent.clear();
    } else if stream.recent.len() == RECENT_BATCHES {
        stream.recent.remove(0);
    }
    (stream.epoch, stream.next) = (claim.epoch, claim.first.wrapping_add(claim.records) % MODULUS);
    stream.recent.push(RecentBatch { records: claim.records, offset, checksum: Some(claim.checksum) });
}
