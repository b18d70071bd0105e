use std::collections::BTreeMap;
use std::fmt;

use crate::catalog::Address;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sessions {
    pub open: BTreeMap<SessionId, Session>,
    pub newest: SessionId,
}

impl Sessions {
    pub fn get(&self, id: SessionId) -> Option<&Session> {
        self.open.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session> {
        self.open.values()
    }

    pub fn up(&self, role: Role) -> impl Iterator<Item = &Session> {
        self.iter().filter(move |session| session.is_up && session.node.role == role)
    }

    pub fn is_up(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(|session| session.is_up)
    }

    pub fn is_fit(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(Session::is_fit)
    }

    pub fn has_ended(&self, id: SessionId) -> bool {
        id <= self.newest && !self.open.contains_key(&id)
    }

    pub fn of_node(&self, node: &NodeId) -> Option<&Session> {
        self.iter().find(|session| session.node == *node && node.role != Role::Tool)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub id: SessionId,
    pub node: NodeId,
    pub zone: String,
    pub address: Option<Address>,
    pub is_up: bool,
    pub is_suspect: bool,
}

impl Session {
    pub fn is_fit(&self) -> bool {
        self.is_up && !self.is_suspect
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub machine: String,
    pub role: Role,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Store,
    Log,
    Ledger,
    Coordinator,
    Worker,
    Tool,
    Prober,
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
