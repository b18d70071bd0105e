//! Writing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, oneshot};
use weir_catalog::extents::{AllocateExtent, BLOCK_BYTES, ConfirmSpan, ExtentId, Span, TooFewStores};
use weir_catalog::sessions::ClusterId;
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::{Backoff, Task};

use super::directory::Copies;
use super::peer::{Failure, HURRIED_LAG, LAG, Patience, TICK, call_all};
use super::{Hold, Store};
use crate::blocks;
use crate::protocol::{Append, Request};

/// How many pieces of one write may be on their way at once.
const WINDOW: usize = 4;
const RETRIES: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(1));

/// Writes to one extent at a time, and moves to a new one on any failure, and at a size or an age.
///
/// Writes take turns, in the order in which they were first polled. Each retries until it succeeds, so it
/// waits for as long as too few stores are up or have room. One that is cancelled costs only its extent.
pub struct Appender {
    store: Store,
    options: AppenderOptions,
    turn: Mutex<()>,
    /// Empty during a write, so that a failed or cancelled write leaves no extent to go on with.
    open: Rc<RefCell<Option<OpenExtent>>>,
    abandoned: Cell<Option<ExtentId>>,
    patience: Cell<Patience>,
    lag: Cell<Duration>,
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

/// Bytes that are synced on every copy of their extent.
#[derive(Clone, Debug)]
pub struct Written {
    /// Where they are. It starts at a multiple of [`BLOCK_BYTES`].
    pub span: Span,
    /// Keeps them alive until something in the catalog references them.
    pub hold: Hold,
}

struct OpenExtent {
    hold: Hold,
    copies: Rc<Copies>,
    blocks: u64,
    is_old: Rc<Cell<bool>>,
    _aging: Task,
}

impl Appender {
    pub(super) fn new(store: Store, options: AppenderOptions) -> Appender {
        let (turn, patience) = (Mutex::new(()), Cell::new(Patience::LEAST));
        Appender {
            store,
            options,
            turn,
            open: Rc::default(),
            abandoned: Cell::new(None),
            patience,
            lag: Cell::new(LAG),
        }
    }

    /// Makes `bytes` durable, and confirms them in the catalog.
    pub async fn write(&self, bytes: impl Into<Bytes>) -> Written {
        self.write_parts(&[bytes.into()]).await
    }

    /// As [`Appender::write`], for bytes that lie in several buffers. They get one span.
    pub async fn write_parts(&self, parts: &[Bytes]) -> Written {
        loop {
            let written = self.stage_parts(parts).await;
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
        let _turn = self.turn.lock().await;
        let mut retries = RETRIES;
        loop {
            let open = self.open.take();
            let mut extent = match open {
                Some(extent) => extent,
                None => self.allocate().await,
            };
            let started = self.store.host.now();
            match extent.append(parts, self.store.meta.cluster(), self.patience.get(), self.lag.get()).await {
                Ok(written) => {
                    if self.store.host.now() - started < TICK {
                        self.patience.set(self.patience.get().less());
                    }
                    self.keep_unless_done(extent);
                    return written;
                }
                Err(failure) => {
                    reached("append-failed");
                    tracing::warn!("leaving {} for a new extent: {failure}", extent.hold.extent());
                    if let Failure::Slow(_) = failure {
                        self.patience.set(self.patience.get().more());
                    }
                }
            }
            drop(extent);
            self.store.host.sleep(retries.next_pause()).await;
        }
    }

    /// Says whether the time of each write limits somebody's rate. A store is then left for a much smaller lag.
    pub fn set_hurried(&self, is_hurried: bool) {
        self.lag.set(if is_hurried { HURRIED_LAG } else { LAG });
    }

    /// Starts no more writes in `extent`.
    pub fn abandon(&self, extent: ExtentId) {
        // Extents are allocated in order, so only the newest that was abandoned can still be in use.
        self.abandoned.set(self.abandoned.get().max(Some(extent)));
        self.open.borrow_mut().take_if(|open| open.hold.extent() == extent);
    }

    fn keep_unless_done(&self, extent: OpenExtent) {
        let is_full = extent.blocks * BLOCK_BYTES >= self.options.roll_bytes;
        if !is_full && !extent.is_old.get() && self.abandoned.get() != Some(extent.hold.extent()) {
            self.open.replace(Some(extent));
        }
    }

    async fn allocate(&self) -> OpenExtent {
        let mut retries = RETRIES;
        let mut complaint = None;
        let mut is_choosy = true;
        loop {
            let avoid = self.store.directory.stores_where(|peer| is_choosy && peer.is_suspect());
            let dislike = self.store.directory.stores_where(|peer| peer.is_disliked(self.store.host.now()));
            match allocate_in_background(self.store.clone(), AllocateExtent { avoid, dislike }).await {
                Ok((hold, copies)) => {
                    let is_old = Rc::new(Cell::new(false));
                    return OpenExtent { hold, copies, blocks: 0, _aging: self.age(is_old.clone()), is_old };
                }
                Err(problem) if !is_choosy && complaint.replace(problem) != Some(problem) => {
                    tracing::warn!("{problem}")
                }
                Err(_) => {}
            }
            reached("too-few-stores");
            // Suspects are better than nothing.
            is_choosy = !is_choosy;
            self.store.host.sleep(retries.next_pause()).await;
        }
    }

    /// Lets go of the extent when it is old, or an idle appender would keep it from deletion for ever.
    fn age(&self, is_old: Rc<Cell<bool>>) -> Task {
        let (open, aged) = (Rc::downgrade(&self.open), self.store.host.sleep(self.options.roll_age));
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
    let Store { host, meta, directory } = store.clone();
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

impl OpenExtent {
    async fn append(
        &mut self,
        parts: &[Bytes],
        cluster: ClusterId,
        patience: Patience,
        lag: Duration,
    ) -> Result<Written, Failure> {
        let mut data = Parts::new(parts);
        let extent = self.hold.extent();
        let length = data.remaining() as u64;
        // An empty write lies after a block of padding, so that confirming it gives its extent copies like any other.
        let span = Span { extent, offset: (self.blocks + u64::from(length == 0)) * BLOCK_BYTES, length };
        let end = span.blocks().end;
        let sources = &self.copies.sources;
        let sends = blocks::pieces(self.blocks..end).map(|piece| {
            let stored = blocks::encode(extent, piece.start, piece.end - piece.start, &mut data);
            let calls = sources.iter().enumerate().map(|(number, source)| {
                let (session, copy) = (source.session, source.copy);
                let sync = piece.end == end && !(number == 2 && planted("writer-leaves-third-copy-unsynced"));
                let append = Append { session, extent, copy, first_block: piece.start, sync };
                let request = Request::Append { append, signature: append.signature(cluster) };
                (&source.peer, request, vec![stored.clone()])
            });
            call_all(calls.collect(), patience, lag)
        });
        if stream::iter(sends).buffered(WINDOW).try_fold(false, async |any, lags| Ok(any | lags)).await? {
            reached("store-lags");
            self.is_old.set(true);
        }
        self.blocks = end;
        Ok(Written { span, hold: self.hold.clone() })
    }
}

/// Several buffers, read as one.
struct Parts<'a> {
    current: &'a [u8],
    later: &'a [Bytes],
    remaining: usize,
}

impl<'a> Parts<'a> {
    fn new(later: &'a [Bytes]) -> Parts<'a> {
        let mut parts = Parts { current: &[], later, remaining: later.iter().map(Bytes::len).sum() };
        parts.advance(0);
        parts
    }
}

impl Buf for Parts<'_> {
    fn remaining(&self) -> usize {
        self.remaining
    }

    fn chunk(&self) -> &[u8] {
        self.current
    }

    fn advance(&mut self, mut count: usize) {
        self.remaining -= count;
        while count >= self.current.len()
            && let Some(next) = self.later.split_off_first()
        {
            count -= self.current.len();
            self.current = next;
        }
        self.current = &self.current[count..];
    }
}
