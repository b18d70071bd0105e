//! The copies on this store's disk.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Bound, Range};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, Notify};
use weir_catalog::extents::CopyId;
use weir_catalog::incarnations::Succession;
use weir_meta::{CheckedNames, Identity, mark_of_store};
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::{Disk, Durability, File, Format, Host};

use crate::blocks::stored_bytes;
use crate::protocol::Refusal;

/// How many files stay open only because they were read.
const MOST_IDLE_HANDLES: usize = 2048;
/// How long an append waits for the one before it, which may have been lost.
const LONGEST_GAP: Duration = Duration::from_secs(60);

/// A copy is nothing but blocks, and any other kind of block would look like damage. So its format is in its name: a
/// later one ends in `.extent2`.
const FORMAT: Format = Format { name: "a copy in the store's folder", oldest: 1, version: 1 };
pub(super) const NAMES: CheckedNames = CheckedNames::COPIES;
/// `weir reincarnate` makes a file of this name, to give up the copies that voters with old disks know nothing of.
const CONSENT_NAME: &str = weir_meta::file_of(Succession::AfterLoss);

/// The name of a copy's file in the folder of the store that has this [mark](mark_of_store).
pub fn file_name(mark: &str, copy: CopyId) -> String {
    NAMES.name(&format!("{:012}-{mark}", copy.0))
}

/// The copy that a file holds. A store leaves all other files alone.
pub fn copy_of_file(name: &str) -> Option<CopyId> {
    NAMES.stem(name)?.split_once('-')?.0.parse().ok().map(CopyId)
}

pub(super) struct Files {
    host: Host,
    disk: Rc<dyn Disk>,
    mark: String,
    /// Whether the operator had accepted a loss when the store started.
    pub(super) is_loss_accepted: bool,
    entries: RefCell<BTreeMap<CopyId, Rc<Entry>>>,
    /// Closed copies that have a handle, in the order in which they got it.
    idle: RefCell<VecDeque<CopyId>>,
}

#[derive(Default)]
struct Entry {
    handle: RefCell<Option<Rc<dyn File>>>,
    /// Only a file that this process made, and has never failed to write, is appended to.
    is_writable: Cell<bool>,
    /// Held while the file is being made, written or removed.
    turn: Mutex<()>,
    changed: Notify,
}

impl Files {
    /// The copies that are on the disk, and their size in all.
    pub(super) async fn list(host: &Host, identity: &Identity) -> io::Result<(Files, u64)> {
        let disk = host.disk();
        let listing = NAMES.list(&*disk).await?;
        let mut versions = listing.iter().filter_map(|(name, _)| name.rsplit_once(".extent")?.1.parse::<u32>().ok());
        versions.try_for_each(|version| FORMAT.check(version).map(drop)).map_err(io::Error::other)?;
        let entries = listing.iter().filter_map(|(name, _)| Some((copy_of_file(name)?, Rc::default()))).collect();
        let mark = mark_of_store(identity.cluster, &identity.machine);
        let is_loss_accepted = listing.iter().any(|(name, _)| name == CONSENT_NAME);
        let files = Files {
            host: host.clone(),
            disk,
            mark,
            is_loss_accepted,
            entries: RefCell::new(entries),
            idle: RefCell::default(),
        };
        Ok((files, listing.iter().map(|(_, length)| length).sum()))
    }

    /// Deletes the copies that are newer than any that the catalog has `allocated`, and then the consent to that.
    pub(super) async fn accept_loss(&self, allocated: CopyId) -> io::Result<()> {
        for copy in self.newer_than(allocated) {
            tracing::warn!("deleting {copy}, since the operator has accepted that the catalog has lost it");
            self.remove(copy).await?;
        }
        self.disk.sync_names().await?;
        self.disk.remove(CONSENT_NAME).await?;
        self.disk.sync_names().await
    }

    /// Notes a file that was found after the start.
    pub(super) fn adopt(&self, copy: CopyId) {
        self.entries.borrow_mut().entry(copy).or_default();
    }

    pub(super) fn newest(&self) -> Option<CopyId> {
        self.entries.borrow().keys().next_back().copied()
    }

    pub(super) fn newer_than(&self, copy: CopyId) -> Vec<CopyId> {
        self.entries.borrow().range((Bound::Excluded(copy), Bound::Unbounded)).map(|(copy, _)| *copy).collect()
    }

    /// How far a copy that is still open has been written, in bytes with checksums.
    pub(super) fn written(&self, copy: CopyId) -> u64 {
        self.entry(copy).and_then(|entry| entry.file()).map_or(0, |file| file.length())
    }

    /// Writes the blocks from `first_block` on, once all before them are there. Repeating it is harmless.
    pub(super) async fn append(
        &self,
        copy: CopyId,
        first_block: u64,
        stored: Bytes,
        sync: bool,
    ) -> Result<(), Refusal> {
        let new_entry = || Rc::new(Entry { is_writable: Cell::new(true), ..Entry::default() });
        let entry = self.entries.borrow_mut().entry(copy).or_insert_with(new_entry).clone();
        let position = stored_bytes(first_block);
        loop {
            let turn = entry.turn.lock().await;
            if !entry.is_writable.get() {
                return Err(Refusal::Closed);
            }
            if entry.file().map_or(0, |file| file.length()) >= position {
                let outcome = self.write(copy, &entry, position, stored, sync).await;
                // After a failed write or sync, nobody knows what the file holds past what was synced before.
                outcome.inspect_err(|_| self.close(copy))?;
                entry.changed.notify_waiters();
                return Ok(());
            }
            let changed = entry.changed.notified();
            drop(turn);
            reached("append-waited-for-earlier");
            self.host.timeout(LONGEST_GAP, changed).await.map_err(|_| Refusal::Closed)?;
        }
    }

    async fn write(&self, copy: CopyId, entry: &Entry, position: u64, stored: Bytes, sync: bool) -> io::Result<()> {
        let file = match entry.file() {
            Some(file) => file,
            None => {
                let file = self.create(copy).await?;
                entry.handle.replace(Some(file.clone()));
                file
            }
        };
        let already_written = (file.length() - position).min(stored.len() as u64) as usize;
        let durability = if sync && !planted("store-skips-sync") { Durability::Synced } else { Durability::Unsynced };
        crash_point("store-before-append");
        file.append(vec![stored.slice(already_written..)], durability).await?;
        crash_point("store-after-append");
        Ok(())
    }

    async fn create(&self, copy: CopyId) -> io::Result<Rc<dyn File>> {
        crash_point("store-before-create");
        let file = self.disk.create(&file_name(&self.mark, copy)).await?;
        if !planted("store-skips-name-sync") {
            self.disk.sync_names().await?;
        }
        crash_point("store-after-create");
        Ok(file)
    }

    /// The blocks of each range, not yet verified.
    pub(super) async fn read(&self, copy: CopyId, ranges: impl Iterator<Item = Range<u64>>) -> io::Result<Vec<Bytes>> {
        let entry = self.entry(copy).ok_or(io::ErrorKind::NotFound)?;
        let file = match entry.file() {
            Some(file) => file,
            None if entry.is_writable.get() => return Err(io::ErrorKind::NotFound.into()),
            None => {
                let file = self.disk.open(&file_name(&self.mark, copy)).await?;
                if entry.handle.replace(Some(file.clone())).is_none() {
                    self.note_idle(copy);
                }
                file
            }
        };
        file.read(ranges.map(|blocks| stored_bytes(blocks.start)..stored_bytes(blocks.end)).collect()).await
    }

    /// Makes the next reads come from the disk. If the file cannot be opened, they will tell.
    pub(super) async fn drop_cache(&self, copy: CopyId) {
        if let Ok(file) = self.disk.open(&file_name(&self.mark, copy)).await {
            file.drop_cache().await;
        }
    }

    /// Makes the next read of a closed copy open it by name, and so notice if its file was removed or replaced.
    pub(super) fn forget_handle(&self, copy: CopyId) {
        if let Some(entry) = self.entry(copy).filter(|entry| !entry.is_writable.get()) {
            entry.handle.take();
        }
    }

    /// Refuses all further appends.
    pub(super) fn close(&self, copy: CopyId) {
        if let Some(entry) = self.entry(copy).filter(|entry| entry.is_writable.replace(false)) {
            entry.changed.notify_waiters();
            self.note_idle(copy);
        }
    }

    /// The removal is not synced: a file that comes back is removed again.
    pub(super) async fn remove(&self, copy: CopyId) -> io::Result<()> {
        let Some(entry) = self.entry(copy) else { return Ok(()) };
        self.close(copy);
        let _turn = entry.turn.lock().await;
        crash_point("store-before-remove");
        match self.disk.remove(&file_name(&self.mark, copy)).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => self.entries.borrow_mut().remove(&copy),
        };
        crash_point("store-after-remove");
        Ok(())
    }

    fn note_idle(&self, copy: CopyId) {
        let mut idle = self.idle.borrow_mut();
        idle.push_back(copy);
        if idle.len() > MOST_IDLE_HANDLES {
            idle.pop_front().into_iter().for_each(|oldest| self.forget_handle(oldest));
        }
    }

    fn entry(&self, copy: CopyId) -> Option<Rc<Entry>> {
        self.entries.borrow().get(&copy).cloned()
    }
}

impl Entry {
    fn file(&self) -> Option<Rc<dyn File>> {
        self.handle.borrow().clone()
    }
}
