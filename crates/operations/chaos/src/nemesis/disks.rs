//! Disks that are slow, full, empty, old or corrupted.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use weir_cluster::Role;

use super::Nemesis;

impl Nemesis<'_> {
    pub(super) fn slow_disk(&mut self, machine: usize, dice: &mut SmallRng) -> String {
        let patient = self.harm(machine);
        patient.injected.disk_delay = Duration::from_millis([50, 500, 5000][dice.random_range(0..3)]);
        format!("{}: every write to disk takes {:?} longer", patient.name, patient.injected.disk_delay)
    }

    pub(super) fn fill_disk(&mut self, machine: usize) -> String {
        let patient = self.harm(machine);
        patient.injected.is_disk_full = true;
        format!("{}: its disk is full", patient.name)
    }

    pub(super) fn empty_disk(&mut self, machine: usize) -> Result<String> {
        let name = self.take_disk(machine)?;
        self.cluster.wipe(&name)?;
        Ok(format!("{name}: the machine is killed, and its disk emptied"))
    }

    pub(super) fn old_disk(&mut self, machine: usize) -> Result<String> {
        let name = self.take_disk(machine)?;
        self.cluster.restore(&self.backup.take().expect("the schedule copies a disk before it brings one back"))?;
        fs::remove_dir_all(self.home(machine).join("logs"))?;
        Ok(format!("{name}: the machine is killed, and given an old copy of its disk"))
    }

    /// A store's files may rot while it runs. A voter reads its journal only when it starts, so damage there is done
    /// with the machine down: otherwise it would show at some later start, perhaps when another disk is away.
    pub(super) fn corrupt_disk(&mut self, machine: usize, dice: &mut SmallRng) -> Result<Option<String>> {
        let is_running = dice.random_bool(0.5) && !self.machines[machine].is_down;
        self.rebuilding = Some(machine);
        let name = self.harm(machine).name.clone();
        let mut files = files_in(&self.home(machine).join(Role::Store.name()))?;
        if !is_running {
            self.kill_machine(machine)?;
            // Only five machines have a voter.
            let journals = self.home(machine).join(Role::Meta.name());
            if journals.exists() {
                files.extend(files_in(&journals)?);
            }
        }
        files.retain(|_| dice.random_bool(0.6));
        // A file may be deleted under our hands.
        let count = files.iter().filter(|file| corrupt(file, !is_running, dice).is_ok()).count();
        let when = if is_running { "while it runs" } else { "and it is killed" };
        Ok((count > 0 || !is_running).then(|| format!("{name}: {count} of its files are corrupted, {when}")))
    }

    /// Kills the machine, and saves its logs.
    fn take_disk(&mut self, machine: usize) -> Result<String> {
        self.rebuilding = Some(machine);
        self.kill_machine(machine)?;
        let name = self.machines[machine].name.clone();
        fs::rename(self.home(machine).join("logs"), self.folder().join(format!("{name}-logs-{}", self.faults + 1)))?;
        Ok(name)
    }

    fn home(&self, machine: usize) -> PathBuf {
        self.cluster.dir().join(&self.machines[machine].name)
    }
}

fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

fn corrupt(path: &Path, may_shorten: bool, dice: &mut SmallRng) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let length = file.metadata()?.len();
    if may_shorten && dice.random_bool(0.3) {
        return file.set_len(dice.random_range(0..=length));
    }
    for _ in 0..dice.random_range(1..20) {
        let (position, mut byte) = (dice.random_range(0..length.max(1)), [0]);
        file.read_exact_at(&mut byte, position)?;
        file.write_all_at(&[byte[0] ^ (1 << dice.random_range(0..8))], position)?;
    }
    Ok(())
}
