//! What a cluster's processes use of this computer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::process::Stat;
use crate::{LocalCluster, Process, Role};

/// Adds up CPU time, memory and disk traffic by role, and does not forget processes that have died.
///
/// A dead process counts with what it had used at the last sample. Its machine knows how much CPU it took after
/// that, and this counts for the role `machine`. So sample every second or so, and just before killing a machine.
#[derive(Default)]
pub struct UsageMeter {
    /// By id and start time.
    seen: BTreeMap<(u32, u64), Seen>,
}

/// Resources used. All but memory count from the start of the processes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_seconds: f64,
    /// Resident memory now. Pages of the program itself count once for each process.
    pub memory_bytes: u64,
    /// Bytes that had to come from the disk.
    pub disk_read_bytes: u64,
    /// Bytes sent to the disk.
    pub disk_written_bytes: u64,
}

struct Seen {
    role: Role,
    supervisor: (u32, u64),
    usage: Usage,
    is_running: bool,
}

impl UsageMeter {
    /// Looks at the cluster's processes, and returns the totals so far.
    pub fn sample(&mut self, cluster: &LocalCluster) -> BTreeMap<Role, Usage> {
        self.sample_processes(&cluster.processes())
    }

    /// `processes` come machine by machine, with each machine's own first.
    pub(crate) fn sample_processes(&mut self, processes: &[Process]) -> BTreeMap<Role, Usage> {
        self.seen.values_mut().for_each(|seen| (seen.is_running, seen.usage.memory_bytes) = (false, 0));
        for family in processes.chunk_by(|a, b| a.machine == b.machine) {
            let supervisor = (family[0].pid, family[0].started);
            // The machine's own process comes last, when it is known which of its children are gone.
            for process in family.iter().rev() {
                let Some(mut usage) = measure(process) else { continue };
                if process.role == Role::Machine {
                    usage = usage.since(self.of_dead_children(supervisor));
                }
                let seen = Seen { role: process.role, supervisor, usage, is_running: true };
                self.seen.insert((process.pid, process.started), seen);
            }
        }
        let mut totals = BTreeMap::<Role, Usage>::new();
        for seen in self.seen.values() {
            let total = totals.entry(seen.role).or_default();
            *total = [*total, seen.usage].into_iter().sum();
        }
        totals
    }

    fn of_dead_children(&self, supervisor: (u32, u64)) -> Usage {
        let children = self.seen.values().filter(|seen| seen.supervisor == supervisor && seen.role != Role::Machine);
        children.filter(|seen| !seen.is_running).map(|seen| seen.usage).sum()
    }
}

impl Usage {
    /// What this process and its children that have ended have used.
    pub(crate) fn of_this_process() -> Usage {
        let pid = std::process::id();
        Stat::read(pid).map(|stat| usage_of(pid, &stat, &[])).unwrap_or_default()
    }

    /// What was used after `earlier`, with the memory of now.
    pub fn since(self, earlier: Usage) -> Usage {
        Usage {
            cpu_seconds: (self.cpu_seconds - earlier.cpu_seconds).max(0.0),
            memory_bytes: self.memory_bytes,
            disk_read_bytes: self.disk_read_bytes.saturating_sub(earlier.disk_read_bytes),
            disk_written_bytes: self.disk_written_bytes.saturating_sub(earlier.disk_written_bytes),
        }
    }
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(parts: I) -> Usage {
        parts.fold(Usage::default(), |a, b| Usage {
            cpu_seconds: a.cpu_seconds + b.cpu_seconds,
            memory_bytes: a.memory_bytes + b.memory_bytes,
            disk_read_bytes: a.disk_read_bytes + b.disk_read_bytes,
            disk_written_bytes: a.disk_written_bytes + b.disk_written_bytes,
        })
    }
}

/// Includes the process's children that have ended, and the backends in which a ledger node runs queries.
fn measure(process: &Process) -> Option<Usage> {
    let stat = Stat::read(process.pid).filter(|stat| stat.started == process.started)?;
    let backends = if process.role == Role::Ledger { stat.children() } else { Vec::new() };
    Some(usage_of(process.pid, &stat, &backends))
}

fn usage_of(pid: u32, stat: &Stat, backends: &[Stat]) -> Usage {
    let io = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let counter = |name| io.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()).unwrap_or(0);
    let total = |part: fn(&Stat) -> u64| backends.iter().chain([stat]).map(part).sum::<u64>();
    Usage {
        cpu_seconds: total(|stat| stat.cpu_ticks + stat.reaped_cpu_ticks) as f64
            / rustix::param::clock_ticks_per_second() as f64,
        memory_bytes: total(|stat| stat.resident_pages) * rustix::param::page_size() as u64,
        disk_read_bytes: counter("read_bytes: "),
        disk_written_bytes: counter("write_bytes: "),
    }
}
