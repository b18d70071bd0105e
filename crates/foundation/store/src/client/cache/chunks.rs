//! Which chunks the cache has, and which go first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use weir_catalog::extents::{ExtentId, Span};
use weir_runtime::{File, Moment};

use crate::blocks;

/// 256 KiB. A look-up that misses fetches this for a file of about 50 kB, in about the same time.
pub(super) const CHUNK_BLOCKS: u64 = 64;
/// A look-up reads from up to a few hundred, and opening one takes another thread.
const MOST_OPEN_FILES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Chunk {
    pub object: ExtentId,
    pub number: u64,
}

impl Chunk {
    /// The blocks of `span` in each chunk, if it lies in an object.
    pub fn pieces_of(span: Span) -> impl Iterator<Item = (Chunk, Range<u64>)> {
        let Range { start, end } = if span.extent.is_object() && span.length > 0 { span.blocks() } else { 0..0 };
        let chunks =
            (start / CHUNK_BLOCKS..end.div_ceil(CHUNK_BLOCKS)).map(move |number| Chunk { object: span.extent, number });
        chunks.map(move |chunk| (chunk, start.max(chunk.blocks().start)..end.min(chunk.blocks().end)))
    }

    /// An object's last chunk may have fewer.
    pub fn blocks(self) -> Range<u64> {
        self.number * CHUNK_BLOCKS..(self.number + 1) * CHUNK_BLOCKS
    }

    /// Where some of the object's `blocks` lie, counted from the start of this chunk.
    pub fn bytes_of(self, blocks: &Range<u64>) -> Range<u64> {
        let offset = |block: u64| blocks::stored_bytes(block - self.blocks().start);
        offset(blocks.start)..offset(blocks.end)
    }
}

/// Why a chunk is wanted. The first kind is the first to go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Use {
    /// It is read once, or fetched in case a query comes.
    Passing,
    /// A query has read it.
    Lasting,
}

#[derive(Default)]
pub(super) struct Chunks {
    entries: BTreeMap<Chunk, Entry>,
    by_worth: BTreeSet<(Use, Moment, Chunk)>,
    /// In the order in which they were opened.
    open: VecDeque<Chunk>,
    bytes: u64,
}

struct Entry {
    bytes: u64,
    usage: Use,
    used_at: Moment,
    file: Option<Rc<dyn File>>,
}

impl Chunks {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn contains(&self, chunk: Chunk) -> bool {
        self.entries.contains_key(&chunk)
    }

    pub fn insert(&mut self, chunk: Chunk, bytes: u64, usage: Use, now: Moment) {
        self.remove(chunk);
        self.entries.insert(chunk, Entry { bytes, usage, used_at: now, file: None });
        self.by_worth.insert((usage, now, chunk));
        self.bytes += bytes;
    }

    pub fn remove(&mut self, chunk: Chunk) {
        if let Some(Entry { bytes, usage, used_at, .. }) = self.entries.remove(&chunk) {
            self.by_worth.remove(&(usage, used_at, chunk));
            self.bytes -= bytes;
        }
    }

    /// Notes a use of `chunk`, and says whether it is here.
    pub fn touch(&mut self, chunk: Chunk, usage: Use, now: Moment) -> bool {
        let Some(entry) = self.entries.get_mut(&chunk) else { return false };
        self.by_worth.remove(&(entry.usage, entry.used_at, chunk));
        (entry.usage, entry.used_at) = (entry.usage.max(usage), now);
        self.by_worth.insert((entry.usage, now, chunk));
        true
    }

    pub fn open_file(&self, chunk: Chunk) -> Option<Rc<dyn File>> {
        self.entries.get(&chunk)?.file.clone()
    }

    pub fn keep_open(&mut self, chunk: Chunk, file: Rc<dyn File>) {
        let Some(entry) = self.entries.get_mut(&chunk) else { return };
        entry.file = Some(file);
        self.open.push_back(chunk);
        if self.open.len() > MOST_OPEN_FILES
            && let Some(oldest) = self.open.pop_front().and_then(|oldest| self.entries.get_mut(&oldest))
        {
            oldest.file = None;
        }
    }

    /// Those that have to go so that no more than `budget` bytes stay.
    pub fn beyond(&self, budget: u64) -> Vec<Chunk> {
        let mut left = self.bytes;
        let is_excess = |chunk: &Chunk| {
            left -= self.entries[chunk].bytes;
            left + self.entries[chunk].bytes > budget
        };
        self.by_worth.iter().map(|(.., chunk)| *chunk).take_while(is_excess).collect()
    }

    /// Those that no query has read, and whose last use was so long ago that it `is_old`.
    pub fn passed(&self, is_old: impl Fn(Moment) -> bool) -> Vec<Chunk> {
        let passed = self.by_worth.iter().take_while(|(usage, used_at, _)| *usage == Use::Passing && is_old(*used_at));
        passed.map(|(.., chunk)| *chunk).collect()
    }

    /// The first `most` objects from `first` on.
    pub fn objects_from(&self, first: ExtentId, most: usize) -> Vec<ExtentId> {
        let from = |object| Some(self.entries.range(Chunk { object, number: 0 }..).next()?.0.object);
        std::iter::successors(from(first), |last| from(ExtentId(last.0.checked_add(1)?))).take(most).collect()
    }

    pub fn of_object(&self, object: ExtentId) -> impl Iterator<Item = Chunk> {
        self.entries.range(Chunk { object, number: 0 }..=Chunk { object, number: u64::MAX }).map(|(chunk, _)| *chunk)
    }
}
