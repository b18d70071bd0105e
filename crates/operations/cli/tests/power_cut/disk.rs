//! The harshest disk that POSIX allows: a power cut takes every byte and every name that was not synced.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use crate::power_cut::trace::{Event, Thread};

/// What lies under one folder, and how much of it is safe.
pub struct Disk {
    root: PathBuf,
    names: BTreeMap<PathBuf, Name>,
    files: Vec<File>,
    syncs: HashMap<Thread, Sync>,
}

#[derive(Clone, Copy)]
struct Name {
    /// An index into `files`.
    file: usize,
    /// Whether a power cut leaves the file under some name, or leaves another that it replaced.
    is_durable: bool,
    /// Whether it leaves this very file under this very name.
    is_synced: bool,
}

#[derive(Default)]
struct File {
    is_folder: bool,
    length: u64,
    synced_length: u64,
}

/// What a sync that is under way will make durable.
enum Sync {
    Names(Vec<(PathBuf, usize)>),
    Bytes { file: usize, length: u64 },
}

impl Disk {
    /// `root` is empty, and durable.
    pub fn new(root: &Path) -> Disk {
        let names = BTreeMap::from([(root.to_owned(), Name { file: 0, is_durable: true, is_synced: true })]);
        let files = vec![File { is_folder: true, ..File::default() }];
        Disk { root: root.to_owned(), names, files, syncs: HashMap::new() }
    }

    pub fn apply(&mut self, event: &Event) {
        match event {
            // Opening a file that exists makes nothing. Making a folder succeeds only if there is none.
            Event::Create { path, is_folder: false } if self.names.contains_key(path) => {}
            Event::Create { path, is_folder } if path.starts_with(&self.root) => {
                self.names.insert(path.clone(), Name { file: self.files.len(), is_durable: false, is_synced: false });
                self.files.push(File { is_folder: *is_folder, ..File::default() });
            }
            Event::Create { .. } => {}
            Event::Rename { from, to } => {
                let Some(mut name) = self.names.remove(from) else { return };
                name.is_durable |= self.names.get(to).is_some_and(|replaced| replaced.is_durable);
                self.names.insert(to.clone(), Name { is_synced: false, ..name });
            }
            Event::Link { from, to } => {
                let name = self
                    .names
                    .get(from)
                    .map(|name| (to.clone(), Name { is_durable: false, is_synced: false, ..*name }));
                self.names.extend(name);
            }
            Event::Remove(path) => _ = self.names.remove(path),
            Event::Write { path, offset, length, .. } => {
                let Some(file) = self.names.get(path).map(|name| &mut self.files[name.file]) else { return };
                file.length = file.length.max(offset.unwrap_or(file.length) + length);
            }
            Event::BeginSync(thread, path) => _ = self.syncs.insert(*thread, self.begin_sync(path)),
            Event::FinishSync(thread) => self.finish_sync(*thread),
        }
    }

    fn begin_sync(&self, path: &Path) -> Sync {
        match self.names.get(path).filter(|name| !self.files[name.file].is_folder) {
            Some(&Name { file, .. }) => Sync::Bytes { file, length: self.files[file].length },
            None => {
                let inside = self.names.iter().filter(|(other, _)| other.parent() == Some(path));
                Sync::Names(inside.map(|(path, name)| (path.clone(), name.file)).collect())
            }
        }
    }

    fn finish_sync(&mut self, thread: Thread) {
        match self.syncs.remove(&thread).expect("a sync ends after it began") {
            Sync::Bytes { file, length } => self.files[file].synced_length = self.files[file].synced_length.max(length),
            Sync::Names(names) => {
                for (path, file) in names {
                    if let Some(name) = self.names.get_mut(&path).filter(|name| name.file == file) {
                        (name.is_durable, name.is_synced) = (true, true);
                    }
                }
            }
        }
    }

    /// A folder above `path` that a power cut would take now, if there is one.
    pub fn unsynced_folder_above<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        path.ancestors().skip(1).find(|folder| self.names.get(*folder).is_some_and(|name| !name.is_durable))
    }

    /// Takes from the real folder all that was not synced, and gives the paths that lost something.
    ///
    /// A file that was replaced cannot be brought back, so such a rename stays, and is only counted among them.
    pub fn cut_power(&self) -> Vec<PathBuf> {
        let (mut harmed, mut folders) = (Vec::new(), vec![self.root.clone()]);
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                let is_synced = self.names.get(&path).is_some_and(|name| name.is_synced);
                let kept = self.names.get(&path).filter(|name| name.is_durable).map(|name| &self.files[name.file]);
                match kept {
                    Some(file) if file.is_folder => {
                        folders.push(path);
                        continue;
                    }
                    Some(file) if is_synced && path.metadata().unwrap().len() <= file.synced_length => continue,
                    Some(file) => fs::File::options()
                        .write(true)
                        .open(&path)
                        .unwrap()
                        .set_len(file.synced_length.min(path.metadata().unwrap().len())),
                    None if path.is_dir() => fs::remove_dir_all(&path),
                    None => fs::remove_file(&path),
                }
                .unwrap();
                harmed.push(path);
            }
        }
        harmed
    }
}
