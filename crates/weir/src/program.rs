//! The one way to start a job's program.
//!
//! A path says nothing of what a file holds today. So a program is started only as a [`Vouched`], which is had by comparing
//! the file's digest with one that the catalog keeps. The process then makes sure that it runs that very file, and not
//! one that has replaced it meanwhile, or to which it has passed the call on.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use ring::digest;
use weir_catalog::job::{Program, ReleaseId};
use weir_engine::ProgramId;
use weir_runtime::version::Versions;

use crate::Launch;

/// The file that this process runs, even if another has since taken its path.
pub const OWN_IMAGE: &str = "/proc/self/exe";

/// The environment variable that gives `weir` the [plan](Program::plan) of a job in SQL.
pub const PLAN_VARIABLE: &str = "WEIR_PLAN";

const NO_WRAPPER: &str = "Its digest would not cover the job's code: give the job's own program";

/// What is wrong with a program whose build [is obsolete](Versions::is_obsolete).
pub const OBSOLETE: &str = "the job's program was built with Weir 0.2.0, and cannot run beside this release";

/// Changes whenever a file does.
pub type Stamp = (u64, u64, i64, i64, u64);

/// A file whose digest is known.
#[derive(Clone, Debug)]
pub struct Image {
    path: PathBuf,
    digest: String,
    stamp: Stamp,
    is_executable: bool,
}

impl Image {
    /// Reads all of the file.
    pub fn read(path: &Path) -> Result<Image> {
        let read = || {
            ensure!(fs::metadata(path)?.is_file(), "it is not a file");
            let (mut file, mut hasher) = (File::open(path)?, digest::Context::new(&digest::SHA256));
            let (stamp, mut magic, mut buffer) = (stamp_of(&file.metadata()?), [0; 4], vec![0; 1 << 16]);
            let is_executable = file.read_exact_at(&mut magic, 0).is_ok() && magic == *b"\x7fELF";
            while let length @ 1.. = file.read(&mut buffer)? {
                hasher.update(&buffer[..length]);
            }
            let digest = hexadecimal(hasher.finish());
            Ok(Image { path: path.to_owned(), digest, stamp, is_executable })
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Its SHA-256, as `sha256sum` prints it.
    pub fn digest(&self) -> &str {
        &self.digest
    }

    /// Whether it was read from `path`, and has not changed since.
    pub fn is_still_at(&self, path: &Path) -> bool {
        self.path == path && has_stamp(path, self.stamp)
    }

    /// Fails unless it is `program`, as a release or a savepoint in the catalog names it.
    pub fn vouched_by(&self, program: &Program) -> Result<Vouched> {
        let Image { path, digest, .. } = self;
        ensure!(*digest == program.digest, "{} is another file, with the SHA-256 {digest}", path.display());
        Ok(Vouched { is_on_trial: false, ..self.on_trial()? })
    }

    /// As a program that nobody has deployed. It can be asked only the questions that check something.
    pub fn on_trial(&self) -> Result<Vouched> {
        ensure!(self.is_executable, "{} is a script, or no program at all. {NO_WRAPPER}", self.path.display());
        Ok(Vouched { image: self.clone(), is_on_trial: true, plan: None })
    }
}

/// A job's program that may be started.
#[derive(Clone, Debug)]
pub struct Vouched {
    image: Image,
    is_on_trial: bool,
    plan: Option<String>,
}

impl Vouched {
    /// If `program` is a job in SQL: this process's own file, which must be `weir`, with the plan to run.
    pub fn of_plan(program: &Program) -> Result<Option<Vouched>> {
        let Some(plan) = program.plan.clone() else { return Ok(None) };
        let stamp = stamp_of(&fs::metadata(OWN_IMAGE)?);
        let image = Image { path: OWN_IMAGE.into(), digest: program.digest.clone(), stamp, is_executable: true };
        Ok(Some(Vouched { image, is_on_trial: false, plan: Some(plan) }))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.image.path
    }

    /// Whether it is the program that this process runs.
    pub fn is_own_image(&self) -> bool {
        self.path() == OWN_IMAGE
    }

    /// What starts it with `launch`, as a process of `release`.
    pub fn command(&self, launch: &Launch, release: ReleaseId) -> Result<Command> {
        ensure!(!self.is_on_trial, "{} has not been deployed", self.path().display());
        Ok(self.command_to_check(launch, release))
    }

    pub(crate) fn command_to_check(&self, launch: &Launch, release: ReleaseId) -> Command {
        let program = ProgramId { release, digest: Some(self.image.digest.clone()) };
        let told = (Launch { program, ..launch.clone() }, self.image.stamp);
        let mut command = Command::new(self.path());
        command.env(Launch::VARIABLE, serde_json::to_string(&told).expect("it can always be written as JSON"));
        match &self.plan {
            Some(plan) => command.env(PLAN_VARIABLE, plan),
            None => command.env_remove(PLAN_VARIABLE),
        };
        if self.is_own_image() {
            command.arg0("weir");
        }
        command
    }
}

/// Fails unless this process runs the file that was vouched for. The `stamp` saves reading it at every start.
pub(crate) fn check_own_image(vouched: &ProgramId, stamp: Stamp) -> Result<()> {
    let own = Path::new(OWN_IMAGE);
    ensure!(
        has_stamp(own, stamp) || vouched.digest == Some(Image::read(own)?.digest),
        "{} was started in place of the program that was named, which has just been replaced or is a launcher. \
         {NO_WRAPPER}",
        fs::read_link(own)?.display()
    );
    Ok(())
}

/// The SHA-256 of a job's statements.
pub fn digest_of_text(text: &str) -> String {
    hexadecimal(digest::digest(&digest::SHA256, text.as_bytes()))
}

pub(crate) fn hexadecimal(digest: digest::Digest) -> String {
    digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn has_stamp(path: &Path, stamp: Stamp) -> bool {
    fs::metadata(path).is_ok_and(|file| stamp_of(&file) == stamp)
}

fn stamp_of(file: &fs::Metadata) -> Stamp {
    (file.dev(), file.ino(), file.ctime(), file.ctime_nsec(), file.len())
}

/// What `weir` and a job's program print for `--version`, after their names.
pub fn version() -> &'static str {
    static VERSION: LazyLock<String> = LazyLock::new(|| format!("{} ({})", env!("CARGO_PKG_VERSION"), Versions::own()));
    &VERSION
}

/// Fails unless a `program` shares a version with those that a `cluster` speaks. One of the first release names none.
pub fn check_fit(program: Option<Versions>, cluster: Versions) -> anyhow::Result<()> {
    let advice = match program {
        Some(program) if program.is_obsolete() => anyhow::bail!(OBSOLETE),
        Some(program) if program.overlap(cluster) => return Ok(()),
        Some(program) if program.oldest > cluster.newest => "Upgrade Weir first, and run `weir raise-version`",
        _ => "Build the job again with this release of Weir",
    };
    let program = program.map_or("an earlier release of Weir".to_owned(), |program| program.to_string());
    anyhow::bail!(
        "the job's program was built for {program}, and Weir speaks {cluster} here. Nothing was changed. {advice}"
    )
}
