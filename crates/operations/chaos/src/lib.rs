//! `weir chaos`: real processes under load, a seeded schedule of faults, and a verdict for each promise.
//!
//! Clients write all that they send and see into a [`History`], while a nemesis follows the schedule. Then the
//! cluster's final state is added, and [`judge`] decides from the history alone.
//!
//! It needs no privileges, and touches only its own folder and the processes that it started. A seed fixes the faults
//! and the records, but not the operating system's timing: for runs that replay exactly, there is the simulator.

mod aftermath;
mod clients;
pub mod history;
mod judge;
mod nemesis;
mod schedule;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use weir_clients::Target;
use weir_cluster::{Config, Layout, LocalCluster, Settings};

use clients::Clients;
pub use history::History;
use history::{Event, Recorder};
pub use judge::{Finding, Promise, Verdict, judge};
use nemesis::Nemesis;
pub use schedule::Kind;
use schedule::Step;

/// The promised time within which commits resume.
const RESUME_LIMIT: Duration = Duration::from_secs(60);
/// Longer than that, so that the judge finds a stall before the run gives up on it.
const PATIENCE: Duration = Duration::from_secs(75);
const HISTORY_FILE: &str = "history.jsonl";

/// What to run.
#[derive(Args, Clone, Debug)]
pub struct Options {
    /// How many faults to cause, at least
    #[arg(long, default_value_t = 20)]
    faults: usize,
    /// Chooses the faults and the records [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Only faults of these kinds [default: all]
    #[arg(long, value_delimiter = ',', value_name = "KIND,...")]
    only: Vec<Kind>,
    /// The longest that a narrow or lossy link, a narrow disk or a slow processor is drawn to last
    #[arg(long, default_value = "40s", value_parser = humantime::parse_duration)]
    longest_limp: Duration,
    /// How many meters. Each reports every 10 s
    #[arg(long, default_value_t = 20_000)]
    meters: u64,
    /// How many machines. With fewer than five, Weir does not promise to ride out the loss of one
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(5..=64))]
    machines: u16,
    /// How many workers in all
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(2..))]
    workers: u16,
    /// The time between checkpoints
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Run this program in place of the billing job, and also check the topic that it writes. It must do what
    /// jobs/billing/examples/billing-announced.rs does
    #[arg(long, value_name = "PATH")]
    job: Option<PathBuf>,
    /// Keep snapshots and settled log in a bucket: a TOML file with a section `s3`
    #[arg(long, value_name = "FILE")]
    connections: Option<PathBuf>,
    /// A new folder for the cluster, its logs and the history [default: a temporary one, kept only after a failure]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Run nothing, and judge this history of an earlier run
    #[arg(long, value_name = "FILE", exclusive = true)]
    judge: Option<PathBuf>,
}

/// Does what `options` ask, and prints the story and the verdict. A broken promise is an error.
///
/// `weir` is the path of that program.
pub fn run(weir: &Path, options: &Options) -> Result<()> {
    if let Some(file) = &options.judge {
        return pronounce(file);
    }
    let dir = match &options.dir {
        Some(dir) => dir.clone(),
        None => tempfile::Builder::new().prefix("weir-chaos-").tempdir()?.keep(),
    };
    record(weir, options, &dir)
        .and_then(|()| pronounce(&dir.join(HISTORY_FILE)))
        .with_context(|| format!("the run failed; its history and logs are in {}", dir.display()))?;
    if options.dir.is_none() {
        std::fs::remove_dir_all(&dir)?;
    }
    Ok(())
}

fn pronounce(file: &Path) -> Result<()> {
    let verdict = judge(&History::load(file)?);
    println!("\n{verdict}");
    ensure!(verdict.broken().is_empty(), "not every promise was kept");
    Ok(())
}

fn record(weir: &Path, options: &Options, dir: &Path) -> Result<()> {
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut settings = Settings {
        interval: options.interval,
        partitions: options.machines.max(options.workers).into(),
        job: options.job.as_ref().map(std::path::absolute).transpose()?,
        // The check at the end reads every epoch's changes.
        kept_changes: Settings::default().retention,
        ..Settings::default()
    };
    if options.only.is_empty() || options.only.contains(&Kind::SettlingLog) {
        settings.recode_interval = Duration::from_secs(1);
    }
    let connections = options.connections.as_deref().map(Config::load_connections).transpose()?.unwrap_or_default();
    ensure!(connections.kafka.is_none() && connections.postgres.is_none(), "--connections may have only `s3`");
    let layout =
        Layout { machines: options.machines, workers: options.workers, settings, connections, ..Layout::default() };
    let cluster = LocalCluster::create(weir, dir, &layout)?.stopping_on_drop()?;
    let access = cluster.config().operator_credentials()?.into();
    let target = Target { kafka: cluster.kafka(), ledger: cluster.ledger(), patience: PATIENCE, access };
    let recorder = Recorder::create(&dir.join(HISTORY_FILE))?;
    println!("Seed {seed}: {} machines and {} workers in {}.", options.machines, options.workers, dir.display());

    let mut nemesis = Nemesis::start(&cluster, &target, &recorder)?;
    let mut clients = Clients::start(&target, &recorder, options.meters, seed);
    if options.job.is_some() {
        clients.listen(&target, &recorder);
    }
    let mut rounds = schedule::draw(seed, options.machines.into(), &options.only, options.longest_limp);
    let mut outcome = nemesis.await_commits(&clients);
    while outcome.is_ok() && nemesis.faults() < options.faults {
        outcome = nemesis.play(&rounds.next().expect("a schedule has no end"), &clients);
    }
    if let Err(error) = &outcome {
        println!("{error:#}\n\n{}", cluster.status());
        // Whether anything was lost is still worth knowing.
        nemesis.play(&[Step::CureAll], &clients)?;
    }
    let outcome = outcome.and(clients.finish(&target, &recorder)).and(aftermath::examine(&cluster, &target, &recorder));
    cluster.down()?;
    recorder.add(Event::Panics(aftermath::panics(cluster.dir())?));
    recorder.add(Event::Ended { at: recorder.now(), error: outcome.err().map(|error| format!("{error:#}")) });
    recorder.finish()
}
