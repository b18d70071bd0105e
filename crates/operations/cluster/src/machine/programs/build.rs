//! What a program says of itself when it is run with `--version`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Fails if `job` cannot be run, or says that it was built from another source of Weir than this program.
pub fn check_source(job: &Path) -> Result<()> {
    let theirs = source_of(job)?;
    ensure!(
        theirs == weir::BUILD,
        "{} was built with Weir {theirs}, and this command with Weir {}. Nothing was started. Build both again from \
         the same source",
        job.display(),
        weir::BUILD
    );
    Ok(())
}

/// The [`weir::BUILD`] of `job`.
pub fn source_of(job: &Path) -> Result<String> {
    // A program that does without `weir::main` does not say.
    Ok(version_of(job)?.strip_prefix("weir-job ").unwrap_or(weir::BUILD).to_owned())
}

/// Whether `job` is a build of `weir`, and so runs billing.
pub fn is_weir(job: &Path) -> Result<bool> {
    Ok(version_of(job)?.starts_with("weir "))
}

fn version_of(job: &Path) -> Result<String> {
    let answer = Command::new(job).arg("--version").output();
    let answer =
        answer.with_context(|| format!("cannot run {}: build the job, and give its program's path", job.display()))?;
    Ok(String::from_utf8_lossy(&answer.stdout).trim().to_owned())
}
