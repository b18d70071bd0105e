//! Snapshots in a bucket.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::backups::ReadClosure;
use weir_catalog::extents::{DeletableObjects, ExtentId, LastObject, Span};
use weir_catalog::job::JobState;
use weir_meta::Meta;
use weir_simulation::{Administrator, Shape, Trial, story_with_bucket};
use weir_simulator::{Machine, PlantedBug, Simulation, check_seeds};
use weir_state::Bucket;
use weir_store::Store;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn seeds_with_a_bucket_pass() {
    let summary = check_seeds(0..250, story_with_bucket);
    for case in ["bucket-serves-abandoned-request", "bucket-gave-damaged-bytes", "bucket-request-is-repeated"] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn bugs_planted_in_the_use_of_a_bucket_are_caught() {
    for (bug, symptom) in [
        ("sweep-ignores-holds", "an object that the bucket lacks"),
        ("checkpoint-references-no-state", "cannot read the checkpoint"),
    ] {
        PlantedBug::new(bug, symptom).assert_caught(0..250, story_with_bucket);
    }
}

/// Crashes a worker five times while the bucket is faulty, and after each demands `progress`.
async fn restore_from_a_faulty_bucket(simulation: Simulation, trial: Trial, progress: impl AsyncFn(&Trial)) {
    for _ in 0..5 {
        simulation.sleep(SECOND * 3).await;
        trial.cluster.bucket.set_mishaps(0.2);
        trial.cluster.machines[0].process("worker0").crash();
        simulation.sleep(SECOND * 20).await;
        trial.cluster.bucket.set_mishaps(0.0);
        progress(&trial).await;
    }
    trial.finish().await;
}

/// The seeds restore from a faulty bucket too seldom to be sure of catching this.
#[test]
fn bytes_that_the_bucket_damages_never_reach_the_state() {
    let story = async |simulation: Simulation| {
        let trial = running(&simulation, true).await;
        // With 4 KiB of memory, most records wait for a read from the bucket.
        restore_from_a_faulty_bucket(simulation, trial, Trial::expect_commits_until_progress).await;
    };
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, true).await;
        restore_from_a_faulty_bucket(simulation, trial, Trial::expect_progress).await;
    });
    PlantedBug::new("bucket-skips-checksum", "wrote wrong rows").assert_caught(0..250, story);
}

#[test]
fn a_job_whose_tables_fit_in_memory_catches_up_within_a_minute_of_a_faulty_bucket() {
    check_seeds(0..8, async |simulation| {
        let mut shape = Shape { has_bucket: true, ..Shape::restless() };
        shape.job.memory_budget = 256 << 10;
        let trial = Trial::start(&simulation, shape).await;
        trial.expect_progress().await;
        restore_from_a_faulty_bucket(simulation, trial, Trial::expect_to_catch_up).await;
    });
}

/// As when the other machines are in quarantine. It must not take a round trip for each few records.
#[test]
fn so_does_a_single_worker_with_room_for_a_few_keys() {
    check_seeds(0..4, async |simulation| {
        let mut shape = Shape { has_bucket: true, ..Shape::restless() };
        (shape.job.workers, shape.job.memory_budget) = (1, 16 << 10);
        simulation.plant("tables-have-little-room");
        let trial = Trial::start(&simulation, shape).await;
        trial.expect_progress().await;
        restore_from_a_faulty_bucket(simulation, trial, Trial::expect_to_catch_up).await;
    });
}

#[test]
fn an_outage_is_reported_and_waited_out_with_no_recovery() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, true).await;
        simulation.sleep(SECOND * 10).await;
        let generation = trial.cluster.report().await.unwrap().generation;
        trial.cluster.bucket.set_away(true);
        simulation.sleep(SECOND * 120).await;
        let problem = trial.cluster.report().await.unwrap().bucket_problem.unwrap();
        assert!(problem.contains("the simulated bucket: SlowDown"), "{problem}");

        trial.cluster.bucket.set_away(false);
        simulation.sleep(SECOND * 10).await;
        trial.expect_progress().await;
        let report = trial.cluster.report().await.unwrap();
        assert_eq!((report.generation, report.bucket_problem), (generation, None));
        trial.finish().await;
    });
}

#[test]
fn a_job_can_move_to_a_bucket_but_not_back() {
    check_seeds(0..8, async |simulation| {
        let trial = running(&simulation, false).await;
        simulation.sleep(SECOND * 10).await;
        trial.cluster.uses_bucket.set(true);
        restart(&trial);
        trial.expect_progress().await;
        assert!(trial.cluster.query(JobState).await.references().any(ExtentId::is_object));

        trial.cluster.uses_bucket.set(false);
        expect_refusal(&simulation, &trial, "cannot move back to the stores").await;
        trial.cluster.uses_bucket.set(true);
        restart(&trial);
        trial.expect_progress().await;
        trial.finish().await;
    });
}

#[test]
fn a_job_waits_for_objects_that_are_damaged_swapped_cut_short_or_missing() {
    check_seeds(0..8, async |simulation| {
        let trial = running(&simulation, true).await;
        trial.cluster.machines.iter().for_each(Machine::cut_power);
        simulation.sleep(SECOND).await;
        let bucket = &trial.cluster.bucket;
        let (sound, way) = (bucket.with_contents(|contents| contents.clone()), simulation.seed() % 4);
        let others = sound.values().cycle().skip(1);
        let spoil = |((name, bytes), other): ((&String, &Bytes), &Bytes)| match way {
            0 => Some((name.clone(), [&[!bytes[0]], &bytes[1..]].concat().into())),
            1 => Some((name.clone(), other.clone())),
            2 => Some((name.clone(), bytes.slice(..100))),
            _ => None,
        };
        bucket.with_contents(|contents| contents.extend(sound.iter().zip(others).filter_map(spoil)));
        bucket.set_denies_objects(way == 3);
        expect_refusal(&simulation, &trial, if way == 3 { "is missing" } else { "is damaged" }).await;

        bucket.with_contents(|contents| *contents = sound);
        bucket.set_denies_objects(false);
        trial.expect_progress().await;
        trial.finish().await;
    });
}

/// The story above spoils every object, so only the newest is ever read. Here the workers meet the harm.
#[test]
fn a_job_waits_for_state_that_is_damaged_or_really_gone_though_the_newest_object_is_sound() {
    check_seeds(0..8, async |simulation| {
        // A trial that begins without a bucket has no watcher, which would take the removal for the job's doing.
        let trial = running(&simulation, false).await;
        trial.cluster.uses_bucket.set(true);
        restart(&trial);
        trial.expect_progress().await;
        simulation.sleep(SECOND * 10).await;
        let (bucket, way) = (&trial.cluster.bucket, simulation.seed() % 4);
        super::processes(&trial, "coordinator").iter().for_each(|process| process.stop());
        simulation.sleep(SECOND * 10).await;
        let job = trial.cluster.query(JobState).await;
        let (latest, newest) = (job.latest, format!("{:016x}", job.references().max().unwrap().0));
        let sound = bucket.with_contents(|contents| contents.clone());
        let spoil = |((name, bytes), other): ((&String, &Bytes), &Bytes)| match way {
            _ if name.ends_with(&newest) => Some((name.clone(), bytes.clone())),
            0 => Some((name.clone(), bytes.iter().map(|byte| !byte).collect())),
            1 => Some((name.clone(), other.clone())),
            2 => Some((name.clone(), bytes.slice(..bytes.len().min(100)))),
            _ => None,
        };
        let spoiled = sound.iter().zip(sound.values().cycle().skip(1)).filter_map(spoil).collect();
        bucket.with_contents(|contents| *contents = spoiled);
        expect_refusal(&simulation, &trial, if way == 3 { "is missing" } else { "is damaged" }).await;
        assert_eq!(trial.cluster.query(JobState).await.latest, latest);

        // The newest is not put back, so it must have been left alone.
        bucket.with_contents(|contents| contents.extend(sound.into_iter().filter(|it| !it.0.ends_with(&newest))));
        trial.expect_progress().await;
        trial.finish().await;
    });
}

/// If all machines have old disks, only the bucket can show it.
#[test]
fn a_job_does_not_start_on_a_bucket_that_knows_more_than_the_voters() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, true).await;
        let bucket = &trial.cluster.bucket;
        let newest = bucket.with_contents(|contents| contents.keys().next_back().cloned()).unwrap();
        let of_lost_future = newest.replace("/8000", "/8001");
        bucket.with_contents(|contents| contents.insert(of_lost_future.clone(), Bytes::new()));
        restart(&trial);
        simulation.sleep(SECOND * 30).await;
        let latest = trial.cluster.query(JobState).await.latest;
        simulation.sleep(SECOND * 30).await;
        // Readers may have seen the lost future, so it is not enough that the bucket forgets it.
        assert!(bucket.with_contents(|contents| contents.remove(&of_lost_future)).is_some());
        simulation.sleep(SECOND * 30).await;
        let closure = trial.cluster.query(ReadClosure).await.unwrap().to_string();
        assert!(closure.contains("is newer than the catalog"), "{closure}");
        assert_eq!(trial.cluster.query(JobState).await.latest, latest);

        for machine in &trial.cluster.machines {
            machine.cut_power();
            machine.process("meta").disk().plant("take-over");
        }
        trial.cluster.machines.iter().for_each(Machine::start);
        trial.expect_progress().await;
        trial.finish().await;
    });
}

#[test]
fn reads_share_requests_and_a_sweep_takes_only_what_is_dead() {
    check_seeds(0..1, async |simulation| {
        let trial = running(&simulation, false).await;
        let (host, objects) = (simulation.host(), &trial.cluster.bucket);
        let meta = Meta::join(&host, trial.cluster.tool()).await;
        let bucket = Bucket::new(host.clone(), meta.clone(), Store::new(host, meta), Rc::new(objects.clone()));
        let bytes: Bytes = (0..10_000_000u32).map(|number| (number % 251) as u8).collect();
        let held = bucket.write_parts(&[bytes.slice(..5), Bytes::new(), bytes.slice(5..)]).await;
        for (ranges, requests) in [
            (vec![0..10_000_000, 7..9], 3),
            (vec![100_000..100_100, 0..10, 5..5000, 9..9], 1),
            (vec![9_000_000..9_000_001, 0..10], 2),
        ] {
            let spans: Vec<Span> = ranges.iter().map(|range| held.span.slice(range.clone())).collect();
            let (before, read) = (objects.gets(), bucket.read_many(&spans).await.unwrap());
            assert!(ranges.iter().map(|range| bytes.slice(range.start as usize..range.end as usize)).eq(read));
            assert_eq!(objects.gets() - before, requests, "{ranges:?}");
        }

        // More than a page of them.
        futures::future::join_all((0..1100).map(|_| bucket.write_parts(&[]))).await;
        let name = bucket.name_of(held.span.extent);
        let strangers = [format!("{name}.copy"), format!("other-{name}"), name.replace("/8000", "/08001")];
        objects.with_contents(|contents| contents.extend(strangers.clone().map(|name| (name, Bytes::new()))));
        simulation.sleep(SECOND * 10).await;
        bucket.sweep().await;
        let mut left = objects.with_contents(|contents| contents.clone());
        let flags = left.extract_if(.., |name, _| name.contains("/0-sweep-")).count();
        assert_eq!(flags, 1);
        let left = Vec::from_iter(left.into_keys());
        assert!(left.len() == 4 && left.contains(&name) && strangers.iter().all(|it| left.contains(it)), "{left:?}");
    });
}

async fn running(simulation: &Simulation, has_bucket: bool) -> Trial {
    let trial = Trial::start(simulation, Shape { has_bucket, ..Shape::restless() }).await;
    trial.expect_progress().await;
    trial
}

fn restart(trial: &Trial) {
    trial.cluster.machines.iter().for_each(Machine::cut_power);
    trial.cluster.machines.iter().for_each(Machine::start);
}

/// After a restart, the job must say `reason`, and complete no checkpoint.
async fn expect_refusal(simulation: &Simulation, trial: &Trial, reason: &str) {
    restart(trial);
    simulation.sleep(SECOND * 30).await;
    let latest = trial.cluster.query(JobState).await.latest;
    simulation.sleep(SECOND * 30).await;
    let problem = trial.cluster.report().await.unwrap().problem.unwrap();
    assert!(problem.contains(reason), "{problem}");
    assert_eq!(trial.cluster.query(JobState).await.latest, latest);
}

/// Workers have their tables in memory, so no read would notice before the next recovery.
#[test]
fn objects_that_vanish_under_a_running_job_are_reported_until_they_are_back() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, false).await;
        let (host, objects) = (simulation.host(), &trial.cluster.bucket);
        let meta = Meta::join(&host, trial.cluster.tool()).await;
        let bucket = Bucket::new(host.clone(), meta.clone(), Store::new(host.clone(), meta), Rc::new(objects.clone()));
        let written = bucket.write_parts(&[Bytes::from_static(b"history")]).await;
        let _sweeping = host.spawn(bucket.clone().keep_sweeping(SECOND * 60));
        simulation.sleep(SECOND).await;

        let name = bucket.name_of(written.span.extent);
        let bytes = objects.with_contents(|contents| contents.remove(&name)).unwrap();
        simulation.sleep(SECOND * 60).await;
        for _ in 0..150 {
            simulation.sleep(SECOND).await;
            assert!(bucket.problem().is_some_and(|problem| problem.contains("is missing")));
        }
        objects.with_contents(|contents| contents.insert(name, bytes));
        simulation.sleep(SECOND * 20).await;
        assert_eq!(bucket.problem(), None);
    });
}

/// The log of a cluster with old disks goes on making extents, while the job refuses to start.
#[test]
fn nothing_is_swept_from_a_bucket_that_knows_more_than_the_voters() {
    check_seeds(0..2, async |simulation| {
        let trial = running(&simulation, false).await;
        let (host, objects) = (simulation.host(), &trial.cluster.bucket);
        let meta = Meta::join(&host, trial.cluster.tool()).await;
        let store = Store::new(host.clone(), meta.clone());
        let bucket = Bucket::new(host.clone(), meta, store.clone(), Rc::new(objects.clone()));
        // Dead here, but the newer history may have gone on to use it.
        bucket.write_parts(&[]).await;
        let last = trial.cluster.query(LastObject).await;
        objects.with_contents(|contents| contents.insert(bucket.name_of(ExtentId(last.0 + 1)), Bytes::new()));
        store.appender(Default::default()).write_parts(&[Bytes::from_static(b"a record")]).await;

        let _sweeping = host.spawn(bucket.clone().keep_sweeping(SECOND));
        simulation.sleep(SECOND * 30).await;
        assert_eq!(objects.with_contents(|contents| contents.len()), 2);
        assert!(bucket.check().await.unwrap_err().0.contains("is newer than the catalog"));
        assert!(bucket.problem().unwrap().contains("is newer than the catalog"));
    });
}

/// The other history has deleted nothing, so it has left no flag.
#[test]
fn a_sweep_looks_for_another_history_behind_pages_of_its_own_objects() {
    check_seeds(0..1, async |simulation| {
        let trial = running(&simulation, false).await;
        let (host, objects) = (simulation.host(), &trial.cluster.bucket);
        let meta = Meta::join(&host, trial.cluster.tool()).await;
        let bucket = Bucket::new(host.clone(), meta.clone(), Store::new(host.clone(), meta), Rc::new(objects.clone()));
        futures::future::join_all((0..2100).map(|_| bucket.write_parts(&[]))).await;
        let theirs = bucket.name_of(ExtentId(trial.cluster.query(LastObject).await.0 + 1));
        objects.with_contents(|contents| contents.insert(theirs.clone(), Bytes::new()));
        simulation.sleep(SECOND * 10).await;
        assert!(host.timeout(SECOND * 30, bucket.sweep()).await.is_err());
        assert_eq!(objects.ids().len(), 2101);

        objects.with_contents(|contents| contents.remove(&theirs));
        bucket.sweep().await;
        assert_eq!(objects.ids(), []);
    });
}

/// Two copies may sweep at once, before either has written anything else. Each must leave a sign, and then look for one.
#[test]
fn a_sweep_shows_itself_and_looks_for_a_copy_before_it_deletes() {
    check_seeds(0..2, async |simulation| {
        let trial = running(&simulation, false).await;
        let (host, objects) = (simulation.host(), &trial.cluster.bucket);
        let meta = Meta::join(&host, trial.cluster.tool()).await;
        let bucket = Bucket::new(host.clone(), meta.clone(), Store::new(host.clone(), meta), Rc::new(objects.clone()));
        let dead = bucket.write_parts(&[]).await.span.extent;
        let theirs = ExtentId(dead.0 ^ 1);
        simulation.sleep(SECOND * 10).await;

        let copy = async {
            while objects.with_contents(|contents| contents.len()) == 1 {
                simulation.sleep(Duration::from_micros(50)).await;
            }
            let their_flag = bucket.name_of(theirs).replace('/', "/0-sweep-");
            objects.with_contents(|contents| contents.insert(their_flag, Bytes::new()));
        };
        let (swept, _) = futures::join!(host.timeout(SECOND * 30, bucket.sweep()), host.timeout(SECOND * 5, copy));
        let left = objects.with_contents(|contents| Vec::from_iter(contents.keys().cloned()));
        assert!(swept.is_err() && left.len() == 3, "{left:?}");
    });
}

/// The trial's watcher fails if the latest checkpoint ever needs an object that the bucket lacks.
#[test]
fn no_checkpoint_completes_while_workers_write_to_another_server() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, true).await;
        trial.cluster.bucket.set_loses_state(true);
        simulation.sleep(SECOND * 60).await;
        trial.cluster.bucket.set_loses_state(false);
        restart(&trial);
        trial.expect_progress().await;
        trial.finish().await;
    });
}

/// Leads the coordinator of an idle job to another server as it passes `crash_point`.
fn mislead_the_coordinator_at(crash_point: &'static str) {
    weir_simulator::simulate(0, async |simulation| {
        let trial = running(&simulation, true).await;
        trial.input.stop();
        simulation.sleep(SECOND * 120).await;
        let (bucket, is_misled) = (trial.cluster.bucket.clone(), Rc::new(Cell::new(false)));
        let noted = is_misled.clone();
        simulation.at_crash_point(crash_point, move |_| {
            bucket.set_loses_state(true);
            noted.set(true);
        });
        simulation.until(SECOND * 60, "a checkpoint", || is_misled.get()).await;
        simulation.sleep(SECOND * 60).await;
    });
}

#[test]
fn no_checkpoint_of_an_idle_job_completes_while_the_coordinator_writes_to_another_server() {
    mislead_the_coordinator_at("coordinator-before-decision");
}

/// Both servers have the workers' objects, so the checkpoint completes.
#[test]
fn no_manifest_is_stranded_if_the_servers_part_after_the_workers_have_written() {
    mislead_the_coordinator_at("coordinator-before-manifest");
}

/// A move to a copy is refused while that lacks an object, so each checkpoint must have a new one.
#[test]
fn an_idle_job_does_not_go_on_from_a_copy_of_the_bucket_that_is_a_little_older() {
    check_seeds(0..2, async |simulation| {
        // A trial that begins without a bucket has no watcher.
        let trial = running(&simulation, false).await;
        trial.cluster.uses_bucket.set(true);
        restart(&trial);
        trial.expect_progress().await;
        trial.input.stop();
        simulation.sleep(SECOND * 120).await;
        let bucket = &trial.cluster.bucket;
        let older = bucket.with_contents(|contents| contents.clone());
        simulation.sleep(SECOND * 20).await;
        bucket.set_away(true);
        simulation.sleep(SECOND * 10).await;
        bucket.with_contents(|contents| *contents = older);
        bucket.set_away(false);
        expect_refusal(&simulation, &trial, "is missing").await;
    });
}

/// Buckets refuse a request now and then.
#[test]
fn one_refused_listing_does_not_fail_the_check_of_a_bucket() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, false).await;
        let (host, objects) = (simulation.host(), &trial.cluster.bucket);
        let meta = Meta::join(&host, trial.cluster.tool()).await;
        let bucket = Bucket::new(host.clone(), meta.clone(), Store::new(host, meta), Rc::new(objects.clone()));
        objects.refuse_next(1);
        bucket.check().await.unwrap();
        objects.set_away(true);
        assert!(simulation.within(SECOND, "the verdict", bucket.check()).await.is_err());
    });
}

#[test]
fn a_job_recovers_beside_slow_listings() {
    check_seeds(0..2, async |simulation| {
        let trial = running(&simulation, true).await;
        trial.cluster.bucket.set_listing_time(SECOND * 6);
        restart(&trial);
        simulation.sleep(SECOND * 30).await;
        trial.expect_progress().await;
        trial.finish().await;
    });
}

#[test]
fn a_job_recovers_and_sweeps_beside_listings_that_take_minutes() {
    check_seeds(0..1, async |simulation| {
        let trial = running(&simulation, true).await;
        let bucket = &trial.cluster.bucket;
        trial.input.stop();
        bucket.set_listing_time(SECOND * 200);
        restart(&trial);
        simulation.sleep(SECOND * 100).await;
        let wait = async || {
            assert!(simulation.host().now().since_start() < SECOND * 1500, "the listings never succeed");
            simulation.sleep(SECOND * 10).await;
        };
        // An idle job may need all objects from before the restart for ever, so only the catalog can say which must go.
        let (before, mut dead) = (trial.cluster.query(JobState).await.latest, Vec::new());
        while trial.cluster.query(JobState).await.latest == before || dead.is_empty() {
            wait().await;
            dead = Vec::from_iter(trial.cluster.query(DeletableObjects(bucket.ids())).await);
        }
        while bucket.ids().iter().any(|it| dead.contains(it)) {
            wait().await;
        }
    });
}

#[test]
fn sweeps_follow_the_interval() {
    check_seeds(0..2, async |simulation| {
        let mut shape = Shape { has_bucket: true, ..Shape::restless() };
        let interval = std::mem::replace(&mut shape.job.interval, SECOND * 3600);
        let trial = Trial::start(&simulation, shape).await;
        simulation.sleep(SECOND * 20).await;
        Administrator::new(&simulation, &trial.cluster).set(|settings| settings.interval = interval).await.unwrap();
        trial.expect_progress().await;
        // This waits for dead objects to be deleted.
        trial.finish().await;
    });
}
