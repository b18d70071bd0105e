//! How a process's reads and writes get on, so that a slow one can be told from one that is stuck.

use std::cell::Cell;

/// Counts the reads and the writes of one [`Store`](super::Store) and its clones.
#[derive(Default)]
pub struct Tally {
    /// How many reads have ended. One from a bucket should be counted here too.
    pub reads: Cell<u64>,
    /// How many writes have, and how many objects were begun.
    pub writes: Cell<u64>,
    under_way: Cell<usize>,
}

struct UnderWay<'a>(&'a Tally);

impl Tally {
    /// Whether anything waits for the stores.
    pub fn is_waiting(&self) -> bool {
        self.under_way.get() > 0
    }

    pub(super) async fn count<T>(&self, ended: &Cell<u64>, work: impl Future<Output = T>) -> T {
        self.under_way.update(|count| count + 1);
        let _under_way = UnderWay(self);
        let outcome = work.await;
        ended.update(|count| count + 1);
        outcome
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.under_way.update(|count| count - 1);
    }
}
