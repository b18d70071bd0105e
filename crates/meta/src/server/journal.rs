use std::io;
use std::rc::Rc;

use bytes::Bytes;
use weir_consensus::Write;
use weir_runtime::faults::{crash_point, planted};
use weir_runtime::{Disk, Durability, File};

const NAME: &str = "voter.journal";
const DRAFT_NAME: &str = "voter.journal.new";

/// The file that holds all of a voter's state.
pub(super) struct Journal {
    disk: Rc<dyn Disk>,
    file: Option<Rc<dyn File>>,
}

impl Journal {
    pub fn new(disk: Rc<dyn Disk>) -> Journal {
        Journal { disk, file: None }
    }

    pub async fn found(&mut self, bytes: Bytes) -> io::Result<()> {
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

    /// A file that was deleted while it was open still takes writes, and is gone at the next start.
    pub async fn restore_if_deleted(&mut self) -> io::Result<()> {
        let Some(file) = self.file.clone() else { return Ok(()) };
        if !self.exists(NAME).await? {
            tracing::warn!("this voter's journal was deleted, so it is written again");
            self.replace(contents(&*file).await?).await?;
        }
        Ok(())
    }

    pub async fn write(&mut self, write: Write) -> io::Result<()> {
        match write {
            Write::Append(bytes) => self.append(bytes).await,
            Write::Replace(bytes) => self.replace(bytes).await,
        }
    }

    async fn append(&self, bytes: Bytes) -> io::Result<()> {
        let durability = if planted("meta-skips-sync") { Durability::Unsynced } else { Durability::Synced };
        crash_point("meta-before-append");
        self.file.as_ref().expect("a voter's first write replaces its journal").append(vec![bytes], durability).await?;
        crash_point("meta-after-append");
        Ok(())
    }

    async fn replace(&mut self, bytes: Bytes) -> io::Result<()> {
        if self.exists(DRAFT_NAME).await? {
            self.disk.remove(DRAFT_NAME).await?;
        }
        let file = self.disk.create(DRAFT_NAME).await?;
        file.append(vec![bytes], Durability::Synced).await?;
        crash_point("meta-before-replace");
        self.disk.rename(DRAFT_NAME, NAME).await?;
        crash_point("meta-during-replace");
        self.disk.sync_names().await?;
        crash_point("meta-after-replace");
        self.file = Some(file);
        Ok(())
    }

    async fn exists(&self, name: &str) -> io::Result<bool> {
        Ok(self.disk.list().await?.iter().any(|(listed, _)| listed == name))
    }
}

async fn contents(file: &dyn File) -> io::Result<Bytes> {
    Ok(file.read(std::iter::once(0..file.length()).collect()).await?.remove(0))
}
