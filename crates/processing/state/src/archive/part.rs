//! A part of a run: some blocks, and then an index and a filter of them, which are loaded as one.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::Token;
use weir_catalog::extents::BLOCK_BYTES;

use super::block::Encoder;
use super::filter::{Filter, FilterBuilder};
use super::position::Position;
use crate::encoding::decode;

const BLOCK: usize = BLOCK_BYTES as usize;

/// A block in memory.
pub struct Block(pub Box<[u8]>);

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

/// A block's first position, and where the block lies.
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
        decode(&mut bytes).expect("an index that passed its checksum is one that we wrote")
    }

    pub fn blocks(&self) -> usize {
        self.fences.len()
    }

    /// The number of the only block that could hold `position`, which must not lie before the part.
    pub fn block_for(&self, position: Position<'_>) -> usize {
        let key = |fence: &Fence| &self.keys[fence.key.start as usize..fence.key.end as usize];
        self.fences.partition_point(|fence| Position::new(fence.token, key(fence), fence.slot) <= position) - 1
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
#[derive(Default)]
pub struct PartBuilder {
    /// Where the part starts in the buffer.
    start: usize,
    /// Where the store's block, in which ours ends, ends in the buffer.
    block_end: usize,
    encoder: Encoder,
    fences: Vec<Fence>,
    keys: Vec<u8>,
    filter: FilterBuilder,
}

impl PartBuilder {
    pub fn is_empty(&self) -> bool {
        self.fences.is_empty()
    }

    pub fn start(&self) -> usize {
        self.start
    }

    /// Adds an entry. `same_key` says that the one before it has its key.
    #[inline]
    pub fn push(&mut self, out: &mut Vec<u8>, position: Position<'_>, same_key: bool, value: &[u8]) {
        self.filter.add(position, same_key && !self.is_empty());
        let before = out.len();
        if !self.is_empty() {
            self.encoder.push(out, position, same_key, value);
            if out.len() <= self.block_end {
                return;
            }
            out.truncate(before);
        }
        self.start_block(out, position, value);
    }

    fn start_block(&mut self, out: &mut Vec<u8>, position: Position<'_>, value: &[u8]) {
        out.resize(out.len().next_multiple_of(BLOCK), 0);
        if self.is_empty() {
            self.start = out.len();
        }
        let key_start = self.keys.len();
        self.keys.extend_from_slice(position.key);
        let narrow = |offset: usize| u32::try_from(offset).expect("a key is under 4 GB");
        self.fences.push(Fence {
            token: position.token,
            slot: position.slot(),
            key: narrow(key_start)..narrow(self.keys.len()),
            offset: out.len() - self.start,
            cached: RefCell::default(),
        });
        self.encoder = Encoder::default();
        self.encoder.push(out, position, false, value);
        // One large entry may take several of the store's blocks.
        self.block_end = out.len().next_multiple_of(BLOCK);
    }

    /// The index of the blocks so far, which end where `out` does. The builder is then empty.
    pub fn finish(&mut self, out: &[u8]) -> Rc<PartIndex> {
        Rc::new(PartIndex {
            fences: std::mem::take(&mut self.fences).into_boxed_slice().into_vec(),
            keys: Bytes::copy_from_slice(&std::mem::take(&mut self.keys)),
            data_bytes: out.len() - self.start,
            filter: self.filter.finish(),
            was_used: Cell::new(false),
        })
    }
}
