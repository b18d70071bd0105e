//! The program that a job began with is run where it lies, so its file can change under the processes that run it.
//!
//! A rebuilt file is no order to upgrade, and must not take over just because a process has crashed. So a machine keeps
//! to one build until it is restarted. A build that fails at once is not kept to, so that it can be put right.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::Site;
use crate::Role;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A machine keeps to a build once a process of it has lived so long.
const TRIAL: Duration = Duration::from_secs(5);

/// What a machine says of the job's first program. It is empty once an upgrade has replaced that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FirstProgram {
    /// The digest of the build that it runs.
    pub build: Option<String>,
    /// What is amiss with its file, in words.
    pub problem: Option<String>,
}

/// The one build of the first program that a machine runs, by its digest.
#[derive(Default)]
pub(super) struct Build {
    /// Each of its processes holds it.
    current: RefCell<Weak<String>>,
    /// Holds it for good, after its trial.
    kept: RefCell<Option<Rc<String>>>,
}

impl Build {
    /// Runs a `process` of the build `digest`, unless the machine has another.
    pub async fn run<T>(&self, digest: String, process: impl Future<Output = Result<T>>) -> Result<T> {
        let build = self.current().unwrap_or_else(|| Rc::new(digest.clone()));
        ensure!(*build == digest, "the job's program has changed since this machine started: see `weir status`");
        self.current.replace(Rc::downgrade(&build));
        let trial = async {
            tokio::time::sleep(TRIAL).await;
            self.kept.replace(Some(build.clone()));
            std::future::pending().await
        };
        tokio::select! {
            outcome = process => outcome,
            never = trial => never,
        }
    }

    fn current(&self) -> Option<Rc<String>> {
        self.current.borrow().upgrade()
    }
}

impl Site {
    /// Keeps [`Site::first_program`] up to date, since hashing a file can take longer than a status waits.
    pub(super) async fn watch_first_program(&self) -> Infallible {
        loop {
            self.host.sleep(CHECK_INTERVAL).await;
            self.first_program.replace(self.look_at_first_program().await);
        }
    }

    async fn look_at_first_program(&self) -> FirstProgram {
        let runs_job = self.machine().nodes().any(|node| matches!(node.role, Role::Coordinator | Role::Worker));
        if !runs_job || self.programs.release().program.is_some() {
            return FirstProgram::default();
        }
        let path = self.programs.first.borrow().clone();
        let digest = self.programs.digest_of(&path).await.ok();
        let (build, path) = (self.programs.build.current().map(|build| String::clone(&build)), path.display());
        let problem = match digest {
            None => Some(format!(
                "the job's program cannot be read at {path}, so the job cannot restart there: put it back, or run \
                 `weir upgrade`."
            )),
            Some(_) if build.is_none() || build == digest => None,
            Some(_) => Some(format!(
                "the job's program has changed at {path}, so the job cannot restart there. If that file is the wrong \
                 one, put the old one back. If it is the right one, run `weir upgrade` with it, or `weir restart`."
            )),
        };
        FirstProgram { build, problem }
    }
}
