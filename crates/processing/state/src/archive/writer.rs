//! Turns sorted entries into a run.

use std::ops::Range;
use std::rc::{Rc, Weak};

use weir_catalog::TokenRange;
use weir_catalog::extents::Span;
use weir_runtime::faults::crash_point;

use super::part::{PartBuilder, PartIndex};
use super::position::{OwnedPosition, Position};
use super::range::key_hash;
use super::run::{Directory, Run, SavedPart, SavedRun};
use super::schema::{ArchiveKind, Schema};
use super::summary::{SummaryBuilder, deadline_of_slot};
use super::tree::Tree;
use crate::encoding::encode_serde;
use crate::{FileWriter, Holds};

/// A part ends early if its entries take less than this, so that its filter is made in little memory.
const LEAST_BYTES_PER_ENTRY: usize = 4;
/// Longer keys are kept out of manifests, which go into every checkpoint, and cut in directories, which stay in memory.
const LONGEST_LISTED_KEY: usize = 1024;

pub struct RunWriter {
    schema: Rc<Schema>,
    file: Rc<dyn FileWriter>,
    part_bytes: usize,
    cache: Option<Caching>,
    /// Bytes that are not written yet.
    out: Vec<u8>,
    part: PartBuilder,
    part_first: OwnedPosition,
    last: Option<OwnedPosition>,
    /// In maps, the key of the part's last entry, without the name.
    last_key: Vec<u8>,
    slots: (u64, u64),
    summary: SummaryBuilder,
    /// The finished parts in `out`.
    unwritten: Vec<UnwrittenPart>,
    written: Vec<SavedPart>,
    indexes: Vec<Weak<PartIndex>>,
    written_bytes: u64,
    holds: Holds,
}

/// Where a new run's indexes, and perhaps its blocks, are cached as they are made, to save reading them back.
pub struct Caching {
    pub tree: Rc<Tree>,
    pub blocks_too: bool,
}

struct UnwrittenPart {
    first: OwnedPosition,
    bytes: Range<u64>,
    data_bytes: u64,
}

impl RunWriter {
    pub fn new(schema: &Rc<Schema>, file: Rc<dyn FileWriter>, part_bytes: usize, cache: Option<Caching>) -> RunWriter {
        RunWriter {
            schema: schema.clone(),
            file,
            part_bytes,
            cache,
            out: Vec::new(),
            part: PartBuilder::new(schema),
            part_first: OwnedPosition::default(),
            last: None,
            last_key: Vec::new(),
            slots: (u64::MAX, 0),
            summary: SummaryBuilder::default(),
            unwritten: Vec::new(),
            written: Vec::new(),
            indexes: Vec::new(),
            written_bytes: 0,
            holds: Holds::default(),
        }
    }

    /// Adds an entry after all earlier ones. Every few thousand, call [`RunWriter::write_if_due`].
    #[inline]
    pub fn push(&mut self, position: Position<'_>, value: &[u8]) {
        if self.part.entries == 0 {
            let (is_long, last) = (position.key.len() > LONGEST_LISTED_KEY, self.last.as_ref().map(OwnedPosition::get));
            self.part_first.set(if is_long { position.cut_after(last) } else { position });
        }
        let same_key = self.follow(position);
        self.slots = (self.slots.0.min(position.slot()), self.slots.1.max(position.slot()));
        self.describe(position, same_key && self.part.entries > 0, value);
        self.part.push(&mut self.out, position, same_key, value);
        if (self.out.len() - self.part.start()).max(self.part.entries * LEAST_BYTES_PER_ENTRY) >= self.part_bytes {
            self.finish_part();
        }
    }

    /// Adds an entry to the filter and to the summary.
    #[inline]
    fn describe(&mut self, position: Position<'_>, same_key: bool, value: &[u8]) {
        let (hash, filter) = (position.hash(), &mut self.part.filter);
        match self.schema.kind {
            ArchiveKind::Slots => filter.add_slot(position.slot(), hash, same_key),
            ArchiveKind::Expiring(_) | ArchiveKind::Maps => filter.add_hash(hash),
        }
        // No encoded key is the beginning of another.
        if self.schema.has_maps() && (self.part.entries == 0 || !position.key.starts_with(&self.last_key)) {
            self.schema.key_of(position.key).clone_into(&mut self.last_key);
            filter.add_hash(key_hash(position.token, &self.last_key));
        }
        let deadline = || match self.schema.kind {
            ArchiveKind::Slots => deadline_of_slot(position.slot()),
            ArchiveKind::Expiring(deadline) => deadline(value),
            ArchiveKind::Maps => i64::MAX,
        };
        self.summary.add(hash, (!value.is_empty()).then(deadline));
    }

    /// The size of the run so far.
    pub fn bytes(&self) -> u64 {
        self.written_bytes + self.out.len() as u64
    }

    /// Writes the finished parts, if there are enough of them.
    pub async fn write_if_due(&mut self) {
        if self.unwritten.len() >= self.file.parts_per_write() {
            self.write_parts().await;
        }
    }

    /// The durable run, unless it is empty.
    pub async fn finish(mut self, range: TokenRange, sequence: u64) -> Option<Run> {
        let last = self.last.take()?;
        let stand_in = (last.get().key.len() > LONGEST_LISTED_KEY).then(|| self.schema.made_up_position());
        let last = stand_in.flatten().unwrap_or(last);
        self.write_parts().await;
        let summary = std::mem::take(&mut self.summary).finish();
        let directory = if let [only] = self.written.as_slice()
            && only.first.get().key.len() <= LONGEST_LISTED_KEY
        {
            Directory::Inline(only.clone(), summary)
        } else {
            encode_serde(&self.written, &mut self.out);
            Directory::Stored(self.write().await, summary)
        };
        let spans = Span::cover_by_extent(self.written.iter().map(|part| part.span).chain([directory.span()]));
        let slots = self.slots.0..=self.slots.1;
        let run = Run::new(
            SavedRun { range, bytes: self.written_bytes, sequence, slots, last, directory, spans },
            self.holds,
        );
        run.set_parts(self.written);
        for (number, index) in self.indexes.into_iter().enumerate() {
            run.part(number).index.replace(index);
        }
        Some(run)
    }

    /// Checks the order, and says whether the last entry had the same key.
    #[inline]
    fn follow(&mut self, position: Position<'_>) -> bool {
        let Some(last) = &mut self.last else {
            self.last = Some(position.into_owned());
            return false;
        };
        let same_key = position.has_key_of(last.get());
        if same_key {
            assert!(position.slot() < last.get().slot(), "{position:?} follows {last:?} in a run");
            last.set_slot(position.slot());
        } else {
            assert!(position > last.get(), "{position:?} follows {last:?} in a run");
            last.set(position);
        }
        same_key
    }

    fn finish_part(&mut self) {
        let start = self.part.start();
        let index = self.part.finish(&mut self.out, self.part_first.get());
        encode_serde(&*index, &mut self.out);
        self.unwritten.push(UnwrittenPart {
            first: self.part_first.clone(),
            bytes: start as u64..self.out.len() as u64,
            data_bytes: index.data_bytes as u64,
        });
        let Some(Caching { tree, blocks_too }) = &self.cache else { return };
        for block in (0..index.blocks()).filter(|_| *blocks_too) {
            tree.cache_block(&index, block, &self.out[start..][index.block_bytes(block)]);
        }
        self.indexes.push(Rc::downgrade(&index));
        tree.cache.borrow_mut().add_index(index);
        tree.shrink_cache();
    }

    async fn write_parts(&mut self) {
        if self.part.entries > 0 {
            self.finish_part();
        }
        if self.unwritten.is_empty() {
            return;
        }
        let span = self.write().await;
        let saved =
            |UnwrittenPart { first, bytes, data_bytes }| SavedPart { first, span: span.slice(bytes), data_bytes };
        self.written.extend(self.unwritten.drain(..).map(saved));
    }

    async fn write(&mut self) -> Span {
        let room = Vec::with_capacity(self.out.len() + self.out.len() / 16);
        let bytes = std::mem::replace(&mut self.out, room);
        crash_point("archive-before-write");
        let (span, holds) = self.file.write(&[bytes.into()]).await;
        crash_point("archive-after-write");
        // One hold keeps a whole extent.
        if self.written.last().is_none_or(|part| part.span.extent != span.extent) {
            self.holds.add(&holds);
        }
        self.written_bytes += span.length;
        span
    }
}
