//! What tables write, keep and read, for the ways in which billing's change.

use weir_catalog::TokenRange;
use weir_simulator::simulate;
use weir_state::{Files, Holds, Table, TableManifest};

use crate::model::{World, shares};

const KEYS: u64 = 100_000;
/// Keys take three bytes, and values nine.
const FIRST_KEY: u64 = 1 << 14;
const VALUE: u64 = 1 << 60;
const TABLE_BYTES: u64 = KEYS * 12;

/// Fills a table, and then takes a snapshot for each epoch, after changing the keys that `changes` in it.
/// Returns the last manifest, and the bytes written after the first snapshot.
async fn run(world: &World, epochs: u64, changes: impl Fn(u64, u64) -> bool) -> (TableManifest, u64, Holds) {
    let (mut table, file) = (Table::<u64, u64>::new(&world.storage, TokenRange::ALL), world.files.writer());
    let (mut manifest, mut references) = Default::default();
    for epoch in 0..=epochs {
        for key in (0..KEYS).filter(|&key| epoch == 0 || changes(epoch, key)) {
            table.insert(FIRST_KEY + key, VALUE + epoch);
        }
        let mut bytes = Vec::new();
        let snapshot = table.snapshot(&mut bytes);
        let span = if bytes.is_empty() { None } else { Some(file.write(bytes.concat().into()).await.0) };
        manifest = snapshot.finish(span);
        references = world.files.reference(&manifest.spans()).unwrap();
        assert!(manifest.bytes() <= 4 * TABLE_BYTES);
    }
    (manifest, world.files.traffic().written_bytes - TABLE_BYTES, references)
}

#[test]
fn a_table_that_nearly_all_changes_is_one_delta() {
    simulate(1, async |simulation| {
        let (manifest, ..) = run(&World::new(&simulation, 1), 20, |epoch, key| (key + epoch) % 200 != 0).await;
        assert_eq!((manifest.deltas(), manifest.bytes()), (1, TABLE_BYTES));
    });
}

#[test]
fn a_table_that_changes_in_rotation_writes_little_else() {
    simulate(1, async |simulation| {
        let (manifest, written, _) = run(&World::new(&simulation, 1), 100, |epoch, key| key % 10 == epoch % 10).await;
        assert!(manifest.deltas() <= 11 && written <= 11 * TABLE_BYTES, "{} deltas, {written} B", manifest.deltas());
    });
}

#[test]
fn a_quiet_table_writes_nothing() {
    simulate(1, async |simulation| {
        assert_eq!(run(&World::new(&simulation, 1), 100, |_, _| false).await.1, 0);
    });
}

#[test]
fn a_table_that_has_gone_quiet_lets_go_of_nearly_all_extents() {
    simulate(1, async |simulation| {
        let (manifest, ..) =
            run(&World::new(&simulation, 1), 150, |epoch, key| epoch <= 25 && key % 100 == epoch).await;
        assert!(manifest.spans().len() <= 3, "{} extents", manifest.spans().len());
    });
}

#[test]
fn new_owners_read_little_that_is_not_theirs_and_rewrite_nothing() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1);
        let (manifest, _, _references) = run(&world, 0, |_, _| false).await;
        for range in shares(5) {
            let mut table = Table::<u64, u64>::restore(&world.storage, range, [&manifest]).await.unwrap();
            let mut bytes = Vec::new();
            let _ = table.snapshot(&mut bytes);
            assert!(bytes.is_empty());
        }
        assert!(world.files.traffic().read_bytes < TABLE_BYTES * 3 / 2);
    });
}
