//! The ledger's readers during a benchmark. They share a thread, except for the one that reads every change.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::{MissedTickBehavior, interval, sleep};
use weir_clients::{Ledger, Target};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOOKUP_PATIENCE: Duration = Duration::from_secs(5);
const LOOKUP_ACCOUNTS: usize = 10_000;

/// What the readers and the benchmark tell each other.
#[derive(Default)]
pub(crate) struct Readers {
    pub stop: AtomicBool,
    /// The newest epoch that was seen.
    pub newest: AtomicU64,
}

impl Readers {
    /// Polls for the newest epoch ten times a second. Tells `note` of each that it sees, and when it first does.
    pub async fn poll(&self, target: &Target, mut note: impl FnMut(u64, Instant)) -> Result<()> {
        let mut ledger = Ledger::new(target, 0);
        let mut ticks = interval(POLL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let is_last = self.stop.load(Relaxed);
            let epoch = ledger.newest_epoch().await?;
            let before = self.newest.swap(epoch, Relaxed);
            anyhow::ensure!(epoch >= before, "a reader saw epoch {before}, and then epoch {epoch}");
            if epoch > before {
                note(epoch, Instant::now());
            }
            if is_last {
                return Ok(());
            }
        }
    }

    /// Looks up bills, `per_second` at most. Returns how long each took.
    pub async fn look_up(&self, target: &Target, per_second: u32) -> Result<Vec<Duration>> {
        let (mut ledger, mut accounts, mut times) = (Ledger::new(target, 1), Vec::new(), Vec::new());
        while per_second > 0 && accounts.is_empty() && !self.stop.load(Relaxed) {
            sleep(10 * POLL_INTERVAL).await;
            // The last digits say nothing about where a row lies, so these are spread over the whole table.
            let sql = format!("SELECT account FROM bills ORDER BY account % 1000003 LIMIT {LOOKUP_ACCOUNTS}");
            accounts = ledger.query(&sql, |row| row.get::<i64>(0)).await?;
        }
        let mut ticks = interval(Duration::from_secs(1) / per_second.clamp(1, 1_000_000));
        for account in accounts.iter().cycle().take_while(|_| !self.stop.load(Relaxed)) {
            ticks.tick().await;
            let (started, sql) = (Instant::now(), format!("SELECT * FROM bills WHERE account = {account}"));
            let rows = ledger.query_within(LOOKUP_PATIENCE, &sql, |_| Ok(())).await?;
            anyhow::ensure!(!rows.is_empty(), "the bills of account {account} have vanished");
            times.push(started.elapsed());
        }
        Ok(times)
    }

    /// Reads the changes of each new epoch. Returns how long each read took, and how many rows it had.
    pub async fn tail(&self, target: &Target) -> Result<Vec<(Duration, usize)>> {
        let (mut ledger, mut reads) = (Ledger::new(target, 2), Vec::new());
        let mut done = 0;
        while !self.stop.load(Relaxed) {
            let (newest, started) = (self.newest.load(Relaxed), Instant::now());
            if newest == done {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let sql = format!("SELECT * FROM bills_changes WHERE epoch > {done} AND epoch <= {newest}");
            let rows = ledger.query(&sql, |_| Ok(())).await?.len();
            reads.push((started.elapsed(), rows));
            done = newest;
        }
        Ok(reads)
    }
}

/// Stops the readers when dropped, so that an error in the benchmark does not leave them running.
pub(crate) struct StopOnDrop<'a>(pub &'a Readers);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop.store(true, Relaxed);
    }
}
