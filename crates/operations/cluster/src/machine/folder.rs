//! A machine's folder, which one machine of one cluster uses at a time.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};

use super::ownership::{Owner, is_folder};
use crate::config::{Config, Machine, Node, Role};
use crate::private;

const LOCK_FILE: &str = "lock";
/// How long the processes of a killed machine get to die.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
/// A log that outgrows this is set aside, in place of the one set aside before.
const LARGEST_LOG_BYTES: u64 = 32 << 20;

/// A folder that is locked for as long as this, or any copy of `lock` in a child, is open.
pub(super) struct Folder {
    pub path: PathBuf,
    pub lock: File,
    owner: Owner,
}

impl Folder {
    /// Takes the folder, which may be missing or empty, for `machine`.
    pub fn take(dir: &Path, config: &Config, machine: &Machine) -> Result<Folder> {
        let owner = Owner::new(config, &machine.name);
        owner.check(dir)?;
        private::adopt_folder(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let path = dir.canonicalize()?;
        let lock = lock_stopped(dir)?;

        // A synced file is lost in a power cut all the same, unless the names of the folders above it are synced.
        crate::sync_parent(&path)?;
        owner.claim(&path)?;
        let folder = Folder { path, lock, owner };
        private::make_folder(&folder.path.join("logs"))?;
        for node in machine.nodes() {
            folder.home_of(node)?;
        }
        Ok(folder)
    }

    /// Where it is now. A process that was started under its former name would have a second, empty disk there.
    pub fn present_path(&self) -> PathBuf {
        // Linux adds to the name of a file that was deleted.
        let lock = fs::read_link(format!("/proc/self/fd/{}", self.lock.as_raw_fd())).ok();
        let lock = lock.filter(|lock| lock.ends_with(LOCK_FILE));
        lock.as_deref().and_then(Path::parent).unwrap_or(&self.path).to_owned()
    }

    /// The folder in which `node` works. It is made if it is missing.
    pub fn home_of(&self, node: Node) -> Result<PathBuf> {
        let home = self.home_named(&node.name())?;
        crate::sync_parent(&home)?;
        if node.role == Role::Store {
            self.owner.claim_store(&home)?;
        }
        Ok(home)
    }

    /// The same for a process that keeps nothing there.
    pub fn home_named(&self, name: &str) -> Result<PathBuf> {
        let home = self.present_path().join(name);
        private::make_folder(&home).with_context(|| format!("cannot create {}", home.display()))?;
        Ok(home)
    }
}

/// Ends a command that has written to `dir`, and may have been typed as root. Even one that has failed leaves files.
pub(super) fn handing_over<T>(dir: &Path, outcome: Result<T>) -> Result<T> {
    let handed = if is_folder(dir) { private::hand_to_owner(dir) } else { Ok(()) };
    let value = outcome?;
    handed.with_context(|| format!("cannot give the files in {} to its owner", dir.display()))?;
    Ok(value)
}

/// Locks the folder of a machine, which must not be running.
pub(super) fn lock_stopped(dir: &Path) -> Result<File> {
    let lock = File::options().read(true).append(true).create(true).open(dir.join(LOCK_FILE))?;
    let is_locked = crate::wait_for(LOCK_PATIENCE, || match lock.try_lock() {
        Err(TryLockError::WouldBlock) => None,
        outcome => Some(outcome),
    });
    is_locked.with_context(|| {
        format!("{} is in use by a running machine: stop that one, or choose another folder", dir.display())
    })??;
    Ok(lock)
}

/// Whether a machine surely runs in `dir`, however it was started. A copy that is made of hard links shares its lock.
pub(crate) fn is_in_use(dir: &Path) -> bool {
    let Ok(lock) = File::open(dir.join(LOCK_FILE)) else { return false };
    lock.metadata().is_ok_and(|it| it.nlink() == 1) && matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock))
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
