//! A bucket that fails only some requests, objects or machines, and what the job chooses to do meanwhile.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, select};
use weir_catalog::health::ListSuspects;
use weir_catalog::log::Survey;
use weir_meta::Meta;
use weir_simulation::{Hindrance, Port, Shape, Trial, story_with_ailing_bucket};
use weir_simulator::{Machine, PlantedBug, Process, Simulation, check_seeds};
use weir_store::{Bucket, Haste, Store, Written};

use super::bucket_outages::{longest_gap, start};
use super::{MINUTE, SECOND, conclude, processes, running};

#[test]
fn seeds_in_which_the_bucket_ails_pass() {
    check_seeds(0..30, story_with_ailing_bucket);
}

/// A process that reads objects as brokers and ledger nodes do, with two objects.
async fn reader(simulation: &Simulation, trial: &Trial) -> (Store, Bucket, [Written; 2]) {
    let (host, objects) = (simulation.host(), Rc::new(trial.cluster.bucket.clone()));
    let meta = Meta::join(&host, trial.cluster.tool()).await;
    let store = Store::new(host.clone(), meta.clone());
    let bucket = Bucket::new(host, meta, store.clone(), objects);
    let write = async |bytes| bucket.write_parts(&[Bytes::from_static(bytes)]).await;
    let written = [write(b"one").await, write(b"other").await];
    (store.with_own_bucket(bucket.clone()), bucket, written)
}

async fn expect_reads(simulation: &Simulation, store: &Store, object: &Written) {
    for _ in 0..20 {
        simulation.sleep(SECOND).await;
        let reads = simulation.within(SECOND * 2, "a sound object", join_all((0..20).map(|_| store.read(object.span))));
        assert!(reads.await.iter().all(Result::is_ok), "a sound object was not read");
    }
}

#[test]
fn an_object_that_cannot_be_read_holds_up_no_other() {
    let story = async |simulation: Simulation| {
        let trial = running(&simulation, Shape::usual(1)).await;
        let (store, _, [bad, sound]) = reader(&simulation, &trial).await;
        trial.cluster.bucket.set_unreadable(vec![bad.span.extent]);
        let retries = join_all((0..40).map(async |_| {
            while store.read(bad.span).await.is_err() {
                simulation.sleep(SECOND / 10).await;
            }
        }));
        let mut retries = Box::pin(retries);
        let reading = async {
            simulation.sleep(SECOND * 2).await;
            _ = store.read(sound.span).await;
            expect_reads(&simulation, &store, &sound).await;
        };
        select(&mut retries, Box::pin(reading)).await;
        trial.cluster.bucket.set_unreadable(Vec::new());
        simulation.within(SECOND * 10, "the mended object", retries).await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("one-object-stands-for-the-bucket", "was not read").assert_caught(0..1, story);
}

#[test]
fn reads_go_on_while_writes_are_refused_and_writes_while_reads_fail() {
    check_seeds(0..2, async |simulation| {
        let trial = running(&simulation, Shape::usual(1)).await;
        let ((store, bucket, [bad, sound]), objects) = (reader(&simulation, &trial).await, &trial.cluster.bucket);
        let parts = [Bytes::from_static(b"new")];
        let write = async || bucket.try_write(&parts, Haste::Background, false).await;
        objects.set_unreadable(vec![bad.span.extent]);
        objects.set_delay(SECOND);
        select(Box::pin(store.read(bad.span)), Box::pin(async { assert!(write().await.is_some()) })).await;

        objects.set_delay(Duration::ZERO);
        objects.set_refuses_writes(true);
        assert!(write().await.is_none());
        expect_reads(&simulation, &store, &sound).await;
        assert!(bucket.problem().is_some_and(|problem| problem.contains("cannot write to")));
    });
}

#[test]
fn a_read_ends_soon_after_a_silence_of_any_length() {
    let story = async |simulation: Simulation| {
        let trial = running(&simulation, Shape::usual(1)).await;
        let (_, bucket, [object, _]) = reader(&simulation, &trial).await;
        trial.cluster.bucket.set_delay(MINUTE * 60);
        let mut read = Box::pin(async { bucket.read_many(&[object.span]).await });
        assert!(simulation.host().timeout(simulation.duration(SECOND..MINUTE * 4), &mut read).await.is_err());
        trial.cluster.bucket.set_delay(Duration::ZERO);
        simulation.within(SECOND * 20, "the read after the silence", read).await.unwrap();
    };
    check_seeds(0..8, story);
    PlantedBug::new("bucket-waits-for-one-request", "after the silence").assert_caught(0..8, story);
}

async fn leading_broker(simulation: &Simulation, trial: &Trial) -> Machine {
    let layout = trial.cluster.query(Survey).await.0;
    let leader = layout.leaders()[layout.topics["readings"].partition(0).unwrap().0 as usize];
    simulation.machine(&layout.brokers.iter().find(|broker| Some(broker.id) == leader).unwrap().address.host)
}

#[test]
fn a_bucket_that_refuses_writes_excuses_no_machine() {
    let story = async |simulation: Simulation| {
        let trial = start(&simulation, 0).await;
        trial.cluster.bucket.set_refuses_writes(true);
        simulation.sleep(SECOND * 10).await;
        let victim = leading_broker(&simulation, &trial).await;
        Hindrance::Firewall(Port::Broker).impose(&simulation, &trial.cluster, &victim);
        simulation.sleep(SECOND * 5).await;
        simulation.within(SECOND * 50, "the job to leave the broker", trial.expect_to_catch_up()).await;
        Hindrance::lift(&simulation, &victim);
        trial.cluster.bucket.set_refuses_writes(false);
        trial.finish().await;
    };
    check_seeds(0..6, story);
    PlantedBug::new("probe-writes-to-the-bucket", "to leave the broker").assert_caught(0..6, story);
}

/// The workers are stopped, and the input that they have yet to read lies only in the bucket.
async fn with_a_backlog_in_the_bucket(simulation: &Simulation) -> Trial {
    let mut shape = Shape { has_bucket: true, ..Shape::usual(3).offloading_log() };
    (shape.job.interval, shape.job.partitions, shape.log.tail_bytes) = (SECOND, 5, 0);
    let trial = running(simulation, shape).await;
    // The job's state then needs no bucket.
    trial.cluster.bucket.set_least_bytes(u64::MAX);
    simulation.sleep(SECOND * 10).await;
    processes(&trial, "worker").iter().for_each(Process::stop);
    simulation.sleep(MINUTE * 2).await;
    processes(&trial, "log").iter().for_each(Process::crash);
    simulation.sleep(SECOND * 10).await;
    trial
}

#[test]
fn a_broker_that_alone_cannot_read_the_bucket_loses_its_partitions() {
    let story = async |simulation: Simulation| {
        let trial = with_a_backlog_in_the_bucket(&simulation).await;
        let (victim, bucket) = (leading_broker(&simulation, &trial).await, &trial.cluster.bucket);
        if simulation.seed().is_multiple_of(2) {
            bucket.refuse(&victim)
        } else {
            bucket.cut_off(Some(&victim))
        }
        processes(&trial, "worker").iter().for_each(Process::start);
        simulation.within(SECOND * 59, "the backlog to be read", trial.expect_to_catch_up()).await;
        bucket.cut_off(None);
        trial.finish().await;
    };
    check_seeds(0..4, story);
    PlantedBug::new("storage-error-counts-as-an-answer", "the backlog to be read").assert_caught(0..4, story);
}

#[test]
fn no_machine_is_quarantined_for_a_backlog_that_none_can_read() {
    let story = async |simulation: Simulation| {
        let trial = with_a_backlog_in_the_bucket(&simulation).await;
        let bucket = &trial.cluster.bucket;
        if simulation.seed().is_multiple_of(2) {
            bucket.set_away(true)
        } else {
            bucket.set_unreadable(bucket.ids())
        }
        processes(&trial, "worker").iter().for_each(Process::start);
        for _ in 0..90 {
            simulation.sleep(SECOND).await;
            assert!(trial.cluster.query(ListSuspects).await.is_empty(), "a sound machine is quarantined");
        }
        bucket.set_away(false);
        bucket.set_unreadable(Vec::new());
        trial.finish().await;
    };
    check_seeds(0..4, story);
    PlantedBug::new("broker-blames-itself-for-an-object", "is quarantined").assert_caught(0..4, story);
}

#[test]
fn a_worker_that_returns_in_an_outage_joins_once_the_bucket_can_be_read() {
    let story = async |simulation: Simulation| {
        let trial = start(&simulation, 0).await;
        let workers = async || trial.cluster.report().await.unwrap().workers.len();
        let (absent, bucket) = (processes(&trial, "worker").remove(0), &trial.cluster.bucket);
        absent.stop();
        simulation.sleep(SECOND * 30).await;
        bucket.set_refuses_writes(true);
        if simulation.seed().is_multiple_of(2) {
            bucket.set_away(true)
        } else {
            bucket.set_delay(MINUTE * 60)
        }
        simulation.sleep(SECOND * 3).await;
        absent.start();
        let gap = longest_gap(&simulation, &trial, SECOND * 40).await;
        assert!(gap < SECOND * 5, "no checkpoint for {gap:?}");

        bucket.set_away(false);
        bucket.set_delay(Duration::ZERO);
        simulation.sleep(SECOND * 40).await;
        assert_eq!(workers().await, 3);
        bucket.set_refuses_writes(false);
        conclude(trial).await;
    };
    check_seeds(0..4, story);
    PlantedBug::new("job-moves-whatever-the-bucket-does", "no checkpoint for").assert_caught(0..4, story);
}
