//! Faults of one machine that small pings do not show.

use weir_simulator::{Machine, Simulation};

use crate::{Cluster, Operator};

/// What stops some of a machine's work, while the rest goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// A firewall drops the connections between it and the other machines, to the port of one role.
    Firewall(Port),
    /// The same for only one other machine.
    FirewallToOne(Port),
    /// Large packets between it and the other machines are lost.
    WrongMtu,
    /// The main threads of its workers hang.
    HungWorkers,
}

/// The ports of a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Port {
    Voter,
    Store,
    Broker,
    Worker,
}

impl Hindrance {
    pub(crate) fn draw(simulation: &Simulation) -> Hindrance {
        let port = simulation.pick(&[Port::Voter, Port::Store, Port::Broker, Port::Worker]);
        let firewall = Hindrance::Firewall(port);
        simulation.pick(&[
            firewall,
            firewall,
            Hindrance::FirewallToOne(port),
            Hindrance::WrongMtu,
            Hindrance::HungWorkers,
        ])
    }

    /// It lasts until [`Hindrance::lift`]. The clients are spared.
    pub fn impose(self, simulation: &Simulation, cluster: &Cluster, machine: &Machine) {
        tracing::info!("{} has {self:?}", machine.name());
        let mut others = cluster.machines.clone();
        others.retain(|other| other.name() != machine.name());
        match self {
            Hindrance::Firewall(port) => others.iter().for_each(|other| port.block(simulation, machine, other)),
            Hindrance::FirewallToOne(_) if others.is_empty() => {}
            Hindrance::FirewallToOne(port) => port.block(simulation, machine, &simulation.pick(&others)),
            Hindrance::WrongMtu => {
                for other in &others {
                    simulation.lose_large_packets(machine, other);
                    simulation.lose_large_packets(other, machine);
                }
            }
            Hindrance::HungWorkers => {
                machine.processes().iter().filter(|it| it.name().starts_with("worker")).for_each(|it| it.hang());
            }
        }
    }

    /// Ends every hindrance of `machine`, and its cuts and pauses too.
    pub fn lift(simulation: &Simulation, machine: &Machine) {
        simulation.reconnect(machine);
        machine.resume();
    }
}

impl Port {
    fn block(self, simulation: &Simulation, from: &Machine, to: &Machine) {
        let (first, count) = match self {
            Port::Voter => (Cluster::VOTER_PORT, 1),
            Port::Store => (Cluster::STORE_PORT, 1),
            Port::Broker => (Cluster::KAFKA_PORT, 2),
            Port::Worker => (Cluster::FIRST_WORKER_PORT, Operator::MOST_WORKERS.max(8)),
        };
        (first..first + count).for_each(|port| simulation.block_port(from, to, port));
    }
}
