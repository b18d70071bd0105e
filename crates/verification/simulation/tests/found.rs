//! Bugs that seeds found, kept as scripts, since a seed means something else after any change to the code.

use std::time::Duration;

use weir_simulation::{Hindrance, Port, Shape, Trial};
use weir_simulator::{DiskFaults, Machine, check_seeds};

const SECOND: Duration = Duration::from_secs(1);

fn slow_down(machines: &[Machine], delay: Duration) {
    machines
        .iter()
        .for_each(|machine| machine.process("store").disk().set_faults(DiskFaults { delay, ..Default::default() }));
}

/// A store whose disk is stuck still answers pings, and writers that had learnt patience waited a minute for it.
///
/// About one seed in seven shows that.
#[test]
fn commits_resume_with_a_stuck_disk_after_all_disks_were_slow() {
    check_seeds(0..50, async |simulation| {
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

/// A record of four bytes whose checksum and body were both overwritten with ones passed its check, and then did
/// not decode. The voter panicked at every start.
#[test]
fn a_voter_starts_from_a_journal_with_a_run_of_ones() {
    check_seeds(0..2, async |simulation| {
        let trial = Trial::start(&simulation, Shape::usual(2)).await;
        trial.expect_progress().await;
        let voter = trial.cluster.machines[0].process("meta");
        voter.crash();
        voter.disk().damage("voter.journal", |bytes| bytes.extend([4, 0, 0, 0].into_iter().chain([0xff; 8])));
        trial.expect_progress().await;
        trial.finish().await;
    });
}

/// Damage left a voter's journal beginning with its owner. The voter took that for an old format, and never started.
#[test]
fn a_voter_starts_from_a_journal_that_has_lost_its_first_record() {
    check_seeds(0..2, async |simulation| {
        let trial = Trial::start(&simulation, Shape::usual(5)).await;
        trial.expect_progress().await;
        let voter = trial.cluster.machines[0].process("meta");
        voter.crash();
        voter.disk().damage("voter.journal", |bytes| {
            // A record follows its length and its checksum.
            let length = u32::from_le_bytes(*bytes.first_chunk().unwrap());
            bytes.drain(..8 + length as usize);
        });
        trial.expect_progress().await;
        trial.finish().await;
    });
}

/// One machine was most of those at work, so the fault was taken for the cluster's, and the spare worker was never tried.
#[test]
fn the_spare_takes_over_from_an_only_worker_that_is_hindered() {
    let firewalls = [Port::Store, Port::Broker, Port::Voter].map(Hindrance::Firewall);
    for hindrance in firewalls.into_iter().chain([Hindrance::WrongMtu, Hindrance::HungWorkers]) {
        check_seeds(0..2, async move |simulation| {
            let mut shape = Shape { is_changeable: true, ..Shape::usual(1) };
            shape.job.interval = SECOND;
            let trial = Trial::start(&simulation, shape).await;
            let victim = &trial.cluster.machines[0];
            if simulation.seed() % 2 == 0 {
                victim.process("coordinator").stop();
            }
            trial.expect_progress().await;
            hindrance.impose(&simulation, &trial.cluster, victim);
            for _ in 0..4 {
                simulation.sleep(SECOND * 10).await;
                trial.expect_to_catch_up().await;
            }
            Hindrance::lift(&simulation, victim);
            victim.start();
            trial.finish().await;
        });
    }
}

/// The job goes back to the planned worker only after a commit, and none came.
#[test]
fn the_planned_worker_takes_over_from_a_spare_that_is_hindered() {
    check_seeds(0..2, async |simulation| {
        let mut shape = Shape { is_changeable: true, ..Shape::usual(1) };
        shape.job.interval = SECOND;
        let trial = Trial::start(&simulation, shape).await;
        let (planned, spare) = (trial.cluster.machines[0].process("worker0"), &trial.cluster.machines[1]);
        spare.process("coordinator").stop();
        planned.stop();
        trial.expect_progress().await;
        Hindrance::Firewall(Port::Store).impose(&simulation, &trial.cluster, spare);
        simulation.sleep(SECOND * 3).await;
        planned.start();
        trial.expect_to_catch_up().await;
    });
}
