//! fjall on a local disk. A checkpoint flushes the memtable and would upload the new tables; a restore downloads all.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use tempfile::TempDir;

use crate::scenario::{History, Sizes, value};
use crate::{key, patched};

pub struct Fjall {
    keyspace: Keyspace,
    _db: Database,
    folder: TempDir,
    memory: u64,
    uploaded: BTreeMap<PathBuf, u64>,
    downloaded: u64,
}

impl Fjall {
    pub fn new(memory: u64) -> Fjall {
        Fjall::open(TempDir::new().unwrap(), memory, 0)
    }

    fn open(folder: TempDir, memory: u64, downloaded: u64) -> Fjall {
        let db = Database::builder(&folder).cache_size(memory).manual_journal_persist(true).open().unwrap();
        // By default indexes and filters are too large for the cache, and every lookup reads them whole.
        let options = (KeyspaceCreateOptions::default().manual_journal_persist(true).expect_point_read_hits(true))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PartitioningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(true));
        let keyspace = db.keyspace("history", || options).unwrap();
        Fjall { keyspace, _db: db, folder, memory, uploaded: BTreeMap::new(), downloaded }
    }
}

impl History for Fjall {
    async fn import(&mut self, meters: &[u64], starts: &[u64]) {
        let mut ingestion = self.keyspace.start_ingestion().unwrap();
        for &meter in meters {
            starts.iter().for_each(|&start| ingestion.write(key(meter, start), value(meter, start)).unwrap());
        }
        ingestion.finish().unwrap();
        self.checkpoint().await;
    }

    async fn patch(&mut self, slots: &[(u64, u64)]) {
        for key in slots.iter().map(|&(meter, start)| key(meter, start)) {
            self.keyspace.insert(key, patched(&self.keyspace.get(key).unwrap().unwrap())).unwrap();
        }
    }

    async fn append(&mut self, meters: &[u64], start: u64) {
        meters.iter().for_each(|&meter| self.keyspace.insert(key(meter, start), value(meter, start)).unwrap());
    }

    async fn checkpoint(&mut self) {
        self.keyspace.rotate_memtable_and_wait().unwrap();
        for table in fs::read_dir(self.keyspace.path().join("tables")).unwrap().flatten() {
            if let Ok(metadata) = table.metadata() {
                self.uploaded.insert(table.path(), metadata.len());
            }
        }
    }

    async fn restore(&mut self) {
        let stored = self.keyspace.disk_space();
        let old = std::mem::replace(self, Fjall::new(self.memory));
        drop((old.keyspace, old._db));
        let folder = TempDir::new().unwrap();
        copy(old.folder.path(), folder.path());
        *self = Fjall::open(folder, self.memory, stored);
    }

    async fn sizes(&mut self) -> Sizes {
        Sizes { stored: self.keyspace.disk_space(), written: self.uploaded.values().sum(), read: self.downloaded }
    }
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().flatten() {
        if entry.path().is_dir() {
            copy(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}
