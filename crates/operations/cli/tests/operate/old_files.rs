//! A column is added to tables whose files 0.1.0 wrote. The stored clusters lack their job, so the test writes in its place.

use std::fs::File;
use std::process::Command;

use weir_catalog::ledger::CountRuns;
use weir_cluster::LocalCluster;
use weir_ledger::ColumnType::{BigInt, Text};
use weir_ledger::{Epoch, EpochDescription, Generation, Ledger, RowBuffer, TableSchema, TransactionId};
use weir_meta::Meta;
use weir_store::Store;

use super::incarnations::{Site, until};
use crate::command::WEIR;

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/released/0.1.0");

#[test]
fn a_column_is_added_to_a_keyed_table_of_the_first_release() {
    let table = TableSchema::new("q4").key("category", BigInt).column("auctions", BigInt);
    add_column("timers", 7424, table.column("average_price", BigInt));
}

#[test]
fn a_column_is_added_to_a_keyless_table_of_the_first_release() {
    let table = TableSchema::new("q5").column("window_start", BigInt).column("auction", BigInt);
    add_column("windows", 7488, table.column("bids", BigInt));
}

fn add_column(case: &str, first_port: u16, narrow: TableSchema) {
    // `checks/released` takes the same lock for the case's ports.
    let ports =
        File::create(format!("/tmp/weir-released-{}-{first_port}", rustix::process::getuid().as_raw())).unwrap();
    ports.lock().unwrap();
    let site = Site::new();
    let mut tar = Command::new("tar");
    tar.args(["--xattrs", "--no-same-owner", "-xf", &format!("{STORED}/{case}.tar.xz")]);
    assert!(tar.current_dir(&site.0).status().unwrap().success());
    site.weir("reincarnate --dir cluster --nothing-lost");
    site.start("cluster");
    until("the ledger to answer", || site.ask("cluster", "SELECT max(epoch) FROM epochs").is_ok());

    let (table, head) = (narrow.name.clone(), site.head("cluster"));
    let columns = Vec::from_iter(narrow.columns.iter().map(|column| column.name.clone())).join(", ");
    let ask = |sql: String| site.ask("cluster", &sql).unwrap();
    let rows = |filter: &str| ask(format!("SELECT {columns}, epoch FROM {table} WHERE {filter} ORDER BY 1, 2, 3, 4"));
    let old = rows("true");
    assert!(!old.is_empty());

    let epochs = write_until_merged(&site, &narrow.nullable("note", Text));
    assert_eq!(rows("note IS NULL"), old);
    assert_eq!(rows(&format!("epoch <= {head}")), old);
    let new = Vec::from_iter((head + 1..=head + epochs).map(|epoch| format!("{}|1|2|{epoch}", 1000 + epoch)));
    assert_eq!(rows("note = 'new'"), new.join("\n"));
    assert_eq!(ask(format!("SELECT count(note) FROM {table}")), epochs.to_string());
}

/// Commits one row after another, until all of the table's files have been merged. Gives their number.
fn write_until_merged(site: &Site, wide: &TableSchema) -> u64 {
    let cluster = LocalCluster::open(WEIR, &site.path("cluster")).unwrap();
    weir_runtime::real::run(site.0.path(), async |host| {
        let meta = Meta::join(&host, cluster.config().tool()).await;
        let ledger = Ledger::new(host.clone(), meta.clone(), Store::new(host.clone(), meta.clone()));
        let generation = Generation(1000);
        ledger.fence(generation).await.unwrap();
        ledger.abort(&ledger.list_prepared().await).await.unwrap();
        ledger.declare(wide).await.unwrap();
        for count in 1..100 {
            let previous = ledger.head().await;
            let (epoch, mut rows) = (Epoch(previous.0 + 1), RowBuffer::new(wide.clone()));
            rows.upsert().integer(1000 + epoch.0 as i64).integer(1).integer(2).text("new").finish().unwrap();
            let id = TransactionId { generation, epoch, writer: 0 };
            ledger.prepare(id, &[rows]).await.unwrap();
            let description = EpochDescription { epoch, previous, transactions: vec![id], offsets: Vec::new() };
            ledger.commit(&description, &[id]).await.unwrap();
            host.sleep(std::time::Duration::from_millis(50 * count)).await;
            if count > 1 && meta.query(CountRuns).await[&wide.name] == 1 {
                return count;
            }
        }
        panic!("the table's files were never merged")
    })
}
