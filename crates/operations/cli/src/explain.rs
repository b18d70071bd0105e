//! `weir explain`

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use weir_views::{Plan, RelationKind};

use crate::output::say;

#[derive(clap::Args)]
pub struct Explain {
    /// The job's statements.
    #[arg(value_name = "FILE.sql")]
    file: PathBuf,
}

impl Explain {
    pub fn run(self) -> Result<()> {
        let (text, file) = (weir_runtime::text::read(&self.file)?, self.file.display());
        let plan = Plan::new(&text).map_err(|error| anyhow!("{file}: {error}"))?;
        ensure!(
            plan.relations.iter().any(|it| it.kind == RelationKind::MaterializedView),
            "{file} has no CREATE MATERIALIZED VIEW, so the job would have no result. Add one"
        );
        crate::program::check_statements(&self.file, &Default::default(), false)?;
        Ok(say!("{}", plan.explain().trim_end())?)
    }
}
