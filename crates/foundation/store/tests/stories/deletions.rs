//! A store deletes nothing on the word of a change that the voters may yet lose.

use std::time::Duration;

use weir_catalog::extents::Span;
use weir_catalog::job::{Epoch, Generation};
use weir_catalog::ledger::{
    Bounds, ColumnSchema, ColumnType, Commit, Declare, EpochDescription, File, InstallMerge, Prepare, RunId,
    TableFiles, TableSchema, TransactionId,
};
use weir_meta::Meta;
use weir_simulator::{DiskFaults, Machine, Simulation, check_seeds};
use weir_store::{SimulatedCluster, Store};

use crate::{MINUTE, SECOND, pattern, write_alone};

const TABLE: &str = "events";

/// A merge is housekeeping, which is answered without witnesses while they are slow.
#[test]
fn stuck_stores_keep_what_a_merge_replaces_while_the_voters_may_yet_lose_that() {
    check_seeds(0..10, async |simulation| {
        let SimulatedCluster { machines, voters, meta, store, .. } = SimulatedCluster::start(&simulation, 5).await;
        drop(store);
        meta.leave().await;
        // This writer dies with the machines, so that no running process remembers what the voters lose.
        let writer = machines[0].client("writer").host();
        let meta = Meta::join(&writer, voters.tool()).await;
        let store = Store::new(writer, meta.clone());
        let (first, merged) =
            (write_alone(&store, pattern(1, 9000)).await, write_alone(&store, pattern(2, 9000)).await);
        commit(&meta, first.span).await;
        drop(first.hold);

        // So long that none moves by chance, which would rightly stop the cluster.
        stall_bookmarks(&simulation, &machines, 1_000_000 * MINUTE).await;
        let images = Vec::from_iter(voters.processes().iter().map(|voter| (voter, voter.disk().image())));
        simulation.within(SECOND, "the merge", merge(&meta, merged.span)).await;
        simulation.sleep(simulation.pick(&[2 * SECOND, 3 * MINUTE])).await;
        machines.iter().for_each(Machine::stop);
        std::mem::forget(merged.hold);
        images.iter().for_each(|(voter, image)| voter.disk().restore(image));
        machines.iter().for_each(Machine::start);

        let read = async {
            let meta = Meta::join(&simulation.host(), voters.tool()).await;
            Store::new(simulation.host(), meta).read(first.span).await
        };
        assert_eq!(simulation.within(MINUTE, "the epoch's file", read).await, Ok(pattern(1, 9000)), "it was deleted");
    });
}

/// A bookmark moves by a rename, so a deletion that waits for it does not wait for itself.
#[test]
fn stores_that_are_full_to_the_last_byte_delete_once_their_bookmarks_move() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let written = write_alone(&cluster.store, pattern(1, 9000)).await;
        stall_bookmarks(&simulation, &cluster.machines, 5 * MINUTE).await;
        set_faults(&cluster.machines, DiskFaults { capacity: Some(0), ..DiskFaults::default() });
        drop(written);
        simulation.sleep(5 * MINUTE + 10 * SECOND).await;
        for machine in &cluster.machines {
            assert_eq!(SimulatedCluster::files_on(machine), []);
        }
    });
}

/// Keeps each store busy with a bookmark for up to `delay`, while it could delete a copy at once.
async fn stall_bookmarks(simulation: &Simulation, machines: &[Machine], delay: Duration) {
    simulation.sleep(2 * SECOND).await;
    set_faults(machines, DiskFaults { delay, ..DiskFaults::default() });
    simulation.sleep(4 * SECOND).await;
    set_faults(machines, DiskFaults::default());
}

fn set_faults(machines: &[Machine], faults: DiskFaults) {
    machines.iter().for_each(|machine| machine.process("store").disk().set_faults(faults));
}

/// Makes `span` the first epoch of an append-only table, whose files a merge replaces at once.
async fn commit(meta: &Meta, span: Span) {
    let columns = vec![ColumnSchema { name: "event".into(), kind: ColumnType::BigInt, nullable: false }];
    let schema = TableSchema { name: TABLE.into(), columns, key_columns: 0, deletes: false };
    meta.execute(Declare(schema.clone())).await.unwrap();
    let id = TransactionId { generation: Generation(1), epoch: Epoch(1), writer: 0 };
    let tables = vec![TableFiles::new(&schema, vec![file(span)])];
    meta.execute(Prepare { id, tables, written: vec![span] }).await.unwrap();
    let description = EpochDescription { epoch: id.epoch, previous: Epoch(0), transactions: vec![id], offsets: vec![] };
    meta.execute(Commit { description, transactions: vec![id] }).await.unwrap();
}

async fn merge(meta: &Meta, span: Span) {
    let inputs = vec![RunId { epochs: Bounds::only(Epoch(1)), merged: false }];
    let merge = InstallMerge {
        table: TABLE.into(),
        inputs,
        files: vec![file(span)],
        indexes: vec![],
        added: None,
        written: vec![span],
    };
    meta.execute(merge).await.unwrap();
}

fn file(span: Span) -> File {
    let (tokens, epochs) = (Bounds::default(), Bounds::only(Epoch(1)));
    File {
        span,
        rows: 10,
        tokens,
        first_rank: 0,
        last_rank: 0,
        string_bytes: 0,
        epochs,
        is_index: false,
        ranks: None,
        linked_rows: 0,
    }
}
