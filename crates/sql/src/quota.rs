//! What one user may have of a node, over all of its connections. On an open cluster, everybody is one user.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::error::{Result, SqlState};

/// For prepared statements, portals, and rows that wait to be sent. What queries compute with is counted apart.
const KEPT_BYTES: usize = 256 << 20;
/// More than one connection can hold with its portals.
const QUERIES_AT_ONCE: usize = 40;
/// The places may all be held by portals whose clients are waiting too.
const QUEUE_PATIENCE: Duration = Duration::from_secs(30);
/// Each is of a few megabytes.
const READS_AT_ONCE: usize = 32;

pub(crate) struct Quota {
    bytes: Arc<Semaphore>,
    queries: Semaphore,
    reads: Semaphore,
    tokenizer: Arc<Semaphore>,
}

/// Bytes that count against a quota until this is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

impl Quota {
    pub fn new() -> Self {
        Self {
            bytes: Arc::new(Semaphore::new(KEPT_BYTES)),
            queries: Semaphore::new(QUERIES_AT_ONCE),
            reads: Semaphore::new(READS_AT_ONCE),
            tokenizer: Arc::new(Semaphore::new(1)),
        }
    }

    pub fn reserve(&self, bytes: usize) -> Result<Reservation> {
        let reservation = self.bytes.clone().try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX));
        reservation.map_err(|_| {
            let kept = "prepared statements, portals and unread rows";
            SqlState::OUT_OF_MEMORY.error(format!("one user's {kept} may take {} MiB; close some", KEPT_BYTES >> 20))
        })
    }

    /// Waits until the user may start another query.
    pub async fn query_turn(&self) -> Result<SemaphorePermit<'_>> {
        let turn = tokio::time::timeout(QUEUE_PATIENCE, self.queries.acquire()).await.map_err(|_| {
            let advice = "finish or close some, or try another node";
            SqlState::TOO_MANY_QUERIES.error(format!("one user may have {QUERIES_AT_ONCE} queries under way; {advice}"))
        })?;
        Ok(turn.expect(NEVER_CLOSED))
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

const NEVER_CLOSED: &str = "a quota's semaphores are never closed";
