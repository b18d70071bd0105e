//! `weir idle`.

use std::collections::BTreeSet;

use anyhow::Result;
use clap::Args;
use weir_cluster::idle;
use weir_console::JobTarget;

use crate::output::say;

#[derive(Args)]
pub struct Idle {
    #[command(flatten)]
    target: JobTarget,
    /// The source, which is named like its topic
    source: String,
    /// Its partitions [default: all that are unused, or have stood still for a minute]
    partitions: Vec<u32>,
}

impl Idle {
    pub fn run(self) -> Result<()> {
        let request = idle::Idle { source: self.source, partitions: self.partitions.into_iter().collect() };
        let marked: BTreeSet<u32> = self.target.client()?.post(idle::PATH, &request)?;
        let numbers = Vec::from_iter(marked.iter().map(u32::to_string)).join(" ");
        Ok(say!("These partitions of `{}` are idle until they move again: {numbers}", request.source)?)
    }
}
