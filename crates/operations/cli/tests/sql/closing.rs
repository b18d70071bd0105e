//! Closing a month of the billing job with `weir epoch keep`.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use weir_cluster::{Layout, LocalCluster, Settings};

use super::client::Client;
use crate::command::{WEIR, fail, succeed};

const METERS: u32 = 300;
const TABLES: [&str; 5] = ["bills", "intervals", "rejects", "epochs", "epoch_offsets"];

/// Gives each meter a contract and an account, and their tariff a price.
const SET_UP: &str = r#"printf -- '-1\tprices\t1\t0\t{"tariff":1,"from":0,"until":900000,"price":7}\n'
    for m in $meters; do
        printf -- '-1\tcontracts\t%d\t0\t{"meter":%d,"from":0,"until":900000,"account":%d,"tariff":1}\n' $m $m $m
    done"#;

/// Sends what the shell `script` prints, and waits until `bills` has so many `readings` for each of the `$meters`.
fn load(cluster: &LocalCluster, script: &str, readings: u32) {
    send(cluster, &format!("meters=$(seq {METERS}); {script}"));
    wait_for(cluster, &format!("SELECT sum(readings) = {} FROM bills", METERS * readings));
}

/// Sends what the shell `script` prints.
pub(super) fn send(cluster: &LocalCluster, script: &str) {
    let load =
        Command::new(WEIR).args(["load", "--dir", ".", "--workload", script]).current_dir(cluster.dir()).output();
    assert!(load.as_ref().unwrap().status.success(), "{load:?}");
}

fn readings(times: &str) -> String {
    let line = r#"'0\treadings\t%d\t9000000\t{"meter":%d,"at":%d,"milli_wh":%d}\n' $m $m $at $((m + at))"#;
    format!("for m in $meters; do for at in {times}; do printf {line}; done; done")
}

pub(super) fn wait_for(cluster: &LocalCluster, condition: &str) {
    let (mut client, started) = (Client::connect(&cluster.ledger()[0].to_string()), Instant::now());
    while client.query(condition).rows != ["t"] {
        assert!(started.elapsed() < Duration::from_secs(90), "still not true: {condition}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Each table as psql exports it.
fn export(cluster: &LocalCluster, epoch: &str) -> [String; 5] {
    TABLES.map(|table| {
        let (set, copy) = (format!("SET weir.epoch = '{epoch}'"), format!("\\copy {table} TO STDOUT CSV"));
        let url = format!("postgresql://weir@{}/weir", cluster.ledger()[1]);
        let output =
            Command::new("psql").args([&url, "-XqAt", "-v", "ON_ERROR_STOP=1", "-c", &set, "-c", &copy]).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
        let mut lines = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines());
        lines.sort_unstable();
        lines.join("\n")
    })
}

/// The manual's query for the readings on one account's bills.
fn explanation() -> &'static str {
    let manual = include_str!("../../../../../docs/ledger.md");
    manual[manual.find("WITH contracts AS").unwrap()..].split(';').next().unwrap()
}

#[test]
fn a_closed_month_reads_unchanged_after_late_readings_merges_and_an_upgrade() {
    let (interval, kept_changes) = (Duration::from_millis(300), Duration::from_secs(1));
    let settings = Settings { interval, kept_changes, partitions: 3, ..Settings::default() };
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 2, settings, ..Layout::default() });
    let cluster = cluster.unwrap();
    let dir = cluster.dir();
    load(&cluster, &format!("{SET_UP}; {}", readings("0 900 1800 2700")), 4);

    assert!(succeed(dir, "epoch keep 1970-01 --dir .").ends_with("SET weir.epoch = '1970-01'\n"));
    let closed = export(&cluster, "1970-01");
    assert_eq!(closed[0].lines().count(), METERS as usize);
    fail(dir, "epoch keep 1970-01 --dir .", "drop that one first");
    for name in ["12", "newest", "März", &"x".repeat(64)] {
        fail(dir, &format!("epoch keep {name} --dir ."), "as in 2027-01");
    }

    // Late readings rewrite every bill and interval, and a repeated one is rejected.
    for (round, times) in (1..).zip(["10 910 1810 0", "20 920 1820 0"]) {
        load(&cluster, &readings(times), 4 + 3 * round);
    }
    load(&cluster, r"printf '0\treadings\t5\t9000000\tnot JSON\n'", 10);
    wait_for(&cluster, "SELECT count(*) = 1 FROM rejects WHERE reason = 'malformed'");
    let listed = || serde_json::from_str::<Value>(&succeed(dir, "epoch list --dir . --json")).unwrap();
    let epoch = listed()["1970-01"]["epoch"].as_u64().unwrap();
    wait_for(&cluster, "SET weir.expired_changes = 'skip'; SELECT count(*) = 0 FROM bills_changes");
    let program = dir.join("another-build");
    std::fs::write(&program, [std::fs::read(WEIR).unwrap(), b"another build".into()].concat()).unwrap();
    std::fs::set_permissions(&program, std::fs::metadata(WEIR).unwrap().permissions()).unwrap();
    assert!(succeed(dir, "upgrade --dir . --job another-build").contains("The job is upgraded"));
    succeed(dir, "restart --dir . --timeout 120s");

    let newest = export(&cluster, "newest");
    assert!(newest.iter().zip(&closed).all(|(newest, closed)| newest != closed));
    assert_eq!(export(&cluster, "1970-01"), closed);
    assert_eq!(export(&cluster, &epoch.to_string()), closed);
    assert!(succeed(dir, "epoch list --dir .").starts_with(&format!("1970-01: epoch {epoch}, kept at 2")));

    let mut client = Client::connect(&cluster.ledger()[0].to_string());
    for epoch in ["1970-01", "newest"] {
        client.rows(&format!("SET weir.epoch = '{epoch}'"));
        let explained = client.row(&format!("SELECT count(*), sum(charge) FROM ({}) it", explanation()));
        assert_eq!(explained, client.row("SELECT readings, charge FROM bills WHERE account = 5"));
    }
    succeed(dir, "set retention 1s --delete --dir .");
    let left = "SET weir.epoch = '1970-01'; SET weir.expired_records = 'skip'; SELECT count(*) = 0 FROM log.readings";
    wait_for(&cluster, left);
    for epoch in ["1970-01", "newest"] {
        client.fails(&format!("SET weir.epoch = '{epoch}'; {}", explanation()), "72000");
    }
    client.fails(&format!("SET weir.epoch = {}; SELECT 1", epoch + 1), "72000");
    client.rows("SET weir.epoch = '1970-01'; BEGIN; SELECT 1");
    succeed(dir, "epoch drop 1970-01 --dir .");
    assert_eq!(client.row("SELECT sum(readings) FROM bills"), (4 * METERS).to_string(), "its transaction goes on");
    client.fails("COMMIT; SELECT count(*) FROM bills", "22023");
    fail(dir, "epoch drop 1970-01 --dir .", "no epoch is called `1970-01`");
    assert_eq!(listed(), serde_json::json!({}));
}
