//! A real file, written and read for the least CPU. `journal/extents.md` has the measurements.

use std::cell::Cell;
use std::fs;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;

use super::disk::off_thread;
use crate::{Durability, File};

/// The most pieces that Linux takes in one write.
const MOST_PIECES: usize = 1024;
const PAGE_BYTES: usize = 4096;
/// An append of whole pages that is at least this long bypasses the page cache.
pub(super) const LEAST_DIRECT_BYTES: usize = 32 << 10;
/// A read that is longer than this leaves the thread even if it is cached.
const MOST_INLINE_BYTES: u64 = 2 << 20;
/// Long enough for a solid-state disk to answer.
const FETCH_TIME: Duration = Duration::from_millis(1);

pub(super) struct OpenFile {
    handles: Arc<Handles>,
    length: Cell<u64>,
}

struct Handles {
    cached: fs::File,
    /// Only for a new file, and only if its file system can.
    direct: Option<fs::File>,
}

impl OpenFile {
    pub(super) fn open(path: &Path, create: bool, write: bool) -> io::Result<OpenFile> {
        let cached = fs::File::options().read(true).write(write).create_new(create).open(path)?;
        let length = Cell::new(cached.metadata()?.len());
        let direct = if create { system::open_direct(path) } else { None };
        Ok(OpenFile { handles: Arc::new(Handles { cached, direct }), length })
    }
}

#[async_trait(?Send)]
impl File for OpenFile {
    fn length(&self) -> u64 {
        self.length.get()
    }

    async fn append(&self, pieces: Vec<Bytes>, durability: Durability) -> io::Result<()> {
        let (handles, start) = (self.handles.clone(), self.length());
        let pieces = off_thread(move || {
            handles.write(&pieces, start)?;
            if durability == Durability::Synced {
                handles.cached.sync_data()?;
            }
            // Memory is cheapest to free on the thread that allocated it.
            Ok(pieces)
        })
        .await?;
        self.length.set(start + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>());
        Ok(())
    }

    async fn read(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<Bytes>> {
        if ranges.iter().any(|range| range.end > self.length()) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut reads: Vec<_> = ranges.into_iter().map(Read::new).collect();
        // Waking another thread costs more than copying what is cached. Trying also starts fetching what is not,
        // and then one timer wakes all the reads that missed, where each would have needed a thread.
        if reads.iter().map(|read| read.missing() as u64).sum::<u64>() <= MOST_INLINE_BYTES {
            let mut take_cached = || reads.iter_mut().map(|read| read.take_cached(&self.handles.cached)).max();
            if take_cached() == Some(Cached::Coming) {
                tokio::time::sleep(FETCH_TIME).await;
                take_cached();
            }
        }
        if reads.iter().any(|read| read.missing() > 0) {
            let handles = self.handles.clone();
            let finish = move || reads.iter_mut().try_for_each(|read| read.finish(&handles.cached)).map(|()| reads);
            reads = off_thread(finish).await?;
        }
        Ok(reads.into_iter().map(|read| read.bytes.into()).collect())
    }

    async fn drop_cache(&self) {
        let handles = self.handles.clone();
        // A file system that refuses is still read.
        let _ = off_thread(move || system::drop_cache(&handles.cached)).await;
    }
}

impl Handles {
    fn write(&self, pieces: &[Bytes], position: u64) -> io::Result<()> {
        let length: usize = pieces.iter().map(Bytes::len).sum();
        let is_whole_pages = position.is_multiple_of(PAGE_BYTES as u64) && length.is_multiple_of(PAGE_BYTES);
        if let Some(direct) = self.direct.as_ref().filter(|_| is_whole_pages && length >= LEAST_DIRECT_BYTES) {
            match write_all_at(direct, &[on_pages(pieces, length)], position) {
                // The device has larger sectors, or a full disk cut a write short of a page.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                outcome => return outcome,
            }
        }
        write_all_at(&self.cached, pieces, position)
    }
}

/// The same bytes in one buffer that starts on a page, as direct writes need them.
fn on_pages(pieces: &[Bytes], length: usize) -> Bytes {
    if let [piece] = pieces
        && piece.as_ptr().addr().is_multiple_of(PAGE_BYTES)
    {
        return piece.clone();
    }
    let mut buffer = ending_on_page(length);
    let start = buffer.len();
    pieces.iter().for_each(|piece| buffer.extend_from_slice(piece));
    Bytes::from(buffer).slice(start..)
}

/// A buffer that holds just enough padding for the next `length` bytes to end on a page boundary.
pub(super) fn ending_on_page(length: usize) -> Vec<u8> {
    let mut buffer = Vec::<u8>::with_capacity(length + PAGE_BYTES);
    let end = buffer.as_ptr().addr() + length;
    buffer.resize(end.next_multiple_of(PAGE_BYTES) - end, 0);
    buffer
}

fn write_all_at(file: &fs::File, pieces: &[Bytes], mut position: u64) -> io::Result<()> {
    let mut slices: Vec<_> = pieces.iter().filter(|piece| !piece.is_empty()).map(|piece| IoSlice::new(piece)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let written = rustix::io::pwritev(file, &rest[..rest.len().min(MOST_PIECES)], position)?;
        IoSlice::advance_slices(&mut rest, written);
        position += written as u64;
    }
    Ok(())
}

/// A range that is being read.
struct Read {
    start: u64,
    bytes: Vec<u8>,
    filled: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Cached {
    All,
    Coming,
    Unknown,
}

impl Read {
    fn new(range: Range<u64>) -> Read {
        Read { start: range.start, bytes: vec![0; range.end.saturating_sub(range.start) as usize], filled: 0 }
    }

    fn missing(&self) -> usize {
        self.bytes.len() - self.filled
    }

    fn take_cached(&mut self, file: &fs::File) -> Cached {
        if self.missing() == 0 {
            return Cached::All;
        }
        match system::read_cached(file, &mut self.bytes[self.filled..], self.start + self.filled as u64) {
            Ok(count) => self.filled += count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            // A real error shows again when the rest is read.
            Err(_) => return Cached::Unknown,
        }
        if self.missing() == 0 { Cached::All } else { Cached::Coming }
    }

    fn finish(&mut self, file: &fs::File) -> io::Result<()> {
        use std::os::unix::fs::FileExt;
        file.read_exact_at(&mut self.bytes[self.filled..], self.start + self.filled as u64)
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io::IoSliceMut;
    use std::path::Path;

    use rustix::fs::{Advice, Mode, OFlags};
    use rustix::io::{ReadWriteFlags, preadv2};

    pub(super) fn open_direct(path: &Path) -> Option<File> {
        rustix::fs::open(path, OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()).ok().map(File::from)
    }

    /// How many bytes could be had without waiting.
    pub(super) fn read_cached(file: &File, buffer: &mut [u8], position: u64) -> std::io::Result<usize> {
        Ok(preadv2(file, &mut [IoSliceMut::new(buffer)], position, ReadWriteFlags::NOWAIT)?)
    }

    pub(super) fn drop_cache(file: &File) -> std::io::Result<()> {
        Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;

    pub(super) fn open_direct(_path: &std::path::Path) -> Option<File> {
        None
    }

    pub(super) fn read_cached(_file: &File, _buffer: &mut [u8], _position: u64) -> std::io::Result<usize> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub(super) fn drop_cache(_file: &File) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}
