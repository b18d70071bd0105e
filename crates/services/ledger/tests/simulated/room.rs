//! Merges that lack room, or cannot write.

use weir_catalog::extents::Census;
use weir_catalog::ledger::Claims;
use weir_ledger::{ColumnType, RowBuffer, TableSchema};
use weir_simulator::{DiskFaults, PlantedBug, Simulation, check_seeds};
use weir_store::SimulatedCluster;

use crate::simulated::cluster::{Client, Cluster, SECOND, describe, id, integers};

fn noise() -> TableSchema {
    TableSchema::new("noise").key("key", ColumnType::BigInt).column("value", ColumnType::BigInt)
}

async fn start(simulation: &Simulation) -> (Cluster, Client) {
    let cluster = Cluster::start(simulation, 3, Some(3)).await;
    let client = cluster.client(simulation).await;
    client.ledger.declare(&noise()).await.unwrap();
    (cluster, client)
}

/// Each of the rows takes about eight bytes.
async fn commit(simulation: &Simulation, client: &Client, epoch: u64, keys: std::ops::Range<u64>) {
    let mut buffer = RowBuffer::new(noise());
    for key in keys {
        buffer.upsert().integer(key as i64).integer(simulation.number(0..=u64::MAX) as i64).finish().unwrap();
    }
    let id = id(1, epoch, 0);
    let commit = async {
        client.ledger.prepare(id, &[buffer]).await.unwrap();
        client.commit(&describe(epoch, epoch - 1, &[id])).await;
    };
    simulation.within(SECOND * 8, "room for a commit", commit).await;
}

/// A store goes by the most room that it has seen, so it must start afresh on a smaller disk.
async fn shrink_disks(cluster: &Cluster, percent_in_use: u64) {
    let capacity = cluster.stored_bytes() / 3 * 100 / percent_in_use;
    for store in cluster.machines.iter().map(|machine| machine.process("store")) {
        store.disk().set_faults(DiskFaults { capacity: Some(capacity), ..DiskFaults::default() });
        store.stop();
        store.start();
    }
    cluster.base.whole().await;
}

async fn merge_a_table_that_fits_only_once(simulation: Simulation) {
    const ROWS: u64 = 400_000;
    let (cluster, client) = start(&simulation).await;
    commit(&simulation, &client, 1, 0..ROWS).await;
    shrink_disks(&cluster, 55).await;
    // Once the first epoch has expired, its rows are due to be written again.
    for epoch in 2..=20 {
        commit(&simulation, &client, epoch, ROWS + epoch..ROWS + epoch + 1).await;
        simulation.sleep(SECOND * 5).await;
        assert_eq!(simulation.times_reached("store-full"), 0, "a merge has filled the disks");
    }
    assert!(simulation.times_reached("merge-lacks-room") <= 2 * 3, "it is tried again and again");
    assert!(simulation.times_reached("ledger-compacted") > 0, "the newer runs are not merged");

    let before = simulation.times_reached("ledger-compacted");
    cluster.machines.iter().for_each(|machine| machine.set_disk_faults(DiskFaults::default()));
    let is_merged = || simulation.times_reached("ledger-compacted") > before;
    simulation.until(SECOND * 60, "the merge once there is room", is_merged).await;
    assert_eq!(integers(&client.reader.snapshot().await, "noise", &[0]).await.len() as u64, ROWS + 19);
}

#[test]
fn a_merge_leaves_the_room_that_commits_need_and_is_done_once_there_is_more() {
    check_seeds(0..2, merge_a_table_that_fits_only_once);
    PlantedBug::new("merge-takes-the-jobs-room", "has filled the disks")
        .assert_caught(0..2, merge_a_table_that_fits_only_once);
}

async fn cut_a_node_off_from_the_other_stores(simulation: Simulation) {
    let (cluster, client) = start(&simulation).await;
    let [victim, others @ ..] = &cluster.machines[..] else { unreachable!() };
    others.iter().for_each(|other| simulation.block_port(victim, other, SimulatedCluster::PORT));
    // So the node that is cut off is the one that claims the first merge.
    others.iter().for_each(|other| other.process("ledger").stop());
    let (mut peaks, mut stalls) = ([0; 3], [0; 3]);
    for epoch in 1..=180 {
        commit(&simulation, &client, epoch, 0..2000).await;
        // An idle reader would keep old files too.
        drop(client.reader.snapshot().await);
        simulation.sleep(SECOND).await;
        if !cluster.base.query(Claims).await.is_empty() {
            others.iter().for_each(|other| other.process("ledger").start());
        }
        stalls[(epoch as usize - 1) / 60] = simulation.times_reached("merge-stalls");
        let peak = &mut peaks[(epoch as usize - 1) / 60];
        *peak = cluster.base.query(Census).await.bytes.max(*peak);
    }
    assert!(peaks[2] < peaks[0] * 2, "files pile up: {peaks:?}");
    assert_eq!(stalls[1], stalls[2], "it keeps claiming what it cannot do");
}

#[test]
fn a_merge_that_cannot_write_keeps_no_files() {
    check_seeds(0..2, cut_a_node_off_from_the_other_stores);
    PlantedBug::new("merge-waits-for-ever", "files pile up").assert_caught(0..2, cut_a_node_off_from_the_other_stores);
}
