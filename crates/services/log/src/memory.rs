//! Counts the memory that a user's connections hold, and closes the greediest when they hold too much.
//!
//! Waiting for room would not do. A client decides how long it holds memory, by not finishing a request or not reading an
//! answer, and on an open cluster everybody would wait for it.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use tokio::sync::Notify;
use weir_runtime::faults::reached;

/// The memory of all users together. The cluster's machines are not among them.
pub(crate) struct CommonPool {
    most_bytes: usize,
    pools: RefCell<Vec<Weak<MemoryPool>>>,
}

/// The memory of one user.
pub(crate) struct MemoryPool {
    most_bytes: usize,
    bytes: Cell<usize>,
    /// Those that have not been evicted, oldest first.
    connections: RefCell<BTreeMap<u64, Rc<Usage>>>,
    next_number: Cell<u64>,
    common: OnceCell<Rc<CommonPool>>,
}

#[derive(Default)]
struct Usage {
    bytes: Cell<usize>,
    is_evicted: Cell<bool>,
    eviction: Notify,
}

/// One connection's part of a pool.
pub(crate) struct Memory {
    pool: Rc<MemoryPool>,
    number: u64,
    usage: Rc<Usage>,
}

/// Bytes that count until this is dropped.
#[must_use]
pub(crate) struct Held<'a> {
    memory: &'a Memory,
    bytes: usize,
}

/// Bytes that count until this is dropped, and that closing a connection would not free.
pub(crate) struct Pinned {
    pool: Rc<MemoryPool>,
    bytes: usize,
}

impl CommonPool {
    pub fn new(most_bytes: usize) -> Rc<CommonPool> {
        Rc::new(CommonPool { most_bytes, pools: RefCell::default() })
    }

    /// Counts `pool` from now on, unless it does already.
    pub fn include(self: &Rc<Self>, pool: &Rc<MemoryPool>) {
        if pool.common.set(self.clone()).is_ok() {
            let mut pools = self.pools.borrow_mut();
            pools.retain(|pool| pool.strong_count() > 0);
            pools.push(Rc::downgrade(pool));
        }
    }

    /// Takes from the user who has most, so that no number of greedy ones disturbs a modest one.
    fn make_room(&self) {
        let pools = self.pools.borrow();
        let pools = || pools.iter().filter_map(Weak::upgrade);
        while pools().map(|pool| pool.bytes.get()).sum::<usize>() > self.most_bytes {
            let mut by_greed = Vec::from_iter(pools());
            by_greed.sort_by_key(|pool| pool.bytes.get());
            if !by_greed.iter().rev().any(|pool| pool.evict_greediest()) {
                return;
            }
        }
    }
}

impl MemoryPool {
    pub fn new(most_bytes: usize) -> Rc<MemoryPool> {
        let (bytes, connections, next_number, common) = Default::default();
        Rc::new(MemoryPool { most_bytes, bytes, connections, next_number, common })
    }

    pub fn join(self: &Rc<Self>) -> Memory {
        let (number, usage) = (self.next_number.replace(self.next_number.get() + 1), Rc::<Usage>::default());
        self.connections.borrow_mut().insert(number, usage.clone());
        Memory { pool: self.clone(), number, usage }
    }

    /// Counts `bytes`. If they are too many, a connection is evicted when the next one [holds](Memory::hold) more.
    pub fn pin(self: &Rc<Self>, bytes: usize) -> Pinned {
        self.bytes.update(|held| held + bytes);
        Pinned { pool: self.clone(), bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.get() == 0
    }

    /// Gives false if no connection holds anything.
    fn evict_greediest(&self) -> bool {
        let mut connections = self.connections.borrow_mut();
        let holders = connections.iter().rev().filter(|(_, usage)| usage.bytes.get() > 0);
        let greediest = holders.max_by_key(|(_, usage)| usage.bytes.get()).map(|(&number, _)| number);
        let Some(usage) = greediest.and_then(|number| connections.remove(&number)) else { return false };
        reached("log-evicts-connection");
        self.bytes.set(self.bytes.get() - usage.bytes.get());
        usage.is_evicted.set(true);
        usage.eviction.notify_one();
        true
    }
}

impl Memory {
    /// Counts `bytes`, which may get this connection or another evicted.
    pub fn hold(&self, bytes: usize) -> Held<'_> {
        self.change(|held| held + bytes);
        while self.pool.bytes.get() > self.pool.most_bytes && self.pool.evict_greediest() {}
        if let Some(common) = self.pool.common.get() {
            common.make_room();
        }
        Held { memory: self, bytes }
    }

    /// Waits until the connection must be closed.
    pub async fn eviction(&self) {
        self.usage.eviction.notified().await;
    }

    fn change(&self, change: impl Fn(usize) -> usize) {
        if !self.usage.is_evicted.get() {
            self.usage.bytes.update(&change);
            self.pool.bytes.update(&change);
        }
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        self.pool.connections.borrow_mut().remove(&self.number);
    }
}

impl Held<'_> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.memory.change(|held| held - self.bytes);
    }
}

impl Pinned {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.pool.bytes.update(|held| held - self.bytes);
    }
}
