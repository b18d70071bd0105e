//! A copy of a cluster's folder has the same id and the same ports, so whatever is sent for it reaches the original.
//!
//! Only the place where the machines run tells the two apart.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use weir::program::OWN_IMAGE;
use weir_runtime::real;

use super::{CONFIG_FILE, HOST, LocalCluster};
use crate::machine::{PROCESSES_PATH, is_folder, is_in_use};
use crate::process::ProcessTable;
use crate::{Config, Machine, Peers, Process, computer};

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

    /// Fails if a copy's machines have been started, even if they do not listen yet. No other folder starts any for as long
    /// as the result is kept, so the two never form one cluster.
    pub(super) fn take_turn_to_start(&self) -> Result<Option<File>> {
        // Only clusters that would compete for a port take turns.
        let network = fs::metadata("/proc/self/ns/net").map_or(0, |namespace| namespace.ino());
        let name = format!("started-{}-{network}", self.file.machines[0].ports.internal);
        let open = || {
            let path = computer::folder_for(self.file.id.realm().mark())?.join(name);
            let mut note = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            let mut last = Vec::new();
            note.lock().and_then(|()| note.read_to_end(&mut last))?;
            anyhow::Ok((note, PathBuf::from(OsString::from_vec(last))))
        };
        // A cluster must start even if that folder cannot be had.
        let Ok((note, last)) = open() else { return Ok(None) };
        if last != self.dir {
            let running = ProcessTable::read().local_machines_in(&last).into_iter().next();
            // Another cluster may have that path by now.
            let is_same = |file: Config| (file.id, file.deployment) == (self.file.id, self.file.deployment);
            let running = running.filter(|_| Config::load(&last.join(CONFIG_FILE)).is_ok_and(is_same));
            self.refuse(running.map(|machine| format!("{machine} runs in {}", last.display())))?;
            _ = note.set_len(0).and_then(|()| note.write_all_at(self.dir.as_os_str().as_bytes(), 0));
        }
        Ok(Some(note))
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
