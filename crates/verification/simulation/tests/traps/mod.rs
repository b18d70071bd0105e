//! Orders of events that have lost or doubled output in other systems, played on the whole of this one.
//!
//! `journal/traps.md` lists them. Each story ends with [`Trial::finish`], which checks every epoch against the oracle.

mod bucket;
mod bucket_ailments;
mod bucket_copies;
mod bucket_incarnations;
mod bucket_outages;
mod decisions;
mod ledger_in_bucket;
mod lost_objects;
mod offload;
mod overlap;
mod restores;
mod rollbacks;
mod snapshots;
mod testing;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_simulation::{Shape, Trial};
use weir_simulator::{Process, Simulation};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

/// A cluster that has begun to commit.
async fn running(simulation: &Simulation, shape: Shape) -> Trial {
    let trial = Trial::start(simulation, shape).await;
    trial.expect_progress().await;
    trial
}

fn processes(trial: &Trial, role: &str) -> Vec<Process> {
    trial.cluster.processes().filter(|process| process.name().starts_with(role)).collect()
}

/// Waits until a process passes `point`, where `fault` befalls it, and gives that process.
async fn strike(simulation: &Simulation, point: &str, fault: impl FnOnce(&Process) + 'static) -> Process {
    let victim = Rc::new(RefCell::new(None));
    let slot = victim.clone();
    simulation.at_crash_point(point, move |process| {
        slot.replace(Some(process.clone()));
        fault(process);
    });
    simulation.until(MINUTE, point, || victim.borrow().is_some()).await;
    victim.take().expect("it was struck")
}

/// Demands progress as things are, and then starts what is stopped and gives the verdict.
async fn conclude(trial: Trial) {
    trial.expect_progress().await;
    trial.cluster.machines.iter().for_each(weir_simulator::Machine::start);
    trial.finish().await;
}
