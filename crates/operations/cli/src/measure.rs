//! The command that measures a running cluster.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::Args;
use weir_bench::MeasureOptions;
use weir_cluster::{Config, LocalCluster};

use crate::output::say;

#[derive(Args)]
pub struct Measure {
    /// The folder of a cluster on this computer
    #[arg(long, conflicts_with = "config", required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long)]
    config: Option<PathBuf>,
    #[command(flatten)]
    options: MeasureOptions,
}

impl Measure {
    pub fn run(self) -> Result<()> {
        let config = match self.dir {
            Some(dir) => LocalCluster::open(std::env::current_exe()?, &dir)?.config().clone(),
            None => {
                Config::load_for_command(&self.config.expect("one of the two is required"))?.as_the_cluster_has_it()?
            }
        };
        let measurement = weir_bench::measure(&config, &self.options)?;
        say!("{}", serde_json::to_string_pretty(&measurement)?)?;
        measurement.failure.map_or(Ok(()), |failure| Err(anyhow!(failure)))
    }
}
