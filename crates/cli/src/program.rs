//! What can be known of a job's program before a cluster runs it.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Fails if `job` cannot be run, or says that it was built from another source of Weir than this program.
pub fn check_build(job: &Path) -> Result<()> {
    let shown = job.display();
    let answer = Command::new(job).arg("--version").output();
    let answer = answer.with_context(|| format!("cannot run {shown}: build the job, and give its program's path"))?;
    // A program that does without `weir::main` does not say.
    let answer = String::from_utf8_lossy(&answer.stdout);
    let theirs = answer.trim().strip_prefix("weir-job ").unwrap_or(weir::BUILD);
    ensure!(
        theirs == weir::BUILD,
        "{shown} was built with Weir {theirs}, and this command with Weir {}. Nothing was started. Build both \
         again from the same source",
        weir::BUILD
    );
    Ok(())
}
