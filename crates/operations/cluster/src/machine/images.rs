//! Telling a voter's folder from an image of its whole disk, which has the same files with the same times of birth.
//!
//! There are two signs. The disks under it have other serial numbers than it has noted. Or this computer has seen it at a
//! later count than it has. A disk that is moved to another computer shows neither.

use std::collections::BTreeSet;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};

use crate::computer;

/// What a folder notes of itself, again and again while its voter runs.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sighting {
    /// Random, since folders that are made at one moment have the same id.
    name: u64,
    count: u64,
    disks: BTreeSet<String>,
}

impl Sighting {
    pub const FILE: &str = "sighting";

    /// That which `folder` has. One of an earlier release has none.
    pub fn last(folder: &Path) -> Sighting {
        fs::read(folder.join(Sighting::FILE)).ok().and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default()
    }

    /// The one that follows it, now.
    pub fn next(&self, folder: &Path) -> Result<Sighting> {
        let device = folder.metadata()?.dev();
        let disks = disks_under(format!("/sys/dev/block/{}:{}", major(device), minor(device)).as_ref());
        let name = if self.count == 0 { RandomState::new().hash_one(device) } else { self.name };
        Ok(Sighting { name, count: self.count + 1, disks })
    }

    /// Whether the folder with this `id`, which has this sighting and is now seen as `next`, lies in an image.
    pub fn shows_image(&self, next: &Sighting, id: u64) -> bool {
        // The disks of an array may be replaced one at a time.
        let has_other_disks = !self.disks.is_empty() && !next.disks.is_empty() && self.disks.is_disjoint(&next.disks);
        let remembered =
            memory_of(id ^ self.name).ok().and_then(|path| fs::read_to_string(path).ok()?.parse::<u64>().ok());
        has_other_disks || remembered.is_some_and(|count| count > self.count)
    }

    /// Has this computer remember it, once the folder has it for sure. A memory that is lost only notices less.
    pub fn remember(&self, id: u64) {
        _ = memory_of(id ^ self.name).map(|path| fs::write(path, self.count.to_string()));
    }
}

/// A service of systemd has a `/var/tmp` of its own, which goes when it stops, and is given this folder instead.
fn memory_of(id: u64) -> Result<PathBuf> {
    let folder = std::env::var_os("CACHE_DIRECTORY").map_or_else(computer::folder, |folder| Ok(folder.into()))?;
    Ok(folder.join(format!("folder-{id:016x}")))
}

/// Names for the disks that the block `device` of sysfs is made of, as far as they have any.
fn disks_under(device: &Path) -> BTreeSet<String> {
    if device.join("partition").exists() {
        return disks_under(&device.join(".."));
    }
    let read =
        |name: &str| Some(fs::read_to_string(device.join(name)).ok()?.trim().to_owned()).filter(|it| !it.is_empty());
    let of_loop = || Some(computer::birth_of(read("loop/backing_file")?.as_ref()).ok()?.to_string());
    let own = ["wwid", "device/wwid", "serial"].into_iter().find_map(read).or_else(of_loop);
    let parts = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten();
    parts.flat_map(|part| disks_under(&part.path())).chain(own).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_folder_with_none_of_its_former_disks_lies_in_an_image() {
        let sysfs = tempfile::tempdir().unwrap();
        for (file, text) in
            [("sda/device/wwid", "a\n"), ("sda/sda1/partition", "1"), ("vdb/serial", "b"), ("vdc/serial", "")]
        {
            let path = sysfs.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        }
        fs::create_dir_all(sysfs.path().join("md0/slaves")).unwrap();
        for (name, part) in [("sda1", "sda/sda1"), ("vdb", "vdb")] {
            std::os::unix::fs::symlink(sysfs.path().join(part), sysfs.path().join("md0/slaves").join(name)).unwrap();
        }
        let on = |device: &str| Sighting { name: 0, count: 1, disks: disks_under(&sysfs.path().join(device)) };
        let id = computer::birth_of(sysfs.path()).unwrap();
        let moves =
            [("sda/sda1", "vdb"), ("sda", "sda/sda1"), ("md0", "vdb"), ("sda", "md0"), ("vdb", "vdc"), ("none", "vdb")];
        assert_eq!(
            moves.map(|(from, to)| on(from).shows_image(&on(to), id)),
            [true, false, false, false, false, false]
        );
        assert_eq!(Vec::from_iter(on("md0").disks), ["a", "b"]);
    }
}
