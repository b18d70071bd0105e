//! Which file a machine runs as the job's program.
//!
//! An upgrade names a program by its digest. Each machine keeps a copy of its own in `programs/DIGEST/`, so whatever
//! later happens to the original changes nothing. A machine that has neither runs no part of the job, and says so.
//!
//! The program that the job began with is run where it lies, so that a new build takes over when the cluster is next
//! started. The machine reports it if that file goes or changes in between.

use std::cell::RefCell;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ring::digest;
use tokio::sync::{Mutex, Notify, watch};
use weir::ProgramId;
use weir_catalog::job::{JobRelease, Program, Release, ReleaseId};
use weir_meta::Voters;

use super::first_program::Build;

/// A catalog that has stopped stays so until it is restarted.
const HALTED_PAUSE: Duration = Duration::from_secs(5);
/// How often, and how many times, a machine asks after an upgrade that it has been told to expect.
const ASKING_PAUSE: Duration = Duration::from_secs(1);
const ASKINGS: usize = 90;

/// One machine's programs.
pub(crate) struct Programs {
    /// Which build of the first program this machine runs.
    pub(super) build: Build,
    folder: PathBuf,
    /// The one that the job began with. It is run where it lies.
    pub(super) first: RefCell<PathBuf>,
    /// As last heard. Until then it is release 0, which the catalog fences if it is out of date.
    release: watch::Sender<Release>,
    expected: Notify,
    /// The file that was last hashed. The lock also keeps two copies from being made at once.
    hashed: Mutex<Option<(Stamp, String)>>,
}

/// Changes whenever a file does.
type Stamp = (u64, u64, i64, i64, u64);

impl Programs {
    pub fn new(dir: &Path, first: PathBuf) -> Programs {
        let (release, expected, hashed) = Default::default();
        Programs {
            build: Build::default(),
            folder: dir.join("programs"),
            first: first.into(),
            release,
            expected,
            hashed,
        }
    }

    /// Follows the catalog, and removes the copies that it no longer names.
    pub async fn follow(&self, voters: &Voters) -> Infallible {
        tokio::select! {
            never = self.watch(voters) => never,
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
            self.release.send_replace(release.clone());
            self.tidy(&release, None).await;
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

    /// The file to run for `release`, and what to tell it that it is.
    pub async fn find(&self, release: &Release) -> Result<(PathBuf, ProgramId)> {
        let (path, digest) = match &release.program {
            None => {
                let first = self.first.borrow().clone();
                (first.clone(), self.digest_of(&first).await?)
            }
            Some(program) => {
                let advice = || format!("put the program with the SHA-256 {} at {}", program.digest, program.path);
                (self.keep(program).await.with_context(advice)?, program.digest.clone())
            }
        };
        Ok((path, ProgramId { release: release.id, digest: Some(digest) }))
    }

    /// This machine's copy of `program`, which is made if there is no sound one.
    pub async fn keep(&self, program: &Program) -> Result<PathBuf> {
        let Program { path, digest, .. } = program.clone();
        ensure!(digest.len() == 64 && digest.bytes().all(|it| it.is_ascii_hexdigit()), "that is not a SHA-256");
        let copy = self.folder.join(&digest).join(Path::new(&path).file_name().context("that is not a file's path")?);
        let mut hashed = self.hashed.lock().await;
        if !hash_if_changed(&mut hashed, &copy).await.is_ok_and(|found| found == digest) {
            let copy = copy.clone();
            tokio::task::spawn_blocking(move || copy_exactly(Path::new(&path), &digest, &copy)).await??;
        }
        Ok(copy)
    }

    pub async fn digest_of(&self, path: &Path) -> Result<String> {
        hash_if_changed(&mut *self.hashed.lock().await, path).await
    }

    /// Removes every copy but those that `release` names, and that of a `candidate`.
    pub async fn tidy(&self, Release { program, next, .. }: &Release, candidate: Option<&Program>) {
        let _turn = self.hashed.lock().await;
        for copy in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if !program.iter().chain(next).chain(candidate).any(|needed| copy.file_name() == needed.digest.as_str()) {
                _ = fs::remove_dir_all(copy.path());
            }
        }
    }
}

async fn hash_if_changed(hashed: &mut Option<(Stamp, String)>, path: &Path) -> Result<String> {
    let file = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    let stamp = (file.dev(), file.ino(), file.ctime(), file.ctime_nsec(), file.len());
    if let Some((_, digest)) = hashed.as_ref().filter(|(known, _)| *known == stamp) {
        return Ok(digest.clone());
    }
    let path = path.to_owned();
    let digest = tokio::task::spawn_blocking(move || digest_of(&path)).await??;
    *hashed = Some((stamp, digest.clone()));
    Ok(digest)
}

/// The SHA-256 of a program's file, as `sha256sum` prints it.
pub fn digest_of(path: &Path) -> Result<String> {
    let hash = || {
        ensure!(fs::metadata(path)?.is_file(), "it is not a file");
        let (mut file, mut hasher) = (File::open(path)?, digest::Context::new(&digest::SHA256));
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
        }
        Ok(hasher.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect())
    };
    hash().with_context(|| format!("cannot read {}", path.display()))
}

/// The copy is hashed too, since the original may be changing.
fn copy_exactly(original: &Path, digest: &str, copy: &Path) -> Result<()> {
    let check = |path: &Path| {
        let found = digest_of(path)?;
        ensure!(found == digest, "{} is another file, with the SHA-256 {found}", original.display());
        Ok(())
    };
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
