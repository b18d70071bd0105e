//! Times a [`Table`] like billing's meters: `cargo run --release -p weir-state --example table [KEYS]`.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]

use std::collections::HashMap;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_catalog::{TokenRange, Tokenizer};
use weir_state::{Files, MemoryFiles, Storage, Table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Default, Serialize, Deserialize)]
struct Meter {
    start: u32,
    seen: [u8; 12],
    milli_wh: i64,
}

impl Meter {
    fn add(&mut self, id: u64) {
        self.start = 1_798_761_600;
        self.seen[id as usize % 12] |= 1;
        self.milli_wh += (id % 5000) as i64;
    }
}

fn main() {
    let count: u64 = std::env::args().nth(1).map_or(4_000_000, |keys| keys.parse().expect("KEYS is a number"));
    weir_runtime::real::run(&std::env::temp_dir(), async |host| {
        let (files, scatter) = (MemoryFiles::new(&host, 1), Tokenizer::new(1));
        let storage = Storage::new(host, files.clone(), Tokenizer::new(2));
        let mut ids: Vec<u64> = (0..count).map(|number| scatter.integer(number).0 >> 1).collect();
        let mut table = Table::<u64, Meter>::new(&storage, TokenRange::ALL);
        let mut map = HashMap::<u64, Meter>::new();
        time("insert", count, || ids.iter().for_each(|id| table.entry(id).add(*id)));
        ids.iter().for_each(|id| map.entry(*id).or_default().add(*id));
        time("update, in the order of insertion, prefetched", count, || update(&mut table, &ids));
        ids.sort_unstable();
        time("update, shuffled, prefetched", count, || update(&mut table, &ids));
        time("update, shuffled", count, || ids.iter().for_each(|id| table.entry(id).add(*id)));
        time("update, shuffled, std's HashMap", count, || {
            ids.iter().for_each(|id| map.entry(*id).or_default().add(*id))
        });

        let (mut manifest, mut _holds) = Default::default();
        for percent in [100, 100, 100, 10, 0] {
            let changed = count * percent / 100;
            update(&mut table, &ids[..changed as usize]);
            let mut bytes = Vec::new();
            let snapshot = time(&format!("snapshot, {percent}% changed"), changed, || table.snapshot(&mut bytes));
            let (span, _hold) = files.writer().write(bytes.concat().into()).await;
            manifest = snapshot.finish(Some(span));
            _holds = files.reference(&manifest.spans()).expect("the spans are held");
        }
        let start = Instant::now();
        let restored = Table::<u64, Meter>::restore(&storage, TokenRange::ALL, [&manifest]).await.expect("it restores");
        report("restore", restored.len() as u64, start);
        println!("bytes a key: {} in memory, {} saved", table.memory_bytes() as u64 / count, manifest.bytes() / count);
    });
}

fn update(table: &mut Table<u64, Meter>, ids: &[u64]) {
    for batch in ids.chunks(256) {
        table.prefetch(batch);
        batch.iter().for_each(|id| table.entry(id).add(*id));
    }
}

fn time<T>(what: &str, entries: u64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    report(what, entries, start);
    result
}

fn report(what: &str, entries: u64, start: Instant) {
    let seconds = start.elapsed().as_secs_f64();
    let each = if entries == 0 { String::new() } else { format!("{:.1} ns an entry", seconds * 1e9 / entries as f64) };
    println!("{what:48} {:9.2} ms  {each}", seconds * 1e3);
}
