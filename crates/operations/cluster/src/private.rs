//! Keeps the computer's other users out of all that Weir writes.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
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

/// Warns if others may read the file at `path`, which holds a secret.
pub(crate) fn warn_if_readable(path: &Path) {
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o004 != 0) {
        let path = path.display();
        tracing::warn!(
            "other users may read {path}, and so take over a cluster without credentials: `chmod 600 {path}`"
        );
    }
}
