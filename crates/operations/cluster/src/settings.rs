//! Showing and changing the cluster's settings, as any machine does it.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use weir::S3Objects;
use weir_backup::Place;
use weir_catalog::extents::{DeletableObjects, ExtentId, ForeignObjects};
use weir_catalog::incarnations::{IsSystemAwaited, SYSTEM_TIMEOUT, System};
use weir_catalog::intents::Intent;
use weir_catalog::job::{Epoch, ImportProgress, ImportState};
use weir_catalog::jobs::JobId;
use weir_catalog::plan::ReadPlan;
use weir_catalog::settings::Deletions;
use weir_catalog::settings::LedgerFiles;
use weir_catalog::{Catalog, Query, settings};
use weir_engine::stored;
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;
use weir_store::Store;

use crate::backups::systems::{Shared, Systems};
pub use crate::config::show_setting;
use crate::job::{QUORUM_PATIENCE, check_systems, next_checkpoint, query};
use crate::machine::Site;
use crate::{Config, Settings};

const LONGEST_WAIT: Duration = Duration::from_secs(300);
const MOST_NAMED_TOPICS: usize = 10;

/// What `weir set` asks for. Asking twice is the same as asking once.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Set {
    /// As `weir settings` shows it, or the name of a whole outside system.
    pub name: String,
    /// As a person would write it, or in TOML, or `default`.
    pub value: String,
    /// How long to wait for a checkpoint if the job is restarted, five minutes at most. Without it, not at all.
    #[serde(default, with = "humantime_serde")]
    pub patience: Option<Duration>,
    /// The absolute path of a program to check an outside system with, in place of the job's.
    #[serde(default)]
    pub checker: Option<PathBuf>,
    /// Whether it may delete records or changes. Machines of 0.3.0 would not ask, and refuse a request that says either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delete: Option<bool>,
}

/// A change of settings that was not refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changed {
    /// Each setting that is now another, with its old value and its new.
    pub settings: BTreeMap<String, (Value, Value)>,
    /// What it meant for the job.
    pub job: JobOutcome,
}

/// What a change of settings meant for the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobOutcome {
    /// It went on as it was, or has not begun.
    Undisturbed,
    /// It was restarted, and has completed this checkpoint since.
    Restarted(Epoch),
    /// It was restarted, and has completed no checkpoint yet.
    Stalled,
}

/// Every setting by name, as the catalog has it now.
pub async fn list(site: &Site) -> Result<BTreeMap<String, Value>> {
    Ok(current(site).await?.named_settings())
}

/// Checks a change, makes it, and waits until the job has completed a checkpoint if it had to be restarted.
pub async fn set(site: &Site, intent: Option<Intent>, request: Set) -> Result<Changed> {
    let Set { name, value, patience, checker, delete } = request;
    let config = current(site).await?;
    if config.with_setting(&name, &value).is_ok_and(|edited| edited.connections.s3 != config.connections.s3) {
        until_objects_can_be_named(site).await.context("nothing was changed")?;
    }
    let under = |shared: &settings::Settings| {
        let (settings, connections) = Settings::from_catalog(shared);
        Config { settings, connections, ..config.clone() }
    };
    let change = async |meta: &Meta| {
        let edit = |shared: &settings::Settings| {
            let edited = under(shared).with_setting(&name, &value)?;
            ensure!(
                edited.settings.ledger_files == LedgerFiles::Stores || meta.version() >= ClusterVersion::THIRD,
                "the ledger can use a bucket only after `weir raise-version`"
            );
            let is_allowed = edited.settings.subnets.is_empty() || meta.version() >= ClusterVersion::THIRD;
            ensure!(is_allowed, "`subnets` needs cluster version 3: run `weir raise-version` first");
            Ok(edited.settings.to_catalog(&edited.connections))
        };
        let check = async |shared: &settings::Settings, systems| {
            crate::added_jobs::check_new_systems(site, &meta.query(ReadPlan).await, [&config, &under(shared)], shared)
                .await?;
            check_log(site, meta, shared).await?;
            check_systems(site.job(JobId::FIRST), checker.as_deref(), shared, systems, config.workers()).await
        };
        if delete != Some(true) {
            check_keeps_all(meta, edit).await?;
        }
        stored::change_settings(meta, edit, check).await
    };
    let (from, to) = site.for_operator(intent, change).await?;

    let (old, new) = (under(&from), under(&to));
    let is_waiting = new.settings.awaits_import && query(site, ImportState).await? != ImportProgress::Over;
    let job = match from.restart_job_for(&to) && config.workers() > 0 && !is_waiting {
        true => match site
            .host
            .timeout(patience.unwrap_or_default().min(LONGEST_WAIT), next_checkpoint(site.job(JobId::FIRST)))
            .await
        {
            Ok(epoch) => JobOutcome::Restarted(epoch?),
            Err(_) => JobOutcome::Stalled,
        },
        false => JobOutcome::Undisturbed,
    };
    let (old, new) = (old.named_settings(), new.named_settings());
    let values = |name: &String| [&old, &new].map(|settings| settings.get(name).cloned().unwrap_or_default());
    let both = old.keys().chain(new.keys()).map(|name| (name.clone(), values(name).into()));
    Ok(Changed { settings: both.filter(|(_, (old, new))| old != new).collect(), job })
}

/// Fails if what `edit` makes of the settings would delete anything that the cluster has now.
async fn check_keeps_all(meta: &Meta, edit: impl Fn(&settings::Settings) -> Result<settings::Settings>) -> Result<()> {
    let old = stored::settings(meta).await;
    let Some(new) = edit(&old).ok().filter(|new| new.keep_less_than(&old) != (false, false)) else { return Ok(()) };
    let Deletions { records, epochs } = Catalog::from_pieces(&meta.copy_catalog().await)?.deletions_by(&new);
    let mut losses = Vec::from_iter(records.iter().map(|(topic, count)| format!("up to {count} records of `{topic}`")));
    if losses.len() > MOST_NAMED_TOPICS {
        losses = vec![format!("up to {} records of {} topics", records.values().sum::<u64>(), records.len())];
    }
    losses.extend((epochs > 0).then(|| format!("the changes of {epochs} epochs")));
    ensure!(
        losses.is_empty(),
        "that would delete {}, for good. Nothing was changed. If you mean it, add --delete",
        losses.join(", ")
    );
    Ok(())
}

/// The check of a bucket writes an object. After a cold start none is named while an outside system is awaited, and that may
/// be the lost bucket that is being replaced.
async fn until_objects_can_be_named(site: &Site) -> Result<()> {
    if query(site, ReadPlan).await?.version < ClusterVersion::SECOND {
        return Ok(());
    }
    let waiting = async {
        for system in [System::Bucket, System::Database, System::Sinks] {
            site.voters.watch(IsSystemAwaited(system), &true).await?;
        }
        Ok(())
    };
    let waited = site.host.timeout(SYSTEM_TIMEOUT + QUORUM_PATIENCE, waiting).await;
    waited.context("the cluster still waits for its bucket or its database: see `weir status`")?
}

/// Fails if `new` leads away from the log's or the ledger's objects. Other keys for the same folder do not.
async fn check_log(site: &Site, meta: &Meta, new: &settings::Settings) -> Result<()> {
    let folder = |shared| Settings::from_catalog(shared).1.s3.map(|s3| (s3.endpoint, s3.region, s3.bucket, s3.prefix));
    let old = stored::settings(meta).await;
    if folder(&old) != folder(new) {
        Store::new(site.host.clone(), meta.clone()).with_bucket(S3Objects::of_cluster).check_offloaded(new).await?;
        check_unshared(site, meta, &old, new).await?;
    }
    Ok(())
}

/// A restored or reincarnated copy has the original's id, and so the same folder under any one prefix.
async fn check_unshared(site: &Site, meta: &Meta, old: &settings::Settings, new: &settings::Settings) -> Result<()> {
    let Some(s3) = Settings::from_catalog(new).1.s3 else { return Ok(()) };
    let objects = Rc::new(S3Objects::new(&s3));
    crate::bucket::check(site, meta, objects.clone()).await?;
    let bucket = Place::bucket(&site.host, objects);
    let listed = bucket.objects_of(meta.cluster()).await?;
    if listed.is_empty() {
        return Ok(());
    }
    let catalog = Catalog::from_pieces(&meta.copy_catalog().await)?;
    let systems = Systems::of(Settings::from_catalog(old).1, &catalog);
    let name = systems.shared_bucket(&Settings::from_catalog(new).1);
    let sign = match name {
        // Objects that were copied into a forerunner's folder do not vouch for the others there.
        Some(Shared::WithForerunner(_)) => listed.iter().find_map(|&id| catalog.extents.sign_of_another(&[id])),
        _ => match catalog.extents.sign_of_another(&listed) {
            None => first_not_copied(site, meta, old, catalog.extents.maybe_of_original(&listed)).await,
            sign => sign,
        },
    };
    let Some(sign) = sign else { return Ok(()) };
    if is_inherited(&catalog, &listed, name) {
        return Ok(());
    }
    bail!(
        "{} has objects of another incarnation of this cluster, such as {:016x}. Nothing was changed. Name another \
         prefix. If that incarnation is gone for good, delete its objects first",
        bucket.location(),
        sign.0
    )
}

/// The first of some `objects` that the folder of the `old` settings lacks, and so cannot have been copied from.
async fn first_not_copied(
    site: &Site,
    meta: &Meta,
    old: &settings::Settings,
    objects: Vec<ExtentId>,
) -> Option<ExtentId> {
    let mut present = BTreeSet::new();
    if let Some(s3) = Settings::from_catalog(old).1.s3.filter(|_| !objects.is_empty()) {
        let bucket = Place::bucket(&site.host, Rc::new(S3Objects::new(&s3)));
        present.extend(bucket.objects_of(meta.cluster()).await.unwrap_or_default());
    }
    objects.into_iter().find(|object| !present.contains(object))
}

/// Whether `listed` is a copy of the folder that a reincarnation has left to this cluster. That has no sign of the present
/// incarnation if it was copied, or lost, before this could write there.
fn is_inherited(catalog: &Catalog, listed: &[ExtentId], name: Option<Shared>) -> bool {
    let spares_others = match name {
        Some(Shared::WithForerunner(_)) => false,
        Some(Shared::WithOriginal(_)) => true,
        None => DeletableObjects(listed.to_vec()).answer(catalog).is_empty(),
    };
    let is_needed = listed.iter().any(|&id| id.is_object() && catalog.extents.contains(id));
    spares_others && is_needed && ForeignObjects(listed.to_vec()).answer(catalog).is_empty()
}

async fn current(site: &Site) -> Result<Config> {
    let plan = Some(query(site, ReadPlan).await?).filter(|plan| plan.is_founded());
    Ok(site.config().following(&plan.context("the cluster is only just being founded: try again")?))
}
