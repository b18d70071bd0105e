//! A reader that keeps its last epoch while the whole cluster is put back from a backup.

use weir_ledger::{Epoch, EpochFilter, ReadError, Scan};
use weir_simulator::{Machine, Simulation, check_seeds};

use crate::simulated::cluster::{Cluster, SECOND};

#[test]
fn a_reader_that_keeps_only_an_epoch_misses_nothing_after_a_restore() {
    check_seeds(0..1, async |simulation| {
        let (cluster, handled) = roll_back(&simulation).await;
        let machines = &cluster.machines;
        machines.iter().for_each(|machine| machine.process("meta").disk().plant("accept-loss"));
        machines.iter().for_each(Machine::start);
        simulation.sleep(20 * SECOND).await;
        let client = cluster.client(&simulation).await;
        let changes_after = async |epoch: Epoch| {
            let epochs = EpochFilter { from: Some(epoch.next()), through: None };
            client.reader.snapshot().await.rows(&Scan { epochs, ..Scan::of("latest_changes") }).await
        };
        let Err(ReadError::Lost(gap)) = changes_after(handled).await else { panic!("a change may be missed") };
        client.commit(&client.prepare(2, gap.next.0, 1, 2).await).await;

        assert!(matches!(changes_after(handled).await, Err(ReadError::Lost(_))), "a change was missed in silence");
        assert!(!changes_after(gap.after).await.unwrap().is_empty());
        assert!(client.reader.snapshot().await.as_of(Epoch(1)).is_ok());
    });
}

// Expected to fail: a limit in docs/guarantees.md. Without the operator's word, this looks like a power cut.
#[test]
#[should_panic(expected = "a change was missed in silence")]
fn a_reader_that_keeps_only_an_epoch_misses_nothing_after_a_restore_of_which_nobody_tells() {
    check_seeds(0..1, async |simulation| {
        let (cluster, handled) = roll_back(&simulation).await;
        cluster.machines.iter().for_each(Machine::start);
        simulation.sleep(20 * SECOND).await;
        let client = cluster.client(&simulation).await;
        client.commit(&client.prepare(1, handled.0, 1, 2).await).await;

        let epochs = EpochFilter { from: Some(handled.next()), through: None };
        let changes = client.reader.snapshot().await.rows(&Scan { epochs, ..Scan::of("latest_changes") }).await;
        assert!(!changes.is_ok_and(|rows| rows.is_empty()), "a change was missed in silence");
    });
}

/// Gives a stopped cluster whose disks have gone back by one epoch, and that epoch.
async fn roll_back(simulation: &Simulation) -> (Cluster, Epoch) {
    let cluster = Cluster::start(simulation, 3, None).await;
    let (machines, client) = (&cluster.machines, cluster.client(simulation).await);
    client.declare_job().await;
    client.commit(&client.prepare(1, 1, 0, 1).await).await;
    let backup = Vec::from_iter(machines.iter().map(Machine::image));
    client.commit(&client.prepare(1, 2, 1, 1).await).await;
    let handled = client.reader.snapshot().await.epoch();

    // The story's own sessions would know of what is lost, and stop the cluster.
    client.meta.leave().await;
    cluster.base.meta.clone().leave().await;
    machines.iter().for_each(Machine::cut_power);
    machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
    (cluster, handled)
}
