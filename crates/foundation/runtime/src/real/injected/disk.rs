//! A disk that may be full or slow.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;

use super::{Control, hindrance};
use crate::{Disk, Durability, File};

/// A disk, or one of its files.
pub(super) struct Ailing<T: ?Sized> {
    pub sound: Rc<T>,
    pub control: Rc<Control>,
}

#[async_trait(?Send)]
impl Disk for Ailing<dyn Disk> {
    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.sound.list().await
    }

    async fn create(&self, name: &str) -> io::Result<Rc<dyn File>> {
        // An empty file usually still fits on a full disk.
        Ok(Rc::new(Ailing { sound: self.sound.create(name).await?, control: self.control.clone() }))
    }

    async fn open(&self, name: &str) -> io::Result<Rc<dyn File>> {
        Ok(Rc::new(Ailing { sound: self.sound.open(name).await?, control: self.control.clone() }))
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.sound.rename(from, to).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.sound.remove(name).await
    }

    async fn sync_names(&self) -> io::Result<()> {
        self.sound.sync_names().await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        if self.control.faults().is_disk_full { Ok(0) } else { self.sound.free_bytes().await }
    }
}

impl Ailing<dyn File> {
    async fn transfer(&self, bytes: usize) {
        hindrance::pass(bytes, || self.control.faults().disk_hindrances.clone()).await;
    }
}

#[async_trait(?Send)]
impl File for Ailing<dyn File> {
    fn length(&self) -> u64 {
        self.sound.length()
    }

    async fn append(&self, pieces: Vec<Bytes>, durability: Durability) -> io::Result<()> {
        self.transfer(pieces.iter().map(Bytes::len).sum()).await;
        let faults = self.control.faults();
        if !faults.disk_delay.is_zero() {
            tokio::time::sleep(faults.disk_delay).await;
        }
        if !faults.is_disk_full || pieces.iter().all(Bytes::is_empty) {
            return self.sound.append(pieces, durability).await;
        }
        // The write that fills a disk leaves a part of itself behind.
        let part = pieces[0].slice(..pieces[0].len() / 2);
        self.sound.append(vec![part], Durability::Unsynced).await?;
        Err(rustix::io::Errno::NOSPC.into())
    }

    async fn read(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<Bytes>> {
        let pieces = self.sound.read(ranges).await?;
        self.transfer(pieces.iter().map(Bytes::len).sum()).await;
        Ok(pieces)
    }

    async fn drop_cache(&self) {
        self.sound.drop_cache().await;
    }
}
