use std::convert::Infallible;

use weir_catalog::sessions::Role;
use weir_meta::{Meta, SimulatedVoters};
use weir_runtime::Address;
use weir_simulator::{Machine, Process, Simulation};
use weir_store::Store;

use crate::{Settings, serve};

/// The brokers of a simulation, for the tests of all that stands on them.
pub struct SimulatedBrokers {
    addresses: Vec<Address>,
    processes: Vec<Process>,
}

impl SimulatedBrokers {
    /// The port that brokers listen on.
    pub const PORT: u16 = 9092;

    /// Starts a process called `log` on each of `machines`, with the usual settings as `adjust` leaves them.
    pub fn start(
        simulation: &Simulation,
        voters: &SimulatedVoters,
        machines: &[Machine],
        adjust: impl Fn(&mut Settings),
    ) -> SimulatedBrokers {
        // Kafka's protocol counts on TCP, which never repeats a frame.
        simulation.never_repeat_to(Self::PORT);
        let run = |machine: &Machine| {
            let identity = voters.identity(machine, Role::Log, 0, Some(Self::PORT));
            let mut settings = Settings::new(machine.address(Self::PORT));
            adjust(&mut settings);
            machine.run("log", async move |host| {
                let meta = Meta::join(&host, identity.clone()).await;
                let store = Store::new(host.clone(), meta.clone());
                tokio::select! {
                    biased;
                    ended = meta.ended() => Err(ended.to_string()),
                    Err(error) = serve(host, meta.clone(), store, settings.clone()) => Err::<Infallible, _>(error.to_string()),
                }
            })
        };
        let addresses = machines.iter().map(|machine| machine.address(Self::PORT)).collect();
        SimulatedBrokers { addresses, processes: machines.iter().map(run).collect() }
    }

    /// What to give a Kafka client.
    pub fn addresses(&self) -> Vec<Address> {
        self.addresses.clone()
    }

    /// The brokers' processes, in the order of the machines.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }
}
