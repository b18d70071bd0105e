//! State in sorted files, as checkpoints and tools see it: archives, ordered maps, and the ids of `dedup_by`.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use serde_json::Value;
use weir_catalog::{Key, Token, TokenRange};
use weir_state::{
    Archive, ArchiveKind, ArchiveManifest, ArchiveOptions, ArchiveSnapshot, Name, Unfit, check_archive, check_maps,
    check_type, decode, scan_archive, split_name,
};

use super::contents::{check_entry, locate, owns, show};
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
    frozen: Cell<Option<(LocalBoxFuture<'static, ArchiveSnapshot>, i64)>>,
}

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
        let archive = RefCell::new(Archive::open(&context.storage, context.tokens(), options, []));
        Cold {
            archive,
            context: context.clone(),
            options,
            pool: (0..1, Rc::new(1.into())),
            names: None,
            on_import: OnceCell::new(),
            frozen: Cell::new(None),
        }
    }

    pub fn of_maps<N: Name>(context: &Rc<Context>) -> Cold<K, V> {
        let names = Names {
            layout: || StateLayout::of::<K, (N, V)>("an ordered map"),
            show: |key| Ok(serde_json::to_value(split_name::<K, N>(key)?)?),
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

    /// Has `adapt` change each value that comes from another cluster.
    pub fn on_import(&self, adapt: impl Fn(&mut V) + 'static) {
        self.on_import.get_or_init(|| Box::new(adapt));
    }

    /// The manifests in a checkpoint, and the time up to which values had expired.
    fn decode(&self, descriptions: &[Bytes]) -> Result<(Vec<ArchiveManifest>, i64)> {
        let (manifests, times): (_, Vec<i64>) = match self.options.kind {
            ArchiveKind::Expiring(_) => decode_all::<(ArchiveManifest, i64)>(descriptions)?.into_iter().unzip(),
            ArchiveKind::Slots | ArchiveKind::Maps => (decode_all(descriptions)?, Vec::new()),
        };
        Ok((manifests, times.into_iter().max().unwrap_or(i64::MIN)))
    }

    /// Starts again from what `manifests` describe.
    pub fn reopen<'a>(&self, options: ArchiveOptions, manifests: impl IntoIterator<Item = &'a ArchiveManifest>) {
        self.archive.replace(Archive::open(&self.context.storage, self.context.tokens(), options, manifests));
    }
}

#[async_trait(?Send)]
impl<K: Key, V: Data> Saved for Cold<K, V> {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, memory: usize) -> Result<()> {
        let (manifests, now) = self.decode(&descriptions)?;
        manifests.iter().try_for_each(|manifest| manifest.check_tokens::<K>(&self.context.tokenizer))?;
        let memory = memory / self.pool.1.get() * self.pool.0.len();
        // Every record asks these filters, so they are worth more than anything else that the memory could hold.
        let more = if matches!(self.options.kind, ArchiveKind::Expiring(_)) { memory / 2 } else { 0 };
        self.reopen(ArchiveOptions { memory_bytes: memory + more, ..self.options }, &manifests);
        self.archive.borrow_mut().expire(now);
        Ok(())
    }

    fn freeze(&self) {
        let mut archive = self.archive.borrow_mut();
        self.frozen.set(Some((Box::pin(archive.snapshot()), archive.now())));
    }

    fn snapshot(&self, _bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        let (snapshot, now) = self.frozen.take().expect("the archive is frozen");
        let (tokens, expires) = (self.context.tokens(), matches!(self.options.kind, ArchiveKind::Expiring(_)));
        Some(Box::new(move |_| {
            Box::pin(async move {
                let ArchiveSnapshot { manifest, holds } = snapshot.await;
                let description = if expires { encode(&(&manifest, now)) } else { encode(&manifest) };
                Durable { tokens, description, spans: manifest.spans(), holds }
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
        check_type::<K>().and(check_type::<V>()).map(drop)
    }

    async fn check_saved(&self, descriptions: &[Bytes]) -> Result<()> {
        let (storage, tokens, (manifests, _)) =
            (&self.context.storage, self.context.tokens(), self.decode(descriptions)?);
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

    fn locate(&self, key: &Value) -> Option<Token> {
        locate::<K>(key, &self.context.tokenizer)
    }

    async fn scan(&self, descriptions: &[Bytes], range: TokenRange, visit: Visit<'_>) -> Result<()> {
        let (manifests, now) = self.decode(descriptions)?;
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
