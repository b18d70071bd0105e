//! Keeps the computer's other users out of all that Weir writes.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::Path;

use rustix::fs::Mode;

const OWNER_ONLY: u32 = 0o700;

/// From now on, every file and folder that this process or its children make is for their owner alone.
pub fn make_new_files_private() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// Makes a folder that is wholly Weir's, or closes one that was opened, as a restored copy may be.
pub(crate) fn make_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    restrict(path)
}

/// Makes a folder that a person has named. One that already holds something may be shared, like `/tmp`, and stays as it is.
pub(crate) fn adopt_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    let is_unused = fs::read_dir(path)?.flatten().all(|entry| entry.file_name() == "lost+found");
    if is_unused { restrict(path) } else { Ok(()) }
}

/// Closes a folder or a program to others, unless it is another user's, as a container's volume may be.
pub(crate) fn restrict(path: &Path) -> io::Result<()> {
    match fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY)) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        outcome => outcome,
    }
}

/// Gives all that root has made in `dir` to the owner of `dir`, whose service could not open it otherwise.
pub(crate) fn hand_to_owner(dir: &Path) -> io::Result<()> {
    let folder = dir.metadata()?;
    if !rustix::process::geteuid().is_root() || folder.uid() == 0 {
        return Ok(());
    }
    let mut paths = vec![dir.to_owned()];
    // A store's folder may be a link to another disk. Any link is followed only to what that owner has already.
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_symlink() && path.metadata().is_ok_and(|target| target.is_dir() && target.uid() == folder.uid()) {
            paths.push(path);
        }
    }
    while let Some(parent) = paths.pop() {
        for entry in fs::read_dir(parent)? {
            let (path, found) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
            // A file with a second name was not made here.
            if path.ends_with("lost+found") || !found.is_dir() && found.nlink() > 1 {
                continue;
            }
            if found.uid() == 0 {
                lchown(&path, Some(folder.uid()), Some(folder.gid()))?;
            }
            paths.extend(found.is_dir().then_some(path));
        }
    }
    Ok(rustix::fs::syncfs(fs::File::open(dir)?)?)
}

/// Warns if others may read the file at `path`, which holds a secret.
pub(crate) fn warn_if_readable(path: &Path) {
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o004 != 0) {
        let path = path.display();
        tracing::warn!(
            "other users may read {path}, and so take over a cluster without credentials: `chmod 600 {path}`"
        );
    }
}
