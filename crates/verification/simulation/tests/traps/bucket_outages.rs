//! A bucket that is slow or away, beside a job that has nothing to read from it.

use std::time::Duration;

use bytes::Bytes;
use weir_catalog::extents::{ExtentId, LastObject};
use weir_catalog::job::{JobState, LatestCheckpoint};
use weir_catalog::settings::LedgerFiles;
use weir_simulation::{Shape, Trial};
use weir_simulator::{Simulation, check_seeds};

use super::{MINUTE, SECOND, conclude, processes, running};

pub(super) async fn start(simulation: &Simulation, least_object_bytes: u64) -> Trial {
    let mut shape = Shape { has_bucket: true, ..Shape::usual(3) };
    (shape.job.interval, shape.job.ledger_files) = (SECOND, LedgerFiles::Merged);
    let trial = Trial::start(simulation, shape).await;
    trial.cluster.bucket.set_least_bytes(least_object_bytes);
    trial.expect_progress().await;
    simulation.sleep(simulation.duration(SECOND * 5..SECOND * 6)).await;
    trial
}

/// The longest time without a new checkpoint, during the next `time`.
pub(super) async fn longest_gap(simulation: &Simulation, trial: &Trial, time: Duration) -> Duration {
    let (mut since, mut latest) = (simulation.elapsed(), trial.cluster.query(LatestCheckpoint).await);
    let (end, mut longest) = (since + time, Duration::ZERO);
    while simulation.elapsed() < end {
        simulation.sleep(SECOND / 50).await;
        longest = longest.max(simulation.elapsed() - since);
        if std::mem::replace(&mut latest, trial.cluster.query(LatestCheckpoint).await) != latest {
            since = simulation.elapsed();
        }
    }
    longest
}

async fn newest_needed(trial: &Trial) -> ExtentId {
    trial.cluster.query(JobState).await.references().max().unwrap()
}

#[test]
fn checkpoints_keep_their_pace_whenever_the_bucket_turns_slow_silent_or_away() {
    check_seeds(0..24, async |simulation| {
        let trial = start(&simulation, 0).await;
        let (bucket, known) = (&trial.cluster.bucket, trial.cluster.bucket.ids());
        let generation = trial.cluster.report().await.unwrap().generation;
        // Some objects of the epoch are uploaded by then, and have yet to be read.
        while (bucket.ids().iter().filter(|it| !known.contains(it)).count() as u64) < simulation.seed() % 4 {
            simulation.sleep(SECOND / 1000).await;
        }
        match simulation.seed() % 3 {
            0 => bucket.set_away(true),
            1 => bucket.set_delay(SECOND),
            _ => bucket.set_delay(MINUTE * 60),
        }
        let gap = longest_gap(&simulation, &trial, MINUTE).await;
        assert!(gap < SECOND * 17 / 10, "no checkpoint for {gap:?}");

        let last = trial.cluster.query(LastObject).await;
        bucket.set_away(false);
        bucket.set_delay(Duration::ZERO);
        simulation.sleep(MINUTE * 2).await;
        assert!(newest_needed(&trial).await > last, "the bucket is not used again");
        let report = trial.cluster.report().await.unwrap();
        assert_eq!((report.generation, report.bucket_problem), (generation, None));
        trial.finish().await;
    });
}

#[test]
fn a_job_whose_writes_are_small_puts_one_object_an_epoch_and_recovers_during_an_outage() {
    check_seeds(0..8, async |simulation| {
        let trial = start(&simulation, 125_000).await;
        let (bucket, epoch) =
            (&trial.cluster.bucket, async || trial.cluster.query(JobState).await.latest.unwrap().epoch.0);
        bucket.set_refuses_deletes(true);
        let (objects, first) = (bucket.ids().len() as u64, epoch().await);
        simulation.sleep(SECOND * 20).await;
        assert!((bucket.ids().len() as u64).saturating_sub(objects).abs_diff(epoch().await - first) <= 8);
        assert_eq!(trial.cluster.query(JobState).await.references().filter(|it| it.is_object()).count(), 1);

        bucket.set_refuses_deletes(false);
        bucket.set_delay(simulation.pick(&[Duration::ZERO, MINUTE]));
        bucket.set_away(true);
        simulation.sleep(SECOND * 10).await;
        processes(&trial, simulation.pick(&["worker", "coordinator"])).iter().for_each(|process| process.crash());
        let gap = longest_gap(&simulation, &trial, SECOND * 30).await;
        assert!(gap < SECOND * 10, "no checkpoint for {gap:?}");
        assert!(trial.cluster.report().await.unwrap().bucket_problem.is_some());
        bucket.set_delay(Duration::ZERO);
        bucket.set_away(false);
        conclude(trial).await;
    });
}

/// Each object that the catalog named meanwhile would hide one such sign.
#[test]
fn the_end_of_an_outage_shows_a_bucket_that_has_become_newer_and_that_stops_commits() {
    check_seeds(0..8, async |simulation| {
        let trial = start(&simulation, simulation.pick(&[0, 125_000])).await;
        let bucket = &trial.cluster.bucket;
        bucket.set_away(true);
        simulation.sleep(SECOND * 10).await;
        let last = trial.cluster.query(LastObject).await;
        let theirs = weir_store::object_name(trial.cluster.tool().cluster, ExtentId(last.0 + 1));
        bucket.with_contents(|contents| contents.insert(theirs.clone(), Bytes::new()));
        if simulation.chance(0.5) {
            processes(&trial, "worker").iter().for_each(|process| process.crash());
        }
        simulation.sleep(SECOND * 30).await;

        bucket.set_away(false);
        simulation.sleep(SECOND * 15).await;
        let latest = trial.cluster.query(LatestCheckpoint).await;
        simulation.sleep(MINUTE).await;
        assert_eq!(trial.cluster.query(LatestCheckpoint).await, latest, "commits go on");
        assert_eq!(trial.cluster.query(LastObject).await, last);
        let problem = trial.cluster.report().await.unwrap().problem.unwrap();
        assert!(problem.contains("is newer than the catalog"), "{problem}");

        bucket.with_contents(|contents| contents.remove(&theirs));
        conclude(trial).await;
    });
}

/// The trial's watcher fails if the latest checkpoint ever needs an object that the bucket lacks.
#[test]
fn what_another_machine_cannot_find_in_the_bucket_goes_to_the_stores_and_is_reported() {
    check_seeds(0..4, async |simulation| {
        let trial = start(&simulation, 0).await;
        trial.cluster.bucket.set_loses_state(true);
        let gap = longest_gap(&simulation, &trial, SECOND * 40).await;
        assert!(gap < SECOND * 17 / 10, "no checkpoint for {gap:?}");
        let problem = trial.cluster.report().await.unwrap().bucket_problem.unwrap();
        assert!(problem.contains("lead to the same server"), "{problem}");
        trial.cluster.bucket.set_loses_state(false);
        conclude(trial).await;
    });
}

#[test]
fn archives_stay_out_of_the_bucket_once_the_ledger_goes_there() {
    for (ledger_files, is_in_bucket) in [(LedgerFiles::Stores, true), (LedgerFiles::Merged, false)] {
        check_seeds(0..2, async move |simulation| {
            let mut shape = Shape { has_bucket: true, ..Shape::restless() };
            (shape.job.memory_budget, shape.job.ledger_files) = (1 << 20, ledger_files);
            let _trial = running(&simulation, shape).await;
            simulation.sleep(SECOND * 30).await;
            assert_eq!(simulation.times_reached("archive-writes-an-object") > 0, is_in_bucket);
        });
    }
}
