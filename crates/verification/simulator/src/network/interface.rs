//! What packets cost a machine, and how many it has had.

use std::cell::Cell;
use std::ops::Sub;
use std::time::Duration;

/// How many packets it takes each end to make a connection.
const HANDSHAKE_PACKETS: u32 = 2;

/// A machine's way to the network, through which packets pass one at a time.
#[derive(Default)]
pub(crate) struct Interface {
    pub cost: Cell<Duration>,
    pub traffic: Cell<Traffic>,
    busy_until: Cell<Duration>,
}

/// Counts of both directions together, loopback included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Frames, and the packets that end connections.
    pub messages: u64,
    /// The bytes of the frames.
    pub bytes: u64,
    /// Attempts to connect.
    pub connections: u64,
}

impl Interface {
    /// Counts a packet, and says how long it is until it has passed.
    pub fn pass(&self, now: Duration, bytes: usize) -> Duration {
        self.traffic.update(|it| Traffic { messages: it.messages + 1, bytes: it.bytes + bytes as u64, ..it });
        self.occupy(now, 1)
    }

    /// The same for one end of a handshake.
    pub fn connect(&self, now: Duration) -> Duration {
        self.traffic.update(|it| Traffic { connections: it.connections + 1, ..it });
        self.occupy(now, HANDSHAKE_PACKETS)
    }

    fn occupy(&self, now: Duration, packets: u32) -> Duration {
        self.busy_until.update(|until| until.max(now) + self.cost.get() * packets);
        self.busy_until.get() - now
    }
}

impl Sub for Traffic {
    type Output = Traffic;

    fn sub(self, earlier: Traffic) -> Traffic {
        Traffic {
            messages: self.messages - earlier.messages,
            bytes: self.bytes - earlier.bytes,
            connections: self.connections - earlier.connections,
        }
    }
}
