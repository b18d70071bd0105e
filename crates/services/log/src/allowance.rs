//! How much of a broker each user may take: of its memory, of its thread, and of its ways to the catalog and the stores.
//!
//! A user's connections share one [`Allowance`]. So do the cluster's machines, and all clients of an open cluster.

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use weir_catalog::log::UserId;
use weir_runtime::Host;
use weir_runtime::faults::reached;

use crate::{memory::MemoryPool, staging::Place};

/// For the requests of a user who has logged in. As much again is for what they are decoded to, and for answers.
const REQUEST_BYTES: usize = 256 << 20;
/// After this much work for one user, all else gets a turn. The unit is the work of expanding a byte: a nanosecond at most.
pub(crate) const SLICE_WORK: usize = 1 << 20;
/// The work of finding something in a map, or of copying a handle to it.
pub(crate) const LOOKUP_WORK: usize = 64;
/// How fast work is done that is out of proportion to the bytes that caused it.
const THROTTLED_WORK_PER_SECOND: f64 = (64 << 20) as f64;
/// Flushes share the broker's few places for commands.
const CATALOG_CALLS: usize = 8;
/// Each holds a few megabytes at most of the index, and a few of the places for reads that all users share.
const HISTORY_READS: usize = 32;
const STORE_READ_BYTES: usize = 128 << 20;

pub(crate) struct Allowance {
    pub user: UserId,
    pub memory: Rc<MemoryPool>,
    /// Further requests wait in their sockets. The trusted have none: on an open cluster, one could keep all waiting.
    pub request_bytes: Option<Semaphore>,
    /// The user's requests wait here to be staged. It guards the place of the last one that was.
    pub staging_line: Mutex<Place>,
    host: Host,
    /// Since the thread was last given up on this user's account.
    work: Cell<usize>,
    turns: Mutex<()>,
    /// One line for each kind of [`Work`].
    throttles: [Mutex<()>; 2],
    catalog_calls: Arc<Semaphore>,
    history_reads: Arc<Semaphore>,
    store_read_bytes: Semaphore,
}

/// One of the few calls that a user may have under way. An [`Errand`](crate::errand::Errand) can own it.
pub(crate) struct Slot {
    _permit: OwnedSemaphorePermit,
    /// Or a user who closed every connection would get a new one.
    pub allowance: Rc<Allowance>,
}

/// What is throttled. Each kind has a line of its own, since on an open cluster all clients share these.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// Decompressing batches.
    Expansion,
    /// Storing and reading groups' offsets.
    Offsets,
}

impl Allowance {
    pub fn for_trusted(host: &Host, memory_bytes: usize) -> Allowance {
        Allowance {
            user: UserId::TRUSTED,
            memory: MemoryPool::new(memory_bytes),
            request_bytes: None,
            staging_line: Mutex::default(),
            host: host.clone(),
            work: Cell::new(0),
            turns: Mutex::new(()),
            throttles: Default::default(),
            catalog_calls: Arc::new(Semaphore::new(CATALOG_CALLS)),
            history_reads: Arc::new(Semaphore::new(HISTORY_READS)),
            store_read_bytes: Semaphore::new(STORE_READ_BYTES),
        }
    }

    pub fn for_user(host: &Host, name: &str, largest_request: usize) -> Allowance {
        let bytes = REQUEST_BYTES.max(2 * largest_request);
        let (user, request_bytes) = (UserId::named(name), Some(Semaphore::new(bytes)));
        Allowance { user, request_bytes, ..Allowance::for_trusted(host, 2 * bytes) }
    }

    /// Comes before each piece of work, which is then [charged](Self::charge).
    ///
    /// It waits only once the slice is used up. Otherwise a request of 8,000 small batches would wait in line 8,000 times.
    pub async fn take_turn(&self) {
        if self.work.get() >= SLICE_WORK {
            self.wait_in_line().await;
        }
    }

    /// Like [`Self::take_turn`], but lets all go first who wait already. It comes between a connection's requests.
    ///
    /// A user's connections wait here, and not in the thread's queue. So however many they are, heartbeats and other
    /// users wait for only one slice.
    pub async fn wait_in_line(&self) {
        let _first_in_line = self.turns.lock().await;
        if self.work.get() >= SLICE_WORK {
            self.host.yield_now().await;
            self.work.set(0);
        }
    }

    pub fn charge(&self, work: usize) {
        self.work.set(self.work.get().saturating_add(work));
    }

    /// Pays in time for `work` that was not paid for in bytes. Only others who do the same wait for it.
    pub async fn throttle(&self, kind: Work, work: usize) {
        reached("log-throttles");
        let _first_in_line = self.throttles[kind as usize].lock().await;
        self.host.sleep(Duration::from_secs_f64(work as f64 / THROTTLED_WORK_PER_SECOND)).await;
    }

    /// To be held during a command, or a query whose answer may be large.
    pub async fn catalog_call(self: &Rc<Self>) -> Slot {
        self.slot(&self.catalog_calls).await
    }

    /// To be held from before the index is asked for old records, until they have been read.
    pub async fn history_read(self: &Rc<Self>) -> Slot {
        self.slot(&self.history_reads).await
    }

    async fn slot(self: &Rc<Self>, slots: &Arc<Semaphore>) -> Slot {
        Slot { _permit: slots.clone().acquire_owned().await.expect("it is never closed"), allowance: self.clone() }
    }

    /// To be held while `bytes` are read from the stores.
    pub async fn store_read(&self, bytes: u64) -> SemaphorePermit<'_> {
        self.store_read_bytes.acquire_many(bytes.min(STORE_READ_BYTES as u64) as u32).await.expect("it is never closed")
    }
}
