//! The commands that describe, start, show and stop clusters.

mod machines;
mod options;
mod up;

use std::env::current_exe;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use weir_cluster::{Config, LocalCluster};

pub use self::machines::{Configure, Format, Machine, Reincarnate, TakeOver};
pub use self::up::{Up, tell_addresses};
use crate::output::say;

#[derive(Args)]
pub struct Status {
    /// The folder of a cluster on this computer
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long, conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// Print JSON, not a table
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let status = match self.dir {
            Some(dir) => LocalCluster::open(current_exe()?, &dir)?.status(),
            None => {
                weir_cluster::Status::of(&Config::load_for_command(&self.config.context("give --dir or --config")?)?)
            }
        };
        let report = if self.json { serde_json::to_string(&status)? } else { status.to_string() };
        Ok(say!("{report}")?)
    }
}

#[derive(Args)]
pub struct Down {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
}

impl Down {
    pub fn run(self) -> Result<()> {
        let cluster = LocalCluster::open_any(current_exe()?, &self.dir)?;
        cluster.down()?;
        if let Some(elsewhere) = cluster.runs_elsewhere() {
            let here = self.dir.display();
            return Ok(say!(
                "Nothing runs in {here}. But the same cluster still runs from another folder: {elsewhere}."
            )?);
        }
        say!("The cluster is down. `weir up --dir {}` starts it again.", self.dir.display())?;
        Ok(())
    }
}
