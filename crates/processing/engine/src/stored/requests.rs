//! Asking for an upgrade, new settings or a savepoint. Each is one command, so the asker may die at any moment.

use anyhow::{Context, Result, bail};
use weir_catalog::Catalog;
use weir_catalog::extents::{ExtentId, LastObject};
use weir_catalog::incarnations::LogGap;
use weir_catalog::job::{
    Course, Epoch, Generation, JobState, KeepLatestCheckpoint, LatestCheckpoint, ListSavepoints, Program,
    ReadLostRecords, Refusal, ReleaseId, Savepoint, SkipLost, TakeSavepoint, Upgrade,
};
use weir_catalog::jobs::JobSettings;
use weir_catalog::plan::ReadPlan;
use weir_catalog::settings::{self, ChangeSettings, ReadSettings, Settings};
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;

use super::{ATTEMPTS, Changes, Fit, Systems};

/// Makes `program` the job's next, if `check` finds that it [fits](super::check_fit). Otherwise nothing changes.
pub async fn upgrade(
    meta: &Meta,
    program: &Program,
    check: impl AsyncFn() -> Result<Fit>,
) -> Result<(ReleaseId, Changes)> {
    upgrade_on(meta, program, None, check).await
}

/// The same for a job in SQL, which has a `course` from cluster version 3 on.
pub async fn upgrade_on(
    meta: &Meta,
    program: &Program,
    course: Option<&Course>,
    check: impl AsyncFn() -> Result<Fit>,
) -> Result<(ReleaseId, Changes)> {
    for _ in 0..ATTEMPTS {
        let Fit { generation, changes, sinks, added_topics, epoch: checked, inputs } = check().await?;
        let (program, course) = (program.clone(), course.cloned().map(Box::new));
        match meta.execute(Upgrade { program, fits: generation, sinks, added_topics, checked, course, inputs }).await {
            Err(Refusal::CheckedAnother) => {}
            outcome => return Ok((outcome?, changes)),
        }
    }
    Err(Refusal::CheckedAnother.into())
}

/// Has the job go on without the records that its `sources` have lost. Gives those, once it has completed a checkpoint.
///
/// If the session of `meta` ends before the job has looked, nothing is skipped.
pub async fn skip_lost(meta: &Meta, sources: &[String]) -> Vec<LogGap> {
    let before = meta.execute(SkipLost(sources.to_vec())).await;
    let mut lost = meta.query(ReadLostRecords).await;
    while sources.iter().any(|source| lost.excused.contains_key(source)) {
        lost = meta.watch(ReadLostRecords, &lost).await;
    }
    lost.skipped.into_iter().filter(|gap| sources.contains(&gap.topic) && gap.epoch > before).collect()
}

/// The cluster's settings. This waits until it has been founded.
pub async fn settings(meta: &Meta) -> Settings {
    let mut settings = meta.query(ReadSettings).await;
    loop {
        match settings {
            Some(settings) => return settings,
            None => settings = meta.watch(ReadSettings, &None).await,
        }
    }
}

/// The settings that an added job has of its own, if `meta` is for one.
pub async fn job_settings(meta: &Meta) -> Option<JobSettings> {
    if meta.job().is_first() {
        return None;
    }
    meta.query(ReadPlan).await.jobs.remove(&meta.job()).map(|job| job.settings)
}

/// Replaces the settings with what `edit` makes of them, and gives the old ones and the new.
///
/// If they name other outside systems, [`check`](super::check_systems) has to pass first. Otherwise nothing changes.
pub async fn change_settings(
    meta: &Meta,
    edit: impl Fn(&Settings) -> Result<Settings>,
    check: impl AsyncFn(&Settings, Systems) -> Result<Option<Generation>>,
) -> Result<(Settings, Settings)> {
    let (mut first_seen, mut first_named) = (None, None);
    for _ in 0..2 * ATTEMPTS {
        let from = settings(meta).await;
        let to = edit(&from).context("nothing was changed")?;
        let [old, new] = [&from, &to].map(|settings| crate::Settings::from_catalog(settings).1);
        let systems =
            Systems { sources: old.kafka != new.kafka, sinks: old.postgres != new.postgres, bucket: old.s3 != new.s3 };
        let mut copied = None;
        if systems.sinks || systems.bucket {
            let latest = meta.query(LatestCheckpoint).await.map_or(Epoch(0), |(checkpoint, _)| checkpoint.epoch);
            // A copy may have the epoch that was under way at first. What passes with a later one is the system itself,
            // and must not be refused because a check takes longer than an epoch.
            copied = (latest <= first_seen.get_or_insert(latest).next()).then_some(latest);
        }
        let mut copied_object = None;
        if systems.bucket {
            let (named, newest) = (meta.query(LastObject).await, newest_object(meta).await);
            // Likewise, no copy has an object that was named after this began.
            copied_object = (newest <= *first_named.get_or_insert(named)).then_some(newest);
        }
        let fits = match systems == Systems::default() {
            true => meta.query(LatestCheckpoint).await.map(|(_, generation)| generation),
            false => check(&to, systems).await.context("nothing was changed")?,
        };
        let leaves_log = old.kafka.is_none() && new.kafka.is_some();
        if leaves_log && let Some(topic) = Catalog::from_pieces(&meta.copy_catalog().await)?.input_in_log() {
            bail!(
                "nothing was changed: the topic `{topic}` of Weir's own log has records, which the job would never read \
                 from Apache Kafka. To use Kafka, create a cluster with it"
            );
        }
        let change = ChangeSettings { from: from.clone(), to: to.clone(), fits, copied, copied_object, leaves_log };
        match meta.execute(change).await {
            Err(settings::Refusal::Overtaken) => {}
            outcome => return Ok(outcome.map(|()| (from, to))?),
        }
    }
    Err(settings::Refusal::Overtaken.into())
}

/// The highest that any job's checkpoints need.
async fn newest_object(meta: &Meta) -> ExtentId {
    let mut newest = meta.query(JobState).await.newest_object();
    for id in meta.query(ReadPlan).await.jobs.into_keys() {
        let job = meta.in_job(id, async |meta| meta.query(JobState).await).await;
        newest = job.map_or(newest, |job| job.newest_object().max(newest));
    }
    newest
}

/// Asks for a savepoint, and waits for a checkpoint that has all input so far.
pub async fn take_savepoint(meta: &Meta, name: &str) -> Result<Savepoint> {
    meta.execute(TakeSavepoint(name.to_owned())).await?;
    await_savepoint(meta, name).await
}

/// Makes a savepoint of the latest checkpoint, for a job that cannot read the rest of its input.
pub async fn keep_latest_checkpoint(meta: &Meta, name: &str) -> Result<Savepoint> {
    anyhow::ensure!(meta.version() >= ClusterVersion::SECOND, "that needs `weir raise-version`. Nothing was changed");
    meta.execute(KeepLatestCheckpoint(name.to_owned())).await?;
    await_savepoint(meta, name).await
}

async fn await_savepoint(meta: &Meta, name: &str) -> Result<Savepoint> {
    let mut savepoints = meta.query(ListSavepoints).await;
    loop {
        if let Some(taken) = savepoints.get(name).context("somebody has just deleted the savepoint")? {
            return Ok(taken.clone());
        }
        savepoints = meta.watch(ListSavepoints, &savepoints).await;
    }
}
