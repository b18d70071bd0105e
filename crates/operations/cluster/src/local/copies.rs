//! A copy of a cluster's folder has the same id and the same ports, so whatever is sent for it reaches the original.
//!
//! Only the place where the machines run tells the two apart.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use weir::program::OWN_IMAGE;
use weir_runtime::real;

use super::{HOST, LocalCluster};
use crate::machine::{PROCESSES_PATH, is_folder, is_in_use};
use crate::{Config, Machine, Peers, Process};

const PATIENCE: Duration = Duration::from_secs(5);

impl Config {
    /// Reads the file by which a command names its cluster.
    ///
    /// A file by itself is a copy that says where a cluster is. But one that lies among machines' folders stands for
    /// those, and is refused if the machines run from others.
    pub fn load_for_command(path: &Path) -> Result<Config> {
        let (file, dir) = (Config::load(path)?, path.canonicalize()?.with_file_name(""));
        let beside = Vec::from_iter(file.machines.iter().filter(|it| is_folder(&dir.join(&it.name))));
        if !beside.is_empty() && !beside.iter().any(|it| is_in_use(&dir.join(&it.name))) {
            let cluster = LocalCluster::described_by(file.clone(), OWN_IMAGE, &dir)?;
            cluster.refuse(cluster.elsewhere(beside))?;
        }
        Ok(file.after_moves())
    }
}

impl LocalCluster {
    /// If nothing runs in its folder, and yet one of its machines exists, what shows that.
    pub fn runs_elsewhere(&self) -> Option<String> {
        self.elsewhere(self.file.machines.iter().collect())
    }

    fn elsewhere(&self, machines: Vec<&Machine>) -> Option<String> {
        if !self.processes().is_empty() {
            return None;
        }
        let signs = real::run_as(&self.dir, self.file.operator_credentials().ok()?, async |host| {
            let peers = Peers::new(&host, self.file.realm());
            let ask = async |machine: &Machine| {
                match host.timeout(PATIENCE, peers.get::<Vec<Process>>(machine, PROCESSES_PATH)).await {
                    Ok(processes) => Some(format!("{} runs in {}", machine.name, processes?.first()?.dir.display())),
                    // On this computer, a port that nobody has refuses at once.
                    Err(_) => {
                        (machine.host == HOST).then(|| format!("the port of {} is taken, and silent", machine.name))
                    }
                }
            };
            join_all(machines.into_iter().map(ask)).await
        });
        // Another command may have started this folder's own machines meanwhile.
        signs.into_iter().flatten().next().filter(|_| self.processes().is_empty())
    }

    pub(super) fn refuse_copy(&self) -> Result<()> {
        self.refuse(self.runs_elsewhere())
    }

    fn refuse(&self, sign: Option<String>) -> Result<()> {
        let Some(sign) = sign else { return Ok(()) };
        bail!(
            "nothing runs in {}, but the same cluster runs from another folder: {sign}. Nothing was changed. To use this \
             copy, stop that cluster first. To reach that cluster, name its own folder with --dir, or give --config a \
             cluster.toml that has no machines' folders beside it",
            self.dir.display()
        )
    }
}
