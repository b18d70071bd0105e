//! One worker's share of billing's history, for anything that can keep it.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use weir_catalog::Tokenizer;
use weir_runtime::Host;
use weir_state::Key;

/// One worker of 120.
const METERS: u64 = 33_333;
const FIRST_START: u64 = 1_790_000_100;
const INTERVAL: u64 = 900;
const EPOCHS_PER_INTERVAL: u64 = 90;
/// Stands for 10 s, and leaves time for work in the background.
pub const EPOCH: Duration = Duration::from_millis(100);

/// Which readings of an interval were seen, and their sum. Nothing can compress it.
pub type Value = [u8; 16];

/// What is being measured.
pub trait History {
    /// Loads each of `starts` for each of `meters`, which are in order of token.
    async fn import(&mut self, meters: &[u64], starts: &[u64]);
    /// Reads slots, which all exist, and writes them back changed.
    async fn patch(&mut self, slots: &[(u64, u64)]);
    /// Writes a new slot for each meter.
    async fn append(&mut self, meters: &[u64], start: u64);
    async fn checkpoint(&mut self);
    /// Starts again from the last checkpoint, on another machine.
    async fn restore(&mut self);
    async fn sizes(&mut self) -> Sizes;
}

#[derive(Clone, Copy)]
pub struct Sizes {
    pub stored: u64,
    /// Since the start, to the place where checkpoints are durable.
    pub written: u64,
    /// Since the start, from there.
    pub read: u64,
}

pub fn tokenizer() -> Tokenizer {
    Tokenizer::new(1)
}

pub fn value(meter: u64, start: u64) -> Value {
    (u128::from(meter ^ start).wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645)).to_le_bytes()
}

/// A fifth of what the entries' values alone take.
pub fn memory_bytes(days: u64) -> usize {
    (METERS * days * 96 * 16 / 5) as usize
}

pub async fn run(host: &Host, history: &mut impl History, days: u64) {
    let scatter = Tokenizer::new(2);
    let mut meters: Vec<u64> = (0..METERS).map(|number| scatter.integer(number).0 >> 1).collect();
    meters.sort_by_cached_key(|meter| meter.token(&tokenizer()));
    let mut starts: Vec<u64> = (0..days * 96).map(|number| FIRST_START + number * INTERVAL).collect();
    let entries = (meters.len() * starts.len()) as f64;
    let cpu = cpu_seconds();
    history.import(&meters, &starts).await;
    let (cpu, stored) = (cpu_seconds() - cpu, history.sizes().await.stored);
    println!("import: {:.0} ns of CPU and {:.1} B an entry", cpu * 1e9 / entries, stored as f64 / entries);

    meters.sort_unstable();
    let mut draws = (METERS..).map(|number| scatter.integer(number).0 as usize);
    let mut late = |starts: &[u64], count: u64| -> Vec<(u64, u64)> {
        let slot = |draw: usize| (meters[draw % meters.len()], starts[(draw >> 32) % starts.len()]);
        draws.by_ref().take(count as usize).map(slot).collect()
    };
    for (workload, patches) in [("kelvane", METERS / 400), ("backfill", METERS / 10)] {
        let (cpu, before, epochs) = (cpu_seconds(), history.sizes().await, 2 * EPOCHS_PER_INTERVAL);
        for epoch in 0..epochs {
            let end = host.now() + EPOCH;
            if epoch % EPOCHS_PER_INTERVAL == 0 {
                starts.push(FIRST_START + starts.len() as u64 * INTERVAL);
                history.append(&meters, starts[starts.len() - 1]).await;
            }
            history.patch(&late(&starts, patches)).await;
            history.checkpoint().await;
            host.sleep_until(end).await;
        }
        let (cpu, after) = (cpu_seconds() - cpu, history.sizes().await);
        println!(
            "{workload}: {:.2} ms of CPU and {:.0} kB written an epoch; {:.1} µs an operation; {:.1} kB read a patch",
            cpu * 1e3 / epochs as f64,
            (after.written - before.written) as f64 / 1e3 / epochs as f64,
            cpu * 1e6 / (epochs * patches + 2 * METERS) as f64,
            (after.read - before.read) as f64 / 1e3 / (epochs * patches) as f64,
        );
    }

    let (before, start) = (history.sizes().await, Instant::now());
    history.restore().await;
    history.patch(&late(&starts, METERS / 400)).await;
    let (took, after) = (start.elapsed(), history.sizes().await);
    println!("restore and one epoch's patches: {took:.1?}, {:.1} MB read", (after.read - before.read) as f64 / 1e6);
}

/// Of all threads, in user and system mode.
fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
