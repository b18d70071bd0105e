use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::sessions::{ClusterId, Role};
use weir_runtime::{Address, Host};
use weir_simulator::{Machine, Process, Simulation};

use crate::{Identity, Settings, Voters, format, probe, serve};

/// The voters of a new cluster in a simulation, for the tests of all that stands on them.
pub struct SimulatedVoters {
    cluster: ClusterId,
    addresses: Vec<Address>,
    processes: Vec<Process>,
    observer: Voters,
    host: Host,
}

impl SimulatedVoters {
    /// The port that voters listen on.
    pub const PORT: u16 = 7000;
    /// The port that probers listen on.
    pub const PROBER_PORT: u16 = 6999;

    /// Founds a cluster with a process called `meta` on each of `machines`, and waits until it is whole.
    pub async fn start(simulation: &Simulation, machines: &[Machine]) -> SimulatedVoters {
        Self::start_for_stores(simulation, machines, 0).await
    }

    /// The same, for a cluster in which `founding_stores` of those machines will run a store.
    pub async fn start_for_stores(
        simulation: &Simulation,
        machines: &[Machine],
        founding_stores: usize,
    ) -> SimulatedVoters {
        let host = simulation.host();
        let cluster = ClusterId(u128::from(host.random()) << 64 | u128::from(host.random()));
        let addresses: Vec<_> = machines.iter().map(|machine| machine.address(Self::PORT)).collect();
        let compact_after_bytes = simulation.pick(&[1 << 10, 16 << 10, 1 << 20]);
        let piece_bytes = simulation.pick(&[16, 256, 64 << 10]);
        let run = |(slot, machine): (usize, &Machine)| {
            let settings = Settings {
                compact_after_bytes,
                piece_bytes,
                founding_stores,
                ..Settings::new(cluster, addresses.clone(), slot)
            };
            let is_founded = Rc::new(Cell::new(false));
            machine.run("meta", async move |host| {
                if !is_founded.replace(true) {
                    format(&host, &settings).await.expect("no fault may strike before the cluster is founded");
                }
                serve(&host, settings.clone()).await
            })
        };
        let processes = machines.iter().enumerate().map(run).collect();
        let observer = Voters::new(&host, cluster, &addresses);
        let voters = SimulatedVoters { cluster, addresses, processes, observer, host };
        voters.whole().await;
        voters
    }

    /// The identity of a process on `machine`, which is its own zone. It listens on `port`, if one is given.
    pub fn identity(&self, machine: &Machine, role: Role, index: u32, port: Option<u16>) -> Identity {
        let (name, address) = (machine.name().to_owned(), port.map(|port| machine.address(port)));
        Identity { machine: name.clone(), zone: name, role, index, address, ..self.tool() }
    }

    /// Starts a process called `prober` on `machine`. A machine without one is never found slow.
    pub fn run_prober(&self, machine: &Machine) -> Process {
        let identity = self.identity(machine, Role::Prober, 0, Some(Self::PROBER_PORT));
        machine.run("prober", async move |host| probe(&host, identity.clone()).await)
    }

    /// The identity of a tool, such as the story itself.
    pub fn tool(&self) -> Identity {
        Identity::tool(self.cluster, self.addresses.clone())
    }

    /// The voters' processes, in the order of their slots.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }

    /// The story's own way to the voters.
    pub fn observer(&self) -> &Voters {
        &self.observer
    }

    /// Waits until every voter is up and has caught up, and one leads. Returns that one's slot.
    pub async fn whole(&self) -> usize {
        loop {
            let statuses: Option<Vec<_>> = self.observer.status(Duration::from_secs(1)).await.into_iter().collect();
            let statuses = statuses.filter(|statuses| statuses.iter().all(|status| !status.is_catching_up));
            match statuses.and_then(|statuses| statuses.iter().position(|status| status.is_leader)) {
                Some(leader) => return leader,
                None => self.host.sleep(Duration::from_millis(100)).await,
            }
        }
    }
}
