use crate::protocol::WorkerIndex;

/// Up to this many workers all talk to each other directly. That takes more barriers than a grid does, but half of its
/// hops and far fewer bytes. See `journal/short-checkpoints.md`.
const MOST_DIRECT: usize = 48;

/// Who sends to whom.
///
/// Workers stand in a grid. A parcel goes along its sender's row to the column of its addressee, and then
/// along that column, so a worker has about twice the square root of all workers as peers, and barriers do
/// not grow with the square. A small job is a single row, in which every parcel takes one hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Routes {
    workers: usize,
    columns: usize,
}

/// One of the two legs of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(crate) enum Hop {
    Row,
    Column,
}

impl Routes {
    /// The routes among `workers`, where `most_direct` overrides the size up to which they form one row.
    pub fn new(workers: usize, most_direct: Option<usize>) -> Routes {
        let is_direct = workers <= most_direct.unwrap_or(MOST_DIRECT);
        Routes { workers, columns: if is_direct { workers } else { (workers - 1).isqrt() + 1 } }
    }

    pub fn workers(self) -> usize {
        self.workers
    }

    /// How many addressees share a sender's first hop.
    pub fn rows(self) -> usize {
        self.workers.div_ceil(self.columns)
    }

    /// The next leg from `here` towards `addressee`.
    pub fn next(self, here: WorkerIndex, addressee: WorkerIndex) -> (Hop, WorkerIndex) {
        match self.relay(here, addressee.0 % self.columns) {
            relay if relay == here => (Hop::Column, addressee),
            relay => (Hop::Row, relay),
        }
    }

    /// Whether `from` has a channel to `to` for `hop`.
    pub fn joins(self, hop: Hop, from: WorkerIndex, to: WorkerIndex) -> bool {
        let column = to.0 % self.columns;
        from != to
            && match hop {
                Hop::Row => self.relay(from, column) == to,
                Hop::Column => from.0 % self.columns == column,
            }
    }

    /// The workers that `worker` sends to or hears from.
    pub fn peers(self, worker: WorkerIndex) -> impl Iterator<Item = WorkerIndex> {
        let joined = move |from, to| self.joins(Hop::Row, from, to) || self.joins(Hop::Column, from, to);
        (0..self.workers).map(WorkerIndex).filter(move |&peer| joined(worker, peer) || joined(peer, worker))
    }

    fn relay(self, from: WorkerIndex, column: usize) -> WorkerIndex {
        let in_own_row = from.0 - from.0 % self.columns + column;
        // The last row may be short, and then borrows from the row above.
        WorkerIndex(if in_own_row < self.workers { in_own_row } else { in_own_row - self.columns })
    }
}
