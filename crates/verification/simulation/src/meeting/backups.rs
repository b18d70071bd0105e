//! Backups, restores, and copies that run beside their original.
//!
//! A copy runs on the original's machines while that stands still, so the two meet where real ones do: in the bucket, and
//! in the place of their backups.

use std::rc::Rc;

use weir_backup::{Heir, Place, Register, Summary};
use weir_catalog::incarnations::Succession;
use weir_runtime::faults::reached;
use weir_simulator::{Machine, MachineImage};

use super::model::Model;
use super::{SECOND, World};
use crate::SimulatedBucket;
use crate::backups::Vault;

/// A backup's place, and what a restore of it must give.
#[derive(Clone)]
pub struct Backup {
    vault: Rc<Vault>,
    model: Model,
    epoch: u64,
    /// Which of the place's moments it is.
    taken_at_ms: i64,
    /// Whether it is final, and nobody has gone on from it.
    is_final: bool,
}

impl World {
    /// The place of this incarnation's backup. Its next pass may let go of the moments that are there.
    pub(super) fn vault(&self) -> Rc<Vault> {
        let new = || {
            let vault = Vault::in_bucket(&self.simulation, &self.cluster, Some(SimulatedBucket::new(&self.simulation)));
            Rc::new(vault.keeping(self.simulation.pick(&["none", "1s:1m", "1s:1day"])))
        };
        self.vault.borrow_mut().get_or_insert_with(new).clone()
    }

    /// No operation may be under way, so that the model knows what the backup has.
    pub(super) async fn back_up(&self, is_final: bool) -> Backup {
        let vault = self.vault();
        if is_final {
            vault.close_and_copy().await;
        }
        let (Summary { epoch, taken_at_ms, .. }, kept) = (vault.copy().await, vault.moments().await);
        self.backups.borrow_mut().retain(|it| !Rc::ptr_eq(&it.vault, &vault) || kept.contains(&it.taken_at_ms));
        let backup = Backup { vault, model: self.model.borrow().copied_at(self.age()), epoch, taken_at_ms, is_final };
        self.backups.borrow_mut().push(Backup { is_final: false, ..backup.clone() });
        backup
    }

    /// Any moment that is still kept, of any incarnation.
    pub(super) fn any_backup(&self) -> Option<Backup> {
        let backups = self.backups.borrow();
        (!backups.is_empty()).then(|| self.simulation.pick(&backups))
    }

    /// Destroys the cluster, and founds another from `backup`. That has a new folder in the bucket, or takes the old one over.
    pub(super) async fn restore(&self, backup: Backup, takes_over: bool) {
        backup.vault.wipe_cluster().await;
        backup.vault.choose(Some(backup.taken_at_ms));
        if backup.vault.moments().await.last() != Some(&backup.taken_at_ms) {
            reached("older-moment-is-restored");
        }
        if !takes_over {
            self.cluster.bucket.with_contents(|contents| contents.clear());
        }
        let register = Register(vec![Place::bucket(&self.simulation.host(), Rc::new(self.register.clone()))]);
        let succession = backup.vault.restore_for(Heir { takes_over, register, ..Heir::default() }, false).await;
        assert_eq!(succession == Succession::NothingLost, backup.is_final, "two clusters go on from one final backup");
        reached(if backup.is_final { "final-backup-is-restored" } else { "older-backup-is-restored" });
        self.vault.take();
        self.go_on_from(if backup.is_final { backup.model } else { backup.model.after_a_jump() }, backup.epoch);
    }

    /// Runs a copy for a while, and then the original again, which must have lost nothing.
    ///
    /// A copy from a backup has a folder of its own in the bucket. One from a snapshot shares that of the original's log.
    pub(super) async fn run_copy(&self, origin: Origin) {
        self.snapshot().await;
        self.stop().await;
        let original = self.images();
        let (memory, vault) = (self.memory.borrow().clone(), self.vault.take());
        let (restored_epoch, mut objects) = (self.restored_epoch.get(), None);
        match origin {
            Origin::Snapshot(Snapshot { images, model }) => {
                self.put_back(&images);
                for process in self.cluster.processes().filter(|process| ["meta", "store"].contains(&process.name())) {
                    process.disk().plant("accept-loss");
                }
                // Its last epochs may have been decided after they were last read.
                self.go_on_from(model.after_a_jump(), u64::MAX);
                reached("copy-shares-the-bucket");
            }
            Origin::Backup(backup) => {
                objects = Some(self.cluster.bucket.with_contents(|contents| contents.clone()));
                self.restore(backup, false).await;
                reached("copy-is-restored-beside-its-original");
            }
        }
        self.check().await;
        self.operate(self.simulation.sleep(SECOND * 20), false).await;
        self.check().await;

        self.stop().await;
        objects.into_iter().for_each(|objects| self.cluster.bucket.with_contents(|contents| *contents = objects));
        self.put_back(&original.images);
        self.go_on_from(original.model, restored_epoch);
        (*self.memory.borrow_mut(), *self.vault.borrow_mut()) = (memory, vault);
    }

    /// Images of all disks at one moment, at which no operation is under way.
    pub(super) async fn snapshot(&self) -> Snapshot {
        while !self.cluster.is_whole().await {
            self.simulation.sleep(SECOND).await;
        }
        Snapshot { model: self.model.borrow().copied_at(self.age()), ..self.images() }
    }

    fn images(&self) -> Snapshot {
        let images = self.cluster.machines.iter().map(Machine::image).collect();
        Snapshot { images, model: self.model.borrow().clone() }
    }

    /// No request is under way afterwards. One that had heard from a copy would halt the original, which has its ports.
    async fn stop(&self) {
        self.simulation.sleep(SECOND * 5).await;
        self.cluster.machines.iter().for_each(Machine::cut_power);
        self.simulation.sleep(SECOND * 5).await;
    }

    fn put_back(&self, images: &[MachineImage]) {
        self.cluster.machines.iter().zip(images).for_each(|(machine, image)| machine.restore(image));
    }

    /// Starts the machines, whose folders now have `model` and the epochs up to `epoch`.
    fn go_on_from(&self, model: Model, epoch: u64) {
        let mut memory = self.memory.borrow_mut();
        (*self.model.borrow_mut(), memory.former_epoch) = (model, memory.epoch);
        self.restored_epoch.set(epoch);
        self.cluster.forget_history();
        self.cluster.machines.iter().for_each(Machine::start);
    }
}

/// What a copy is made of.
pub enum Origin {
    Backup(Backup),
    Snapshot(Snapshot),
}

/// The disks of all machines, and what they hold.
pub struct Snapshot {
    images: Vec<MachineImage>,
    model: Model,
}
