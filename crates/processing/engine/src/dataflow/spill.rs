//! A table that moves entries to an archive when memory is short.
//!
//! A key's value is the table's if that has one, and otherwise the archive's. Entries leave the table at a barrier,
//! just before both are frozen for the same checkpoint. So whatever an epoch has used stays in memory until it ends,
//! unless its operator has no more use for it then, or has a [`Revisit`](super::Revisit) for the keys that have left.
//!
//! A large value comes back only by a fetch, even if the archive has it in memory. Its records gather meanwhile, so
//! that many share what it costs, and no fetch brings more than a little of the budget.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use weir_catalog::{Key, Token, TokenRange};
use weir_runtime::Moment;
use weir_runtime::faults::{planted, reached};
use weir_state::{
    Archive, ArchiveManifest, ArchiveOptions, ArchiveSnapshot, Lookup, Table, TableManifest, check_archive, decode,
    encode_checked, scan_archive,
};

use super::contents::{ENTRIES_BETWEEN_YIELDS, visit_table};
use super::{Contents, Durable, Entry, Fetch, Hot, Saved, Snapshot, States, Visit, decode_all};
use crate::layout::StateLayout;
use crate::pipeline::{Data, HeapSize};
use crate::report::ArchiveReport;

/// What a table's index takes for an entry, on average.
const INDEX_BYTES: usize = 16;
/// Filters take two bytes a key, and without them each new key costs a read. They get this part of the budget.
const ARCHIVE_SHARE: usize = 2;
const LEAST_ARCHIVE_BYTES: usize = 16 << 10;
/// An archive's filters pass over a slot that most keys have, so keys are spread over this many.
const SLOTS: u64 = 8;
/// Less growth than this is not worth an epoch of its own.
const LEAST_GROWTH_BYTES: usize = 1 << 20;
/// For this long after a table has spilled, its worker counts as being beyond its budget.
const LATELY: Duration = Duration::from_secs(10 * 60);
/// The part of the budget that each table may take at a time, while it is restored straight into its archive.
const RESTORE_SHARE: usize = 4;

/// Whether tables have so far outgrown the `budget` that the epoch must end, for them to spill.
pub(crate) fn is_overgrown(states: &States, budget: usize) -> bool {
    table_bytes(states) > budget + (budget / 2).max(LEAST_GROWTH_BYTES)
}

/// Whether tables of so many `bytes` cannot wait for a barrier to spill.
pub(crate) fn is_bursting(bytes: usize, budget: usize) -> bool {
    bytes > 2 * room(budget)
}

pub(crate) fn table_bytes(states: &States) -> usize {
    states.values().map(|state| state.spillable_bytes()).sum()
}

fn room(budget: usize) -> usize {
    // So small a budget would also leave an epoch no room for output.
    if planted("tables-have-little-room") { budget / 40 } else { budget }
}

/// How many bytes each table may keep, if together they have more than the `budget`. Only the largest have to give.
pub(crate) fn allowance(states: &States, budget: usize) -> Option<usize> {
    let budget = room(budget);
    let mut sizes = Vec::from_iter(states.values().map(|state| state.spillable_bytes()));
    if sizes.iter().sum::<usize>() <= budget {
        return None;
    }
    sizes.sort_unstable();
    // With room to spare, so that not every epoch has to spill.
    let mut left = budget / 4 * 3;
    sizes.iter().enumerate().find_map(|(place, &size)| {
        let even_share = left / (sizes.len() - place);
        left = left.saturating_sub(size);
        (size > even_share).then_some(even_share)
    })
}

pub(crate) struct Spill<K, V> {
    pub hot: Rc<Hot<K, V>>,
    /// What the table's values point to.
    pub heap_bytes: Cell<usize>,
    pub(super) name: Rc<str>,
    /// Two revisits would each end the epoch for the same key.
    pub(super) has_revisit: Cell<bool>,
    /// Whether keys may leave while their epoch closes.
    pub may_spill_early: Cell<bool>,
    /// For a broadcast table that may: what the epoch's records come to by themselves. That never spills.
    pub news: RefCell<BTreeMap<K, V>>,
    /// There is none until something has spilled. A key that was removed since it spilled has the value `None`.
    archive: RefCell<Option<Archive<K, Option<V>>>>,
    /// Goes round the table, so that what has been there for longest leaves first.
    hand: Cell<usize>,
    spilled_at: Cell<Option<Moment>>,
    frozen_bytes: Cell<usize>,
    frozen: Cell<Option<LocalBoxFuture<'static, ArchiveSnapshot>>>,
}

/// Keys that one operator has asked for while only the store knew them.
pub(crate) type Misses<K> = Rc<RefCell<Vec<K>>>;

/// What a worker saves. For its copy of a broadcast table it saves `None`.
#[derive(Serialize, Deserialize)]
struct Description {
    table: TableManifest,
    archive: ArchiveManifest,
    tokens: TokenRange,
    /// What the table took in memory.
    bytes: usize,
}

impl<K: Key, V: Data + HeapSize> Spill<K, V> {
    pub fn new(name: &str, hot: Hot<K, V>) -> Rc<Spill<K, V>> {
        Rc::new(Spill {
            hot: Rc::new(hot),
            heap_bytes: Cell::new(0),
            name: name.into(),
            has_revisit: Cell::new(false),
            may_spill_early: Cell::new(false),
            news: RefCell::default(),
            archive: RefCell::new(None),
            hand: Cell::new(0),
            spilled_at: Cell::new(None),
            frozen_bytes: Cell::new(0),
            frozen: Cell::new(None),
        })
    }

    /// Makes the table right about `key`, unless only the store knows it. Says whether it did.
    #[inline(always)]
    pub fn recall(&self, key: &K, misses: &Misses<K>) -> bool {
        self.archive.borrow().is_none() || self.recall_from_archive(key, misses)
    }

    #[inline(never)]
    fn recall_from_archive(&self, key: &K, misses: &Misses<K>) -> bool {
        if self.hot.table.borrow().get(key).is_some() {
            return true;
        }
        match self.archived_value(key) {
            Lookup::Found(Some(value)) => {
                reached("spilled-key-comes-back");
                self.insert(key.clone(), value);
            }
            Lookup::Found(None) | Lookup::Absent => {}
            Lookup::NotInMemory => {
                reached("spilled-key-is-fetched");
                misses.borrow_mut().push(key.clone());
                return false;
            }
        }
        true
    }

    /// A list of misses for one operator, and what fetches them.
    pub fn fetcher(self: &Rc<Self>) -> (Misses<K>, Fetch) {
        let (spill, misses) = (self.clone(), Misses::<K>::default());
        let missed = misses.clone();
        let fetch: Fetch = Box::new(move || {
            let keys = missed.take();
            let slots = keys.iter().map(|key| (key, spill.slot(key)));
            spill.archive.borrow_mut().as_mut().map(|archive| archive.fetch_some(slots))
        });
        (misses, fetch)
    }

    /// Forgets `key`, which is in the table.
    pub fn remove(&self, key: &K) {
        self.take(key);
        if !matches!(self.archived_value(key), Lookup::Absent | Lookup::Found(None))
            && !planted("spill-keeps-removed-key")
        {
            self.put(key, None);
        }
    }

    /// All that has spilled so far, if anything has.
    pub(super) fn spilled(&self) -> Option<impl Future<Output = ArchiveSnapshot> + use<K, V>> {
        self.archive.borrow_mut().as_mut().map(Archive::snapshot)
    }

    fn note_spilling(&self) {
        if self.spilled_at.replace(Some(self.hot.context.environment.host.now())).is_none() {
            reached("table-spills");
            tracing::warn!(
                "`{}` has outgrown `worker_memory_mib`, so part of it moves to the stores. Results stay exact, but the \
                 job is slower: add memory or workers, or find the producer that makes up keys",
                self.name
            );
        }
    }

    fn insert(&self, key: K, value: V) {
        self.heap_bytes.set(self.heap_bytes.get() + value.heap_bytes());
        self.hot.table.borrow_mut().insert(key, value);
    }

    fn take(&self, key: &K) -> V {
        let value = self.hot.table.borrow_mut().remove(key).expect("the key is in the table");
        self.heap_bytes.set(self.heap_bytes.get().saturating_sub(value.heap_bytes()));
        value
    }

    fn archived_value(&self, key: &K) -> Lookup<Option<V>> {
        self.archive
            .borrow_mut()
            .as_mut()
            .map_or(Lookup::Absent, |archive| archive.get_unless_large(key, self.slot(key)))
    }

    pub(super) fn put(&self, key: &K, value: Option<V>) {
        self.archive.borrow_mut().get_or_insert_with(|| self.open(&[])).put(key, self.slot(key), &value);
    }

    fn open(&self, manifests: &[ArchiveManifest]) -> Archive<K, Option<V>> {
        let memory_bytes = (self.budget() / ARCHIVE_SHARE).max(LEAST_ARCHIVE_BYTES);
        let options = ArchiveOptions { memory_bytes, ..ArchiveOptions::default() };
        Archive::open(&self.hot.context.storage, self.hot.tokens, options, manifests)
    }

    fn slot(&self, key: &K) -> u64 {
        key.token(&self.hot.context.tokenizer).0 % SLOTS
    }

    fn budget(&self) -> usize {
        self.hot.context.environment.settings.memory_budget as usize
    }

    /// The table of `range`, and the archives beneath it.
    async fn read(&self, descriptions: &[Bytes], range: TokenRange) -> Result<(Table<K, V>, Vec<ArchiveManifest>)> {
        let (tables, archives) = manifests(descriptions)?;
        Ok((Table::restore(&self.hot.context.storage, range, &tables).await?, archives))
    }

    fn reopen(&self, archives: &[ArchiveManifest]) -> Result<()> {
        archives.iter().try_for_each(|archive| archive.check_tokens::<K>(&self.hot.context.tokenizer))?;
        self.archive.replace((!archives.is_empty()).then(|| self.open(archives)));
        Ok(())
    }
}

fn manifests(descriptions: &[Bytes]) -> Result<(Vec<TableManifest>, Vec<ArchiveManifest>)> {
    let described = decode_all::<Option<Description>>(descriptions)?.into_iter().flatten();
    let (tables, mut archives): (Vec<_>, Vec<_>) = described.map(|it| (it.table, it.archive)).unzip();
    archives.retain(|archive| archive.runs() > 0);
    Ok((tables, archives))
}

fn width(range: TokenRange) -> u128 {
    u128::from(range.last.0 - range.first.0) + 1
}

#[async_trait(?Send)]
impl<K: Key, V: Data + HeapSize> Saved for Spill<K, V> {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, _memory: usize) -> Result<()> {
        let (table, archives) = self.read(&descriptions, self.hot.tokens).await?;
        self.heap_bytes.set(table.iter().map(|(_, value)| value.heap_bytes()).sum());
        self.hot.table.replace(table);
        self.reopen(&archives)
    }

    fn bytes_if_restored(&self, descriptions: &[Bytes]) -> usize {
        let share = |it: Description| {
            Some((it.bytes as u128 * width(it.tokens.intersection(self.hot.tokens)?) / width(it.tokens)) as usize)
        };
        // What cannot be decoded fails the restore.
        decode_all::<Option<Description>>(descriptions).into_iter().flatten().flatten().filter_map(share).sum()
    }

    async fn restore_spilled(&self, descriptions: Vec<Bytes>) -> Result<()> {
        reached("table-is-restored-into-its-archive");
        let ((tables, archives), Hot { context, tokens, .. }) = (manifests(&descriptions)?, &*self.hot);
        self.reopen(&archives)?;
        self.note_spilling();
        let pieces = (self.bytes_if_restored(&descriptions) * RESTORE_SHARE).div_ceil(self.budget().max(1)) as u128;
        let start = |piece: u128| u128::from(tokens.first.0) + width(*tokens) * piece / pieces;
        for piece in 0..pieces {
            let range = TokenRange { first: Token(start(piece) as u64), last: Token((start(piece + 1) - 1) as u64) };
            let mut table = Table::<K, V>::restore(&context.storage, range, &tables).await?;
            while let Some(key) = table.entries().last().map(|(key, _)| key.clone()) {
                self.put(&key, table.remove(&key));
                if let Some(congestion) = self.congestion() {
                    congestion.await;
                } else if table.len() % ENTRIES_BETWEEN_YIELDS == 0 {
                    context.environment.host.yield_now().await;
                }
            }
        }
        Ok(())
    }

    fn spillable_bytes(&self) -> usize {
        self.hot.table.borrow().len() * (size_of::<(K, V)>() + INDEX_BYTES) + self.heap_bytes.get()
    }

    fn spill_down_to(&self, bytes: usize) {
        if self.spillable_bytes() > bytes {
            self.note_spilling();
        }
        while self.spillable_bytes() > bytes {
            let place = Some(self.hand.get()).filter(|&place| place < self.hot.table.borrow().len()).unwrap_or(0);
            let Some(key) = self.hot.table.borrow().entries().get(place).map(|(key, _)| key.clone()) else { break };
            self.put(&key, Some(self.take(&key)));
            // The newest entry has filled the gap.
            self.hand.set(place + 1);
        }
        self.hot.table.borrow_mut().release_spare_memory();
    }

    fn spills_freely(&self) -> bool {
        self.may_spill_early.get() && !self.has_revisit.get()
    }

    fn freeze(&self) {
        self.news.take();
        self.hot.freeze();
        self.frozen_bytes.set(self.spillable_bytes());
        self.frozen.set(self.archive.borrow_mut().as_mut().map(|archive| Box::pin(archive.snapshot()) as _));
    }

    fn encode_some(&self) -> bool {
        self.hot.encode_some()
    }

    /// All copies of a broadcast table are restored from one. The others name their files too, since they still use them.
    fn snapshot(&self, bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        let table = self.hot.is_saved_here.then(|| self.hot.table.borrow_mut().snapshot(bytes));
        let (archive, tokens, bytes) = (self.frozen.take(), self.hot.tokens, self.frozen_bytes.get());
        if table.is_none() && archive.is_none() {
            return None;
        }
        Some(Box::new(move |span| {
            let table = table.map(|table| table.finish(span));
            Box::pin(async move {
                let ArchiveSnapshot { manifest, holds } = match archive {
                    Some(archive) => archive.await,
                    None => ArchiveSnapshot::default(),
                };
                let spans = table.iter().flat_map(TableManifest::spans).chain(manifest.spans()).collect();
                let description = table.map(|table| Description { table, archive: manifest, tokens, bytes });
                Durable { tokens, description: super::encode(&description), spans, holds }
            })
        }))
    }

    fn archived(&self) -> ArchiveReport {
        let report: ArchiveReport = self.archive.borrow().as_ref().map(|it| it.usage().into()).unwrap_or_default();
        let is_recent = self.spilled_at.get().is_some_and(|at| self.hot.context.environment.host.now() - at < LATELY);
        ArchiveReport { spilled_bytes: if is_recent { report.bytes } else { 0 }, ..report }
    }

    fn congestion(&self) -> Option<LocalBoxFuture<'static, ()>> {
        Some(Box::pin(self.archive.borrow().as_ref().filter(|archive| archive.is_full())?.room()))
    }

    fn table(&self) -> Option<Rc<dyn std::any::Any>> {
        Some(self.hot.clone())
    }
}

#[async_trait(?Send)]
impl<K: Key, V: Data + HeapSize> Contents for Spill<K, V> {
    fn layout(&self) -> StateLayout {
        let layout = self.hot.layout();
        StateLayout { kind: format!("{} that spills", layout.kind), ..layout }
    }

    fn check_types(&self) -> Result<(), weir_state::Unfit> {
        self.hot.check_types()
    }

    async fn check_saved(&self, descriptions: &[Bytes]) -> Result<()> {
        let ((tables, archives), Hot { context, tokens, .. }) = (manifests(descriptions)?, &*self.hot);
        Table::<K, V>::check(&context.storage, *tokens, &tables).await?;
        Ok(check_archive::<K, Option<V>>(&context.storage, *tokens, &archives).await?)
    }

    fn check_entry(&self, entry: Entry<'_>) -> Result<()> {
        self.hot.check_entry(entry)
    }

    fn locate(&self, key: &Value) -> Option<Token> {
        self.hot.locate(key)
    }

    async fn scan(&self, descriptions: &[Bytes], range: TokenRange, visit: Visit<'_>) -> Result<()> {
        let (table, archives) = self.read(descriptions, range).await?;
        visit_table(&self.hot.context, &table, visit).await?;
        let mut bytes = Vec::new();
        let visit_spilled = |key: &[u8], _, mut value: &[u8]| {
            let Some(value) = decode::<Option<V>>(&mut value)? else { return Ok(()) };
            if table.get(&decode(&mut { key })?).is_some() {
                return Ok(());
            }
            bytes.clear();
            encode_checked(&value, &mut bytes);
            visit(Entry { key, slot: None, value: &bytes })
        };
        scan_archive::<K, _>(&self.hot.context.storage, range, &archives, visit_spilled).await
    }

    fn show(&self, entry: Entry<'_>) -> Result<(Value, String)> {
        self.hot.show(entry)
    }

    /// An export has each key once. What the workers would have no room for goes straight to the archive.
    fn load(&self, mut entry: Entry<'_>) -> Result<()> {
        let (key, context): (K, _) = (decode(&mut entry.key)?, &self.hot.context);
        if !self.hot.is_saved_here || !self.hot.tokens.contains(key.token(&context.tokenizer)) {
            return Ok(());
        }
        let (value, workers) = (decode(&mut entry.value)?, context.environment.settings.workers.max(1));
        let shares_of_a_worker = if self.hot.is_broadcast { 1 } else { context.workers.div_ceil(workers) };
        if self.spillable_bytes() < self.budget() / 2 / shares_of_a_worker {
            self.insert(key, value);
        } else {
            self.put(&key, Some(value));
        }
        Ok(())
    }
}
