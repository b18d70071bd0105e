//! Times a [`Table`] like billing's meters: `cargo run --release -p weir-state --example table [KEYS]`.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]

extern crate weir_state as weir;

use std::collections::HashMap;
use std::time::Instant;

use weir_catalog::{TokenRange, Tokenizer};
use weir_state::{Budget, Data, Files, MemoryFiles, Pages, Residency, Storage, Table, TableManifest, Turn, heap_bytes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Default, Data)]
struct Meter {
    start: u32,
    seen: (u64, u32),
    milli_wh: i64,
}

impl Meter {
    fn add(&mut self, id: u64) {
        self.start = 1_798_761_600;
        self.seen.0 = self.seen.0 << 1 | 1;
        self.milli_wh += (id % 5000) as i64;
    }
}

fn main() {
    let count: u64 = std::env::args().nth(1).map_or(4_000_000, |keys| keys.parse().expect("KEYS is a number"));
    weir_runtime::real::run(&std::env::temp_dir(), async |host| {
        let (files, scatter) = (MemoryFiles::new(&host, 1), Tokenizer::new(1));
        let storage = Storage::new(host, files.clone(), Tokenizer::new(2));
        let mut ids: Vec<u64> = (0..count).map(|number| scatter.integer(number).0 >> 1).collect();
        let open = |manifests: &[TableManifest]| {
            let files = files.clone();
            let budget = Budget::new(&storage, 4 << 30, move |haste| files.writer(haste));
            let pages = Pages::new(&budget, "aggregate", TokenRange::ALL, Residency::WhileThereIsRoom);
            let table = Table::<u64, Meter>::new(&pages, "meters", heap_bytes);
            Table::restore(&table, manifests);
            (budget, pages, table)
        };
        let ((budget, pages, table), mut spots) = (open(&[]), Vec::new());
        let mut update = |ids: &[u64]| {
            for batch in ids.chunks(512) {
                pages.visit_all(batch.iter(), 1, &mut spots);
                for (turn, id) in batch.iter().enumerate() {
                    if turn % 4 == 0 {
                        table.borrow_mut().look_ahead(&spots, turn..turn + 4);
                    }
                    table.borrow_mut().entry_in_turn(id, Turn(turn)).add(*id);
                }
                budget.balance().expect("all is in memory");
            }
        };
        let mut map = HashMap::<u64, Meter>::new();
        time("insert", count, || update(&ids));
        ids.iter().for_each(|id| map.entry(*id).or_default().add(*id));
        time("update, in the order of insertion", count, || update(&ids));
        ids.sort_unstable();
        (0..3).for_each(|_| time("update, shuffled", count, || update(&ids)));
        time("update, shuffled, std's HashMap", count, || {
            ids.iter().for_each(|id| map.entry(*id).or_default().add(*id))
        });

        let (mut manifest, mut _holds) = Default::default();
        for percent in [100, 100, 100, 10, 0] {
            let changed = count * percent / 100;
            update(&ids[..changed as usize]);
            let snapshot = time(&format!("snapshot, {percent}% changed"), changed, || {
                table.borrow_mut().freeze();
                table.borrow_mut().snapshot()
            });
            println!("  {:.1} bytes for each", budget.flush().await as f64 / changed.max(1) as f64);
            (manifest, _holds) = snapshot.finish();
        }
        let (start, saved_bytes, (_, restored, _table)) = (Instant::now(), manifest.bytes(), open(&[manifest]));
        restored.load_all().await.expect("it restores");
        report("restore", count, start);
        println!("bytes a key: {} in memory, {} saved", budget.used() as u64 / count, saved_bytes / count);
    });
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
