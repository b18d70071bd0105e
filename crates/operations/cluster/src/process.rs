//! This computer's processes, as Linux shows them in `/proc`.
//!
//! Looking there, and not in a file of ids, still finds a machine that is paused or whose folder was wiped.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};
pub(crate) use weir::logs::NODE_VARIABLE;

use crate::config::{Machine, Node, Role};

/// Tells a machine of a local cluster its name. Its folder has that name in its working folder, wherever that is moved.
pub(crate) const LOCAL_VARIABLE: &str = "WEIR_LOCAL_MACHINE";

const JOB_PREFIX: &str = "job.";

/// The name of the folder and the log of an added job's process, like `job.theft.worker-0`.
pub(crate) fn name_in_job(job: &str, node: Node) -> String {
    format!("{JOB_PREFIX}{job}.{}", node.name())
}

/// A running process of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// The name of its machine.
    pub machine: String,
    /// What it does.
    pub role: Role,
    /// The added job that it serves, if any.
    #[serde(default)]
    pub job: Option<String>,
    /// Its id on its computer.
    pub pid: u32,
    /// Its own folder. That of the role `machine` holds all the others.
    pub dir: PathBuf,
    /// Whether it leads the voters, or the job. Only a status report knows.
    pub leader: bool,
    /// Whether it is stopped by a signal.
    pub paused: bool,
    /// When it started, in clock ticks since boot, which tells it from a later process with its id.
    #[serde(skip)]
    pub(crate) started: u64,
}

impl Process {
    /// Whether it has not ended. Only for processes on this computer.
    pub fn is_running(&self) -> bool {
        Stat::read(self.pid).is_some_and(|stat| stat.started == self.started)
    }

    /// Whether all its threads have stopped. Each first ends the call to the kernel that it is in, such as a rename.
    pub fn is_still(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        threads.filter_map(|thread| Stat::read(thread.file_name().to_str()?.parse().ok()?)).all(|stat| stat.paused)
    }

    pub(crate) fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_running()) {
            // It may have ended just now, which serves any purpose of the signal.
            let _ = rustix::process::kill_process(pid, signal);
        }
    }
}

/// All of this computer's processes at one moment.
pub(crate) struct ProcessTable(Vec<Stat>);

impl ProcessTable {
    pub fn read() -> ProcessTable {
        let entries = fs::read_dir("/proc").expect("Weir needs Linux's /proc").flatten();
        ProcessTable(entries.filter_map(|entry| Stat::read(entry.file_name().to_str()?.parse().ok()?)).collect())
    }

    /// Only those of `pids`, which is far cheaper.
    pub fn of(pids: &[u32]) -> ProcessTable {
        ProcessTable(pids.iter().copied().filter_map(Stat::read).collect())
    }

    /// The processes of the machine that runs in the folder `dir`, the machine's own first.
    pub fn machine_in(&self, machine: &Machine, dir: &Path) -> Vec<Process> {
        // Between its fork and its exec a child looks like its parent, but it is never the older.
        let candidates = self.0.iter().filter(|stat| runs_machine_in(stat.pid, dir));
        let supervisor = candidates.min_by_key(|stat| (stat.started, stat.pid));
        supervisor.map_or_else(Vec::new, |supervisor| self.family(supervisor.pid, machine, dir))
    }

    /// The names of the machines that were started in the local cluster in `dir`, whatever its files now say.
    pub fn local_machines_in(&self, dir: &Path) -> Vec<String> {
        let own = self.0.iter().filter(|stat| working_folder(stat.pid).is_some_and(|folder| folder == dir));
        own.filter_map(|stat| variable(stat.pid, LOCAL_VARIABLE)).collect()
    }

    /// The process `supervisor`, which runs `machine` in `dir`, and then its children.
    pub fn family(&self, supervisor: u32, machine: &Machine, dir: &Path) -> Vec<Process> {
        let describe = |stat: &Stat, role, job, dir| {
            let Stat { pid, started, paused, .. } = *stat;
            Process { machine: machine.name.clone(), role, job, pid, dir, leader: false, paused, started }
        };
        let own = self.0.iter().filter(|stat| stat.pid == supervisor);
        let children = self.0.iter().filter(|stat| stat.parent == supervisor).filter_map(|stat| {
            let name = variable(stat.pid, NODE_VARIABLE)?;
            let in_job = name.strip_prefix(JOB_PREFIX).and_then(|rest| rest.split_once('.'));
            // A worker that the plan no longer has may still be running, and any machine may coordinate an added job.
            let mut roles = machine.roles.iter().copied().chain([Role::Worker, Role::Coordinator]);
            let role = roles.find(|it| in_job.map_or(&*name, |(_, node)| node).starts_with(it.name()))?;
            Some(describe(stat, role, in_job.map(|(job, _)| job.to_owned()), dir.join(&name)))
        });
        let mut family: Vec<_> =
            own.map(|stat| describe(stat, Role::Machine, None, dir.into())).chain(children).collect();
        family.sort_by_key(|it| (it.job.clone(), it.role, it.dir.as_os_str().len(), it.dir.clone()));
        family
    }
}

fn runs_machine_in(pid: u32, dir: &Path) -> bool {
    let command_line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let words: Vec<_> = command_line.split(|&byte| byte == 0).map(OsStr::from_bytes).collect();
    let is_dir = |word| {
        word == dir || Path::new(&format!("/proc/{pid}/cwd")).join(word).canonicalize().is_ok_and(|path| path == dir)
    };
    if words.get(1).is_none_or(|&word| word != "machine") {
        return false;
    }
    match variable(pid, LOCAL_VARIABLE).zip(working_folder(pid)) {
        Some((name, cluster)) => cluster.join(name) == dir,
        None => words.windows(2).any(|pair| pair[0] == "--dir" && is_dir(pair[1])),
    }
}

/// Where it is now, or where it was when it was deleted.
fn working_folder(pid: u32) -> Option<PathBuf> {
    let path = fs::read_link(format!("/proc/{pid}/cwd")).ok()?;
    let bytes = path.as_os_str().as_bytes();
    Some(OsStr::from_bytes(bytes.strip_suffix(b" (deleted)").filter(|_| !path.exists()).unwrap_or(bytes)).into())
}

fn variable(pid: u32, name: &str) -> Option<String> {
    let environment = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let mut variables = environment.split(|&byte| byte == 0).flat_map(str::from_utf8);
    variables.find_map(|variable| Some(variable.strip_prefix(name)?.strip_prefix('=')?.to_owned()))
}

/// The fields of `/proc/PID/stat` that matter here.
pub(crate) struct Stat {
    pid: u32,
    parent: u32,
    paused: bool,
    pub started: u64,
    pub cpu_ticks: u64,
    /// The time of its children that have ended.
    pub reaped_cpu_ticks: u64,
    pub resident_pages: u64,
}

impl Stat {
    /// Those of the children of its first thread that have not ended.
    pub fn children(&self) -> Vec<Stat> {
        let ids = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.pid)).unwrap_or_default();
        ids.split_whitespace().filter_map(|id| Stat::read(id.parse().ok()?)).collect()
    }

    /// Returns nothing for a process that has ended, even if its parent has not yet noticed.
    pub fn read(pid: u32) -> Option<Stat> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let (_, rest) = text.rsplit_once(") ")?;
        let fields: Vec<_> = rest.split(' ').collect();
        // Numbered as in proc_pid_stat(5).
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        // A first thread that has ended shows as a zombie while the others may still hold files and ports.
        let has_ended = matches!(fields[0], "Z" | "X") && number(20)? <= 1;
        let stat = Stat {
            pid,
            parent: number(4)? as u32,
            paused: fields[0] == "T",
            started: number(22)?,
            cpu_ticks: number(14)? + number(15)?,
            reaped_cpu_ticks: number(16)? + number(17)?,
            resident_pages: number(24)?,
        };
        (!has_ended).then_some(stat)
    }
}
