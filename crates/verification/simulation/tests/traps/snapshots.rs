//! The files of snapshots: none that is needed goes, and none that is not stays.

use weir_catalog::extents::Census;
use weir_simulator::{DiskFaults, check_seeds};

use super::*;

fn set_store_faults(stores: &[Process], faults: DiskFaults) {
    stores.iter().for_each(|store| store.disk().set_faults(faults));
}

/// RisingWave 1583. Workers restart after they have acknowledged, which frees their files before the decision.
#[test]
fn a_checkpoint_whose_files_were_collected_is_refused() {
    check_seeds(0..6, async |simulation| {
        let trial = running(&simulation, Shape::usual(5)).await;
        let (workers, stores) = (processes(&trial, "worker"), processes(&trial, "store"));
        // Only in a generation's first checkpoint are the newest files named by no complete one.
        workers[0].crash();
        simulation.sleep(SECOND / 10).await;
        while simulation.times_reached("decision-names-deleted-extent") == 0 {
            let (workers, slowed) = (workers.clone(), stores.clone());
            let restart_workers = move |_: &Process| {
                set_store_faults(&slowed, DiskFaults { delay: 3 * SECOND, ..DiskFaults::default() });
                workers.iter().for_each(Process::crash);
            };
            strike(&simulation, "coordinator-before-manifest", restart_workers).await;
            strike(&simulation, "coordinator-before-decision", |_| ()).await;
            set_store_faults(&stores, DiskFaults::default());
            simulation.sleep(SECOND / 10).await;
        }
        conclude(trial).await;
    });
}

/// RisingWave 18882.
#[test]
fn a_worker_that_freezes_between_its_upload_and_its_acknowledgement_wakes_harmlessly() {
    check_seeds(0..9, async |simulation| {
        let trial = running(&simulation, Shape::restless()).await;
        let point = ["worker-after-snapshot", "ledger-before-prepare", "store-client-after-confirm"];
        let frozen = strike(&simulation, point[simulation.seed() as usize % 3], Process::pause).await;
        // Shorter than the coordinator's patience, longer than that, and longer than a silent session lasts.
        simulation.sleep(SECOND * [1, 10, 90][simulation.seed() as usize / 3]).await;
        frozen.resume();
        conclude(trial).await;
    });
}

/// FLINK-25395, FLINK-30461, Arroyo 1086. The workers live on, so only they can let go of what they uploaded.
#[test]
fn abandoned_snapshots_do_not_pile_up_though_some_deletions_fail() {
    const ROUNDS: u64 = 40;
    check_seeds(0..3, async |simulation| {
        let trial = running(&simulation, Shape::restless()).await;
        let stores = processes(&trial, "store");
        set_store_faults(&stores[..1], DiskFaults { errors: 0.05, ..DiskFaults::default() });
        for _ in 0..ROUNDS {
            strike(&simulation, "coordinator-before-decision", Process::crash).await;
        }
        set_store_faults(&stores, DiskFaults::default());
        trial.expect_progress().await;
        trial.input.stop();
        simulation.sleep(MINUTE).await;

        // Restarting the workers frees all that they hold, which must be no more than they are writing to.
        let before = trial.cluster.query(Census).await.extents;
        processes(&trial, "worker").iter().for_each(Process::crash);
        simulation.sleep(10 * SECOND).await;
        let after = trial.cluster.query(Census).await.extents;
        assert!(before < after + ROUNDS, "{before} extents were alive, of which {after} were needed");
        trial.finish().await;
    });
}

/// RisingWave 18312. No worker has a disk, so every restart begins with empty caches.
#[test]
fn commits_resume_within_a_minute_from_cold_history_on_slow_disks() {
    let summary = check_seeds(0..12, async |simulation| {
        let mut shape = Shape::usual(5);
        shape.job.awaits_import = true;
        let trial = running(&simulation, shape).await;
        set_store_faults(&processes(&trial, "store"), DiskFaults { delay: SECOND / 40, ..DiskFaults::default() });
        trial.cluster.machines.iter().for_each(weir_simulator::Machine::crash);
        conclude(trial).await;
    });
    assert!(summary.reached.contains_key("record-waits-for-cold-state"));
}
