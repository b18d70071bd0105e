//! An operator who installs the next release of Weir, goes back, and raises the cluster version whenever that is allowed.
//!
//! The job's program stays as it was built.

use std::convert::Infallible;
use std::time::Duration;

use weir_catalog::plan::{Change, ChangePlan};
use weir_meta::Meta;
use weir_runtime::faults::reached;
use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulator::{Machine, Simulation};

use crate::Cluster;

const SECOND: Duration = Duration::from_secs(1);

/// Takes the machines forward and back, one at a time. It waits for nothing, and goes back even after a raise.
pub(crate) async fn meddle(simulation: &Simulation, cluster: &Cluster, longest_round: Duration) -> Infallible {
    let longest_gap = longest_round / cluster.machines.len() as u32;
    let (mut build, mut other) = (Versions::NEXT, Versions::SOURCE);
    let swap = async {
        loop {
            for machine in &cluster.machines {
                simulation.sleep(simulation.duration(Duration::ZERO..longest_gap)).await;
                install(machine, build);
            }
            simulation.sleep(simulation.duration(Duration::ZERO..longest_round)).await;
            (build, other) = (other, build);
        }
    };
    let keep_raising = async {
        loop {
            simulation.sleep(simulation.duration(Duration::ZERO..longest_round)).await;
            _ = simulation.host().timeout(SECOND * 5, raise(simulation, cluster)).await;
        }
    };
    tokio::select! {
        biased;
        never = swap => never,
        never = keep_raising => never,
    }
}

/// Leaves every machine on the next release, and the version raised.
pub(crate) async fn finish(simulation: &Simulation, cluster: &Cluster) {
    cluster.machines.iter().for_each(|machine| install(machine, Versions::NEXT));
    while !raise(simulation, cluster).await {
        simulation.sleep(SECOND).await;
    }
}

/// Asks for a raise, and says whether the cluster is at the next version.
async fn raise(simulation: &Simulation, cluster: &Cluster) -> bool {
    let meta = Meta::join(&simulation.host(), cluster.tool()).await;
    let outcome = meta.execute(ChangePlan(Change::RaiseVersion)).await.inspect_err(|_| reached("raise-is-refused"));
    outcome.is_ok_and(|plan| plan.version == ClusterVersion::REHEARSAL)
}

fn install(machine: &Machine, build: Versions) {
    let is_weir = |name: &str| !name.starts_with("coordinator") && !name.starts_with("worker");
    let others = machine.processes().into_iter().filter(|it| is_weir(it.name()) && it.versions() != build);
    let others = Vec::from_iter(others);
    others.iter().for_each(|process| process.install(build));
    if !others.is_empty() {
        reached(if build == Versions::NEXT { "machine-goes-forward" } else { "machine-goes-back" });
        machine.crash();
    }
}
