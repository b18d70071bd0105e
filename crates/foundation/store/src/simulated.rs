use std::time::Duration;

use weir_catalog::Query;
use weir_catalog::extents::{Census, Health, ListCopies};
use weir_catalog::sessions::Role;
use weir_catalog::settings::{self, Found};
use weir_meta::{Meta, SimulatedVoters, is_bookmark};
use weir_simulator::{Machine, Simulation};

use crate::{Settings, Store, copy_of_file, serve};

const POLL: Duration = Duration::from_millis(100);

/// Voters and stores in a simulation, for the tests of all that stands on them.
pub struct SimulatedCluster {
    /// Called `m1`, `m2` and so on. Each is its own zone, and runs a process called `store`.
    pub machines: Vec<Machine>,
    /// They run on the first five, three or one of the machines.
    pub voters: SimulatedVoters,
    /// The story's own session.
    pub meta: Meta,
    /// The story's own client of the stores.
    pub store: Store,
    simulation: Simulation,
}

impl SimulatedCluster {
    /// The port that stores listen on.
    pub const PORT: u16 = 7001;

    /// Founds a cluster of `machines` machines, and waits until it is whole.
    pub async fn start(simulation: &Simulation, machines: usize) -> SimulatedCluster {
        Self::start_with(simulation, Settings::new(machines, machines)).await
    }

    /// As [`SimulatedCluster::start`], with the size that `settings` give. Machines share zones in turn.
    pub async fn start_with(simulation: &Simulation, settings: Settings) -> SimulatedCluster {
        let names = (1..=settings.layout.machines).map(|number| format!("m{number}"));
        let machines: Vec<_> = names.map(|name| simulation.machine(&name)).collect();
        let voter_count = [5, 3].into_iter().find(|count| *count <= machines.len()).unwrap_or(1);
        let voters = SimulatedVoters::start_for_stores(simulation, &machines[..voter_count], voter_count).await;
        for (index, machine) in machines.iter().enumerate() {
            let mut identity = voters.identity(machine, Role::Store, 0, Some(Self::PORT));
            identity.zone = machines[index % settings.layout.zones].name().to_owned();
            machine.run("store", async move |host| {
                let meta = Meta::join(&host, identity.clone()).await;
                serve(host, meta, settings).await
            });
            voters.run_prober(machine);
        }
        let meta = Meta::join(&simulation.host(), voters.tool()).await;
        let store = Store::new(simulation.host(), meta.clone());
        let cluster = SimulatedCluster { machines, voters, meta, store, simulation: simulation.clone() };
        cluster.whole().await;
        cluster
    }

    /// Gives the cluster `settings` in place of the usual ones. Only the first call does anything.
    pub async fn found(&self, settings: settings::Settings) {
        self.meta.execute(Found { machines: Vec::new(), settings }).await;
    }

    /// Asks the catalog. This needs no session, so it works however long the story was cut off.
    pub async fn query<Q: Query>(&self, query: Q) -> Q::Reply {
        self.voters.observer().query(query).await.expect("the voters have lost nothing")
    }

    /// How the stores are doing.
    pub async fn health(&self) -> Health {
        self.query(Census).await
    }

    /// Waits until every voter has caught up, every store is ready, and no copy is missing.
    pub async fn whole(&self) {
        // A store that has only just died or been replaced still counts as ready.
        self.simulation.sleep(Duration::from_secs(3)).await;
        self.voters.whole().await;
        loop {
            let health = self.health().await;
            if health.missing_copies == 0 && health.ready_stores == self.machines.len() {
                return;
            }
            self.simulation.sleep(POLL).await;
        }
    }

    /// The names and lengths of the files of a machine's store, apart from its bookmark.
    pub fn files_on(machine: &Machine) -> Vec<(String, u64)> {
        let mut files = machine.process("store").disk().files();
        // A store has one bookmark. Any other is an orphan.
        if let Some(place) = files.iter().position(|(name, _)| is_bookmark(name)) {
            files.remove(place);
        }
        files
    }

    /// The files that stores have, and the catalog does not list. Each should be gone within moments.
    pub async fn orphans(&self) -> Vec<String> {
        let mut orphans = Vec::new();
        for machine in &self.machines {
            let files = Self::files_on(machine);
            let listed = self.query(ListCopies { machine: machine.name().to_owned() }).await;
            let is_listed = |name: &str| listed.iter().any(|(copy, _)| copy_of_file(name) == Some(*copy));
            let unlisted = files.iter().filter(|(name, _)| !is_listed(name));
            orphans.extend(unlisted.map(|(name, _)| format!("{name} on {}", machine.name())));
        }
        orphans
    }

    /// Waits until there are no [orphans](SimulatedCluster::orphans).
    pub async fn tidy(&self) {
        while !self.orphans().await.is_empty() {
            self.simulation.sleep(POLL).await;
        }
    }
}
