//! State on the real stores, while machines fail.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::TokenRange;
use weir_simulator::{Simulation, check_seeds};
use weir_state::{Archive, ArchiveOptions, ArchiveSnapshot, Lookup, Storage, Table, TableManifest};
use weir_store::{AppenderOptions, SimulatedCluster};

const OPTIONS: ArchiveOptions = ArchiveOptions {
    kind: weir_state::ArchiveKind::Slots,
    memory_bytes: 20_000,
    retention: None,
    compaction_bytes_per_second: 1 << 20,
    part_bytes: 6000,
};

#[test]
fn counts_survive_a_crashed_machine_and_then_a_destroyed_one() {
    check_seeds(0..12, story);
}

/// Counts every draw twice over, by key in a table and by key and slot in an archive.
async fn story(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, 5).await;
    let storage = Storage::new(simulation.host(), cluster.store.clone(), cluster.meta.tokenizer());
    let appender = cluster.store.appender(AppenderOptions::default());
    let mut table = Table::<u64, u64>::new(&storage, TokenRange::ALL);
    let mut archive = Archive::<u64, u64>::open(&storage, TokenRange::ALL, OPTIONS, []);
    let mut model = BTreeMap::<(u64, u64), u64>::new();
    // There is no coordinator here, so holds stand in for a checkpoint's references.
    let (mut hot, mut cold, mut holds) = (TableManifest::default(), ArchiveSnapshot::default(), Vec::new());
    let (crashed, destroyed) = (simulation.pick(&cluster.machines), simulation.pick(&cluster.machines));
    for epoch in 0..30 {
        match epoch {
            5 => crashed.cut_power(),
            10 => crashed.start(),
            15 => {
                cluster.whole().await;
                destroyed.wipe();
            }
            _ => {}
        }
        let draws: Vec<_> = (0..200).map(|_| (simulation.number(0..=99), simulation.number(0..=19))).collect();
        let fetch = archive.fetch(draws.iter().map(|(key, slot)| (key, *slot)));
        let _fetched = simulation.within(Duration::from_secs(60), "a fetch", fetch).await;
        for &(key, slot) in &draws {
            let count = model.entry((key, slot)).or_default();
            assert_eq!(archive.get(&key, slot), if *count == 0 { Lookup::Absent } else { Lookup::Found(*count) });
            *count += 1;
            archive.put(&key, slot, count);
            *table.entry(&key) += 1;
        }
        let mut parts = Vec::new();
        let snapshot = table.snapshot(&mut parts);
        let upload = futures::future::join(appender.write_parts(&parts), archive.snapshot());
        let written;
        (written, cold) = simulation.within(Duration::from_secs(60), "a snapshot", upload).await;
        hot = snapshot.finish(Some(written.span));
        holds.push(written.hold);
    }
    drop((table, archive));

    let table = Table::<u64, u64>::restore(&storage, TokenRange::ALL, [&hot]).await.unwrap();
    let mut archive = Archive::<u64, u64>::open(&storage, TokenRange::ALL, OPTIONS, [&cold.manifest]);
    let _fetched = archive.fetch(model.keys().map(|(key, slot)| (key, *slot))).await;
    for (&(key, slot), &count) in &model {
        assert_eq!(archive.get(&key, slot), Lookup::Found(count));
        assert_eq!(table.get(&key).copied(), Some(model.range((key, 0)..(key + 1, 0)).map(|(_, count)| count).sum()));
    }
}
