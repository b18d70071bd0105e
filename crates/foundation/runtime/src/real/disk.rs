use std::path::PathBuf;
use std::rc::Rc;
use std::{fs, io};

use async_trait::async_trait;

use super::file::OpenFile;
use crate::{Disk, File};

pub(super) struct Folder {
    pub path: PathBuf,
    /// Whether a file that is opened can be appended to, and not only one that is created.
    pub reopens_to_write: bool,
}

impl Folder {
    /// A relative one follows the working folder when that is renamed, and fails once that is deleted.
    fn path(&self) -> io::Result<PathBuf> {
        std::path::absolute(&self.path)
    }

    async fn open_with(&self, name: &str, create: bool) -> io::Result<Rc<dyn File>> {
        let (path, write) = (self.path()?.join(name), create || self.reopens_to_write);
        Ok(Rc::new(off_thread(move || OpenFile::open(&path, create, write)).await?))
    }
}

#[async_trait(?Send)]
impl Disk for Folder {
    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let path = self.path()?;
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
        let (from, to) = (self.path()?.join(from), self.path()?.join(to));
        off_thread(move || fs::rename(from, to)).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path()?.join(name);
        off_thread(move || fs::remove_file(path)).await
    }

    async fn sync_names(&self) -> io::Result<()> {
        let path = self.path()?;
        off_thread(move || fs::File::open(path)?.sync_all()).await
    }

    async fn rename_and_sync(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = self.path()?;
        let (from, to) = (folder.join(from), folder.join(to));
        off_thread(move || fs::rename(from, to).and_then(|()| fs::File::open(folder)?.sync_all())).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        let usage = rustix::fs::statvfs(self.path()?)?;
        Ok(usage.f_bavail * usage.f_frsize)
    }
}

/// A slow disk must not keep the process from its sockets and its heartbeats.
pub(super) async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}
