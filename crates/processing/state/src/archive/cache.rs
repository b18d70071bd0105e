//! What keeps indexes and blocks in memory.
//!
//! A run points at them weakly, so finding one takes no lookup here, and whoever else has an `Rc` pins it.

use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use super::block::Block;
use super::part::PartIndex;
use super::run::Run;

#[derive(Default)]
pub struct Cache {
    /// Oldest first.
    indexes: VecDeque<Rc<PartIndex>>,
    index_bytes: usize,
    blocks: VecDeque<Rc<Block>>,
    block_bytes: usize,
}

impl Cache {
    pub fn memory_bytes(&self) -> usize {
        self.index_bytes + self.block_bytes
    }

    pub fn add_index(&mut self, index: Rc<PartIndex>) {
        self.index_bytes += index.memory_bytes();
        self.indexes.push_back(index);
    }

    pub fn add_block(&mut self, index: &PartIndex, number: usize, block: Block) -> Rc<Block> {
        let block = Rc::new(block);
        index.cached(number).replace(Rc::downgrade(&block));
        self.block_bytes += block.memory_bytes();
        self.blocks.push_back(block.clone());
        block
    }

    /// Forgets the indexes of runs that are gone, and the blocks that no index leads to any more.
    pub fn forget(&mut self, runs: &[Rc<Run>]) {
        let parts = runs.iter().filter_map(|run| run.parts()).flatten();
        let mut gone: Vec<_> = parts.map(|part| Weak::as_ptr(&part.index.borrow())).collect();
        gone.sort_unstable();
        self.indexes.retain(|index| gone.binary_search(&Rc::as_ptr(index)).is_err());
        self.index_bytes = self.indexes.iter().map(|index| index.memory_bytes()).sum();
        self.blocks.retain(|block| Rc::weak_count(block) > 0);
        self.block_bytes = self.blocks.iter().map(|block| block.memory_bytes()).sum();
    }

    /// Evicts down to `limit` bytes, of which `block_limit` may be blocks. An index is worth far more than a block.
    pub fn shrink(&mut self, limit: usize, block_limit: usize) {
        while (self.block_bytes > block_limit || self.memory_bytes() > limit)
            && let Some(block) = self.blocks.pop_front()
        {
            self.block_bytes -= block.memory_bytes();
        }
        let mut spared = Vec::new();
        while self.index_bytes > limit
            && let Some(mut evicted) = self.indexes.pop_front().or_else(|| spared.pop())
        {
            // Sorted lookups use all indexes in turn, so evicting them in turn would keep none until its next use.
            if evicted.was_used.replace(false)
                && let Some(newest) = self.indexes.pop_back()
            {
                spared.push(std::mem::replace(&mut evicted, newest));
            }
            self.index_bytes -= evicted.memory_bytes();
        }
        self.indexes.extend(spared);
    }
}
