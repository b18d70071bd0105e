//! Telling a machine's folder that it is the cluster's from now on, and telling a folder from its copies.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use weir_catalog::backups::Closing;
use weir_catalog::incarnations::Reservation;
pub use weir_catalog::incarnations::Succession;
use weir_runtime::{Host, real};

use super::folder::lock_stopped;
use super::images::Sighting;
use super::is_folder;
use super::ownership::holds_data;
use crate::Role;
use crate::backups::Location;
use crate::computer::{self, birth_of};
use crate::config::{forget_plan, remembered_plan};

const BIRTH_NOTE: &str = "birth";
/// Lies beside an accepted loss whose number was reserved for another folder, of which this is a copy.
const COPIED_WORD: &str = "copied-with-its-number";
/// A copy from this long before a voter was killed can still be put back unnoticed.
const NOTE_LIFETIME: Duration = Duration::from_secs(1);

/// Marks the folder of a stopped machine, or those of all machines in `dir`, so that the cluster's next start begins an
/// incarnation. Returns them. It can be interrupted, and run again.
///
/// A loss opens a cluster that is closed for a final backup. That is marked as used, unless it is to do `without_backup`.
pub fn reincarnate(dir: &Path, succession: Succession, without_backup: bool) -> Result<Vec<PathBuf>> {
    let mut folders = if is_folder(dir) { vec![dir.to_owned()] } else { paths_in(dir)? };
    folders.retain(|folder| is_folder(folder));
    folders.sort();
    ensure!(
        !folders.is_empty(),
        "{} is neither a machine's folder nor a cluster's. Nothing was changed. A machine whose folder is empty needs \
         no command: just start it",
        dir.display()
    );
    let _locks = folders.iter().map(|folder| lock_stopped(folder)).collect::<Result<Vec<_>>>()?;
    ensure!(
        succession == Succession::AfterLoss || !folders.iter().any(|folder| has_loss(folder)),
        "a loss has been accepted in {} already, and that cannot be taken back. Nothing was changed. Leave out \
         --nothing-lost: epochs and offsets then jump, which loses nothing by itself",
        dir.display()
    );
    let reserved = real::run(dir, async |host| prepare(&host, &folders, succession, without_backup).await)?;
    // No store gives anything up before every voter here has been told.
    for folder in &folders {
        let home = folder.join(Role::Meta.name());
        // If it lies in an image, it must not count on for its original.
        _ = fs::remove_file(home.join(Sighting::FILE));
        // The word is for this very folder, and not for its copies.
        if home.is_dir() {
            id_of_folder(&home)?;
        }
        // The journal that the operator has taken out may have been the only one with those moves.
        if mark(&home, succession, reserved)? && !holds_data(&home)? && remembered_plan(folder).membership.has_moves() {
            forget_plan(folder)?;
        }
    }
    for folder in folders.iter().filter(|_| succession == Succession::AfterLoss) {
        let store = folder.join(Role::Store.name());
        if mark(&store, succession, None)? {
            let is_bookmark = |path: &PathBuf| path.to_str().is_some_and(weir_meta::is_bookmark);
            paths_in(&store)?.into_iter().filter(is_bookmark).try_for_each(fs::remove_file)?;
            File::open(&store)?.sync_all()?;
        }
    }
    Ok(folders)
}

/// Tells those outside the `folders` who must know. Gives the number for the incarnation, if a voter is among them.
async fn prepare(
    host: &Host,
    folders: &[PathBuf],
    succession: Succession,
    without_backup: bool,
) -> Result<Option<Reservation>> {
    let (jumps, mut newest) = (succession == Succession::AfterLoss, None);
    for home in folders.iter().map(|folder| folder.join(Role::Meta.name())).filter(|home| home.is_dir()) {
        let stored = weir_meta::stored_catalog(&*real::folder(&home)).await;
        let stored = stored.with_context(|| format!("cannot read {}", home.display()))?;
        newest = newest.into_iter().chain(stored).max_by_key(|(_, catalog)| catalog.history.timelines.latest());
    }
    let Some((mark, catalog)) = newest else { return Ok(None) };
    if let Some(closing) = catalog.backups.closing().filter(|_| jumps && !without_backup) {
        retire_backup(host, closing).await?;
    }
    Ok(Some(computer::register(host, mark).reserve(host, &catalog, jumps).await))
}

/// The catalog does not say how to reach a bucket, so only a folder is tried.
async fn retire_backup(host: &Host, closing: &Closing) -> Result<()> {
    let location = &closing.location;
    let refusal = format!(
        "the cluster was closed for a final backup to {location}, which cannot be marked as used from here. A restore of \
         it would give out offsets and epochs again. Nothing was changed. Put it back there, or open the cluster with \
         `weir backup --reopen`. If it is deleted or has been restored, or you will restore it only with --jump, add \
         --without-backup"
    );
    ensure!(Path::new(location).is_dir(), refusal);
    let is_retired = weir_backup::retire(&Location::Folder(location.into()).open(host), closing).await;
    ensure!(is_retired.context(refusal.clone())?, refusal);
    Ok(())
}

fn has_loss(folder: &Path) -> bool {
    folder.join(Role::Meta.name()).join(weir_meta::file_of(Succession::AfterLoss)).exists()
}

/// Whether a machine's `folder` has a journal that the cluster is to go on from, after a loss.
pub(super) fn has_restored_voter(folder: &Path) -> bool {
    has_loss(folder) && holds_data(&folder.join(Role::Meta.name())).unwrap_or(false)
}

/// Returns whether the machine has such a `home`.
fn mark(home: &Path, succession: Succession, reserved: Option<Reservation>) -> Result<bool> {
    let (exists, path) = (home.is_dir(), home.join(weir_meta::file_of(succession)));
    if exists {
        let mut file = create_in(home, &path).with_context(|| format!("cannot create {}", path.display()))?;
        reserved.iter().try_for_each(|reservation| write!(file, "{reservation}"))?;
        file.sync_all()?;
        _ = fs::remove_file(home.join(COPIED_WORD));
        crate::sync_parent(&path)?;
    }
    Ok(exists)
}

/// The file is given to the owner of `home`, who must read it even if root has run the command.
fn create_in(home: &Path, path: &Path) -> Result<File> {
    let (file, home) = (File::create(path)?, home.metadata()?);
    _ = fchown(&file, Some(home.uid()), Some(home.gid()));
    Ok(file)
}

fn paths_in(dir: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    paths.with_context(|| format!("cannot read {}", dir.display()))
}

/// A number that a voter's `folder` keeps when it is renamed or mounted elsewhere, and that no copy of its files has.
///
/// Old files may also be copied into the very same folder. So each call makes a new note, which has the time of its own
/// birth. One that was put back has another's, and the number then changes. So it does in an image of its disk.
pub fn id_of_folder(folder: &Path) -> Result<u64> {
    let renew = || {
        let turn = File::open(folder)?;
        turn.lock()?;
        let (note, draft) = (folder.join(BIRTH_NOTE), folder.join(BIRTH_NOTE).with_extension("new"));
        let text = if note.try_exists()? { fs::read(&note)? } else { Vec::new() };
        _ = fs::remove_file(&draft);
        let (mut file, birth) = (create_in(folder, &draft)?, birth_of(&draft)?);
        let kept = match String::from_utf8_lossy(&text).trim().split_once(' ') {
            None => Some(0),
            Some((noted, salt)) if noted.parse() == Ok(birth_of(&note)?) => salt.parse().ok(),
            Some(_) => None,
        };
        let (own, last) = (birth_of(folder)?, Sighting::last(folder));
        let sighting = last.next(folder)?;
        let salt = match kept.filter(|salt| !last.shows_image(&sighting, own ^ salt)) {
            Some(salt) => salt,
            None => {
                // That nothing is lost was said of another folder, which may have run since.
                _ = fs::remove_file(folder.join(weir_meta::file_of(Succession::NothingLost)));
                if folder.join(weir_meta::file_of(Succession::AfterLoss)).exists() {
                    create_in(folder, &folder.join(COPIED_WORD))?;
                }
                turn.sync_all()?;
                birth
            }
        };
        writeln!(file, "{birth} {salt}")?;
        file.sync_all()?;
        fs::rename(&draft, &note)?;
        crate::sync_parent(&note)?;

        // This comes second, or a crash could leave an image with the original's id and no sign.
        let file = create_in(folder, &draft)?;
        (&file).write_all(&serde_json::to_vec(&sighting)?)?;
        file.sync_all()?;
        fs::rename(&draft, folder.join(Sighting::FILE))?;
        turn.sync_all()?;
        sighting.remember(own ^ salt);
        anyhow::Ok(own ^ salt)
    };
    renew().context("cannot use the voter's folder")
}

/// If the `folder` of the voter `slot` was copied with a reserved number, reserves another, since the original may have
/// used that one. `mark` is the cluster's, and [`id_of_folder`] must have looked at the folder.
pub fn renew_copied_number(folder: &Path, mark: u64, slot: usize) -> Result<()> {
    let (sign, path) = (folder.join(COPIED_WORD), folder.join(weir_meta::file_of(Succession::AfterLoss)));
    if !sign.try_exists()? {
        return Ok(());
    }
    let word = if path.try_exists()? { Reservation::parse(&fs::read_to_string(&path)?) } else { Default::default() };
    if word.number > 0 {
        let renew = async |host: Host| anyhow::Ok(computer::register(&host, mark).renew(&host, word, slot).await);
        let (renewed, mut file) = (real::run(folder, renew)?, create_in(folder, &sign)?);
        write!(file, "{renewed}")?;
        file.sync_all()?;
        fs::rename(&sign, &path)?;
    } else {
        fs::remove_file(&sign)?;
    }
    Ok(crate::sync_parent(&path)?)
}

/// Has every copy that was made of a voter's `folder` so far change its [id](id_of_folder), if it is put back.
pub(crate) fn outdate_copies(folder: &Path) {
    if folder.join(BIRTH_NOTE).exists() {
        _ = id_of_folder(folder);
    }
}

/// Does that for as long as the voter runs, since its folder may be copied meanwhile.
pub fn keep_outdating_copies(folder: &Path) -> ! {
    loop {
        std::thread::sleep(NOTE_LIFETIME);
        outdate_copies(folder);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folders_that_were_made_at_one_moment_are_no_images_of_each_other() {
        let folders = [(); 8].map(|()| tempfile::tempdir().unwrap());
        let ids = folders.each_ref().map(|folder| birth_of(folder.path()).unwrap());
        assert_eq!(folders.each_ref().map(|folder| id_of_folder(folder.path()).unwrap()), ids);
    }

    #[test]
    fn a_folder_keeps_its_id_until_old_files_are_copied_into_it() {
        let folder = tempfile::tempdir().unwrap();
        let start = || {
            // The time of a birth is only as fine as the kernel's tick.
            std::thread::sleep(std::time::Duration::from_millis(20));
            id_of_folder(folder.path()).unwrap()
        };
        let (original, note) = (start(), folder.path().join(BIRTH_NOTE));
        let old = fs::read(&note).unwrap();
        assert_eq!(start(), original);
        fs::write(note, old).unwrap();
        let restored = start();
        assert!(restored != original && start() == restored);
    }
}
