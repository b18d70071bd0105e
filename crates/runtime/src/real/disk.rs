use std::cell::Cell;
use std::fs;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Disk, Durability, File};

/// The most pieces that Linux takes in one write.
const MOST_PIECES: usize = 1024;

pub(super) struct Folder(pub(super) PathBuf);

impl Folder {
    async fn open_with(&self, name: &str, create: bool) -> io::Result<Rc<dyn File>> {
        let path = self.0.join(name);
        let (file, length) = off_thread(move || {
            let file = fs::File::options().read(true).write(true).create_new(create).open(path)?;
            let length = file.metadata()?.len();
            Ok((file, length))
        })
        .await?;
        Ok(Rc::new(OpenFile { file: Arc::new(file), length: Cell::new(length) }))
    }
}

#[async_trait(?Send)]
impl Disk for Folder {
    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let path = self.0.clone();
        off_thread(move || {
            let mut files = Vec::new();
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                match (entry.file_name().into_string(), entry.metadata()) {
                    (Ok(name), Ok(metadata)) if metadata.is_file() => files.push((name, metadata.len())),
                    (_, Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
            }
            files.sort();
            Ok(files)
        })
        .await
    }

    async fn create(&self, name: &str) -> io::Result<Rc<dyn File>> {
        self.open_with(name, true).await
    }

    async fn open(&self, name: &str) -> io::Result<Rc<dyn File>> {
        self.open_with(name, false).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (self.0.join(from), self.0.join(to));
        off_thread(move || fs::rename(from, to)).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.0.join(name);
        off_thread(move || fs::remove_file(path)).await
    }

    async fn sync_names(&self) -> io::Result<()> {
        let path = self.0.clone();
        off_thread(move || fs::File::open(path)?.sync_all()).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        let usage = rustix::fs::statvfs(&self.0)?;
        Ok(usage.f_bavail * usage.f_frsize)
    }
}

struct OpenFile {
    file: Arc<fs::File>,
    length: Cell<u64>,
}

#[async_trait(?Send)]
impl File for OpenFile {
    fn length(&self) -> u64 {
        self.length.get()
    }

    async fn append(&self, pieces: Vec<Bytes>, durability: Durability) -> io::Result<()> {
        let (file, start) = (self.file.clone(), self.length());
        let end = off_thread(move || {
            let end = write_all_at(&file, &pieces, start)?;
            if durability == Durability::Synced {
                file.sync_data()?;
            }
            Ok(end)
        })
        .await?;
        self.length.set(end);
        Ok(())
    }

    async fn read(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<Bytes>> {
        if ranges.iter().any(|range| range.end > self.length()) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let file = self.file.clone();
        off_thread(move || ranges.into_iter().map(|range| read_range(&file, range)).collect()).await
    }
}

fn write_all_at(file: &fs::File, pieces: &[Bytes], mut position: u64) -> io::Result<u64> {
    let mut slices: Vec<_> = pieces.iter().filter(|piece| !piece.is_empty()).map(|piece| IoSlice::new(piece)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let written = rustix::io::pwritev(file, &rest[..rest.len().min(MOST_PIECES)], position)?;
        IoSlice::advance_slices(&mut rest, written);
        position += written as u64;
    }
    Ok(position)
}

fn read_range(file: &fs::File, range: Range<u64>) -> io::Result<Bytes> {
    let length = range.end.saturating_sub(range.start) as usize;
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let position = range.start + bytes.len() as u64;
        if rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), position)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    bytes.truncate(length);
    Ok(bytes.into())
}

/// A slow disk must not keep the process from its sockets and its heartbeats.
async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}
