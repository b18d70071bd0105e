//! An archive without its types, shared by its owner, its fetches and its background work.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use tokio::sync::{Notify, oneshot};
use weir_catalog::extents::BLOCK_BYTES;
use weir_runtime::faults::planted;

use super::block::{Block, PageReader};
use super::buffer::Buffer;
use super::cache::Cache;
use super::part::PartIndex;
use super::pins::Pins;
use super::position::Position;
use super::range::Gaps;
use super::run::{Piece, Probe, Run, SavedRun};
use super::schema::Schema;
use super::{ArchiveOptions, ArchiveSnapshot, ArchiveUsage, Lookup, compaction};
use crate::{Holds, Storage, TokenSet};

/// A buffer that holds a whole epoch saves a merge of its runs. This one holds a million of billing's entries.
const LARGEST_BUFFER_BYTES: usize = 64 << 20;
/// A buffer takes a quarter of the memory up to here, and then only an eighth, which leaves more for filters.
const SMALL_BUFFER_BYTES: usize = 4 << 20;

/// No cell stays borrowed across an `await`.
pub struct Tree {
    pub storage: Storage,
    pub tokens: TokenSet,
    pub options: ArchiveOptions,
    pub schema: Rc<Schema>,
    /// Values whose deadlines are no later than this have expired.
    pub now: Cell<i64>,
    pub active: RefCell<Buffer>,
    /// Buffers on their way to the store, oldest first.
    pub frozen: RefCell<VecDeque<Frozen>>,
    /// Oldest first, wherever two have a key in common.
    pub runs: RefCell<Vec<Rc<Run>>>,
    pub pins: RefCell<Pins>,
    pub cache: RefCell<Cache>,
    pub gaps: RefCell<Gaps>,
    reader: RefCell<PageReader>,
    cached_blocks: Cell<u64>,
    counters: Cell<ArchiveUsage>,
    pub froze: Notify,
    pub runs_changed: Notify,
}

pub struct Frozen {
    pub buffer: Rc<Buffer>,
    /// Who waits for a snapshot that ends with this buffer.
    pub snapshot: Option<oneshot::Sender<ArchiveSnapshot>>,
}

impl Tree {
    pub fn new(
        storage: Storage,
        tokens: TokenSet,
        options: ArchiveOptions,
        schema: Schema,
        runs: Vec<SavedRun>,
    ) -> Tree {
        Tree {
            storage,
            options,
            now: Cell::new(i64::MIN),
            active: RefCell::new(Buffer::new(tokens.hull(), buffer_limit(&options), schema.has_maps())),
            tokens,
            schema: Rc::new(schema),
            frozen: RefCell::default(),
            runs: RefCell::new(runs.into_iter().map(|saved| Rc::new(Run::new(saved, Holds::default()))).collect()),
            pins: RefCell::default(),
            cache: RefCell::default(),
            gaps: RefCell::default(),
            reader: RefCell::default(),
            cached_blocks: Cell::new(0),
            counters: Cell::default(),
            froze: Notify::new(),
            runs_changed: Notify::new(),
        }
    }

    /// A value of more than `most_bytes` counts as being in memory only if a fetch keeps it there.
    pub fn get<V>(&self, position: Position<'_>, most_bytes: usize, read: impl FnOnce(&[u8]) -> V) -> Lookup<V> {
        let now = if planted("archive-leaves-expiry-to-merges") { i64::MIN } else { self.now.get() };
        let judge = |value: &[u8], most_bytes| match value.len() {
            _ if self.schema.is_dead(value, now) => Lookup::Absent,
            bytes if bytes > most_bytes => Lookup::NotInMemory,
            _ => Lookup::Found(read(value)),
        };
        match self.pins.borrow().get(position) {
            Lookup::Found(value) => judge(value, usize::MAX),
            Lookup::Absent => Lookup::Absent,
            Lookup::NotInMemory => match self.search(position, |value| judge(value, most_bytes), |_, _| ()) {
                Lookup::Found(judged) => judged,
                Lookup::Absent => Lookup::Absent,
                Lookup::NotInMemory => Lookup::NotInMemory,
            },
        }
    }

    /// Looks in the buffers and the runs, and tells `need` what to read in order to get further.
    /// What it finds may be a delete, or have expired.
    pub fn search<V>(
        &self,
        position: Position<'_>,
        read: impl FnOnce(&[u8]) -> V,
        mut need: impl FnMut(&Rc<Run>, Piece),
    ) -> Lookup<V> {
        let hash = position.hash();
        // Each filter is a cache miss, and these take no longer together than one does.
        self.runs.borrow().iter().for_each(|run| run.prefetch(position.token, hash));
        let (active, frozen) = (self.active.borrow(), self.frozen.borrow());
        let in_frozen = || frozen.iter().rev().find_map(|frozen| frozen.buffer.get(position, hash));
        if let Some(value) = active.get(position, hash).or_else(in_frozen) {
            return Lookup::Found(read(value));
        }
        // Past a run whose index is missing, the search goes on only to ask for the others' in the same round trip.
        let mut is_sure = true;
        for run in self.runs.borrow().iter().rev() {
            match run.probe(position, hash) {
                Probe::Absent => {}
                Probe::Candidate(candidate) => match candidate.search(position, &mut self.reader.borrow_mut()) {
                    Some(value) if is_sure => return Lookup::Found(read(value)),
                    Some(_) => break,
                    None => {}
                },
                Probe::Needs(piece) => {
                    let likely_has_it = matches!(piece, Piece::Block { .. });
                    need(run, piece);
                    is_sure = false;
                    if likely_has_it {
                        break;
                    }
                }
            }
        }
        if is_sure { Lookup::Absent } else { Lookup::NotInMemory }
    }

    pub fn put(&self, position: Position<'_>, value: &[u8]) {
        self.pins.borrow_mut().note_put(position, value);
        if !value.is_empty() {
            self.gaps.borrow_mut().note_put(position);
        }
        let mut active = self.active.borrow_mut();
        active.put(position, position.hash(), value);
        if active.memory_bytes() >= buffer_limit(&self.options) {
            drop(active);
            self.freeze(None);
        }
    }

    /// Hands the puts so far to the flusher.
    pub fn freeze(&self, snapshot: Option<oneshot::Sender<ArchiveSnapshot>>) {
        let buffer = self.active.borrow_mut().take();
        self.frozen.borrow_mut().push_back(Frozen { buffer: Rc::new(buffer), snapshot });
        self.froze.notify_one();
        self.shrink_cache();
    }

    pub fn is_full(&self) -> bool {
        self.frozen_bytes() > 2 * buffer_limit(&self.options)
    }

    /// Keeps a copy of a block, since `bytes` may be a sliver of a large reply.
    pub fn cache_block(&self, index: &PartIndex, number: usize, bytes: &[u8]) -> Rc<Block> {
        self.cached_blocks.update(|count| count + 1);
        let block = Block::new(bytes, self.cached_blocks.get(), &self.schema, &mut self.reader.borrow_mut());
        self.cache.borrow_mut().add_block(index, number, block)
    }

    /// Evicts whatever does not fit the budget, beside a full buffer.
    pub fn shrink_cache(&self) {
        let taken = buffer_limit(&self.options) + self.frozen_bytes() + self.directory_bytes();
        self.cache.borrow_mut().shrink(self.options.memory_bytes.saturating_sub(taken), self.block_limit());
    }

    /// The most memory for blocks. Lookups are spread evenly over history, so more would save few reads.
    pub fn block_limit(&self) -> usize {
        self.options.memory_bytes / if self.schema.has_maps() { 1 } else { 4 }
    }

    /// A longer value is large: it fills a block, or a batch of its like would fill the memory.
    pub fn small_value_limit(&self) -> usize {
        (self.options.memory_bytes / 512).min(BLOCK_BYTES as usize)
    }

    pub fn count(&self, change: impl FnOnce(&mut ArchiveUsage)) {
        let mut counters = self.counters.get();
        change(&mut counters);
        self.counters.set(counters);
    }

    pub fn memory_bytes(&self) -> usize {
        let buffered = self.active.borrow().memory_bytes() + self.frozen_bytes();
        buffered + self.directory_bytes() + self.cache.borrow().memory_bytes()
    }

    pub fn usage(&self) -> ArchiveUsage {
        ArchiveUsage {
            memory_bytes: self.memory_bytes(),
            stored_bytes: self.runs.borrow().iter().map(|run| run.saved.bytes).sum(),
            runs: self.runs.borrow().len(),
            unmerged_bytes: compaction::unmerged_bytes(&self.runs.borrow()),
            is_compacting: self.runs.borrow().iter().any(|run| run.is_being_merged.get()),
            ..self.counters.get()
        }
    }

    fn frozen_bytes(&self) -> usize {
        self.frozen.borrow().iter().map(|frozen| frozen.buffer.memory_bytes()).sum()
    }

    fn directory_bytes(&self) -> usize {
        self.runs.borrow().iter().map(|run| run.memory_bytes()).sum()
    }
}

#[inline]
fn buffer_limit(options: &ArchiveOptions) -> usize {
    (options.memory_bytes / 8).clamp(SMALL_BUFFER_BYTES, LARGEST_BUFFER_BYTES).min(options.memory_bytes / 4)
}
