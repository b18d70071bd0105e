//! A machine's folder, which one machine of one cluster uses at a time.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use weir_runtime::Format;

use crate::config::{Config, Machine};

/// Which files and folders it has, and the form of those that have no version of their own.
const FORMAT: Format = Format { name: "the machine's folder", version: 1 };
/// How long the processes of a killed machine get to die.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
/// A log that outgrows this is set aside, in place of the one set aside before.
const LARGEST_LOG_BYTES: u64 = 32 << 20;

/// A folder that is locked for as long as this, or any copy of `lock` in a child, is open.
pub(super) struct Folder {
    pub path: PathBuf,
    pub lock: File,
}

impl Folder {
    /// Takes the folder, which may be missing or empty, for `machine`.
    pub fn take(dir: &Path, config: &Config, machine: &Machine) -> Result<Folder> {
        let format = read_note(&dir.join("format"));
        format.iter().try_for_each(|it| FORMAT.check(it)).with_context(|| format!("cannot use {}", dir.display()))?;
        fs::create_dir_all(dir.join("logs")).with_context(|| format!("cannot create {}", dir.display()))?;
        let path = dir.canonicalize()?;
        let lock = File::options().read(true).append(true).create(true).open(path.join("lock"))?;
        let is_locked = crate::wait_for(LOCK_PATIENCE, || match lock.try_lock() {
            Err(TryLockError::WouldBlock) => None,
            outcome => Some(outcome),
        });
        is_locked.with_context(|| {
            format!("{} is in use by a running machine: stop that one, or choose another folder", dir.display())
        })??;

        let folder = Folder { path, lock };
        folder.check_owner(config, machine)?;
        if format.is_none() {
            write_note(&folder.path.join("format"), &FORMAT.version.to_string())?;
        }
        for node in machine.nodes() {
            fs::create_dir_all(folder.path.join(node.name()))?;
        }
        // A synced file is lost in a power cut all the same, unless the names of the folders above it are synced.
        File::open(&folder.path)?.sync_all()?;
        crate::sync_parent(&folder.path)?;
        Ok(folder)
    }

    fn check_owner(&self, config: &Config, machine: &Machine) -> Result<()> {
        let file = self.path.join("owner");
        let us = format!("machine {} of cluster {:016x}", machine.name, config.id.realm().0);
        // Folders from before there were versions have the start of the id itself, and no note of their format.
        let us_formerly = format!("machine {} of cluster {:08x}", machine.name, config.id.0 >> 96);
        match read_note(&file) {
            None => write_note(&file, &us)?,
            Some(owner) if owner == us_formerly => FORMAT.check(0)?,
            Some(owner) => ensure!(
                owner == us,
                "{} belongs to {owner}, not to {us}. Nothing was changed. Check --dir, --name and --config",
                self.path.display()
            ),
        }
        Ok(())
    }
}

/// A file of one line. A power cut before its sync leaves nothing, or zeros, and no process had started by then.
fn read_note(path: &Path) -> Option<String> {
    Some(fs::read_to_string(path).ok()?.trim_matches(['\0', '\n']).to_owned()).filter(|note| !note.is_empty())
}

fn write_note(path: &Path, note: &str) -> io::Result<()> {
    fs::write(path, format!("{note}\n"))?;
    File::open(path)?.sync_all()
}

/// Where the process `name` of the machine in `dir` writes its messages.
pub(crate) fn log_path(dir: &Path, name: &str) -> PathBuf {
    dir.join("logs").join(format!("{name}.log"))
}

pub(crate) fn open_log(dir: &Path, name: &str) -> io::Result<File> {
    fs::create_dir_all(dir.join("logs"))?;
    File::options().append(true).create(true).open(log_path(dir, name))
}

/// Keeps a log from filling the disk. Its writer appends, and so carries on at the start of the emptied file.
pub(super) fn trim_log(dir: &Path, name: &str) -> io::Result<()> {
    let path = log_path(dir, name);
    if fs::metadata(&path).is_ok_and(|metadata| metadata.len() > LARGEST_LOG_BYTES) {
        let set_aside = fs::copy(&path, path.with_extension("log.old"));
        open_log(dir, name)?.set_len(0)?;
        set_aside?;
    }
    Ok(())
}
