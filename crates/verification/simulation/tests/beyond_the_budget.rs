//! With more disks lost than the design allows, the cluster may stop. It must not carry on with a wrong answer.

use std::time::Duration;

use weir_ledger::Epoch;
use weir_simulation::{Shape, Trial, mangle};
use weir_simulator::{Machine, Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);

/// Does `harm` to two or more of five stopped machines, and checks all that is seen before and afterwards.
fn check(harm: fn(&Simulation, &Machine)) {
    check_seeds(0..40, async move |simulation| {
        let trial = Trial::start(&simulation, Shape { curiosity: 1.0, ..Shape::draw_for(&simulation, 5, 5) }).await;
        trial.expect_progress().await;
        simulation.until(SECOND * 120, "a reader to see rows", || trial.check_seen() > Epoch(0)).await;
        simulation.sleep(simulation.duration(Duration::ZERO..SECOND * 5)).await;

        let mut machines = trial.cluster.machines.clone();
        simulation.shuffle(&mut machines);
        for machine in &machines[..simulation.number(2..=5) as usize] {
            machine.stop();
            harm(&simulation, machine);
            machine.start();
        }
        simulation.sleep(SECOND * 45).await;
        trial.check_seen();
    });
}

#[test]
fn several_machines_lose_their_disks_at_once() {
    check(|_, machine| machine.wipe());
}

#[test]
fn several_stores_lose_their_disks_at_once() {
    check(|_, machine| machine.process("store").disk().wipe());
}

#[test]
fn several_stores_are_corrupted_at_once() {
    check(|simulation, machine| {
        let disk = machine.process("store").disk();
        for (name, _) in disk.files() {
            disk.damage(&name, |bytes| mangle(simulation, bytes));
        }
    });
}
