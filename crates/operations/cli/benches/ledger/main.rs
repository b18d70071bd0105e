//! What the ledger costs, and whether it stays flat, when every key is rewritten in every epoch.
//!
//!     cargo bench -p weir-cli --bench ledger [-- --help]
//!
//! It starts a cluster of five machines on this computer. Queries run through SQL, beside the writes, during some
//! epochs after the first tenth and again at the end. Costs are taken between the two, so that they include no query.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]

mod queries;
mod writers;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use queries::Prober;
use weir_catalog::extents::Census;
use weir_catalog::settings::{ChangeSettings, ReadSettings, Settings};
use weir_cluster::{Layout, LocalCluster, Role, Usage, UsageMeter};
use weir_ledger::{Epoch, EpochDescription, Ledger, Retention};
use weir_meta::{Identity, Meta};
use weir_runtime::{Host, Moment, real};
use weir_store::Store;
use writers::Writers;

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

#[derive(Parser)]
struct Options {
    /// Keys in the table.
    #[arg(long, default_value_t = 3_000_000)]
    keys: u64,
    /// Each epoch rewrites one key in this many.
    #[arg(long, default_value_t = 1)]
    one_in: usize,
    /// Writers, each a thread with a session and connections of its own.
    #[arg(long, default_value_t = 120)]
    writers: usize,
    /// Epochs in all.
    #[arg(long, default_value_t = 200)]
    epochs: u64,
    /// Epochs whose changes are kept.
    #[arg(long, default_value_t = 10)]
    keep: u32,
    /// How many epochs are queried, early and again late.
    #[arg(long, default_value_t = 10)]
    queried_epochs: u64,
    /// The time between those epochs.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    queried_interval: Duration,
    /// The time between the other epochs.
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let cluster = LocalCluster::temporary(env!("CARGO_BIN_EXE_weir"), &Layout { workers: 0, ..Layout::default() })?;
    let identity = Identity::tool(cluster.config().id, cluster.config().addresses(Role::Meta));
    real::run(cluster.dir(), async |host| Run::start(host, identity, &cluster, &options).await?.measure().await)
}

struct Run<'a> {
    options: &'a Options,
    cluster: &'a LocalCluster,
    host: Host,
    meta: Meta,
    ledger: Ledger,
    writers: Writers,
    epoch: u64,
    next_due: Moment,
}

/// What some epochs took.
#[derive(Default)]
struct Totals {
    rows: u64,
    writers_cpu: Duration,
    commit_times: Vec<Duration>,
    most_stored_bytes: u64,
}

impl<'a> Run<'a> {
    async fn start(host: Host, identity: Identity, cluster: &'a LocalCluster, options: &'a Options) -> Result<Self> {
        let meta = Meta::join(&host, identity.clone()).await;
        let ledger = Ledger::new(host.clone(), meta.clone(), Store::new(host.clone(), meta.clone()));
        ledger.declare(&writers::schema()).await?;
        let writers = Writers::start(options, &identity, &meta.tokenizer(), cluster.dir());
        Ok(Run { options, cluster, next_due: host.now(), host, meta, ledger, writers, epoch: 0 })
    }

    async fn measure(mut self) -> Result<()> {
        let Options { epochs, queried_epochs, one_in, interval, .. } = *self.options;
        let warm_up = (epochs / 10).max(one_in as u64);
        ensure!(queried_epochs > 0 && warm_up + 2 * queried_epochs < epochs, "run more epochs, or query fewer");
        self.write_until(warm_up, interval).await?;
        self.probe_until(warm_up + queried_epochs).await?;

        let mut meter = UsageMeter::default();
        let before = meter.sample(self.cluster);
        let totals = self.write_until(epochs - queried_epochs, interval).await?;
        let after = meter.sample(self.cluster);

        self.probe_until(epochs).await?;
        report_costs(totals, after.into_iter().map(|(role, usage)| (role, usage.since(before[&role]))).collect());
        queries::check_table(&self.cluster.ledger()[0], self.options.keys).await
    }

    async fn probe_until(&mut self, last: u64) -> Result<()> {
        let (first, prober) = (self.epoch + 1, Prober::start(self.cluster.ledger(), self.options.keys));
        let totals = self.write_until(last, self.options.queried_interval).await?;
        println!(
            "epochs {first} to {last}: at most {} MB stored, counting one copy",
            totals.most_stored_bytes / 1_000_000
        );
        for (query, times) in prober.stop()? {
            println!("  {query:<12} {}", percentiles(times));
        }
        Ok(())
    }

    async fn write_until(&mut self, last: u64, interval: Duration) -> Result<Totals> {
        let from = self.meta.query(ReadSettings).await.expect("a cluster that is up has been founded");
        let ledger = Retention { epochs: Some(self.options.keep), ..Retention::default() };
        self.meta
            .execute(ChangeSettings {
                to: Settings { ledger, ..from.clone() },
                from,
                fits: None,
                copied: None,
                copied_object: None,
                leaves_log: false,
            })
            .await?;
        let mut totals = Totals::default();
        while self.epoch < last {
            self.host.sleep_until(self.next_due).await;
            self.next_due = self.host.now() + interval;
            let (started, previous) = (Instant::now(), Epoch(self.epoch));
            self.epoch += 1;
            let mut transactions = Vec::new();
            for prepared in self.writers.prepare(previous.next()).await? {
                totals.rows += prepared.rows;
                totals.writers_cpu += prepared.cpu;
                transactions.push(prepared.id);
            }
            let epoch = EpochDescription { epoch: previous.next(), previous, transactions, offsets: Vec::new() };
            self.ledger.commit(&epoch, &epoch.transactions).await?;
            totals.commit_times.push(started.elapsed());
            totals.most_stored_bytes = totals.most_stored_bytes.max(self.meta.query(Census).await.bytes);
        }
        Ok(totals)
    }
}

fn report_costs(totals: Totals, usage: BTreeMap<Role, Usage>) {
    let per_row = |amount: f64| amount / totals.rows as f64;
    println!("{} rows in between, with at most {} MB stored", totals.rows, totals.most_stored_bytes / 1_000_000);
    println!("  from first row to visible: {}", percentiles(totals.commit_times));
    let roles = [Role::Ledger, Role::Store, Role::Meta].map(|role| (role.name(), usage[&role].cpu_seconds));
    let costs = [[("writers", totals.writers_cpu.as_secs_f64())].as_slice(), &roles].concat();
    for (name, seconds) in costs.iter().chain(&[("in all", costs.iter().map(|(_, seconds)| seconds).sum())]) {
        println!("  {name:<12} {:6.1} ns of CPU a row", per_row(seconds * 1e9));
    }
    let bytes = per_row(usage[&Role::Store].disk_written_bytes as f64);
    println!("  written      {bytes:6.1} bytes a row, over all copies and compaction");
    println!("  memory       {:6} MB in all ledger processes", usage[&Role::Ledger].memory_bytes / 1_000_000);
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1].as_secs_f64() * 1e3;
    format!("p50 {:.2} ms, p99 {:.2} ms, worst {:.2} ms, of {}", at(50), at(99), at(100), times.len())
}
