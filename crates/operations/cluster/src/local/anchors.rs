//! Showing that a local cluster's folder was deleted, and not just renamed or unmounted.
//!
//! The folder of one that has a backup holds an empty file, its *anchor*, which has a second name outside. The file
//! system counts the names, so one is left only once the folder is deleted, wherever it had been moved to by then.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::Result;
use weir_catalog::sessions::ClusterId;

use crate::{Config, Machine, computer};

const ANCHOR: &str = "folder.anchor";

/// Gives the cluster in `dir` an anchor. Without one it is never taken for deleted, so a failure does no harm.
pub(crate) fn cast(config: &Config, dir: &Path) {
    _ = try_to_cast(config, dir).inspect_err(|error| tracing::warn!("cannot anchor {}: {error}", dir.display()));
}

/// A copy of a folder has another file for an anchor.
pub(super) fn renew(config: &Config, dir: &Path) {
    if dir.join(ANCHOR).exists() {
        cast(config, dir);
    }
}

fn try_to_cast(config: &Config, dir: &Path) -> Result<()> {
    let anchor = dir.join(ANCHOR);
    let own = File::options().create(true).append(true).open(&anchor)?.metadata()?;
    crate::sync_parent(&anchor)?;
    let name =
        format!("{ANCHOR}-{}-{:x}", config.machines[0].ports.kafka, own.ino() ^ computer::birth_of(&anchor)? << 1);
    let link = computer::folder_for(config.id.realm().mark())?.join(&name);
    if !link.exists() && fs::hard_link(&anchor, &link).is_err() {
        // A hard link cannot leave its file system. A symbolic one that leads nowhere counts as a folder that may return.
        let beside = dir.canonicalize()?.with_file_name(format!(".weir-{name}"));
        _ = symlink(&beside, &link);
        fs::hard_link(&anchor, beside)?;
    }
    Ok(crate::sync_parent(&link)?)
}

/// Whether some folder of `cluster` had the ports of these `machines`, and all that did are deleted.
pub(super) fn is_deleted(cluster: ClusterId, machines: &[Machine]) -> bool {
    let links = links(cluster, machines).unwrap_or_default();
    !links.is_empty() && links.iter().all(|link| link.metadata().is_ok_and(|anchor| anchor.nlink() == 1))
}

/// Says that the folders of `cluster` with the ports of these `machines` have been replaced. One that runs again casts anew.
pub(super) fn forget(cluster: ClusterId, machines: &[Machine]) {
    links(cluster, machines).unwrap_or_default().iter().for_each(|link| _ = fs::remove_file(link));
}

fn links(cluster: ClusterId, machines: &[Machine]) -> Result<Vec<PathBuf>> {
    let starts = Vec::from_iter(machines.iter().map(|machine| format!("{ANCHOR}-{}-", machine.ports.kafka)));
    let entries = fs::read_dir(computer::folder_for(cluster.realm().mark())?)?.collect::<Result<Vec<_>, _>>()?;
    let has_ports = |entry: &&fs::DirEntry| starts.iter().any(|it| entry.file_name().to_string_lossy().starts_with(it));
    Ok(entries.iter().filter(has_ports).map(fs::DirEntry::path).collect())
}
