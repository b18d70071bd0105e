use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use weir_catalog::TokenRange;
use weir_simulator::{Simulation, check_seeds, simulate};
use weir_state::{Holds, Key, Remains, StateError, Table, TableManifest, check_table, scan_table};

use crate::model::released::Plus;
use crate::model::{Owner, World, assert_caught, assert_reached, shares, tokens_of};

const PLENTY: usize = 4 << 20;

#[test]
fn tables_agree_with_a_map() {
    let summary = check_seeds(0..100, story);
    assert_reached(&summary, &["column-has-too-many-patches", "page-is-evicted", "sparse-extent-is-emptied"]);
}

#[test]
fn bugs_in_saving_and_evicting_are_caught() {
    for (bug, symptom) in [
        ("patch-is-dropped-with-its-items", "a restore differs"),
        ("moved-value-is-not-saved", "differs from the model"),
        ("table-changes-frozen-entry", "differs from the model"),
        ("snapshot-loses-half-of-a-split-page", "a restore differs"),
        ("eviction-does-not-save-changes", "differs from the model"),
        ("eviction-forgets-what-changed", "the wrong entries count as changed"),
        ("page-holds-no-extent", "is gone"),
    ] {
        assert_caught(bug, symptom, story);
    }
}

#[test]
fn tables_that_outlive_their_generation_go_back_to_the_checkpoint() {
    let summary = check_seeds(0..100, survivors);
    assert_reached(&summary, &["sheet-is-kept", "kept-sheet-loses-a-new-key", "kept-sheet-loses-all-values"]);
    for bug in
        ["kept-sheet-forgets-the-open-epoch", "kept-sheet-trusts-other-patches", "kept-sheet-has-keys-of-another"]
    {
        assert_caught(bug, "differs from the model", survivors);
    }
}

#[test]
fn a_survivor_reads_only_the_patches_of_what_has_changed() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1 << 20);
        let mut owner = Owner::<u64, u64>::restore(&world, 100 * PLENTY, TokenRange::ALL, &[]);
        let change = |owner: &Owner<u64, u64>, step| {
            (0..100_000).step_by(step).for_each(|key| _ = owner.table.borrow_mut().insert(key, world.below(1 << 40)));
            owner.pages.split_large();
        };
        let mut saved = Vec::new();
        for step in [1, 20] {
            change(&owner, step);
            owner.table.borrow_mut().freeze();
            saved.push(owner.save().await);
        }
        let (manifests, entries) = ([saved[1].0.clone()], BTreeMap::from_iter(owner.table.borrow().iter().copied()));
        for has_changed in [false, true] {
            if has_changed {
                change(&owner, 40);
            }
            let remains = owner.table.borrow_mut().leave().unwrap();
            owner = Owner::restore(&world, 100 * PLENTY, TokenRange::ALL, &manifests);
            Table::take_over(&owner.table, remains);
            owner.budget.load_kept().await.unwrap();
            assert!(BTreeMap::from_iter(owner.table.borrow().iter().copied()) == entries);
            let (read, all) = (owner.budget.read_bytes(), manifests[0].bytes());
            assert!((read > 0) == has_changed && read < all / 15, "it read {read} of {all}");
        }
    });
}

#[test]
fn every_key_has_one_owner_from_120_to_119_to_1000_to_7() {
    simulate(1, async |simulation| {
        let mut job = Job::start(World::new(&simulation, 1 << 20), 120, 200_000, PLENTY);
        for workers in [119, 1000, 7, 1000, 1, 2] {
            job.change(100_000, 0.05).await;
            job.checkpoint().await;
            job.restore(workers);
        }
        job.checkpoint().await;
    });
}

#[test]
fn a_copy_that_forgot_its_changes_can_take_over_the_saving() {
    simulate(1, async |simulation| {
        let mut job = Job::start(World::new(&simulation, 1 << 20), 1, 5000, PLENTY);
        job.change(5000, 0.0).await;
        job.checkpoint().await;
        job.change(100, 0.5).await;
        job.owners[0].table.borrow_mut().forget_changes();
        job.changed.clear();
        job.checkpoint().await;
    });
}

#[test]
fn state_of_another_type_or_that_is_gone_is_an_error() {
    simulate(1, async |simulation| {
        let mut job = Job::start(World::new(&simulation, 1 << 20), 1, 100, PLENTY);
        job.change(100, 0.0).await;
        job.checkpoint().await;
        let (world, all, manifests) = (&job.world, TokenRange::ALL, &job.latest.manifests);
        let wrong = Owner::<Name, ()>::restore(world, PLENTY, all, manifests);
        assert!(matches!(wrong.pages.load_all().await.unwrap_err().cause, StateError::WrongType { .. }));
        check_table::<Name, Plus<0>>(&world.storage, all, manifests).await.unwrap();
        let changed = check_table::<Name, Plus<1>>(&world.storage, all, manifests).await;
        assert!(matches!(changed, Err(StateError::TypeChanged(_))));
        world.files.fail_reads(true);
        let gone = Owner::<Name, u64>::restore(world, PLENTY, all, manifests);
        assert!(matches!(gone.pages.load_all().await.unwrap_err().cause, StateError::Unreadable(_)));
    });
}

#[test]
fn a_value_is_not_taken_to_be_too_large_by_its_first_items_alone() {
    simulate(1, async |simulation| {
        let owner = Owner::<u8, Vec<String>>::restore(&World::new(&simulation, 1), PLENTY, TokenRange::ALL, &[]);
        for (key, long_texts, is_too_large) in [(1, 10, false), (2, 1000, true)] {
            let text = |number| if number < long_texts { "x".repeat(10_000) } else { String::new() };
            owner.table.borrow_mut().insert(key, (0..1000).map(text).collect());
            owner.pages.split_large();
            assert_eq!(owner.budget.check().is_err(), is_too_large);
        }
    });
}

async fn story(simulation: Simulation) {
    let keys = simulation.pick(&[20, 2000, 30_000]);
    let budget = simulation.pick(&[PLENTY, 100 * PLENTY, keys as usize * 4]);
    let mut job = Job::start(World::new(&simulation, 1), simulation.pick(&[1, 1, 3]), keys, budget);
    let (usual_changes, usual_removals) = (simulation.pick(&[3, 300, 1000]), simulation.pick(&[0.0, 0.1, 0.5]));
    let crash_chance = simulation.pick(&[0.01, 0.2]);
    for _ in 0..50 {
        match job.world.below(25) {
            0 => job.change(keys, 0.0).await,
            1 => job.change(keys, 0.95).await,
            2 | 3 => {}
            _ => job.change(usual_changes, usual_removals).await,
        }
        if simulation.chance(crash_chance) {
            job.restore(simulation.pick(&[1, 2, 3, 7]));
        } else {
            job.checkpoint().await;
        }
    }
}

/// Workers come and go, and keep what they can through crashes, some of which come before a checkpoint is complete.
async fn survivors(simulation: Simulation) {
    let (keys, homes) = (simulation.pick(&[20, 2000, 10_000]), simulation.pick(&[1, 2, 4]));
    let budget = simulation.pick(&[PLENTY / 4, 100 * PLENTY, keys as usize * 8]);
    let (mut job, mut remains) = (Job::start(World::new(&simulation, 1), homes, keys, budget), BTreeMap::new());
    let (changes, removals) = (simulation.pick(&[3, 300, 1000]), simulation.pick(&[0.0, 0.0, 0.001, 0.3]));
    job.change(keys * simulation.pick(&[1, 8]), 0.0).await;
    for _ in 0..40 {
        job.change(job.world.below(changes), removals).await;
        let before = std::mem::take(&mut job.latest);
        let is_taken = simulation.chance(0.8);
        if is_taken {
            job.checkpoint().await;
        }
        let is_complete = is_taken && simulation.chance(0.8);
        if !is_complete {
            job.latest = before;
        }
        if !is_complete || simulation.chance(0.2) {
            let stays = job.world.below(homes as u64) as usize;
            let present = Vec::from_iter((0..homes).map(|home| home == stays || simulation.chance(0.8)));
            job.survive(&present, &mut remains).await;
        }
    }
}

/// Keys that share tokens.
type Name = (u32, u8);
type Model = BTreeMap<Name, u64>;

struct Job {
    world: World,
    keys: u64,
    budget: usize,
    owners: Vec<Owner<Name, u64>>,
    /// The owner of each of some equal ranges.
    cells: Vec<usize>,
    /// Which worker each owner is.
    homes: Vec<usize>,
    model: Model,
    changed: BTreeSet<Name>,
    latest: Checkpoint,
}

#[derive(Default)]
struct Checkpoint {
    manifests: Vec<TableManifest>,
    model: Model,
    _references: Holds,
}

impl Job {
    fn start(world: World, workers: usize, keys: u64, budget: usize) -> Job {
        let (owners, cells, homes, model, changed, latest) = Default::default();
        let mut job = Job { world, keys, budget, owners, cells, homes, model, changed, latest };
        job.restore(workers);
        job
    }

    /// Changes random keys in the order of their tokens, as records that have waited do.
    async fn change(&mut self, times: u64, removal_chance: f64) {
        let numbers = (0..times).map(|_| self.world.below(self.keys));
        let mut keys = Vec::from_iter(numbers.map(|number| ((number / 3) as u32, (number % 3) as u8)));
        keys.sort_by_cached_key(|key| key.token(&self.world.tokenizer));
        let balanced_one_in = self.world.simulation.pick(&[16, 16, 1000]);
        for key in keys {
            let (owner, value) = (&self.owners[self.world.owner_of_cell(&key, &self.cells)], self.world.below(1 << 40));
            if value % balanced_one_in == 0 {
                owner.budget.balance().unwrap_or_else(|error| panic!("a restore differs from the model: {error}"));
            }
            while !owner.pages.bring(owner.pages.visit(&key).page) {
                self.wait(owner).await;
            }
            let mut table = owner.table.borrow_mut();
            let found = table.get_in_turn(&key, weir_state::Turn(value as usize));
            assert!(found == self.model.get(&key), "a table differs from the model");
            if self.world.simulation.chance(removal_chance) {
                assert_eq!(table.remove(&key), self.model.remove(&key));
                self.changed.remove(&key);
            } else if value % 2 == 0 {
                assert_eq!(table.insert(key, value), self.model.insert(key, value));
                self.changed.insert(key);
            } else if value % 3 != 0 {
                *table.entry(&key) += value;
                *self.model.entry(key).or_default() += value;
                self.changed.insert(key);
            } else {
                assert_eq!(table.existing_entry(&key).as_deref(), self.model.get(&key));
            }
        }
    }

    async fn wait(&self, owner: &Owner<Name, u64>) {
        owner.budget.check().unwrap_or_else(|error| panic!("a restore differs from the model: {error}"));
        self.world.simulation.sleep(Duration::from_millis(25)).await;
    }

    /// Takes a checkpoint, and checks that it restores.
    async fn checkpoint(&mut self) {
        let mut changed = BTreeSet::new();
        for owner in &self.owners {
            let mut sweep = owner.pages.sweep(|page| owner.table.borrow().has_changes(page));
            while !sweep.is_done() {
                if let Poll::Ready(Some(page)) = sweep.poll_next() {
                    owner.table.borrow_mut().for_each_changed(page, |key, _| assert!(changed.insert(*key)));
                    if owner.budget.is_exceeded() {
                        _ = owner.budget.balance();
                    }
                } else {
                    self.wait(owner).await;
                }
            }
            owner.table.borrow_mut().freeze();
            if self.world.simulation.chance(0.5) {
                _ = owner.budget.balance();
            }
        }
        assert!(changed == std::mem::take(&mut self.changed), "the wrong entries count as changed");
        let model = self.model.clone();
        // The job goes on while the snapshot is packed, and none of that may show in it.
        for _ in 0..self.world.below(3) {
            self.change(self.world.below(100), 0.2).await;
            self.owners.iter().for_each(|owner| _ = owner.table.borrow_mut().encode_some());
        }
        let (manifests, _holds): (Vec<_>, Vec<_>) =
            futures::future::join_all(self.owners.iter().map(Owner::save)).await.into_iter().unzip();
        assert!(manifests.iter().all(|manifest| manifest.most_patches() <= 16));
        let spans: Vec<_> = manifests.iter().flat_map(TableManifest::spans).collect();
        self.latest = Checkpoint { manifests, model, _references: self.world.files.reference(&spans).unwrap() };

        let mut restored = Vec::new();
        let visit = |key: Name, value: u64| {
            restored.push((key, value));
            Ok::<(), StateError>(())
        };
        let outcome = scan_table(&self.world.storage, TokenRange::ALL, &self.latest.manifests, visit).await;
        restored.sort_unstable();
        let agrees = outcome.is_ok() && restored.into_iter().eq(self.latest.model.clone());
        assert!(agrees, "a restore differs from the model");
    }

    fn restore(&mut self, workers: usize) {
        let restore = |range| Owner::restore(&self.world, self.budget, range, &self.latest.manifests);
        self.owners = shares(workers).map(restore).collect();
        self.model = self.latest.model.clone();
        self.changed.clear();
        (self.cells, self.homes) = ((0..workers).collect(), (0..workers).collect());
    }

    /// Restores on the workers that are `present`, which borrow the others' keys. Each takes over what it last had.
    async fn survive(&mut self, present: &[bool], remains: &mut BTreeMap<usize, Remains<Name, u64>>) {
        for (home, owner) in self.homes.iter().zip(std::mem::take(&mut self.owners)) {
            remains.extend(owner.table.borrow_mut().leave().map(|left| (*home, left)));
        }
        self.homes = (0..present.len()).filter(|&home| present[home]).collect();
        let owner = |cell: usize| self.homes.binary_search(&(cell / 3)).unwrap_or(cell % self.homes.len());
        self.cells = (0..3 * present.len()).map(owner).collect();
        (self.model, self.changed) = (self.latest.model.clone(), BTreeSet::new());
        for (number, home) in self.homes.iter().enumerate() {
            let tokens = tokens_of(number, &self.cells);
            let owner = self.owners.push_mut(Owner::restore(&self.world, self.budget, tokens, &self.latest.manifests));
            remains.remove(home).into_iter().for_each(|left| Table::take_over(&owner.table, left));
            // Otherwise they come back as they are needed, unless this generation ends first.
            if self.world.simulation.chance(0.7) {
                owner
                    .budget
                    .load_kept()
                    .await
                    .unwrap_or_else(|error| panic!("a restore differs from the model: {error}"));
            }
            if self.world.simulation.chance(0.2) {
                owner.budget.drop_kept();
            }
            let table = owner.table.borrow();
            let is_right = |(key, value): &(Name, u64)| {
                self.model.get(key) == Some(value) && self.world.owner_of_cell(key, &self.cells) == number
            };
            assert!(table.iter().all(is_right), "a table differs from the model");
        }
    }
}
