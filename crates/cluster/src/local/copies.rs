//! A copy of a cluster's folder has the same id and the same ports, so whatever is sent for it reaches the original.
//!
//! Only the place where the machines run tells the two apart.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use weir_runtime::real;

use super::LocalCluster;
use crate::machine::PROCESSES_PATH;
use crate::{Peers, Process};

const PATIENCE: Duration = Duration::from_secs(5);

impl LocalCluster {
    /// If nothing runs in its folder, and yet one of its machines answers, the folder in which that was started.
    pub fn runs_elsewhere(&self) -> Option<PathBuf> {
        if !self.processes().is_empty() {
            return None;
        }
        let answers = real::run_as(&self.dir, self.file.operator_credentials().ok()?, async |host| {
            let peers = Peers::new(&host, self.file.id.realm());
            let ask = |machine| host.timeout(PATIENCE, peers.get::<Vec<Process>>(machine, PROCESSES_PATH));
            join_all(self.file.machines.iter().map(ask)).await
        });
        // Another command may have started this folder's own machines meanwhile.
        let own = answers.into_iter().filter_map(|answer| answer.ok()??.into_iter().next());
        own.map(|process| process.dir).next().filter(|_| self.processes().is_empty())
    }

    pub(super) fn refuse_copy(&self) -> Result<()> {
        let Some(elsewhere) = self.runs_elsewhere() else { return Ok(()) };
        bail!(
            "nothing runs in {}, but the same cluster runs from another folder: one of its machines was started in {}. \
             Nothing was changed. To use this copy, stop that cluster first. To reach that cluster, name its own folder \
             with --dir, or its cluster.toml with --config",
            self.dir.display(),
            elsewhere.display()
        )
    }
}
