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
        Gauge { life: rand::random(), started: Instant::now(), meter: UsageMeter::default() }
    }

    pub fn read(&mut self, processes: &[Process], dir: &Path) -> Reading {
        let roles = self.meter.sample_processes(processes);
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
fn bytes_in(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { bytes_in(&entry.path()) } else { metadata.blocks() * BLOCK_BYTES })
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(size).sum()
}
