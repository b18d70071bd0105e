//! SlateDB on an object store in memory, with no log of its own: a checkpoint flushes the memtable.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use slatedb::config::{CompactionWorkerOptions, CompactorOptions, FlushOptions, FlushType, Settings};
use slatedb::db_cache::foyer::{FoyerCache, FoyerCacheOptions};
use slatedb::db_cache::{DbCache, SplitCache};
use slatedb::object_store::ObjectStore;
use slatedb::{Db, WriteBatch};

use crate::counting::Counting;
use crate::scenario::{EPOCH, History, Sizes, value};
use crate::{key, patched};

pub struct Slate {
    objects: Arc<Counting>,
    memory: u64,
    db: Db,
}

impl Slate {
    pub async fn new(memory: u64) -> Slate {
        let objects = Arc::new(Counting::default());
        Slate { db: open(objects.clone(), memory).await, objects, memory }
    }
}

async fn open(objects: Arc<Counting>, memory: u64) -> Db {
    // The benchmark's clock runs a hundred times fast, so polling once an epoch is rarer than by default.
    let worker = CompactionWorkerOptions { compactions_poll_interval: EPOCH, ..Default::default() };
    let compactor = CompactorOptions {
        poll_interval: EPOCH,
        commit_compacted_interval: EPOCH,
        worker: Some(worker),
        ..Default::default()
    };
    let settings = Settings {
        wal_enabled: false,
        flush_interval: None,
        manifest_poll_interval: EPOCH,
        compactor_options: Some(compactor),
        // So that what is listed is what was ever written.
        garbage_collector_options: None,
        ..Settings::default()
    };
    // Indexes and filters are outside the budget, with all the room that they want.
    let cache = |max_capacity| {
        Some(Arc::new(FoyerCache::new_with_opts(FoyerCacheOptions { max_capacity, shards: 1 })) as Arc<dyn DbCache>)
    };
    let cache = SplitCache::new().with_block_cache(cache(memory / 4)).with_meta_cache(cache(1 << 30)).build();
    Db::builder("history", objects).with_settings(settings).with_db_cache(Arc::new(cache), 0).build().await.unwrap()
}

impl History for Slate {
    async fn import(&mut self, meters: &[u64], starts: &[u64]) {
        for &meter in meters {
            let mut batch = WriteBatch::new();
            starts.iter().for_each(|&start| batch.put(key(meter, start), value(meter, start)));
            self.db.write(batch).await.unwrap();
        }
        self.checkpoint().await;
        // The import's compactions belong to the import.
        loop {
            let before = self.objects.read.load(Ordering::Relaxed);
            tokio::time::sleep(Duration::from_secs(3)).await;
            if self.objects.read.load(Ordering::Relaxed) - before < 1 << 20 {
                return;
            }
        }
    }

    async fn patch(&mut self, slots: &[(u64, u64)]) {
        let read = async |key| (key, self.db.get(key).await.unwrap().unwrap());
        let mut reads = stream::iter(slots).map(|&(meter, start)| read(key(meter, start))).buffer_unordered(32);
        let mut batch = WriteBatch::new();
        while let Some((key, value)) = reads.next().await {
            batch.put(key, patched(&value));
        }
        self.db.write(batch).await.unwrap();
    }

    async fn append(&mut self, meters: &[u64], start: u64) {
        let mut batch = WriteBatch::new();
        meters.iter().for_each(|&meter| batch.put(key(meter, start), value(meter, start)));
        self.db.write(batch).await.unwrap();
    }

    async fn checkpoint(&mut self) {
        self.db.flush_with_options(FlushOptions { flush_type: FlushType::MemTable }).await.unwrap();
    }

    async fn restore(&mut self) {
        self.db = open(self.objects.clone(), self.memory).await;
    }

    async fn sizes(&mut self) -> Sizes {
        Sizes {
            stored: self.db.manifest().all_sst_views().map(|table| table.estimate_size()).sum(),
            written: self.objects.list(None).fold(0, async |sum, object| sum + object.unwrap().size).await,
            read: self.objects.read.load(Ordering::Relaxed),
        }
    }
}
