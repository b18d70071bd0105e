//! The simulated disk, as a process sees it.

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::oneshot;
use weir_runtime::{Disk, Durability, File};

use super::{DiskState, Inode, NameChange};
use crate::limp::{DiskQueue, DiskWork};
use crate::process::Life;

const CACHED: Range<Duration> = Duration::from_micros(20)..Duration::from_micros(300);
const SYNC: Range<Duration> = Duration::from_micros(300)..Duration::from_millis(5);

#[derive(Clone)]
pub(crate) struct Folder(pub(crate) Rc<Life>);

impl Folder {
    fn state(&self) -> &DiskState {
        &self.0.process.disk
    }

    fn latency(&self, usual: Range<Duration>) -> Duration {
        self.0.world.duration(usual.start..usual.end + self.state().faults.get().delay)
    }

    /// Does `work` after `delay` and its turn at the device, even if the caller has stopped waiting, unless the process has died.
    fn begin<T: 'static, Work: FnOnce(&DiskState) -> io::Result<T> + 'static>(
        &self,
        delay: Duration,
        cost: DiskWork,
        work: Work,
    ) -> impl Future<Output = io::Result<T>> + use<T, Work> {
        let (folder, (done, outcome)) = (self.clone(), oneshot::channel());
        let finish = move || {
            if folder.0.is_alive() {
                let fails = folder.0.world.chance(folder.state().faults.get().errors);
                let failure = || Err(io::Error::other("input/output error"));
                let _ = done.send(if fails { failure() } else { work(folder.state()) });
            }
        };
        let (world, machine) = (self.0.world.clone(), self.0.process.machine.clone());
        self.0.world.after(delay, move || DiskQueue::submit(&world, &machine, cost, finish));
        async move {
            match outcome.await {
                Ok(outcome) => outcome,
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// Does `work` that needs only what the kernel has in memory.
    async fn in_memory<T: 'static>(&self, work: impl FnOnce(&DiskState) -> io::Result<T> + 'static) -> io::Result<T> {
        self.begin(self.latency(CACHED), DiskWork::default(), work).await
    }

    fn handle(&self, inode: Inode) -> Rc<dyn File> {
        let length = Cell::new(inode.borrow().bytes.len() as u64);
        Rc::new(OpenFile { folder: self.clone(), inode, length, is_spoiled: Cell::new(false) })
    }
}

#[async_trait(?Send)]
impl Disk for Folder {
    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.in_memory(|disk| Ok(disk.list())).await
    }

    async fn create(&self, name: &str) -> io::Result<Rc<dyn File>> {
        assert!(!name.contains('/'), "a disk is one flat folder, so it cannot hold {name}");
        let name = name.to_owned();
        let create = move |disk: &DiskState| {
            if disk.find(&name).is_ok() {
                return Err(ErrorKind::AlreadyExists.into());
            }
            let inode = Inode::default();
            disk.change_names(NameChange { inode: inode.clone(), from: None, to: Some(name) });
            Ok(inode)
        };
        Ok(self.handle(self.in_memory(create).await?))
    }

    async fn open(&self, name: &str) -> io::Result<Rc<dyn File>> {
        let name = name.to_owned();
        Ok(self.handle(self.in_memory(move |disk| disk.find(&name)).await?))
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.in_memory(move |disk| unlink(disk, from, Some(to))).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.in_memory(move |disk| unlink(disk, name, None)).await
    }

    async fn sync_names(&self) -> io::Result<()> {
        let sync = |disk: &DiskState| {
            disk.sync_names();
            disk.note_durable(|_| true);
            Ok(())
        };
        self.begin(self.latency(SYNC), DiskWork::SYNC, sync).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.state().free_bytes())
    }
}

fn unlink(disk: &DiskState, from: String, to: Option<String>) -> io::Result<()> {
    disk.change_names(NameChange { inode: disk.find(&from)?, from: Some(from), to });
    Ok(())
}

struct OpenFile {
    folder: Folder,
    inode: Inode,
    length: Cell<u64>,
    /// An append is running, failed or was cancelled.
    is_spoiled: Cell<bool>,
}

impl OpenFile {
    /// Writes `bytes` to the page cache, as far as they fit.
    fn write(&self, delay: Duration, position: usize, bytes: Bytes) -> impl Future<Output = io::Result<()>> + use<> {
        let inode = self.inode.clone();
        self.folder.begin(delay, DiskWork { bytes: bytes.len() as u64, operations: 1 }, move |disk| {
            let fitting = disk.free_bytes().min(bytes.len() as u64) as usize;
            inode.borrow_mut().write(position, &bytes[..fitting]);
            if fitting < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }
}

#[async_trait(?Send)]
impl File for OpenFile {
    fn length(&self) -> u64 {
        self.length.get()
    }

    async fn append(&self, pieces: Vec<Bytes>, durability: Durability) -> io::Result<()> {
        assert!(!self.is_spoiled.replace(true), "an append began beside another, or after one failed or was cancelled");
        let (world, start) = (&self.folder.0.world, self.length() as usize);
        let bytes = Bytes::from(pieces.concat());
        world.trace_bytes(&bytes);
        let mut rest = bytes.clone();
        if world.chance(0.125) {
            // A write is not atomic, so a crash or an error can leave the first part of it.
            let first = rest.split_to(world.up_to(bytes.len()));
            self.write(self.folder.latency(CACHED), start, first).await?;
        }
        let end = start + bytes.len();
        self.write(self.folder.latency(CACHED), end - rest.len(), rest).await?;
        if durability == Durability::Synced {
            let inode = self.inode.clone();
            let sync = move |disk: &DiskState| {
                inode.borrow_mut().sync();
                disk.note_durable(|other| Rc::ptr_eq(other, &inode));
                Ok(())
            };
            self.folder.begin(self.folder.latency(SYNC), DiskWork::SYNC, sync).await?;
        }
        self.length.set(end as u64);
        self.is_spoiled.set(false);
        Ok(())
    }

    async fn read(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<Bytes>> {
        if ranges.iter().any(|range| range.end > self.length()) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let inode = self.inode.clone();
        let read = move |range: Range<u64>| {
            let contents = inode.borrow();
            let range = range.start.min(range.end) as usize..range.end as usize;
            let mut bytes = contents.bytes.get(range.clone()).ok_or(ErrorKind::UnexpectedEof)?.to_vec();
            if let Some((place, byte)) = contents.cached_byte.filter(|(place, _)| range.contains(place)) {
                bytes[place - range.start] = byte;
            }
            Ok(bytes.into())
        };
        let bytes = ranges.iter().map(|range| range.end.saturating_sub(range.start)).sum();
        let cost = DiskWork { bytes, operations: ranges.len() as u64 };
        self.folder.begin(self.folder.latency(CACHED), cost, move |_| ranges.into_iter().map(read).collect()).await
    }

    async fn drop_cache(&self) {
        self.inode.borrow_mut().cached_byte = None;
    }
}
