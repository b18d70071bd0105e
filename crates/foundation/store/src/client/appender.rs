//! Writing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, oneshot};
use weir_catalog::extents::{AllocateExtent, BLOCK_BYTES, ConfirmSpan, ExtentId, Span, StoreId, TooFewStores};
use weir_health::timeouts::{MEMORY, PING};
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::{Backoff, Moment, Task};

use super::directory::Copies;
use super::open_extent::OpenExtent;
use super::peer::{Failure, Peer};
use super::{Hold, Store};
use crate::{Bucket, Haste};

const RETRIES: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(1));
/// The least age at which an extent is left for having no copy in its writer's zone. A store that lagged is forgiven by then.
const FAR_AGE: Duration = MEMORY.saturating_add(PING);

/// Writes to one extent at a time, and moves to a new one when a copy fails or lags, and at a size or an age.
///
/// Writes take turns, in the order in which they were first polled. Each retries until it succeeds, so it
/// waits for as long as too few stores are up or have room. One that is cancelled costs only its extent.
pub struct Appender {
    store: Store,
    options: AppenderOptions,
    /// If writes go to [the bucket first](Appender::bucket_first).
    haste: Option<Haste>,
    is_for_ledger: bool,
    is_yielding: bool,
    turn: Mutex<()>,
    /// Empty during a write, so that a failed or cancelled write leaves no extent to go on with.
    open: Rc<RefCell<Option<OpenExtent>>>,
    abandoned: Cell<Option<ExtentId>>,
    /// When it last wrote to an extent that was not [far](Copies::is_far).
    near_at: Cell<Moment>,
}

/// When an [`Appender`] moves to a new extent. No write is split between two.
#[derive(Clone, Copy, Debug)]
pub struct AppenderOptions {
    /// Once the extent is this long. At 0, each write has an extent to itself.
    pub roll_bytes: u64,
    /// Once the extent is this old, even if nothing more is written.
    pub roll_age: Duration,
}

impl Default for AppenderOptions {
    fn default() -> AppenderOptions {
        AppenderOptions { roll_bytes: 256 << 20, roll_age: Duration::from_secs(600) }
    }
}

/// Bytes that are synced on every copy of their extent, or are in the bucket.
#[derive(Clone, Debug)]
pub struct Written {
    /// Where they are. It starts at a multiple of [`BLOCK_BYTES`].
    pub span: Span,
    /// Keeps them alive until something in the catalog references them.
    pub hold: Hold,
}

impl Appender {
    pub(super) fn new(store: Store, options: AppenderOptions) -> Appender {
        let (haste, is_for_ledger, is_yielding, turn, open, abandoned) = Default::default();
        let near_at = Cell::new(store.host.now());
        Appender { store, options, haste, is_for_ledger, is_yielding, turn, open, abandoned, near_at }
    }

    /// Makes an object of each write that is large enough, for as long as the process has a bucket that takes those in
    /// time. All other writes go to the stores, and the span says which it was. An object needs no confirmation.
    ///
    /// The bucket then has the only copy, so another machine must [read](Store::check_objects) from an object before
    /// anything rests on it.
    pub fn bucket_first(self, haste: Haste) -> Appender {
        Appender { haste: Some(haste), is_yielding: haste == Haste::Background, ..self }
    }

    /// For writes that nobody waits for. They go to the stores one piece at a time, and each piece is synced. So the
    /// job's own writes find at most one piece before them, on a link or in a disk's queue.
    pub fn yielding(self) -> Appender {
        Appender { is_yielding: true, ..self }
    }

    /// Has its objects named as [the ledger's](weir_catalog::extents::NameObject::is_for_ledger), and its
    /// extents [placed](AllocateExtent::is_for_ledger) so.
    pub fn for_ledger(self) -> Appender {
        Appender { is_for_ledger: true, ..self }
    }

    /// Makes `bytes` durable, and confirms them in the catalog.
    pub async fn write(&self, bytes: impl Into<Bytes>) -> Written {
        self.write_parts(&[bytes.into()]).await
    }

    /// As [`Appender::write`], for bytes that lie in several buffers. They get one span.
    pub async fn write_parts(&self, parts: &[Bytes]) -> Written {
        loop {
            let written = self.stage_parts(parts).await;
            if written.span.extent.is_object() {
                return written;
            }
            crash_point("store-client-before-confirm");
            if self.store.meta.execute(ConfirmSpan(written.span)).await.is_ok() || planted("writer-ignores-seal") {
                crash_point("store-client-after-confirm");
                return written;
            }
            self.abandon(written.span.extent);
        }
    }

    /// Syncs `bytes` on every copy, and leaves it to the caller's own command to confirm them.
    ///
    /// Until then they do not count. If that command is refused, call [`Appender::abandon`] and stage them again.
    pub async fn stage(&self, bytes: impl Into<Bytes>) -> Written {
        self.stage_parts(&[bytes.into()]).await
    }

    /// As [`Appender::stage`], for bytes that lie in several buffers. They get one span.
    pub async fn stage_parts(&self, parts: &[Bytes]) -> Written {
        let _pending = self.store.tally.begin();
        if let Some((bucket, haste)) = self.bucket_for(parts).await
            && let Some(written) = Box::pin(bucket.try_write(parts, haste, self.is_for_ledger)).await
        {
            self.store.tally.writes.update(|count| count + 1);
            return written;
        }
        let _turn = self.turn.lock().await;
        let mut retries = RETRIES;
        // A store that fails at once is avoided for no longer than a pause, so the write keeps a list of its own.
        let mut failed = BTreeSet::new();
        loop {
            let open = self.open.take().filter(|open| !open.has_demoted_copy());
            let extent = match open {
                Some(extent) => extent,
                None => self.allocate(&mut failed).await,
            };
            let (id, began) = (extent.hold.extent(), self.store.host.now());
            match self.append(extent, parts, &[]).await {
                Ok((extent, written)) => {
                    self.keep_unless_done(extent);
                    self.store.tally.writes.update(|count| count + 1);
                    return written;
                }
                Err(failure) => tracing::warn!("leaving {id} for a new extent: {failure}"),
            }
            reached("append-failed");
            if self.store.host.now() - began < PING {
                failed.extend(self.store.directory.stores_where(Peer::is_avoided));
            } else {
                // By now they may be the best that there are.
                failed.clear();
            }
            self.store.host.sleep(retries.next_pause()).await;
        }
    }

    /// Whether a write of so many `bytes` would go to the bucket, as far as this process knows without asking.
    pub fn would_use_bucket(&self, bytes: u64) -> bool {
        self.haste.is_some() && self.store.latest_bucket().is_some_and(|bucket| bucket.would_take(bytes))
    }

    /// The bucket to which `parts` would go now, if any.
    pub(super) async fn bucket_for(&self, parts: &[Bytes]) -> Option<(Bucket, Haste)> {
        let (haste, bytes) = (self.haste?, parts.iter().map(|part| part.len() as u64).sum());
        Some((self.store.current_bucket().await.filter(|bucket| bucket.would_take(bytes))?, haste))
    }

    /// Writes to `extent`, and if a copy lags, also to a new one without that store or earlier `laggards`.
    async fn append(
        &self,
        extent: OpenExtent,
        parts: &[Bytes],
        laggards: &[StoreId],
    ) -> Result<(OpenExtent, Written), Failure> {
        let (copies, (sender, laggard)) = (extent.peers().count(), oneshot::channel());
        let elsewhere = async |laggard: Rc<Peer>| {
            let laggards = [laggards, &[laggard.store]].concat();
            loop {
                let other = self.try_allocate(laggards.clone()).await.ok()?;
                if other.peers().filter(|peer| peer.is_preferred()).count() < copies && !other.has_demoted_copy() {
                    return None;
                }
                match Box::pin(self.append(other, parts, &laggards)).await {
                    // Another write has found a second laggard, which the next extent will do without.
                    Err(Failure::Demoted(_)) => {}
                    outcome => return outcome.ok(),
                }
            }
        };
        let first = extent.append(&self.store, parts, self.is_yielding, sender);
        self.store.hedges.race(first, async { laggard.await.ok() }, elsewhere).await
    }

    /// Starts no more writes in `extent`.
    pub fn abandon(&self, extent: ExtentId) {
        if extent.is_object() {
            return;
        }
        // Extents are allocated in order, so only the newest that was abandoned can still be in use.
        self.abandoned.set(self.abandoned.get().max(Some(extent)));
        self.open.borrow_mut().take_if(|open| open.hold.extent() == extent);
    }

    fn keep_unless_done(&self, extent: OpenExtent) {
        if !extent.copies.is_far {
            self.near_at.set(self.store.host.now());
        }
        let is_full = extent.blocks * BLOCK_BYTES >= self.options.roll_bytes;
        if !is_full && !extent.is_old.get() && self.abandoned.get() != Some(extent.hold.extent()) {
            self.open.replace(Some(extent));
        }
    }

    /// Does without the stores that have `failed` this write, and forgets them if that leaves too few.
    async fn allocate(&self, failed: &mut BTreeSet<StoreId>) -> OpenExtent {
        let mut retries = RETRIES;
        let mut complaint = None;
        let mut is_choosy = true;
        loop {
            let is_shunned = |peer: &Peer| is_choosy && (peer.is_avoided() || failed.contains(&peer.store));
            match self.try_allocate(self.store.directory.stores_where(is_shunned)).await {
                Ok(extent) => return extent,
                Err(problem) if !is_choosy && complaint.replace(problem) != Some(problem) => {
                    tracing::warn!("{problem}")
                }
                Err(_) => {}
            }
            reached("too-few-stores");
            // Stores that have failed are better than nothing.
            is_choosy = !is_choosy;
            failed.clear();
            self.store.host.sleep(retries.next_pause()).await;
        }
    }

    async fn try_allocate(&self, avoid: Vec<StoreId>) -> Result<OpenExtent, TooFewStores> {
        let (chosen_at, dislike) = (self.store.host.now(), self.store.directory.stores_where(Peer::is_disliked));
        let command = AllocateExtent { avoid, dislike, is_for_ledger: self.is_for_ledger };
        let (hold, copies) = allocate_in_background(self.store.clone(), command).await?;
        let is_old = Rc::new(Cell::new(false));
        let _aging = self.age(self.lifetime(&copies), is_old.clone());
        Ok(OpenExtent { hold, copies, chosen_at, blocks: 0, _aging, is_old })
    }

    /// With no copy in the writer's zone, one more crosses zones, and so does every read. So such an extent is soon left,
    /// though ever less soon while the zone's stores stay unfit.
    fn lifetime(&self, copies: &Copies) -> Duration {
        let limit = if copies.is_far { FAR_AGE.max(self.store.host.now() - self.near_at.get()) } else { Duration::MAX };
        limit.min(self.options.roll_age)
    }

    /// Lets go of the extent when it is old, or an idle appender would keep it from deletion for ever.
    fn age(&self, lifetime: Duration, is_old: Rc<Cell<bool>>) -> Task {
        let (open, aged) = (Rc::downgrade(&self.open), self.store.host.sleep(lifetime));
        self.store.host.spawn(async move {
            aged.await;
            is_old.set(true);
            drop(open.upgrade().and_then(|open| open.take()));
        })
    }
}

/// The command outlives a caller that is cancelled, so that its hold is dropped and not forgotten.
async fn allocate_in_background(store: Store, command: AllocateExtent) -> Result<(Hold, Rc<Copies>), TooFewStores> {
    let (sender, outcome) = oneshot::channel();
    let Store { host, meta, directory, .. } = store.clone();
    let allocation = async move {
        let location = meta.execute(command).await;
        let _ =
            sender.send(location.map(|location| (Hold::new(host, meta, location.extent), directory.learn(location))));
    };
    store.host.spawn(allocation).detach();
    match outcome.await {
        Ok(outcome) => outcome,
        // Tasks vanish only when the whole process is going down.
        Err(_) => std::future::pending().await,
    }
}
