//! Ordered maps and expiring values against a `BTreeMap`.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use futures::future::join_all;
use weir_catalog::TokenRange;
use weir_simulator::{Simulation, check_seeds, simulate};
use weir_state::{Archive, ArchiveKind, ArchiveManifest, ArchiveOptions, Holds, Lookup, try_decode};

use crate::model::{World, assert_caught, assert_reached, round_trip, shares};

#[test]
fn ordered_maps_agree_with_a_map() {
    assert_reached(&check_seeds(0..100, maps_story), &["archive-compacted", "map-leaps-over-deletes"]);
}

#[test]
fn expiring_values_agree_with_a_map() {
    assert_reached(&check_seeds(0..100, expiry_story), &["archive-compacted", "archive-drops-a-run-unread"]);
}

#[test]
fn a_delete_that_a_merge_forgets_is_caught() {
    assert_caught("archive-merge-forgets-deletes", "of the key", maps_story);
    assert_caught("archive-merge-forgets-deletes", "of the key", expiry_story);
}

#[test]
fn an_entry_that_is_hidden_among_deletes_is_caught() {
    assert_caught("map-leaps-over-a-new-entry", "of the key", maps_story);
}

#[test]
fn an_expiry_that_depends_on_a_merge_is_caught() {
    assert_caught("archive-leaves-expiry-to-merges", "of the key", expiry_story);
}

#[test]
fn what_is_deleted_or_has_expired_gives_its_room_back() {
    simulate(1, async |simulation| {
        let world = World::new(&simulation, 1 << 16);
        let open = |kind| {
            let options = ArchiveOptions { kind, ..ArchiveOptions::default() };
            Archive::<u64, Value>::open(&world.storage, TokenRange::ALL, options, [])
        };
        let (mut archives, mut full) = ([open(ArchiveKind::Maps), open(EXPIRING)], [0; 2]);
        let key = |epoch: i64, number: u64| (epoch as u64 * 500 + number).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        for epoch in 0..400 {
            for number in 0..500 {
                if epoch < 300 {
                    archives[0].set_named(&key(epoch, number), &0u8, Some(&(epoch, Vec::new())));
                    archives[1].put(&key(epoch, number), 0, &(epoch, Vec::new()));
                }
                if (50..350).contains(&epoch) {
                    archives[0].set_named(&key(epoch - 50, number), &0u8, None);
                }
            }
            archives[1].expire(epoch - 50);
            for ((archive, full), most_times) in archives.iter_mut().zip(&mut full).zip([4, 2]) {
                let bytes = archive.snapshot().await.manifest.bytes();
                *full = if epoch < 50 { bytes } else { *full };
                assert!(
                    bytes <= if epoch < 360 { most_times * *full } else { NOT_WORTH_A_MERGE },
                    "{bytes} B in epoch {epoch}"
                );
            }
            simulation.sleep(Duration::from_secs(1)).await;
        }
    });
}

/// Keys of several lengths that share tokens.
type Owner = (u8, String);
type Name = (i16, Vec<u8>);
/// A deadline, and some bytes.
type Value = (i64, Vec<u8>);
type Model = BTreeMap<Owner, BTreeMap<Name, Value>>;

const NOT_WORTH_A_MERGE: u64 = 16 << 10;
const EXPIRING: ArchiveKind = ArchiveKind::Expiring(|mut value| try_decode(&mut value).unwrap());

async fn maps_story(simulation: Simulation) {
    let mut job = Job::new(&simulation, ArchiveKind::Maps, simulation.pick(&[(1, 600), (5, 60), (300, 2)]));
    for _ in 0..400 {
        match job.world.below(10) {
            0..3 => (0..simulation.pick(&[1, 5, 100])).for_each(|_| job.set(simulation.chance(0.8))),
            3 => job.check_entry().await,
            4..7 => job.check_range(simulation.chance(0.15)).await,
            _ => job.let_time_pass().await,
        }
        join_all(job.archives.iter().map(Archive::room)).await;
    }
}

async fn expiry_story(simulation: Simulation) {
    let mut job = Job::new(&simulation, EXPIRING, (simulation.pick(&[20, 700]), 0));
    for _ in 0..400 {
        match job.world.below(10) {
            0..6 => {
                for _ in 0..simulation.pick(&[1, 30]) {
                    job.check_and_renew().await;
                }
            }
            6 => {
                job.now += simulation.pick(&[1, 1, 1, 1, 1, 1, 3, 3, 3, 40]);
                job.archives.iter_mut().for_each(|archive| archive.expire(job.now));
            }
            _ => job.let_time_pass().await,
        }
        join_all(job.archives.iter().map(Archive::room)).await;
    }
}

struct Job {
    world: World,
    kind: ArchiveKind,
    keys: u64,
    names: u64,
    archives: Vec<Archive<Owner, Value>>,
    model: Model,
    now: i64,
    checkpoint: (Vec<ArchiveManifest>, Model, i64, Holds),
}

impl Job {
    fn new(simulation: &Simulation, kind: ArchiveKind, (keys, names): (u64, u64)) -> Job {
        let (world, (archives, model, checkpoint)) = (World::new(simulation, 1 << 16), Default::default());
        let mut job = Job { world, kind, keys, names, archives, model, now: 0, checkpoint };
        job.restore();
        job
    }

    /// A key, and its worker.
    fn random_key(&self) -> (Owner, usize) {
        let number = self.world.below(self.keys);
        let key = (255 - (number / 3) as u8, "x".repeat(number as usize % 3));
        (key.clone(), self.world.owner(&key, self.archives.len()))
    }

    fn random_name(&self) -> Name {
        let bytes = (0..self.world.below(3)).map(|_| self.world.simulation.pick(&[0, 255]));
        (self.world.below(self.names) as i16 - 20, bytes.collect())
    }

    fn random_value(&self) -> Value {
        let length = if self.world.simulation.chance(0.002) { 9000 } else { self.world.below(60) };
        let seed = self.world.below(256);
        (self.now + self.world.below(40) as i64 - 1, (0..length).map(|place| (seed + place) as u8).collect())
    }

    fn set(&mut self, is_insert: bool) {
        let ((key, worker), name, value) = (self.random_key(), self.random_name(), self.random_value());
        self.archives[worker].set_named(&key, &name, is_insert.then_some(&value));
        let entries = self.model.entry(key).or_default();
        _ = if is_insert { entries.insert(name, value) } else { entries.remove(&name) };
    }

    async fn check_entry(&mut self) {
        let ((key, worker), name) = (self.random_key(), self.random_name());
        let archive = &mut self.archives[worker];
        let misses = Vec::from_iter(archive.get_named(&key, &name).err());
        let _fetched = archive.fetch_missed(misses).await;
        let expected = self.model.get(&key).and_then(|entries| entries.get(&name)).cloned();
        assert_eq!(archive.get_named(&key, &name).ok(), Some(expected), "{name:?} of the key {key:?}");
    }

    /// Takes a range from both ends in turn.
    async fn check_range(&mut self, and_delete: bool) {
        let bound = |name| self.world.simulation.pick(&[Bound::Included, Bound::Excluded, |_| Bound::Unbounded])(name);
        let ((key, worker), names) = (self.random_key(), (bound(self.random_name()), bound(self.random_name())));
        let (archive, entries) = (&mut self.archives[worker], self.model.entry(key.clone()).or_default());
        let mut expected = entries.clone().into_iter().filter(|(name, _)| names.contains(name));
        let (mut range, mut fetched) = (archive.range(&key, names.clone()), Vec::new());
        for _ in 0..self.world.simulation.pick(&[1, 3, 30]) {
            let (is_backward, count) = (self.world.simulation.chance(0.5), self.world.simulation.pick(&[1, 4, 300]));
            let mut found: Vec<(Name, Value)> = Vec::new();
            while !archive
                .read_range(&mut range, is_backward, count - found.len(), |name, it, _| found.push((name, it)))
            {
                fetched.push(archive.fetch_missed(vec![range.miss(is_backward, count)]).await);
            }
            let next = || if is_backward { expected.next_back() } else { expected.next() };
            assert_eq!(found, Vec::from_iter(std::iter::from_fn(next).take(count)), "{names:?} of the key {key:?}");
            for (name, _) in found.iter().filter(|_| and_delete) {
                archive.set_named(&key, name, None);
                entries.remove(name);
            }
        }
    }

    async fn check_and_renew(&mut self) {
        let ((key, worker), value) = (self.random_key(), self.random_value());
        let (archive, entries) = (&mut self.archives[worker], self.model.entry(key.clone()).or_default());
        let is_missing = archive.get(&key, 0) == Lookup::NotInMemory;
        let _fetched = archive.fetch(is_missing.then_some((&key, 0))).await;
        let expected = entries.values().find(|(deadline, _)| *deadline > self.now).cloned();
        assert_eq!(archive.get(&key, 0), expected.map_or(Lookup::Absent, Lookup::Found), "of the key {key:?}");
        if self.world.simulation.chance(0.7) {
            archive.put(&key, 0, &value);
            entries.insert(Name::default(), value);
        }
    }

    async fn let_time_pass(&mut self) {
        match self.world.below(20) {
            0 => self.restore(),
            1..12 => {
                let snapshots = join_all(Vec::from_iter(self.archives.iter_mut().map(Archive::snapshot))).await;
                let manifests = Vec::from_iter(snapshots.iter().map(|snapshot| round_trip(&snapshot.manifest)));
                let holds = self.world.files.reference(&Vec::from_iter(manifests.iter().flat_map(|it| it.spans())));
                self.checkpoint = (manifests, self.model.clone(), self.now, holds.unwrap());
            }
            _ => self.world.simulation.sleep(Duration::from_millis(self.world.below(50))).await,
        }
    }

    /// Crashes, and goes on with any number of workers and any budget.
    fn restore(&mut self) {
        let (simulation, (manifests, model, now, _)) = (&self.world.simulation, &self.checkpoint);
        let options = ArchiveOptions {
            kind: self.kind,
            memory_bytes: simulation.pick(&[2000, 30_000, 1 << 20]),
            part_bytes: simulation.pick(&[300, 10_000, 1 << 19]),
            ..ArchiveOptions::default()
        };
        let open = |range| Archive::open(&self.world.storage, range, options, manifests);
        self.archives = shares(simulation.pick(&[1, 1, 2, 3, 7])).map(open).collect();
        self.archives.iter_mut().for_each(|archive| archive.expire(*now));
        (self.model, self.now) = (model.clone(), *now);
    }
}

/// A record begins its range again after each fetch, while the fetch begins where the range had got to.
#[test]
fn a_range_that_starts_again_gets_past_deletes() {
    check_seeds(0..10, async |simulation| {
        let world = World::new(&simulation, 1 << 16);
        let memory_bytes = simulation.pick(&[2000, 1 << 20]);
        let options = ArchiveOptions { kind: ArchiveKind::Maps, memory_bytes, ..ArchiveOptions::default() };
        let mut archive = Archive::<u8, u16>::open(&world.storage, TokenRange::ALL, options, []);
        let name = |number: u16| (number, u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_d6e8_feb8).to_string());
        let is_kept = |number: &u16| number % 700 < 3;
        (0..2000).for_each(|number| archive.set_named(&0, &name(number), Some(&number)));
        let _full = archive.snapshot().await;
        (0..2000).filter(|it| !is_kept(it) && *it < 900).for_each(|number| archive.set_named(&0, &name(number), None));
        let snapshot = archive.snapshot().await;

        for (is_backward, span) in [(false, 5), (true, 5), (false, 40), (true, 40)] {
            archive = Archive::open(&world.storage, TokenRange::ALL, options, [&snapshot.manifest]);
            for low in (0..850).map(|step| if is_backward { 850 - step } else { step }) {
                let (mut fetched, mut found) = (Vec::new(), None);
                loop {
                    let mut range = archive.range(&0, name(low)..=name(low + span));
                    if archive.read_range(&mut range, is_backward, 1, |_: (u16, String), it, _| found = Some(it)) {
                        break;
                    }
                    assert!(fetched.len() < 20, "the range from {low} waits for ever");
                    fetched.push(archive.fetch_missed(vec![range.miss(is_backward, 16)]).await);
                }
                let mut kept = (low..=low + span).filter(is_kept);
                assert_eq!(found, if is_backward { kept.next_back() } else { kept.next() });
            }
        }
    });
}
