//! The program that a job began with is run where it lies, so its file can change under the processes that run it.
//!
//! Processes of two builds refuse each other. While the job commits, that is only reported, since a rebuilt file is no
//! order to upgrade. Once the job has stopped, every machine goes by its file, so putting the right one there mends it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use weir_catalog::job::LatestCheckpoint;

use super::Site;
use crate::Role;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A job has stopped if it completes no checkpoint in two intervals and this.
const STALL: Duration = Duration::from_secs(10);

/// What a machine says of the job's first program. It is empty once an upgrade has replaced that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FirstProgram {
    /// The digests of the builds that it runs.
    pub running: BTreeSet<String>,
    /// What is amiss with its file, in words.
    pub problem: Option<String>,
}

/// The builds that a machine's processes run.
#[derive(Default)]
pub(super) struct Builds(RefCell<Vec<Weak<Build>>>);

struct Build {
    digest: String,
    replaced: Notify,
}

impl Builds {
    /// Counts a process of the build `digest` as running, and returns when it should give way to the file's.
    pub async fn until_replaced(&self, digest: String) {
        let build = Rc::new(Build { digest, replaced: Notify::new() });
        self.0.borrow_mut().push(Rc::downgrade(&build));
        build.replaced.notified().await;
    }

    fn running(&self) -> Vec<Rc<Build>> {
        self.0.borrow_mut().retain(|build| build.strong_count() > 0);
        self.0.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}

impl Site {
    /// Keeps [`Site::first_program`] up to date, since hashing a file can take longer than a status waits.
    pub(super) async fn watch_first_program(&self) -> Infallible {
        let mut last_seen = None;
        loop {
            self.host.sleep(CHECK_INTERVAL).await;
            let outdated = self.look_at_first_program().await;
            if outdated.is_empty() {
                last_seen = None;
            } else if let Ok(Ok(latest)) = self.host.timeout(CHECK_INTERVAL, self.voters.query(LatestCheckpoint)).await
            {
                last_seen.take_if(|(seen, _)| *seen != latest);
                let (_, since) = *last_seen.get_or_insert((latest, self.host.now()));
                if self.host.now() - since > 2 * self.config().settings.interval + STALL {
                    outdated.iter().filter_map(Weak::upgrade).for_each(|build| build.replaced.notify_one());
                }
            }
        }
    }

    /// Gives the processes that run another build than the file holds.
    async fn look_at_first_program(&self) -> Vec<Weak<Build>> {
        let runs_job = self.machine().nodes().any(|node| matches!(node.role, Role::Coordinator | Role::Worker));
        if !runs_job || self.programs.release().program.is_some() {
            self.first_program.take();
            return Vec::new();
        }
        let path = self.programs.first.borrow().clone();
        let digest = self.programs.digest_of(&path).await.ok();
        let (running, path) = (self.programs.builds.running(), path.display());
        let is_outdated = |build: &&Rc<Build>| digest.as_ref().is_some_and(|digest| *digest != build.digest);
        let outdated: Vec<_> = running.iter().filter(is_outdated).map(Rc::downgrade).collect();
        let problem = match digest {
            None => Some(format!(
                "the job's program cannot be read at {path}, so the job cannot restart there: put it back, or run \
                 `weir upgrade`."
            )),
            Some(_) if outdated.is_empty() => None,
            Some(_) => Some(format!(
                "the job's program has changed at {path}, and would take over if the job stopped. If that file is the \
                 wrong one, put the right one back. If not, run `weir upgrade` with it, or `weir restart`."
            )),
        };
        let running = running.iter().map(|build| build.digest.clone()).collect();
        self.first_program.replace(FirstProgram { running, problem });
        outdated
    }
}
