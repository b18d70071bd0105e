//! Upgrades, savepoints and look-ups, as any machine carries them out.
//!
//! Each changes the catalog with one command at most, so a machine may crash at any point of one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir::Launch;
use weir::ask::{Changes, Question};
pub use weir::ask::{Found, Lookup};
use weir::program::{OBSOLETE, Vouched};
use weir_catalog::Query;
use weir_catalog::backups::ReadClosure;
pub use weir_catalog::incarnations::LogGap;
use weir_catalog::intents::Intent;
use weir_catalog::job::{
    CancelStaged, Course, CurrentCoordinator, DeleteSavepoint, Epoch, Generation, ImportProgress, ImportState,
    JobRelease, LatestCheckpoint, ListSavepoints, ReadStaging, Refusal, ReleaseId, Staging,
};
pub use weir_catalog::job::{Program, Release, Savepoint};
use weir_catalog::jobs::{CanRead, JobId, Phase};
use weir_catalog::ledger::Head;
use weir_catalog::log::DeclareInputs;
use weir_catalog::plan::{PlanRevision, ReadPlan};
use weir_catalog::sessions::ListSessions;
use weir_catalog::settings::Settings;
use weir_catalog::versions::ListBuilds;
use weir_engine::report::{JobReport, Stoppage, StoppedView, inspect};
use weir_engine::stored;
use weir_meta::{Identity, Meta};
use weir_runtime::version::{ClusterVersion, Versions};

use crate::Machine;
use crate::machine::{Site, sql};
use crate::process::NODE_VARIABLE;
use crate::status::{PROBE_PATIENCE, ask_coordinators};

/// Where a machine is told to keep a copy of a program.
pub const KEEP_PATH: &str = "/api/programs";

pub(crate) const QUORUM_PATIENCE: Duration = Duration::from_secs(15);
const COPYING_PATIENCE: Duration = Duration::from_secs(20);
/// For a program's answer, and for a checkpoint.
const PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_NAME: usize = 1024;
const MOST_ENTRIES: usize = 10_000;

/// What `weir upgrade` asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// The new program, at the same absolute path on every machine.
    pub path: String,
    /// The states, sources, sinks and tables that it may do without.
    #[serde(default)]
    pub drops: BTreeSet<String>,
    /// Whether only to check, and change nothing.
    #[serde(default)]
    pub is_rehearsal: bool,
    /// For a job in SQL, what its file says. No machine needs that file then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statements: Option<String>,
}

/// An upgrade that was not refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgraded {
    /// The SHA-256 of the program.
    pub digest: String,
    /// How it differs from the last.
    pub changes: Changes,
    /// The unchanged views of a job in SQL that keep an earlier release's plan, though this one would plan them otherwise.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub outdated: BTreeSet<String>,
    /// The machines that are down. Each needs the file before it takes part in the job again.
    pub absent: Vec<String>,
    /// A checkpoint that the new program has completed, unless it has not managed one in a minute.
    pub first_epoch: Option<Epoch>,
    /// Whether the job can complete none yet, because it waits for an import.
    pub awaits_import: bool,
    /// Whether the old views serve until the new ones are whole. See [`await_switch`].
    #[serde(default)]
    pub is_staged: bool,
}

/// Checks a program, has it take over the job at the next checkpoint, and waits until it has completed one itself.
pub async fn upgrade(
    site: JobSite<'_>,
    intent: Option<Intent>,
    Upgrade { path, mut drops, is_rehearsal, statements }: Upgrade,
) -> Result<Upgraded> {
    ensure!(
        Path::new(&path).is_absolute(),
        "give the program's absolute path, which must be the same on every machine"
    );
    drops.append(&mut drops.iter().map(|value| weir_engine::dropped_name(value)).collect());
    if !drops.is_empty() {
        // Drops apply once. This tells them from the same ones of an earlier upgrade to the same program.
        drops.insert(format!("as of release {}", release(site).await?.id.0));
    }
    let here = site.machine().name;
    let (program, views, course) = match statements {
        Some(statements) => {
            let (program, views, course) = plan_sql(site, &path, &statements, &drops).await?;
            (program, Some(views), course)
        }
        None => {
            let image = site.programs.read(Path::new(&path)).await;
            let image = image.with_context(|| format!("nothing was changed: on {here}"))?;
            (Program { digest: image.digest().to_owned(), path, drops, plan: None }, None, None)
        }
    };
    let program = site.programs.hold(program);
    let mut outcome = prepare_and_ask(site, intent, (&program, course.as_ref()), is_rehearsal).await;
    if let (Ok((_, upgraded)), Some(views)) = (&mut outcome, views) {
        (upgraded.changes, upgraded.outdated) = (views.changes, views.outdated);
    }
    let (release, mut upgraded) = match outcome {
        Ok((Some(release), upgraded)) => (release, upgraded),
        outcome => {
            drop(program);
            site.tidy_programs(None).await;
            return Ok(outcome?.1);
        }
    };
    if site.id.is_first()
        && site.config().settings.awaits_import
        && site.query(ImportState).await? != ImportProgress::Over
    {
        return Ok(Upgraded { awaits_import: true, ..upgraded });
    }
    tokio::select! {
        biased;
        epoch = site.host.timeout(PATIENCE, first_checkpoint(site, release, &program)) => {
            upgraded.first_epoch = epoch.ok().transpose()?;
        }
        Ok(()) = until_stopped(site) => {}
    }
    Ok(upgraded)
}

/// Waits until an added job has stopped for its budget, or for want of room.
async fn until_stopped(site: JobSite<'_>) -> Result<()> {
    let mut revision = site.ask(PlanRevision).await?;
    while !site.ask(ReadPlan).await?.jobs.get(&site.id).is_some_and(|it| matches!(it.phase, Phase::Stopped { .. })) {
        revision = site.watch(PlanRevision, &revision).await?;
    }
    Ok(())
}

/// Waits for a checkpoint of the staged upgrade that has this `digest`. Gives a visible epoch if it has switched by then,
/// and fails if one of its views does.
pub async fn await_switch(site: JobSite<'_>, digest: &str) -> Result<Option<Epoch>> {
    let wait = async {
        let (staged, release) = (site.query(ReadStaging).await?.staged, release(site).await?);
        let program = release.next.or(release.program).filter(|it| it.digest == digest);
        let program = program.context("the upgrade was cancelled, or another has taken its place")?;
        if staged.is_none() {
            return first_checkpoint(site, release.id, &program).await.map(Some);
        }
        let report = site.report().await;
        for StoppedView { name, cause } in report.into_iter().flat_map(|report| report.stopped_views) {
            if let Stoppage::StagedAndFailed(error) = cause {
                bail!(
                    "the upgrade's view {name} fails: {}. The old views still serve, and the upgrade stays staged until a \
                     record corrects that. Upgrade to a corrected file, or run `weir upgrade --cancel`. To switch all \
                     the same, upgrade again with `{}`",
                    crate::status::printable(&error),
                    weir_engine::Waiver::WayBack.option()
                );
            }
        }
        next_checkpoint(site).await.map(|_| None)
    };
    let patience = PATIENCE + site.known_plan().interval_of(site.id).unwrap_or_default();
    site.host.timeout(patience, wait).await.ok().context("the job completes no checkpoint: see `weir status`")?
}

/// Goes back to the job that a staged upgrade still shows. Gives a checkpoint of that, if it manages one in a minute.
pub async fn cancel_upgrade(site: JobSite<'_>, intent: Option<Intent>) -> Result<Option<Epoch>> {
    // Asking first leaves alone an upgrade that is still being checked, which any later command would overtake.
    ensure!(staging(site).await?.1.is_some_and(|it| it.staged.is_some()), Refusal::NothingStaged);
    let (release, program) = site.for_operator(intent, async |meta| Ok(meta.execute(CancelStaged).await?)).await?;
    site.host.timeout(PATIENCE, first_checkpoint(site, release, &program)).await.ok().transpose()
}

/// Lets a plan leave out what the job has retired. A plan that is made without this is as right, but larger.
async fn parts_of(site: JobSite<'_>, release: &Release) -> Option<String> {
    release.program.as_ref()?.plan.as_ref().filter(|_| release.next.is_none())?;
    let found =
        look_up(site, Lookup { name: sql::PARTS.into(), key: "0".into(), savepoint: None, most: 1 }).await.ok()?;
    Some(found.states.first()?.entries.first()?.value.get().to_owned())
}

/// The cluster's version, and where its upgrades stand if that version knows.
async fn staging(site: JobSite<'_>) -> Result<(ClusterVersion, Option<Staging>)> {
    let version = site.query(ReadPlan).await?.version;
    Ok((version, if version >= ClusterVersion::THIRD { Some(site.query(ReadStaging).await?) } else { None }))
}

async fn plan_sql(
    site: JobSite<'_>,
    path: &str,
    statements: &str,
    drops: &BTreeSet<String>,
) -> Result<(Program, sql::Views, Option<Course>)> {
    let (version, staging) = staging(site).await?;
    let release = release(site).await?;
    let running = sql::Running { parts: parts_of(site, &release).await, release, staging, version };
    sql::plan(path.into(), statements.into(), drops.clone(), running).await.context("nothing was changed")
}

async fn prepare_and_ask(
    site: JobSite<'_>,
    intent: Option<Intent>,
    (program, course): (&Program, Option<&Course>),
    is_rehearsal: bool,
) -> Result<(Option<ReleaseId>, Upgraded)> {
    let copy = match Vouched::of_plan(program)? {
        Some(planned) => planned,
        None => site.keep_from_path(program).await?,
    };
    ensure!(!site.is_obsolete(program).await, "{OBSOLETE}. Nothing was changed. Build the job again");
    let question = Question::Check { build: spoken(site).await?, drops: program.drops.clone() };
    let check = async || ask::<stored::Fit>(site, &copy, &launch(site), &question).await;
    let stored::Fit { changes, inputs, .. } = check().await?;
    if site.known_plan().version >= ClusterVersion::FOURTH {
        for inputs in inputs.into_iter().chain(inputs_after_switch(site, course).await) {
            site.query(CanRead(inputs)).await?.map_err(Refusal::Added)?;
        }
    }
    let absent = distribute(&site, program).await?;
    let (digest, is_staged) = (program.digest.clone(), course.is_some_and(|it| it.staged.is_some()));
    let upgraded = Upgraded {
        digest,
        changes,
        outdated: BTreeSet::new(),
        absent,
        first_epoch: None,
        awaits_import: false,
        is_staged,
    };
    if is_rehearsal {
        return Ok((None, upgraded));
    }
    let (release, changes) =
        site.for_operator(intent, async |meta| stored::upgrade_on(meta, program, course, check).await).await?;
    Ok((Some(release), Upgraded { changes, ..upgraded }))
}

/// What a staged upgrade of the first job will need of its topics, if an added job might be in the way. Until its switch,
/// which cannot be refused, it tolerates only what the old job does.
async fn inputs_after_switch(site: JobSite<'_>, course: Option<&Course>) -> Option<DeclareInputs> {
    let staged = course?.staged.as_ref().filter(|_| site.id.is_first() && !site.known_plan().jobs.is_empty())?;
    let program = &staged.forward.program;
    let question = Question::Check { build: spoken(site).await.ok()?, drops: program.drops.clone() };
    // Whether it fits today's checkpoint is of no concern, since it will go on from a later one.
    ask::<stored::Fit>(site, &Vouched::of_plan(program).ok()??, &launch(site), &question).await.ok()?.inputs
}

/// Has every machine copy the program. Fails if one that is alive cannot, and gives those that are not.
async fn distribute(site: &Site, program: &Program) -> Result<Vec<String>> {
    let config = site.config();
    let tell = async |machine: &Machine| {
        let answer = site.peers.post::<Option<String>>(machine, KEEP_PATH, program);
        site.host.timeout(COPYING_PATIENCE, answer).await.ok().flatten()
    };
    let answers = join_all(config.machines.iter().map(tell)).await;
    let sessions = query(site, ListSessions { role: None }).await?;
    let (mut absent, mut problems) = (Vec::new(), Vec::new());
    for (Machine { name, .. }, answer) in config.machines.iter().zip(answers) {
        match answer {
            Some(problem) => problems.extend(problem.map(|problem| format!("on {name}, {problem}"))),
            None if sessions.iter().any(|it| it.is_up && it.node.machine == *name) => {
                problems.push(format!("{name} is up, but does not say whether it has it"));
            }
            None => absent.push(name.clone()),
        }
    }
    ensure!(problems.is_empty(), "every machine needs that very program: {}. Nothing was changed", problems.join("; "));
    Ok(if program.plan.is_some() { Vec::new() } else { absent })
}

/// Copies `program` to where this machine will run it from, or says why it cannot.
pub async fn keep_program(site: &Site, program: &Program) -> Option<String> {
    site.programs.expect_upgrade();
    site.tidy_programs(Some(program)).await;
    program.plan.is_none().then_some(())?;
    site.keep_from_path(program).await.err().map(|error| format!("{error:#}"))
}

async fn first_checkpoint(site: JobSite<'_>, id: ReleaseId, program: &Program) -> Result<Epoch> {
    let mut release = site.ask(JobRelease).await?;
    while release.id < id || release.next.as_ref() == Some(program) {
        release = site.watch(JobRelease, &release).await?;
    }
    // One that was staged may have switched already.
    ensure!(
        release.program.is_some_and(|it| it.digest == program.digest),
        "another upgrade has taken this one's place"
    );
    let (epoch, mut visible) = (next_checkpoint(site).await?, site.ask(Head).await?);
    // Whoever reads a view next must find the new one.
    while program.plan.is_some() && visible < epoch {
        visible = site.watch(Head, &visible).await?;
    }
    Ok(epoch)
}

pub(crate) async fn next_checkpoint(site: JobSite<'_>) -> Result<Epoch> {
    let before = site.ask(LatestCheckpoint).await?;
    let (checkpoint, _) = site.watch(LatestCheckpoint, &before).await?.context("checkpoints only follow")?;
    Ok(checkpoint.epoch)
}

/// Has the job go on without the records that its `sources` have lost, and gives those.
pub async fn skip_lost(site: JobSite<'_>, intent: Option<Intent>, sources: &[String]) -> Result<Vec<LogGap>> {
    ensure!(sources.iter().all(|source| source.len() <= LONGEST_NAME), "no source has so long a name");
    ensure!((1..=1000).contains(&sources.len()), "name from 1 to 1000 sources");
    let (version, program) = (site.query(ReadPlan).await?.version, site.query(ListBuilds).await?.program);
    ensure!(
        version >= ClusterVersion::THIRD && program.is_none_or(|build| build.newest >= ClusterVersion::THIRD),
        "this needs `weir raise-version`, and a program that was built with Weir 0.4.0 or later. Nothing was changed"
    );
    let skip = async |meta: &Meta| {
        let skipped = site.host.timeout(PATIENCE, stored::skip_lost(meta, sources)).await;
        skipped
            .ok()
            .context("the job has completed no checkpoint: see `weir status`. If other sources have lost records too, name them \
             all in one command. Unless the job had already begun to skip, which log_gaps then lists, this has no effect")
    };
    site.for_operator(intent, skip).await
}

/// The program that runs the job, and any that is about to.
pub async fn release(site: JobSite<'_>) -> Result<Release> {
    site.query(JobRelease).await
}

/// One key's state in a complete checkpoint. A process of its own reads it, so the job never waits.
pub async fn look_up(site: JobSite<'_>, lookup: Lookup) -> Result<Found> {
    ensure!(lookup.most <= MOST_ENTRIES, "a look-up gives at most {MOST_ENTRIES} entries of each state");
    if lookup.savepoint.is_none() {
        // The program asks this too, but it may be lost.
        let _turn = site.looking.acquire().await?;
        site.in_session(stored::refuse_copy).await?;
    }
    let program = site.find_program(&release(site).await?).await?;
    ask(site, &program, &launch(site), &Question::LookUp(lookup)).await
}

/// The savepoints by name. `None` waits for its checkpoint. A savepoint names no program if that can no longer be run.
pub async fn savepoints(site: JobSite<'_>) -> Result<BTreeMap<String, Option<Savepoint>>> {
    let mut all = site.query(ListSavepoints).await?;
    for savepoint in all.values_mut().flatten() {
        if let Some(program) = &savepoint.program
            && site.is_obsolete(program).await
        {
            savepoint.program = None;
        }
    }
    Ok(all)
}

/// Keeps under `name` a checkpoint with all input so far, or else the `latest`.
pub async fn take_savepoint(site: JobSite<'_>, intent: Option<Intent>, name: &str, latest: bool) -> Result<Savepoint> {
    let ask = async |meta: &Meta| match latest {
        true => stored::keep_latest_checkpoint(meta, name).await,
        false => stored::take_savepoint(meta, name).await,
    };
    let take = async |meta: &Meta| match site.host.timeout(PATIENCE, ask(meta)).await {
        Ok(outcome) => outcome,
        Err(_) => bail!(
            "the job completes no checkpoint with all input so far: see `weir status`. The first that has it will be \
             kept as `{name}`. To do without the unread input, add --latest"
        ),
    };
    site.for_operator(intent, take).await
}

/// Lets go of a savepoint.
pub async fn delete_savepoint(site: JobSite<'_>, intent: Option<Intent>, name: &str) -> Result<()> {
    site.for_operator(intent, async |meta| Ok(meta.execute(DeleteSavepoint(name.to_owned())).await?)).await
}

/// Has the job's program check that it could use `systems` under `settings`, on so many `workers`.
///
/// An upgrade needs the systems to work. So if the program is lost or broken too, a `checker` can stand in for it.
pub(crate) async fn check_systems(
    site: JobSite<'_>,
    checker: Option<&Path>,
    settings: &Settings,
    systems: stored::Systems,
    workers: u32,
) -> Result<Option<Generation>> {
    let program = match checker {
        Some(path) => site.programs.read(path).await?.on_trial()?,
        None => site.find_program(&release(site).await?).await.context(STAND_IN)?,
    };
    let launch = Launch { workers: workers as usize, ..launch(site) };
    let stand_in = checker.and(Some(spoken(site).await?));
    let question = Question::CheckSystems { settings: Box::new(settings.clone()), systems, stand_in };
    let printed = put(site, &program, &launch, &question).await.context(STAND_IN)?;
    ensure!(!printed.is_empty(), "{STAND_IN}: it gave no answer");
    Question::answer_in(&printed)
}

/// The versions of which a program must have one: none that this build has dropped, or that the cluster is not yet at.
async fn spoken(site: JobSite<'_>) -> Result<String> {
    let plan = site.query(ReadPlan).await?;
    let spoken = Versions::of_programs_at(plan.version);
    // An earlier program takes itself for the first job, and for the only one.
    let oldest = if plan.jobs.is_empty() { spoken.oldest } else { spoken.oldest.max(ClusterVersion::THIRD) };
    Ok(Versions { oldest, ..spoken }.to_string())
}

const STAND_IN: &str = "the program cannot check this (`weir set --job PATH` has another do so)";

fn launch(site: JobSite<'_>) -> Launch {
    let config = site.config();
    config.launch(Identity { job: site.id, ..tool(&site) }, config.credentials_folder(&site.machine()))
}

async fn ask<T: DeserializeOwned>(
    site: JobSite<'_>,
    program: &Vouched,
    launch: &Launch,
    question: &Question,
) -> Result<T> {
    Question::answer_in(&put(site, program, launch, question).await?)
}

/// Gives what `program` prints when it is asked.
async fn put(site: JobSite<'_>, program: &Vouched, launch: &Launch, question: &Question) -> Result<Vec<u8>> {
    let turns = if matches!(question, Question::LookUp(_)) { &site.looking } else { &site.checking };
    let _turn = turns.acquire().await?;
    let mut command = tokio::process::Command::from(question.command(program, launch)?);
    command.current_dir(site.dir()).env_remove(NODE_VARIABLE).kill_on_drop(true);
    let child = command.spawn().context("cannot run the job's program")?;
    let Ok(output) = site.host.timeout(PATIENCE, child.wait_with_output()).await else {
        // The program asks this too, and is not to blame if it gets no answer.
        site.query(LatestCheckpoint).await?;
        bail!("the job's program does not answer. It may be waiting for stores that are away: see `weir status`");
    };
    Ok(output?.stdout)
}

pub(crate) async fn query<Q: Query>(site: &Site, query: Q) -> Result<Q::Reply> {
    site.job(JobId::FIRST).query(query).await
}

/// A machine, and the job that an operator has asked it about.
#[derive(Clone, Copy)]
pub struct JobSite<'a> {
    site: &'a Site,
    id: JobId,
}

impl Deref for JobSite<'_> {
    type Target = Site;

    fn deref(&self) -> &Site {
        self.site
    }
}

impl JobSite<'_> {
    /// Fails if the voters do not answer in time.
    pub(crate) async fn query<Q: Query>(self, query: Q) -> Result<Q::Reply> {
        self.host.timeout(QUORUM_PATIENCE, self.ask(query)).await.context(NO_QUORUM)?
    }

    async fn ask<Q: Query>(self, query: Q) -> Result<Q::Reply> {
        self.voters.query_in(self.id, query).await?.context(REMOVED)
    }

    async fn watch<Q: Query>(self, query: Q, unlike: &Q::Reply) -> Result<Q::Reply> {
        self.voters.watch_in(self.id, query, unlike).await?.context(REMOVED)
    }

    /// Like [`Site::for_operator`], with commands and queries that are for this job.
    pub(crate) async fn for_operator<T>(
        self,
        intent: Option<Intent>,
        work: impl AsyncFnOnce(&Meta) -> Result<T>,
    ) -> Result<T> {
        self.site.for_operator(intent, async |meta| meta.in_job(self.id, work).await.context(REMOVED)?).await
    }

    /// What its coordinator says, if one leads.
    pub(crate) async fn report(self) -> Option<JobReport> {
        let config = self.config();
        if self.id.is_first() {
            return ask_coordinators(&self.host, &config).await.map(|(_, report)| report);
        }
        let address = self.query(CurrentCoordinator).await.ok()??.address?;
        inspect(&self.host, config.realm(), address, PROBE_PATIENCE).await
    }
}

impl Site {
    /// This machine, for what concerns the job `id`.
    pub fn job(&self, id: JobId) -> JobSite<'_> {
        JobSite { site: self, id }
    }

    /// Does the `work` of an operator's command in a session, unless another command overtakes it.
    pub(crate) async fn for_operator<T>(
        &self,
        intent: Option<Intent>,
        work: impl AsyncFnOnce(&Meta) -> Result<T>,
    ) -> Result<T> {
        refuse_if_closed(self).await?;
        self.in_session(async |meta| meta.pursue(self.intent_or_new(intent), work).await?).await
    }

    pub(crate) fn intent_or_new(&self, intent: Option<Intent>) -> Intent {
        intent.unwrap_or_else(|| Intent { id: self.host.random(), after: None })
    }

    /// Does `work` as a tool that has joined the cluster. It must be safe to do twice.
    pub(crate) async fn in_session<T>(&self, work: impl AsyncFnOnce(&Meta) -> Result<T>) -> Result<T> {
        let meta = self.host.timeout(QUORUM_PATIENCE, Meta::join(&self.host, tool(self))).await.context(NO_QUORUM)?;
        // It also leaves if the client hangs up, so that nothing stays in force on its behalf.
        let (_stay, done) = tokio::sync::oneshot::channel::<()>();
        let leaving = meta.clone();
        self.host.spawn(async move { (done.await, leaving.leave().await) }).detach();
        let outcome = self.host.timeout(PATIENCE + QUORUM_PATIENCE, work(&meta)).await;
        outcome.ok().context(UNANSWERED)?
    }
}

/// A closed cluster would only keep the operator waiting.
pub(crate) async fn refuse_if_closed(site: &Site) -> Result<()> {
    query(site, ReadClosure).await?.map_or(Ok(()), Err).context("nothing was changed")
}

const REMOVED: &str = "the job has been removed";
const NO_QUORUM: &str = "the voters or most stores do not answer, and nothing was changed: see `weir status`";
pub(crate) const UNANSWERED: &str =
    "the voters or most stores do not answer, so this may or may not be done: it is safe to ask again";

fn tool(site: &Site) -> Identity {
    let config = site.config();
    config.tool()
}
