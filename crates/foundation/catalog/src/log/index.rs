//! Where each partition's records lie.
//!
//! A partition's index is a B-tree that grows only on the right. The catalog holds just that right edge: once it has a
//! page's worth of entries of one level, a broker stores them with its next flush, and one entry of the level above
//! takes their place. So the catalog's share grows with the logarithm of the log's length.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

use super::order::Eras;
use super::peaks::Peaks;
use super::recoding::Recoded;
use super::segments::Segments;
use super::{BrokerId, ClockErrors, PartitionId, Rewriting, Sequences, StagedPage, Unmoved};
use crate::extents::{BLOCK_BYTES, Extents, Span};
use crate::{Catalog, Query};

/// The most that an entry takes in a page.
const ENCODED_ENTRY_BYTES: u64 = 72;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Partition {
    pub leader: Option<BrokerId>,
    pub bounds: Bounds,
    #[serde(default)]
    pub clock_errors: ClockErrors,
    #[serde(default)]
    pub eras: Eras,
    #[serde(default)]
    pub peaks: Peaks,
    /// In order of offset, with gaps only where offsets have [jumped](super::gaps). Levels never rise from one to the next.
    pub entries: Vec<Entry>,
    /// Its records before those.
    #[serde(default)]
    pub recoded: Recoded,
    /// And those before them.
    #[serde(default)]
    pub segments: Segments,
    /// As [its topic](super::Topic::is_output) says.
    #[serde(default)]
    pub is_output: bool,
    #[serde(default)]
    pub sequences: Sequences,
    /// Where a rewrite may have [cut](Entry::starting_at) a page. The size of a page with such an offset is an estimate.
    #[serde(default)]
    cuts: BTreeSet<i64>,
    /// The offsets that it passed over when its topic was [brought back](super::UndeleteTopic), each from and up to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passed_over: Vec<(i64, i64)>,
}

/// The offsets that a partition holds. They only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The oldest that retention has left. It is 0 until a record has gone, so a reader from there on misses nothing.
    pub start: i64,
    /// Where the partition began. Lower offsets may have been a deleted topic's.
    #[serde(default)]
    pub origin: i64,
    /// The one that the next record will get.
    pub end: i64,
}

impl Bounds {
    /// The lowest offset that a record can have now.
    pub fn earliest(self) -> i64 {
        self.start.max(self.origin)
    }
}

/// A stretch of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// At level 0, `span` holds a [piece](super::StagedPiece) of the log. Above, it holds a page of entries of the level below.
    pub level: u8,
    /// See `level`.
    pub span: Span,
    /// The first offset.
    pub base_offset: i64,
    /// The offset after the last.
    pub next_offset: i64,
    /// No record has a higher timestamp. None need have this one.
    pub max_timestamp: i64,
    /// The size of all the pieces, once those that are recoded have been decoded. For a page that was cut, an estimate.
    pub bytes: u64,
}

/// Entries that the catalog would like to be rid of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Whose they are.
    pub partition: PartitionId,
    /// Neighbours of one level. Never empty.
    pub entries: Vec<Entry>,
}

impl Partition {
    pub fn empty(bounds: Bounds) -> Partition {
        Partition { bounds, ..Partition::default() }
    }

    /// The offset after its last record. That is its end, unless offsets have jumped since.
    pub fn end_of_records(&self) -> i64 {
        self.entries.last().map_or(self.start_of_flushes(), |last| last.next_offset)
    }

    /// The first offset that is still read from where it was flushed.
    pub fn start_of_flushes(&self) -> i64 {
        self.start_of_shared().max(self.recoded.end)
    }

    /// The first offset that is read from extents which other partitions share.
    pub fn start_of_shared(&self) -> i64 {
        self.bounds.start.max(self.segments.end)
    }

    /// Whether some of those have been recoded there.
    pub fn has_recoded_records(&self) -> bool {
        self.recoded.end > self.start_of_shared()
    }

    /// The entries that may have records from `offset` on.
    pub fn entries_from(&self, offset: i64) -> impl DoubleEndedIterator<Item = &Entry> {
        let segments = &self.segments.entries;
        let segments = &segments[segments.partition_point(|entry| entry.next_offset <= offset)..];
        segments.iter().chain(&self.recoded.entries).chain(&self.entries)
    }

    /// About how many bytes the records between two offsets take.
    pub fn bytes_between(&self, from: i64, to: i64) -> u64 {
        self.entries_from(from).map(|entry| entry.bytes_between(from, to)).sum()
    }

    /// Where it can start, and surely still have `bytes`. A page whose size is an estimate counts for nothing.
    pub fn start_for_keeping(&self, bytes: u64, version: ClusterVersion) -> Option<i64> {
        let mut kept = 0;
        let mut newest_first = self.entries_from(self.bounds.start).rev();
        let unneeded = newest_first.find(|entry| {
            let has_enough = kept >= bytes;
            if version < ClusterVersion::SECOND || !self.may_be_cut(entry) {
                kept += entry.bytes;
            }
            has_enough
        });
        unneeded.map(|entry| entry.next_offset)
    }

    fn may_be_cut(&self, entry: &Entry) -> bool {
        let offsets = entry.base_offset..entry.next_offset;
        // Cluster version 1 noted no cuts. Its latest are where the rewrites have got to.
        entry.level > 0
            && self.cuts.iter().chain([&self.segments.end, &self.recoded.end]).any(|cut| offsets.contains(cut))
    }

    /// Notes that the records of `step` have a new page. Its size is exact, unless it has taken over a page unread.
    pub fn note_cuts(&mut self, Rewriting { from, to, .. }: Rewriting, unmoved: &Unmoved, version: ClusterVersion) {
        if version >= ClusterVersion::SECOND {
            self.cuts.retain(|cut| *cut >= self.bounds.start && !(from..to).contains(cut));
            self.cuts.extend([to].into_iter().chain(unmoved.has_page.then_some(to.saturating_sub(1))));
        }
    }

    /// Adds a piece that decodes to so many `bytes` at the end, and gives its offset.
    pub fn push(&mut self, span: Span, bytes: u64, records: u32, max_timestamp: i64) -> i64 {
        let base_offset = self.bounds.end;
        let next_offset = base_offset + i64::from(records);
        self.bounds.end = next_offset;
        self.entries.push(Entry { level: 0, span, base_offset, next_offset, max_timestamp, bytes });
        base_offset
    }

    pub fn trim(&mut self, extents: &mut Extents, start: i64) {
        if start > self.bounds.earliest() {
            self.bounds.start = start;
            self.entries.retain(|entry| entry.next_offset > start);
            self.recoded.entries.retain(|entry| entry.next_offset > start);
            self.segments.trim(extents, start);
        }
    }

    /// Lets go of all its records, for good.
    pub fn clear(&mut self, extents: &mut Extents) {
        self.trim(extents, self.bounds.end);
    }
}

/// All the pages that a partition's `entries` can fill, oldest first.
pub(super) fn full_pages(
    partition: PartitionId,
    mut entries: &[Entry],
    page_entries: usize,
) -> impl Iterator<Item = Page> {
    let levels = std::iter::from_fn(move || {
        let level = entries.first().filter(|_| entries.len() >= page_entries)?.level;
        entries.split_off(..entries.partition_point(|entry| entry.level == level))
    });
    levels
        .flat_map(move |level| level.chunks_exact(page_entries))
        .map(move |it| Page { partition, entries: it.to_vec() })
}

/// Swaps some `entries` for the page that holds them, unless retention or another broker has changed them meanwhile.
pub(super) fn fold(entries: &mut Vec<Entry>, page: &StagedPage, span: Span) {
    let first = entries.partition_point(|entry| entry.level > page.level);
    let end = entries.partition_point(|entry| entry.next_offset <= page.next_offset);
    let Some(folded @ [oldest, .., newest]) = entries.get(first..end) else { return };
    let (base_offset, next_offset) = (oldest.base_offset, newest.next_offset);
    if (newest.level, base_offset, next_offset) == (page.level, page.base_offset, page.next_offset) {
        entries.splice(first..end, [Entry::of_page(folded, span)]);
    }
}

/// Takes out what `entries` have before `offset`, which no piece goes across. Gives those that went whole.
pub(super) fn cut_before(entries: &mut Vec<Entry>, offset: i64) -> Vec<Entry> {
    let gone = Vec::from_iter(entries.drain(..entries.partition_point(|entry| entry.next_offset <= offset)));
    if let Some(first) = entries.first_mut() {
        *first = first.starting_at(offset);
    }
    gone
}

impl Entry {
    /// The one that stands for the page at `span`, which has at least one entry.
    pub fn of_page(page: &[Entry], span: Span) -> Entry {
        let (Entry { level, base_offset, .. }, next_offset) = (page[0], page[page.len() - 1].next_offset);
        let max_timestamp = page.iter().map(|entry| entry.max_timestamp).fold(i64::MIN, i64::max);
        let bytes = page.iter().map(|entry| entry.bytes).sum();
        Entry { level: level + 1, span, base_offset, next_offset, max_timestamp, bytes }
    }

    /// Those of the entries of its `page` that still count. The first ones may have been [rewritten](super::Rewrite) since.
    pub fn children(self, page: Vec<Entry>) -> impl Iterator<Item = Entry> {
        let start = if planted("log-reads-rewritten-pieces") { i64::MIN } else { self.base_offset };
        page.into_iter().filter(move |child| child.next_offset > start).map(move |child| child.starting_at(start))
    }

    /// A piece's batches take their offsets from its entry, so only that of a page can be cut.
    #[must_use]
    pub fn starting_at(self, offset: i64) -> Entry {
        match self.level > 0 && self.base_offset < offset {
            true => Entry { base_offset: offset, bytes: self.bytes_between(offset, self.next_offset), ..self },
            false => self,
        }
    }

    /// Takes its records to be of one size.
    pub(super) fn bytes_between(&self, from: i64, to: i64) -> u64 {
        let count = |from: i64, to: i64| to.saturating_sub(from).max(0) as u128;
        let within = count(from.max(self.base_offset), to.min(self.next_offset));
        (u128::from(self.bytes) * within).div_ceil(count(self.base_offset, self.next_offset).max(1)) as u64
    }

    /// What it takes at least to read all of it: its batches' size, but a block for each entry of level 0.
    ///
    /// So whoever limits this also limits how many entries and pages there are, however small the batches.
    pub fn read_bytes(&self) -> u64 {
        let entries = if self.level == 0 { 1 } else { self.span.length.div_ceil(ENCODED_ENTRY_BYTES) };
        self.bytes.max(entries * BLOCK_BYTES)
    }
}

/// Records that a reader is looking for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Want {
    /// Where to look.
    pub partition: PartitionId,
    /// The lowest offset of interest.
    pub offset: i64,
    /// Stretches whose timestamps are all lower are passed over.
    pub timestamp: i64,
    /// How much would be enough, as [`Entry::read_bytes`] counts it.
    pub bytes: u64,
}

impl Want {
    /// The first of `entries` that are needed. Reading their pages and selecting again leads down to the records.
    pub fn select(&self, entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
        let is_wanted = |entry: &Entry| entry.next_offset > self.offset && entry.max_timestamp >= self.timestamp;
        let (mut selected, mut bytes) = (Vec::new(), 0);
        for entry in entries.into_iter().filter(is_wanted) {
            selected.push(entry);
            // Nearly all of a page that starts too early may be of no use.
            bytes += if entry.level > 0 && entry.base_offset < self.offset { 0 } else { entry.read_bytes() };
            if bytes >= self.bytes.max(1) {
                break;
            }
        }
        selected
    }
}

/// Asks, for each want, for its partition's bounds and the entries that it [selects](Want::select) within them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindRecords(pub Vec<Want>);

impl Query for FindRecords {
    type Reply = Vec<(Bounds, Vec<Entry>)>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let locate = |want: &Want| {
            let partition = log.partitions.get(want.partition.0 as usize)?;
            let want = Want { offset: want.offset.max(partition.bounds.start), ..*want };
            Some((partition.bounds, want.select(partition.entries_from(want.offset).copied())))
        };
        self.0.iter().map(|want| locate(want).unwrap_or_default()).collect()
    }
}
