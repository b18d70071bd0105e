use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use weir_catalog::TokenRange;
use weir_runtime::Task;
use weir_simulator::{Simulation, check_seeds, simulate};
use weir_state::{Archive, ArchiveManifest, ArchiveOptions, ArchiveSnapshot, BulkWriter, Fetched, Holds, Key, Lookup};

use crate::model::{World, assert_caught, assert_reached, round_trip, shares, tokens_of};

#[test]
fn archives_agree_with_a_map() {
    let summary = check_seeds(0..150, story);
    assert_reached(&summary, &["archive-compacted", "archive-fetch-outlived-its-run"]);
}

#[test]
fn archives_of_several_ranges_agree_with_a_map() {
    let summary = check_seeds(0..60, async |simulation| story_with(simulation, 4).await);
    assert_reached(&summary, &["archive-compacted"]);
}

#[test]
fn a_stale_fetch_is_caught() {
    assert_caught("archive-put-skips-pins", "at slot", story);
}

#[test]
fn a_snapshot_that_holds_nothing_is_caught() {
    assert_caught("archive-snapshot-holds-nothing", "bytes were freed", story);
}

#[test]
fn a_value_that_expiry_uncovers_is_caught() {
    assert_caught("archive-expires-in-any-merge", "at slot", story);
}

#[test]
fn every_key_has_one_owner_from_120_to_119_to_1000_to_7() {
    simulate(1, async |simulation| {
        let mut job = Job::import(World::new(&simulation, 1 << 16), 120, 10_000, 2).await;
        for workers in [120, 119, 1000, 7, 2] {
            job.restore(workers);
            for _ in 0..8 {
                (0..2000).for_each(|_| job.put());
                job.start_checkpoint();
            }
            while !job.checkpoints.is_empty() {
                job.complete_checkpoint().await;
            }
        }
    });
}

async fn story(simulation: Simulation) {
    story_with(simulation, 0).await;
}

async fn story_with(simulation: Simulation, lent_cells: usize) {
    let world = World::new(&simulation, simulation.pick(&[1, 1 << 16]));
    let (keys, slots) = simulation.pick(&[(3, 8), (30, 150), (1500, 3)]);
    let mut job = Job::import(world, simulation.pick(&[1, 3]), keys, slots).await;
    job.lent_cells = lent_cells;
    job.restore(simulation.pick(&[1, 2]));
    for _ in 0..600 {
        match job.world.below(100) {
            0..40 => (0..simulation.pick(&[1, 5, 60])).for_each(|_| job.put()),
            40..55 => job.start_fetch(),
            55..67 => job.start_checkpoint(),
            67..71 => job.complete_checkpoint().await,
            71 if simulation.chance(0.5) => job.restore(simulation.pick(&[1, 1, 2, 3, 7])),
            72 => job.newest_slot += 1,
            73 => job.outage().await,
            _ => simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_millis(20))).await,
        }
        job.check_fetches();
        while job.checkpoints.len() > 3 {
            job.complete_checkpoint().await;
        }
        join_all(job.archives.iter().map(Archive::room)).await;
    }
    for (_, fetch) in job.fetching {
        drop(simulation.within(Duration::from_secs(60), "a fetch", fetch).await);
    }
}

/// Keys of several lengths that share tokens.
type Name = (u32, String);
type Model = BTreeMap<Name, BTreeMap<u64, Vec<u8>>>;
type Wanted = Vec<(Name, u64)>;

const STEP: u64 = 900;

struct Job {
    world: World,
    keys: u64,
    newest_slot: u64,
    retention: Option<u64>,
    archives: Vec<Archive<Name, Vec<u8>>>,
    /// The owner of each of some equal ranges. Each has one, and so many more go to any.
    cells: Vec<usize>,
    lent_cells: usize,
    model: Model,
    fetching: Vec<(Wanted, Task<Fetched>)>,
    fetched: VecDeque<(Wanted, Fetched)>,
    checkpoints: VecDeque<(Task<Vec<ArchiveSnapshot>>, Model)>,
    latest: (Vec<ArchiveManifest>, Model, Holds),
}

fn name(number: u64) -> Name {
    ((number / 2) as u32, "x".repeat((number % 2 * 11) as usize))
}

impl Job {
    /// A job whose first checkpoint was written in bulk, with most of the first `slots` slots of every key.
    async fn import(world: World, writers: usize, keys: u64, slots: u64) -> Job {
        let retention = world.simulation.chance(0.5).then_some(slots / 2 * STEP);
        let (cells, lent_cells) = ((0..writers).collect(), 0);
        let (archives, model, fetching, fetched, checkpoints, latest) = Default::default();
        let mut job = Job {
            world,
            keys,
            newest_slot: slots,
            retention,
            archives,
            cells,
            lent_cells,
            model,
            fetching,
            fetched,
            checkpoints,
            latest,
        };
        let mut names: Vec<Name> = (0..keys).map(name).collect();
        names.sort_by_key(|name| name.token(&job.world.tokenizer));
        let mut snapshots = Vec::new();
        for (index, range) in shares(writers).enumerate() {
            let mut writer = BulkWriter::new(&job.world.storage, range, job.options());
            for name in names.iter().filter(|name| job.world.owner(*name, writers) == index) {
                let present = (0..slots).filter(|_| job.world.simulation.chance(0.9));
                let history: BTreeMap<_, _> = present.map(|slot| (slot * STEP, vec![slot as u8])).collect();
                writer.add(name, history.clone()).await;
                job.model.insert(name.clone(), history);
            }
            snapshots.push(writer.finish().await);
        }
        let model = job.model.clone();
        job.publish(snapshots, model).await;
        job
    }

    fn options(&self) -> ArchiveOptions {
        let simulation = &self.world.simulation;
        ArchiveOptions {
            kind: weir_state::ArchiveKind::Slots,
            memory_bytes: simulation.pick(&[4000, 30_000, 1 << 20]),
            retention: self.retention,
            compaction_bytes_per_second: simulation.pick(&[100_000, 1 << 30]),
            part_bytes: simulation.pick(&[500, 6000, 40_000]),
        }
    }

    fn random_slot(&self) -> (Name, u64) {
        let slot = match self.world.below(1000) {
            0 => u64::MAX - self.world.below(2),
            1..20 => self.world.below(self.newest_slot * STEP),
            _ => self.world.below(self.newest_slot + 1) * STEP,
        };
        (name(self.world.below(self.keys + 1)), slot)
    }

    fn put(&mut self) {
        let (name, slot) = self.random_slot();
        let length = if self.world.simulation.chance(0.002) { 9000 } else { self.world.below(40) };
        let value = vec![self.world.below(256) as u8; length as usize];
        let owner = self.world.owner_of_cell(&name, &self.cells);
        let before = self.archives[owner].get(&name, slot);
        if before != Lookup::NotInMemory {
            check(before, &self.model, self.retention, &name, slot);
        }
        self.archives[owner].put(&name, slot, &value);
        self.model.entry(name).or_default().insert(slot, value);
    }

    fn start_fetch(&mut self) {
        let mut wanted: Wanted = (0..self.world.simulation.pick(&[1, 30])).map(|_| self.random_slot()).collect();
        let owner = self.world.owner_of_cell(&wanted[0].0, &self.cells);
        wanted.retain(|(name, _)| self.world.owner_of_cell(name, &self.cells) == owner);
        let fetch = self.archives[owner].fetch(wanted.iter().map(|(name, slot)| (name, *slot)));
        // Some are cancelled.
        if self.fetching.len() > 20 {
            self.fetching.remove(0).1.now_or_never();
        }
        self.fetching.push((wanted, self.world.simulation.host().spawn(fetch)));
    }

    /// Whatever has been fetched and not released must be known, and up to date.
    fn check_fetches(&mut self) {
        for (wanted, mut fetch) in std::mem::take(&mut self.fetching) {
            match (&mut fetch).now_or_never() {
                Some(fetched) => self.fetched.push_back((wanted, fetched)),
                None => self.fetching.push((wanted, fetch)),
            }
        }
        for (name, slot) in self.fetched.iter().flat_map(|(wanted, _)| wanted) {
            let owner = self.world.owner_of_cell(name, &self.cells);
            check(self.archives[owner].get(name, *slot), &self.model, self.retention, name, *slot);
        }
        self.fetched.drain(..self.fetched.len().saturating_sub(3));
    }

    async fn outage(&self) {
        self.world.files.fail_reads(true);
        self.world.simulation.sleep(Duration::from_millis(30)).await;
        self.world.files.fail_reads(false);
    }

    fn start_checkpoint(&mut self) {
        let snapshots = join_all(self.archives.iter_mut().map(Archive::snapshot).collect::<Vec<_>>());
        self.checkpoints.push_back((self.world.simulation.host().spawn(snapshots), self.model.clone()));
    }

    async fn complete_checkpoint(&mut self) {
        if let Some((snapshots, model)) = self.checkpoints.pop_front() {
            let snapshots = snapshots.await;
            self.publish(snapshots, model).await;
        }
    }

    /// Makes a checkpoint the latest, which frees the one before, and checks that it restores.
    async fn publish(&mut self, snapshots: Vec<ArchiveSnapshot>, model: Model) {
        let mut manifests = Vec::new();
        for (worker, snapshot) in snapshots.iter().enumerate() {
            let tokens = tokens_of(worker, &self.cells);
            manifests.extend(tokens.ranges().map(|range| round_trip(&snapshot.manifest.within(range, &tokens))));
        }
        let spans: Vec<_> = manifests.iter().flat_map(ArchiveManifest::spans).collect();
        self.latest = (manifests, model, self.world.files.reference(&spans).expect("a snapshot's bytes were freed"));
        drop(snapshots);

        let (manifests, model, _) = &self.latest;
        let mut archive = Archive::open(&self.world.storage, TokenRange::ALL, self.options(), manifests);
        // Later puts are looked for too, and must not be there.
        let all = model.iter().chain(&self.model).flat_map(|(name, slots)| slots.keys().map(move |slot| (name, *slot)));
        let mut wanted: BTreeSet<_> = all.collect();
        if wanted.len() > 500 && self.world.simulation.chance(0.9) {
            wanted.retain(|_| self.world.simulation.chance(0.05));
        }
        let fetch = archive.fetch(wanted.iter().copied());
        let _fetched = self.world.simulation.within(Duration::from_secs(600), "a restore's fetch", fetch).await;
        wanted.into_iter().for_each(|(name, slot)| check(archive.get(name, slot), model, self.retention, name, slot));
    }

    /// Crashes, with whatever is under way.
    fn restore(&mut self, workers: usize) {
        (self.archives, self.fetching, self.fetched, self.checkpoints) = Default::default();
        let before = self.world.files.traffic();
        self.cells = (0..workers).collect();
        for _ in 0..self.lent_cells {
            let place = self.world.below(self.cells.len() as u64 + 1) as usize;
            self.cells.insert(place, self.world.below(workers as u64) as usize);
        }
        let open =
            |worker| Archive::open(&self.world.storage, tokens_of(worker, &self.cells), self.options(), &self.latest.0);
        self.archives = (0..workers).map(open).collect();
        assert_eq!(self.world.files.traffic(), before);
        self.model = self.latest.1.clone();
    }
}

fn check(answer: Lookup<Vec<u8>>, model: &Model, retention: Option<u64>, name: &Name, slot: u64) {
    let slots = model.get(name);
    let highest = slots.and_then(|slots| slots.keys().next_back()).map_or(0, |highest| *highest);
    let may_have_expired = retention.is_some_and(|retention| highest.saturating_sub(slot) > retention);
    if !(may_have_expired && answer == Lookup::Absent) {
        let expected = slots.and_then(|slots| slots.get(&slot)).cloned().map_or(Lookup::Absent, Lookup::Found);
        assert_eq!(answer, expected, "at slot {slot} of {name:?}");
    }
}

#[test]
#[should_panic(expected = "does not come back")]
fn a_bulk_writer_takes_no_value_that_could_not_be_read() {
    #[derive(PartialEq, serde::Serialize, serde::Deserialize, weir::Data)]
    #[weir(opaque)]
    enum WriteOnly {
        Readable,
        #[serde(skip_deserializing)]
        Unreadable,
    }
    simulate(0, async |simulation| {
        let world = World::new(&simulation, 1 << 20);
        let mut writer = BulkWriter::new(&world.storage, TokenRange::ALL, ArchiveOptions::default());
        writer.add(&7u64, [(0, WriteOnly::Readable), (1, WriteOnly::Unreadable)]).await;
    });
}
