//! A folder that knows which of its names and bytes a power cut may take.

mod folder;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use crate::world::World;
pub(crate) use folder::Folder;

/// The unit in which a disk tears a write.
const SECTOR_BYTES: usize = 512;

/// The folder of one [`crate::Process`], as the story sees it.
#[derive(Clone)]
pub struct SimulatedDisk {
    pub(crate) world: Rc<World>,
    pub(crate) state: Rc<DiskState>,
}

/// What is wrong with a disk. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DiskFaults {
    /// Every operation takes up to this much longer.
    pub delay: Duration,
    /// The chance that an operation fails. A write that fails may have happened in part or in full.
    pub errors: f64,
    /// The most bytes that the folder may hold.
    pub capacity: Option<u64>,
}

/// A copy of a folder. The default is an empty one.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, Vec<u8>>);

#[derive(Default)]
pub(crate) struct DiskState {
    names: RefCell<Names>,
    durable_names: RefCell<Names>,
    /// The changes that lead from `durable_names` to `names`.
    unsynced_changes: RefCell<Vec<NameChange>>,
    faults: Cell<DiskFaults>,
    most_ever_durable: RefCell<BTreeMap<String, u64>>,
    /// For each name that was damaged, the one that the process gave.
    given_names: RefCell<BTreeMap<String, String>>,
}

type Names = BTreeMap<String, Inode>;
type Inode = Rc<RefCell<Contents>>;

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    synced_length: usize,
    /// How far the process has written, and how much of that it has synced. Damage changes neither.
    written_by_process: usize,
    synced_by_process: usize,
    /// A place that has rotted, and what the page cache still has there.
    cached_byte: Option<(usize, u8)>,
}

/// A creation, a removal or, with both names, a renaming.
struct NameChange {
    inode: Inode,
    from: Option<String>,
    to: Option<String>,
}

impl SimulatedDisk {
    /// Every file's name and length.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.state.list()
    }

    /// The bytes of a file, synced or not.
    pub fn contents(&self, name: &str) -> Option<Vec<u8>> {
        Some(self.state.names.borrow().get(name)?.borrow().bytes.clone())
    }

    /// The most bytes under `name` that its process has ever made safe from a power cut, whatever became of them.
    pub fn most_ever_durable(&self, name: &str) -> u64 {
        self.state.most_ever_durable.borrow().get(name).copied().unwrap_or(0)
    }

    /// Changes a file behind the process's back, durably. Panics if there is no such file.
    pub fn damage(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        tracing::info!("{name} is damaged");
        let inode = self.state.find(name).unwrap_or_else(|_| panic!("there is no file called {name}"));
        let contents = &mut *inode.borrow_mut();
        change(&mut contents.bytes);
        contents.synced_length = contents.synced_length.min(contents.bytes.len());
    }

    /// Flips a random bit of a file, unless it is empty.
    pub fn flip_bit(&self, name: &str) {
        self.damage(name, |bytes| {
            if let Some(last) = bytes.len().checked_sub(1) {
                bytes[self.world.up_to(last)] ^= 1 << self.world.up_to(7);
            }
        });
    }

    /// Flips a bit of the byte at `place`, which reads notice only after a power cut or once the cache is dropped.
    pub fn flip_bit_beneath_cache(&self, name: &str, place: usize) {
        self.damage(name, |bytes| bytes[place] ^= 1);
        let inode = self.state.find(name).expect("it was just damaged");
        let contents = &mut *inode.borrow_mut();
        contents.cached_byte = Some((place, contents.bytes[place] ^ 1));
    }

    /// Flips a random bit of a file's name, which a power cut may undo. The name stays ASCII, and no other file is replaced.
    pub fn flip_bit_of_name(&self, name: &str) {
        let mut bytes = name.as_bytes().to_vec();
        bytes[self.world.up_to(name.len() - 1)] ^= 1 << self.world.up_to(6);
        let damaged = String::from_utf8(bytes).expect("names are ASCII");
        tracing::info!("{name} is now called {damaged}");
        if let (Ok(inode), Err(_)) = (self.state.find(name), self.state.find(&damaged)) {
            self.state.given_names.borrow_mut().insert(damaged.clone(), name.to_owned());
            self.state.change_names(NameChange { inode, from: Some(name.to_owned()), to: Some(damaged) });
        }
    }

    /// What the process called the file that is now called `name`.
    pub fn given_name(&self, name: &str) -> String {
        self.state.given_name(name)
    }

    /// Makes an empty file behind the process's back, durably.
    pub fn plant(&self, name: &str) {
        self.state.change_names(NameChange { inode: Inode::default(), from: None, to: Some(name.to_owned()) });
        self.state.sync_names();
    }

    /// Removes a file behind the process's back, durably. Panics if there is no such file.
    pub fn delete(&self, name: &str) {
        let inode = self.state.find(name).unwrap_or_else(|_| panic!("there is no file called {name}"));
        self.state.change_names(NameChange { inode, from: Some(name.to_owned()), to: None });
        self.state.sync_names();
    }

    /// Makes it slow, full or failing, or with the default, sound again.
    pub fn set_faults(&self, faults: DiskFaults) {
        self.state.faults.set(faults);
    }

    /// A copy of the folder as it is now.
    pub fn image(&self) -> DiskImage {
        let names = self.state.names.borrow();
        DiskImage(names.iter().map(|(name, inode)| (name.clone(), inode.borrow().bytes.clone())).collect())
    }

    /// Replaces the folder. Its process should be down.
    pub fn restore(&self, image: &DiskImage) {
        let inode = |bytes: &Vec<u8>| {
            Inode::new(Contents { bytes: bytes.clone(), synced_length: bytes.len(), ..Contents::default() }.into())
        };
        self.state.names.replace(image.0.iter().map(|(name, bytes)| (name.clone(), inode(bytes))).collect());
        self.state.sync_names();
    }

    /// Empties the folder. Its process should be down.
    pub fn wipe(&self) {
        self.restore(&DiskImage::default());
    }

    /// Makes the power cut that must follow at once the worst: it leaves no byte that was not synced.
    pub fn drop_unsynced_bytes(&self) {
        for inode in self.state.names.borrow().values() {
            let inode = &mut *inode.borrow_mut();
            inode.bytes.truncate(inode.synced_length);
        }
    }

    pub(crate) fn lose_power(&self) {
        let survival = [0.0, 0.0, 0.5, 1.0][self.world.up_to(3)];
        let mut names = self.state.durable_names.take();
        for change in self.state.unsynced_changes.take() {
            if self.world.chance(survival) {
                change.apply(&mut names);
            }
        }
        names.values().for_each(|inode| inode.borrow_mut().tear(&self.world));
        self.state.names.replace(names);
        self.state.sync_names();
    }
}

impl DiskState {
    fn list(&self) -> Vec<(String, u64)> {
        self.names.borrow().iter().map(|(name, inode)| (name.clone(), inode.borrow().bytes.len() as u64)).collect()
    }

    fn given_name(&self, name: &str) -> String {
        self.given_names.borrow().get(name).map_or(name, String::as_str).to_owned()
    }

    fn find(&self, name: &str) -> std::io::Result<Inode> {
        Ok(self.names.borrow().get(name).ok_or(std::io::ErrorKind::NotFound)?.clone())
    }

    fn change_names(&self, change: NameChange) {
        change.apply(&mut self.names.borrow_mut());
        self.unsynced_changes.borrow_mut().push(change);
    }

    fn sync_names(&self) {
        self.durable_names.replace(self.names.borrow().clone());
        self.unsynced_changes.take();
    }

    /// Follows a sync by the process. What a power cut happens to spare does not count.
    fn note_durable(&self, is_affected: impl Fn(&Inode) -> bool) {
        let mut records = self.most_ever_durable.borrow_mut();
        for (name, inode) in self.durable_names.borrow().iter().filter(|(_, inode)| is_affected(inode)) {
            let most = records.entry(self.given_name(name)).or_default();
            *most = (inode.borrow().synced_by_process as u64).max(*most);
        }
    }

    fn free_bytes(&self) -> u64 {
        let Some(capacity) = self.faults.get().capacity else { return 1 << 40 };
        capacity.saturating_sub(self.names.borrow().values().map(|inode| inode.borrow().bytes.len() as u64).sum())
    }
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if self.from.is_some() {
            // If an earlier change was lost, the file may still go by an older name.
            names.retain(|_, inode| !Rc::ptr_eq(inode, &self.inode));
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.inode.clone());
        }
    }
}

impl Contents {
    fn write(&mut self, position: usize, bytes: &[u8]) {
        self.bytes.resize(self.bytes.len().max(position + bytes.len()), 0);
        self.bytes[position..][..bytes.len()].copy_from_slice(bytes);
        self.written_by_process = position + bytes.len();
    }

    fn sync(&mut self) {
        (self.synced_length, self.synced_by_process) = (self.bytes.len(), self.written_by_process);
    }

    /// Keeps none, some or all of the unsynced tail, perhaps with sectors of it never written.
    fn tear(&mut self, world: &World) {
        self.cached_byte = None;
        let unsynced = self.bytes.len() - self.synced_length;
        if unsynced == 0 {
            return;
        }
        let kept = [0, 0, world.up_to(unsynced), unsynced][world.up_to(3)];
        self.bytes.truncate(self.synced_length + kept);
        let holes = [0.0, 0.5][world.up_to(1)];
        while self.synced_length < self.bytes.len() {
            let end = (self.synced_length + 1).next_multiple_of(SECTOR_BYTES).min(self.bytes.len());
            if world.chance(holes) {
                self.bytes[self.synced_length..end].fill(0);
            }
            self.synced_length = end;
        }
    }
}
