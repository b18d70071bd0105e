//! What processes tell the judge, and what it asks of probers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_catalog::sessions::SessionId;

/// What a machine can be tried on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// Its links to the others. A machine that lacks processor time is slow on these too.
    Network,
    /// Its disk.
    Disk,
}

/// What one process has seen since its last report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The time that it covers.
    pub period: Duration,
    /// For how long it may be silent from now on, if that is not the same for all of its role.
    pub longest_silence: Option<Duration>,
    /// The bytes that it sent and received.
    pub network_bytes: u64,
    /// The bytes that it wrote and read.
    pub disk_bytes: u64,
    /// Its longest wait for its disk, if it waited at all. One that still goes on counts.
    pub disk_wait: Option<Duration>,
    /// The longest that it waited for the processor: to wake, or for all the computing of a piece of trial traffic.
    pub stall: Duration,
    /// How late it woke from its last nap. Unlike `stall`, this is a fair sample, and not the worst.
    pub overslept: Option<Duration>,
    /// Whether harm is being done: its small writes held up a producer, or its job falls behind.
    pub is_hurried: bool,
    /// A prober's pings. One that still waits for its answer is in every report.
    pub pings: Vec<Ping>,
    /// How long a piece of trial traffic took, or would have taken in full.
    pub transfer: Option<(Resource, Duration)>,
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
