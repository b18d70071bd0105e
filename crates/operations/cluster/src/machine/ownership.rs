//! Whose a folder is, and in what format. A machine checks this before it reads or writes anything else there.
//!
//! The processes cannot tell a wrong folder from a damaged one. A voter drops a journal that it cannot read, and a store
//! deletes the copies that are not its own.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::XattrFlags;
use weir_catalog::sessions::ClusterId;
use weir_runtime::{Deployment, Format};

use super::UNFINISHED_FILE;
use crate::config::remembered_plan;
use crate::{Config, Role};

/// Which files and folders it has, and the form of those that have no version of their own.
///
/// The note is raised at the start, and keeps the first release out. A later change must wait for the cluster version.
const FORMAT: Format = Format { name: "the machine's folder", oldest: FIRST_RELEASE_FORMAT, version: 8 };
const FIRST_RELEASE_FORMAT: u32 = 7;
const FORMAT_NOTE: &str = "format";
const OWNER_NOTE: &str = "owner";
/// A folder of the first deployment needs none.
const DEPLOYMENT_NOTE: &str = "deployment";
/// The store's folder may be a disk of its own, so it names its owner too. It holds only copies, any of which may be
/// damaged, so the label is an extended attribute of the folder. A copy of the folder may lack that, but its files' names tell too.
const LABEL: &str = "user.weir.owner";

/// One machine of one cluster.
pub(super) struct Owner {
    machine: String,
    cluster: ClusterId,
    deployment: Deployment,
}

impl Owner {
    pub fn new(config: &Config, machine: &str) -> Owner {
        Owner { machine: machine.to_owned(), cluster: config.id, deployment: config.deployment }
    }

    /// Fails unless `dir` is this owner's, or holds no data. It changes nothing.
    pub fn check(&self, dir: &Path) -> Result<()> {
        let (format, owner) = (read_note(&dir.join(FORMAT_NOTE))?, read_note(&dir.join(OWNER_NOTE))?);
        // Folders from before there were versions have the start of the id itself, and no note of their format.
        let is_oldest = owner == Some(format!("machine {} of cluster {:08x}", self.machine, self.cluster.0 >> 96));
        if let Some(format) = format.as_deref().or(is_oldest.then_some("0")) {
            FORMAT.check(format).with_context(|| format!("cannot use {}", dir.display()))?;
        }
        owner.iter().try_for_each(|owner| self.check_is(owner, dir))?;
        let store = dir.join(Role::Store.name());
        self.check_label(&store)?;

        ensure!(
            format.is_some() || !(holds_data(&dir.join(Role::Meta.name()))? || holds_data(&store)?),
            "{} holds data, but its file `{FORMAT_NOTE}` is missing or blank. Nothing was changed. If you are sure that \
             this version of Weir wrote the folder, put the line `{}` in that file. Otherwise move the folder away: \
             with an empty one, the machine catches up from the others",
            dir.display(),
            FORMAT.version
        );
        self.check_deployment(dir)
    }

    /// Its history would pass for one that this cluster has lost. A folder that was emptied may serve any deployment.
    fn check_deployment(&self, dir: &Path) -> Result<()> {
        let (found, wanted) = (deployment_of(dir)?, self.deployment);
        ensure!(
            found == wanted.to_string() || !holds_machine(dir)? || dir.join(UNFINISHED_FILE).exists(),
            "{} belongs to the deployment {found}, and cluster.toml describes {wanted}: one of them is a restored copy, \
             such as a rehearsal. Nothing was changed. Check --dir and --config, or move the folder away: with an empty \
             one, the machine catches up from the others",
            dir.display()
        );
        Ok(())
    }

    /// Makes `dir` this owner's, if it may be.
    pub fn claim(&self, dir: &Path) -> Result<()> {
        self.check(dir)?;
        if deployment_of(dir)? != self.deployment.to_string() {
            write_durably(&dir.join(DEPLOYMENT_NOTE), &format!("{}\n", self.deployment))?;
        }
        for (name, note) in [(OWNER_NOTE, self.describe()), (FORMAT_NOTE, FORMAT.version.to_string())] {
            let path = dir.join(name);
            // A folder of an earlier version becomes one of this, before anything in it does.
            if read_note(&path)?.as_ref() != Some(&note) {
                write_durably(&path, &format!("{note}\n"))?;
            }
        }
        Ok(())
    }

    /// Makes a store's folder this owner's, if it is nobody else's.
    pub fn claim_store(&self, store: &Path) -> Result<()> {
        self.check_label(store)?;
        // Some file systems have no such attributes. The notes in the folder above then have to do.
        _ = rustix::fs::setxattr(store, LABEL, self.describe().as_bytes(), XattrFlags::CREATE);
        Ok(())
    }

    fn check_label(&self, store: &Path) -> Result<()> {
        let mut label = [0; 1024];
        if let Ok(length) = rustix::fs::getxattr(store, LABEL, &mut label) {
            self.check_is(&String::from_utf8_lossy(&label[..length]), store)?;
        }
        let mark = weir_meta::mark_of_store(self.cluster, &self.machine);
        match names_in(store)?.iter().any(|name| weir_meta::is_of_another_store(name, &mark)) {
            true => self.check_is("another machine, by the names of its files", store),
            false => Ok(()),
        }
    }

    fn check_is(&self, owner: &str, dir: &Path) -> Result<()> {
        let (us, dir) = (self.describe(), dir.display());
        ensure!(
            owner == us,
            "{dir} belongs to {owner}, not to {us}. Nothing was changed. Check --dir, --name and --config"
        );
        Ok(())
    }

    fn describe(&self) -> String {
        format!("machine {} of cluster {:016x}", self.machine, self.cluster.realm().mark())
    }
}

/// Whether `dir` is some machine's folder.
pub(crate) fn is_folder(dir: &Path) -> bool {
    dir.join(OWNER_NOTE).is_file()
}

/// Whether `dir` was written by 0.1.0, and no later release has started on it.
pub(crate) fn is_of_first_release(dir: &Path) -> bool {
    read_note(&dir.join(FORMAT_NOTE)).is_ok_and(|note| note == Some(FIRST_RELEASE_FORMAT.to_string()))
}

fn deployment_of(dir: &Path) -> Result<String> {
    Ok(read_note(&dir.join(DEPLOYMENT_NOTE))?.unwrap_or_else(|| Deployment::default().to_string()))
}

/// Whether `dir` has anything of a cluster's history.
pub(crate) fn holds_machine(dir: &Path) -> Result<bool> {
    Ok(holds_data(&dir.join(Role::Meta.name()))?
        || holds_data(&dir.join(Role::Store.name()))?
        // `weir up` gives an empty folder the plan before any machine has claimed it.
        || remembered_plan(dir).is_founded() && dir.join(OWNER_NOTE).exists())
}

/// Whether `folder` has a voter's journal or a store's copies, of any version.
pub(super) fn holds_data(folder: &Path) -> Result<bool> {
    Ok(names_in(folder)?.iter().any(|name| name.contains(".journal") || name.contains(".extent")))
}

fn names_in(folder: &Path) -> Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    empty_if_missing(folder, fs::read_dir(folder).and_then(|entries| entries.map(name).collect()))
}

/// A file of one line. A power cut before its sync leaves nothing, or zeros, and no process had started by then.
fn read_note(path: &Path) -> Result<Option<String>> {
    let bytes = empty_if_missing(path, fs::read(path))?;
    Ok(Some(String::from_utf8_lossy(&bytes).trim_matches(['\0', '\n']).to_owned()).filter(|note| !note.is_empty()))
}

/// What cannot be read must not pass for empty.
fn empty_if_missing<T>(path: &Path, outcome: io::Result<Vec<T>>) -> Result<Vec<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        outcome => outcome.with_context(|| format!("cannot read {}", path.display())),
    }
}

fn write_durably(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let draft = path.with_extension("new");
        fs::write(&draft, text)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(&draft, path)?;
        crate::sync_parent(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
