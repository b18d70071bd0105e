//! A reader that keeps its last epoch while the whole cluster is put back from a backup.

use weir_ledger::{Epoch, EpochFilter, Scan};
use weir_simulator::{Machine, check_seeds};

use crate::simulated::cluster::{Cluster, SECOND};

/// Expected to fail: a known issue. Its query is the same as that of a reader which has seen the new epoch.
#[test]
#[should_panic(expected = "a change was missed in silence")]
fn a_reader_that_keeps_only_an_epoch_misses_nothing_after_a_restore() {
    check_seeds(0..1, async |simulation| {
        let cluster = Cluster::start(&simulation, 3, None).await;
        let (machines, client) = (&cluster.machines, cluster.client(&simulation).await);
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
        machines.iter().for_each(Machine::start);
        simulation.sleep(20 * SECOND).await;
        let client = cluster.client(&simulation).await;
        client.commit(&client.prepare(2, 2, 1, 2).await).await;

        let epochs = EpochFilter { from: Some(Epoch(handled.0 + 1)), through: None };
        let changes = client.reader.snapshot().await.rows(&Scan { epochs, ..Scan::of("latest_changes") }).await;
        assert!(!changes.is_ok_and(|rows| rows.is_empty()), "a change was missed in silence");
    });
}
