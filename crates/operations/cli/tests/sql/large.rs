//! Queries of far more rows than fit in their memory.

use std::path::Path;
use std::time::{Duration, Instant};

use weir_cluster::Settings;
use weir_ledger::RowBuffer;

use super::client::Client;
use super::fixture::{Fixture, START, schemas};

const METERS: i64 = 100_000;
const INTERVALS: i64 = 30;
/// Rows that wait may take 40 MiB of it, and three columns of the table are 72 MB.
const MEMORY_BYTES: usize = 160 << 20;

fn milli_wh(meter: i64, interval: i64) -> i64 {
    (meter * 977 + interval * 7919).pow(2) % 200_003
}

/// Each epoch adds three intervals of every meter. `held` has three meters, and `bills` nothing.
fn fixture() -> Fixture {
    let mut fixture = Fixture::start(1, 0, Settings::default().kept_changes);
    for first in (0..INTERVALS).step_by(3) {
        fixture.commit_with(|_| {
            let mut tables = schemas().map(RowBuffer::new);
            for (meter, interval) in (0..METERS).flat_map(|meter| (first..first + 3).map(move |it| (meter, it))) {
                let mut row = tables[1].upsert();
                row.integer(meter).integer(START + 900 * interval).integer(1).integer(milli_wh(meter, interval));
                row.finish().unwrap();
            }
            for meter in [5, 77, METERS] {
                tables[2].upsert().integer(meter).integer(1).integer(1).finish().unwrap();
            }
            tables
        });
    }
    fixture
}

fn all_rows() -> impl Iterator<Item = (i64, i64)> {
    (0..METERS).flat_map(|meter| (0..INTERVALS).map(move |interval| (meter, interval)))
}

fn cramped(folder: &Path, disk_bytes: u64) -> impl FnOnce(weir_sql::Settings) -> weir_sql::Settings {
    move |settings| weir_sql::Settings {
        memory_bytes_per_query: MEMORY_BYTES,
        disk_bytes_per_query: disk_bytes,
        query_threads: 2,
        folder: folder.into(),
        ..settings
    }
}

/// How many files in `folder` any process has open.
fn open_files(folder: &Path) -> usize {
    let processes = std::fs::read_dir("/proc").unwrap().flatten();
    let files = processes.flat_map(|process| std::fs::read_dir(process.path().join("fd")).into_iter().flatten());
    files.flatten().filter(|file| std::fs::read_link(file.path()).is_ok_and(|it| it.starts_with(folder))).count()
}

fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < Duration::from_secs(60), "still waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn joins_groups_windows_and_sorts_keep_to_their_memory() {
    let (fixture, folder) = (fixture(), tempfile::tempdir().unwrap());
    let (address, _node) = fixture.another_node(cramped(folder.path(), 500 << 20));
    let mut client = Client::connect(&address);
    let is_leap = |&(meter, at): &(i64, i64)| at > 0 && milli_wh(meter, at) > 100 * milli_wh(meter, at - 1);
    let leaps = all_rows().filter(is_leap).count().to_string();
    // By the table's key, it goes slice by slice. By anything else, the rows go to disk.
    for key in ["meter", "meter + 0"] {
        let table = format!("(SELECT {key} AS meter, start, readings, milli_wh FROM intervals)");
        let join = format!("{table} a JOIN {table} b ON a.meter = b.meter AND b.start = a.start + 900");
        assert_eq!(client.row(&format!("SELECT count(*) FROM {join} WHERE b.milli_wh > 100 * a.milli_wh")), leaps);
        let lags = format!("SELECT milli_wh, lag(milli_wh) OVER (PARTITION BY meter ORDER BY start) FROM {table} t");
        assert_eq!(client.row(&format!("SELECT count(*) FROM ({lags}) x WHERE milli_wh > 100 * lag")), leaps);
        let pairs = format!("SELECT sum(readings) FROM {table} t GROUP BY meter, (start - {START}) / 1800");
        let answer = client.row(&format!("SELECT count(*), min(sum), max(sum) FROM ({pairs}) x"));
        assert_eq!(answer, format!("{}|2|2", METERS * INTERVALS / 2));
    }
    let mut sorted = Vec::from_iter(all_rows().map(|(meter, interval)| (milli_wh(meter, interval), meter)));
    sorted.sort_unstable();
    let sql = "SELECT milli_wh, meter FROM intervals ORDER BY 1, 2, start, readings OFFSET 2500000 LIMIT 1";
    assert_eq!(client.row(sql), format!("{}|{}", sorted[2_500_000].0, sorted[2_500_000].1));

    assert_eq!(client.row("SELECT count(*) FROM intervals JOIN bills ON meter = account"), "0");
    let total: i64 = (0..INTERVALS).map(|interval| milli_wh(5, interval) + milli_wh(77, interval)).sum();
    for from in ["intervals i JOIN held USING (meter)", "intervals i WHERE meter IN (SELECT meter FROM held)"] {
        assert_eq!(client.row(&format!("SELECT sum(i.milli_wh) FROM {from}")), total.to_string());
    }
}

#[test]
fn a_query_that_fills_its_disk_or_is_killed_leaves_no_file() {
    let (mut fixture, folder) = (Fixture::small(), tempfile::tempdir().unwrap());
    let folder = &folder.path().canonicalize().unwrap();
    let (address, _node) = fixture.another_node(cramped(folder, 50 << 20));
    let sorted = |rows: u64| format!("SELECT value FROM generate_series(1, {rows}) value ORDER BY value % 1000, 1");
    let mut client = Client::connect(&address);
    client.send('Q', format!("{}\0", sorted(9_000_000_000)).as_bytes());
    fixture.commit();
    assert_eq!(Client::connect(&address).row("SELECT max(epoch) FROM bills"), fixture.epoch.to_string());
    assert_eq!(client.answer().state(), "53400");
    wait_until("its files are closed", || open_files(folder) == 0);
    assert_eq!(client.row(&format!("{} OFFSET 2999999", sorted(3_000_000))), "2999999");

    // Its runs stay on disk while it waits for its client, who then leaves. That kills it.
    client.send('Q', format!("{}\0", sorted(3_000_000)).as_bytes());
    wait_until("it has files", || open_files(folder) > 0);
    assert_eq!(std::fs::read_dir(folder).unwrap().count(), 0);
    drop(client);
    wait_until("its files are closed", || open_files(folder) == 0);
}

#[test]
fn distinct_texts_are_counted_in_many_small_groups() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    for value in ["n::text", "n / 3.0", "convert_to(n::text, 'UTF8')", "to_jsonb(n)"] {
        let groups = format!("SELECT count(DISTINCT {value}) FROM generate_series(0, 399999) n GROUP BY n % 300000");
        let counts = client.rows(&format!("SELECT count, count(*) FROM ({groups}) g GROUP BY 1 ORDER BY 1"));
        assert_eq!(counts, ["1|200000", "2|100000"], "{value}");
    }
}
