use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::index::{fold, full_pages};
use super::{BrokerId, Log, Page, PartitionId, Stamp};
use crate::extents::{ExtentId, Extents, Refusal, Span};
use crate::{Catalog, Command, Context};

/// Commits one flush of a broker. Until this is applied, the staged bytes are no part of the log.
///
/// The broker has chosen the batches and their offsets, from what it knows of each partition. That depends only on the
/// partition's records so far. So the catalog takes a range only if the partition still ends where the range begins,
/// and this fences a broker that was paused or replaced, for however long.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// The staged bytes: the pieces of all `ranges` and then all of `pages`, back to back. There may be none.
    pub chunk: Span,
    /// The [limit](super::LogLimits::max_record_bytes) that the broker applied.
    pub max_record_bytes: usize,
    /// The append time that the broker gave the batches.
    #[serde(rename = "t")]
    pub appended_ms: i64,
    /// With that, it makes the flush's [`Stamp`].
    #[serde(default)]
    pub era: u32,
    /// One for each partition that was sent a batch.
    pub ranges: Vec<StagedRange>,
    /// Pages that an earlier reply asked for.
    pub pages: Vec<StagedPage>,
}

/// What one flush adds to one partition. The voters sync thousands a second, so the fields have short tags.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedRange {
    /// Where it is to go.
    #[serde(rename = "p")]
    pub partition: PartitionId,
    /// Where the broker believes that the partition ends.
    #[serde(rename = "o")]
    pub base_offset: i64,
    /// None if the broker has refused every batch, and only needs to know that it was right to.
    #[serde(rename = "s")]
    pub pieces: Vec<StagedPiece>,
    /// It is new in cluster version 3.
    #[serde(rename = "c", default, skip_serializing_if = "Option::is_none")]
    pub coding: Option<Coding>,
}

/// What the catalog must know of a range with coded pieces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coding {
    /// The size of each piece once it is decoded. Retention, and every limit on memory, go by that.
    #[serde(rename = "b")]
    pub decoded_bytes: Vec<u32>,
    /// Where the parts of the [dictionary](super::StoredDictionary) lie that they need.
    #[serde(rename = "d")]
    pub dictionary: BTreeSet<ExtentId>,
}

/// A part of a range that is small enough to be read whole. It gets an entry in the index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedPiece {
    /// The size of its note and its batches.
    #[serde(rename = "b")]
    pub bytes: u32,
    /// The size of the [note](super::Sequences::notes) with which it begins. 0 if no producer of it is idempotent.
    #[serde(rename = "n")]
    pub note_bytes: u32,
    /// How many records it has.
    #[serde(rename = "r")]
    pub records: u32,
    /// Their highest timestamp.
    #[serde(rename = "t")]
    pub max_timestamp: i64,
}

/// A [`Page`] that has been stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedPage {
    /// Whose entries it holds.
    pub partition: PartitionId,
    /// Its size.
    pub bytes: u32,
    /// The level of its entries.
    pub level: u8,
    /// Their first offset.
    pub base_offset: i64,
    /// The offset after their last.
    pub next_offset: i64,
}

/// The outcome of an [`Append`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Appended {
    /// For each range, whether it is in the log. If not, nothing that the broker decided for that partition holds.
    pub are_taken: Vec<bool>,
    /// To be stored with the next flush. If they are not, they are asked for again.
    pub pages: Vec<Page>,
    /// The [version](super::Layout::version) that the layout had.
    #[serde(default)]
    pub layout_version: u64,
}

impl StagedRange {
    fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| u64::from(piece.bytes)).sum()
    }

    fn decoded_sizes(&self) -> impl Iterator<Item = u64> {
        let decoded = |place: usize| self.coding.as_ref()?.decoded_bytes.get(place).copied();
        self.pieces.iter().enumerate().map(move |(place, piece)| decoded(place).unwrap_or(piece.bytes).into())
    }
}

impl Command for Append {
    type Reply = Result<Appended, Refusal>;

    fn apply(self, Catalog { log, extents, plan, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        let sizes = self.ranges.iter().map(StagedRange::bytes).chain(self.pages.iter().map(|page| page.bytes.into()));
        let mut rest = Span { length: sizes.sum(), ..self.chunk };
        let chunk = rest;
        if chunk.length > 0 {
            extents.check_confirm(chunk)?;
            extents.confirm(chunk);
        }

        // Otherwise one broker might refuse a batch for good, and another's earlier flush then store it.
        let has_limit = self.max_record_bytes == log.layout.limits.max_record_bytes;
        let broker = log.layout.broker_of(context.session).map(|broker| broker.id).filter(|_| has_limit);
        let origin_ms = self.appended_ms.saturating_sub_unsigned(context.running_ms);
        let era = if log.layout.rules.keeps_order { self.era } else { 0 };
        if era > 0 {
            log.latest_stamp = log.latest_stamp.max(Stamp { era, appended_ms: self.appended_ms });
        }
        let (mut are_taken, mut new_bytes) = (Vec::new(), self.pages.iter().map(|page| u64::from(page.bytes)).sum());
        for range in &self.ranges {
            let span = rest.split_off_front(range.bytes());
            let is_taken = log.may_take(range, broker)
                && range.coding.iter().all(|coding| log.keep_keys(extents, &coding.dictionary, context));
            if is_taken {
                log.take(extents, range, span, origin_ms, era);
                new_bytes += range.decoded_sizes().sum::<u64>();
            }
            are_taken.push(is_taken);
            let peak = range.pieces.iter().map(|piece| piece.max_timestamp).max();
            if let Some(peak) = peak.filter(|_| is_taken && plan.version >= ClusterVersion::THIRD) {
                log.partitions[range.partition.0 as usize].note_peak(range.base_offset, peak);
            }
        }
        if chunk.length > 0 {
            log.history.note_write(extents, chunk.extent, new_bytes, context.index);
        }
        for page in &self.pages {
            let span = rest.split_off_front(page.bytes.into());
            if log.is_living(page.partition) {
                fold(&mut log.partitions[page.partition.0 as usize].entries, page, span);
            }
        }
        Ok(Appended {
            are_taken,
            layout_version: log.layout.version,
            pages: self.ranges.iter().flat_map(|range| log.full_pages(range.partition)).collect(),
        })
    }
}

impl Log {
    fn may_take(&self, range: &StagedRange, broker: Option<BrokerId>) -> bool {
        // Another broker's range would be safe to take, but the leader's readers would not hear of it.
        let partition = self.partitions.get(range.partition.0 as usize).filter(|partition| !partition.is_output);
        let Some(partition) = partition.filter(|partition| broker.is_some() && partition.leader == broker) else {
            reached("log-append-by-former-leader");
            return false;
        };
        if range.base_offset != partition.bounds.end && !planted("log-takes-stale-range") {
            reached("log-refuses-stale-range");
            return false;
        }
        true
    }

    fn take(&mut self, extents: &mut Extents, range: &StagedRange, mut span: Span, origin_ms: i64, era: u32) {
        let partition = &mut self.partitions[range.partition.0 as usize];
        for (piece, bytes) in range.pieces.iter().zip(range.decoded_sizes()) {
            extents.note_input(bytes);
            partition.note_clock_error(origin_ms.saturating_sub(*self.clock_origin_ms.get_or_insert(origin_ms)));
            partition.eras.note(partition.bounds.end, era);
            let span = span.split_off_front(piece.bytes.into());
            let offset = partition.push(span, bytes, piece.records, piece.max_timestamp);
            if (1..=piece.bytes).contains(&piece.note_bytes) {
                partition.sequences.add_note(extents, offset, Span { length: piece.note_bytes.into(), ..span });
            }
        }
    }

    pub(super) fn full_pages(&self, partition: PartitionId) -> impl Iterator<Item = Page> {
        let entries = self.partitions.get(partition.0 as usize).map(|it| &it.entries[..]);
        full_pages(partition, entries.unwrap_or_default(), self.policy.page_entries)
    }
}

impl Span {
    pub(super) fn split_off_front(&mut self, length: u64) -> Span {
        let front = Span { length, ..*self };
        (self.offset, self.length) = (self.offset + length, self.length - length);
        front
    }
}
