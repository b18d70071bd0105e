//! State in sorted files, as checkpoints and tools see it: archives, ordered maps, and the ids of `dedup_by`.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::task::Poll;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{FutureExt, LocalBoxFuture, OptionFuture};
use serde_json::Value;
use weir_catalog::{Token, TokenRange};
use weir_state::Key;
use weir_state::{
    AddedFields, Archive, ArchiveKind, ArchiveManifest, ArchiveOptions, ArchiveSnapshot, Name, Unfit, Written,
    check_archive, check_maps, decode, may_have_spellings, scan_archive, split_name,
};

use super::contents::{check_entry, check_types, has_key, locate, owns, show, value_with_fields};
use super::{Contents, Context, Durable, Entry, Saved, Snapshot, Visit, decode_all, encode};
use crate::Data;
use crate::layout::StateLayout;
use crate::report::ArchiveReport;

pub(crate) struct Cold<K, V> {
    pub archive: RefCell<Archive<K, V>>,
    pub context: Rc<Context>,
    pub options: ArchiveOptions,
    /// Archives in one pool have the memory of one archive between them. These are its shares, and how many there are.
    pool: (Range<usize>, Rc<Cell<usize>>),
    names: Option<Names<K, V>>,
    on_import: OnceCell<Adapt<V>>,
    /// Whether equal keys may be encoded otherwise, and an operator [settles](Cold::settle) it.
    has_spellings: bool,
    /// Whether another program has saved it.
    is_inherited: Cell<bool>,
    frozen: Cell<Option<Frozen>>,
}

struct Frozen {
    entries: LocalBoxFuture<'static, ArchiveSnapshot>,
    spellings: Option<LocalBoxFuture<'static, ArchiveSnapshot>>,
    now: i64,
}

/// What the workers of a checkpoint have described.
struct Described {
    manifests: Vec<ArchiveManifest>,
    /// The time up to which values had expired.
    now: i64,
    /// The lists of the keys' spellings, if all have one that this program has made.
    spellings: Option<Vec<ArchiveManifest>>,
}

/// A description that has the entries, the time, a program's digest, and that program's list of spellings.
type WithSpellings = (ArchiveManifest, i64, Option<String>, ArchiveManifest);

/// What depends on the type of an ordered map's names.
struct Names<K, V> {
    layout: fn() -> StateLayout,
    /// These two are given an [`Entry::key`].
    show: fn(&[u8]) -> Result<Value>,
    put: Put<K, V>,
}

type Adapt<V> = Box<dyn Fn(&mut V)>;
type Put<K, V> = fn(&Cold<K, V>, &[u8], &V) -> Result<()>;

impl<K: Key, V: Data> Cold<K, V> {
    pub fn new(context: &Rc<Context>, kind: ArchiveKind, retention: Option<u64>) -> Cold<K, V> {
        let options = ArchiveOptions { kind, retention, ..ArchiveOptions::default() };
        let archive = RefCell::new(Archive::open(&context.storage, context.tokens.clone(), options, []));
        Cold {
            archive,
            context: context.clone(),
            options,
            pool: (0..1, Rc::new(1.into())),
            names: None,
            on_import: OnceCell::new(),
            has_spellings: false,
            is_inherited: Cell::new(false),
            frozen: Cell::new(None),
        }
    }

    pub fn of_maps<N: Name>(context: &Rc<Context>) -> Cold<K, V> {
        let names = Names {
            layout: || StateLayout::of::<K, (N, V)>("an ordered map"),
            show: |key| Ok(serde_json::to_value(Written::of(&split_name::<K, N>(key)?))?),
            put: |cold: &Cold<K, V>, key, value| {
                let (key, name) = split_name::<K, N>(key)?;
                cold.archive.borrow_mut().set_named(&key, &name, Some(value));
                Ok(())
            },
        };
        Cold { names: Some(names), ..Cold::new(context, ArchiveKind::Maps, None) }
    }

    pub fn in_pool(self, pool: (Range<usize>, Rc<Cell<usize>>)) -> Cold<K, V> {
        Cold { pool, ..self }
    }

    /// Makes equal keys one key. Whoever writes to it must then [settle](Cold::settle) it at the end of each epoch.
    pub fn uniting_spellings(self) -> Cold<K, V> {
        Cold { has_spellings: may_have_spellings::<K>(), ..self }
    }

    /// Waits, within an operator, until every put has found its place.
    pub fn settle(&self) {
        let (Some(settled), context) = (self.archive.borrow().settle(), self.context.clone()) else { return };
        let mut task = self.context.environment.host.spawn(settled.map(move |()| context.waker.wake()));
        self.context.wait_for(|| (&mut task).now_or_never().map_or(Poll::Pending, Poll::Ready));
    }

    /// Has `adapt` change each value that comes from another cluster.
    pub fn on_import(&self, adapt: impl Fn(&mut V) + 'static) {
        self.on_import.get_or_init(|| Box::new(adapt));
    }

    fn decode(&self, descriptions: &[Bytes]) -> Result<Described> {
        let mut all = Described { manifests: Vec::new(), now: i64::MIN, spellings: Some(Vec::new()) };
        for one in descriptions.chunks(1) {
            let (manifest, now, list) = match (decode_all::<WithSpellings>(one), self.options.kind) {
                (Ok(mut described), _) => {
                    let (manifest, now, program, list) = described.remove(0);
                    (manifest, now, (program == self.context.environment.settings.program.digest).then_some(list))
                }
                (Err(_), ArchiveKind::Expiring(_)) => {
                    let (manifest, now) = decode_all(one)?.remove(0);
                    (manifest, now, None)
                }
                (Err(_), ArchiveKind::Slots | ArchiveKind::Maps) => (decode_all(one)?.remove(0), i64::MIN, None),
            };
            all.manifests.push(manifest);
            all.now = all.now.max(now);
            match list {
                Some(list) => all.spellings.iter_mut().for_each(|lists| lists.push(list.clone())),
                None => all.spellings = None,
            }
        }
        Ok(all)
    }

    /// Starts again with no entries, and as much memory.
    pub fn clear(&self) {
        let options = self.archive.borrow().options();
        self.reopen(options, []);
    }

    /// Starts again from what `manifests` describe.
    pub fn reopen<'a>(&self, options: ArchiveOptions, manifests: impl IntoIterator<Item = &'a ArchiveManifest>) {
        self.archive.replace(Archive::open(&self.context.storage, self.context.tokens.clone(), options, manifests));
    }
}

#[async_trait(?Send)]
impl<K: Key, V: Data> Saved for Cold<K, V> {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, memory: usize) -> Result<()> {
        self.restore_with_added_fields(descriptions, memory, &AddedFields::default()).await
    }

    async fn restore_with_added_fields(
        &self,
        descriptions: Vec<Bytes>,
        memory: usize,
        added: &AddedFields,
    ) -> Result<()> {
        let Described { manifests, now, spellings } = self.decode(&descriptions)?;
        manifests.iter().try_for_each(|manifest| manifest.check_tokens::<K>(&self.context.tokenizer))?;
        let (manifests, outdated, spellings) =
            if added.is_empty() { (manifests, Vec::new(), spellings) } else { (Vec::new(), manifests, None) };
        let memory = memory / self.pool.1.get() * self.pool.0.len();
        // Every record asks these filters, so they are worth more than anything else that the memory could hold.
        let more = if matches!(self.options.kind, ArchiveKind::Expiring(_)) { memory / 2 } else { 0 };
        let memory_bytes = (memory + more) / if self.has_spellings { 2 } else { 1 };
        let options = ArchiveOptions { memory_bytes, ..self.options };
        let mut archive = Archive::open(&self.context.storage, self.context.tokens.clone(), options, &manifests);
        archive.expire(now);
        if self.is_inherited.take() {
            archive.add_seals(&manifests).await?;
        }
        if self.has_spellings {
            archive.unite_spellings(&manifests, spellings.as_deref()).await?;
        }
        if !outdated.is_empty() {
            archive.fill_from(&outdated, added).await?;
        }
        self.archive.replace(archive);
        Ok(())
    }

    fn freeze(&self) {
        let mut archive = self.archive.borrow_mut();
        let (spellings, entries) = (archive.snapshot_spellings(), Box::pin(archive.snapshot()));
        self.frozen.set(Some(Frozen { entries, spellings, now: archive.now() }));
    }

    fn snapshot(&self, _bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        let Frozen { entries, spellings, now } = self.frozen.take().expect("the archive is frozen");
        let program = self.context.environment.settings.program.digest.clone();
        let (tokens, expires) = (self.context.tokens.clone(), matches!(self.options.kind, ArchiveKind::Expiring(_)));
        Some(Box::new(move |_| {
            Box::pin(async move {
                let ArchiveSnapshot { manifest, mut holds } = entries.await;
                let list = OptionFuture::from(spellings).await.inspect(|list| holds.add(&list.holds));
                let describe = |range| {
                    let manifest = manifest.within(range, &tokens);
                    let mut spans = manifest.spans();
                    let description = match list.as_ref().map(|list| list.manifest.within(range, &tokens)) {
                        Some(list) => {
                            spans.extend(list.spans());
                            let described: WithSpellings = (manifest, now, program.clone(), list);
                            encode(&described)
                        }
                        None if expires => encode(&(&manifest, now)),
                        None => encode(&manifest),
                    };
                    (range, description, spans)
                };
                Durable { ranges: tokens.ranges().map(describe).collect(), holds }
            })
        }))
    }

    fn is_archive(&self) -> bool {
        self.pool.0.start == 0
    }

    fn memory_bytes(&self) -> usize {
        self.archive.borrow().memory_bytes()
    }

    fn archived(&self) -> ArchiveReport {
        self.archive.borrow().usage().into()
    }

    fn congestion(&self) -> Option<LocalBoxFuture<'static, ()>> {
        let archive = self.archive.borrow();
        archive.is_full().then(|| Box::pin(archive.room()) as _)
    }
}

impl From<weir_state::ArchiveUsage> for ArchiveReport {
    fn from(usage: weir_state::ArchiveUsage) -> ArchiveReport {
        let weir_state::ArchiveUsage { runs, stored_bytes: bytes, unmerged_bytes, .. } = usage;
        ArchiveReport { runs: runs as u64, bytes, unmerged_bytes, ..ArchiveReport::default() }
    }
}

#[async_trait(?Send)]
impl<K: Key, V: Data> Contents for Cold<K, V> {
    fn layout(&self) -> StateLayout {
        self.names.as_ref().map_or_else(|| StateLayout::of::<K, V>("an archive"), |names| (names.layout)())
    }

    fn check_types(&self) -> Result<(), Unfit> {
        check_types::<K, V>()
    }

    async fn check_saved(&self, descriptions: &[Bytes]) -> Result<()> {
        let (storage, tokens, Described { manifests, .. }) =
            (&self.context.storage, self.context.tokens.clone(), self.decode(descriptions)?);
        self.is_inherited.set(true);
        match self.names {
            Some(_) => Ok(check_maps::<K, V>(storage, tokens, &manifests).await?),
            None => Ok(check_archive::<K, V>(storage, tokens, &manifests).await?),
        }
    }

    fn check_entry(&self, mut entry: Entry<'_>) -> Result<()> {
        if self.names.is_some() {
            let mut name = entry.key;
            decode::<K>(&mut name)?;
            entry.key = &entry.key[..entry.key.len() - name.len()];
        }
        check_entry::<K, V>(entry)
    }

    fn add_fields(&self, entry: Entry<'_>, added: &AddedFields) -> Result<Vec<u8>> {
        value_with_fields::<K, V>(entry, added)
    }

    fn locate(&self, key: &Value) -> Option<Token> {
        locate::<K>(key, &self.context.tokenizer)
    }

    fn has_key(&self, entry: Entry<'_>, key: &Value) -> bool {
        has_key::<K>(entry, key)
    }

    async fn scan(&self, descriptions: &[Bytes], range: TokenRange, visit: Visit<'_>) -> Result<()> {
        let Described { manifests, now, .. } = self.decode(descriptions)?;
        let visit = |key: &[u8], slot, value: &[u8]| match self.options.kind {
            ArchiveKind::Slots => visit(Entry { key, slot: Some(slot), value }),
            ArchiveKind::Expiring(deadline) if deadline(value) <= now => Ok(()),
            ArchiveKind::Expiring(_) | ArchiveKind::Maps => visit(Entry { key, slot: None, value }),
        };
        scan_archive::<K, _>(&self.context.storage, range, &manifests, visit).await
    }

    fn show(&self, entry: Entry<'_>) -> Result<(Value, String)> {
        let (key, value) = show::<K, V>(entry)?;
        Ok((self.names.as_ref().map_or(Ok(key), |names| (names.show)(entry.key))?, value))
    }

    fn load(&self, entry: Entry<'_>) -> Result<()> {
        let key: K = decode(&mut { entry.key })?;
        if owns(&self.context, &key) {
            let mut value = decode(&mut { entry.value })?;
            self.on_import.get().inspect(|adapt| adapt(&mut value));
            match &self.names {
                Some(names) => (names.put)(self, entry.key, &value)?,
                None => self.archive.borrow_mut().put(&key, entry.slot.unwrap_or(0), &value),
            }
        }
        Ok(())
    }
}
