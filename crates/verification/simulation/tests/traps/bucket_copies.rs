//! A copy of a cluster that uses the same bucket.
//!
//! Two runs of one seed are the same until their stories differ. So the first plays a clone of the running machines,
//! and the second is given what that has uploaded.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::extents::{DeadObjects, LastObject};
use weir_catalog::job::JobState;
use weir_meta::Meta;
use weir_simulation::{Shape, Trial};
use weir_simulator::{Machine, Simulation, simulate};
use weir_store::Store;

const SECOND: Duration = Duration::from_secs(1);

type Contents = BTreeMap<String, Bytes>;

#[test]
fn a_cluster_that_is_ahead_of_its_copy_goes_on_and_harms_nothing() {
    for seed in 0..4 {
        let theirs = uploads_of_copy(seed, SECOND);
        simulate(seed, async move |simulation| {
            let trial = until_copied(&simulation).await;
            let bucket = &trial.cluster.bucket;
            bucket.set_away(true);
            let needed = meet(&trial, &theirs).await;
            // It gets ahead by naming objects that it never uploads, so the copy's have counts that are dead here.
            let store = Store::new(simulation.host(), Meta::join(&simulation.host(), trial.cluster.tool()).await);
            for _ in 0..theirs.len() * 2 {
                store.allocate_object().await;
            }
            bucket.set_away(false);
            simulation.sleep(SECOND * 30).await;
            trial.cluster.machines.iter().for_each(Machine::cut_power);
            trial.cluster.machines.iter().for_each(Machine::start);
            simulation.sleep(SECOND * 30).await;
            trial.expect_progress().await;
            let problem = trial.cluster.report().await.unwrap().bucket_problem.unwrap();
            assert!(problem.contains("a copy of this cluster has written"), "{problem}");
            assert_unharmed(&trial, &needed);

            bucket.with_contents(|contents| contents.retain(|name, _| !theirs.contains_key(name)));
            // This waits for dead objects to be deleted.
            trial.finish().await;
        });
    }
}

#[test]
fn a_cluster_that_is_behind_its_copy_stops_and_harms_nothing() {
    for seed in 0..4 {
        let theirs = uploads_of_copy(seed, SECOND * 60);
        simulate(seed, async move |simulation| {
            let trial = until_copied(&simulation).await;
            let bucket = &trial.cluster.bucket;
            let needed = meet(&trial, &theirs).await;
            simulation.sleep(SECOND * 15).await;
            let latest = trial.cluster.query(JobState).await.latest;
            simulation.sleep(SECOND * 60).await;
            assert_eq!(trial.cluster.query(JobState).await.latest, latest);
            let problem = trial.cluster.report().await.unwrap().problem.unwrap();
            assert!(problem.contains("a copy of this cluster uses the folder"), "{problem}");
            assert_unharmed(&trial, &needed);

            bucket.with_contents(|contents| contents.retain(|name, _| !theirs.contains_key(name)));
            trial.expect_progress().await;
            trial.finish().await;
        });
    }
}

// Expected to fail: a limit in docs/guarantees.md. A copy of the folders never sweeps, but a clone that has the
// processes' memory too takes itself for a cluster that runs alone, and must delete what is dead.
#[test]
#[should_panic(expected = "an object that the bucket lacks")]
fn a_cluster_that_stood_still_goes_on_after_its_copy_has_swept() {
    let copy = simulate(0, async |simulation| {
        let trial = until_copied(&simulation).await;
        simulation.sleep(SECOND * 30).await;
        contents_of(&trial)
    });
    simulate(0, async move |simulation| {
        let trial = until_copied(&simulation).await;
        trial.cluster.machines.iter().for_each(Machine::cut_power);
        trial.cluster.bucket.with_contents(|contents| *contents = copy.value);
        trial.cluster.machines.iter().for_each(Machine::start);
        trial.expect_progress().await;
    });
}

/// An image of the disks takes itself for a cluster that runs alone, and sweeps. Like every image, it begins with a start.
#[test]
fn a_cluster_that_stood_still_goes_on_after_an_image_of_its_disks_has_swept() {
    let copy = simulate(0, async |simulation| {
        let trial = until_copied(&simulation).await;
        let needed = Vec::from_iter(trial.cluster.query(JobState).await.references());
        trial.cluster.machines.iter().for_each(Machine::cut_power);
        let shared = contents_of(&trial);
        trial.cluster.machines.iter().for_each(Machine::start);
        trial.expect_progress().await;
        simulation.sleep(SECOND * 30).await;
        let replaced = trial.cluster.query(DeadObjects(needed)).await;
        assert!(!replaced.is_empty(), "the copy still needs all that the original does");
        // The operator stops it for good, and deletes what it has written.
        let mut left = contents_of(&trial);
        left.retain(|name, _| shared.contains_key(name));
        left
    });
    simulate(0, async move |simulation| {
        let trial = until_copied(&simulation).await;
        // The same question keeps this run in step with the copy's.
        trial.cluster.query(JobState).await;
        trial.cluster.machines.iter().for_each(Machine::cut_power);
        trial.cluster.bucket.with_contents(|contents| *contents = copy.value);
        trial.cluster.machines.iter().for_each(Machine::start);
        trial.expect_progress().await;
    });
}

/// What the copy names and uploads in its first `time`.
fn uploads_of_copy(seed: u64, time: Duration) -> Contents {
    let story = async move |simulation: Simulation| {
        let trial = until_copied(&simulation).await;
        trial.cluster.bucket.set_refuses_deletes(true);
        // From here on it draws other numbers. Until the reply, it may still name an object as the original does.
        simulation.host().random();
        let last_shared = format!("{:016x}", trial.cluster.query(LastObject).await.0);
        simulation.sleep(time).await;
        let mut uploads = contents_of(&trial);
        uploads.retain(|name, _| name.rsplit(['/', '-']).next() > Some(&last_shared));
        assert!(!uploads.is_empty());
        uploads
    };
    simulate(seed, story).value
}

async fn until_copied(simulation: &Simulation) -> Trial {
    let trial = Trial::start(simulation, Shape { has_bucket: true, ..Shape::restless() }).await;
    trial.expect_progress().await;
    simulation.sleep(SECOND * 10).await;
    trial
}

/// Uploads what the copy does, and gives all that the copy may need.
async fn meet(trial: &Trial, theirs: &Contents) -> Contents {
    let mut needed = contents_of(trial);
    trial.cluster.bucket.with_contents(|contents| contents.extend(theirs.clone()));
    let shared = Vec::from_iter(trial.cluster.query(JobState).await.references().map(|it| format!("{:016x}", it.0)));
    needed.retain(|name, _| shared.iter().any(|id| name.ends_with(id)));
    needed.extend(theirs.clone());
    needed
}

fn contents_of(trial: &Trial) -> Contents {
    trial.cluster.bucket.with_contents(|contents| contents.clone())
}

fn assert_unharmed(trial: &Trial, needed: &Contents) {
    let present = contents_of(trial);
    assert_eq!(needed.iter().find(|(name, bytes)| present.get(*name) != Some(bytes)).map(|it| it.0), None);
}
