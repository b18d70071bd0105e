//! Counts the connections of one kind that have been busy in the last second or two.

use std::{cell::Cell, time::Duration};

use weir_runtime::Moment;

/// They are served this far apart for each of them. So however few they are, together they can send over 10,000 requests
/// a second.
const GAP_A_CONNECTION: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(crate) struct Census {
    /// The second since the broker started in which one was last counted.
    second: Cell<u64>,
    /// How many there were in that second, and in the one before.
    counts: Cell<[usize; 2]>,
}

impl Census {
    /// Counts a connection, unless it was `counted_in` this second. Gives how many there are.
    pub fn count(&self, now: Moment, counted_in: &mut Option<u64>) -> usize {
        let (second, [present, former]) = (now.since_start().as_secs(), self.counts_at(now));
        self.second.set(second);
        self.counts.set([present + usize::from(counted_in.replace(second) != Some(second)), former]);
        self.connections(now)
    }

    pub fn connections(&self, now: Moment) -> usize {
        self.counts_at(now).into_iter().fold(0, usize::max)
    }

    fn counts_at(&self, now: Moment) -> [usize; 2] {
        let [present, former] = self.counts.get();
        match now.since_start().as_secs().saturating_sub(self.second.get()) {
            0 => [present, former],
            1 => [0, present],
            _ => [0, 0],
        }
    }
}

/// How long so many may be kept waiting, so that they are served together.
pub(crate) fn gap_for(connections: usize) -> Duration {
    GAP_A_CONNECTION * connections as u32
}
