//! A section `machine` of `cluster.toml`, and where each of its processes listens.

use serde::{Deserialize, Serialize};
use weir_runtime::Address;

use super::{Node, Role};

/// One machine: the unit of failure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// Its name, for good.
    pub name: String,
    /// Machines that may fail together share a zone. By default each has its own.
    pub zone: Option<String>,
    /// The name or IP address at which it listens, and at which all others reach it.
    pub host: String,
    /// The `HOST:PORT` at which Kafka clients reach its broker, if that is through a proxy. Weir's processes never use it.
    pub advertised: Option<String>,
    /// Which of `meta`, `store`, `log`, `ledger` and `coordinator` it runs.
    pub roles: Vec<Role>,
    /// How many workers it runs.
    #[serde(default)]
    pub workers: u16,
    /// How many `weir rescale` may give it. Without this, as many as it has free ports for.
    pub most_workers: Option<u16>,
    /// Whether it runs a worker even if it has none, to stand in for another machine's. Only the plan says so.
    #[serde(skip)]
    pub has_spare_worker: bool,
    /// Where its processes listen.
    #[serde(default)]
    pub ports: Ports,
}

impl Machine {
    /// Its zone.
    pub fn zone(&self) -> &str {
        self.zone.as_deref().unwrap_or(&self.name)
    }

    /// The processes that it keeps running.
    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        let workers =
            (0..self.workers.max(self.has_spare_worker.into())).map(|index| Node { role: Role::Worker, index });
        self.roles.iter().map(|&role| Node::from(role)).chain(workers)
    }

    /// Where one of its processes listens.
    pub fn address(&self, node: impl Into<Node>) -> Address {
        let Node { role, index } = node.into();
        let port = match role {
            Role::Machine => self.ports.console,
            Role::Log => self.ports.kafka,
            Role::Ledger => self.ports.ledger,
            Role::Meta => self.ports.internal,
            Role::Store => self.ports.internal + 1,
            Role::Coordinator => self.ports.internal + 2,
            Role::Worker => self.ports.internal + Ports::FIXED_INTERNAL + index,
        };
        Address::new(&self.host, port)
    }

    /// Its [`Machine::advertised`] address, if that is a valid one.
    pub fn advertised_address(&self) -> Option<Address> {
        self.advertised.as_ref()?.parse().ok()
    }

    /// All that its certificate must name, separated by commas.
    pub fn certified_hosts(&self) -> String {
        let advertised = self.advertised_address().map(|it| it.host).filter(|host| *host != self.host);
        advertised.map_or(self.host.clone(), |advertised| format!("{},{advertised}", self.host))
    }

    /// Where its prober listens.
    pub fn prober_address(&self) -> Address {
        Address::new(&self.host, self.ports.internal + 3)
    }
}

/// A machine's TCP ports.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ports {
    /// For Kafka clients.
    pub kafka: u16,
    /// For PostgreSQL clients.
    pub ledger: u16,
    /// For the status page.
    pub console: u16,
    /// The first of a run of ports for Weir's own traffic: four, and one more for each worker.
    pub internal: u16,
}

impl Ports {
    /// The internal ports that come before the workers'.
    pub(super) const FIXED_INTERNAL: u16 = 4;

    /// How many ports [`Ports::starting_at`] takes, besides one for each worker.
    pub(crate) const FIXED: u16 = 3 + Self::FIXED_INTERNAL;

    /// Consecutive ports.
    pub(crate) fn starting_at(first: u16) -> Ports {
        Ports { kafka: first, ledger: first + 1, console: first + 2, internal: first + 3 }
    }
}

impl Default for Ports {
    fn default() -> Ports {
        Ports { kafka: 9092, ledger: 5432, console: 8080, internal: 7400 }
    }
}
