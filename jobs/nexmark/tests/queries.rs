//! Each query against the same query in SQLite.

use std::cell::RefCell;
use std::path::Path;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use weir::import::Import;
use weir::{Job, Pipeline, Settings};
use weir_engine::import::{build_share, publish};
use weir_engine::stored::{Entry, Export};
use weir_kafka::{Producer, ProducerSettings};
use weir_nexmark::generator::Workload;
use weir_nexmark::{Query, TOPIC};
use weir_testing::TestCluster;

/// Two minutes of events.
const WORKLOAD: Workload = Workload { events: 24_000, rate: 200, partitions: 4, seed: 1 };
const PARTS: usize = 12;

macro_rules! through_crashes_and_changes_of_workers {
    ($($query:ident)*) => {$(
        #[test]
        fn $query() {
            check(stringify!($query));
        }
    )*};
}

through_crashes_and_changes_of_workers!(q1 q3 q4 q5 q7 q8 q11);

/// It needs the `weir` program, which `scripts/test` builds.
#[test]
fn the_benchmark_finds_q5_right_on_real_processes() {
    let folder = tempfile::tempdir().unwrap();
    let bench = |verb| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nexmark-bench"));
        command.arg(verb).arg(folder.path());
        command
    };
    assert!(bench("record").args(["--events", "100000", "--rate", "1000"]).status().unwrap().success());
    let expected = ask_oracle(folder.path(), "q5");
    let output = bench("run").args(["q5", "--workers", "3"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["rows"], expected.len());
}

fn check(name: &'static str) {
    let mut partitions: Vec<Vec<String>> =
        (0..WORKLOAD.partitions).map(|it| WORKLOAD.partition(it).collect()).collect();
    for (number, records) in (0..).zip(&mut partitions) {
        let tick = records.pop();
        records.extend(edge_cases(number).into_iter().chain(tick));
    }
    let time = |record: &String| serde_json::from_str::<serde_json::Value>(record).unwrap()["date_time"].as_i64();
    assert!(!partitions[0].iter().map(time).is_sorted(), "the events should be out of order");
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("events-all.json"), partitions.concat().join("\n")).unwrap();
    let expected = ask_oracle(folder.path(), name);

    let query: Query = name.parse().unwrap();
    let story = async move |cluster: &TestCluster| {
        let lost = &cluster.machines()[4];
        for part in 0..PARTS {
            send(cluster, &partitions, part).await;
            // The faults come while the job has events in hand that no checkpoint covers.
            cluster.simulation().sleep(Duration::from_millis(200)).await;
            match part {
                2 => cluster.machines().iter().for_each(|machine| machine.crash()),
                4 => lost.cut_power(),
                7 => lost.start(),
                9 => cluster.crash_a_machine(),
                _ => {}
            }
            commit_with(cluster, if (4..7).contains(&part) { 4 } else { 5 }).await;
        }
        cluster.simulation().sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.rows("rejected").await, [""; 0]);
        assert_eq!(cluster.rows(name).await, expected);
    };
    weir_testing::run(move |pipeline| query.lay_out(pipeline), story);
}

/// What chance does not give: bids on the edges of windows, a session's gap apart, and tied across partitions.
fn edge_cases(partition: u32) -> [String; 2] {
    [1_600_000_200_000i64, 1_600_000_210_000].map(|time| {
        format!(r#"{{"kind":"bid","auction":{partition},"bidder":{partition},"price":7,"date_time":{time}}}"#)
    })
}

async fn send(cluster: &TestCluster, partitions: &[Vec<String>], part: usize) {
    cluster.log().create_topic(TOPIC, partitions.len() as i32).await.unwrap();
    let producer = Producer::new(cluster.log(), ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
    for (number, records) in (0..).zip(partitions) {
        for record in &records[records.len() * part / PARTS..records.len() * (part + 1) / PARTS] {
            producer.send_to(producer.topic(TOPIC).unwrap(), number, 0, None, Some(record.as_bytes()), 0).await;
        }
    }
    producer.flush().await.unwrap();
}

/// Waits until exactly `workers` run the job, and have committed two more epochs.
async fn commit_with(cluster: &TestCluster, workers: usize) {
    let mut since = None;
    for _ in 0..600 {
        let report = cluster.report().await.filter(|report| report.workers.len() == workers);
        match report.map(|report| report.committed.0) {
            Some(epoch) if epoch >= *since.get_or_insert(epoch) + 2 => return,
            Some(_) => {}
            None => since = None,
        }
        cluster.simulation().sleep(Duration::from_millis(200)).await;
    }
    panic!("the job does not commit on {workers} workers");
}

fn ask_oracle(folder: &Path, query: &str) -> Vec<String> {
    let oracle = concat!(env!("CARGO_MANIFEST_DIR"), "/oracle/oracle.py");
    let status = Command::new("python3").args([oracle, "sqlite"]).arg(folder).arg(query).status();
    assert!(status.expect("python3 is installed: see scripts/install-test-tools").success());
    let rows = std::fs::read_to_string(folder.join(format!("{query}.rows"))).unwrap();
    let mut rows: Vec<String> = rows.lines().map(String::from).collect();
    assert!(rows.len() >= 5, "{query} has too few rows to show anything");
    rows.sort();
    rows
}

/// Sends `events` and then a tick to every partition, and gives the rows of `table`.
fn check_odd_events(query: &str, events: Vec<String>, table: &'static str, check: fn(Vec<String>)) {
    let query: Query = query.parse().unwrap();
    let story = async move |cluster: &TestCluster| {
        cluster.send_all(TOPIC, events.iter().map(|event| ("", event))).await;
        cluster.send_all(TOPIC, (0..50).map(|key| (key.to_string(), r#"{"kind":"tick","date_time":99000}"#))).await;
        check(cluster.rows(table).await);
    };
    weir_testing::run(move |pipeline| query.lay_out(pipeline), story);
}

#[test]
fn a_rejected_record_of_any_size_fits_its_row() {
    let (name, time) = ("\x7f".repeat(900_000), i64::MAX);
    let person = format!(r#"{{"kind":"person","date_time":{time},"id":1,"name":"{name}","city":"","state":""}}"#);
    check_odd_events("q1", vec![person], "rejected", |rows| assert!(rows.len() == 1 && rows[0].starts_with("future")));
}

#[test]
fn the_highest_prices_have_an_average() {
    let sale = |id| {
        let auction = format!(r#"{{"kind":"auction","date_time":5,"id":{id},"seller":1,"category":1,"expires":5}}"#);
        [auction, format!(r#"{{"kind":"bid","date_time":5,"auction":{id},"bidder":1,"price":{}}}"#, i64::MAX)]
    };
    check_odd_events("q4", [1, 2].map(sale).concat(), "q4", |rows| assert_eq!(rows, [format!("1 2 {}", i64::MAX)]));
}

#[test]
fn after_a_savepoints_import_q4_lists_the_categories_that_sell_nothing_more() {
    const STATE: &str = "categories/sales";
    let job = |pipeline: &Pipeline| "q4".parse::<Query>().unwrap().lay_out(pipeline);
    let exported = Rc::new(RefCell::new(Vec::new()));
    let entries = exported.clone();
    weir_testing::run(job, async move |cluster| {
        let auction = r#"{"kind":"auction","date_time":5,"id":1,"seller":1,"category":11,"expires":5}"#;
        let bid = r#"{"kind":"bid","date_time":5,"auction":1,"bidder":1,"price":200}"#;
        cluster.send_all(TOPIC, [("", auction), ("", bid)]).await;
        cluster.send_all(TOPIC, (0..50).map(|key| (key.to_string(), r#"{"kind":"tick","date_time":99000}"#))).await;
        assert_eq!(cluster.rows("q4").await, ["11 1 200"]);
        cluster.take_savepoint("moving").await.unwrap();
        let export = Export::open(&cluster.tool(), &Job::new(job), "moving").await.unwrap();
        let keep = |entry: Entry<'_>| {
            entries.borrow_mut().push(postcard::to_stdvec(&entry)?);
            Ok(())
        };
        export.for_each(STATE, keep).await.unwrap();
    });
    weir_testing::run_with(Settings { awaits_import: true, ..Settings::default() }, job, async move |cluster| {
        let (tool, entries) = (cluster.tool(), exported.take());
        let fill =
            async |import: &Import| entries.iter().try_for_each(|it| import.load(STATE, postcard::from_bytes(it)?));
        let (share, _holds) = build_share(&tool, &Job::new(job), (0, 1), |_| (), fill).await.unwrap();
        publish(&tool, [share]).await.unwrap();
        assert_eq!(cluster.rows("q4").await, ["11 1 200"]);
    });
}
