//! Times an [`Archive`] on billing's traffic: `cargo run --release -p weir-state --example archive [DAYS]`.
//!
//! The files are in memory, so the store's own costs are left out.

mod scenario;

use scenario::{History, Sizes, Value, value};
use weir_catalog::TokenRange;
use weir_state::{Archive, ArchiveOptions, ArchiveSnapshot, BulkWriter, Lookup, MemoryFiles, Storage};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let days = std::env::args().nth(1).map_or(7, |days| days.parse().expect("DAYS is a number"));
    weir_runtime::real::run(&std::env::temp_dir(), async |host| {
        let files = MemoryFiles::new(&host, 64 << 20);
        let storage = Storage::new(host.clone(), files.clone(), scenario::tokenizer());
        let options = ArchiveOptions { memory_bytes: scenario::memory_bytes(days), ..ArchiveOptions::default() };
        let archive = Archive::open(&storage, TokenRange::ALL, options, []);
        let mut history = Archived { files, storage, options, archive, latest: ArchiveSnapshot::default() };
        scenario::run(&host, &mut history, days).await;
    });
}

struct Archived {
    files: MemoryFiles,
    storage: Storage,
    options: ArchiveOptions,
    archive: Archive<u64, Value>,
    latest: ArchiveSnapshot,
}

impl Archived {
    fn try_to_patch(&mut self, (meter, start): &(u64, u64)) -> bool {
        let Lookup::Found(mut value) = self.archive.get(meter, *start) else { return false };
        value[0] ^= 1;
        self.archive.put(meter, *start, &value);
        true
    }
}

impl History for Archived {
    async fn import(&mut self, meters: &[u64], starts: &[u64]) {
        let mut writer = BulkWriter::new(&self.storage, TokenRange::ALL, self.options);
        for meter in meters {
            writer.add(meter, starts.iter().map(|&start| (start, value(*meter, start)))).await;
        }
        self.latest = writer.finish().await;
        self.restore().await;
    }

    async fn patch(&mut self, slots: &[(u64, u64)]) {
        let missing: Vec<_> = slots.iter().filter(|slot| !self.try_to_patch(slot)).collect();
        let _fetched = self.archive.fetch(missing.iter().map(|(meter, start)| (meter, *start))).await;
        assert!(missing.into_iter().all(|slot| self.try_to_patch(slot)));
    }

    async fn append(&mut self, meters: &[u64], start: u64) {
        meters.iter().for_each(|meter| self.archive.put(meter, start, &value(*meter, start)));
    }

    async fn checkpoint(&mut self) {
        let manifest = self.archive.snapshot().await.manifest;
        let holds = self.files.reference(&manifest.spans()).expect("the archive holds its runs");
        self.latest = ArchiveSnapshot { manifest, holds };
    }

    async fn restore(&mut self) {
        self.archive = Archive::open(&self.storage, TokenRange::ALL, self.options, [&self.latest.manifest]);
    }

    async fn sizes(&mut self) -> Sizes {
        let traffic = self.files.traffic();
        Sizes { stored: self.latest.manifest.bytes(), written: traffic.written_bytes, read: traffic.read_bytes }
    }
}
