use std::io;
use std::ops::Range;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;

/// One process's folder: a flat set of append-only files.
///
/// A power cut may undo any change of names since the last [`Disk::sync_names`], and may lose or tear any
/// bytes that were not synced. An operation that is cancelled may still take effect.
#[async_trait(?Send)]
pub trait Disk {
    /// Every file's name and length, in order of name.
    async fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Makes an empty file. Fails if the name is taken.
    async fn create(&self, name: &str) -> io::Result<Rc<dyn File>>;

    /// Opens a file that exists.
    async fn open(&self, name: &str) -> io::Result<Rc<dyn File>>;

    /// Gives a file another name in one step, replacing any file of that name.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file's name. Those who have it open can still read it.
    async fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes all earlier creations, renamings and removals durable.
    async fn sync_names(&self) -> io::Result<()>;

    /// [`Disk::rename`] and then [`Disk::sync_names`], for half the wake-ups.
    async fn rename_and_sync(&self, from: &str, to: &str) -> io::Result<()> {
        self.rename(from, to).await?;
        self.sync_names().await
    }

    /// How many more bytes the disk would take.
    async fn free_bytes(&self) -> io::Result<u64>;
}

/// An open file of a [`Disk`].
#[async_trait(?Send)]
pub trait File {
    /// The length when it was opened, plus the appends that have succeeded since.
    fn length(&self) -> u64;

    /// Adds `pieces` at the end. Only one append may run at a time, and none may follow one that failed
    /// or was cancelled. A synced append also makes all earlier ones durable, and may be empty.
    async fn append(&self, pieces: Vec<Bytes>, durability: Durability) -> io::Result<()>;

    /// The bytes of each range. A range that passes the end of the file is an error.
    async fn read(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<Bytes>>;

    /// Has later reads come from the disk itself, as they would after a power cut. A cached page hides rot beneath it.
    async fn drop_cache(&self);
}

/// What an append promises by the time it returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// The bytes survive a power cut.
    Synced,
    /// The bytes survive only the death of the process.
    Unsynced,
}
