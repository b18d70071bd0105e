//! Founding a local cluster from a backup.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use weir_backup::Backup;
use weir_catalog::plan::Duty;

use super::{HOST, Layout, LocalCluster, anchors, draft, ports};
use crate::backups::{Filling, Location, RestoreOptions, Restored};
use crate::machine::Succession;
use crate::{Machine, Spread, machine};

/// Is there from the end of a restore until a command has seen its cluster serve.
pub(super) const RECEIPT_FILE: &str = "restore.unstarted";

/// What a restore has done, for the next run of the same command if this one is killed before it has told.
#[derive(Serialize, Deserialize)]
struct Receipt {
    /// Made of the backup's moment and the options.
    request: u64,
    succession: Option<Succession>,
    mark: u64,
    own_group: Option<String>,
    is_doubted: bool,
    #[serde(default)]
    awaits_upgrade: bool,
}

impl Receipt {
    fn request(backup: &Backup, layout: &RestoredLayout, options: &RestoreOptions) -> u64 {
        let moment = (backup.cluster().fingerprint(), backup.catalog().history.timelines.latest());
        SipHasher13::new().hash(format!("{moment:?} {layout:?} {options:?}").as_bytes())
    }

    fn write(dir: &Path, request: u64, restored: &Restored) -> Result<()> {
        let Restored { succession, mark, own_group, is_doubted, awaits_upgrade, .. } = restored.clone();
        let receipt =
            serde_json::to_vec(&Receipt { request, succession, mark, own_group, is_doubted, awaits_upgrade })?;
        fs::write(dir.join(RECEIPT_FILE), receipt)?;
        Ok(fs::File::open(dir.join(RECEIPT_FILE))?.sync_all()?)
    }

    fn find(dir: &Path, request: u64, backup: &Backup) -> Option<Restored> {
        let receipt: Receipt = serde_json::from_slice(&fs::read(dir.join(RECEIPT_FILE)).ok()?).ok()?;
        let is_answer = receipt.request == request && LocalCluster::exists(dir);
        let Receipt { succession, mark, own_group, is_doubted, awaits_upgrade, .. } = receipt;
        is_answer.then(|| Restored {
            summary: backup.summary(),
            succession,
            mark,
            own_group,
            is_doubted,
            awaits_upgrade,
            is_repeat: true,
        })
    }
}

/// The shape of a local cluster that is restored.
#[derive(Clone, Debug, Default)]
pub struct RestoredLayout {
    /// How many machines. Without it, as many as the original had.
    pub machines: Option<u16>,
    /// How many workers in all. Without it, as many as the original had, and one for each machine if there are more now.
    pub workers: Option<u16>,
    /// Whether it is secured even if the original was not.
    pub is_secure: bool,
    /// The original's folder of credentials, whose authority and users it keeps. Without it they are new.
    pub credentials: Option<PathBuf>,
}

impl LocalCluster {
    /// Makes a cluster in `dir` from a backup. It starts nothing.
    pub fn restore_from(
        weir: impl AsRef<Path>,
        dir: &Path,
        from: &Location,
        layout: &RestoredLayout,
        options: &RestoreOptions,
    ) -> Result<(LocalCluster, Restored)> {
        let is_new = !dir.exists();
        let restored = from.read(options.at_ms, async |backup| {
            if let Some(restored) = Receipt::find(dir, Receipt::request(backup, layout, options), backup) {
                return Ok(restored);
            }
            let (dir, _turn) = draft::take_folder(dir)?;
            let unfinished = dir.join(machine::UNFINISHED_FILE);
            let attempt = machine::begin_attempt(&dir)?;
            let outcome = make(backup, &dir, layout, options, attempt).await.inspect_err(|_| _ = draft::discard(&dir));
            // The next run must know the claim of this one for its own.
            if outcome.is_ok() || !backup.may_be_claimed_by(attempt).await {
                fs::remove_file(unfinished)?;
            }
            outcome.inspect_err(|_| _ = is_new.then(|| fs::remove_dir(&dir)))
        })?;
        Ok((LocalCluster::open_any(weir, dir)?, restored))
    }
}

async fn make(
    backup: &Backup,
    dir: &Path,
    wanted: &RestoredLayout,
    options: &RestoreOptions,
    attempt: u64,
) -> Result<Restored> {
    let shape = &backup.catalog().plan.wanted;
    let original = shape.machines.iter().filter(|machine| machine.duty != Duty::Removed);
    let original = Vec::from_iter(original.map(Machine::described_in));
    let machines = wanted.machines.unwrap_or(original.len().try_into()?);
    let workers = match u16::try_from(shape.workers())? {
        workers if workers > 0 && usize::from(machines) > original.len() => workers.max(machines),
        workers => workers,
    };
    let is_secure = wanted.is_secure || wanted.credentials.is_some() || backup.circumstances().is_secured;
    let layout = Layout { machines, workers: wanted.workers.unwrap_or(workers), is_secure, ..Layout::default() };
    let added_ports = backup.catalog().plan.jobs.values().map(|job| u32::from(job.ports_on_each(machines))).sum();
    let mut config = draft::describe(dir, &layout, Spread::default(), &original, added_ports)?;
    config.deploy_anew(backup);
    // Clients are led to the new cluster only if the original will not take writes again. They must not write to a rehearsal.
    let former = backup.circumstances().folder.as_ref().map(Path::new);
    let is_deleted = former.is_some_and(|former| {
        original.iter().all(|it| it.host == HOST && !machine::is_folder(&former.join(&it.name)))
            && anchors::is_deleted(config.id, &Vec::from_iter(shape.machines.iter().map(Machine::described_in)))
    });
    let heir = options.heir(backup, attempt, is_deleted);
    if let Some(former) = former
        && (heir.replaces || heir.is_first(backup).await)
    {
        ports::inherit(dir, &mut config.machines, former, &original)?;
    }

    let machines = config.machines.iter().map(|machine| (machine, dir.join(&machine.name))).collect();
    let filling = Filling::plan(backup, &config, machines, &options.connections, heir, false).await?;
    draft::begin(&config, dir)?;
    if let Some(root) = config.security.as_ref().map(|security| dir.join(&security.credentials)) {
        match &wanted.credentials {
            Some(original) => config.inherit_credentials(original, &root)?,
            None => config.create_credentials(&root)?,
        }
    }
    for machine in &config.machines {
        machine::make_folder(&config, machine, &dir.join(&machine.name))?;
    }
    let restored = filling.fill().await?;
    anchors::forget(config.id, &config.machines);
    anchors::cast(&config, dir);
    Receipt::write(dir, Receipt::request(backup, wanted, options), &restored)?;
    draft::finish(dir)?;
    Ok(restored)
}
