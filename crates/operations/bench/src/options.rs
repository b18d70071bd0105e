//! What `weir bench` can vary. Later versions are measured against earlier ones, so options and defaults never change.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::ArgPredicate;
use clap::{Args, value_parser};
use serde::de::value::{self, StrDeserializer};
use serde::{Deserialize, Serialize};
use weir_clients::load::Plan;
use weir_cluster::{Config, Layout, LedgerFiles, Settings};
use weir_engine::Connections;
use weir_oracle::{History, Part};

use crate::fault::Fault;
use crate::traffic::{Shape, Traffic, WORKLOAD_START};

/// The options of a benchmark. The defaults are the standard run.
#[derive(Args, Clone, Debug, Serialize)]
pub struct Options {
    #[command(flatten)]
    #[serde(flatten)]
    pub(crate) traffic: Traffic,
    /// Start from this many days of made-up history. On disk, three copies take 5 kB for each meter and day
    #[arg(long, value_name = "DAYS", default_value_t = 0)]
    pub(crate) history_days: u32,

    /// How many machines to simulate
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    pub(crate) machines: u16,
    /// How many workers in all. With 0 only the log is measured
    #[arg(long, default_value_t = 5)]
    pub(crate) workers: u16,
    /// How many partitions each topic has
    #[arg(long, default_value_t = 16)]
    pub(crate) partitions: u32,
    /// The time between checkpoints
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    #[arg(default_value_if("connections", ArgPredicate::IsPresent, "1s"))]
    #[serde(with = "humantime_serde")]
    pub(crate) interval: Duration,
    /// How much memory each worker may use for state
    #[arg(long, default_value_t = 1024)]
    pub(crate) worker_memory_mib: u64,
    // Off by default, as in `weir up`, so that runs compare with earlier ones. Turn it on to measure what security
    // costs, which was about 11% more CPU (`journal/transport.md`).
    /// Secure the cluster: TLS on every connection, and clients that log in with a password
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) secure: bool,
    /// Make the priced run, with the bucket in this file's `[s3]`. It has jitter, and by default a checkpoint every
    /// second and a producer in each zone
    #[arg(long, value_name = "FILE")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) connections: Option<PathBuf>,
    /// Which of the ledger's files go to that bucket: all, merged, or `stores` for none
    #[arg(long, value_name = "WHICH", default_value = "all", requires = "connections")]
    #[arg(value_parser = |name: &str| LedgerFiles::deserialize(StrDeserializer::<value::Error>::new(name)))]
    pub(crate) ledger_files: LedgerFiles,

    /// Put the whole workload into the log while the job is stopped, and measure how fast it catches up
    #[arg(long, conflicts_with_all = ["warmup", "fault"])]
    pub(crate) backlog: bool,
    /// Look up this many accounts' bills a second meanwhile
    #[arg(long, value_name = "PER_SECOND", default_value_t = 0)]
    pub(crate) lookups: u32,
    /// Read all of each new epoch's bills_changes meanwhile
    #[arg(long)]
    pub(crate) tail: bool,

    /// What befalls one machine during the run
    #[arg(long)]
    pub(crate) fault: Option<Fault>,
    /// Which: a name like m3, `leader` for that of the voters' leader, `broker` for a leading broker's, or `coordinator`
    #[arg(long, value_name = "MACHINE", default_value = "coordinator", requires = "fault")]
    pub(crate) fault_machine: String,
    /// When, counted from the start of the load [default: halfway]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, requires = "fault")]
    #[serde(with = "humantime_serde")]
    pub(crate) fault_at: Option<Duration>,
    /// After how long the machine returns [default: never]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, requires = "fault")]
    #[serde(with = "humantime_serde")]
    pub(crate) fault_for: Option<Duration>,

    /// Check the bills in this many parts, one after another. The whole takes 1 GB of memory for each million meters
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    #[serde(skip)]
    pub(crate) verify_parts: u32,
    /// Keep the cluster's data and logs in this new folder
    #[arg(long)]
    #[serde(skip)]
    pub(crate) dir: Option<PathBuf>,
}

impl Options {
    /// These, with what `--connections` implies. Each machine is a zone.
    pub(crate) fn completed(&self) -> Options {
        let mut options = self.clone();
        if self.is_priced() {
            let traffic = &mut options.traffic;
            traffic.jitter |= !matches!(traffic.workload, Shape::Town);
            traffic.producers.get_or_insert(traffic.producers(self.backlog).next_multiple_of(self.machines));
        }
        options
    }

    pub(crate) fn check(&self) -> Result<()> {
        self.traffic.check()?;
        ensure!(
            self.fault_time() < self.traffic.duration(),
            "--fault-at is after the load: make it less than --seconds"
        );
        let needs_job = self.backlog || self.tail || self.lookups > 0 || self.history_days > 0;
        ensure!(
            self.has_job() || !needs_job,
            "--backlog, --history-days, --lookups and --tail need a job: give some --workers"
        );
        let is_machine = (1..=self.machines).any(|number| self.fault_machine == format!("m{number}"));
        let is_role = matches!(&*self.fault_machine, "leader" | "broker")
            || self.fault_machine == "coordinator" && self.has_job();
        ensure!(
            self.fault.is_none() || is_machine || is_role,
            "--fault-machine must be m1 to m{}, `leader`, `broker`, or with a job `coordinator`",
            self.machines
        );
        ensure!(
            !self.is_priced() || self.traffic.producers(self.backlog).is_multiple_of(self.machines),
            "--connections spreads the producers evenly over the zones: make --producers a multiple of {}",
            self.machines
        );
        Ok(())
    }

    /// It ends where the workload's first interval starts.
    pub(crate) fn history(&self) -> Option<History> {
        (self.history_days > 0).then_some(History {
            seed: self.traffic.seed,
            end: WORKLOAD_START / 900 * 900,
            days: self.history_days,
        })
    }

    pub(crate) fn has_job(&self) -> bool {
        self.workers > 0
    }

    pub(crate) fn is_priced(&self) -> bool {
        self.connections.is_some()
    }

    /// How many the stores keep of everything.
    pub(crate) fn copies(&self) -> f64 {
        self.machines.min(3).into()
    }

    pub(crate) fn fault_time(&self) -> Duration {
        self.fault_at.unwrap_or(self.traffic.duration() / 2)
    }

    pub(crate) fn layout(&self) -> Result<Layout> {
        let Options { machines, workers, partitions, interval, worker_memory_mib, ledger_files, .. } = *self;
        Ok(Layout {
            connections: self.bucket()?,
            is_secure: self.secure,
            machines,
            workers,
            settings: Settings {
                partitions,
                interval,
                worker_memory_mib,
                ledger_files,
                awaits_import: self.history().is_some(),
                ..Settings::default()
            },
        })
    }

    fn bucket(&self) -> Result<Connections> {
        let Some(path) = &self.connections else { return Ok(Connections::default()) };
        let (connections, path) = (Config::load_connections(path)?, path.display());
        let Connections { kafka, postgres, s3 } = &connections;
        for (section, is_there) in [("kafka", kafka.is_some()), ("postgres", postgres.is_some())] {
            ensure!(!is_there, "`weir bench` measures Weir's own log and ledger: remove `[{section}]` from {path}");
        }
        ensure!(s3.is_some(), "{path} names no bucket: add a section `[s3]`, or leave out --connections");
        Ok(connections)
    }

    pub(crate) fn plan(&self) -> Result<Plan> {
        self.traffic.plan(Part::WHOLE, self.backlog)
    }
}
