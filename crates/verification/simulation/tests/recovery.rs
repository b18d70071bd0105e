//! Orders of events that have cost other systems their output, as short stories.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::job::JobState;
use weir_catalog::ledger::{Head, ListPrepared};
use weir_simulation::{Shape, Trial};
use weir_simulator::{DiskFaults, Process, Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

async fn start(simulation: &Simulation, workers: usize) -> Trial {
    let mut shape = Shape::usual(workers);
    (shape.job.interval, shape.job.batch_transactions) = (SECOND * 2, 2);
    Trial::start(simulation, shape).await
}

/// Does `fault` to the next process that passes `point`, and returns that process.
async fn strike_at(simulation: &Simulation, point: &str, fault: fn(&Process)) -> Process {
    let victim = Rc::new(RefCell::new(None));
    let struck = victim.clone();
    simulation.at_crash_point(point, move |process| {
        struck.replace(Some(process.clone()));
        fault(process);
    });
    simulation.until(MINUTE, point, || victim.borrow().is_some()).await;
    victim.take().expect("it was struck")
}

fn run_only(trial: &Trial, count: usize) {
    for (number, worker) in trial.cluster.processes().filter(|it| it.name().starts_with("worker")).enumerate() {
        if number < count { worker.start() } else { worker.stop() }
    }
}

#[test]
fn a_coordinator_dies_after_deciding_and_another_after_each_step_of_recovery() {
    check_seeds(0..5, async |simulation| {
        let trial = start(&simulation, 5).await;
        trial.expect_progress().await;
        for point in [
            "coordinator-after-decision",
            "coordinator-after-new-generation",
            "coordinator-after-fence",
            "sink-between-commits",
            "coordinator-after-finishing-commits",
            "coordinator-after-aborts",
        ] {
            strike_at(&simulation, point, Process::crash).await;
        }
        trial.expect_progress().await;
        trial.finish().await;
    });
}

#[test]
fn a_decision_that_lands_after_a_successor_has_recovered_is_refused() {
    check_seeds(0..5, async |simulation| {
        let trial = start(&simulation, 5).await;
        trial.expect_progress().await;
        // A coordinator that notices the timeout first, as it wakes, never sends its decision. So three are frozen in turn.
        for _ in 0..3 {
            let frozen = strike_at(&simulation, "coordinator-before-decision", Process::pause).await;
            strike_at(&simulation, "coordinator-after-aborts", |_| {}).await;
            frozen.resume();
            trial.expect_progress().await;
        }
        assert!(simulation.times_reached("stale-decision-is-refused") > 0);
        trial.finish().await;
    });
}

#[test]
fn a_writer_that_wakes_after_the_job_went_on_without_it_leaves_nothing_behind() {
    check_seeds(0..5, async |simulation| {
        let trial = start(&simulation, 5).await;
        trial.expect_progress().await;
        let frozen = strike_at(&simulation, "ledger-before-prepare", Process::pause).await;
        strike_at(&simulation, "coordinator-after-aborts", |_| {}).await;
        frozen.resume();
        trial.expect_progress().await;
        trial.finish().await;
    });
}

#[test]
fn the_job_is_rescaled_while_an_epoch_is_half_committed() {
    check_seeds(0..3, async |simulation| {
        let trial = start(&simulation, 60).await;
        run_only(&trial, 36);
        for workers in [2, 60] {
            trial.expect_progress().await;
            strike_at(&simulation, "sink-between-commits", Process::crash).await;
            run_only(&trial, workers);
        }
        trial.expect_progress().await;
        trial.finish().await;
    });
}

#[test]
fn a_crash_before_the_first_checkpoint_and_a_smaller_restart_leave_nothing_prepared() {
    check_seeds(0..5, async |simulation| {
        let trial = start(&simulation, 10).await;
        strike_at(&simulation, "coordinator-before-decision", Process::crash).await;
        run_only(&trial, 2);
        trial.expect_progress().await;
        let prepared = trial.cluster.query(ListPrepared).await;
        assert!(prepared.iter().all(|id| id.writer < 2), "{prepared:?}");
        run_only(&trial, 10);
        trial.finish().await;
    });
}

#[test]
fn the_job_waits_for_an_unreadable_checkpoint_and_does_not_fall_back() {
    check_seeds(0..5, async |simulation| {
        let trial = start(&simulation, 5).await;
        let set_errors = |errors| {
            let stores = trial.cluster.processes().filter(|process| process.name() == "store");
            stores.for_each(|store| store.disk().set_faults(DiskFaults { errors, ..DiskFaults::default() }));
        };
        trial.expect_progress().await;
        strike_at(&simulation, "coordinator-after-decision", Process::crash).await;
        set_errors(1.0);
        let decided = trial.cluster.query(JobState).await.latest.expect("one was decided");
        simulation.sleep(2 * MINUTE).await;
        assert_eq!(trial.cluster.query(JobState).await.latest, Some(decided));
        assert_eq!(trial.cluster.query(Head).await.next(), decided.epoch);
        set_errors(0.0);
        trial.expect_progress().await;
        trial.finish().await;
    });
}

/// So many workers beat seldom, and are slow to look for a new leader. That must not be left until they restore.
#[test]
fn a_crowd_restores_at_once_after_the_voters_leader_falls_silent() {
    check_seeds(0..3, async |simulation| {
        let trial = start(&simulation, 80).await;
        trial.expect_progress().await;
        let leader = trial.cluster.leading_voter().await.expect("a cluster that commits has a leader").machine();
        simulation.partition(&[leader]);
        simulation.sleep(SECOND * 5).await;
        let recovery = trial.cluster.report().await.unwrap().recoveries.pop_back().unwrap();
        assert!(recovery.is_failure && recovery.took.is_some_and(|took| took < SECOND / 2), "{recovery:?}");
        simulation.heal();
        trial.finish().await;
    });
}
