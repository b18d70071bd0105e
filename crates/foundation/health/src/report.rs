//! What processes tell the judge, and what it asks of probers.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_catalog::sessions::SessionId;

/// What a process can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// Its machine's links to the others.
    Network,
    /// Its turn to run. Trial traffic on the network tries this too.
    Processor,
    /// Its disk.
    Disk,
}

impl<T> Index<Resource> for [T; 3] {
    type Output = T;

    fn index(&self, resource: Resource) -> &T {
        &self[resource as usize]
    }
}

impl<T> IndexMut<Resource> for [T; 3] {
    fn index_mut(&mut self, resource: Resource) -> &mut T {
        &mut self[resource as usize]
    }
}

/// What one process has seen since its last report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// For how long it may be silent from now on, if that is not the same for all of its role.
    pub longest_silence: Option<Duration>,
    /// The bytes that it sent and received.
    pub network_bytes: u64,
    /// The bytes that it wrote and read.
    pub disk_bytes: u64,
    /// Its longest wait for its disk, if it waited at all. One that still goes on counts.
    pub disk_wait: Option<Duration>,
    /// Its longest wait for the processor, after a timer was due.
    pub stall: Duration,
    /// Whether harm is being done: its small writes held up a producer, or its job falls behind.
    pub is_hurried: bool,
    /// A prober's pings. One that still waits for its answer is in every report.
    pub pings: Vec<Ping>,
    /// How long a piece of trial traffic took, or would have taken in full, and its wait for the processor.
    pub transfer: Option<(Resource, Duration, Duration)>,
    /// The probers that have told this one that they reach most voters, but not the leader.
    pub leaderless: Vec<SessionId>,
}

/// One ping.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ping {
    /// The prober that it went to.
    pub to: SessionId,
    /// How long it took, or has taken so far.
    pub waited: Duration,
}

/// The judge's answer to a prober.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    /// Changes when the probers or the verdicts do.
    pub revision: u64,
    /// A ping that takes longer than this is late.
    pub late_after: Duration,
    /// Ping many machines, since some prober's ping has had no answer. Others may have lost the same machines.
    pub is_alert: bool,
    /// Send a piece of trial traffic: as a suspect, or to show what a sound machine can do.
    pub transfer: Option<Resource>,
}

impl Orders {
    /// The size of one piece of trial traffic.
    pub const TRANSFER_BYTES: usize = 1 << 20;
}
