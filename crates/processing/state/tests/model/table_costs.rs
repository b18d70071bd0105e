//! What tables write, keep and read, for the ways in which billing's change.

use weir_catalog::TokenRange;
use weir_simulator::simulate;
use weir_state::{Holds, TableManifest};

use crate::model::{Owner, World, shares};

const KEYS: u64 = 100_000;
/// Keys and values are random, and so take eight bytes each.
const COLUMN_BYTES: u64 = KEYS * 8;
const BUDGET: usize = 8 << 20;

/// Fills a table, and then takes a snapshot for each epoch, after changing the keys that `changes` in it.
/// Returns the last manifest, and the bytes written after the first snapshot.
async fn run(world: &World, epochs: u64, changes: impl Fn(u64, u64) -> bool) -> (TableManifest, u64, Holds) {
    let owner = Owner::<u64, u64>::restore(world, BUDGET, TokenRange::ALL, &[]);
    let ((mut manifest, mut references, mut first_bytes), random) =
        (Default::default(), |it| world.tokenizer.integer(it).0);
    for epoch in 0..=epochs {
        for key in (0..KEYS).filter(|&key| epoch == 0 || changes(epoch, key)) {
            owner.table.borrow_mut().insert(random(key), random(key + (epoch + 1) * KEYS));
        }
        owner.budget.balance().unwrap();
        owner.table.borrow_mut().freeze();
        (manifest, references) = owner.save().await;
        assert!(manifest.bytes() <= 5 * COLUMN_BYTES);
        if epoch == 0 {
            first_bytes = world.files.traffic().written_bytes;
        }
    }
    (manifest, world.files.traffic().written_bytes - first_bytes, references)
}

/// A random value of 128 bytes.
fn wide(world: &World, seed: u64) -> [u64; 16] {
    std::array::from_fn(|place| world.tokenizer.integer(16 * seed + place as u64).0)
}

#[test]
fn a_table_that_nearly_all_changes_writes_its_values_whole_and_its_keys_once() {
    simulate(1, async |simulation| {
        let (manifest, written, _) = run(&World::new(&simulation, 1), 20, |epoch, key| (key + epoch) % 200 != 0).await;
        assert_eq!((manifest.most_patches(), written / COLUMN_BYTES), (1, 20));
    });
}

#[test]
fn a_table_that_changes_in_rotation_writes_little_else() {
    simulate(1, async |simulation| {
        let (manifest, written, _) = run(&World::new(&simulation, 1), 100, |epoch, key| key % 10 == epoch % 10).await;
        let patches = manifest.most_patches();
        assert!(patches <= 11 && written <= 12 * COLUMN_BYTES, "{patches} patches, {written} B");
    });
}

#[test]
fn a_quiet_table_writes_nothing() {
    simulate(1, async |simulation| {
        assert_eq!(run(&World::new(&simulation, 1), 100, |_, _| false).await.1, 0);
    });
}

#[test]
fn pages_that_change_one_at_a_time_do_not_keep_an_extent_for_each_change() {
    simulate(1, async |simulation| {
        let (manifest, ..) = run(&World::new(&simulation, 1), 150, |epoch, key| key % 500 == epoch).await;
        assert!(manifest.spans().len() <= 20, "{} extents", manifest.spans().len());
    });
}

#[test]
fn new_owners_neither_read_nor_write_what_is_idle_and_then_read_little_that_is_not_theirs() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1);
        let (manifest, _, _references) = run(&world, 0, |_, _| false).await;
        let owners = Vec::from_iter(
            shares(5).map(|range| Owner::<u64, u64>::restore(&world, BUDGET, range, std::slice::from_ref(&manifest))),
        );
        let before = world.files.traffic();
        for owner in &owners {
            owner.table.borrow_mut().freeze();
            _ = owner.save().await;
        }
        assert_eq!(world.files.traffic(), before);
        for owner in &owners {
            owner.pages.load_all().await.unwrap();
        }
        assert_eq!(owners.iter().map(|owner| owner.table.borrow().iter().count() as u64).sum::<u64>(), KEYS);
        assert!(world.files.traffic().read_bytes < manifest.bytes() * 3 / 2);
    });
}

#[test]
fn pages_come_back_with_the_room_that_they_had_so_a_few_new_keys_move_few_of_them() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1);
        let (manifest, _, _references) = run(&world, 0, |_, _| false).await;
        let owner = Owner::<u64, u64>::restore(&world, BUDGET, TokenRange::ALL, &[manifest]);
        owner.pages.load_all().await.unwrap();
        let before = owner.budget.used();
        (0..100).for_each(|key| _ = owner.table.borrow_mut().insert(key, key));
        assert!(owner.budget.used() < before + before / 20, "{before} B became {}", owner.budget.used());
    });
}

#[test]
fn a_table_that_doubles_is_written_anew_over_many_epochs() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1);
        let owner = Owner::<u64, [u64; 16]>::restore(&world, 1 << 30, TokenRange::ALL, &[]);
        let (mut keys, mut _references, mut written, mut whole) = (0.., Holds::default(), Vec::new(), 0);
        for added in [3 * KEYS].into_iter().chain([KEYS / 10; 30]).chain([0; 20]) {
            for key in keys.by_ref().take(added as usize) {
                owner.table.borrow_mut().insert(key, wide(&world, key));
            }
            owner.budget.balance().unwrap();
            owner.budget.end_epoch();
            owner.table.borrow_mut().freeze();
            let (before, (manifest, holds)) = (world.files.traffic().written_bytes, owner.save().await);
            written.push(world.files.traffic().written_bytes - before);
            (whole, _references) = (manifest.bytes(), holds);
        }
        assert!(written[1..].iter().all(|&bytes| bytes < whole / 4), "{written:?} of {whole} B");
        assert_eq!(written.last(), Some(&0));
    });
}

#[test]
fn a_packed_manifest_is_far_smaller_and_damage_to_it_causes_no_panic() {
    simulate(1, async |simulation| {
        let (manifest, ..) = run(&World::new(&simulation, 1), 20, |epoch, key| key % 10 == epoch % 10).await;
        let (mut packed, mut listed) = (Vec::new(), postcard::to_stdvec(&manifest).unwrap());
        manifest.pack(&mut packed);
        assert!(2 * packed.len() < listed.len(), "{} B, and {} as a list", packed.len(), listed.len());
        for (place, bit) in (0..packed.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
            assert_eq!(TableManifest::unpack(&packed[..place]), None);
            listed.clone_from(&packed);
            listed[place] ^= 1 << bit;
            _ = TableManifest::unpack(&listed);
        }
    });
}

#[test]
fn patches_are_not_moved_out_of_an_extent_while_they_are_being_replaced_anyway() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1 << 30);
        let owner = Owner::<u64, [u64; 16]>::restore(&world, 1 << 30, TokenRange::ALL, &[]);
        let mut _references = Holds::default();
        // The changes end once the one extent has about 100 MB that are dead.
        for epoch in 0..100 {
            for key in (0..KEYS).filter(|key| epoch == 0 || epoch < 80 && key % 10 == epoch % 10) {
                owner.table.borrow_mut().insert(key, wide(&world, key + epoch * KEYS));
            }
            owner.budget.balance().unwrap();
            owner.table.borrow_mut().freeze();
            _references = owner.save().await.1;
            simulation.sleep(std::time::Duration::from_secs(1)).await;
            assert!(epoch > 80 || world.files.traffic().read_bytes == 0, "something was moved in epoch {epoch}");
        }
        assert!(world.files.traffic().read_bytes >= 128 * KEYS, "what has stayed was not moved");
    });
}
