//! Measures what five voters cost together, idle and under the load of a billing run.
//!
//! `cargo run --release -p weir-meta --example commands`. The voters are threads, with their folders under `TMPDIR`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Duration;

use weir_catalog::counter::Count;
use weir_catalog::log::{CommitOffsets, Committed, Origin, PartitionId};
use weir_catalog::sessions::Role;
use weir_meta::Urgency::{AtOnce, CanWait};
use weir_meta::{Identity, Meta};
use weir_runtime::{Host, real};

const PHASE: Duration = Duration::from_secs(10);
/// A store, a broker, a ledger node and a coordinator on each of five machines.
const SERVERS: u32 = 20;

/// Commands a second, their urgency, and reads a second.
const LOADS: [(u32, weir_meta::Urgency, u32); 5] =
    [(0, AtOnce, 0), (60, AtOnce, 10), (60, CanWait, 10), (60, CanWait, 50), (600, CanWait, 50)];

fn main() {
    let voters = common::RealVoters::start(5);
    real::run(&std::env::temp_dir(), async |host| {
        let mut sessions = Vec::new();
        for index in 0..SERVERS {
            sessions.push(Meta::join(&host, Identity { role: Role::Store, index, ..voters.tool() }).await);
        }
        println!("commands/s  reads/s  cores  command p50  command p99  urgency");
        for (commands, urgency, reads) in LOADS {
            let (cpu_before, started) = (voters_cpu(), host.now());
            let writing =
                pace(&host, commands, async || _ = sessions[0].execute_with(urgency, flush_sized_command()).await);
            let reading = pace(&host, reads, async || _ = sessions[1].query(Count).await);
            let (waits, _, ()) = futures::join!(writing, reading, host.sleep(PHASE));
            let seconds = (host.now() - started).as_secs_f64();
            let percentile = |share: usize| waits.get(waits.len() * share / 100).copied().unwrap_or_default();
            let (rate, cores) = (waits.len() as f64 / seconds, (voters_cpu() - cpu_before) / seconds);
            println!(
                "{rate:10.0} {reads:8} {cores:6.3} {:>12.1?} {:>12.1?}  {urgency:?}",
                percentile(50),
                percentile(99)
            );
        }
    });
}

/// Begins `per_second` calls a second for one phase, and returns how long each took, shortest first.
async fn pace(host: &Host, per_second: u32, call: impl AsyncFn()) -> Vec<Duration> {
    let (started, count, call) = (host.now(), per_second * PHASE.as_secs() as u32, &call);
    let calls = (0..count).map(|number| async move {
        let due = started + PHASE * number / count;
        host.sleep_until(due).await;
        call().await;
        host.now() - due
    });
    let mut waits = futures::future::join_all(calls).await;
    waits.sort_unstable();
    waits
}

/// About 3 KB, with an item for each of 128 partitions.
fn flush_sized_command() -> CommitOffsets {
    let note = |partition| "x".repeat(if partition == 0 { 2000 } else { 0 });
    let offset = |partition| (PartitionId(partition), Committed { offset: 1 << 30, note: note(partition) });
    CommitOffsets { origin: Origin::default(), group: "cost".into(), offsets: (0..128).map(offset).collect() }
}

/// The seconds used by every thread but this one, which plays the clients.
fn voters_cpu() -> f64 {
    let seconds = |path| {
        let stat = std::fs::read_to_string(path).expect("this measurement needs Linux");
        let hundredths = stat.split(' ').skip(13).take(2).map(|field| field.parse::<f64>().expect("a CPU time"));
        hundredths.sum::<f64>() / 100.0
    };
    seconds("/proc/self/stat") - seconds("/proc/thread-self/stat")
}
