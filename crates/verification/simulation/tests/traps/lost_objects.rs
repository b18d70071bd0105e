//! Objects that the bucket loses, cuts or damages while nobody reads them.

use std::rc::Rc;

use bytes::Bytes;
use weir_backup::{Backup, Heir, Keep, Place, Restore};
use weir_catalog::extents::{BLOCK_BYTES, Census, ExtentId, ListOffloaded, Span};
use weir_catalog::job::LatestCheckpoint;
use weir_catalog::plan::ReadPlan;
use weir_catalog::settings::Found;
use weir_engine::stored::needed_ends;
use weir_meta::Meta;
use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulation::{Shape, SimulatedBucket, Trial, copier_of};
use weir_simulator::{Machine, PlantedBug, Simulation, check_seeds};
use weir_store::Store;
use weir_store::blocks::stored_bytes;

use super::offload::{offloading, offloading_from_stores, until_all_has_moved};
use super::{MINUTE, SECOND, processes, running};

async fn objects(trial: &Trial) -> Vec<Span> {
    trial.cluster.query(ListOffloaded(ExtentId(0))).await.0
}

/// Takes the last block off `object`, changes its last byte, or hides it. Gives what it was.
fn spoil(trial: &Trial, object: Span, way: u64) -> Bytes {
    let name = weir_store::object_name(trial.cluster.tool().cluster, object.extent);
    let sound = trial.cluster.bucket.with_contents(|contents| contents[&name].clone());
    let (last, rest) = sound.split_last().unwrap();
    let spoiled = match way % 3 {
        0 => Some(sound.slice(..sound.len() - stored_bytes(1) as usize)),
        1 => Some([rest, &[!last]].concat().into()),
        _ => None,
    };
    trial.cluster.bucket.disguise(Some(object.extent), spoiled);
    sound
}

pub(super) async fn until_reported(simulation: &Simulation, trial: &Trial, objects: &[String]) {
    let reporting = async {
        while trial.cluster.query(Census).await.lost_objects != objects {
            simulation.sleep(SECOND).await;
        }
    };
    simulation.within(MINUTE * 20, "the status to be true", reporting).await;
}

#[test]
fn they_are_reported_and_a_backup_goes_on_and_says_what_it_lacks() {
    let story = async |simulation: Simulation| {
        let trial = offloading_from_stores(&simulation).await;
        until_all_has_moved(&simulation, &trial).await;
        let place = Place::bucket(&simulation.host(), Rc::new(SimulatedBucket::new(&simulation)));
        let back_up = async || copier_of(&trial.cluster, place.clone()).once().await.map(|it| it.summary.lost_objects);
        let object = objects(&trial).await.into_iter().find(|it| it.length > BLOCK_BYTES).unwrap();
        spoil(&trial, object, simulation.seed());
        let lost = [format!("{:016x}", object.extent.0)];
        assert!(!back_up().await.is_ok_and(|it| it.is_empty()), "the backup passes for whole");

        until_reported(&simulation, &trial, &lost).await;
        simulation.sleep(SECOND * 20).await;
        assert_eq!(back_up().await.unwrap(), lost);
        assert_eq!(Backup::check(&place).await.unwrap().summary().lost_objects, lost);

        trial.cluster.bucket.hide(None);
        until_reported(&simulation, &trial, &[]).await;
        assert!(back_up().await.unwrap().is_empty());
        trial.finish().await;
    };
    check_seeds(0..6, story);
    PlantedBug::new("backup-takes-cut-objects", "passes for whole").assert_caught(0..3, story);
}

#[test]
fn a_check_finds_an_older_moment_that_lacks_them() {
    check_seeds(0..3, async |simulation| {
        let trial = offloading_from_stores(&simulation).await;
        until_all_has_moved(&simulation, &trial).await;
        let place = Place::bucket(&simulation.host(), Rc::new(SimulatedBucket::new(&simulation)));
        let object = objects(&trial).await.into_iter().find(|it| it.length > BLOCK_BYTES).unwrap();
        spoil(&trial, object, simulation.seed());
        let keep = Keep { schedule: "1s:1h".parse().unwrap(), deletes: false };
        for _ in 0..2 {
            copier_of(&trial.cluster, place.clone()).keeping(Some(keep.clone())).once().await.unwrap();
        }
        let verdict = Backup::check(&place).await.err().expect("every moment passes for sound").to_string();
        assert!(verdict.starts_with("1 of the older moments"), "{verdict}");
    });
}

#[test]
fn they_are_reported_though_not_even_a_backup_reads_them() {
    let story = async |simulation: Simulation| {
        let trial = offloading_from_stores(&simulation).await;
        until_all_has_moved(&simulation, &trial).await;
        let object = objects(&trial).await.into_iter().find(|it| it.length > BLOCK_BYTES).unwrap();
        spoil(&trial, object, simulation.seed());
        until_reported(&simulation, &trial, &[format!("{:016x}", object.extent.0)]).await;
    };
    check_seeds(0..6, story);
    PlantedBug::new("bucket-is-not-scrubbed", "the status to be true").assert_caught(0..3, story);
}

#[test]
fn a_backup_that_had_copied_their_records_from_the_stores_has_them_to_put_back() {
    check_seeds(0..3, async |simulation| {
        let trial = offloading(&simulation).await;
        trial.cluster.bucket.set_away(true);
        simulation.sleep(SECOND * 20).await;
        until_all_has_moved(&simulation, &trial).await;
        let (vault, before) = (SimulatedBucket::new(&simulation), objects(&trial).await);
        let copier = copier_of(&trial.cluster, Place::bucket(&simulation.host(), Rc::new(vault.clone())));
        let pause = weir_meta::Meta::join(&simulation.host(), trial.cluster.tool()).await;
        pause.execute(weir_catalog::extents::PauseOffloads).await;
        trial.cluster.bucket.set_away(false);
        copier.once().await.unwrap();
        pause.leave().await;
        simulation.sleep(MINUTE * 3).await;

        let object = objects(&trial).await.into_iter().find(|it| !before.contains(it)).unwrap();
        let sound = spoil(&trial, object, simulation.seed());
        assert!(copier.once().await.unwrap().summary.lost_objects.is_empty());
        let piece = format!("piece-{:016x}-", object.extent.0);
        let kept = vault.with_contents(|it| it.iter().find(|(name, _)| name.contains(&piece)).unwrap().1.clone());
        assert!(kept == sound);
        trial.cluster.bucket.hide(None);
        trial.finish().await;
    });
}

#[test]
fn a_backup_that_is_the_first_to_miss_them_goes_on_and_is_restored_only_on_the_operators_word() {
    let story = async |simulation: Simulation| {
        let trial = offloading_from_stores(&simulation).await;
        until_all_has_moved(&simulation, &trial).await;
        let place = Place::bucket(&simulation.host(), Rc::new(SimulatedBucket::new(&simulation)));
        let object = objects(&trial).await.into_iter().find(|it| it.length > BLOCK_BYTES).unwrap();
        spoil(&trial, object, simulation.seed());
        let pass = copier_of(&trial.cluster, place.clone()).once().await.expect("nothing newer is backed up");
        assert_eq!(pass.summary.lost_objects, [format!("{:016x}", object.extent.0)]);

        let backup = Backup::open(&place).await.unwrap();
        let plan = &backup.catalog().plan;
        let is_restored = [false, true].map(|accepts_lost_objects| {
            let found = Found { machines: plan.wanted.machines.clone(), settings: plan.settings.clone().unwrap() };
            let heir = Heir { accepts_lost_objects, ..Heir::default() };
            Restore::new(&backup, found, &Default::default(), Default::default(), heir).is_ok()
        });
        assert_eq!(is_restored, [false, true]);
    };
    check_seeds(0..3, story);
    PlantedBug::new("backup-reports-no-loss", "nothing newer is backed up").assert_caught(0..3, story);
}

/// At cluster version 2 an object has no length on record, and every block that is left is sound.
#[test]
fn a_backup_notices_that_an_object_of_an_earlier_releases_state_is_cut() {
    let story = async |simulation: Simulation| {
        simulation.install(Versions { newest: ClusterVersion::SECOND, ..Versions::SOURCE });
        let trial = running(&simulation, Shape { has_bucket: true, ..Shape::usual(2) }).await;
        let (cluster, bucket) = (&trial.cluster, &trial.cluster.bucket);
        simulation.sleep(MINUTE).await;
        ["coordinator", "worker"].iter().flat_map(|role| processes(&trial, role)).for_each(|process| process.stop());
        simulation.sleep(SECOND * 5).await;
        assert_eq!(cluster.query(ReadPlan).await.version, ClusterVersion::SECOND);

        let (meta, objects) = (Meta::join(&simulation.host(), cluster.tool()).await, bucket.clone());
        let store = Store::new(simulation.host(), meta).with_bucket(move |_| Some(Rc::new(objects.clone())));
        let manifest = store.read(cluster.query(LatestCheckpoint).await.unwrap().0.manifest).await.unwrap();
        let objects = needed_ends(&manifest).unwrap().filter(|(extent, _)| extent.is_object());
        let (object, end) = objects.max_by_key(|(_, end)| *end).expect("the state has no object");
        let name = weir_store::object_name(cluster.tool().cluster, object);
        let kept = stored_bytes((end - 1) / BLOCK_BYTES) as usize;
        bucket.disguise(Some(object), Some(bucket.with_contents(|contents| contents[&name].slice(..kept))));

        let place = Place::bucket(&simulation.host(), Rc::new(SimulatedBucket::new(&simulation)));
        let back_up = async || copier_of(cluster, place.clone()).once().await;
        let failure = format!("{:#}", back_up().await.expect_err("the backup passes for whole"));
        assert!(failure.contains(&name), "{failure}");
        bucket.hide(None);
        back_up().await.unwrap();
        cluster.machines.iter().for_each(Machine::start);
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("backup-takes-cut-objects", "passes for whole").assert_caught(0..3, story);
}
