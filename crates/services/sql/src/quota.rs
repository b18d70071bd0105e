//! What one user may have of a node, over all of its connections. On an open cluster, everybody is one user.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::error::{Result, SqlState};
use crate::thread_share::ThreadShare;

/// For prepared statements, portals, savepoints, and rows that wait to be sent. What queries compute with is counted apart.
const KEPT_BYTES: usize = 256 << 20;
/// Each has a backend.
const OPEN_QUERIES: usize = 200;
/// Those that wait for their client do not count.
const QUERIES_AT_ONCE: usize = 32;
/// Further ones run at a low priority, however short they are, or one user could take most of the CPU from the job.
const QUERIES_AT_FULL_PRIORITY: usize = 4;
const QUEUE_PATIENCE: Duration = Duration::from_secs(30);
/// Each is of a few megabytes.
const READS_AT_ONCE: usize = 32;
/// Each is of up to a megabyte, and counts until it has been handled.
const LONG_MESSAGES: usize = 200;
/// Small answers reach even a user whose quota is used up, and cost it nothing while they are in the cache.
const FREE_ANSWER_BYTES: usize = 32 << 10;

pub(crate) struct Quota {
    bytes: Arc<Semaphore>,
    open_queries: Semaphore,
    running_queries: Semaphore,
    reads: Semaphore,
    tokenizer: Arc<Semaphore>,
    long_messages: Arc<Semaphore>,
    pub thread: ThreadShare,
}

/// Bytes that count against a quota until this is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

/// A query's place among those of its user.
pub(crate) struct QueryTurn<'a> {
    quota: &'a Quota,
    _open: SemaphorePermit<'a>,
    running: Option<SemaphorePermit<'a>>,
}

impl Quota {
    pub fn new() -> Self {
        Self {
            bytes: Arc::new(Semaphore::new(KEPT_BYTES)),
            open_queries: Semaphore::new(OPEN_QUERIES),
            running_queries: Semaphore::new(QUERIES_AT_ONCE),
            reads: Semaphore::new(READS_AT_ONCE),
            tokenizer: Arc::new(Semaphore::new(1)),
            long_messages: Arc::new(Semaphore::new(LONG_MESSAGES)),
            thread: ThreadShare::default(),
        }
    }

    pub fn reserve(&self, bytes: usize) -> Result<Reservation> {
        let reservation = self.bytes.clone().try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX));
        reservation.map_err(|_| {
            let kept = "prepared statements, portals, savepoints and unread rows";
            SqlState::OUT_OF_MEMORY.error(format!("one user's {kept} may take {} MiB; close some", KEPT_BYTES >> 20))
        })
    }

    /// For rows of so many `bytes`.
    pub fn reserve_answer(&self, bytes: usize) -> Result<Reservation> {
        self.reserve(bytes.saturating_sub(FREE_ANSWER_BYTES))
    }

    /// Waits until the user may send another long message.
    pub async fn long_message_turn(&self) -> OwnedSemaphorePermit {
        self.long_messages.clone().acquire_owned().await.expect(NEVER_CLOSED)
    }

    /// Waits until the user may start another query.
    pub async fn query_turn(&self) -> Result<QueryTurn<'_>> {
        let refuse = |limit: usize, state: &str| {
            SqlState::TOO_MANY_QUERIES
                .error(format!("one user may have {limit} queries {state}; end some, or try another node"))
        };
        let running = tokio::time::timeout(QUEUE_PATIENCE, self.running_queries.acquire()).await;
        let running = running.map_err(|_| refuse(QUERIES_AT_ONCE, "running"))?.expect(NEVER_CLOSED);
        let open = self.open_queries.try_acquire().map_err(|_| refuse(OPEN_QUERIES, "with rows still to read"))?;
        Ok(QueryTurn { quota: self, _open: open, running: Some(running) })
    }

    /// Whether the query that has just got its turn is one too many to compete with the job on equal terms.
    pub fn is_crowded(&self) -> bool {
        QUERIES_AT_ONCE - self.running_queries.available_permits() > QUERIES_AT_FULL_PRIORITY
    }

    /// Waits until one of the user's queries may fetch more from the stores.
    pub async fn read_turn(&self) -> SemaphorePermit<'_> {
        self.reads.acquire().await.expect(NEVER_CLOSED)
    }

    /// Waits until none of the user's long texts is being split into statements.
    pub async fn tokenizer_turn(&self) -> OwnedSemaphorePermit {
        self.tokenizer.clone().acquire_owned().await.expect(NEVER_CLOSED)
    }
}

impl QueryTurn<'_> {
    /// Lets another query run for as long as `wait` takes.
    pub async fn give_way<T>(&mut self, wait: impl Future<Output = T>) -> T {
        self.running = None;
        let outcome = wait.await;
        self.running = Some(self.quota.running_queries.acquire().await.expect(NEVER_CLOSED));
        outcome
    }
}

const NEVER_CLOSED: &str = "a quota's semaphores are never closed";

/// The same bytes, which keep `reservation` until the last of them is dropped.
pub(crate) fn charged(bytes: Bytes, reservation: Reservation) -> Bytes {
    struct Charged {
        bytes: Bytes,
        _reservation: Reservation,
    }
    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Charged { bytes, _reservation: reservation })
}
