//! `weir explain`

use std::path::PathBuf;

use anyhow::Result;
use weir_views::Plan;

use crate::output::say;

#[derive(clap::Args)]
pub struct Explain {
    /// The job's statements.
    #[arg(value_name = "FILE.sql")]
    file: PathBuf,
}

impl Explain {
    pub fn run(self) -> Result<()> {
        crate::program::check_statements(&self.file, &Default::default(), false)?;
        let plan = Plan::new(&weir_runtime::text::read(&self.file)?)?;
        Ok(say!("{}", plan.explain().trim_end())?)
    }
}
