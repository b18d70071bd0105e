//! Files that were written before their transaction is prepared, and that lose copies meanwhile.

use std::cell::RefCell;
use std::time::Duration;

use weir_catalog::ledger::Refusal;
use weir_ledger::{ColumnType, RowBuffer, TableSchema};
use weir_simulator::{Machine, Simulation, check_seeds};

use crate::simulated::cluster::{Client, Cluster, SECOND, describe, id, integers};

const ROWS: i64 = 300;

/// Two thirds of the rows have left memory.
async fn write_early(client: &Client) -> Vec<RowBuffer> {
    let table = TableSchema::new("numbers").column("number", ColumnType::BigInt);
    client.ledger.declare(&table).await.unwrap();
    let buffers = RefCell::new(vec![RowBuffer::new(table)]);
    for number in 0..ROWS {
        if number % (ROWS / 3) == 0 {
            client.ledger.write_early(&buffers).await;
        }
        buffers.borrow_mut()[0].upsert().integer(number).finish().unwrap();
    }
    buffers.take()
}

fn empty_store(machine: &Machine) {
    let store = machine.process("store");
    store.stop();
    store.disk().wipe();
    store.start();
}

async fn expect_all_rows(client: &Client) {
    client.commit(&describe(1, 0, &[id(1, 1, 0)])).await;
    let rows = integers(&client.reader.snapshot().await, "numbers", &[0]).await;
    assert_eq!(rows.concat(), Vec::from_iter(0..ROWS));
}

async fn start(simulation: &Simulation) -> (Cluster, Client, Vec<RowBuffer>) {
    let cluster = Cluster::start(simulation, 5, None).await;
    let client = cluster.client(simulation).await;
    let buffers = write_early(&client).await;
    (cluster, client, buffers)
}

#[test]
fn early_files_survive_the_loss_of_two_stores_at_any_time_before_their_prepare() {
    check_seeds(0..32, async |simulation| {
        let (mut cluster, client, buffers) = start(&simulation).await;
        simulation.shuffle(&mut cluster.machines);
        cluster.machines[..2].iter().for_each(empty_store);
        simulation.sleep(simulation.duration(Duration::ZERO..20 * SECOND) / (1 << simulation.number(0..=10))).await;
        client.ledger.prepare(id(1, 1, 0), &buffers).await.unwrap();
        expect_all_rows(&client).await;
    });
}

#[test]
fn early_files_are_repaired_while_every_store_is_lost_in_turn() {
    check_seeds(0..8, async |simulation| {
        let (cluster, client, buffers) = start(&simulation).await;
        for machine in &cluster.machines {
            empty_store(machine);
            simulation.sleep(60 * SECOND).await;
        }
        client.ledger.prepare(id(1, 1, 0), &buffers).await.unwrap();
        expect_all_rows(&client).await;
    });
}

#[test]
fn a_transaction_whose_early_files_are_lost_is_refused_and_can_be_replayed() {
    check_seeds(0..8, async |simulation| {
        let (cluster, client, buffers) = start(&simulation).await;
        cluster.machines.iter().for_each(empty_store);
        simulation.sleep(60 * SECOND).await;
        let outcome = client.ledger.prepare(id(1, 1, 0), &buffers).await;
        assert!(matches!(outcome, Err(Refusal::Files(_))), "rows that are gone were prepared: {outcome:?}");
        client.ledger.prepare(id(1, 1, 0), &write_early(&client).await).await.unwrap();
        expect_all_rows(&client).await;
    });
}
