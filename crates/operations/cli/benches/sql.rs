//! What queries cost on a ledger of Kelvane's size. Every answer is checked.
//!
//!     cargo bench -p weir-cli --bench sql

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]
#![allow(dead_code, reason = "it uses only part of the tests' tools")]

#[path = "../tests/sql/audit.rs"]
mod audit;
#[path = "../tests/sql/client.rs"]
mod client;
#[path = "../tests/sql/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use client::Client;
use fixture::{Change, Fixture, money};
use weir_cluster::Role;

const KEYS: i64 = 3_000_000;
/// Two more than a merge takes.
const EPOCHS: usize = 10;

fn main() {
    let mut fixture = Fixture::start(5, KEYS, Duration::from_secs(3600));
    let node = Node(fixture.cluster.process("m1", Role::Ledger).unwrap().pid.to_string());
    let mut client = fixture.client();
    println!("before any query: {}", node.memory());
    client.row("SELECT max(epoch) FROM epochs");
    println!("after one poll:   {}", node.memory());
    (0..EPOCHS).for_each(|_| fixture.commit());
    // Lets compaction finish.
    std::thread::sleep(Duration::from_secs(15));

    node.repeat("nothing", |_| {});
    node.repeat("poll", |_| assert_eq!(client.row("SELECT max(epoch) FROM epochs"), EPOCHS.to_string()));
    node.repeat("poll, not cached", |run| drop(client.row(&format!("SELECT max(epoch) AS n{run} FROM epochs"))));
    node.repeat("one key", |run| look_up(&mut client, fixture.epoch, run * 9973));
    for (sql, expected) in audit::cases(&fixture) {
        let (started, cpu) = (Instant::now(), node.cpu());
        let rows = client.rows(&sql);
        let (time, cpu) = (started.elapsed(), node.cpu() - cpu);
        let words: Vec<_> = sql.split_whitespace().collect();
        let end = words[words.iter().rposition(|word| *word == "FROM").unwrap()..].join(" ");
        println!("{time:>9.1?}, {cpu:>9.1?} of CPU, {:>6} rows: {:.24} … {end:.50}", rows.len(), words.join(" "));
        audit::assert_same_rows(&sql, rows, expected);
    }
    println!("at the end: {}", node.memory());
}

fn look_up(client: &mut Client, epoch: i64, key: i64) {
    let bill = (1..=epoch).rev().find_map(|epoch| Change::of(epoch, key)).unwrap();
    assert_eq!(client.row(&format!("SELECT charge FROM bills WHERE account = {}", bill.id)), money(bill.charge));
}

/// A ledger process, by its id.
struct Node(String);

impl Node {
    /// Runs `query` ten times a second, so that the processor's caches are as cold as they are in use.
    fn repeat(&self, name: &str, mut query: impl FnMut(i64)) {
        const RUNS: u32 = 200;
        query(RUNS.into());
        let cpu = self.cpu();
        let run = |run: u32| {
            std::thread::sleep(Duration::from_millis(100));
            let started = Instant::now();
            query(run.into());
            started.elapsed()
        };
        let mut times: Vec<_> = (0..RUNS).map(run).collect();
        times.sort();
        let (median, p99, cpu) =
            (times[times.len() / 2], times[times.len() * 99 / 100], self.cpu().saturating_sub(cpu));
        println!("{name}: median {median:.1?}, p99 {p99:.1?}, {:.1?} of the node's CPU each", cpu / RUNS);
    }

    fn cpu(&self) -> Duration {
        let stat = |pid: &str| std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        let backends = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.0)).unwrap();
        // Its own time and that of its ended children, in hundredths of a second.
        let ticks = |pid| stat(pid).split(' ').skip(13).take(4).flat_map(str::parse::<u64>).sum::<u64>();
        Duration::from_millis(10 * backends.split_whitespace().chain([self.0.as_str()]).map(ticks).sum::<u64>())
    }

    fn memory(&self) -> String {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0)).unwrap();
        let lines =
            status.lines().filter(|line| ["VmHWM", "VmRSS", "RssAnon"].iter().any(|name| line.starts_with(name)));
        lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" ")
    }
}
