//! Jobs in SQL. The catalog has their plans, and `weir` itself runs those, so machines keep no copies.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use weir::ask::{Changes, Question};
use weir::program::{OWN_IMAGE, digest_of_text};
use weir_catalog::job::{Course, Program, Release, Staged, Staging, Successor};
use weir_runtime::version::ClusterVersion;

/// The state that says which of a job's parts have caught up.
pub const PARTS: &str = "the job's parts";
const LONGEST_FILE_BYTES: u64 = 512 << 10;
const PLANNING_PATIENCE: Duration = Duration::from_secs(60);

/// What `weir plan-sql` reads. It is a process of its own, so that no statement can stop a machine.
#[derive(Serialize, Deserialize)]
pub struct PlanRequest {
    /// The job.
    pub statements: String,
    /// The plan that it takes over from.
    pub previous: Option<String>,
    /// The number of the release that it will be.
    pub release: u64,
    /// What the operator lets it do without.
    pub drops: BTreeSet<String>,
    /// The cluster's.
    pub version: ClusterVersion,
    /// The latest checkpoint's value of the state [`PARTS`], as JSON.
    pub parts: Option<String>,
}

/// What `weir plan-sql` prints, unless it refuses.
#[derive(Serialize, Deserialize)]
pub struct Planned {
    /// For the catalog.
    pub plan: String,
    /// The materialized views that come and go.
    pub views: Changes,
    /// The unchanged views that this release would plan otherwise.
    pub outdated: BTreeSet<String>,
    /// If it is staged: the new job by itself, and then the old.
    pub successors: Option<[Alone; 2]>,
}

/// One of the jobs of a staged upgrade.
#[derive(Serialize, Deserialize)]
pub struct Alone {
    /// For the catalog.
    pub plan: String,
    /// Whether it has a sink.
    pub writes_topics: bool,
}

/// What an upgrade is planned for.
#[derive(Default)]
pub(crate) struct Running {
    pub release: Release,
    /// It needs cluster version 3, and must be no newer than the release.
    pub staging: Option<Staging>,
    pub version: ClusterVersion,
    /// See [`PlanRequest::parts`].
    pub parts: Option<String>,
}

/// What an operator is told of an upgrade's views. See [`Planned`].
pub(crate) struct Views {
    pub changes: Changes,
    pub outdated: BTreeSet<String>,
}

/// Whether the job at `path` is written in SQL.
pub fn is_sql(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("sql"))
}

/// The statements of such a job.
pub fn read_statements(path: &Path) -> Result<String> {
    let is_long = path.metadata().is_ok_and(|file| file.len() > LONGEST_FILE_BYTES);
    ensure!(!is_long, "{} has over 512 KiB: put long lists of values in a source", path.display());
    Ok(weir_runtime::text::read(path)?)
}

/// Plans the `statements` from `path`, to follow the newest program of the job that is running.
pub(crate) async fn plan(
    path: String,
    statements: String,
    mut drops: BTreeSet<String>,
    Running { release, staging, version, parts }: Running,
) -> Result<(Program, Views, Option<Course>)> {
    let (digest, newest) = (digest_of_text(&statements), release.next.or(release.program));
    let previous = newest.as_ref().and_then(|it| it.plan.clone());
    drops.extend(previous.as_ref().map(|_| Changes::ANY_PART.to_owned()));
    let request = PlanRequest { statements, previous, release: release.id.0 + 1, drops: drops.clone(), version, parts };
    let answer = run("plan-sql", &request).await?.context("the statements are too complex to plan")?;
    let Planned { plan, views, outdated, successors } =
        Question::answer_in(&answer).with_context(|| format!("in {path}"))?;
    if let Some(view) = views.dropped.difference(&drops).next() {
        let is_word = view.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
        let option = if is_word { format!("--drop {view}") } else { weir_engine::drop_option(view) };
        anyhow::bail!("{path} lacks the materialized view \"{view}\". Put it back, or let it go with `{option}`");
    }
    let program = Program { path, digest, drops, plan: Some(plan) };
    let course = staging.map(|Staging { revision, staged, .. }| {
        let serving = staged.map(|it| it.back.program).or(newest);
        let staged = successors
            .zip(serving)
            .map(|([new, old], serving)| Staged { forward: new.of(program.clone()), back: old.of(serving) });
        Course { revision, staged }
    });
    Ok((program, Views { changes: views, outdated }, course))
}

/// For each view of the stored `plan` that something else may read, by its table: a sentence that says what does.
pub(crate) async fn readers(plan: &str) -> Result<BTreeMap<String, String>> {
    Question::answer_in(&run("readers-in-sql", &plan).await?.context("cannot read the job's plan")?)
}

/// What this hidden command of `weir` prints for `request`, unless it crashes or takes too long.
async fn run(name: &str, request: &impl Serialize) -> Result<Option<Vec<u8>>> {
    let request = serde_json::to_vec(request)?;
    let ask = async {
        let mut command = tokio::process::Command::new(OWN_IMAGE);
        command.arg0("weir").arg(name).env_remove(crate::process::NODE_VARIABLE).kill_on_drop(true);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        child.stdin.take().expect("it is piped").write_all(&request).await?;
        child.wait_with_output().await
    };
    let answer = tokio::time::timeout(PLANNING_PATIENCE, ask).await.ok().transpose()?;
    Ok(answer.filter(|answer| answer.status.success()).map(|answer| answer.stdout))
}

impl Alone {
    /// As it follows the staged upgrade, under the path and the digest of this `file`.
    fn of(self, file: Program) -> Successor {
        let program = Program { drops: [Changes::ANY_PART.to_owned()].into(), plan: Some(self.plan), ..file };
        Successor { program, writes_topics: self.writes_topics }
    }
}
