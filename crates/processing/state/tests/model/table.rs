use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_catalog::{TokenRange, Tokenizer};
use weir_simulator::{Simulation, check_seeds, simulate};
use weir_state::{FileWriter, Files, Holds, StateError, Table, TableManifest, TableSnapshot, encode};

use crate::model::{World, assert_caught, assert_reached, round_trip, shares};

#[test]
fn tables_agree_with_a_map() {
    let summary = check_seeds(0..100, story);
    assert_reached(&summary, &["table-chain-too-long", "table-sheds-tombstones"]);
}

#[test]
fn a_dropped_tombstone_is_caught() {
    assert_caught("table-drops-tombstones", "a restore differs", story);
}

#[test]
fn every_key_has_one_owner_from_120_to_119_to_1000_to_7() {
    simulate(1, async |simulation| {
        let mut job = Job::start(World::new(&simulation, 1 << 20), 120, 200_000).await;
        for workers in [119, 1000, 7, 1000, 1, 2] {
            job.change(100_000, 0.05);
            job.checkpoint().await;
            job.restore(workers).await;
        }
        job.checkpoint().await;
    });
}

#[test]
fn a_copy_that_forgot_its_changes_can_take_over_the_saving() {
    simulate(1, async |simulation| {
        let mut job = Job::start(World::new(&simulation, 1 << 20), 1, 5000).await;
        job.change(5000, 0.0);
        job.checkpoint().await;
        job.change(100, 0.5);
        job.tables[0].forget_changes();
        job.changed.clear();
        job.checkpoint().await;
    });
}

#[test]
fn state_of_another_type_or_that_is_gone_is_an_error() {
    simulate(1, async |simulation| {
        let mut job = Job::start(World::new(&simulation, 1 << 20), 1, 100).await;
        job.change(100, 0.0);
        job.checkpoint().await;
        let (storage, manifests) = (&job.world.storage, &job.latest.manifests);
        let wrong = Table::<Name, ()>::restore(storage, TokenRange::ALL, manifests).await;
        assert!(matches!(wrong, Err(StateError::WrongType { .. })));
        job.world.files.fail_reads(true);
        let gone = Table::<Name, u64>::restore(storage, TokenRange::ALL, manifests).await;
        assert!(matches!(gone, Err(StateError::Unreadable(_))));
    });
}

/// A number that is read as another.
#[derive(Serialize, Deserialize)]
#[serde(from = "u64")]
struct Plus<const MORE: u64>(u64);

impl<const MORE: u64> From<u64> for Plus<MORE> {
    fn from(saved: u64) -> Self {
        Plus(saved.wrapping_add(MORE))
    }
}

#[test]
fn what_the_first_release_saved_is_read_as_it_was_written_or_as_it_was_read_then_and_in_no_third_way() {
    simulate(1, async |simulation| {
        let mut job = Job::start(World::new(&simulation, 1 << 20), 1, 100).await;
        job.change(1, 0.0);
        job.checkpoint().await;
        let (storage, range) = (&job.world.storage, TokenRange::ALL);
        assert!(Table::<Name, Plus<1>>::check(storage, range, &job.latest.manifests).await.is_err());

        // That release summed what `Plus<1>` makes of the entry, into the last field of the section.
        let ((key, &value), mut summed) = (job.model.first_key_value().unwrap(), Vec::new());
        encode(&(key, Plus::<1>::from(value)), &mut summed);
        summed.sort_unstable();
        encode(&(key, value), &mut summed);
        let mut manifest = postcard::to_stdvec(&job.latest.manifests[0]).unwrap();
        assert_eq!(manifest.pop(), Some(0));
        manifest.extend(postcard::to_stdvec(&Tokenizer::new(0).bytes(&summed).0).unwrap());
        let old: &[TableManifest] = &[postcard::from_bytes(&manifest).unwrap()];

        Table::<Name, Plus<0>>::check(storage, range, old).await.unwrap();
        Table::<Name, Plus<1>>::check(storage, range, old).await.unwrap();
        assert!(matches!(Table::<Name, Plus<2>>::check(storage, range, old).await, Err(StateError::TypeChanged(_))));
    });
}

async fn story(simulation: Simulation) {
    let keys = simulation.pick(&[20, 2000, 30_000]);
    let mut job = Job::start(World::new(&simulation, 1), simulation.pick(&[1, 1, 3]), keys).await;
    let (usual_changes, usual_removals) = (simulation.pick(&[3, 300, 1000]), simulation.pick(&[0.0, 0.1, 0.5]));
    let crash_chance = simulation.pick(&[0.01, 0.2]);
    for _ in 0..50 {
        match job.world.below(25) {
            0 => job.change(keys, 0.0),
            1 => job.change(keys, 0.95),
            2 | 3 => {}
            _ => job.change(usual_changes, usual_removals),
        }
        if simulation.chance(crash_chance) {
            job.restore(simulation.pick(&[1, 2, 3, 7])).await;
        } else {
            job.checkpoint().await;
        }
    }
}

/// Keys that share tokens.
type Name = (u32, u8);
type Model = BTreeMap<Name, u64>;

struct Job {
    world: World,
    keys: u64,
    file: Box<dyn FileWriter>,
    tables: Vec<Table<Name, u64>>,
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
    async fn start(world: World, workers: usize, keys: u64) -> Job {
        let (file, (tables, model, changed, latest)) = (world.files.writer(), Default::default());
        let mut job = Job { world, keys, file, tables, model, changed, latest };
        job.restore(workers).await;
        job
    }

    fn change(&mut self, times: u64, removal_chance: f64) {
        for _ in 0..times {
            let (number, value) = (self.world.below(self.keys), self.world.below(1 << 40));
            let key = ((number / 3) as u32, (number % 3) as u8);
            let owner = self.world.owner(&key, self.tables.len());
            let table = &mut self.tables[owner];
            table.prefetch([&key]);
            assert_eq!(table.get_in_turn(&key, weir_state::Turn(value as usize)), self.model.get(&key));
            assert_eq!(table.existing_entry(&key).as_deref(), self.model.get(&key));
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
            }
        }
    }

    /// Takes a checkpoint, sometimes two at once, and checks that each restores.
    async fn checkpoint(&mut self) {
        let mut pending = vec![self.snapshot()];
        if self.world.simulation.chance(0.2) {
            self.change(500, 0.2);
            pending.push(self.snapshot());
        }
        for (snapshots, model) in pending {
            let (mut manifests, mut holds) = (Vec::new(), Holds::default());
            for (snapshot, bytes) in snapshots {
                let written = if bytes.is_empty() { None } else { Some(self.file.write(bytes.into()).await) };
                manifests.push(round_trip(&snapshot.finish(written.as_ref().map(|(span, _)| *span))));
                holds.add(&written.unwrap_or_default().1);
            }
            assert!(manifests.iter().all(|manifest| manifest.deltas() <= 32));
            let spans: Vec<_> = manifests.iter().flat_map(TableManifest::spans).collect();
            self.latest = Checkpoint { manifests, model, _references: self.world.files.reference(&spans).unwrap() };
            self.check_latest().await;
        }
    }

    fn snapshot(&mut self) -> (Vec<(TableSnapshot, Vec<u8>)>, Model) {
        let mut changed = BTreeSet::new();
        for table in &mut self.tables {
            table.for_each_changed(|key, _| assert!(changed.insert(*key)));
        }
        assert!(changed == std::mem::take(&mut self.changed), "the wrong entries count as changed");
        let model = self.model.clone();
        if self.world.simulation.chance(0.7) {
            // The job goes on while the snapshot is encoded, and none of that may show in it.
            self.tables.iter_mut().for_each(Table::freeze);
            for _ in 0..2 {
                self.change(self.world.below(100), 0.2);
                self.tables.iter_mut().for_each(|table| _ = table.encode_some());
            }
        }
        let snapshot = |table: &mut Table<Name, u64>| {
            // Another table's bytes may come first.
            let mut parts = vec!["other".into(); self.world.below(3) as usize];
            (table.snapshot(&mut parts), parts.concat())
        };
        (self.tables.iter_mut().map(snapshot).collect(), model)
    }

    async fn restore(&mut self, workers: usize) {
        self.tables.clear();
        for range in shares(workers) {
            self.tables.push(Table::restore(&self.world.storage, range, &self.latest.manifests).await.unwrap());
        }
        self.model = self.latest.model.clone();
        self.changed.clear();
        assert_eq!(self.tables.iter().map(Table::len).sum::<usize>(), self.model.len());
        assert!(
            self.model.iter().all(|(key, value)| self.tables[self.world.owner(key, workers)].get(key) == Some(value))
        );
    }

    async fn check_latest(&self) {
        let Checkpoint { manifests, model, .. } = &self.latest;
        let table = Table::<Name, u64>::restore(&self.world.storage, TokenRange::ALL, manifests).await.unwrap();
        let agrees = table.len() == model.len() && model.iter().all(|(key, value)| table.get(key) == Some(value));
        assert!(agrees, "a restore differs from the model");
    }
}
