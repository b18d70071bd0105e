//! `weir job`, as any machine carries it out.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use weir_catalog::intents::Intent;
use weir_catalog::jobs::{ChangeJob, DraftJob, JobId, JobSettings, ListJobs, Phase, PlannedJob, Refusal, RemoveJob};
use weir_catalog::plan::{Plan, ReadPlan};
use weir_engine::stored::Systems;
use weir_runtime::version::ClusterVersion;

use crate::job::{JobSite, Upgrade, Upgraded, query};
use crate::machine::Site;
pub use crate::status::jobs::{JobState, JobStatus};
use crate::{Config, Settings};

/// Where a machine lists the added jobs.
pub const PATH: &str = "/api/jobs";
const MIB: u64 = 1 << 20;

/// The settings of an added job that an operator has given. The others stay as they are, or get their defaults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "each is that of `JobSettings`")]
pub struct Options {
    pub workers: Option<u16>,
    #[serde(with = "humantime_serde")]
    pub interval: Option<Duration>,
    pub worker_memory_mib: Option<u64>,
    pub disk_mib: Option<u64>,
    /// In each second.
    pub read_mib: Option<u64>,
    pub machines: Option<BTreeSet<String>>,
}

impl Options {
    fn applied_to(self, old: JobSettings) -> Result<JobSettings> {
        ensure!(self.disk_mib != Some(0) && self.read_mib != Some(0), "a budget must be at least 1 MiB");
        let bytes = |mib: Option<u64>, old| mib.map_or(old, |mib| mib.saturating_mul(MIB));
        let new = JobSettings {
            workers: self.workers.unwrap_or(old.workers),
            interval: self.interval.unwrap_or(old.interval),
            worker_memory_bytes: bytes(self.worker_memory_mib, old.worker_memory_bytes),
            disk_bytes: bytes(self.disk_mib, old.disk_bytes),
            read_rate: bytes(self.read_mib, old.read_rate),
            machines: self.machines.unwrap_or(old.machines),
        };
        let worker_memory_mib = new.worker_memory_bytes / MIB;
        Settings { interval: new.interval, worker_memory_mib, ..Settings::default() }.check().map(|()| new)
    }
}

/// What `weir job add` asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Add {
    /// The job's name.
    pub name: String,
    /// Its first program.
    pub program: Upgrade,
    /// How it runs.
    #[serde(default)]
    pub options: Options,
}

/// Checks the program in an empty job, starts that, and waits until it has completed a checkpoint.
pub async fn add(site: &Site, intent: Option<Intent>, Add { name, program, options }: Add) -> Result<Upgraded> {
    let plan = query(site, ReadPlan).await?;
    let draft = async {
        ensure!(plan.version >= ClusterVersion::THIRD, "a second job needs `weir raise-version` first");
        check_systems(&site.config().following(&plan))?;
        Ok(DraftJob { name, settings: options.applied_to(JobSettings::default())? })
    };
    let draft = draft.await.context("nothing was changed")?;
    let drafted = site.for_operator(intent, async |meta| meta.execute(draft).await.context("nothing was changed"));
    let id = drafted.await?;
    let outcome = crate::job::upgrade(site.job(id), intent, program).await;
    // Should this fail too, the draft expires.
    _ = withdraw_draft(site, id).await;
    outcome
}

/// Frees the ports and the name of a job whose first program was not accepted.
async fn withdraw_draft(site: &Site, id: JobId) -> Result<()> {
    if query(site, ReadPlan).await?.jobs.get(&id).is_some_and(|job| matches!(job.phase, Phase::Draft { .. })) {
        let remove = async |meta: &weir_meta::Meta| meta.execute(RemoveJob { abandons_output: false }).await;
        site.in_session(async |meta| Ok(meta.in_job(id, remove).await.unwrap_or(Ok(()))?)).await?;
    }
    Ok(())
}

/// Two jobs would share one group in Kafka, or one set of tables in PostgreSQL.
fn check_systems(config: &Config) -> Result<()> {
    ensure!(
        config.connections.kafka.is_none() && config.connections.postgres.is_none(),
        "several jobs need Weir's own log and ledger, and cannot run with [kafka] or [postgres]"
    );
    Ok(())
}

/// Fails if the added jobs of `plan` could not go on from the `old` outside systems to the `new`, which are those of `shared`.
pub(crate) async fn check_new_systems(
    site: &Site,
    plan: &Plan,
    [old, new]: [&Config; 2],
    shared: &weir_catalog::settings::Settings,
) -> Result<()> {
    if plan.jobs.is_empty() {
        return Ok(());
    }
    check_systems(new)?;
    let folder = |config: &Config| config.connections.s3.clone().map(|it| (it.endpoint, (it.bucket, it.prefix)));
    let Some(old) = folder(old).filter(|old| Some(old) != folder(new).as_ref()) else { return Ok(()) };
    ensure!(
        folder(new).is_some_and(|new| new.1 == old.1),
        "only the first job can be checked against another bucket: remove the others first, or restore a backup there"
    );
    ensure!(
        plan.version >= ClusterVersion::FOURTH,
        "with added jobs, another endpoint needs `weir raise-version` first"
    );
    let checks = plan.jobs.iter().map(async |(&id, PlannedJob { name, settings, .. })| {
        // A job without objects is not asked, so its program need not work.
        if site.job(id).query(weir_catalog::job::JobState).await?.newest_object().is_object() {
            let systems = Systems { bucket: true, ..Systems::default() };
            let check = crate::job::check_systems(site.job(id), None, shared, systems, settings.workers.into());
            check.await.with_context(|| format!("the job `{name}` could not go on there"))?;
        }
        Ok(())
    });
    futures::future::try_join_all(checks).await.map(drop)
}

/// Fails if a job that had processes in the plan of a `backup` would have none in the `restored` one.
pub(crate) fn check_placed(backup: &Plan, restored: &Plan) -> Result<()> {
    let is_placed = |job: &PlannedJob| job.placed_workers() > 0;
    for (id, job) in backup.jobs.iter().filter(|(_, job)| is_placed(job) && !matches!(job.phase, Phase::Draft { .. })) {
        ensure!(
            restored.jobs.get(id).is_some_and(is_placed),
            "the machines have no ports for the job `{}`. Nothing was changed. Restore onto more machines, or raise \
             their `most_workers`",
            job.name
        );
    }
    Ok(())
}

/// The added jobs, oldest first.
pub async fn list(site: &Site) -> Result<Vec<JobStatus>> {
    if query(site, ReadPlan).await?.jobs.is_empty() {
        return Ok(Vec::new());
    }
    let listed = query(site, ListJobs).await?;
    Ok(JobStatus::gather(&site.host, &site.config(), listed, site.host.wall_clock_ms()).await)
}

/// Changes how a job runs, and starts it again if it has stopped.
pub async fn set(site: JobSite<'_>, intent: Option<Intent>, options: Options) -> Result<()> {
    let change = async |meta: &weir_meta::Meta| {
        let old = weir_engine::stored::job_settings(meta).await.ok_or(Refusal::FirstJob)?;
        Ok(meta.execute(ChangeJob(options.applied_to(old)?)).await?)
    };
    site.for_operator(intent, async |meta| anyhow::Result::<()>::context(change(meta).await, "nothing was changed"))
        .await
}

/// Has a job deleted, once it has committed what it has decided.
pub async fn remove(site: JobSite<'_>, intent: Option<Intent>, abandons_output: bool) -> Result<()> {
    let remove = RemoveJob { abandons_output };
    site.for_operator(intent, async |meta| meta.execute(remove).await.context("nothing was changed")).await
}
