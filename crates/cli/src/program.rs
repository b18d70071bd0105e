//! What can be known of a job's program without the cluster running it.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use weir_catalog::job::Program;
use weir_cluster::machine::digest_of;
use weir_cluster::{Config, Status};

/// For a new cluster's machines to start, and to agree on the job's program.
const NAMING_PATIENCE: Duration = Duration::from_secs(120);
const NAMING_PAUSE: Duration = Duration::from_millis(300);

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

/// The file of the job's program on this computer, unless it is this very `weir`. It must be the one that the job runs.
pub fn deployed(config: &Config) -> Result<Option<PathBuf>> {
    let began = Instant::now();
    let program = loop {
        let status = Status::of(config);
        match status.program {
            Some(program) => break program,
            None if config.workers() == 0 => return Ok(config.settings.job.clone()),
            None => ensure!(began.elapsed() < NAMING_PATIENCE, "nothing was done. {}", status.problems.join(" ")),
        }
        std::thread::sleep(NAMING_PAUSE);
    };
    let is_it = |path: &Path| digest_of(path).is_ok_and(|digest| digest == program.digest);
    if is_it("/proc/self/exe".as_ref()) {
        return Ok(None);
    }
    let Program { path, digest, .. } = &program;
    let advice =
        || undeployed(&program).unwrap_or(format!("Put the job's program, with the SHA-256 {digest}, at {path}."));
    ensure!(is_it(path.as_ref()), "nothing was done. {}", advice());
    Ok(Some(path.into()))
}
