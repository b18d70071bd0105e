//! The processes that have joined the cluster.
//!
//! Each run of a process has one session, by which the others find it. The voters' leader marks a silent
//! session *down*, which is only a hint and may be undone, and later *ends* it, which is for ever: no
//! command of an ended session is applied.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use weir_runtime::Address;
use weir_runtime::rpc::Realm;

use crate::jobs::JobId;
use crate::{Catalog, JobQuery};

/// Every session that has not ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sessions {
    pub(crate) open: BTreeMap<SessionId, Session>,
    pub(crate) newest: SessionId,
}

impl Sessions {
    /// The session `id`, unless it has ended.
    pub fn get(&self, id: SessionId) -> Option<&Session> {
        self.open.get(&id)
    }

    /// Every session that has not ended, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Session> {
        self.open.values()
    }

    /// The sessions of `role` that are up, oldest first. Those of added jobs are left out.
    pub fn up(&self, role: Role) -> impl Iterator<Item = &Session> {
        self.up_in(JobId::FIRST, role)
    }

    /// The same for the processes of any one job.
    pub fn up_in(&self, job_id: JobId, role: Role) -> impl Iterator<Item = &Session> {
        self.iter().filter(move |it| it.is_up && it.node.role == role && it.node.job == job_id)
    }

    /// Whether `id` has neither ended nor fallen silent.
    pub fn is_up(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(|session| session.is_up)
    }

    /// Whether `id` is up, and no suspect.
    pub fn is_fit(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(Session::is_fit)
    }

    /// Whether `id` once began and is now over.
    pub fn has_ended(&self, id: SessionId) -> bool {
        id <= self.newest && !self.open.contains_key(&id)
    }

    /// The session that `node` has now, if any. Tools are never the same node twice.
    pub fn of_node(&self, node: &NodeId) -> Option<&Session> {
        self.iter().find(|session| session.node == *node && node.role != Role::Tool)
    }
}

/// One run of one process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    /// Names this run, and no other.
    pub id: SessionId,
    /// Names the process across its runs.
    pub node: NodeId,
    /// The zone of its machine.
    pub zone: String,
    /// Where it listens, if it does.
    pub address: Option<Address>,
    /// Whether the leader has heard from it lately.
    pub is_up: bool,
    /// Whether its machine has a [verdict](crate::health) that concerns it. It is then used only if nothing else will do.
    pub is_suspect: bool,
}

impl Session {
    /// Whether it is up, and no suspect.
    pub fn is_fit(&self) -> bool {
        self.is_up && !self.is_suspect
    }
}

/// Names a session. A later session has a greater id, and none is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// Names a process across its restarts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// The name of its machine.
    pub machine: String,
    /// What it does.
    pub role: Role,
    /// Tells it from others of its role on its machine.
    pub index: u32,
    /// The job that it serves. The cluster's own processes count with the first.
    #[serde(default, skip_serializing_if = "JobId::is_first")]
    pub job: JobId,
}

/// What the process of a session does. Voters have no sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Keeps copies of extents.
    Store,
    /// Speaks the Kafka protocol.
    Log,
    /// Serves the ledger's tables.
    Ledger,
    /// Runs the job's checkpoints, or stands ready to.
    Coordinator,
    /// Runs a share of the job.
    Worker,
    /// A command or a test. Any number may run under one name.
    Tool,
    /// Pings the other machines for its own.
    Prober,
}

/// A random number that tells a cluster from all others. It is also the secret that places keys, and that gives
/// all rights in a cluster without credentials, so the cluster's users must not see it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterId(pub u128);

impl ClusterId {
    /// What this cluster's processes know each other by.
    pub fn realm(self) -> Realm {
        Realm::new(SipHasher13::new_with_key(&self.0.to_le_bytes()).hash(b"realm"), self.0)
    }

    /// What its log is called as a Kafka cluster.
    pub fn log_id(self) -> String {
        format!("weir-{:016x}", self.fingerprint())
    }

    /// Tells this cluster from others in a place that outsiders can see, and gives nothing away.
    pub fn fingerprint(self) -> u64 {
        SipHasher13::new_with_key(&self.0.to_le_bytes()).hash(b"fingerprint")
    }
}

/// Asks for the sessions that have not ended, oldest first. Other jobs' coordinators and workers are left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListSessions {
    /// Leaves out all other roles.
    pub role: Option<Role>,
}

impl JobQuery for ListSessions {
    type Reply = Vec<Session>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Vec<Session> {
        let is_wanted = |Session { node, .. }: &&Session| {
            let is_anothers = node.job != job_id && matches!(node.role, Role::Coordinator | Role::Worker);
            self.role.is_none_or(|role| role == node.role) && !is_anothers
        };
        catalog.sessions.iter().filter(is_wanted).cloned().collect()
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "session {}", self.0)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} of {}", self.role, self.index, self.machine)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Role::Store => "store",
            Role::Log => "log",
            Role::Ledger => "ledger",
            Role::Coordinator => "coordinator",
            Role::Worker => "worker",
            Role::Tool => "tool",
            Role::Prober => "prober",
        })
    }
}

/// It has no `Display`, and this shows only what every message is marked with, so it cannot slip into a log.
impl fmt::Debug for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ClusterId(of realm {:016x})", self.realm().mark())
    }
}

impl std::str::FromStr for ClusterId {
    type Err = String;

    fn from_str(text: &str) -> Result<ClusterId, String> {
        let parsed = u128::from_str_radix(text, 16).map(ClusterId);
        parsed.map_err(|_| "this is not a cluster id: write up to 32 hexadecimal digits".to_owned())
    }
}

impl TryFrom<String> for ClusterId {
    type Error = String;

    fn try_from(text: String) -> Result<ClusterId, String> {
        text.parse()
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> String {
        format!("{:032x}", id.0)
    }
}
