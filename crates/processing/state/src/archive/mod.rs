//! Cold state: a log-structured merge tree of immutable runs in the store.
//!
//! Puts gather in a [`buffer`], which a snapshot or a lack of room turns into a [`run`]. A lookup tries the buffers
//! and then the runs, newest first. A run's indexes and blocks are read when first needed and kept in a [`cache`],
//! and [`compaction`] keeps the runs few. After a change of owners, workers share runs, each seeing its own tokens.

mod alphabet;
mod block;
mod buffer;
mod bulk;
mod cache;
mod columns;
mod compaction;
mod fetch;
mod filter;
mod finder;
mod flush;
mod manifest;
mod map;
mod merge;
mod name;
mod part;
mod pins;
mod position;
mod range;
mod released;
mod rows;
mod run;
mod scan;
mod schema;
mod spellings;
mod summary;
mod tree;
mod writer;

use std::cell::RefCell;
use std::rc::Rc;

use futures::future::{FutureExt, LocalBoxFuture, OptionFuture, join};
use weir_runtime::Task;
use weir_runtime::faults::planted;

pub use self::bulk::BulkWriter;
pub use self::fetch::Fetched;
pub use self::manifest::{ArchiveManifest, ArchiveSnapshot};
pub use self::map::{Miss, NameRange, split_name};
pub use self::name::Name;
use self::position::Position;
pub use self::scan::{check_archive, check_maps, scan_archive, scan_archive_in_steps};
pub use self::schema::ArchiveKind;
use self::schema::Schema;
use self::spellings::{Heading, Put, Spellings};
use self::tree::Tree;
use crate::encoding::{SEAL_BYTES, Verifier, decode_whole, encode_whole, expect_end_or_note, needs_seals, seal_entry};
use crate::{Data, Key, Storage, TokenSet};

/// What is fetched is decoded in one go, which must not hold the worker up for long.
const LARGEST_FETCH_BYTES: usize = 8 << 20;
/// A batch of small values is not worth several round trips, however little memory there is.
const WORTH_A_FETCH_BYTES: usize = 128 << 10;

/// A map from a key and a *slot*, which is usually a time, to a value. It may be far larger than memory.
/// An archive of another [kind](ArchiveKind) has values that expire, or an ordered map for each key.
///
/// Keys are told apart by their bytes, unless it [unites their spellings](Archive::unite_spellings).
///
/// Dropping it stops its background work.
pub struct Archive<K, V> {
    tree: Rc<Tree>,
    /// Room to encode a key and a value in.
    scratch: Vec<u8>,
    verifiers: (Verifier<K>, Verifier<V>),
    needs_seals: bool,
    spellings: Option<Rc<RefCell<Spellings<K>>>>,
    _background: Vec<Task>,
}

/// What an [`Archive`] can say without waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup<V> {
    /// The slot's value.
    Found(V),
    /// The slot has no value.
    Absent,
    /// Only the store knows. Call [`Archive::fetch`], and ask again.
    NotInMemory,
}

/// The settings of an [`Archive`]. All but its kind may differ after a restore.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveOptions {
    /// How it is used.
    pub kind: ArchiveKind,
    /// The memory for unwritten puts, indexes, filters and cached blocks. Compaction needs a few MB more.
    pub memory_bytes: usize,
    /// A slot that is more than this below its key's highest may vanish. Until it does, it keeps its newest value.
    pub retention: Option<u64>,
    /// The most that one compaction writes in a second.
    pub compaction_bytes_per_second: u64,
    /// The data that one index and filter cover, and that compaction reads at a time.
    pub part_bytes: usize,
}

impl Default for ArchiveOptions {
    fn default() -> ArchiveOptions {
        ArchiveOptions {
            kind: ArchiveKind::Slots,
            memory_bytes: 64 << 20,
            retention: None,
            compaction_bytes_per_second: 32 << 20,
            part_bytes: 512 << 10,
        }
    }
}

/// How large an [`Archive`] is, and what it has done since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchiveUsage {
    /// What counts against [`ArchiveOptions::memory_bytes`].
    pub memory_bytes: usize,
    /// This worker's share of the runs.
    pub stored_bytes: u64,
    /// The number of runs.
    pub runs: usize,
    /// The bytes of the runs that lie on top of older ones, and have yet to be merged with them.
    pub unmerged_bytes: u64,
    /// Whether any are being merged.
    pub is_compacting: bool,
    /// The slots that had to be fetched.
    pub fetched_slots: u64,
    /// What was read to fetch them.
    pub fetched_bytes: u64,
    /// What was written for puts.
    pub flushed_bytes: u64,
    /// What compaction wrote.
    pub compacted_bytes: u64,
}

impl<K: Key, V: Data> Archive<K, V> {
    /// The keys in `tokens`, from the manifests that all workers gave at one checkpoint, or none. Reads nothing.
    ///
    /// Later snapshots build on the same runs, so that checkpoint must stay referenced until a later one is.
    pub fn open<'a>(
        storage: &Storage,
        tokens: impl Into<TokenSet>,
        options: ArchiveOptions,
        manifests: impl IntoIterator<Item = &'a ArchiveManifest>,
    ) -> Archive<K, V> {
        let schema = Schema::of::<K, V>(storage.tokenizer, options.kind);
        let tokens = tokens.into();
        let runs = manifest::inherit(manifests, &tokens);
        let tree = Rc::new(Tree::new(storage.clone(), tokens, options, schema, runs));
        let mut background = vec![storage.host.spawn(flush::run(tree.clone()))];
        background.extend((0..compaction::LANES).map(|_| storage.host.spawn(compaction::run(tree.clone()))));
        Archive {
            tree,
            scratch: Vec::new(),
            verifiers: (Verifier::of_keys(), Verifier::of_values()),
            needs_seals: needs_seals::<K, V>(),
            spellings: None,
            _background: background,
        }
    }

    /// The value of `key` at `slot`, as far as memory knows.
    ///
    /// # Panics
    /// If the value was saved as another type.
    pub fn get(&mut self, key: &K, slot: u64) -> Lookup<V> {
        self.look_up(key, slot, usize::MAX)
    }

    /// Like [`Archive::get`], but gives a value of more than a few KB only if it has been fetched. So the caller
    /// chooses when to spend the time and the memory that it takes.
    pub fn get_unless_large(&mut self, key: &K, slot: u64) -> Lookup<V> {
        let most_bytes =
            if planted("large-value-comes-unfetched") { usize::MAX } else { self.tree.small_value_limit() };
        self.look_up(key, slot, most_bytes)
    }

    fn look_up(&mut self, key: &K, slot: u64, most_bytes: usize) -> Lookup<V> {
        if spell(&self.spellings, key, &mut self.scratch).is_err() {
            return Lookup::NotInMemory;
        }
        let position = Position::new(key.token(&self.tree.storage.tokenizer), &self.scratch, slot);
        self.tree.get(position, most_bytes, |bytes| self.decode_value(bytes))
    }

    #[inline]
    fn decode_value(&self, mut bytes: &[u8]) -> V {
        let check_rest = |rest: &[u8]| if rest.len() == SEAL_BYTES { Ok(()) } else { expect_end_or_note::<V>(rest) };
        let value = decode_whole(&mut bytes).and_then(|value| check_rest(bytes).map(|()| value));
        value.unwrap_or_else(|error| panic!("{error}"))
    }

    /// Sets the value of `key` at `slot`. Between batches of puts, see [`Archive::is_full`].
    ///
    /// # Panics
    /// If the key is outside the archive's tokens.
    pub fn put(&mut self, key: &K, slot: u64, value: &V) {
        self.write(key, |_| (), slot, Some(value));
    }

    /// Makes values whose deadlines are no later than `now` absent, at once and whenever merges give their room back.
    ///
    /// Time never goes back. So save [`Archive::now`] with each snapshot, and call this with it after a restore.
    pub fn expire(&mut self, now: i64) {
        self.tree.now.update(|before| before.max(now));
        self.spellings.iter().for_each(|spellings| spellings.borrow_mut().list.expire(now));
    }

    /// The latest time that [`Archive::expire`] was given.
    pub fn now(&self) -> i64 {
        self.tree.now.get()
    }

    /// Puts or deletes the entry whose key is followed by what `add_name` appends.
    #[inline]
    fn write(&mut self, key: &K, add_name: impl FnOnce(&mut Vec<u8>), slot: u64, value: Option<&V>) {
        let token = key.token(&self.tree.storage.tokenizer);
        assert!(self.tree.tokens.contains(token), "key {key:?} belongs to another worker");
        self.scratch.clear();
        self.verifiers.0.encode(key, &mut self.scratch);
        let name_start = self.scratch.len();
        add_name(&mut self.scratch);
        let key_bytes = self.scratch.len();
        if let Some(value) = value {
            self.verifiers.1.encode(value, &mut self.scratch);
            if self.needs_seals {
                seal_entry(key, value, &mut self.scratch);
            }
        }
        let (whole_key, value) = self.scratch.split_at(key_bytes);
        let Some(spellings) = &self.spellings else {
            return self.tree.put(Position::new(token, whole_key, slot), value);
        };
        let (spelling, name) = whole_key.split_at(name_start);
        spellings.borrow_mut().put(key, Put { key: spelling.into(), name: name.into(), slot, value: value.into() });
    }

    /// Brings slots into memory. From when the future ends until its result is dropped, `get` knows them all.
    ///
    /// The archive may be used meanwhile, and any number of fetches may overlap. It waits for as long as the store
    /// cannot be read.
    pub fn fetch<'a>(&mut self, slots: impl IntoIterator<Item = (&'a K, u64)>) -> LocalBoxFuture<'static, Fetched> {
        self.begin_fetch(slots, None, false)
    }

    /// Like [`Archive::fetch`], but for only as many of the slots as take little memory together, and at least one.
    pub fn fetch_some<'a>(
        &mut self,
        slots: impl IntoIterator<Item = (&'a K, u64)>,
    ) -> LocalBoxFuture<'static, Fetched> {
        self.begin_fetch(slots, Some(self.tree.block_limit().clamp(1, LARGEST_FETCH_BYTES)), false)
    }

    /// Like [`Archive::fetch_some`], for a caller that keeps no value that it has read. See [`Fetched::keep_for`].
    pub fn fetch_some_to_keep<'a>(
        &mut self,
        slots: impl IntoIterator<Item = (&'a K, u64)>,
    ) -> LocalBoxFuture<'static, Fetched> {
        self.begin_fetch(slots, Some(self.tree.block_limit().clamp(WORTH_A_FETCH_BYTES, LARGEST_FETCH_BYTES)), true)
    }

    fn begin_fetch<'a>(
        &mut self,
        slots: impl IntoIterator<Item = (&'a K, u64)>,
        most_bytes: Option<usize>,
        is_only_copy: bool,
    ) -> LocalBoxFuture<'static, Fetched> {
        let mut fetched = Fetched::new(self.tree.clone(), most_bytes, is_only_copy);
        let mut headings = Vec::new();
        for (key, slot) in slots {
            let token = key.token(&self.tree.storage.tokenizer);
            match spell(&self.spellings, key, &mut self.scratch) {
                Ok(()) => fetched.add(Position::new(token, &self.scratch, slot).into_owned()),
                Err(heading) => headings.push(heading),
            }
        }
        self.load(fetched, Vec::new(), &headings)
    }

    fn load(
        &self,
        fetched: Fetched,
        ranges: Vec<range::Wanted>,
        headings: &[Heading],
    ) -> LocalBoxFuture<'static, Fetched> {
        let Some(spellings) = &self.spellings else { return Box::pin(fetched.load(ranges)) };
        let both = join(fetched.load(ranges), spellings.borrow_mut().fetch_headings(headings));
        Box::pin(both.map(|(fetched, spellings)| fetched.with_spellings(spellings)))
    }

    /// Whether puts are so far ahead of the store that the caller should wait for [`Archive::room`].
    pub fn is_full(&self) -> bool {
        self.tree.is_full() || self.spellings.as_ref().is_some_and(|spellings| spellings.borrow().is_full())
    }

    /// Waits until the archive is not full.
    pub fn room(&self) -> impl Future<Output = ()> + use<K, V> {
        let list = self.spellings.as_ref().map(|spellings| spellings.borrow().list.tree.clone());
        let (settled, trees) = (OptionFuture::from(self.settle()), list.into_iter().chain([self.tree.clone()]));
        async move {
            settled.await;
            for tree in trees {
                flush::wait_for_room(tree).await;
            }
        }
    }

    /// Takes a snapshot as of this call, in constant time. The future ends once the snapshot is durable.
    ///
    /// The archive writes the puts by itself, and may be used meanwhile. If the archive is dropped, the future never ends.
    pub fn snapshot(&mut self) -> impl Future<Output = ArchiveSnapshot> + use<K, V> {
        flush::snapshot(&self.tree)
    }

    /// [`ArchiveUsage::memory_bytes`], without the cost of the rest.
    pub fn memory_bytes(&self) -> usize {
        let spellings = self.spellings.as_ref().map(|spellings| spellings.borrow());
        self.tree.memory_bytes() + spellings.map_or(0, |spellings| spellings.list.memory_bytes() + spellings.held_bytes)
    }

    /// What it was opened with.
    pub fn options(&self) -> ArchiveOptions {
        self.tree.options
    }

    /// Sizes and counters.
    pub fn usage(&self) -> ArchiveUsage {
        let (usage, list) =
            (self.tree.usage(), self.spellings.as_ref().map(|spellings| spellings.borrow().list.usage()));
        let stored_bytes = usage.stored_bytes + list.map_or(0, |list| list.stored_bytes);
        ArchiveUsage { memory_bytes: self.memory_bytes(), stored_bytes, ..usage }
    }
}

/// Makes `out` the bytes under which the entries of `key` lie, or says what to fetch first.
#[inline]
fn spell<K: Key>(spellings: &Option<Rc<RefCell<Spellings<K>>>>, key: &K, out: &mut Vec<u8>) -> Result<(), Heading> {
    out.clear();
    match spellings {
        Some(spellings) => spellings.borrow_mut().spell(key, out)?,
        None => encode_whole(key, out),
    }
    Ok(())
}
