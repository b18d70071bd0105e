//! Starting the billing job from history, on real processes.

use std::fmt::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Settings};
use weir_oracle::History;

use crate::command::{WEIR, fail, succeed};

const WORKLOAD: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/workloads/run backfill --meters 300 --seconds 300 --seed 1");
const HISTORY: &str = "7,1796082300,20";

#[test]
fn files_with_a_malformed_row_start_nothing_and_mended_ones_are_billed_from() {
    let cluster = waiting_cluster();
    let dir = cluster.dir().display();
    let (older, newer) = history_files(&cluster);
    std::fs::write(cluster.dir().join("older.csv"), &older).unwrap();
    let (last_row, end) = (newer.lines().last().unwrap(), newer.lines().count() + 1);
    for (row, complaint) in [
        ("5,901,1,0\n", "`start` is not a multiple of 900"),
        ("5,900,40000000000000000000000,0\n", "`seen` has more than 90 bits"),
        ("-5,900,1,0\n", "`meter` is not"),
        ("5,900,1\n", "a row has 4 columns, and this has 3"),
        ("5,900,1,12", "it has no line ending"),
        (&format!("{last_row}\n"), "its meter has had this `start`"),
    ] {
        std::fs::write(cluster.dir().join("newer.csv"), format!("{newer}{row}")).unwrap();
        fail(cluster.dir(), "import --dir . older.csv newer.csv", &format!("newer.csv, line {end}: {complaint}"));
        let status = cluster.status();
        assert!(status.awaits_import && status.epoch == Some(0), "{status}");
    }

    std::fs::write(cluster.dir().join("newer.csv"), newer).unwrap();
    succeed(".", &format!("up --dir {dir} --import {dir}/older.csv {dir}/newer.csv --import-threads 3"));
    fail(cluster.dir(), "import --dir . older.csv", "the job already has state");
    load_and_verify(&cluster);
    succeed(cluster.dir(), "set --dir . awaits_import false");
    fail(cluster.dir(), "verify --dir .", "only if the job started from no import");
}

#[test]
fn a_file_without_rows_is_refused_alone_or_beside_others() {
    let cluster = waiting_cluster();
    std::fs::write(cluster.dir().join("sound.csv"), "17,900,1,5\n").unwrap();
    for text in ["", "\n", "\u{feff}", " \r\n\r\n", "meter,start,seen,milli_wh\n"] {
        std::fs::write(cluster.dir().join("failed.csv"), text).unwrap();
        for input in ["failed.csv", "sound.csv failed.csv", "--history 1,900,1 --history-meters failed.csv"] {
            fail(cluster.dir(), &format!("import --dir . {input}"), "failed.csv is empty");
        }
    }
    assert!(cluster.status().awaits_import);
}

#[test]
fn files_are_imported_as_spreadsheets_and_windows_save_them() {
    let (cluster, mut names) = (waiting_cluster(), String::new());
    let in_utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let files = [
        "\u{feff}1,900,a,5\r\n".into(),
        "METER,START,SEEN,MILLI_WH\r\n2,900,A,5\r\n,,,\r\n".into(),
        "\"meter\",\"start\",\"seen\",\"milli_wh\"\n\"3\",\"900\",\"a\",\"5\"\n".into(),
        "milli_wh;Note;Seen;Meter;Start\n5;\"a;b,c\";a;4;900\n".into(),
        in_utf16("\u{feff}meter\tstart\tseen\tmilli_wh\r\n5\t900\t a\t5\r\n"),
    ];
    for (number, bytes) in files.iter().enumerate() {
        std::fs::write(cluster.dir().join(number.to_string()), bytes).unwrap();
        write!(names, " {number}").unwrap();
    }
    succeed(cluster.dir(), &format!("import --dir . {names}"));
    let open = |meter| crate::operate::upgrade::states(cluster.dir(), &format!("aggregate/open {meter}"));
    let values = [1, 2, 3, 4, 5].map(|meter| open(meter)[0]["entries"][0]["value"].to_string());
    assert!(values[0].contains(r#""seen_first":10"#) && values[0].contains(r#""milli_wh":5"#), "{values:?}");
    assert!(values.iter().all(|value| *value == values[0]), "{values:?}");
}

#[test]
fn an_import_that_is_interrupted_can_be_run_again() {
    let cluster = waiting_cluster();
    let dir = cluster.dir().display();
    let up = format!("up --dir {dir} --history {HISTORY} --history-meters {dir}/meters");
    for place in ["archive-after-write", "import-before-publishing"] {
        crash_at(place, &up);
        assert!(cluster.status().awaits_import);
    }
    assert!(succeed(".", &up).contains("Imported in"));
    assert!(succeed(".", &up).contains("nothing was imported"));
    load_and_verify(&cluster);
}

#[test]
fn parts_outlive_their_tools_and_a_restart_and_the_last_starts_the_job() {
    let cluster = waiting_cluster();
    let dir = cluster.dir().display();
    let import = format!("import --dir {dir} --history {HISTORY} --history-meters {dir}/meters");
    succeed(".", &format!("{import} --part 2/4 --import-threads 3"));
    crash_at("import-part-before-staging", &format!("{import} --part 0/4"));
    crash_at("import-part-after-staging", &format!("{import} --part 1/4 --import-threads 2"));
    cluster.down().unwrap();
    let status = cluster.up().unwrap().to_string();
    assert!(status.contains("2 of 4 parts are in. Missing: 0, 3."), "{status}");

    succeed(".", &format!("{import} --part 2/4 --import-threads 1"));
    succeed(".", &format!("{import} --part 0/4 --import-threads 5"));
    assert!(cluster.status().awaits_import);
    // So it is left to a coordinator to join them.
    crash_at("import-part-after-staging", &format!("{import} --part 3/4"));
    load_and_verify(&cluster);
    fail(".", &format!("{import} --part 3/4"), "the job already has state");
    fail(cluster.dir(), "import --dir . --discard-parts", "the job already has state");
}

#[test]
fn the_job_cannot_be_started_without_its_state_while_parts_are_staged() {
    let cluster = waiting_cluster();
    let dir = cluster.dir();
    succeed(dir, &format!("import --dir . --history {HISTORY} --history-meters meters --part 0/2"));
    fail(dir, "set --dir . awaits_import false", "`weir import --discard-parts`");
    succeed(dir, "set --dir . worker_memory_mib 512");
    assert!(cluster.status().awaits_import);

    succeed(dir, "import --dir . --discard-parts");
    succeed(dir, "set --dir . awaits_import false");
    assert!(!cluster.status().awaits_import);
}

#[test]
fn parts_of_different_imports_are_never_mixed() {
    let cluster = waiting_cluster();
    let (older, newer) = history_files(&cluster);
    for (name, text) in [("older", &older), ("newer", &newer), ("renamed", &newer)] {
        std::fs::write(cluster.dir().join(name), text).unwrap();
    }
    succeed(cluster.dir(), "import --dir . --part 0/2 older");
    for other in ["--part 1/2 older newer", "--part 1/3 older", "older"] {
        fail(cluster.dir(), &format!("import --dir . {other}"), "start over with `weir import --discard-parts`");
    }
    fail(cluster.dir(), "import --dir . --part 2/2 older", "with I from 0 to N - 1");

    succeed(cluster.dir(), "import --dir . --discard-parts");
    succeed(cluster.dir(), "import --dir . --part 1/2 older newer");
    succeed(cluster.dir(), "import --dir . --part 0/2 older renamed --import-threads 3");
    assert!(!cluster.status().awaits_import);
    load_and_verify(&cluster);
}

#[test]
fn a_benchmark_with_history_and_little_memory_rides_out_a_destroyed_machine() {
    succeed(
        ".",
        "bench --workload backfill --meters 5000 --seconds 12 --interval 1s --partitions 4 --history-days 5 \
         --worker-memory-mib 16 --fault wipe --fault-at 5s",
    );
}

fn crash_at(place: &str, arguments: &str) {
    let mut doomed = Command::new(WEIR);
    doomed.args(arguments.split_whitespace()).env("WEIR_CRASH_AT", place).stderr(Stdio::null());
    assert!(!doomed.status().unwrap().success());
}

/// A cluster whose folder lists the workload's meters.
fn waiting_cluster() -> LocalCluster {
    let settings =
        Settings { interval: Duration::from_millis(500), partitions: 3, awaits_import: true, ..Settings::default() };
    let cluster =
        LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 2, settings, ..Layout::default() }).unwrap();
    let meters = Command::new(WEIR).args(["meters", "--workload", WORKLOAD]).output().unwrap();
    assert!(meters.status.success());
    std::fs::write(cluster.dir().join("meters"), meters.stdout).unwrap();
    cluster
}

/// The made-up history as two files: one by meter with a header, and then the last day by time.
fn history_files(cluster: &LocalCluster) -> (String, String) {
    let history: History = HISTORY.parse().unwrap();
    let meters = std::fs::read_to_string(cluster.dir().join("meters")).unwrap();
    let of_meter = |meter: i64| history.intervals(meter).map(move |interval| (meter, interval));
    let rows = meters.lines().flat_map(|meter| of_meter(meter.parse().unwrap()));
    let (older, mut newer): (Vec<_>, Vec<_>) = rows.partition(|(_, (start, ..))| *start < history.end - 86_400);
    newer.sort_by_key(|(_, (start, ..))| *start);
    let csv = |header: &str, rows: Vec<(i64, (u32, u128, i64))>| {
        rows.into_iter().fold(header.to_owned(), |mut text, (meter, (start, seen, milli_wh))| {
            writeln!(text, "{meter},{start},{seen:x},{milli_wh}").unwrap();
            text
        })
    };
    (csv("meter,start,seen,milli_wh\r\n", older), csv("", newer))
}

fn load_and_verify(cluster: &LocalCluster) {
    let dir = cluster.dir().display();
    let load = format!("load --dir {dir} --speed 100 --workload");
    assert!(Command::new(WEIR).args(load.split(' ')).arg(WORKLOAD).status().unwrap().success());
    let verdict = succeed(".", &format!("verify --dir {dir} --imported {HISTORY} --history-meters {dir}/meters"));
    assert!(verdict.starts_with("Every bill is right"), "{verdict}");
    // So the history made a difference.
    fail(".", &format!("verify --kafka {} --ledger {}", cluster.kafka()[0], cluster.ledger()[0]), "of account");
    fail(cluster.dir(), "verify --dir .", "cannot check the ledger: the job starts from an import");
}
