//! The gap between completing a checkpoint and committing its transactions, and checkpoints that never seem to end.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::ledger::{Head, ListPrepared, TransactionId};
use weir_simulation::{Cluster, Shape, Trial};
use weir_simulator::{DiskFaults, Machine, Process, Simulation, check_seeds};

const MINUTE: Duration = Duration::from_secs(60);
const DAY_MS: i64 = 86_400_000;

/// How many transactions the ledger's sink usually commits at a time.
const BATCH: usize = 128;
/// Each worker has one transaction in an epoch. With one more than fills the batches, the last goes alone.
const WORKERS: usize = 2 * BATCH + 1;
const NONE: usize = 0;
const SOME: usize = BATCH;
const ALL_BUT_ONE: usize = WORKERS - 1;

macro_rules! gaps {
    ($($death:ident)*) => {$(
        mod $death {
            #[test]
            fn with_none_committed() {
                super::check_gap(super::$death, super::NONE);
            }

            #[test]
            fn with_some_committed() {
                super::check_gap(super::$death, super::SOME);
            }

            #[test]
            fn with_all_but_one_committed() {
                super::check_gap(super::$death, super::ALL_BUT_ONE);
            }
        }
    )*};
}

gaps!(the_coordinator_dies a_sink_dies the_ledger_dies everything_dies the_coordinator_wakes_after_it_was_replaced);

async fn the_coordinator_dies(_: &Simulation, _: &Cluster, coordinator: &Process) {
    coordinator.stop();
}

async fn a_sink_dies(simulation: &Simulation, cluster: &Cluster, coordinator: &Process) {
    let workers: Vec<_> = cluster.processes().filter(|process| process.name().starts_with("worker")).collect();
    simulation.pick(&workers).stop();
    coordinator.resume();
}

/// The ledger's transactions live in the voters' catalog, so they die with it.
async fn the_ledger_dies(_: &Simulation, cluster: &Cluster, coordinator: &Process) {
    cluster.processes().filter(|process| ["ledger", "meta"].contains(&process.name())).for_each(|it| it.crash());
    coordinator.resume();
}

async fn everything_dies(simulation: &Simulation, cluster: &Cluster, _: &Process) {
    cluster.machines.iter().for_each(Machine::cut_power);
    simulation.sleep(2 * MINUTE).await;
    cluster.machines.iter().for_each(|machine| machine.jump_clock(30 * DAY_MS));
    cluster.machines.iter().for_each(Machine::start);
}

async fn the_coordinator_wakes_after_it_was_replaced(simulation: &Simulation, _: &Cluster, coordinator: &Process) {
    let coordinator = coordinator.clone();
    simulation.at_crash_point("ledger-after-commit", move |_| coordinator.resume());
}

fn check_gap(die: impl AsyncFn(&Simulation, &Cluster, &Process) + Copy + Sync + 'static, committed: usize) {
    check_seeds(0..2, async move |simulation| {
        let trial = Trial::start(&simulation, Shape::usual(WORKERS)).await;
        trial.expect_progress().await;
        let coordinator = pause_before_batch(&simulation, committed / BATCH).await;

        let (prepared, head) = (trial.cluster.query(ListPrepared).await, trial.cluster.query(Head).await);
        assert_eq!(prepared.len(), WORKERS - committed);
        assert!(prepared.iter().all(|id| id.epoch == head.next()), "a part of the epoch is visible");
        die(&simulation, &trial.cluster, &coordinator).await;

        simulation.until(MINUTE, "the decided epoch", || trial.output.newest() > head).await;
        trial.expect_progress().await;
        trial.cluster.machines.iter().for_each(Machine::start);
        trial.finish().await;
    });
}

/// Freezes the coordinator after its next decision, just before it sends the commit numbered `batch`.
async fn pause_before_batch(simulation: &Simulation, batch: usize) -> Process {
    let (paused, batches_begun) = (Rc::new(RefCell::new(None)), Cell::new(None));
    let slot = paused.clone();
    simulation.on_crash_point(move |name, process| match (name, batches_begun.get()) {
        ("coordinator-after-decision", None) => batches_begun.set(Some(0)),
        ("ledger-before-commit", Some(begun)) => {
            batches_begun.set(Some(begun + 1));
            if begun == batch {
                process.pause();
                slot.replace(Some(process.clone()));
            }
        }
        _ => {}
    });
    simulation.until(MINUTE, "a decision", || paused.borrow().is_some()).await;
    paused.take().expect("it was paused")
}

/// Three hours pass on steady clocks, where the longest limit is an extent's hour. Every expiry is set to pass too.
#[test]
fn a_checkpoint_is_held_open_for_longer_than_every_timeout() {
    check_seeds(0..1, async |simulation| {
        simulation.set_time_limit(240 * MINUTE);
        let mut shape = Shape::usual(5);
        let weir_log::LogPolicy { retention, group_idle_ms, .. } = &mut shape.log_policy;
        (retention.age_ms, *group_idle_ms) = (3_600_000, 3_600_000);
        shape.ledger_retention.duration = shape.ledger_retention.duration.min(60 * MINUTE);
        let trial = Trial::start(&simulation, shape).await;
        trial.expect_progress().await;
        let prepared = fill_disks_before_manifest(&simulation, &trial.cluster).await;
        assert_eq!(prepared.len(), trial.cluster.shape.job.workers);
        trial.input.stop();

        let generations = simulation.times_reached("coordinator-after-new-generation");
        for _ in 0..3 * 60 * 30 {
            simulation.sleep(MINUTE / 30).await;
            trial.cluster.machines.iter().for_each(|machine| machine.jump_clock(DAY_MS / 100));
        }
        assert_eq!(trial.cluster.query(ListPrepared).await, prepared);

        trial.cluster.machines.iter().for_each(|machine| machine.set_disk_faults(DiskFaults::default()));
        simulation.until(MINUTE, "the held epoch", || trial.output.newest() >= prepared[0].epoch).await;
        assert_eq!(simulation.times_reached("coordinator-after-new-generation"), generations, "it was rolled back");
        trial.finish().await;
    });
}

/// Leaves the coordinator with every transaction pre-committed, and nowhere to write its manifest.
async fn fill_disks_before_manifest(simulation: &Simulation, cluster: &Cluster) -> Vec<TransactionId> {
    let (machines, is_full) = (cluster.machines.clone(), Rc::new(Cell::new(false)));
    let has_filled = is_full.clone();
    simulation.at_crash_point("coordinator-before-manifest", move |_| {
        let full = DiskFaults { capacity: Some(0), ..DiskFaults::default() };
        machines.iter().for_each(|machine| machine.process("store").disk().set_faults(full));
        has_filled.set(true);
    });
    simulation.until(MINUTE, "a checkpoint", || is_full.get()).await;
    cluster.query(ListPrepared).await
}
