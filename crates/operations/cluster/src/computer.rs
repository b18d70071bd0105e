//! What this computer remembers of a cluster outside its folders, and so knows after those are deleted or put back.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use weir_backup::{Place, Register};
use weir_runtime::{Host, real};

/// Where it does so. That is not in the user's home, which may be a machine's folder.
pub(crate) fn folder() -> Result<PathBuf> {
    let user = rustix::process::getuid().as_raw();
    let root = PathBuf::from(format!("/var/tmp/weir-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&root)?;
    ensure!(fs::symlink_metadata(&root)?.uid() == user, "{} belongs to another user", root.display());
    Ok(root)
}

/// The folder for the cluster with this `mark`.
pub(crate) fn folder_for(mark: u64) -> Result<PathBuf> {
    let root = folder()?;
    let folder = root.join(format!("{mark:016x}"));
    fs::create_dir_all(&folder)?;
    [&folder, &root].into_iter().try_for_each(|made| crate::sync_parent(made))?;
    Ok(folder)
}

/// Its record of the incarnations of the cluster with this `mark`.
pub(crate) fn register(host: &Host, mark: u64) -> Register {
    let folder = folder_for(mark).inspect_err(|error| {
        tracing::error!("this incarnation is not recorded in /var/tmp, so a later one may get lower numbers: {error}");
    });
    Register(Vec::from_iter(folder.map(|it| Place::folder(host, real::folder(&it), it.display().to_string()))))
}

/// When a file was made, if its file system shows that. No program can set it, so no copy has the same.
pub(crate) fn birth(file: &fs::Metadata) -> Option<u64> {
    let birth = file.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    (!birth.is_zero()).then_some(birth.as_nanos() as u64)
}

/// Inodes are the second choice, since some file systems number them afresh at each mount, and a new disk gives out the
/// same ones as the old.
pub(crate) fn birth_of(path: &Path) -> Result<u64> {
    let metadata = fs::metadata(path)?;
    Ok(birth(&metadata).unwrap_or(metadata.ino()))
}
