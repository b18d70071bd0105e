//! What can be known of a job's program without the cluster running it.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use weir_catalog::job::Program;
use weir_cluster::Config;
use weir_cluster::machine::digest_of;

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

/// What to tell somebody who has rebuilt the job's `program`, and may think that the cluster runs the new build.
pub fn undeployed(Program { path, digest, .. }: &Program) -> Option<String> {
    (digest_of(Path::new(path)).ok()? != *digest).then(|| {
        format!("The job runs an earlier build than is now at {path}. To deploy that, run `weir upgrade --job {path}`.")
    })
}

/// The file of the job's program on this computer, unless the job is the built-in one. It must be the one that runs.
pub fn deployed(config: &Config) -> Result<Option<PathBuf>> {
    let Some(first) = &config.settings.job else { return Ok(None) };
    let Some(program) = weir_cluster::Status::of(config).program else { return Ok(Some(first.clone())) };
    match undeployed(&program) {
        Some(advice) => bail!("nothing was done. {advice}"),
        None => Ok(Some(program.path.into())),
    }
}
