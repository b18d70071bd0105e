//! Ways to stop and harm a local cluster.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use rustix::process::Signal;
use tempfile::TempDir;

use super::LocalCluster;
use crate::process::ProcessTable;
use crate::{Machine, Process, Role};

/// How long a process may take to die or stop. It may be waiting for a slow disk.
const PATIENCE: Duration = Duration::from_secs(60);

/// An old copy of a machine's folder. Dropping it deletes the copy.
pub struct Backup {
    machine: String,
    copy: TempDir,
}

impl LocalCluster {
    /// Kills every process at once, and waits until they are gone. The data stays.
    pub fn down(&self) -> Result<()> {
        let (mut processes, table) = (self.processes(), ProcessTable::read());
        // Only the voters' folders tell of machines that were added, and those may be gone.
        for name in table.local_machines_in(&self.dir) {
            if !processes.iter().any(|process| process.machine == name) {
                let roles = vec![Role::Meta, Role::Store, Role::Log, Role::Ledger, Role::Coordinator];
                let unknown = Machine { name, roles, ..self.file.machines[0].clone() };
                processes.extend(table.machine_in(&unknown, &self.dir.join(&unknown.name)));
            }
        }
        let voters = Vec::from_iter(processes.iter().filter(|it| it.role == Role::Meta).map(|it| it.machine.clone()));
        self.kill_families(processes)?;
        voters.iter().for_each(|voter| crate::machine::outdate_copies(&self.dir.join(voter).join(Role::Meta.name())));
        Ok(())
    }

    /// Kills all of a machine's processes, and waits until they are gone. It stays down until it is started.
    pub fn kill(&self, machine: &str) -> Result<()> {
        self.kill_families(self.processes_of(machine)?)
    }

    /// Freezes all threads of a machine's processes. Their connections stay open.
    pub fn pause(&self, machine: &str) -> Result<()> {
        let stopped = crate::wait_for(PATIENCE, || {
            let processes = self.processes_of(machine);
            let awake: Vec<_> = processes.iter().flatten().filter(|process| !process.is_still()).collect();
            awake.iter().for_each(|process| process.pause());
            awake.is_empty().then(|| processes.map(drop))
        });
        stopped.with_context(|| format!("machine {machine} does not stop"))?
    }

    /// Wakes a paused machine.
    pub fn resume(&self, machine: &str) -> Result<()> {
        self.processes_of(machine)?.iter().for_each(Process::resume);
        Ok(())
    }

    /// Kills a machine, and deletes its folder.
    pub fn wipe(&self, machine: &str) -> Result<()> {
        self.kill(machine)?;
        match fs::remove_dir_all(self.dir.join(machine)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Copies a machine's folder as it is at one moment. The machine is paused meanwhile, and then woken.
    pub fn back_up(&self, machine: &str) -> Result<Backup> {
        let copy = tempfile::Builder::new().prefix("backup-").tempdir_in(&self.dir)?;
        self.pause(machine)?;
        let copied = copy_folder(&self.dir.join(machine), copy.path());
        self.resume(machine)?;
        copied.with_context(|| format!("cannot copy the folder of {machine}"))?;
        Ok(Backup { machine: machine.to_owned(), copy })
    }

    /// Kills the machine that `backup` was taken of, and gives it that old folder.
    pub fn restore(&self, backup: &Backup) -> Result<()> {
        self.wipe(&backup.machine)?;
        Ok(copy_folder(backup.copy.path(), &self.dir.join(&backup.machine))?)
    }

    /// The first process of `machine` that has `role`.
    pub fn process(&self, machine: &str, role: Role) -> Result<Process> {
        let process =
            self.processes_of(machine)?.into_iter().find(|process| process.role == role && process.job.is_none());
        process.with_context(|| format!("no {role} runs on {machine}"))
    }

    /// A function that lists a machine's processes, which another thread can keep.
    pub fn lister(&self, machine: &str) -> Result<impl Fn() -> Vec<Process> + Send + use<>> {
        let (dir, machine) = (self.dir.join(machine), self.current_config().machine(machine)?.clone());
        Ok(move || ProcessTable::read().machine_in(&machine, &dir))
    }

    fn processes_of(&self, machine: &str) -> Result<Vec<Process>> {
        Ok(self.lister(machine)?())
    }

    /// A machine's own process comes before its children, so it cannot restart them.
    fn kill_families(&self, processes: Vec<Process>) -> Result<()> {
        processes.iter().for_each(Process::kill);
        let gone = crate::wait_for(PATIENCE, || (!processes.iter().any(Process::is_running)).then_some(()));
        let mut children = self.children.lock().expect("no holder of this lock panics");
        children.retain_mut(|(_, child)| matches!(child.try_wait(), Ok(None)));
        gone.context("some processes were killed, but do not end")
    }
}

impl Process {
    /// Sends it `SIGKILL`. Unless it is a machine's own process, its machine starts it again.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
    }

    /// Sends it `SIGSTOP`.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Sends it `SIGCONT`.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
