//! Filling a real machine's folder from a backup.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use weir_catalog::plan::Duty;

use super::folder::{Folder, handing_over};
use super::ownership::{holds_machine, is_folder};
use super::programs;
use crate::backups::{Backup, Filling, Location, RestoreOptions, Restored};
use crate::config::{forget_plan, remembered_plan};
use crate::{Config, Machine, Role};

/// Is there until the folder has all that it needs. No machine starts from it until then.
pub(crate) const UNFINISHED_FILE: &str = "restore.unfinished";

/// Makes `dir` the folder of the machine `name`, in a cluster that is founded from a backup. It stands in for
/// [`format`](super::format), on every machine.
pub fn restore(file: &Config, name: &str, dir: &Path, from: &Location, options: &RestoreOptions) -> Result<Restored> {
    file.check_founding_voters()?;
    let unfinished = dir.join(UNFINISHED_FILE);
    let check_unused = || {
        let is_used = holds_machine(dir)?;
        let dir = dir.display();
        ensure!(!is_used || unfinished.exists(), "{dir} holds a machine. Nothing was changed. Choose an empty folder");
        Ok(())
    };
    check_unused()?;
    if !is_folder(dir) {
        refuse_others_files(dir)?;
    }
    let restored = from.read(options.at_ms, async |backup| {
        let kept = as_the_backup_has_it(file, backup);
        if kept.is_none() {
            file.check_survival()?;
        }
        let config = kept.as_ref().unwrap_or(file);
        ensure!(
            config.machine(name).is_ok() || file.machine(name).is_err(),
            "{name} had been removed from the cluster when it was backed up. Nothing was changed. Restore the machines \
             that it had, {}. To use others, describe them with `weir configure --from`",
            Vec::from_iter(config.machines.iter().map(|it| it.name.as_str())).join(", ")
        );
        let machine = config.machine(name)?;
        let plan = async |attempt| {
            let heir = options.heir(backup, attempt, false);
            Filling::plan(backup, config, vec![(machine, dir.to_owned())], &options.connections, heir, kept.is_some())
                .await
        };
        // A restore that is refused leaves no folder behind.
        if !unfinished.exists() {
            plan(0).await?;
        }
        let _folder = Folder::take(dir, config, machine)?;
        check_unused()?;
        let filling = plan(begin_attempt(dir)?).await?;
        empty(dir)?;
        let restored = filling.fill().await.inspect_err(|_| _ = empty(dir))?;
        fs::remove_file(&unfinished)?;
        crate::sync_parent(&unfinished)?;
        Ok(restored)
    });
    handing_over(dir, restored)
}

/// A restore empties these folders, and so would delete what somebody else keeps there.
fn refuse_others_files(dir: &Path) -> Result<()> {
    for folder in [Role::Meta.name(), Role::Store.name(), programs::FOLDER].map(|name| dir.join(name)) {
        let mut entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        ensure!(
            dir.join(UNFINISHED_FILE).exists() || entries.all(|entry| entry.file_name() == "lost+found"),
            "{} is not empty. Nothing was changed. Choose an empty folder",
            folder.display()
        );
    }
    Ok(())
}

/// The machines that the cluster had, if `file` is its own, and still lists one that was removed.
fn as_the_backup_has_it(file: &Config, backup: &Backup) -> Option<Config> {
    let plan = &backup.catalog().plan;
    let listed = || file.machines.iter().filter_map(|it| Some((it, plan.wanted.machine(&it.name)?)));
    // The operator may have mended the file, by giving the successor's host to the old name.
    let lists_successor = listed().any(|(_, planned)| planned.is_added);
    let is_stale = listed().any(|(machine, planned)| {
        planned.duty == Duty::Removed && (lists_successor || machine.host == Machine::described_in(planned).host)
    });
    (is_stale && file.deployment == backup.circumstances().deployment).then(|| file.following(plan))
}

/// Marks `dir` as unfinished. Gives a number that stays the same until that ends, and that no copy of `dir` has.
pub(crate) fn begin_attempt(dir: &Path) -> Result<u64> {
    let path = dir.join(UNFINISHED_FILE);
    let noted = fs::read_to_string(&path).ok().and_then(|text| text.parse::<u64>().ok());
    let random = noted.unwrap_or_else(rand::random);
    if noted.is_none() {
        fs::write(&path, random.to_string())?;
    }
    File::open(&path)?.sync_all()?;
    crate::sync_parent(&path)?;
    Ok(random ^ crate::computer::birth_of(&path)?)
}

/// Deletes what a restore has written. The folders stay, since a disk may be mounted on one.
fn empty(dir: &Path) -> Result<()> {
    for folder in [Role::Meta.name(), Role::Store.name()].map(|name| dir.join(name)).iter().filter(|it| it.exists()) {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.is_file() {
                fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
    }
    if remembered_plan(dir).is_founded() {
        forget_plan(dir)?;
    }
    let programs = dir.join(programs::FOLDER);
    if programs.exists() { Ok(fs::remove_dir_all(programs)?) } else { Ok(()) }
}

pub(crate) fn refuse_unfinished(dir: &Path) -> Result<()> {
    let is_unfinished = dir.join(UNFINISHED_FILE).exists();
    ensure!(!is_unfinished, "the restore of {} was not finished: run `weir restore` again", dir.display());
    Ok(())
}
