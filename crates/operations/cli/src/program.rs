//! What can be known of a job's program without the cluster running it.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use weir::Connections;
use weir::program::{Image, OWN_IMAGE, Vouched, digest_of_text};
use weir_catalog::job::Program;
use weir_cluster::machine::{check_versions, copy_of, digest_of, is_weir, sql};
use weir_cluster::{Config, LocalCluster, Status};
use weir_sqljob::SqlJob;

/// For a new cluster's machines to start, and to agree on the job's program.
const NAMING_PATIENCE: Duration = Duration::from_secs(120);
const NAMING_PAUSE: Duration = Duration::from_millis(300);

/// Fails if `job` cannot be run, is a script, or says that it was built with a release of Weir that cannot talk to this one.
pub fn check_build(job: &Path) -> Result<()> {
    check_versions(Image::read(job)?.on_trial()?.path())
}

/// Fails unless the statements in `job` can run with these `connections`.
pub fn check_statements(job: &Path, connections: &Connections, awaits_import: bool) -> Result<()> {
    ensure!(connections.postgres.is_none(), "a job in SQL writes to Weir's own ledger: leave out [postgres]");
    ensure!(!awaits_import, "a job in SQL cannot import: send the history to its topics");
    let planned =
        SqlJob::plan(&sql::read_statements(job)?, None, 0).with_context(|| format!("in {}", job.display()))?;
    ensure!(connections.kafka.is_none() || !planned.has_sinks(), "CREATE SINK cannot write to Apache Kafka");
    Ok(())
}

/// Fails if the `program` that `cluster` runs is such a one. Gives whether a copy was there to be asked.
///
/// This cannot come before the start: only the catalog knows the program, and only a running cluster can get another.
pub fn check_deployed_build(cluster: &LocalCluster, program: &Program) -> Result<bool> {
    let mut copies = cluster.machines().flat_map(|machine| copy_of(program, &cluster.dir().join(machine)));
    let Some(copy) = copies.find_map(|copy| Image::read(&copy).ok()?.vouched_by(program).ok()) else {
        return Ok(false);
    };
    // One that cannot be run just now is for its machine to mend.
    if is_weir(copy.path()).is_err() {
        return Ok(false);
    }
    check_versions(copy.path()).with_context(|| {
        format!("the cluster is up, but its job needs `weir upgrade --job {}` once it is rebuilt", program.path)
    })?;
    Ok(true)
}

/// What to tell somebody who has rebuilt the job's `program`, and may think that the cluster runs the new build.
pub fn undeployed(Program { path, digest, .. }: &Program) -> Option<String> {
    let (now, kind) = match sql::is_sql(path.as_ref()) {
        true => (digest_of_text(&sql::read_statements(path.as_ref()).ok()?), "version"),
        false => (digest_of(path.as_ref()).ok()?, "build"),
    };
    (now != *digest).then(|| {
        format!(
            "The job runs an earlier {kind} than is now at {path}. To deploy that, run `weir upgrade --job {path}`."
        )
    })
}

/// The job's program on this computer.
pub fn deployed(config: &Config) -> Result<Vouched> {
    let began = Instant::now();
    let program = loop {
        let status = Status::of(config);
        match status.program {
            Some(program) => break program,
            None => {
                ensure!(config.workers() > 0, "nothing was done. The cluster has no workers, and so no job");
                ensure!(began.elapsed() < NAMING_PATIENCE, "nothing was done. {}", status.problems.join(" "));
            }
        }
        std::thread::sleep(NAMING_PAUSE);
    };
    let Program { path, digest, .. } = &program;
    ensure!(!sql::is_sql(path.as_ref()), "nothing was done. A job in SQL cannot import");
    let advice =
        || undeployed(&program).unwrap_or(format!("Put the job's program, with the SHA-256 {digest}, at {path}."));
    find(&program, None)?.with_context(|| format!("nothing was done. {}", advice()))
}

/// The `file`, in place of a program of 0.1.0 or 0.2.0. Nothing in the catalog can vouch for it.
pub fn rebuilt(file: &Path) -> Result<Vouched> {
    Image::read(file)?.vouched_by(&at(file)?)
}

/// The program in `file`, if it can run with this release.
fn at(file: &Path) -> Result<Program> {
    let file = std::path::absolute(file)?;
    check_build(&file)?;
    Ok(Program { path: file.to_string_lossy().into(), digest: digest_of(&file)?, drops: [].into(), plan: None })
}

/// `program`, if it is the `file` that is given, or else this very `weir` or still at its path.
pub fn find(program: &Program, file: Option<&Path>) -> Result<Option<Vouched>> {
    let files = file.map_or(vec![OWN_IMAGE.as_ref(), program.path.as_ref()], |file| vec![file]);
    let found = files.into_iter().find_map(|file| Image::read(file).ok()?.vouched_by(program).ok());
    found.iter().filter(|found| !found.is_own_image()).try_for_each(|found| check_versions(found.path()))?;
    Ok(found)
}
