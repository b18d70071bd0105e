//! A job that fails now and then, and commits in between, must not pass its tests.

use std::time::Duration;

use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::{Pipeline, Watermarks, Windows};
use weir_testing::{TestCluster, run};

/// It is always null, which its column forbids.
struct Charge;

#[test]
#[should_panic(expected = "the job has failed")]
fn reading_rows_reports_the_failure_that_keeps_them_away() {
    run(job, async |cluster| {
        provoke(cluster).await;
        let rows = cluster.rows("charges").await;
        panic!("{} rows, and no error", rows.len());
    });
}

#[test]
#[should_panic(expected = "the job has failed")]
fn a_test_that_reads_nothing_fails_at_its_end() {
    run(job, provoke);
}

/// A window closes only when the other partitions have been idle for a minute, and each recovery starts that anew.
async fn provoke(cluster: &TestCluster) {
    cluster.send_all("events", [("key", "1"), ("key", "5000")]).await;
    cluster.simulation().sleep(Duration::from_secs(90)).await;
}

fn job(pipeline: &Pipeline) {
    let watermarks = Watermarks::with_lateness(Duration::ZERO).idle_after(Duration::from_secs(60));
    let (events, rejected) = weir::log::read_timed(pipeline, "events", watermarks, |it| {
        str::from_utf8(it.value.unwrap()).unwrap().parse().map(|time| (time, ()))
    });
    let ledger = Ledger::new(pipeline);
    let seconds =
        events.window("seconds", Windows::tumbling(Duration::from_secs(1)), |()| (0, 1), |sum, it| *sum += it);
    seconds.into_stream().map(|_| Charge).merge(rejected.map(|_| Charge)).write_to(ledger.table());
}

impl Row for Charge {
    fn schema() -> TableSchema {
        TableSchema::new("charges").column("cents", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.null();
    }
}
