//! Repairs on disks that cannot take them all.

use weir_simulator::{DiskFaults, check_seeds};

use super::*;

const CAPACITY: u64 = 8 << 20;

/// Each machine is a zone, and its disk is seven tenths full.
async fn nearly_full(simulation: &Simulation, machines: usize) -> (SimulatedCluster, Vec<Written>) {
    let cluster = SimulatedCluster::start(simulation, machines).await;
    cluster.found(Default::default()).await;
    // A store goes by the most room that it has seen, so it must start afresh on a smaller disk.
    for store in cluster.machines.iter().map(|machine| machine.process("store")) {
        store.disk().set_faults(DiskFaults { capacity: Some(CAPACITY), ..DiskFaults::default() });
        store.stop();
        store.start();
    }
    cluster.whole().await;
    let mut written = Vec::new();
    for tag in 0..CAPACITY * 7 / 10 * machines as u64 / 3 / 65_000 {
        written.push(write_alone(&cluster.store, pattern(tag, 64_000)).await);
    }
    cluster.whole().await;
    (cluster, written)
}

async fn lose_one_machine_of_four(simulation: Simulation) {
    let (cluster, mut written) = nearly_full(&simulation, 4).await;
    let lost = simulation.pick(&cluster.machines);
    lost.cut_power();
    simulation.sleep(SECOND * 10).await;
    let missing = cluster.health().await.missing_copies;
    simulation.sleep(MINUTE * 12).await;
    assert!(cluster.health().await.missing_copies < missing, "nothing was repaired");

    let commits = async {
        for _ in 0..CAPACITY / 20 / 64_000 {
            written.push(write_alone(&cluster.store, pattern(0, 64_000)).await);
        }
    };
    simulation.within(MINUTE, "room for commits", commits).await;
    written.truncate(written.len() / 2);
    simulation.sleep(MINUTE).await;
    assert_eq!(cluster.health().await.missing_copies, 0, "repairs do not go on once there is room");
}

#[test]
fn repairs_leave_room_for_commits() {
    check_seeds(0..3, lose_one_machine_of_four);
    PlantedBug::new("repairs-take-the-jobs-room", "room for commits").assert_caught(0..3, lose_one_machine_of_four);
}

#[test]
fn an_extent_with_one_copy_left_is_repaired_into_that_room() {
    check_seeds(0..3, async |simulation| {
        let (cluster, written) = nearly_full(&simulation, 5).await;
        let (first, second) = (&cluster.machines[0], &cluster.machines[1]);
        first.process("store").stop();
        simulation.sleep(MINUTE * 12).await;
        // Only a few are kept of those that are about to be left with one copy, so that there is a place for them.
        let (mut kept, mut endangered) = (Vec::new(), Vec::new());
        for written in written {
            let replicas = replicas(&cluster, written.span.extent).await;
            let is_safe = |it: &&Replica| it.machine != first.name() && it.machine != second.name();
            if replicas.iter().filter(is_safe).count() > 1 { &mut kept } else { &mut endangered }.push(written);
        }
        second.process("store").stop();
        endangered.truncate(5);
        assert_eq!(endangered.len(), 5);
        simulation.sleep(MINUTE).await;
        for written in &endangered {
            let replicas = replicas(&cluster, written.span.extent).await;
            assert!(replicas.iter().filter(|it| it.machine != first.name() && it.machine != second.name()).count() > 1);
        }
    });
}
