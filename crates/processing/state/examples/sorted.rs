//! Times sorted files on one worker's share of four kinds of traffic, with the files in memory:
//! `cargo run --release -p weir-state --example sorted [quarter-hourly|backfill|ids|maps]`.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use weir_catalog::{TokenRange, Tokenizer};
use weir_runtime::Host;
use weir_state::{Archive, ArchiveKind, ArchiveOptions, Data, Key, Lookup, MemoryFiles, Storage};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPOCHS: u64 = 30;
const BATCH: u64 = 2000;
const METERS: u64 = 800_000;
const FIRST_INTERVAL: u64 = 1_995_000;

/// Which of an interval's readings were seen, and their sum.
type Tally = (u64, u32, i64);

fn main() {
    let is_wanted = |name: &str| std::env::args().nth(1).is_none_or(|wanted| wanted == name);
    let (random, options) = (Tokenizer::new(2), ArchiveOptions { memory_bytes: 512 << 20, ..Default::default() });
    let (random, meter) = (|number: u64| random.integer(number).0, |number| random.integer(number % METERS).0 >> 1);
    weir_runtime::real::run(&std::env::temp_dir(), async |host| {
        if is_wanted("quarter-hourly") {
            let close = async |archive: &mut Archive<u64, Tally>, numbers: Vec<u64>| {
                for number in numbers {
                    archive.put(&meter(number), FIRST_INTERVAL + number / METERS, &(1, 0, random(number) as i64 >> 50));
                }
            };
            measure(&host, "quarter-hourly", options, METERS, close).await;
        }
        if is_wanted("backfill") {
            let patch = async |archive: &mut Archive<u64, Tally>, numbers: Vec<u64>| {
                let slot = |number| (meter(random(number)), FIRST_INTERVAL - random(!number) % 3360);
                add_if_absent(archive, numbers.into_iter().map(slot), |slot| (1 << (slot % 64), 0, slot as i64)).await;
            };
            measure(&host, "backfill", options, METERS / 10, patch).await;
        }
        if is_wanted("ids") {
            let kind = ArchiveKind::Expiring(|mut value| weir_state::try_decode(&mut value).expect("it is a time"));
            let note = async |archive: &mut Archive<String, i64>, numbers: Vec<u64>| {
                let id = |&number: &u64| (format!("{:016x}----{:016x}", random(number), random(!number)), 0);
                add_if_absent(archive, numbers.iter().map(id), |_| numbers[0] as i64 / 40).await;
            };
            measure(&host, "ids", ArchiveOptions { kind, memory_bytes: 48 << 20, ..options }, 400_000, note).await;
        }
        if is_wanted("maps") {
            let keep_ten = async |archive: &mut Archive<u64, u64>, numbers: Vec<u64>| {
                for number in numbers {
                    let (key, mut lowest) = (random(number) % 10_000, Vec::<u64>::new());
                    while !archive
                        .read_range(&mut archive.range::<u64>(&key, ..), false, 10, |name, _, _| lowest.push(name))
                    {
                        lowest.clear();
                        drop(archive.fetch_missed(vec![archive.range::<u64>(&key, ..).miss(false, 10)]).await);
                    }
                    archive.set_named(&key, &random(!number), Some(&number));
                    lowest.get(9).inspect(|&tenth| archive.set_named(&key, tenth, None));
                }
            };
            measure(&host, "maps", ArchiveOptions { kind: ArchiveKind::Maps, ..options }, 100_000, keep_ten).await;
        }
    });
}

async fn add_if_absent<K: Key, V: Data>(
    archive: &mut Archive<K, V>,
    slots: impl Iterator<Item = (K, u64)>,
    value: impl Fn(u64) -> V,
) {
    let (mut waiting, mut _fetched) = (Vec::from_iter(slots), None);
    while !waiting.is_empty() {
        waiting.retain(|(key, slot)| {
            let found = archive.get(key, *slot);
            if matches!(found, Lookup::Absent) {
                archive.put(key, *slot, &value(*slot));
            }
            matches!(found, Lookup::NotInMemory)
        });
        _fetched = Some(archive.fetch(waiting.iter().map(|(key, slot)| (key, *slot))).await);
    }
}

/// Gives `process` so many `records` in each epoch, as batches of their numbers.
async fn measure<K: Key, V: Data>(
    host: &Host,
    name: &str,
    options: ArchiveOptions,
    records: u64,
    process: impl AsyncFn(&mut Archive<K, V>, Vec<u64>),
) {
    let (files, all) = (MemoryFiles::new(host, 64 << 20), (EPOCHS * records) as f64);
    let storage = Storage::new(host.clone(), files.clone(), Tokenizer::new(1));
    let options = ArchiveOptions { compaction_bytes_per_second: u64::MAX, ..options };
    let (mut archive, began) = (Archive::open(&storage, TokenRange::ALL, options, []), cpu_ns());
    for first in (0..EPOCHS * records).step_by(BATCH as usize) {
        process(&mut archive, Vec::from_iter(first..first + BATCH)).await;
        host.yield_now().await;
        archive.room().await;
        if (first + BATCH).is_multiple_of(records) {
            archive.snapshot().await;
            host.sleep(Duration::from_millis(5)).await;
            while archive.usage().is_compacting {
                host.sleep(Duration::from_millis(20)).await;
            }
        }
    }
    let (cpu_ns, traffic, usage) = ((cpu_ns() - began) / all, files.traffic(), archive.usage());
    let [written, read, kept] =
        [traffic.written_bytes, traffic.read_bytes, usage.stored_bytes].map(|it| it as f64 / all);
    println!("{name}: {cpu_ns:.0} ns, {written:.1} B written, {read:.1} B read and {kept:.1} B kept a record");
}

fn cpu_ns() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}
