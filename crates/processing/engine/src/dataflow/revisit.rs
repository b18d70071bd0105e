//! Ends an epoch for keys that have spilled, a batch at a time, without bringing them back into memory.
//!
//! A task reads the archive as it was when the epoch's last record had been handled, and waits while the worker deals
//! with what it has read. The table does not change meanwhile. So each key is ended once: by the operator's
//! `end_epoch` if the table has it, and otherwise here.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::future::LocalBoxFuture;
use tokio::sync::Notify;
use weir_catalog::Key;
use weir_runtime::faults::{planted, reached};
use weir_state::{ArchiveSnapshot, decode, encode, scan_archive_in_steps};

use super::{Saved, Spill};
use crate::pipeline::{Current, Data, HeapSize, Operator, Output};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A [`Revisiting`] of any type of value.
pub(crate) trait Revisit<O: Operator> {
    /// Lets its table spill down to `bytes` though the epoch has not ended, if the operator allows that.
    fn spill_early(&self, bytes: usize);

    /// Marks the keys in memory that `end_epoch` must look at. The future, if any, reads the others.
    fn begin(&self) -> Option<LocalBoxFuture<'static, ()>>;

    /// Whether that future waits for [`Revisit::visit`].
    fn has_read(&self) -> bool;

    /// Looks at up to `most` of the entries that have been read, and says at how many.
    fn visit(&mut self, most: usize, output: &mut Output<O>) -> Result<usize>;
}

/// Says whether the epoch needs a revisit even if the table has not had to spill early.
type Occasion = Box<dyn Fn() -> bool>;

pub(crate) struct Revisiting<K, V, C, E> {
    spill: Rc<Spill<K, V>>,
    occasion: Occasion,
    has_spilled_early: Cell<bool>,
    is_chosen: C,
    end: E,
    read: Rc<Read>,
}

/// Encoded keys, each with the length of its value and that value, on their way from the task to the worker.
#[derive(Default)]
pub(super) struct Read {
    bytes: RefCell<Vec<u8>>,
    visited_bytes: Cell<usize>,
    emptied: Notify,
}

impl<K: Key, V: Data + HeapSize, C, E> Revisiting<K, V, C, E> {
    pub fn new(spill: &Rc<Spill<K, V>>, occasion: Occasion, is_chosen: C, end: E) -> Self {
        assert!(!spill.has_revisit.replace(true), "`{}` can have only one of `revisit` and `spill_early`", spill.name);
        let (has_spilled_early, read) = Default::default();
        Revisiting { spill: spill.clone(), occasion, has_spilled_early, is_chosen, end, read }
    }
}

impl<O: Operator, V: Data + HeapSize, C, E> Revisit<O> for Revisiting<O::Key, V, C, E>
where
    C: Fn(&V) -> bool,
    E: FnMut(Current<'_, O::Key>, V, &mut Output<O>) -> Option<V>,
{
    fn spill_early(&self, bytes: usize) {
        if self.spill.may_spill_early.get() && self.spill.spillable_bytes() > bytes {
            reached("table-spills-early");
            self.has_spilled_early.set(!planted("early-spill-is-forgotten"));
            self.spill.spill_down_to(bytes);
        }
    }

    fn begin(&self) -> Option<LocalBoxFuture<'static, ()>> {
        (self.has_spilled_early.take() || (self.occasion)()).then_some(())?;
        self.spill.hot.table.borrow_mut().for_each(|_, value| {
            if (self.is_chosen)(&value) {
                value.into_mut();
            }
        });
        let snapshot = self.spill.spilled().filter(|_| !planted("spill-is-not-revisited"))?;
        let (spill, read) = (self.spill.clone(), self.read.clone());
        Some(Box::pin(async move { read.fill_from(&spill, snapshot.await).await }))
    }

    fn has_read(&self) -> bool {
        !self.read.bytes.borrow().is_empty()
    }

    fn visit(&mut self, most: usize, output: &mut Output<O>) -> Result<usize> {
        self.read.visit(most, |key: O::Key, value: V| {
            let is_newest = || self.spill.hot.table.borrow().get(&key).is_none() || planted("revisit-ends-stale-value");
            if (self.is_chosen)(&value) && is_newest() {
                reached("spilled-key-is-revisited");
                self.spill.put(&key, (self.end)(Current::new(&key), value, output));
            }
        })
    }
}

impl Read {
    /// Looks at up to `most` entries, visits those that have not been removed, and says at how many it has looked.
    pub fn visit<K: Key, V: Data>(&self, most: usize, mut visit: impl FnMut(K, V)) -> Result<usize> {
        let mut bytes = self.bytes.borrow_mut();
        let (mut rest, mut visited) = (&bytes[self.visited_bytes.take()..], 0);
        while visited < most && !rest.is_empty() {
            let (key, length) = (decode(&mut rest)?, decode(&mut rest)?);
            // The value may end in a note.
            let (mut value, after) = rest.split_at(length);
            if let Some(value) = decode::<Option<V>>(&mut value)? {
                visit(key, value);
            }
            (rest, visited) = (after, visited + 1);
        }
        if rest.is_empty() {
            *bytes = Vec::new();
            self.emptied.notify_one();
        } else {
            self.visited_bytes.set(bytes.len() - rest.len());
        }
        Ok(visited)
    }

    /// Passes on every entry of `snapshot` once, and ends when all have been visited.
    pub async fn fill_from<K: Key, V>(&self, spill: &Spill<K, V>, snapshot: ArchiveSnapshot) {
        let (context, manifests, mut passed_on) = (&spill.hot.context, std::slice::from_ref(&snapshot.manifest), 0u64);
        loop {
            // After an error the scan begins again, and gives the same entries in the same order.
            let mut scanned = 0;
            let pass_on = |key: &[u8], value: &[u8]| {
                scanned += 1;
                if scanned > passed_on {
                    passed_on = scanned;
                    let mut bytes = self.bytes.borrow_mut();
                    bytes.extend_from_slice(key);
                    encode(&value.len(), &mut bytes);
                    bytes.extend_from_slice(value);
                }
            };
            let wait = async || {
                while !self.bytes.borrow().is_empty() {
                    context.waker.wake();
                    self.emptied.notified().await;
                }
            };
            match scan_archive_in_steps::<K>(&context.storage, spill.hot.tokens, manifests, pass_on, wait).await {
                Ok(()) => return,
                Err(error) => tracing::warn!(%error, "waiting to read spilled state"),
            }
            context.environment.host.sleep(RETRY_PAUSE).await;
        }
    }
}
