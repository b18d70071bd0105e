//! Where each partition's sequence numbers lie.
//!
//! A producer's batches for one partition are a *stream*, and the partition's leader must know how far each has got. The
//! catalog keeps only a list of places on the stores, as a log-structured merge tree does:
//!
//! - Each piece of a flush begins with a *note*, which says whose batches it has. So a note commits with its records.
//! - Every few seconds the leader merges the notes into a sorted *run*, and small runs into larger ones.
//!
//! Both keep their extents alive, whatever retention does. So no stream is ever forgotten, short of a loss that an
//! operator has accepted.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{BrokerId, Log, PartitionId, ProducerId, Producers, UserId};
use crate::extents::{ExtentId, Extents, Refusal, Span};
use crate::{Catalog, Command, Context, Query};

/// So few streams are not worth a run. A partition with a few steady producers thus never writes one.
pub const MOST_INLINE_STREAMS: usize = 8;
/// The runs in a sealed extent are written again once it has this many times their bytes.
const SPARSENESS: u64 = 4;

/// One partition's streams. The newest word on a stream is in `notes`, or else `inline`, or else the last run that has it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequences {
    /// Grows with each merge.
    pub version: u64,
    /// Oldest first.
    pub runs: Vec<Run>,
    /// The runs know of all batches before this offset.
    pub runs_end: i64,
    /// The streams that had a batch between `runs_end` and the first note. Weir 0.1.0 may have left any number.
    pub inline: Vec<(StreamId, Stream)>,
    /// Those that have not been merged, oldest first, each with the offset of its piece.
    pub notes: Vec<(i64, Span)>,
}

/// Names a stream within its partition. Ids are easy to guess, so each user has streams that no other can disturb.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// Who sends it.
    pub user: UserId,
    /// Which of that user's producers does.
    pub producer: ProducerId,
}

/// How far a stream has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// Raised by the producer when it starts counting again.
    pub epoch: i16,
    /// The sequence number that its next batch must have.
    pub next: u32,
    /// Its last few batches in this epoch, oldest first. There are none only if it has not begun.
    pub recent: VecDeque<RecentBatch>,
}

/// What it takes to answer the retry of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecentBatch {
    /// How many records it has.
    #[serde(rename = "r")]
    pub records: u32,
    /// The offset of the first.
    #[serde(rename = "o")]
    pub offset: i64,
    /// A CRC of it as it was sent, which its retries share. Weir 0.1.0 kept none.
    #[serde(rename = "c")]
    pub checksum: Option<u32>,
}

/// Streams in order of id, in blocks, and then a directory of the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    /// All of it.
    pub span: Span,
    /// The size of the directory.
    pub directory_bytes: u32,
}

impl super::Log {
    pub(crate) fn references_of_sequences(&self) -> impl Iterator<Item = ExtentId> {
        self.partitions.iter().flat_map(|partition| partition.sequences.references())
    }
}

impl Sequences {
    pub(super) fn add_note(&mut self, extents: &mut Extents, offset: i64, span: Span) {
        extents.retain(span.extent);
        self.notes.push((offset, span));
    }

    /// Forgets every stream. A merge that is under way is then refused.
    pub(super) fn clear(&mut self, extents: &mut Extents) {
        self.references().for_each(|extent| extents.release(extent));
        *self = Sequences { version: self.version + 1, ..Sequences::default() };
    }

    pub(super) fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.runs.iter().map(|run| run.span.extent).chain(self.notes.iter().map(|(_, span)| span.extent))
    }

    fn merge(&mut self, extents: &mut Extents, merge: Merge, span: Span) -> bool {
        if merge.version != self.version && !planted("log-takes-stale-merge") {
            reached("log-refuses-stale-merge");
            return false;
        }
        let mut replaced = Vec::new();
        match merge.into {
            MergedInto::Inline(streams) => self.inline = streams,
            MergedInto::Run { kept_runs, directory_bytes, .. } => {
                replaced.extend(self.runs.drain(kept_runs.min(self.runs.len())..).map(|run| run.span));
                if span.length > 0 {
                    extents.retain(span.extent);
                    self.runs.push(Run { span, directory_bytes });
                }
                (self.runs_end, self.inline) = (merge.end, Vec::new());
            }
        }
        self.version += 1;
        let is_merged = |offset: i64| offset < merge.end || planted("log-merge-drops-later-notes");
        replaced.extend(self.notes.extract_if(.., |(offset, _)| is_merged(*offset)).map(|(_, span)| span));
        replaced.into_iter().for_each(|span| extents.release(span.extent));
        true
    }
}

/// Replaces notes and runs with what a broker has merged them into.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeSequences {
    /// The new runs of all `merges`, back to back. There may be none.
    pub chunk: Span,
    /// One for each partition at most.
    pub merges: Vec<Merge>,
}

/// One partition's part of [`MergeSequences`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    /// Whose streams they are.
    pub partition: PartitionId,
    /// The [`Sequences::version`] that was merged. Nothing changes if another merge has come since.
    pub version: u64,
    /// It covers the notes before this offset, and all that is inline.
    pub end: i64,
    /// Where the streams now are.
    pub into: MergedInto,
}

/// The result of a [`Merge`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MergedInto {
    /// The catalog is to keep them.
    Inline(Vec<(StreamId, Stream)>),
    /// They are in a new run.
    Run {
        /// It also covers all runs but so many of the oldest.
        kept_runs: usize,
        /// Its size. With 0 there is no run, and all that it would cover is given up.
        bytes: u32,
        /// The size of its directory.
        directory_bytes: u32,
    },
}

impl Merge {
    /// How much of the chunk it has.
    pub fn bytes(&self) -> u64 {
        match self.into {
            MergedInto::Inline(_) => 0,
            MergedInto::Run { bytes, .. } => bytes.into(),
        }
    }
}

impl Command for MergeSequences {
    /// For each merge, whether it was made.
    type Reply = Result<Vec<bool>, Refusal>;

    fn apply(self, Catalog { log, extents, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let mut rest = Span { length: self.merges.iter().map(Merge::bytes).sum(), ..self.chunk };
        let new_extent = (rest.length > 0).then_some(rest.extent);
        if let Some(extent) = new_extent {
            extents.check_confirm(rest)?;
            extents.confirm(rest);
            // Its last reference may be a run that one merge replaces before the next adds its own.
            extents.retain(extent);
        }
        let are_made = Vec::from_iter(self.merges.into_iter().map(|merge| {
            let (partition, span) = (merge.partition.0 as usize, rest.split_off_front(merge.bytes()));
            log.partitions.get_mut(partition).is_some_and(|partition| partition.sequences.merge(extents, merge, span))
        }));
        new_extent.into_iter().for_each(|extent| extents.release(extent));
        Ok(are_made)
    }
}

/// Asks which ids have been given out, and for the end and the sequences of each of these partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSequences(pub Vec<PartitionId>);

impl Query for ReadSequences {
    type Reply = (Producers, Vec<(i64, Sequences)>);

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let read = |id: &PartitionId| log.partitions.get(id.0 as usize).map(|it| (it.bounds.end, it.sequences.clone()));
        (log.producers.clone(), self.0.iter().map(|id| read(id).unwrap_or_default()).collect())
    }
}

/// Asks which of the partitions that a broker leads have sequences to merge. Deleted ones fall to the first that serves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DueMerges(pub BrokerId);

impl Query for DueMerges {
    /// Each with the place of its oldest run that keeps a nearly dead extent alive, if it has such a run.
    type Reply = Vec<(PartitionId, Option<usize>)>;

    fn answer(&self, Catalog { log, extents, .. }: &Catalog) -> Self::Reply {
        let live_bytes = log.bytes_in_runs();
        let is_stranded = |run: &Run| {
            let extent = run.span.extent;
            extents.sealed_bytes(extent).is_some_and(|bytes| bytes > SPARSENESS * live_bytes[&extent])
        };
        let first = log.layout.serving().next().map(|broker| broker.id);
        let led = (0..).map(PartitionId).zip(&log.partitions).filter(|(_, it)| it.leader.or(first) == Some(self.0));
        let due = led.filter_map(|(id, partition)| {
            let Sequences { runs, inline, notes, .. } = &partition.sequences;
            let stranded = runs.iter().position(is_stranded);
            (stranded.is_some() || !notes.is_empty() || inline.len() > MOST_INLINE_STREAMS).then_some((id, stranded))
        });
        due.collect()
    }
}

impl Log {
    /// For each extent that has any.
    fn bytes_in_runs(&self) -> BTreeMap<ExtentId, u64> {
        let mut bytes = BTreeMap::new();
        for Run { span, .. } in self.partitions.iter().flat_map(|partition| &partition.sequences.runs) {
            *bytes.entry(span.extent).or_default() += span.length;
        }
        bytes
    }
}
