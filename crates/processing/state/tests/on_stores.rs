//! State on the real stores, while machines fail.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::TokenRange;
use weir_simulator::{Simulation, check_seeds};
use weir_state::{
    Archive, ArchiveOptions, ArchiveSnapshot, Budget, Files, Lookup, Pages, Residency, Storage, Table, TableManifest,
    heap_bytes,
};
use weir_store::SimulatedCluster;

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
    let open_table = |manifests: &[TableManifest]| {
        let store = cluster.store.clone();
        let budget = Budget::new(&storage, 1 << 20, move |haste| store.writer(haste));
        let pages = Pages::new(&budget, "count", TokenRange::ALL, Residency::Always);
        let table = Table::<u64, u64>::new(&pages, "counts", heap_bytes);
        Table::restore(&table, manifests);
        (budget, pages, table)
    };
    let (budget, _, table) = open_table(&[]);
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
            *table.borrow_mut().entry(&key) += 1;
        }
        table.borrow_mut().freeze();
        let snapshot = table.borrow_mut().snapshot();
        let upload = futures::future::join(budget.flush(), archive.snapshot());
        (_, cold) = simulation.within(Duration::from_secs(60), "a snapshot", upload).await;
        (hot, *holds.push_mut(Default::default())) = snapshot.finish();
    }
    drop((budget, table, archive));

    let (_, pages, table) = open_table(&[hot]);
    pages.load_all().await.unwrap();
    let mut archive = Archive::<u64, u64>::open(&storage, TokenRange::ALL, OPTIONS, [&cold.manifest]);
    let _fetched = archive.fetch(model.keys().map(|(key, slot)| (key, *slot))).await;
    for (&(key, slot), &count) in &model {
        assert_eq!(archive.get(&key, slot), Lookup::Found(count));
        assert_eq!(
            table.borrow().get(&key).copied(),
            Some(model.range((key, 0)..(key + 1, 0)).map(|(_, count)| count).sum())
        );
    }
}
