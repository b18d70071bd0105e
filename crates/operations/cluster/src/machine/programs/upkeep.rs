//! Sees to it that a machine has a sound copy of each program that the catalog names, before it is needed, and no others.

use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use weir::program::OWN_IMAGE;
use weir_catalog::job::{JobRelease, ListSavepoints, Program, Release};
use weir_catalog::jobs::ListAddedPrograms;
use weir_catalog::plan::ReadPlan;

use super::{FOLDER, Site, programs_of};
use crate::job::QUORUM_PATIENCE;

/// A check reads only the files that have changed.
const CHECK_PAUSE: Duration = Duration::from_secs(1);
const FAILURE_PAUSE: Duration = Duration::from_secs(10);
/// A disk can spoil a file without changing its times, so all are read again this often.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);

impl Site {
    pub(super) async fn look_after_copies(&self) -> Infallible {
        let (programs, mut scrubbed) = (&self.programs, Instant::now());
        loop {
            if scrubbed.elapsed() >= SCRUB_INTERVAL {
                programs.hashed.lock().await.clear();
                scrubbed = Instant::now();
            }
            let pause = if self.check_copies().await { CHECK_PAUSE } else { FAILURE_PAUSE };
            let pause = self.host.tick_from(self.host.now() + pause / 2, pause) - self.host.now();
            if self.host.timeout(pause, programs.changed.notified()).await.is_ok() {
                self.tidy_programs(None).await;
            }
        }
    }

    /// Whether all are there now.
    async fn check_copies(&self) -> bool {
        let Release { program: Some(program), next, .. } = self.programs.release() else { return true };
        let mut needed = vec![(program, "the job's program")];
        needed.extend(next.map(|next| (next, "the job's next program")));
        needed.extend(programs_of(&self.programs.savepoints.borrow()).map(|it| (it.clone(), "a savepoint's program")));
        needed.extend(self.programs.added.borrow().iter().map(|(it, _)| (it.clone(), "an added job's program")));
        let (mut seen, mut lacks) = (Vec::new(), Vec::new());
        for (program, purpose) in needed {
            if !seen.contains(&program) {
                lacks.extend(self.look_after(&program).await.err().map(|error| {
                    format!("there is no copy of {purpose}, with the SHA-256 {}: {error:#}", program.digest)
                }));
                seen.push(program);
            }
        }
        let is_complete = lacks.is_empty();
        self.programs.uncopied.replace(Some(lacks));
        is_complete
    }

    async fn look_after(&self, program: &Program) -> Result<()> {
        if program.plan.is_some() || self.sound_copy(program).await?.is_some() {
            return Ok(());
        }
        let can_wait = !self.is_keeper_of_weir() && is_running_file(&self.weir);
        if can_wait && self.programs.is_own_image(program).await { Ok(()) } else { self.keep(program).await.map(drop) }
    }

    /// `weir` is large. So of the machines that share a computer only the first copies it before it is replaced, and
    /// none does if they end with the test or the demo that started them.
    fn is_keeper_of_weir(&self) -> bool {
        let (config, own) = (self.config(), self.machine());
        !self.is_temporary
            && config.machines.iter().find(|it| it.host == own.host).is_some_and(|it| it.name == own.name)
    }

    /// Copies the running `weir` if the job needs it, and the machine is about to become the one at `successor`.
    pub(in crate::machine) async fn keep_own_image(&self, successor: &Path) -> Result<()> {
        match self.programs.release().program {
            Some(program) if !is_running_file(successor) && self.programs.is_own_image(&program).await => {
                self.keep(&program).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Removes every copy but those that the catalog names, those that are held, and that of a `candidate`.
    ///
    /// It asks the catalog, since what this machine last heard may lack a program that is needed.
    pub(crate) async fn tidy_programs(&self, candidate: Option<&Program>) {
        let (voters, mut needed) = (&self.voters, self.programs.held());
        // In this order: a program that is no longer the job's can take no more savepoints.
        let ask = async {
            if !voters.query(ReadPlan).await?.jobs.is_empty() {
                needed.extend(voters.query(ListAddedPrograms).await?.into_iter().map(|(program, _)| program));
            }
            anyhow::Ok((voters.query(JobRelease).await?, voters.query(ListSavepoints).await?))
        };
        let Ok(Ok((Release { program, next, outdated, .. }, savepoints))) =
            self.host.timeout(QUORUM_PATIENCE, ask).await
        else {
            return;
        };
        let _turn = self.programs.writing.lock().await;
        needed.extend(
            program.iter().chain(&next).chain(&outdated).chain(candidate).chain(programs_of(&savepoints)).cloned(),
        );
        needed.extend(self.programs.held());
        for copy in fs::read_dir(self.dir().join(FOLDER)).into_iter().flatten().flatten() {
            if !needed.iter().any(|needed| copy.file_name() == needed.digest.as_str()) {
                _ = fs::remove_dir_all(copy.path());
            }
        }
    }
}

fn is_running_file(path: &Path) -> bool {
    let identity = |path: &Path| fs::metadata(path).map(|file| (file.dev(), file.ino())).ok();
    identity(path) == identity(OWN_IMAGE.as_ref())
}
