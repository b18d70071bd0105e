//! A part of a run: some blocks, and then an index and a filter of them, which are loaded as one.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::Token;
use weir_catalog::extents::BLOCK_BYTES;

use super::block::{Block, PAGE_ENTRIES, PageWriter};
use super::filter::{Filter, FilterBuilder};
use super::position::Position;
use super::schema::Schema;
use crate::encoding::decode_serde;

const BLOCK: usize = BLOCK_BYTES as usize;

/// About what a page takes beside its entries. With less than twice this left, a block is padded.
const PAGE_OVERHEAD: usize = 56;
/// Entries that pack very well are cut into several blocks within one of the store's, since a block may be unpacked whole.
const MOST_UNPACKED_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub struct PartIndex {
    fences: Vec<Fence>,
    /// The fences' keys.
    keys: Bytes,
    /// Where the last block ends.
    pub data_bytes: usize,
    pub filter: Filter,
    /// Whether a lookup has used it since the cache last looked.
    #[serde(skip)]
    pub was_used: Cell<bool>,
}

/// The fence of a block's first page, and where the block lies.
#[derive(Serialize, Deserialize)]
struct Fence {
    token: Token,
    slot: u64,
    key: Range<u32>,
    offset: usize,
    #[serde(skip)]
    cached: RefCell<Weak<Block>>,
}

impl PartIndex {
    pub fn decode(mut bytes: &[u8]) -> PartIndex {
        decode_serde(&mut bytes).expect("an index that passed its checksum is one that we wrote")
    }

    pub fn blocks(&self) -> usize {
        self.fences.len()
    }

    /// The number of the only block that could hold `position`, which must not lie before the part.
    pub fn block_for(&self, position: Position<'_>) -> usize {
        self.fences.partition_point(|fence| self.position(fence) <= position) - 1
    }

    /// A position at or before the first of `block`, and after all of earlier blocks.
    pub fn fence(&self, block: usize) -> Position<'_> {
        self.position(&self.fences[block])
    }

    #[inline]
    fn position(&self, fence: &Fence) -> Position<'_> {
        Position::new(fence.token, &self.keys[fence.key.start as usize..fence.key.end as usize], fence.slot)
    }

    /// Where a block lies in the part.
    pub fn block_bytes(&self, block: usize) -> Range<usize> {
        self.fences[block].offset..self.fences.get(block + 1).map_or(self.data_bytes, |next| next.offset)
    }

    /// The block, for as long as anybody keeps it in memory.
    pub fn cached(&self, block: usize) -> &RefCell<Weak<Block>> {
        &self.fences[block].cached
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<PartIndex>() + size_of_val(self.fences.as_slice()) + self.keys.len() + self.filter.memory_bytes()
    }
}

/// Cuts sorted entries into blocks at the end of a buffer.
pub struct PartBuilder {
    /// Where the part starts in the buffer.
    start: usize,
    /// Where the store's block, in which ours ends, ends in the buffer.
    block_end: usize,
    pub entries: usize,
    /// About what the current block comes to.
    unpacked_bytes: usize,
    pub filter: FilterBuilder,
    pending: PageWriter,
    page: Vec<u8>,
    /// The entries of the last page and the bytes that they took, by which the next is made to fit.
    last_page: (usize, usize),
    fences: Vec<Fence>,
    keys: Vec<u8>,
}

impl PartBuilder {
    pub fn new(schema: &Schema) -> PartBuilder {
        let ((filter, page, fences, keys), pending) = (Default::default(), PageWriter::new(schema));
        PartBuilder {
            start: 0,
            block_end: 0,
            entries: 0,
            unpacked_bytes: 0,
            filter,
            pending,
            page,
            last_page: (1, 1),
            fences,
            keys,
        }
    }

    pub fn start(&self) -> usize {
        self.start
    }

    /// Adds an entry. `same_key` says that the one before it has its key.
    #[inline]
    pub fn push(&mut self, out: &mut Vec<u8>, position: Position<'_>, same_key: bool, value: &[u8]) {
        if self.entries == 0 {
            out.resize(out.len().next_multiple_of(BLOCK), 0);
            (self.start, self.block_end) = (out.len(), out.len());
        }
        self.entries += 1;
        self.unpacked_bytes += position.key.len() + value.len();
        self.pending.push(position, same_key, value);
        while self.pending.entries() >= PAGE_ENTRIES || self.pending.tail_bytes() >= 2 * BLOCK {
            self.add_page(out);
        }
    }

    fn add_page(&mut self, out: &mut Vec<u8>) {
        let (fence, room) = (self.pending.fence(), self.block_end - out.len());
        let fitted = (room >= 2 * PAGE_OVERHEAD).then(|| self.fit_page(fence.get(), room));
        let fitted = fitted.filter(|_| self.page.len() <= room);
        let entries = fitted.unwrap_or_else(|| {
            out.resize(self.block_end, 0);
            self.fit_page(fence.get(), BLOCK)
        });
        if fitted.is_none() || self.unpacked_bytes >= MOST_UNPACKED_BYTES {
            self.add_fence(fence.get(), out.len() - self.start);
            self.unpacked_bytes = 0;
        }
        out.extend_from_slice(&self.page);
        // One large entry may take several of the store's blocks.
        self.block_end = out.len().next_multiple_of(BLOCK);
        self.last_page = (entries, self.page.len().saturating_sub(PAGE_OVERHEAD).max(1));
        self.pending.discard(entries);
    }

    /// Packs about as many entries as fit `room`, and at least one. Says how many.
    fn fit_page(&mut self, fence: Position<'_>, room: usize) -> usize {
        let fitting = |(entries, bytes): (usize, usize)| entries * (room - room / 64 - PAGE_OVERHEAD) / bytes;
        let mut entries = fitting(self.last_page).clamp(1, self.pending.entries());
        loop {
            self.pending.pack(entries, fence, &mut self.page);
            if self.page.len() <= room || entries == 1 {
                return entries;
            }
            entries = fitting((entries, self.page.len() - PAGE_OVERHEAD)).max(entries / 2);
        }
    }

    fn add_fence(&mut self, position: Position<'_>, offset: usize) {
        let narrow = |offset: usize| u32::try_from(offset).expect("a key is under 4 GB");
        let key = narrow(self.keys.len())..narrow(self.keys.len() + position.key.len());
        self.keys.extend_from_slice(position.key);
        self.fences.push(Fence {
            token: position.token,
            slot: position.slot(),
            key,
            offset,
            cached: RefCell::default(),
        });
    }

    /// Adds the last blocks to `out`, and gives the index of all. The builder is then empty.
    ///
    /// The index has a block for every position from `first` on.
    pub fn finish(&mut self, out: &mut Vec<u8>, first: Position<'_>) -> Rc<PartIndex> {
        while self.pending.entries() > 0 {
            self.add_page(out);
        }
        self.entries = 0;
        let key = &mut self.fences[0].key;
        key.end = key.end.min(key.start + first.key.len() as u32);
        Rc::new(PartIndex {
            fences: std::mem::take(&mut self.fences).into_boxed_slice().into_vec(),
            keys: Bytes::copy_from_slice(&std::mem::take(&mut self.keys)),
            data_bytes: out.len() - self.start,
            filter: self.filter.finish(),
            was_used: Cell::new(false),
        })
    }
}
