//! One query on a cluster of its own: fill the log while the job stands still, let it catch up, and check its table.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use weir_clients::{Ledger, Row, Target, block_on};
use weir_cluster::{Layout, LocalCluster, Process, Role, Settings, UsageMeter};
use weir_nexmark::Query;

use crate::recording;

const PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(100);
/// Timers may fire for a while after the last event is committed.
const MOST_EPOCHS_AFTER_INPUT: u64 = 20;

#[derive(clap::Args)]
pub struct Options {
    folder: PathBuf,
    query: Query,
    #[arg(long, default_value_t = 4)]
    workers: u16,
    /// The time between checkpoints.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
}

/// What a run cost, from the job's restart until the last row was visible.
#[derive(Serialize)]
pub struct Report {
    query: &'static str,
    rows: usize,
    seconds: f64,
    checkpoints: u64,
    cpu_seconds: BTreeMap<Role, f64>,
}

pub fn run(options: &Options) -> Result<Report> {
    let expected = options.folder.join(format!("{}.rows", options.query.name));
    let expected = std::fs::read_to_string(&expected).with_context(|| format!("cannot read {}", expected.display()))?;
    let mut expected: Vec<&str> = expected.lines().collect();
    ensure!(!expected.is_empty(), "the oracle has no rows: record more events");
    expected.sort_unstable();

    let cluster = start(options)?;
    let outcome = catch_up(&cluster, options, &expected);
    outcome.inspect_err(|_| eprint!("{}", cluster.log_tails(5)))
}

fn start(options: &Options) -> Result<LocalCluster> {
    let this = std::env::current_exe()?;
    let (weir, job) = (this.with_file_name("weir"), this.with_file_name("weir-nexmark"));
    ensure!(weir.exists(), "{} is missing: build it with `cargo build --release`", weir.display());
    let partitions = recording::partitions(&options.folder);
    let settings = Settings { job: Some(job), interval: options.interval, partitions, ..Settings::default() };
    let cluster = LocalCluster::create_temporary(
        weir,
        &Layout { machines: 3, workers: options.workers, settings, ..Layout::default() },
    )?;
    cluster.machines().try_for_each(|machine| cluster.start_with(machine, &[("NEXMARK_QUERY", options.query.name)]))?;
    cluster.wait_until("running the job", PATIENCE, |status| status.epoch > Some(0))?;
    Ok(cluster)
}

fn catch_up(cluster: &LocalCluster, options: &Options, expected: &[&str]) -> Result<Report> {
    let mut job = cluster.processes();
    job.retain(|process| matches!(process.role, Role::Coordinator | Role::Worker));
    job.iter().for_each(Process::pause);
    let records = recording::send(&options.folder, &cluster.kafka())?;

    let (table, mut meter) = (options.query.name, UsageMeter::default());
    let target =
        Target { kafka: cluster.kafka(), ledger: cluster.ledger(), patience: PATIENCE, access: Default::default() };
    block_on(async |host| {
        let mut ledger = Ledger::new(&target, 0);
        let first_epoch = ledger.newest_epoch().await?;
        let (before, began) = (meter.sample(cluster), Instant::now());
        job.iter().for_each(Process::kill);

        let (mut epoch, mut epochs_after_input) = (first_epoch, 0);
        loop {
            while ledger.newest_epoch().await? == epoch {
                ensure!(began.elapsed() < PATIENCE, "the job has not caught up:\n{}", cluster.status());
                host.sleep(POLL).await;
            }
            epoch = ledger.newest_epoch().await?;
            let covered = format!("SELECT sum(next_offset) FROM epoch_offsets WHERE epoch = {epoch}");
            if number(&mut ledger, &covered).await? < records {
                continue;
            }
            let (used, seconds) = (meter.sample(cluster), began.elapsed().as_secs_f64());
            // Rows of later epochs do not count, since the sample lacks what they cost.
            let rows = number(&mut ledger, &format!("SELECT count(*) FROM {table} WHERE epoch <= {epoch}")).await?;
            if rows == expected.len() as u64 && read_rows(&mut ledger, table, epoch).await? == expected {
                ensure!(number(&mut ledger, "SELECT count(*) FROM rejected").await? == 0, "events were rejected");
                let since = |role| (role, (100.0 * used[&role].since(before[&role]).cpu_seconds).round() / 100.0);
                let (cpu_seconds, checkpoints) = (before.keys().copied().map(since).collect(), epoch - first_epoch);
                return Ok(Report { query: table, rows: expected.len(), seconds, checkpoints, cpu_seconds });
            }
            epochs_after_input += 1;
            let wanted = expected.len();
            ensure!(epochs_after_input < MOST_EPOCHS_AFTER_INPUT, "the {rows} rows are not the oracle's {wanted}");
        }
    })
}

async fn number(ledger: &mut Ledger, sql: &str) -> Result<u64> {
    Ok(ledger.query(sql, |row| row.get(0)).await?[0])
}

/// The table's rows up to `epoch` in order, each as the oracle writes it.
async fn read_rows(ledger: &mut Ledger, table: &str, epoch: u64) -> Result<Vec<String>> {
    let sql = format!("SELECT column_name FROM information_schema.columns WHERE table_name = '{table}'");
    let sql = format!("{sql} AND column_name <> 'epoch' ORDER BY ordinal_position");
    let columns: Vec<String> = ledger.query(&sql, |row| row.get(0)).await?;
    let show = |row: &Row| Ok((0..columns.len()).map(|it| row.get(it)).collect::<Result<Vec<String>>>()?.join(" "));
    let sql = format!("SELECT {} FROM {table} WHERE epoch <= {epoch}", columns.join(", "));
    let mut rows = ledger.query(&sql, show).await?;
    rows.sort_unstable();
    Ok(rows)
}
