//! What a program says of itself when it is run with `--version`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use weir_runtime::version::Versions;

/// Fails if `job` cannot be run, or says that it was built with a release of Weir that cannot talk to this one.
pub fn check_versions(job: &Path) -> Result<()> {
    let said = version_of(job)?;
    // A program that does without `weir::main` does not say.
    if !said.starts_with("weir-job ") && !said.starts_with("weir ") {
        return Ok(());
    }
    weir::program::check_fit(versions_in(&said), Versions::own())
        .with_context(|| format!("cannot use {}", job.display()))
}

/// Whether `job` says that its build [is obsolete](Versions::is_obsolete). Fails if it cannot be run.
pub(crate) fn is_obsolete(job: &Path) -> Result<bool> {
    Ok(versions_in(&version_of(job)?).is_some_and(Versions::is_obsolete))
}

fn versions_in(said: &str) -> Option<Versions> {
    said.split(['(', ')']).nth(1)?.parse().ok()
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
