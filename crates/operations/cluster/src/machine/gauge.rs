//! What one machine says of its own usage.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::{Process, Role, Usage, UsageMeter};

/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// Measures the machine that this process supervises. It works only when asked.
pub(super) struct Gauge {
    life: u64,
    started: Instant,
    meter: UsageMeter,
    /// A rolling restart runs the program again in the same process, so the kernel's counts for that process include
    /// all that the earlier runs and their children used.
    inherited: Usage,
}

/// What a machine's processes have used since it last started, including those that have died.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// Differs each time that the machine starts, when all counts go back to 0.
    pub life: u64,
    /// How long ago that was.
    pub uptime: Duration,
    /// By role.
    pub roles: BTreeMap<Role, Usage>,
    /// Each process has a few besides its connections.
    pub sockets: BTreeMap<Role, u64>,
    /// What its folder takes up.
    pub disk_bytes: u64,
}

impl Gauge {
    pub fn new() -> Gauge {
        Gauge {
            life: rand::random(),
            started: Instant::now(),
            meter: UsageMeter::default(),
            inherited: Usage::of_this_process(),
        }
    }

    pub fn read(&mut self, processes: &[Process], dir: &Path) -> Reading {
        let mut roles = self.meter.sample_processes(processes);
        roles.entry(Role::Machine).and_modify(|usage| *usage = usage.since(self.inherited));
        let mut sockets = BTreeMap::new();
        for process in processes {
            *sockets.entry(process.role).or_default() += count_sockets(process);
        }
        Reading { life: self.life, uptime: self.started.elapsed(), roles, sockets, disk_bytes: bytes_in(dir) }
    }
}

fn count_sockets(process: &Process) -> u64 {
    let files = fs::read_dir(format!("/proc/{}/fd", process.pid)).into_iter().flatten().flatten();
    let targets = files.flat_map(|file| fs::read_link(file.path()));
    targets.filter(|target| target.as_os_str().as_encoded_bytes().starts_with(b"socket:")).count() as u64
}

/// Files that vanish meanwhile count for nothing.
pub fn bytes_in(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { bytes_in(&entry.path()) } else { metadata.blocks() * BLOCK_BYTES })
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(size).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process::ProcessTable;

    #[test]
    fn what_the_process_used_before_its_gauge_was_made_is_not_counted() {
        let work = "i=0; while [ $i -lt 200000 ]; do i=$((i + 1)); done";
        assert!(std::process::Command::new("sh").args(["-c", work]).status().unwrap().success());
        let (pid, dir) = (std::process::id(), tempfile::tempdir().unwrap());
        let machine = toml::from_str("name = 'm1'\nhost = 'localhost'\nroles = []").unwrap();
        let processes = ProcessTable::of(&[pid]).family(pid, &machine, dir.path());
        let ever = || UsageMeter::default().sample_processes(&processes)[&Role::Machine].cpu_seconds;

        let before = ever();
        let counted = Gauge::new().read(&processes, dir.path()).roles[&Role::Machine].cpu_seconds;
        assert!(before > 0.0 && counted <= ever() - before, "{counted} s are counted, after {before} s");
    }
}
