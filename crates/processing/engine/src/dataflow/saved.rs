//! Each kind of state, as a checkpoint sees it.

use std::any::Any;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::TokenRange;
use weir_catalog::extents::Span;
use weir_state::{AddedFields, Holds, Pages};
use weir_store::Rider;

use super::{Contents, Context};
use crate::checkpoint::{StatePart, furthest};
use crate::pipeline::contain_panics;
use crate::protocol::Failure;
use crate::report::ArchiveReport;

const WAIT_FOR_BORROWER: Duration = Duration::from_millis(1);

/// One named piece of state.
#[async_trait(?Send)]
pub(crate) trait Saved: Any {
    fn contents(&self) -> &dyn Contents;

    /// Loads this worker's keys from what the checkpoint's workers described. `memory` is an archive's budget.
    async fn restore(&self, descriptions: Vec<Bytes>, memory: usize) -> anyhow::Result<()>;

    /// The same, if the values were saved without the `added` fields. All of them are read, and saved anew.
    async fn restore_with_added_fields(
        &self,
        _: Vec<Bytes>,
        _memory: usize,
        _added: &AddedFields,
    ) -> anyhow::Result<()> {
        anyhow::bail!("this kind of state cannot gain fields")
    }

    /// Has the next snapshot give [seals](weir_state::needs_seals) to the values that another program saved without.
    /// Tables may share their pages, so all must have been restored.
    async fn add_seals(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Gives up what may be of use to the next generation. It must not be used again.
    fn leave(&self) -> Option<Box<dyn Any>> {
        None
    }

    /// Takes from what an earlier generation has left whatever agrees with the checkpoint. All must have been restored.
    fn take_over(&self, _remains: Box<dyn Any>) {}

    /// What it takes of the worker's memory, apart from its pages.
    fn memory_bytes(&self) -> usize {
        0
    }

    fn pages(&self) -> Option<&Rc<Pages>> {
        None
    }

    /// Whether an operator waits for a page while it has one of these values in hand. It cannot be encoded then.
    fn is_borrowed(&self) -> bool {
        self.pages().is_some_and(|pages| pages.is_borrowed())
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
    /// Each range of its keys has a description and bytes of its own, as if it were another worker's.
    pub ranges: Vec<(TokenRange, Bytes, Vec<Span>)>,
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
pub(crate) async fn save(context: &Context, states: &States, rider: Option<Rider>) -> Result<SavedState, Failure> {
    let (mut bytes, mut snapshots) = (Vec::new(), Vec::new());
    let mut rest = Vec::from_iter(states);
    while !rest.is_empty() {
        let Some(place) = rest.iter().position(|(_, state)| !state.is_borrowed()) else {
            context.environment.host.sleep(WAIT_FOR_BORROWER).await;
            continue;
        };
        let (name, state) = rest[place];
        if contain_panics(context, || context.call_as(&name.as_str().into(), || state.encode_some()))? {
            context.environment.host.yield_now().await;
        } else {
            snapshots.extend(state.snapshot(&mut bytes).map(|snapshot| (name.clone(), snapshot)));
            rest.remove(place);
        }
    }
    let (table_bytes, mut all_holds) = (context.budget.flush_as(rider).await, Holds::default());
    let mut parts = Vec::new();
    for (name, snapshot) in snapshots {
        let Durable { ranges, holds } = snapshot(None).await;
        all_holds.add(&holds);
        for (tokens, description, spans) in ranges {
            let extents = furthest(spans.iter().map(|span| (span.extent, span.offset + span.length)));
            parts.push(StatePart { name: name.clone(), tokens, description, extents });
        }
    }
    Ok(SavedState { parts, holds: all_holds, table_bytes })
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
