//! The options that `weir up` and `weir configure` share.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use weir::Connections;
use weir_cluster::machine::sql;
use weir_cluster::{Config, Settings, Spread};

/// What a new cluster may choose.
#[derive(Args)]
pub struct Options {
    /// How many workers in all. With 0 there is no job, only the log and the ledger [default: one a machine]
    #[arg(long)]
    pub workers: Option<u16>,
    /// Deal the machines to this many zones in turn. Five let any one zone fail [default: each is its own zone]
    #[arg(long, value_name = "N")]
    pub zones: Option<NonZero<usize>>,
    /// How many machines run a broker [default: all, up to 10, and then a quarter, up to 30]
    #[arg(long, value_name = "N")]
    pub brokers: Option<NonZero<usize>>,
    /// How many machines run a ledger node [default: all, up to 10]
    #[arg(long, value_name = "N")]
    pub ledgers: Option<NonZero<usize>>,
    // Off by default: `Spread::spares_voters` says why, and when to turn it on (`journal/real-machines.md`).
    /// Keep workers off the five machines that run the voters and coordinators
    #[arg(long)]
    pub no_workers_on_voters: bool,
    /// How many partitions each topic has [default: 16]
    #[arg(long)]
    partitions: Option<u32>,
    /// The time between checkpoints [default: 10s]
    #[arg(long, value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    /// The job to run, as a .sql file or a program, in place of the billing job
    #[arg(long, value_name = "PATH")]
    pub job: Option<PathBuf>,
    /// How long the log keeps records [default: 7days]
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// How long the ledger's _changes tables keep what an epoch wrote [default: 2h]
    #[arg(long, value_parser = humantime::parse_duration)]
    kept_changes: Option<Duration>,
    /// How much memory each worker may use for state [default: 1024]
    #[arg(long)]
    worker_memory_mib: Option<u64>,
    // Off by default: `Settings::awaits_import` says why, and when to turn it on (`journal/import.md`).
    /// Do not start the job until `weir import` has given it its first state
    #[arg(long)]
    pub awaits_import: bool,
    /// Use your own Kafka, PostgreSQL or S3: a TOML file with a section `kafka`, `postgres` or `s3` for each
    #[arg(long, value_name = "FILE")]
    connections: Option<PathBuf>,
}

impl Options {
    /// Fails if the job is written in SQL, and cannot run.
    pub fn check_statements(&self) -> Result<()> {
        let Some(job) = self.job.as_ref().filter(|job| sql::is_sql(job)) else { return Ok(()) };
        crate::program::check_statements(job, &self.connections()?.unwrap_or_default(), self.awaits_import)
    }

    pub fn spread(&self) -> Spread {
        Spread {
            zones: self.zones,
            brokers: self.brokers,
            ledgers: self.ledgers,
            spares_voters: self.no_workers_on_voters,
        }
    }

    pub fn connections(&self) -> Result<Option<Connections>> {
        self.connections.as_deref().map(Config::load_connections).transpose()
    }

    /// Takes from `base` what was not chosen.
    pub fn settings(&self, base: Settings) -> Result<Settings> {
        Ok(Settings {
            job: self.job.as_ref().map(std::path::absolute).transpose()?.or(base.job),
            interval: self.interval.unwrap_or(base.interval),
            partitions: self.partitions.unwrap_or(base.partitions),
            retention: self.retention.unwrap_or(base.retention),
            kept_changes: self.kept_changes.unwrap_or(base.kept_changes),
            worker_memory_mib: self.worker_memory_mib.unwrap_or(base.worker_memory_mib),
            awaits_import: self.awaits_import || base.awaits_import,
            ..base
        })
    }
}

pub fn zones_of(config: &Config) -> usize {
    config.machines.iter().map(|machine| machine.zone()).collect::<BTreeSet<_>>().len()
}
