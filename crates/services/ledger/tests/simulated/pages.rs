//! Readers that start, or come back, while the ledger keeps more runs than fit in a page.

use std::cell::RefCell;
use std::time::Duration;

use weir_catalog::ledger::CountRuns;
use weir_catalog::references::Miscounted;
use weir_catalog::{Catalog, Query};
use weir_ledger::{ColumnType, Epoch, EpochDescription, RowBuffer, Snapshot, TableSchema};
use weir_simulator::check_seeds;

use crate::simulated::cluster::{Client, Cluster, SECOND, check_job, describe, id, integers, job_rows};

const TABLES: usize = 50;
const KEPT: u64 = 120;

fn table(number: usize) -> TableSchema {
    TableSchema::new(format!("t{number}")).key("key", ColumnType::BigInt).column("total", ColumnType::BigInt)
}

/// Writes the small job's rows, and sets one row of each table to the epoch's number.
async fn write(client: &Client, epoch: u64, decided: &RefCell<Vec<EpochDescription>>) {
    let (id, mut buffers) = (id(1, epoch, 0), Vec::from_iter((0..TABLES).map(table).map(RowBuffer::new)));
    buffers.iter_mut().for_each(|buffer| buffer.upsert().integer(0).integer(epoch as i64).finish().unwrap());
    buffers.extend(job_rows(id));
    client.ledger.prepare(id, &buffers).await.unwrap();
    let description = describe(epoch, epoch - 1, &[id]);
    decided.borrow_mut().push(description.clone());
    client.commit(&description).await;
}

async fn check(snapshot: &Snapshot, name: &str, decided: &[EpochDescription]) {
    check_job(snapshot, decided).await;
    let (oldest, head) = (snapshot.oldest_kept().0, snapshot.epoch().0);
    assert_eq!(head - oldest + 1, KEPT);
    for epoch in (oldest..=head).rev().step_by(17) {
        assert_eq!(integers(&snapshot.as_of(Epoch(epoch)).unwrap(), name, &[1]).await, [[epoch as i64]]);
    }
    let epochs = weir_ledger::EpochFilter { from: Some(Epoch(oldest)), through: None };
    let changes = weir_ledger::Scan { epochs, ..weir_ledger::Scan::of(format!("{name}_changes")) };
    assert_eq!(snapshot.rows(&changes).await.unwrap().len() as u64, KEPT);
}

#[test]
fn a_view_that_comes_in_pages_is_whole_and_new_though_calls_are_cancelled_and_leaders_crash() {
    let summary = check_seeds(0..6, async |simulation| {
        let cluster = Cluster::start(&simulation, 3, Some(KEPT as u32)).await;
        let (writer, decided) = (cluster.client(&simulation).await, RefCell::default());
        writer.declare_job().await;
        for number in 0..TABLES {
            writer.ledger.declare(&table(number)).await.unwrap();
        }
        for epoch in 1..=KEPT {
            write(&writer, epoch, &decided).await;
        }
        let writing = async {
            for epoch in KEPT + 1.. {
                write(&writer, epoch, &decided).await;
                simulation.sleep(SECOND / 20).await;
            }
        };
        let reading = async |client: &Client| {
            let visible = decided.borrow().len() as u64 - 1;
            let patience = simulation.duration(Duration::ZERO..SECOND / 100);
            _ = simulation.host().timeout(patience, client.reader.snapshot()).await;
            if simulation.chance(0.3) {
                simulation.pick(cluster.base.voters.processes()).crash();
            }
            let (snapshot, name) = (client.reader.snapshot().await, table(simulation.pick(&[0, 7, TABLES - 1])).name);
            assert!(snapshot.epoch().0 >= visible);
            let decided = decided.borrow().clone();
            check(&snapshot, &name, &decided).await;
        };
        let readers = async {
            let returning = cluster.client(&simulation).await;
            for _ in 0..3 {
                let new = cluster.client(&simulation).await;
                futures::future::join_all([&new, &new, &returning, &returning].map(&reading)).await;
                let copy = Catalog::from_pieces(&new.meta.copy_catalog().await).unwrap();
                assert!(Miscounted.answer(&copy).is_empty() && CountRuns.answer(&copy)["t7"] > 0);
                simulation.sleep(4 * SECOND).await;
            }
        };
        tokio::select! {
            biased;
            () = readers => {}
            () = writing => {}
        }
    });
    assert!(summary.reached.contains_key("ledger-reader-takes-another-page"));
}
