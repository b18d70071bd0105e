//! Watches a running cluster from any computer, through the loss and return of its machines.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::de::DeserializeOwned;
use weir_catalog::extents::{Census, Health};
use weir_catalog::ledger::CountRuns;
use weir_catalog::log::{LogSize, MeasureLog};
use weir_engine::report::JobReport;
use weir_meta::Voters;
use weir_runtime::Host;

use crate::machine::{Reading, SOCKETS_PATH, USAGE_PATH};
use crate::status::{QUORUM_PATIENCE, ask_coordinators};
use crate::{Config, Machine, Peers, Role, Socket, Usage};

/// Asks all machines at once what they use, and keeps totals that survive their restarts.
///
/// What a machine uses between its last answer and its death is not counted.
pub struct Monitor<'a> {
    host: Host,
    config: &'a Config,
    voters: Voters,
    peers: Peers,
    started: Instant,
    accounts: Vec<Account>,
}

/// A cluster at one moment.
pub struct Observation {
    /// In the order of the [`Config`].
    pub machines: Vec<MachineUsage>,
    /// Those of each machine's processes, in the same order. One that does not answer has none.
    pub sockets: Vec<Vec<(Role, Socket)>>,
    /// Unknown without a quorum.
    pub stores: Option<Health>,
    /// How many runs a reader of each of the ledger's tables has to merge. Unknown without a quorum.
    pub ledger_runs: Option<BTreeMap<String, usize>>,
    /// Unknown while no coordinator leads.
    pub job: Option<JobReport>,
}

/// What a machine has used since a [`Monitor`] began. One that does not answer has no memory, sockets or disk.
#[derive(Clone, Debug, Default)]
pub struct MachineUsage {
    /// Whether it answered.
    pub is_up: bool,
    /// By role.
    pub roles: BTreeMap<Role, Usage>,
    /// The open sockets of each role: one end of each connection, and a few more for each process.
    pub sockets: BTreeMap<Role, u64>,
    /// What its folder takes up.
    pub disk_bytes: u64,
}

impl<'a> Monitor<'a> {
    /// Starts counting.
    pub fn new(host: &Host, config: &'a Config) -> Monitor<'a> {
        Monitor {
            host: host.clone(),
            config,
            voters: Voters::of(host, &config.tool()),
            peers: Peers::new(host, config.realm()),
            started: Instant::now(),
            accounts: config.machines.iter().map(|_| Account::default()).collect(),
        }
    }

    /// Looks at the cluster. This takes a few seconds at most, whatever is down.
    pub async fn observe(&mut self) -> Observation {
        let (readings, sockets, stores, ledger_runs, job) = tokio::join!(
            join_all(self.config.machines.iter().map(|machine| self.ask(machine, USAGE_PATH))),
            join_all(self.config.machines.iter().map(|machine| self.ask(machine, SOCKETS_PATH))),
            self.host.timeout(QUORUM_PATIENCE, self.voters.query(Census)),
            self.host.timeout(QUORUM_PATIENCE, self.voters.query(CountRuns)),
            ask_coordinators(&self.host, self.config),
        );
        let watched = self.started.elapsed();
        let accounts = self.accounts.iter_mut().zip(readings);
        Observation {
            machines: accounts.map(|(account, reading)| account.update(reading, watched)).collect(),
            sockets: sockets.into_iter().map(Option::unwrap_or_default).collect(),
            stores: stores.ok().and_then(Result::ok),
            ledger_runs: ledger_runs.ok().and_then(Result::ok),
            job: job.map(|(_, report)| report),
        }
    }

    /// Unknown without a quorum. The voters' leader walks all of the log's extents for it, so ask seldom.
    pub async fn log_size(&self) -> Option<LogSize> {
        self.host.timeout(QUORUM_PATIENCE, self.voters.query(MeasureLog)).await.ok()?.ok()
    }

    async fn ask<T: DeserializeOwned>(&self, machine: &Machine, path: &str) -> Option<T> {
        self.host.timeout(QUORUM_PATIENCE, self.peers.get(machine, path)).await.ok()?
    }
}

/// One machine's usage, over all its lives.
#[derive(Default)]
struct Account {
    life: Option<u64>,
    /// What this life had used before it was watched.
    baseline: BTreeMap<Role, Usage>,
    of_earlier_lives: BTreeMap<Role, Usage>,
    /// Without memory.
    total: BTreeMap<Role, Usage>,
}

impl Account {
    fn update(&mut self, reading: Option<Reading>, watched: Duration) -> MachineUsage {
        let Some(Reading { life, uptime, roles, sockets, disk_bytes }) = reading else {
            return MachineUsage { roles: self.total.clone(), ..MachineUsage::default() };
        };
        if self.life.replace(life) != Some(life) {
            self.of_earlier_lives = self.total.clone();
            self.baseline = if uptime > watched { roles.clone() } else { BTreeMap::new() };
        }
        let mut totals = self.total.clone();
        for (role, usage) in roles {
            let of_role = |usages: &BTreeMap<Role, Usage>| usages.get(&role).copied().unwrap_or_default();
            let total = [of_role(&self.of_earlier_lives), usage.since(of_role(&self.baseline))].into_iter().sum();
            totals.insert(role, total);
            self.total.insert(role, Usage { memory_bytes: 0, ..total });
        }
        MachineUsage { is_up: true, roles: totals, sockets, disk_bytes }
    }
}
