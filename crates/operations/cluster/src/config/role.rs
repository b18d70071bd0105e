//! The kinds of process.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_catalog::sessions;

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Starts the machine's other processes, and restarts those that die.
    Machine,
    /// Votes on the replicated metadata.
    Meta,
    /// Keeps copies of bulk data.
    Store,
    /// Serves the Kafka protocol.
    Log,
    /// Serves SQL.
    Ledger,
    /// Leads the job's checkpoints, or is ready to.
    Coordinator,
    /// Runs the job.
    Worker,
}

impl Role {
    /// Its name in files, commands and reports.
    pub fn name(self) -> &'static str {
        match self {
            Role::Machine => "machine",
            Role::Meta => "meta",
            Role::Store => "store",
            Role::Log => "log",
            Role::Ledger => "ledger",
            Role::Coordinator => "coordinator",
            Role::Worker => "worker",
        }
    }

    pub(crate) fn in_sessions(self) -> Option<sessions::Role> {
        match self {
            Role::Machine | Role::Meta => None,
            Role::Store => Some(sessions::Role::Store),
            Role::Log => Some(sessions::Role::Log),
            Role::Ledger => Some(sessions::Role::Ledger),
            Role::Coordinator => Some(sessions::Role::Coordinator),
            Role::Worker => Some(sessions::Role::Worker),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.name())
    }
}

/// One of the processes that a machine keeps running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    /// What it does.
    pub role: Role,
    /// Tells a machine's workers apart. It is 0 for other roles.
    pub index: u16,
}

impl Node {
    /// The name of its folder and its log, like `store` or `worker-3`.
    pub fn name(self) -> String {
        if self.role == Role::Worker { format!("worker-{}", self.index) } else { self.role.to_string() }
    }
}

impl From<Role> for Node {
    fn from(role: Role) -> Node {
        Node { role, index: 0 }
    }
}
