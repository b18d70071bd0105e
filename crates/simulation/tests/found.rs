//! Bugs that seeds found, kept as scripts, since a seed means something else after any change to the code.

use std::time::Duration;

use weir_simulation::{Shape, Trial};
use weir_simulator::{DiskFaults, Machine, check_seeds};

const SECOND: Duration = Duration::from_secs(1);

fn slow_down(machines: &[Machine], delay: Duration) {
    machines
        .iter()
        .for_each(|machine| machine.process("store").disk().set_faults(DiskFaults { delay, ..Default::default() }));
}

/// A store whose disk is stuck still answers pings, and writers that had learnt patience waited a minute for it.
#[test]
fn commits_resume_with_a_stuck_disk_after_all_disks_were_slow() {
    check_seeds(0..10, async |simulation| {
        let trial = Trial::start(&simulation, Shape::usual(5)).await;
        let machines = &trial.cluster.machines;
        trial.expect_progress().await;
        slow_down(machines, SECOND * 20);
        simulation.sleep(SECOND * 150).await;

        slow_down(machines, Duration::ZERO);
        slow_down(&machines[..1], SECOND * 200);
        trial.expect_progress().await;
        slow_down(machines, Duration::ZERO);
        trial.finish().await;
    });
}
