//! A machine that works, but slowly. With no limp set, nothing here takes time or draws a random number.

mod disk;
mod link;
mod processor;

use std::ops::Sub;
use std::time::Duration;

pub(crate) use disk::{DiskQueue, DiskWork};
pub(crate) use link::{Flow, Link};
pub(crate) use processor::Scheduler;

/// What is slow about a machine. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Limp {
    /// The most bytes a second that it sends to other machines, and the most that it receives from them.
    pub bandwidth: Option<u64>,
    /// The chance that a packet to or from another machine is lost, and must be sent again.
    pub packet_loss: f64,
    /// The most bytes a second that its processes read and write together.
    pub disk_throughput: Option<u64>,
    /// The most operations a second of its disk. A read or a write is one, and a sync is two more.
    pub disk_operations: Option<u64>,
    /// When its processes may run.
    pub processor: Option<Processor>,
}

/// A limit on all threads of all of a machine's processes. Under it, each turn of a task counts as 50 µs of work.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Processor {
    /// They are stopped and continued in turn, as by signals.
    DutyCycle {
        /// How long they stand still.
        stopped: Duration,
        /// How long they then run.
        runs: Duration,
    },
    /// They may use this share of a core in every 100 ms, and then wait for the next, as in a control group.
    Throttled(f64),
}

/// How much a machine has used of all that a [`Limp`] can limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Bytes to other machines, with the packets' headers.
    pub sent: u64,
    /// Bytes from them.
    pub received: u64,
    /// Bytes read and written.
    pub disk_bytes: u64,
    /// Operations of its disk.
    pub disk_operations: u64,
    /// The work of its tasks.
    pub processor: Duration,
}

impl Sub for Usage {
    type Output = Usage;

    fn sub(self, earlier: Usage) -> Usage {
        Usage {
            sent: self.sent - earlier.sent,
            received: self.received - earlier.received,
            disk_bytes: self.disk_bytes - earlier.disk_bytes,
            disk_operations: self.disk_operations - earlier.disk_operations,
            processor: self.processor - earlier.processor,
        }
    }
}

/// How long `amount` takes at `rate` a second. A rate of 0 counts as 1.
fn time_for(amount: f64, rate: Option<u64>) -> Duration {
    rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(amount / rate.max(1) as f64))
}
