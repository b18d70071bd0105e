//! Which file a machine runs as the job's program.
//!
//! The catalog names a program by its digest. Each machine keeps a copy of its own in `programs/DIGEST/`, so whatever
//! later happens to the original changes nothing. A machine that has neither runs no part of the job, and says so.
//!
//! The billing job's program is `weir` itself. A machine that runs that very `weir` needs no copy.
//!
//! The program that took a savepoint may be the only one that can read it, so its copy stays for as long as the savepoint.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, OnceCell, watch};
use weir::program::{Image, OWN_IMAGE, Vouched};
use weir_catalog::job::{JobRelease, ListSavepoints, OfferFirstProgram, Program, Release, ReleaseId, Savepoint};
use weir_meta::Voters;

use super::Site;
use crate::job::QUORUM_PATIENCE;

const FOLDER: &str = "programs";
/// A catalog that has stopped stays so until it is restarted.
const HALTED_PAUSE: Duration = Duration::from_secs(5);
/// How often, and how many times, a machine asks after an upgrade that it has been told to expect.
const ASKING_PAUSE: Duration = Duration::from_secs(1);
const ASKINGS: usize = 90;

/// What a machine says of the job's program.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum ProgramReport {
    /// It has the one that the catalog names, or has needed none.
    #[default]
    Sound,
    /// It has offered the file with this digest as the first program, and too few others have.
    Offered(String),
    /// It lacks the program. This says what to do.
    Lacking(String),
}

/// One machine's programs.
pub(crate) struct Programs {
    /// The machine's folder.
    dir: PathBuf,
    /// The running `weir`.
    own_image: OnceCell<Image>,
    /// How the last attempt to start one of the job's processes went.
    pub(super) report: RefCell<ProgramReport>,
    /// As last heard. Until then it is release 0, which the catalog fences if it is out of date.
    release: watch::Sender<Release>,
    expected: Notify,
    /// The file that was last hashed. The lock also keeps two copies from being made at once.
    hashed: Arc<Mutex<Option<Image>>>,
}

impl Programs {
    pub fn new(dir: &Path) -> Programs {
        let (own_image, report, release, expected, hashed) = Default::default();
        Programs { dir: dir.to_owned(), own_image, report, release, expected, hashed }
    }

    /// Follows the catalog, and removes the copies that it no longer names.
    pub async fn follow(&self, voters: &Voters) -> Infallible {
        tokio::select! {
            never = self.watch(voters) => never,
            never = self.watch_savepoints(voters) => never,
            never = self.keep_watch_on_leader(voters) => never,
        }
    }

    /// Says that the release may change soon.
    pub fn expect_upgrade(&self) {
        self.expected.notify_one();
    }

    /// A watch alone takes 10 s to give up on a silent leader, and the job stands still from the switch until the
    /// machines hear of it. A query finds the next leader at once, and the watch follows it.
    async fn keep_watch_on_leader(&self, voters: &Voters) -> Infallible {
        loop {
            self.expected.notified().await;
            for _ in 0..ASKINGS {
                tokio::time::sleep(ASKING_PAUSE).await;
                _ = voters.query(JobRelease).await;
            }
        }
    }

    async fn watch(&self, voters: &Voters) -> Infallible {
        loop {
            let known = self.release.borrow().clone();
            let Ok(release) = voters.watch(JobRelease, &known).await else {
                tokio::time::sleep(HALTED_PAUSE).await;
                continue;
            };
            self.release.send_replace(release);
            self.tidy(voters, None).await;
        }
    }

    async fn watch_savepoints(&self, voters: &Voters) -> Infallible {
        let mut known = BTreeMap::new();
        loop {
            let Ok(savepoints) = voters.watch(ListSavepoints, &known).await else {
                tokio::time::sleep(HALTED_PAUSE).await;
                continue;
            };
            let before = std::mem::replace(&mut known, savepoints);
            for program in programs_of(&known) {
                if let Err(error) = self.keep_own_or_other(program).await {
                    tracing::warn!("this machine lacks the program of a savepoint: {error:#}");
                }
            }
            if before.keys().any(|name| !known.contains_key(name)) {
                self.tidy(voters, None).await;
            }
        }
    }

    async fn keep_own_or_other(&self, program: &Program) -> Result<Vouched> {
        let is_own = self.own_image().await?.digest() == program.digest;
        self.keep_from(if is_own { OWN_IMAGE } else { &program.path }.into(), program).await
    }

    /// The release that the job's processes should be of.
    pub fn release(&self) -> Release {
        self.release.borrow().clone()
    }

    /// Waits until that is no longer `release`.
    pub async fn superseded(&self, release: ReleaseId) {
        _ = self.release.subscribe().wait_for(|newest| newest.id != release).await;
    }

    pub(super) fn reporting<T>(&self, search: Result<T>) -> Result<T> {
        let lack = search.as_ref().err().map(|error| ProgramReport::Lacking(format!("{error:#}")));
        self.report.replace(lack.unwrap_or_default());
        search
    }

    async fn own_image(&self) -> Result<&Image> {
        self.own_image.get_or_try_init(|| self.read(OWN_IMAGE.as_ref())).await
    }

    /// Copies the running `weir` if it is the job's program, since the machine is about to become another.
    pub async fn keep_own_image(&self) -> Result<()> {
        let own = self.own_image().await?.digest();
        let Some(program) = self.release().program.filter(|program| program.digest == own) else { return Ok(()) };
        self.keep_own_or_other(&program).await.map(drop)
    }

    /// This machine's copy of `program`, which is made if there is no sound one.
    pub async fn keep(&self, program: &Program) -> Result<Vouched> {
        self.keep_from(program.path.clone().into(), program).await
    }

    async fn keep_from(&self, original: PathBuf, program: &Program) -> Result<Vouched> {
        let (copy, digest) = (copy_of(program, &self.dir)?, &program.digest);
        let mut hashed = self.hashed.clone().lock_owned().await;
        if !hash_if_changed(&mut hashed, &copy).await.is_ok_and(|found| found.digest() == digest) {
            let (copy, program) = (copy.clone(), program.clone());
            // The copying goes on if this is cancelled, so it must have the lock.
            let make = move || copy_exactly(&original, &program, &copy).map(|()| hashed);
            hashed = tokio::task::spawn_blocking(make).await??;
        }
        hash_if_changed(&mut hashed, &copy).await?.vouched_by(program)
    }

    pub async fn read(&self, path: &Path) -> Result<Image> {
        hash_if_changed(&mut *self.hashed.lock().await, path).await
    }

    /// Removes every copy but those that the catalog names, and that of a `candidate`.
    ///
    /// It asks the catalog, since what this machine last heard may lack a program that is needed.
    pub async fn tidy(&self, voters: &Voters, candidate: Option<&Program>) {
        // In this order: a program that is no longer the job's can take no more savepoints.
        let ask = async { anyhow::Ok((voters.query(JobRelease).await?, voters.query(ListSavepoints).await?)) };
        let Ok(Ok((Release { program, next, .. }, savepoints))) = tokio::time::timeout(QUORUM_PATIENCE, ask).await
        else {
            return;
        };
        let needed = Vec::from_iter(program.iter().chain(&next).chain(candidate).chain(programs_of(&savepoints)));
        let _turn = self.hashed.lock().await;
        for copy in fs::read_dir(self.dir.join(FOLDER)).into_iter().flatten().flatten() {
            if !needed.iter().any(|needed| copy.file_name() == needed.digest.as_str()) {
                _ = fs::remove_dir_all(copy.path());
            }
        }
    }
}

impl Site {
    /// The file to run for `release`.
    pub(crate) async fn find_program(&self, release: &Release) -> Result<Vouched> {
        let program = release.program.as_ref().context("the job has no program yet: see `weir status`")?;
        let Program { path, digest, .. } = program;
        if self.config().settings.job.is_none()
            && let Ok(own) = self.programs.own_image().await?.vouched_by(program)
        {
            return Ok(own);
        }
        let advice =
            || format!("put the file with the SHA-256 {digest} at {path}, or deploy another with `weir upgrade`");
        self.programs.keep(program).await.with_context(advice)
    }

    /// Offers the catalog this machine's file as the job's first program, and again whenever the file changes.
    pub(super) async fn offer_first_program(&self) -> Infallible {
        let mut offered = None;
        while !self.voters.query(JobRelease).await.is_ok_and(|release| release.program.is_some()) {
            let found = self.first_program().await.context("put it there, or run `weir upgrade`");
            if let Ok(program) = self.programs.reporting(found) {
                self.programs.report.replace(ProgramReport::Offered(program.digest.clone()));
                let offer = OfferFirstProgram { machine: self.machine().name, program: program.clone() };
                if offered.as_ref() != Some(&program)
                    && self.in_session(async |meta| meta.execute(offer).map(Ok).await).await.is_ok()
                {
                    offered = Some(program);
                }
            }
            self.host.sleep(ASKING_PAUSE).await;
        }
        std::future::pending().await
    }

    async fn first_program(&self) -> Result<Program> {
        let program = |path: &Path, image: &Image| Program {
            path: path.to_string_lossy().into(),
            digest: image.digest().to_owned(),
            drops: BTreeSet::new(),
        };
        let Some(path) = &self.config().settings.job else {
            return Ok(program(&self.weir, self.programs.own_image().await?));
        };
        let program = program(path, &self.programs.read(path).await?);
        self.programs.keep(&program).await.map(|_| program)
    }
}

fn programs_of(savepoints: &BTreeMap<String, Option<Savepoint>>) -> impl Iterator<Item = &Program> {
    savepoints.values().flatten().filter_map(|savepoint| savepoint.program.as_ref())
}

/// Where the machine with the folder `dir` keeps its copy of `program`.
pub fn copy_of(Program { path, digest, .. }: &Program, dir: &Path) -> Result<PathBuf> {
    ensure!(digest.len() == 64 && digest.bytes().all(|it| it.is_ascii_hexdigit()), "that is not a SHA-256");
    Ok(dir.join(FOLDER).join(digest).join(Path::new(path).file_name().context("that is not a file's path")?))
}

async fn hash_if_changed(hashed: &mut Option<Image>, path: &Path) -> Result<Image> {
    if let Some(image) = hashed.as_ref().filter(|image| image.is_still_at(path)) {
        return Ok(image.clone());
    }
    let path = path.to_owned();
    Ok(hashed.insert(tokio::task::spawn_blocking(move || Image::read(&path)).await??).clone())
}

/// The SHA-256 of a program's file, as `sha256sum` prints it.
pub fn digest_of(path: &Path) -> Result<String> {
    Ok(Image::read(path)?.digest().to_owned())
}

/// The copy is hashed too, since the original may be changing.
fn copy_exactly(original: &Path, program: &Program, copy: &Path) -> Result<()> {
    let check = |path: &Path| Image::read(path)?.vouched_by(program);
    check(original)?;
    let draft = copy.with_file_name(".draft");
    let write = || -> io::Result<()> {
        fs::create_dir_all(copy.parent().expect("it lies in a folder"))?;
        _ = fs::remove_file(&draft);
        fs::copy(original, &draft)?;
        crate::private::restrict(&draft)?;
        File::open(&draft)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", draft.display()))?;
    check(&draft)?;
    fs::rename(&draft, copy)?;
    Ok(copy.ancestors().take(3).try_for_each(crate::sync_parent)?)
}
