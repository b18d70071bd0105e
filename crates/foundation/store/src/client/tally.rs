//! How a process's reads and writes get on, so that a slow one can be told from one that is stuck.

use std::cell::Cell;
use std::rc::Rc;

/// Counts the reads and the writes of one [`Store`](super::Store) and its clones.
#[derive(Default)]
pub struct Tally {
    /// How many reads have ended. One from a bucket should be counted here too.
    pub reads: Cell<u64>,
    /// How many writes have.
    pub writes: Cell<u64>,
    /// Each one that is under way has a clone.
    pending: Rc<()>,
}

impl Tally {
    /// A read or a write is under way until this is dropped.
    #[must_use]
    pub fn begin(&self) -> Rc<()> {
        self.pending.clone()
    }

    /// Whether any is under way.
    pub fn is_waiting(&self) -> bool {
        Rc::strong_count(&self.pending) > 1
    }
}
