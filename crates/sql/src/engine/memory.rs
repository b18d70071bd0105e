//! Memory accounting under which a greedy query fails alone.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};

/// What a query may use whatever the others hold, so that large queries never starve lookups.
const GUARANTEED_BYTES: usize = 16 << 20;

/// The memory that all queries on a node share, beyond their guarantees.
#[derive(Debug)]
pub(super) struct SharedMemory {
    used: AtomicUsize,
    limit: usize,
    limit_per_query: usize,
}

impl SharedMemory {
    pub fn new(limit: usize, limit_per_query: usize) -> Arc<Self> {
        Arc::new(Self { used: AtomicUsize::new(0), limit, limit_per_query })
    }

    pub fn for_query(self: &Arc<Self>) -> Arc<dyn MemoryPool> {
        Arc::new(QueryMemory { shared: self.clone(), used: Mutex::new(0) })
    }
}

#[derive(Debug)]
struct QueryMemory {
    shared: Arc<SharedMemory>,
    used: Mutex<usize>,
}

impl QueryMemory {
    /// Takes `bytes` more, unless the query or the node would then be over these limits.
    fn take(&self, bytes: usize, query_limit: usize, shared_limit: usize) -> bool {
        let mut used = self.used.lock().expect("nothing panics under this lock");
        let wanted = used.saturating_add(bytes);
        let extra = beyond_guarantee(wanted) - beyond_guarantee(*used);
        let add = |shared: usize| shared.checked_add(extra).filter(|total| extra == 0 || *total <= shared_limit);
        let granted = wanted <= query_limit && self.shared.used.fetch_update(Relaxed, Relaxed, add).is_ok();
        if granted {
            *used = wanted;
        }
        granted
    }
}

fn beyond_guarantee(bytes: usize) -> usize {
    bytes.saturating_sub(GUARANTEED_BYTES)
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "query memory"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.take(bytes, usize::MAX, usize::MAX);
    }

    fn try_grow(&self, _: &MemoryReservation, bytes: usize) -> Result<()> {
        match self.take(bytes, self.shared.limit_per_query, self.shared.limit) {
            true => Ok(()),
            false => resources_err!("no room for {bytes} more bytes"),
        }
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        let mut used = self.used.lock().expect("nothing panics under this lock");
        let left = used.saturating_sub(bytes);
        self.shared.used.fetch_sub(beyond_guarantee(*used) - beyond_guarantee(left), Relaxed);
        *used = left;
    }

    fn reserved(&self) -> usize {
        *self.used.lock().expect("nothing panics under this lock")
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.shared.limit_per_query)
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
