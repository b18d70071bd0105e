//! The ledger's files in a bucket, and the ledger nodes' caches of them.

use std::rc::Rc;

use weir_backup::{Backup, Place};
use weir_catalog::extents::{Census, DeadObjects, DueReadbacks, ExtentId, ListLedgerObjects, PauseOffloads};
use weir_catalog::ledger::CountRuns;
use weir_catalog::settings::LedgerFiles;
use weir_engine::Connections;
use weir_engine::connections::S3;
use weir_ledger::{Reader, Scan, Store, Value};
use weir_meta::Meta;
use weir_simulation::{Administrator, Shape, SimulatedBucket, Trial, copier_of};
use weir_simulator::{DiskFaults, Machine, PlantedBug, Process, Simulation, check_seeds};
use weir_store::blocks::stored_bytes;

use super::bucket_incarnations::sweeps;
use super::lost_objects::until_reported;
use super::{MINUTE, SECOND, processes, running, strike};

const LACKING: &str = "the ledger needs an object";

fn shape(ledger_files: LedgerFiles) -> Shape {
    let mut shape = Shape { has_bucket: true, curiosity: 0.5, ledger_upkeep_period: SECOND, ..Shape::usual(2) };
    (shape.job.interval, shape.job.partitions, shape.job.ledger_files) = (SECOND, 2, ledger_files);
    shape.ledger_retention.epochs = Some(4);
    shape
}

async fn objects(trial: &Trial) -> Vec<ExtentId> {
    trial.cluster.query(ListLedgerObjects(ExtentId(0))).await.0.iter().map(|object| object.extent).collect()
}

/// A cluster whose ledger has had a few merges.
async fn merging(simulation: &Simulation, shape: Shape) -> Trial {
    let trial = running(simulation, shape).await;
    simulation.sleep(SECOND * 30).await;
    assert!(!objects(&trial).await.is_empty(), "the ledger has no object");
    trial
}

fn cached_bytes(node: &Process) -> u64 {
    node.disk().files().iter().map(|(_, bytes)| bytes).sum()
}

async fn bills(reader: &Reader) -> Vec<Vec<Value>> {
    reader.snapshot().await.rows(&Scan::of("bills")).await.unwrap()
}

fn new_bucket() -> Connections {
    let s3 = S3 { bucket: "new".into(), prefix: "".into(), endpoint: None, region: None, credentials_file: None };
    Connections { s3: Some(s3), ..Default::default() }
}

/// Leaves the tables as they are.
async fn rest(simulation: &Simulation, trial: &Trial) {
    trial.input.stop();
    simulation.sleep(MINUTE).await;
}

#[test]
fn a_node_that_the_buckets_name_leads_to_another_server_merges_to_the_stores() {
    let story = async |simulation: Simulation| {
        let trial = merging(&simulation, shape(LedgerFiles::Merged)).await;
        let (buckets, machine) = (&trial.cluster.buckets, &trial.cluster.machines[4]);
        // The node has none of the ledger's objects there, so the tables must be on the stores for it to merge them.
        let administrator = Administrator::new(&simulation, &trial.cluster);
        administrator.set(|settings| settings.ledger_files = LedgerFiles::Stores).await.unwrap();
        simulation.sleep(MINUTE).await;
        buckets.other.with_contents(|other| *other = trial.cluster.bucket.with_contents(|it| it.clone()));
        let copied = buckets.other.ids().len();
        buckets.mislead(Some(machine));
        processes(&trial, "ledger").iter().for_each(Process::stop);
        administrator.set(|settings| settings.ledger_files = LedgerFiles::Merged).await.unwrap();
        machine.process("ledger").start();
        simulation.until(MINUTE * 2, "a merge to go astray", || buckets.other.ids().len() > copied).await;
        trial.cluster.machines[3].process("ledger").start();
        simulation.sleep(MINUTE).await;

        buckets.mislead(None);
        machine.process("ledger").stop();
        processes(&trial, "ledger").iter().for_each(Process::start);
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("merger-checks-itself", LACKING).assert_caught(0..3, story);
    PlantedBug::new("merge-is-not-read-back", LACKING).assert_caught(0..3, story);
}

#[test]
fn the_settings_lead_only_to_a_bucket_that_has_all_of_the_ledger() {
    let story = async |simulation: Simulation| {
        // Only merges use the bucket here, since the simulated job does not follow the settings to another.
        let trial = merging(&simulation, shape(LedgerFiles::Merged)).await;
        let (old, new) = (&trial.cluster.bucket, &trial.cluster.buckets.other);
        let administrator = Administrator::new(&simulation, &trial.cluster);
        let switch = async || administrator.connect(new_bucket()).await;

        // This merge has written what the copy will lack, and is installed only after the switch.
        let nodes = processes(&trial, "ledger");
        let late = loop {
            let late = strike(&simulation, "ledger-before-install-merge", Process::pause).await;
            if trial.cluster.query(DueReadbacks(Default::default())).await.len() == 1 {
                break late;
            }
            late.resume();
        };
        let others = Vec::from_iter(nodes.iter().filter(|node| node.machine().name() != late.machine().name()));
        others.iter().for_each(|node| node.stop());
        processes(&trial, "worker").iter().for_each(Process::stop);
        simulation.sleep(SECOND).await;
        if let Err(refusal) = switch().await {
            assert!(format!("{refusal:#}").contains("is missing, and the ledger needs it"), "{refusal:#}");
            let needed = objects(&trial).await;
            let mut copy = old.with_contents(|contents| contents.clone());
            copy.retain(|name, _| weir_store::id_in_name(name).is_some_and(|id| needed.contains(&id)));
            new.with_contents(|contents| *contents = copy);
            switch().await.unwrap();
        }
        simulation.sleep(SECOND).await;
        late.resume();
        simulation.sleep(SECOND * 10).await;
        trial.cluster.machines.iter().for_each(Machine::start);
        trial.finish().await;
    };
    check_seeds(0..4, story);
    PlantedBug::new("ledger-objects-are-not-listed", LACKING).assert_caught(0..4, story);
    PlantedBug::new("merge-ignores-settings", LACKING).assert_caught(0..4, story);
}

#[test]
fn while_another_bucket_is_checked_commits_go_on_and_the_ledger_gets_no_object() {
    check_seeds(0..3, async |simulation| {
        let trial = merging(&simulation, shape(LedgerFiles::All)).await;
        let checker = Meta::join(&simulation.host(), trial.cluster.tool()).await;
        checker.execute(PauseOffloads).await;
        let before = objects(&trial).await;
        simulation.sleep(SECOND * 20).await;
        trial.expect_to_catch_up().await;
        assert!(objects(&trial).await.iter().all(|object| before.contains(object)));
        checker.leave().await;
        trial.finish().await;
    });
}

#[test]
fn commits_and_merges_go_on_through_an_outage_and_its_files_move_afterwards() {
    check_seeds(0..4, async |simulation| {
        // Each node has one client, which would wait for the bucket if it read more than `epochs`. So no cache is warm.
        let trial = merging(&simulation, Shape { curiosity: 0.0, ..shape(LedgerFiles::All) }).await;
        trial.cluster.bucket.set_away(true);
        simulation.sleep(MINUTE * 3).await;
        trial.expect_to_catch_up().await;
        let runs = trial.cluster.query(CountRuns).await["bills"];
        assert!(runs < 60, "`bills` has {runs} runs");

        trial.cluster.bucket.set_away(false);
        let before = objects(&trial).await;
        simulation.sleep(MINUTE).await;
        assert!(objects(&trial).await.iter().any(|object| !before.contains(object)), "the bucket is not used again");
        trial.finish().await;
    });
}

#[test]
fn a_warm_cache_needs_no_bucket_and_a_damaged_one_gives_no_wrong_row() {
    let story = async |simulation: Simulation| {
        let trial = merging(&simulation, shape(LedgerFiles::All)).await;
        rest(&simulation, &trial).await;
        let (cluster, bucket) = (trial.cluster.clone(), &trial.cluster.bucket);
        let expected = bills(&cluster.reader(&Meta::join(&simulation.host(), cluster.tool()).await)).await;

        let answers = Rc::new(std::cell::Cell::new(0));
        let (counter, objects) = (answers.clone(), bucket.clone());
        let node = trial.cluster.machines[0].run("reader", async move |host| {
            let (meta, objects) = (Meta::join(&host, cluster.tool()).await, objects.clone());
            let store = Store::new(host.clone(), meta.clone()).with_bucket(move |_| Some(Rc::new(objects.clone())));
            let reader = Reader::new(host.clone(), meta, store.with_cache(1 << 30));
            loop {
                host.sleep(SECOND).await;
                let rows = reader.snapshot().await.rows(&Scan::of("bills")).await;
                assert!(rows.is_ok_and(|rows| rows == expected), "the cache has given other rows");
                counter.update(|count| count + 1);
            }
        });
        let answer = async |what| {
            let goal = answers.get() + 3;
            simulation.until(MINUTE, what, || answers.get() >= goal).await;
        };
        answer("answers from the bucket").await;
        bucket.set_away(true);
        answer("answers from the cache").await;
        node.crash();
        answer("answers from the cache of the process before").await;

        bucket.set_away(false);
        for (name, _) in node.disk().files() {
            node.disk().damage(&name, |bytes| bytes.iter_mut().step_by(7).for_each(|byte| *byte ^= 1));
        }
        answer("answers despite the damage").await;
        trial.finish().await;
    };
    check_seeds(0..4, story);
    PlantedBug::new("cache-skips-checksum", "the cache has given other rows").assert_caught(0..3, story);
}

#[test]
fn a_cache_gives_up_its_room_as_the_disk_fills() {
    let story = async |simulation: Simulation| {
        let shape = shape(LedgerFiles::All);
        let quarter = shape.ledger_disk_bytes / 4;
        let trial = merging(&simulation, shape).await;
        let nodes = processes(&trial, "ledger");
        assert!(nodes.iter().all(|node| cached_bytes(node) > 0));
        for node in &nodes {
            node.disk().set_faults(DiskFaults { capacity: Some(quarter), ..DiskFaults::default() });
        }
        simulation.sleep(SECOND * 5).await;
        assert!(nodes.iter().all(|node| cached_bytes(node) == 0), "the cache is in the stores' way");
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("cache-keeps-its-room", "in the stores' way").assert_caught(0..3, story);
}

#[test]
fn an_object_that_the_bucket_loses_is_reported_though_no_query_reads_it() {
    let story = async |simulation: Simulation| {
        let trial = merging(&simulation, shape(LedgerFiles::Merged).offloading_log()).await;
        rest(&simulation, &trial).await;
        processes(&trial, "ledger").iter().for_each(Process::stop);
        let lost = objects(&trial).await[0];
        let name = weir_store::object_name(trial.cluster.tool().cluster, lost);
        trial.cluster.bucket.hide(Some(lost));
        let reporting = async {
            while trial.cluster.query(Census).await.lost_objects != [name.rsplit('/').next().unwrap()] {
                simulation.sleep(SECOND).await;
            }
        };
        simulation.within(MINUTE * 20, "the loss to be reported", reporting).await;
        trial.cluster.bucket.hide(None);
        processes(&trial, "ledger").iter().for_each(Process::start);
        trial.finish().await;
    };
    check_seeds(0..3, story);
}

/// Every block that is left is sound, so only the length shows it. In some seeds none is left.
#[test]
fn an_object_that_is_cut_at_the_end_of_a_block_is_noticed_by_a_backup_a_change_of_bucket_and_the_scrub() {
    let story = async |simulation: Simulation| {
        let mut shape = shape(LedgerFiles::All).offloading_log();
        shape.ledger_retention.epochs = None;
        let trial = merging(&simulation, shape).await;
        rest(&simulation, &trial).await;
        ["ledger", "worker"].iter().flat_map(|role| processes(&trial, role)).for_each(|process| process.stop());
        let (cluster, bucket) = (&trial.cluster, &trial.cluster.bucket);
        let name = |object| weir_store::object_name(cluster.tool().cluster, object);
        let mut copy = bucket.with_contents(|contents| contents.clone());
        let object = objects(&trial).await.into_iter().max_by_key(|object| copy[&name(*object)].len()).unwrap();
        let cut = copy.get_mut(&name(object)).unwrap();
        cut.truncate(cut.len() - stored_bytes(1) as usize);
        bucket.disguise(Some(object), Some(cut.clone()));

        let place = Place::bucket(&simulation.host(), Rc::new(SimulatedBucket::new(&simulation)));
        let back_up = async || copier_of(cluster, place.clone()).once().await;
        let failure = format!("{:#}", back_up().await.expect_err("the backup passes for whole"));
        assert!(failure.contains(&name(object)), "{failure}");
        until_reported(&simulation, &trial, &[format!("{:016x}", object.0)]).await;
        assert!(back_up().await.is_err(), "the backup does without the ledger's object");

        cluster.buckets.other.with_contents(|other| {
            *other = bucket.with_contents(|contents| contents.clone());
            other.insert(name(object), copy[&name(object)].clone());
        });
        let refusal = Administrator::new(&simulation, cluster).connect(new_bucket()).await.unwrap_err();
        assert!(format!("{refusal:#}").contains("has the wrong size, and the ledger needs it"), "{refusal:#}");

        bucket.hide(None);
        until_reported(&simulation, &trial, &[]).await;
        back_up().await.unwrap();
        Backup::check(&place).await.unwrap();
        cluster.machines.iter().for_each(Machine::start);
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("backup-takes-cut-objects", "passes for whole").assert_caught(0..3, story);
}

/// The sweeps of a cluster cannot know of an image of its disks, and one that is started cannot know of the original.
#[test]
fn the_ledger_of_an_image_of_all_disks_outlasts_the_sweeps_of_the_original() {
    let story = async |simulation: Simulation| {
        let trial = merging(&simulation, shape(LedgerFiles::All)).await;
        let of_image = objects(&trial).await;
        simulation.sleep(MINUTE).await;
        assert!(!trial.cluster.query(DeadObjects(of_image.clone())).await.is_empty(), "none has died");
        assert!(sweeps(&simulation, &trial.cluster, false).await);
        let present = trial.cluster.bucket.ids();
        assert!(of_image.iter().all(|object| present.contains(object)), "the image's ledger is gone");
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("ledger-objects-get-no-grace", "the image's ledger is gone").assert_caught(0..3, story);
}
