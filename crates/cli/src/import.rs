//! Starting a job from state that was built outside it.

use std::env::current_exe;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use weir_cluster::{Config, LocalCluster};
use weir_oracle::History;

use crate::clients::read_meters;

#[derive(Args)]
pub struct Import {
    /// The folder of a cluster on this computer
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long, conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// What to import. For billing it is CSV: meter,start,seen,milli_wh. See docs/import.md
    #[arg(required_unless_present = "history", conflicts_with = "history")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    origin: Origin,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let config = match self.dir {
            Some(dir) => LocalCluster::open(current_exe()?, &dir)?.config().clone(),
            None => Config::load(&self.config.context("give --dir or --config")?)?,
        };
        let input = self.origin.input(&self.files, config.settings.job.as_deref())?;
        input.context("give files, or --history and --history-meters")?.import_into(&config)
    }
}

/// What an import can take, beside files.
#[derive(Args)]
pub struct Origin {
    /// Start the billing job from the made-up history of docs/billing.md
    #[arg(long, value_name = "SEED,END,DAYS", requires = "history_meters")]
    history: Option<History>,
    /// The ids of the meters that the history covers, one a line
    #[arg(long, value_name = "FILE", requires = "history")]
    history_meters: Option<PathBuf>,
    /// How many threads import [default: one a core, and at most 8]
    #[arg(long, value_name = "N")]
    import_threads: Option<NonZero<usize>>,
}

/// An [`Origin`] that has been checked as far as it can be without a cluster.
pub struct Input {
    source: Source,
    threads: Option<NonZero<usize>>,
}

enum Source {
    Files(Vec<PathBuf>),
    MadeUp(History, Vec<i64>),
}

impl Origin {
    /// What to import, if anything, into a cluster that runs the program `job`, or else billing.
    pub fn input(&self, files: &[PathBuf], job: Option<&Path>) -> Result<Option<Input>> {
        for file in files {
            ensure!(file.is_file(), "cannot import {}: it is not a file", file.display());
        }
        let source = match self.history.zip(self.history_meters.as_ref()) {
            Some((history, meters)) => {
                ensure!(job.is_none(), "--history is for the billing job: another job imports files");
                Source::MadeUp(history, read_meters(meters)?)
            }
            None if files.is_empty() => return Ok(None),
            None => Source::Files(files.to_vec()),
        };
        Ok(Some(Input { source, threads: self.import_threads }))
    }
}

impl Input {
    pub fn import_into(&self, config: &Config) -> Result<()> {
        let began = Instant::now();
        match (&self.source, &config.settings.job) {
            (Source::MadeUp(history, meters), _) => weir_bench::import_history(config, *history, meters, self.threads)?,
            (Source::Files(files), None) => {
                let fill =
                    async |import: &weir::import::Import| weir_billing::history::import_files(import, files).await;
                weir::import::run(&config.import_launch(), self.threads, weir_billing::billing, fill)?;
            }
            (Source::Files(files), Some(job)) => {
                let mut command = Command::new(job);
                command.args(["import", "--launch", &serde_json::to_string(&config.import_launch())?]);
                command.args(self.threads.map(|threads| format!("--threads={threads}"))).arg("--").args(files);
                let status = command.status().with_context(|| format!("cannot run {}", job.display()))?;
                ensure!(status.success(), "the job's import failed ({status})");
            }
        }
        println!("Imported in {:.1} s.", began.elapsed().as_secs_f64());
        Ok(())
    }
}
