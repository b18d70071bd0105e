//! What processes tell the judge, and what it asks of probers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_catalog::sessions::SessionId;
use weir_runtime::Address;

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
    /// The [digest](Peers::digest) of a prober's peers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peers: Option<u64>,
    /// The [overdue](Orders::overdue) probers that do not answer this one, though it has lately met no other delay.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unanswered: Vec<SessionId>,
    /// Pairs of machines between which the job gets no answer.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub doubts: BTreeSet<[String; 2]>,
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    /// Changes when the probers or the verdicts do. A prober that is not given its peers then asks for all probers.
    pub revision: u64,
    /// A ping that takes longer than this is late.
    pub late_after: Duration,
    /// Ping many machines, since some prober's ping has had no answer. Others may have lost the same machines.
    pub is_alert: bool,
    /// Send a piece of trial traffic: as a suspect, or to show what a sound machine can do.
    pub transfer: Option<Resource>,
    /// Whether this judge gives a prober its peers. That of 0.3.0 does not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gives_peers: bool,
    /// The prober's peers, if they have changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peers: Option<Peers>,
    /// The peers whose machines have missed a report. Ping them at once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overdue: Vec<SessionId>,
}

/// The probers that one prober pings.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Peers {
    /// Stands for the rest.
    pub digest: u64,
    /// Whether its own machine is down or a suspect. None of its peers then pings it.
    pub is_suspect: bool,
    /// They are all fit.
    pub probers: BTreeMap<SessionId, Address>,
}

impl Peers {
    /// Up to so many machines, each pings all others.
    pub const MOST_FOR_ALL_PAIRS: usize = 64;
}

impl Orders {
    /// The size of one piece of trial traffic.
    pub const TRANSFER_BYTES: usize = 1 << 20;
}
