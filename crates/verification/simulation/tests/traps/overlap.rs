//! Crashes while one checkpoint is being completed and the workers are taking the next.

use weir_catalog::ledger::{Head, ListPrepared};
use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulation::Administrator;
use weir_simulator::{PlantedBug, check_seeds};

use super::*;

/// Its interval is shorter than any checkpoint.
fn breathless() -> Shape {
    let mut shape = Shape::restless();
    shape.job.interval = Duration::from_millis(2);
    shape
}

/// The verdict needs a moment at which no checkpoint is under way.
async fn slow_down_and_conclude(simulation: &Simulation, trial: Trial) {
    trial.expect_progress().await;
    Administrator::new(simulation, &trial.cluster).set(|settings| settings.interval = SECOND).await.unwrap();
    conclude(trial).await;
}

/// Freezes the coordinator at `step`, until a transaction is pre-committed two epochs beyond what readers see.
async fn freeze_two_ahead(simulation: &Simulation, trial: &Trial, step: &str) -> Process {
    loop {
        let coordinator = strike(simulation, step, Process::pause).await;
        simulation.sleep(SECOND / 5).await;
        let (prepared, head) = (trial.cluster.query(ListPrepared).await, trial.cluster.query(Head).await);
        let lead = prepared.iter().map(|id| id.epoch.0.saturating_sub(head.0)).max().unwrap_or(0);
        assert!(lead <= 2, "{lead} checkpoints overlap");
        if lead == 2 {
            return coordinator;
        }
        coordinator.resume();
    }
}

#[test]
fn a_successor_finishes_or_aborts_the_transactions_of_two_epochs() {
    const STEPS: [&str; 3] = ["coordinator-before-decision", "coordinator-after-decision", "sink-between-commits"];
    check_seeds(0..2 * STEPS.len() as u64, async |simulation| {
        let (trial, seed) = (running(&simulation, breathless()).await, simulation.seed() as usize);
        let freezing = freeze_two_ahead(&simulation, &trial, STEPS[seed % STEPS.len()]);
        let coordinator = simulation.within(MINUTE, "two checkpoints to overlap", freezing).await;
        if seed < STEPS.len() {
            coordinator.crash();
        } else {
            strike(&simulation, "coordinator-after-fence", move |_| coordinator.resume()).await;
        }
        slow_down_and_conclude(&simulation, trial).await;
    });
}

/// FLINK-38574. In a bucket, nothing but the worker's hold keeps a new snapshot alive.
#[test]
fn the_completion_of_one_checkpoint_does_not_release_the_files_of_the_next() {
    async fn story(simulation: Simulation, shape: Shape, period: Option<Duration>) {
        let trial = running(&simulation, Shape { has_bucket: true, ..shape }).await;
        period.inspect(|&period| trial.input.quicken_to(period));
        for _ in 0..10 {
            let freezing = freeze_two_ahead(&simulation, &trial, "coordinator-after-decision");
            simulation.within(MINUTE, "two checkpoints to overlap", freezing).await.resume();
            // A file that is released too early must have the time to die before the next decision names it.
            let coordinator = strike(&simulation, "coordinator-before-decision", Process::pause).await;
            simulation.sleep(SECOND / 2).await;
            coordinator.resume();
        }
        simulation.sleep(SECOND).await;
        assert_eq!(simulation.times_reached("decision-names-deleted-extent"), 0, "a snapshot was released early");
        slow_down_and_conclude(&simulation, trial).await;
    }
    // Pages leave memory between barriers, and the worker has no more use for what a snapshot saved of them.
    check_seeds(0..2, async |simulation| {
        simulation.plant("tables-have-little-room");
        story(simulation, breathless(), None).await
    });
    // The same keys change in every epoch, so each snapshot replaces all of the one before, whatever else is drawn.
    let busy = async |simulation: Simulation| {
        // From version 3 the coordinator must read each new object, so pausing it would send snapshots to the stores.
        simulation.install(Versions { newest: ClusterVersion::SECOND, ..Versions::SOURCE });
        let mut shape = breathless();
        shape.job.memory_budget = 1 << 30;
        story(simulation, shape, Some(SECOND / 10)).await
    };
    check_seeds(0..2, busy);
    for seed in 0..4 {
        PlantedBug::new("worker-releases-later-snapshot", "released early").assert_caught(seed..seed + 1, busy);
    }
}
