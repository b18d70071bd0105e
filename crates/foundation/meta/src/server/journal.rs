use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use tokio::sync::Mutex;
use weir_catalog::Catalog;
use weir_catalog::incarnations::{Reservation, Succession};
use weir_consensus::{Condition, LogId, Owner, Snapshot, Write, journal_contents, journal_head, seal};
use weir_runtime::faults::{crash_point, planted};
use weir_runtime::{Disk, Durability, File, Host};

use super::{Settings, file_of, replay};

const NAME: &str = "voter.journal";
const DRAFT_NAME: &str = "voter.journal.new";
const DAMAGED_NAME: &str = "voter.journal.damaged";
/// A snapshot is synced after so many pieces, so that no sync of the journal has to wait for much of it.
const PIECES_PER_SYNC: usize = 16;
/// A loss that was accepted stays so, whatever the operator says afterwards.
const SUCCESSIONS: [Succession; 2] = [Succession::AfterLoss, Succession::NothingLost];

/// The file that holds all of a voter's state.
pub(super) struct Journal {
    disk: Rc<dyn Disk>,
    owner: Owner,
    piece_bytes: usize,
    /// The head of the next journal, if that has been written ahead. Whoever has the lock has [`DRAFT_NAME`].
    draft: Mutex<Option<(LogId, Rc<dyn File>)>>,
    /// `None` before the first write, and while it is being replaced.
    file: RefCell<Option<Rc<dyn File>>>,
}

impl Journal {
    pub fn new(disk: Rc<dyn Disk>, settings: &Settings) -> Journal {
        let (owner, piece_bytes, (draft, file)) = (settings.owner(), settings.piece_bytes, Default::default());
        Journal { disk, owner, piece_bytes, draft, file }
    }

    pub async fn found(&self, bytes: Bytes) -> io::Result<()> {
        if self.exists(NAME).await? {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "the folder already holds a voter"));
        }
        self.replace(bytes).await
    }

    pub async fn discard(&self) -> io::Result<()> {
        self.disk.remove(NAME).await?;
        self.disk.sync_names().await
    }

    pub async fn read(&self) -> io::Result<Bytes> {
        if !self.exists(NAME).await? {
            tracing::warn!("this voter's folder is empty, so it will wait for the other voters and catch up from them");
            return Ok(Bytes::new());
        }
        contents(&*self.disk.open(NAME).await?).await
    }

    /// Keeps a copy of what was read, if that is damaged, since the first write takes its place.
    pub async fn keep_if_damaged(&self, bytes: Bytes) -> io::Result<()> {
        if Condition::of(self.owner, &bytes) == Condition::Damaged {
            tracing::warn!("this voter's journal is damaged, so it is kept as {DAMAGED_NAME}");
            self.write_whole(DAMAGED_NAME, bytes).await?;
        }
        Ok(())
    }

    /// What the operator has said of this folder.
    pub async fn succession(&self) -> io::Result<Option<Succession>> {
        let listing = self.disk.list().await?;
        Ok(SUCCESSIONS.into_iter().find(|&it| listing.iter().any(|(name, _)| name == file_of(it))))
    }

    /// What the operator's command has reserved.
    pub async fn reserved(&self) -> io::Result<Reservation> {
        let Some(succession) = self.succession().await? else { return Ok(Reservation::default()) };
        let bytes = contents(&*self.disk.open(file_of(succession)).await?).await?;
        Ok(Reservation::parse(&String::from_utf8_lossy(&bytes)))
    }

    pub async fn forget_succession(&self) -> io::Result<()> {
        while let Some(succession) = self.succession().await? {
            self.disk.remove(file_of(succession)).await?;
        }
        self.disk.sync_names().await
    }

    pub fn length(&self) -> u64 {
        self.file().map_or(0, |file| file.length())
    }

    /// Whether a start would now fail to read all that has been written. Writes may go on meanwhile.
    pub async fn has_rotted(&self, host: &Host) -> bool {
        let Some(file) = self.file() else { return false };
        let written = std::iter::once(0..file.length()).collect();
        file.drop_cache().await;
        let bytes = async { self.disk.open(NAME).await?.read(written).await }.await;
        let owner = self.owner;
        let check = move || bytes.is_ok_and(|bytes| Condition::of(owner, &bytes[0]) == Condition::Sound);
        let is_sound = host.compute(check).await;
        !is_sound && self.file().is_some_and(|present| Rc::ptr_eq(&present, &file))
    }

    /// A file that was deleted while it was open still takes writes, and is gone at the next start.
    pub async fn restore_if_deleted(&self) -> io::Result<()> {
        let Some(file) = self.file() else { return Ok(()) };
        if !self.exists(NAME).await? {
            tracing::warn!("this voter's journal was deleted, so it is written again");
            self.replace(contents(&*file).await?).await?;
        }
        Ok(())
    }

    pub async fn write(&self, host: &Host, write: Write) -> io::Result<()> {
        match write {
            Write::Append(bytes) => self.append(bytes).await,
            Write::Replace(snapshot, tail) => {
                let mut draft = self.draft.lock().await;
                let file = match draft.take() {
                    Some((id, file)) if id == snapshot.id && self.exists(DRAFT_NAME).await? => file,
                    _ => self.write_head(host, snapshot).await?,
                };
                self.file.take();
                self.finish_draft(&*file, NAME, tail).await?;
                self.file.replace(Some(file));
                Ok(())
            }
        }
    }

    /// Writes the head of a journal that will hold `snapshot`, while appends to this one go on.
    pub async fn write_ahead(&self, host: &Host, snapshot: Snapshot) -> io::Result<()> {
        let mut draft = self.draft.lock().await;
        draft.take();
        *draft = Some((snapshot.id, self.write_head(host, snapshot).await?));
        Ok(())
    }

    async fn write_head(&self, host: &Host, snapshot: Snapshot) -> io::Result<Rc<dyn File>> {
        let owner = self.owner;
        let mut head = Bytes::from(host.compute(move || journal_head(owner, &snapshot)).await);
        let (file, most) = (self.new_draft().await?, PIECES_PER_SYNC * self.piece_bytes.max(1));
        while head.len() > most {
            file.append(vec![head.split_to(most)], Durability::Synced).await?;
            crash_point("meta-within-snapshot");
        }
        file.append(vec![head], Durability::Unsynced).await?;
        Ok(file)
    }

    async fn append(&self, bytes: Bytes) -> io::Result<()> {
        let durability = if planted("meta-skips-sync") { Durability::Unsynced } else { Durability::Synced };
        let file = self.file().expect("a voter's first write replaces its journal");
        crash_point("meta-before-append");
        // Damage to the last write looks like a tear until a seal follows it. Only a lone voter cannot wait for the next.
        if self.owner.voters == 1 {
            file.append(vec![bytes], durability).await?;
            file.append(vec![seal(self.owner)], durability).await?;
        } else {
            file.append(vec![seal(self.owner), bytes], durability).await?;
        }
        crash_point("meta-after-append");
        Ok(())
    }

    pub async fn replace(&self, bytes: Bytes) -> io::Result<()> {
        self.file.take();
        let file = self.write_whole(NAME, bytes).await?;
        self.file.replace(Some(file));
        Ok(())
    }

    async fn write_whole(&self, name: &str, bytes: Bytes) -> io::Result<Rc<dyn File>> {
        let mut draft = self.draft.lock().await;
        draft.take();
        let file = self.new_draft().await?;
        self.finish_draft(&*file, name, bytes).await?;
        Ok(file)
    }

    async fn new_draft(&self) -> io::Result<Rc<dyn File>> {
        if self.exists(DRAFT_NAME).await? {
            self.disk.remove(DRAFT_NAME).await?;
        }
        self.disk.create(DRAFT_NAME).await
    }

    async fn finish_draft(&self, file: &dyn File, name: &str, bytes: Bytes) -> io::Result<()> {
        file.append(vec![bytes], Durability::Synced).await?;
        crash_point("meta-before-replace");
        self.disk.rename(DRAFT_NAME, name).await?;
        crash_point("meta-during-replace");
        self.disk.sync_names().await?;
        crash_point("meta-after-replace");
        Ok(())
    }

    fn file(&self) -> Option<Rc<dyn File>> {
        self.file.borrow().clone()
    }

    async fn exists(&self, name: &str) -> io::Result<bool> {
        exists(&*self.disk, name).await
    }
}

/// The mark of the cluster whose stopped voter has the folder `disk`, and the catalog that it may go on from.
pub async fn stored_catalog(disk: &dyn Disk) -> io::Result<Option<(u64, Catalog)>> {
    if !exists(disk, NAME).await? {
        return Ok(None);
    }
    let journal = contents(&*disk.open(NAME).await?).await?;
    let Some((owner, events)) = journal_contents(&journal).map_err(io::Error::other)? else { return Ok(None) };
    Ok(Some((owner.cluster, replay::catalog_after(events).map_err(io::Error::other)?.1)))
}

pub(super) async fn exists(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list().await?.iter().any(|(listed, _)| listed == name))
}

pub(super) async fn contents(file: &dyn File) -> io::Result<Bytes> {
    Ok(file.read(std::iter::once(0..file.length()).collect()).await?.remove(0))
}
