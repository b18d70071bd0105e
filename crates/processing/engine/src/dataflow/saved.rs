//! Each kind of state, as a checkpoint sees it.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::extents::Span;
use weir_catalog::{Key, TokenRange};
use weir_state::{DepotWriter, Holds, Table, TableManifest};

use super::{Contents, Context};
use crate::checkpoint::{StatePart, furthest};
use crate::pipeline::contain_panics;
use crate::protocol::Failure;
use crate::report::ArchiveReport;

/// One named piece of state.
#[async_trait(?Send)]
pub(crate) trait Saved: Any {
    fn contents(&self) -> &dyn Contents;

    /// Loads this worker's keys from what the checkpoint's workers described. `memory` is an archive's budget.
    async fn restore(&self, descriptions: Vec<Bytes>, memory: usize) -> anyhow::Result<()>;

    /// The memory that it could give up by spilling.
    fn spillable_bytes(&self) -> usize {
        0
    }

    /// Spills until it has at most `bytes` of that. Called at a barrier, before [`Saved::freeze`].
    fn spill_down_to(&self, _bytes: usize) {}

    /// Whether it may also do that while an epoch closes, with nothing to be made up for at the end.
    fn spills_freely(&self) -> bool {
        false
    }

    /// About what [`Saved::spillable_bytes`] would be after [`Saved::restore`].
    fn bytes_if_restored(&self, _descriptions: &[Bytes]) -> usize {
        0
    }

    /// Like [`Saved::restore`], if that is not 0 and there is no room for it: every entry spills as it is read.
    async fn restore_spilled(&self, _descriptions: Vec<Bytes>) -> anyhow::Result<()> {
        unreachable!("this state cannot spill")
    }

    /// The table in which it keeps what has not spilled, for an import to fill.
    fn table(&self) -> Option<Rc<dyn Any>> {
        None
    }

    /// Fixes the state as it is now, quickly. The job goes on changing it while the rest is done.
    fn freeze(&self);

    /// Does a little of the work that [`Saved::snapshot`] has to do, and says whether any is left.
    fn encode_some(&self) -> bool {
        false
    }

    /// The frozen state. It may add to `bytes`, which the caller then makes durable.
    fn snapshot(&self, bytes: &mut Vec<Bytes>) -> Option<Snapshot>;

    /// Whether it shares the memory budget.
    fn is_archive(&self) -> bool {
        false
    }

    /// What it keeps in an archive.
    fn archived(&self) -> ArchiveReport {
        ArchiveReport::default()
    }

    /// A wait, if writes are too far ahead of the store.
    fn congestion(&self) -> Option<LocalBoxFuture<'static, ()>> {
        None
    }
}

/// A job's state, by name.
pub(crate) type States = std::collections::BTreeMap<String, Rc<dyn Saved>>;

/// Finishes a snapshot, given where the bytes went.
pub(crate) type Snapshot = Box<dyn FnOnce(Option<Span>) -> LocalBoxFuture<'static, Durable>>;

/// A snapshot of one piece of state that is safe in the store.
pub(crate) struct Durable {
    pub tokens: TokenRange,
    pub description: Bytes,
    pub spans: Vec<Span>,
    pub holds: Holds,
}

/// Frozen state that is safe in the store.
pub(crate) struct SavedState {
    pub parts: Vec<StatePart>,
    /// To be kept until a checkpoint references the parts.
    pub holds: Holds,
    pub table_bytes: u64,
}

/// Encodes frozen `states`, in slices between which the job goes on, and makes them durable.
pub(crate) async fn save(context: &Context, appender: &DepotWriter, states: &States) -> Result<SavedState, Failure> {
    let (mut bytes, mut snapshots) = (Vec::new(), Vec::new());
    for (name, state) in states {
        let operator = name.as_str().into();
        while contain_panics(context, || context.call_as(&operator, || state.encode_some()))? {
            context.environment.host.yield_now().await;
        }
        snapshots.extend(state.snapshot(&mut bytes).map(|snapshot| (name.clone(), snapshot)));
    }
    let table_bytes = bytes.iter().map(|part| part.len() as u64).sum();
    let (mut span, mut all_holds) = (None, Holds::default());
    if !bytes.is_empty() {
        let written = appender.write_parts(&bytes).await;
        drop(bytes);
        (span, all_holds) = (Some(written.span), Holds::of(written));
    }
    let mut parts = Vec::new();
    for (name, snapshot) in snapshots {
        let Durable { tokens, description, spans, holds } = snapshot(span).await;
        all_holds.add(&holds);
        let extents = furthest(spans.iter().map(|span| (span.extent, span.offset + span.length)));
        parts.push(StatePart { name, tokens, description, extents });
    }
    Ok(SavedState { parts, holds: all_holds, table_bytes })
}

pub(crate) struct Hot<K, V> {
    pub table: RefCell<Table<K, V>>,
    pub context: Rc<Context>,
    pub(super) tokens: TokenRange,
    pub(super) is_broadcast: bool,
    /// All workers have the same broadcast state, so one saves it.
    pub(super) is_saved_here: bool,
}

impl<K: Key, V> Hot<K, V> {
    pub fn keyed(context: &Rc<Context>) -> Hot<K, V> {
        Hot::new(context, context.tokens(), false)
    }

    pub fn broadcast(context: &Rc<Context>) -> Hot<K, V> {
        Hot::new(context, TokenRange::ALL, true)
    }

    fn new(context: &Rc<Context>, tokens: TokenRange, is_broadcast: bool) -> Hot<K, V> {
        Hot {
            table: RefCell::new(Table::new(&context.storage, tokens)),
            context: context.clone(),
            tokens,
            is_broadcast,
            is_saved_here: !is_broadcast || context.here.0 == 0,
        }
    }
}

#[async_trait(?Send)]
impl<K: Key, V: Serialize + DeserializeOwned + 'static> Saved for Hot<K, V> {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, _memory: usize) -> anyhow::Result<()> {
        let manifests: Vec<TableManifest> = decode_all(&descriptions)?;
        self.table.replace(Table::restore(&self.context.storage, self.tokens, &manifests).await?);
        Ok(())
    }

    fn freeze(&self) {
        let mut table = self.table.borrow_mut();
        if self.is_saved_here { table.freeze() } else { table.forget_changes() }
    }

    fn encode_some(&self) -> bool {
        self.table.borrow_mut().encode_some()
    }

    fn snapshot(&self, bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        if !self.is_saved_here {
            return None;
        }
        let (snapshot, tokens) = (self.table.borrow_mut().snapshot(bytes), self.tokens);
        Some(Box::new(move |span| {
            let manifest = snapshot.finish(span);
            let (description, spans) = (encode(&manifest), manifest.spans());
            Box::pin(std::future::ready(Durable { tokens, description, spans, holds: Holds::default() }))
        }))
    }
}

pub(crate) fn encode(manifest: &impl Serialize) -> Bytes {
    postcard::to_stdvec(manifest).expect("a manifest can always be encoded").into()
}

pub(crate) fn decode_all<M: DeserializeOwned>(descriptions: &[Bytes]) -> anyhow::Result<Vec<M>> {
    let decode = |description: &Bytes| match postcard::take_from_bytes(description) {
        Ok((manifest, [])) => Ok(manifest),
        _ => Err(anyhow::anyhow!("it was saved as another kind of state")),
    };
    descriptions.iter().map(decode).collect()
}
