//! The options that choose a load.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;
use weir_clients::load::{Plan, Town, Workload};
use weir_oracle::Part;

/// Where the simulated time of every workload starts: a minute before an interval and a month end.
pub(crate) const WORKLOAD_START: u32 = 1_796_083_140;

// What is sent, and how much of it is measured.
#[derive(Args, Clone, Debug, Serialize)]
pub(crate) struct Traffic {
    /// What to send. See checks/workloads/README.md; `town` is the simulator of `weir load`
    #[arg(long, default_value = "kelvane")]
    pub workload: Shape,
    /// How many meters. Each reports every 10 s
    #[arg(long, default_value_t = 4_000_000, value_parser = value_parser!(u32).range(1..))]
    pub meters: u32,
    /// For how long they report
    #[arg(long, default_value_t = 150, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// How many of those seconds are not measured [default: a fifth, and at most 30]
    #[arg(long)]
    pub warmup: Option<u32>,
    /// The workload's seed. For a result to publish, take one that you have not tuned on
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many producers. If they can be spread evenly over the zones, they name them [default: 2, or 8 for a backlog]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    pub producers: Option<u16>,
    /// Delay each record by up to 2 s, so that meters do not report in one order. Quote bytes only with this
    #[arg(long)]
    pub jitter: bool,
    /// Make each round of readings a new quarter of an hour, as with real meters. For at most 300 seconds
    #[arg(long)]
    pub quarter_hourly: bool,
    /// The program that prints the workloads [default: checks/workloads/run, here or in Weir's source]
    #[arg(long, value_name = "PATH")]
    #[serde(skip)]
    pub workloads: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Shape {
    Kelvane,
    Skew,
    Backfill,
    Town,
}

impl Traffic {
    pub fn check(&self) -> Result<()> {
        ensure!(self.warmup() < self.duration(), "--warmup leaves nothing to measure: make it less than --seconds");
        ensure!(!self.quarter_hourly || self.seconds <= 300, "--quarter-hourly lasts for at most 300 --seconds");
        let is_varied = self.jitter || self.quarter_hourly;
        ensure!(!is_varied || !matches!(self.workload, Shape::Town), "`town` takes no --jitter or --quarter-hourly");
        Ok(())
    }

    pub fn duration(&self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }

    pub fn warmup(&self) -> Duration {
        Duration::from_secs(self.warmup.unwrap_or((self.seconds / 5).min(30)).into())
    }

    /// A backlog is sent flat out.
    pub fn plan(&self, part: Part, is_backlog: bool) -> Result<Plan> {
        let (producers, speed) = (usize::from(self.producers(is_backlog)), if is_backlog { 0.0 } else { 1.0 });
        Ok(Plan { workload: self.workload()?, part, producers, speed, zones: Vec::new() })
    }

    pub fn producers(&self, is_backlog: bool) -> u16 {
        self.producers.unwrap_or(if is_backlog { 8 } else { 2 })
    }

    fn workload(&self) -> Result<Workload> {
        let Traffic { meters, seconds, seed, .. } = *self;
        let name = match self.workload {
            Shape::Kelvane => "kelvane",
            Shape::Skew => "skew",
            Shape::Backfill => "backfill",
            Shape::Town => {
                let town = Town { meters: meters.into(), seconds: seconds.into(), seed, start: WORKLOAD_START.into() };
                return Ok(Workload::Town(town));
            }
        };
        let here = Some(PathBuf::from("checks/workloads/run")).filter(|path| path.exists());
        let in_source = || Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../checks/workloads/run");
        let program = std::path::absolute(self.workloads.clone().or(here).unwrap_or_else(in_source))?;
        ensure!(
            program.exists(),
            "cannot find checks/workloads/run: give its path with --workloads, or use --workload town"
        );
        let quoted = |path: &Path| format!("'{}' ", path.to_string_lossy().replace('\'', r"'\''"));
        let beside = |is_wanted: bool, name| is_wanted.then(|| quoted(&program.with_file_name(name)));
        let jitter = beside(self.jitter, "jitter").unwrap_or_default();
        let program = beside(self.quarter_hourly, "quarter-hourly").unwrap_or_else(|| quoted(&program));
        Ok(Workload::Program(format!("{jitter}{program}{name} --meters {meters} --seconds {seconds} --seed {seed}")))
    }
}
