//! Kills and pauses.

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use weir_cluster::{Process, Role};

use super::Nemesis;

impl Nemesis<'_> {
    pub(super) fn kill_process(&mut self, machine: usize, role: Role, dice: &mut SmallRng) -> Option<String> {
        let process = self.choose_process(machine, role, dice)?;
        self.harm(machine);
        process.kill();
        Some(format!("{} is killed", describe(&process)))
    }

    pub(super) fn pause_process(&mut self, machine: usize, role: Role, dice: &mut SmallRng) -> Option<String> {
        let process = self.choose_process(machine, role, dice)?;
        self.harm(machine);
        process.pause();
        Some(format!("{} is paused", describe(&process)))
    }

    pub(super) fn kill_machine(&mut self, machine: usize) -> Result<String> {
        self.harm(machine).is_down = true;
        let name = &self.machines[machine].name;
        self.cluster.kill(name)?;
        Ok(format!("{name}: the machine is killed"))
    }

    pub(super) fn pause_machine(&mut self, machine: usize) -> Result<String> {
        let name = self.harm(machine).name.clone();
        self.cluster.pause(&name)?;
        Ok(format!("{name}: the machine is paused"))
    }

    pub(super) fn kill_all(&mut self) -> Result<String> {
        (0..self.machines.len()).for_each(|machine| self.harm(machine).is_down = true);
        self.cluster.down()?;
        Ok("everything is killed at once".to_owned())
    }

    fn choose_process(&self, machine: usize, role: Role, dice: &mut SmallRng) -> Option<Process> {
        let name = &self.machines[machine].name;
        self.cluster.processes().into_iter().filter(|it| it.machine == *name && it.role == role).choose(dice)
    }
}

pub(super) fn describe(process: &Process) -> String {
    format!("{}: {}", process.machine, process.dir.file_name().unwrap_or_default().display())
}
