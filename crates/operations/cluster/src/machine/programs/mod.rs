//! Which file a machine runs as the job's program.
//!
//! The catalog names a program by its digest. Each machine keeps a copy of its own in `programs/DIGEST/`, so whatever
//! later happens to the original changes nothing. A machine that can get none runs no part of the job, and says so.
//!
//! The billing job's program is `weir` itself. A machine that runs that very `weir` needs its copy only after a restart.
//!
//! The program that took a savepoint may be the only one that can read it, so its copy stays for as long as the savepoint.

mod build;
mod copies;
pub mod sql;
mod upkeep;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, OnceCell, watch};
use tokio::task::spawn_blocking;
use weir::program::{Image, OBSOLETE, OWN_IMAGE, Vouched};
use weir_catalog::job::{JobRelease, ListSavepoints, OfferFirstProgram, Program, Release, ReleaseId, Savepoint};
use weir_catalog::jobs::ListAddedPrograms;
use weir_meta::Voters;

pub(crate) use self::build::is_obsolete;
pub use self::build::{check_versions, is_weir};
pub(crate) use self::copies::download_program;
pub use self::copies::{PIECE_PATH, Piece, copy_of};
use super::Site;

pub(super) const FOLDER: &str = "programs";
/// A catalog that has stopped stays so until it is restarted.
const HALTED_PAUSE: Duration = Duration::from_secs(5);
/// How often, and how many times, a machine asks after an upgrade that it has been told to expect.
const ASKING_PAUSE: Duration = Duration::from_secs(1);
const ASKINGS: usize = 90;
/// For a program to say what it was built with.
const VERSION_PATIENCE: Duration = Duration::from_secs(10);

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
#[derive(Default)]
pub(crate) struct Programs {
    /// The running `weir`.
    own_image: OnceCell<Image>,
    /// How the last attempt to start one of the job's processes went.
    pub(super) report: RefCell<ProgramReport>,
    /// The copies that it should have and cannot make, in words. Unknown until it has first tried.
    pub(super) uncopied: RefCell<Option<Vec<String>>>,
    /// As last heard. Until then it is release 0, which the catalog fences if it is out of date.
    release: watch::Sender<Release>,
    savepoints: RefCell<BTreeMap<String, Option<Savepoint>>>,
    /// The files of the added jobs.
    added: RefCell<Vec<(Program, bool)>>,
    /// The release, the savepoints or those have changed.
    changed: Notify,
    expected: Notify,
    /// The programs of the upgrades that this machine is carrying out.
    held: RefCell<Vec<Weak<Program>>>,
    /// The files that have been hashed.
    hashed: Mutex<BTreeMap<PathBuf, Image>>,
    /// For the digest of each program that has been asked, whether its build is obsolete.
    obsolete: RefCell<BTreeMap<String, bool>>,
    /// Copies are made and removed one at a time.
    writing: Mutex<()>,
    finishing: Arc<Mutex<()>>,
}

impl Programs {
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
            self.changed.notify_one();
        }
    }

    async fn watch_savepoints(&self, voters: &Voters) -> Infallible {
        loop {
            let known = self.savepoints.borrow().clone();
            let Ok(savepoints) = voters.watch(ListSavepoints, &known).await else {
                tokio::time::sleep(HALTED_PAUSE).await;
                continue;
            };
            self.savepoints.replace(savepoints);
            self.changed.notify_one();
        }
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
        self.own_image.get_or_try_init(|| hash(OWN_IMAGE.into())).await
    }

    async fn is_own_image(&self, program: &Program) -> bool {
        self.own_image().await.is_ok_and(|own| own.digest() == program.digest)
    }

    /// Hashes the file, unless it is as it was the last time.
    pub async fn read(&self, path: &Path) -> Result<Image> {
        let mut hashed = self.hashed.lock().await;
        if !hashed.get(path).is_some_and(|image| image.is_still_at(path)) {
            hashed.insert(path.to_owned(), hash(path.to_owned()).await?);
        }
        Ok(hashed[path].clone())
    }

    /// Keeps the copy of a program that the catalog does not name yet, until the result is dropped.
    pub fn hold(&self, program: Program) -> Rc<Program> {
        let (program, mut held) = (Rc::new(program), self.held.borrow_mut());
        held.retain(|other| other.strong_count() > 0);
        held.push(Rc::downgrade(&program));
        program
    }

    fn held(&self) -> Vec<Program> {
        self.held.borrow().iter().filter_map(Weak::upgrade).map(Rc::unwrap_or_clone).collect()
    }
}

impl Site {
    /// Follows the catalog, and keeps the copies as it needs them.
    pub(super) async fn follow_programs(&self) -> Infallible {
        let Site { programs, voters, .. } = self;
        tokio::select! {
            never = programs.watch(voters) => never,
            never = programs.watch_savepoints(voters) => never,
            never = self.watch_added_programs() => never,
            never = programs.keep_watch_on_leader(voters) => never,
            never = self.look_after_copies() => never,
        }
    }

    async fn watch_added_programs(&self) -> Infallible {
        loop {
            let known = self.programs.added.borrow().clone();
            let may_have_any = !known.is_empty() || !self.plan.borrow().jobs.is_empty();
            match OptionFuture::from(may_have_any.then(|| self.voters.watch(ListAddedPrograms, &known))).await {
                Some(Ok(programs)) => {
                    self.programs.added.replace(programs);
                    self.programs.changed.notify_one();
                }
                _ => self.host.sleep(HALTED_PAUSE).await,
            }
        }
    }

    /// The file to run for `release`.
    pub(crate) async fn find_program(&self, release: &Release) -> Result<Vouched> {
        let program = release.program.as_ref().context("the job has no program yet: see `weir status`")?;
        if let Some(planned) = Vouched::of_plan(program)? {
            return Ok(planned);
        }
        let Program { path, digest, .. } = program;
        let own = async || self.programs.own_image().await?.vouched_by(program);
        if self.config().settings.job.is_none()
            && let Ok(own) = own().await
        {
            return Ok(own);
        }
        let advice =
            || format!("put the file with the SHA-256 {digest} at {path}, or deploy another with `weir upgrade`");
        let copy = match self.keep(program).await {
            Ok(copy) => copy,
            Err(error) => return own().await.or(Err(error)).with_context(advice),
        };
        ensure!(
            !self.is_obsolete(program).await,
            "{OBSOLETE}. Build the job again, and run `weir upgrade --job PATH`. For billing, PATH is this `weir`"
        );
        Ok(copy)
    }

    /// Whether this machine has a copy of `program`, and that was built with a release whose programs must not be run.
    pub(crate) async fn is_obsolete(&self, program: &Program) -> bool {
        if let Some(&known) = self.programs.obsolete.borrow().get(&program.digest) {
            return known;
        }
        let Ok(Some(copy)) = self.sound_copy(program).await else { return false };
        let answer = self.host.timeout(VERSION_PATIENCE, spawn_blocking(move || is_obsolete(copy.path()))).await;
        // Whoever runs a program that cannot answer reports what is wrong with it.
        let Ok(Ok(Ok(answer))) = answer else { return false };
        self.programs.obsolete.borrow_mut().insert(program.digest.clone(), answer);
        answer
    }

    /// Offers the catalog this machine's file as the job's first program, and again whenever the file changes.
    pub(super) async fn offer_first_program(&self) -> Infallible {
        let mut offered = None;
        loop {
            let found = match self.voters.query(JobRelease).await.unwrap_or_default() {
                Release { program: Some(_), .. } => return std::future::pending().await,
                Release { outdated: Some(outdated), .. } => self.rebuilt_program(&outdated).await,
                _ => self
                    .program_at(self.config().settings.job.as_deref())
                    .await
                    .context("put it there, or run `weir upgrade`"),
            };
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
    }

    /// This `weir` if the job's program was `weir`, and otherwise the file at the same path, once it has been rebuilt.
    async fn rebuilt_program(&self, outdated: &Program) -> Result<Program> {
        // Machines always keep a copy of a job's own program, but not of `weir`.
        let was_weir = match self.sound_copy(outdated).await? {
            Some(copy) => spawn_blocking(move || is_weir(copy.path())).await??,
            None => self.config().settings.job.is_none(),
        };
        let rebuilt = async {
            if was_weir {
                return self.program_at(None).await;
            }
            let image = self.programs.read(outdated.path.as_ref()).await?;
            ensure!(image.digest() != outdated.digest, "it was built with an earlier release of Weir");
            let file = image.on_trial()?;
            spawn_blocking(move || check_versions(file.path())).await??;
            self.program_at(Some(outdated.path.as_ref())).await
        };
        let advice = || {
            format!(
                "build the job again with this release of Weir, and put it at {}, or deploy it with `weir upgrade`",
                outdated.path
            )
        };
        Ok(Program { drops: outdated.drops.clone(), ..rebuilt.await.with_context(advice)? })
    }

    /// The program at `path`, or else this `weir`.
    async fn program_at(&self, path: Option<&Path>) -> Result<Program> {
        let program = |path: &Path, image: &Image| Program {
            path: path.to_string_lossy().into(),
            digest: image.digest().to_owned(),
            drops: BTreeSet::new(),
            plan: None,
        };
        let Some(path) = path else {
            return Ok(program(&self.weir, self.programs.own_image().await?));
        };
        if sql::is_sql(path) {
            let planned =
                sql::plan(path.to_string_lossy().into(), sql::read_statements(path)?, [].into(), Default::default());
            return Ok(planned.await?.0);
        }
        let program = program(path, &self.programs.read(path).await?);
        self.keep_from_path(&program).await.map(|_| program)
    }
}

fn programs_of(savepoints: &BTreeMap<String, Option<Savepoint>>) -> impl Iterator<Item = &Program> {
    savepoints.values().flatten().filter_map(|savepoint| savepoint.program.as_ref())
}

async fn hash(path: PathBuf) -> Result<Image> {
    spawn_blocking(move || Image::read(&path)).await?
}

/// The SHA-256 of a program's file, as `sha256sum` prints it.
pub fn digest_of(path: &Path) -> Result<String> {
    Ok(Image::read(path)?.digest().to_owned())
}
