//! What archives write, keep and read, on traffic like billing's.

use std::time::Duration;

use weir_catalog::TokenRange;
use weir_simulator::simulate;
use weir_state::{Archive, ArchiveKind, ArchiveOptions, ArchiveSnapshot, BulkWriter, Key, Lookup};

use crate::model::{World, shares};

const STEP: u64 = 900;
const DAY: u64 = 96;
const OPTIONS: ArchiveOptions = ArchiveOptions {
    kind: ArchiveKind::Slots,
    memory_bytes: 1 << 20,
    retention: Some(35 * DAY * STEP),
    compaction_bytes_per_second: 32 << 20,
    part_bytes: 64 << 10,
};

type Value = [u8; 16];

async fn import(world: &World, keys: u64, slots: u64) -> ArchiveSnapshot {
    let mut keys: Vec<u64> = (0..keys).collect();
    keys.sort_by_key(|key| key.token(&world.tokenizer));
    let mut writer = BulkWriter::<u64, Value>::new(&world.storage, TokenRange::ALL, ArchiveOptions::default());
    for key in keys {
        writer.add(&key, (0..slots).map(|slot| (slot * STEP, [slot as u8; 16]))).await;
    }
    writer.finish().await
}

fn open(world: &World, snapshot: &ArchiveSnapshot) -> Archive<u64, Value> {
    Archive::open(&world.storage, TokenRange::ALL, OPTIONS, [&snapshot.manifest])
}

#[test]
fn history_costs_under_two_bytes_an_entry_beyond_its_values() {
    simulate(1, async |simulation| {
        let imported = import(&World::new(&simulation, 1 << 20), 1000, 10 * DAY).await;
        assert!(imported.manifest.bytes() < 1000 * 10 * DAY * 18);
    });
}

#[test]
fn a_lookup_reads_one_block_and_a_miss_none_within_the_memory_budget() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1 << 20);
        let imported = import(&world, 1000, 10 * DAY).await;
        let mut archive = open(&world, &imported);
        let mut blocks_read = 0;
        for epoch in 0..40 {
            let wanted: Vec<_> = (0..500).map(|_| (world.below(1000), world.below(10 * DAY) * STEP)).collect();
            let before = archive.usage().fetched_bytes;
            let _fetched = archive.fetch(wanted.iter().map(|(key, slot)| (key, *slot))).await;
            blocks_read += u64::from(epoch >= 20) * (archive.usage().fetched_bytes - before) / 4092;
            wanted.iter().for_each(|(key, slot)| archive.put(key, *slot, &[0; 16]));
            archive.snapshot().await;
            assert!(archive.usage().memory_bytes <= OPTIONS.memory_bytes);
        }
        assert!(blocks_read <= 20 * 500, "{blocks_read} blocks");
        let unsure = (0..1000).filter(|key| archive.get(key, STEP + 1) != Lookup::Absent).count();
        assert!(unsure < 30, "{unsure} of 1,000 misses needed a read");
    });
}

#[test]
fn a_small_fetch_serves_the_neighbouring_slots_though_the_cache_is_full() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1 << 20);
        let (imported, options) = (import(&world, 1, 10).await, ArchiveOptions { memory_bytes: 1, ..OPTIONS });
        let mut archive = Archive::<u64, Value>::open(&world.storage, TokenRange::ALL, options, [&imported.manifest]);
        let mut fetched = archive.fetch([(&0, 0)]).await;
        assert_eq!(archive.get(&0, STEP), Lookup::Found([1; 16]));
        fetched.shrink();
        assert_eq!(archive.get(&0, 2 * STEP), Lookup::NotInMemory);
    });
}

#[test]
fn a_snapshot_writes_the_same_whatever_the_history_and_never_waits_for_compaction() {
    let snapshot_bytes = |slots| {
        let story = async move |simulation| {
            let world = World::new(&simulation, 1 << 20);
            let imported = import(&world, 500, slots).await;
            let mut archive = open(&world, &imported);
            // Compaction cannot get anywhere.
            world.files.fail_reads(true);
            for epoch in 0..20 {
                (0..500).for_each(|key| archive.put(&key, epoch * STEP, &[0; 16]));
                simulation.within(Duration::from_millis(100), "a snapshot", archive.snapshot()).await;
            }
            archive.usage().flushed_bytes
        };
        simulate(1, story).value
    };
    assert_eq!(snapshot_bytes(0), snapshot_bytes(10 * DAY));
}

#[test]
fn changing_owners_again_and_again_does_not_shred_runs() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1 << 20);
        let imported = import(&world, 1000, DAY).await;
        let mut manifests = vec![imported.manifest.clone()];
        for workers in [120, 119, 1000, 7] {
            let old = std::mem::take(&mut manifests);
            for range in shares(workers) {
                manifests
                    .push(Archive::<u64, Value>::open(&world.storage, range, OPTIONS, &old).snapshot().await.manifest);
            }
            assert!(manifests.iter().all(|manifest| manifest.runs() == 1));
        }
    });
}

#[test]
fn after_the_retention_bytes_runs_and_extents_level_off() {
    simulate(1, async |simulation| {
        const KEYS: u64 = 200;
        simulation.set_time_limit(Duration::from_secs(20_000));
        let world = World::new(&simulation, 1 << 18);
        let mut archive = open(&world, &ArchiveSnapshot::default());
        for slot in 0..105 * DAY {
            (0..KEYS).for_each(|key| archive.put(&key, slot * STEP, &[0; 16]));
            let snapshot = archive.snapshot().await;
            simulation.sleep(Duration::from_secs(1)).await;
            let extents = world.files.extent_sizes();
            let (stored, retained) = (extents.iter().sum::<u64>(), KEYS * 35 * DAY * 17);
            assert!(stored < 3 * retained && extents.len() < 80, "{stored} B in {} extents", extents.len());
            assert!(snapshot.manifest.runs() <= 25, "{} runs", snapshot.manifest.runs());
        }
        let oldest_kept = (70 * DAY - 1) * STEP;
        let _fetched = archive.fetch([(&0, 0), (&0, oldest_kept)]).await;
        assert_eq!((archive.get(&0, 0), archive.get(&0, oldest_kept)), (Lookup::Absent, Lookup::Found([0; 16])));
    });
}

#[test]
fn a_small_archive_keeps_little_beyond_its_retention() {
    // What is retained comes to 0.05, 0.5 and 2 MB, and parts are of their usual size.
    for (keys, slots) in [(30, DAY), (300, DAY), (300, 4 * DAY)] {
        simulate(1, async move |simulation| {
            simulation.set_time_limit(Duration::from_secs(20_000));
            let world = World::new(&simulation, 1 << 18);
            let options = ArchiveOptions { retention: Some(slots * STEP), ..ArchiveOptions::default() };
            let mut archive = Archive::<u64, Value>::open(&world.storage, TokenRange::ALL, options, []);
            let mut most = 0;
            for slot in 0..8 * slots {
                (0..keys).for_each(|key| archive.put(&key, slot * STEP, &[0; 16]));
                most = most.max(archive.snapshot().await.manifest.bytes());
                simulation.sleep(Duration::from_secs(1)).await;
            }
            let (retained, usage) = (keys * slots * 17, archive.usage());
            let rewrites = usage.compacted_bytes as f64 / usage.flushed_bytes as f64;
            println!("{most} B kept for {retained}, and each byte is rewritten {rewrites:.1} times");
            assert!(most < retained * 3 / 2 + (64 << 10), "{most} B were kept for {retained}");
        });
    }
}

#[test]
fn the_blocks_of_merged_runs_leave_the_cache() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1 << 20);
        let options = ArchiveOptions { memory_bytes: 1 << 30, ..OPTIONS };
        let mut archive = Archive::<u64, Value>::open(&world.storage, TokenRange::ALL, options, []);
        for _ in 0..100 {
            (0..1000).for_each(|key| archive.put(&key, STEP, &[0; 16]));
            archive.snapshot().await;
            simulation.sleep(Duration::from_secs(10)).await;
        }
        let usage = archive.usage();
        assert!((usage.memory_bytes as u64) < 2 * usage.stored_bytes, "{usage:?}");
    });
}

#[test]
fn long_keys_stay_out_of_manifests_and_are_still_told_apart() {
    simulate(1, async |simulation| {
        let (world, filling) = (World::new(&simulation, 1 << 20), "y".repeat(100_000));
        // Pairs with one first part have one token.
        let keys =
            |it: u64| [(it, format!("{it}{filling}")), (99, format!("{it}{filling}")), (98, format!("{filling}{it}"))];
        let open = |snapshot: &ArchiveSnapshot| -> Archive<(u64, String), u64> {
            snapshot.manifest.check_tokens::<(u64, String)>(&world.tokenizer).unwrap();
            Archive::open(&world.storage, TokenRange::ALL, OPTIONS, [&snapshot.manifest])
        };
        let (mut archive, mut snapshot) = (open(&ArchiveSnapshot::default()), ArchiveSnapshot::default());
        for number in (0..24).step_by(2) {
            for key in keys(number) {
                archive.put(&key, 0, &number);
                snapshot = archive.snapshot().await;
                let bytes = postcard::to_stdvec(&snapshot.manifest).unwrap().len();
                assert!(bytes < 50_000, "the manifest has {bytes} bytes");
            }
        }
        assert!(archive.usage().compacted_bytes > 0);
        let mut restored = open(&snapshot);
        for (number, key) in (0..24).flat_map(|number| keys(number).map(|key| (number, key))) {
            let short = (key.0, key.1[..3].to_owned());
            let _fetched = restored.fetch([(&key, 0), (&short, 0)]).await;
            assert_eq!(restored.get(&key, 0), if number % 2 == 0 { Lookup::Found(number) } else { Lookup::Absent });
            assert_eq!(restored.get(&short, 0), Lookup::Absent);
        }
    });
}
