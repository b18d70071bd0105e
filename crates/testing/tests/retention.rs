//! The log's retention never passes what the job has yet to read.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir::ledger::Ledger;
use weir::{Pipeline, Settings};
use weir_kafka::{Client, Position, Producer, ProducerSettings, TopicPartition, partition_for_key};
use weir_log::SimulatedBrokers;
use weir_simulator::{Process, Simulation, check_seeds};
use weir_testing::{Retention, TestCluster, run_with_retention};

use crate::number::Number;

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Retention = Retention { age_ms: 5000, bytes: u64::MAX };
const LONG_PAST_RETENTION: Duration = Duration::from_secs(30);
/// Kafka's numbers for two kinds of request.
const FETCH: u8 = 1;
const FIND_COORDINATOR: u8 = 10;

fn copying(pipeline: &Pipeline) {
    weir::log::read(pipeline, "numbers", |record| str::from_utf8(record.value.unwrap()).unwrap().parse().unwrap())
        .map(Number)
        .write_to(Ledger::new(pipeline).table());
    pipeline.tolerate("numbers", weir::Hazard::Reordering);
}

fn settings() -> Settings {
    Settings { workers: 2, interval: SECOND, partitions: 1, ..Settings::default() }
}

fn partition() -> TopicPartition {
    TopicPartition::new("numbers", 0)
}

fn processes(cluster: &TestCluster, role: &str) -> Vec<Process> {
    let all = cluster.machines().iter().flat_map(|machine| machine.processes());
    all.filter(|process| process.name().starts_with(role)).collect()
}

async fn send(cluster: &TestCluster, numbers: Range<u64>) {
    cluster.send_all("numbers", numbers.map(|number| ("", number.to_string()))).await;
}

async fn expect_each_once(cluster: &TestCluster, numbers: Range<u64>) {
    let mut expected: Vec<_> = numbers.map(|number| number.to_string()).collect();
    expected.sort();
    assert_eq!(cluster.rows("numbers").await, expected);
}

async fn oldest_kept(cluster: &TestCluster) -> i64 {
    cluster.log().list_offsets(&[partition()], Position::Earliest).await.unwrap()[0]
}

/// Freezes the brokers for a while, from the next time that anybody sends one a request of this kind.
async fn freeze_brokers_at(cluster: &TestCluster, kind: u8) {
    let victims = processes(cluster, "log");
    let has_struck = Rc::new(Cell::new(false));
    let (struck, frozen) = (has_struck.clone(), victims.clone());
    cluster.simulation().tap_requests(move |to, frame| {
        if to.port == SimulatedBrokers::PORT && frame.starts_with(&[0, kind]) && !struck.replace(true) {
            frozen.iter().for_each(Process::pause);
        }
    });
    cluster.simulation().until(60 * SECOND, "the request", || has_struck.get()).await;
    cluster.simulation().sleep(LONG_PAST_RETENTION).await;
    victims.iter().for_each(Process::resume);
}

#[test]
fn what_was_read_but_not_checkpointed_is_kept_through_an_outage() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        let coordinators = processes(cluster, "coordinator");
        for (round, point) in (0..).zip(["before-decision", "after-decision", "after-commit"]) {
            expect_each_once(cluster, 0..20 * round).await;
            let victims = coordinators.clone();
            let stop_all = move |_: &Process| victims.iter().for_each(Process::stop);
            cluster.simulation().at_crash_point(&format!("coordinator-{point}"), stop_all);
            send(cluster, 20 * round..20 * round + 10).await;
            cluster.simulation().until(60 * SECOND, "the outage", || !coordinators[0].is_running()).await;
            send(cluster, 20 * round + 10..20 * round + 20).await;
            cluster.simulation().sleep(LONG_PAST_RETENTION).await;
            coordinators.iter().for_each(Process::start);
        }
        expect_each_once(cluster, 0..60).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        assert_eq!(oldest_kept(cluster).await, 60, "the job holds on to what it has done with");
    });
}

#[test]
fn a_job_holds_its_input_before_its_first_checkpoint() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        processes(cluster, "worker").iter().for_each(Process::stop);
        send(cluster, 0..10).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        processes(cluster, "worker").iter().for_each(Process::start);
        expect_each_once(cluster, 0..10).await;
    });
}

#[test]
fn a_job_holds_its_input_while_it_waits_for_an_import() {
    run_with_retention(Settings { awaits_import: true, ..settings() }, RETENTION, copying, async |cluster| {
        send(cluster, 0..10).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        assert_eq!(oldest_kept(cluster).await, 0);
    });
}

/// The first partition stays empty, since the log expires in order and a held record keeps all later ones.
#[test]
fn a_partition_that_is_added_during_an_import_is_held_too() {
    run_with_retention(Settings { awaits_import: true, ..settings() }, RETENTION, copying, async |cluster| {
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        cluster.log().grow_topic("numbers", 2).await.unwrap();
        cluster.simulation().sleep(SECOND).await;
        let key = (0..10).map(|key| key.to_string()).find(|key| partition_for_key(key.as_bytes(), 2) == 1).unwrap();
        cluster.send_all("numbers", (0..10).map(|number| (key.clone(), number.to_string()))).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        let added = [TopicPartition::new("numbers", 1)];
        assert!(cluster.log().list_offsets(&added, Position::Latest).await.unwrap()[0] > 0);
        assert_eq!(cluster.log().list_offsets(&added, Position::Earliest).await.unwrap(), [0]);
    });
}

/// Sends `numbers` to the last of `partitions`.
async fn send_to_last(cluster: &TestCluster, partitions: i32, numbers: Range<u64>) {
    let producer = Producer::new(cluster.log(), ProducerSettings::default(), &["numbers"], |_| {}).await.unwrap();
    for number in numbers {
        let (topic, value) = (producer.topic("numbers").unwrap(), number.to_string());
        producer.send_to(topic, partitions - 1, 0, None, Some(value.as_bytes()), 0).await;
    }
    producer.flush().await.unwrap();
}

#[test]
fn a_partition_is_held_from_when_it_is_added_though_no_coordinator_knows_of_it() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        cluster.commit().await;
        processes(cluster, "coordinator").iter().for_each(Process::stop);
        cluster.log().grow_topic("numbers", 2).await.unwrap();
        send_to_last(cluster, 2, 0..10).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        let added = [TopicPartition::new("numbers", 1)];
        assert_eq!(cluster.log().list_offsets(&added, Position::Earliest).await.unwrap(), [0]);

        processes(cluster, "coordinator").iter().for_each(Process::start);
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        expect_each_once(cluster, 0..10).await;
        assert_eq!(cluster.log().list_offsets(&added, Position::Earliest).await.unwrap(), [10]);
    });
}

#[test]
fn one_worker_reads_the_largest_topic_that_the_log_accepts() {
    run_with_retention(Settings { workers: 1, ..settings() }, RETENTION, copying, async |cluster| {
        cluster.commit().await;
        let mut partitions = 1 << 16;
        while cluster.log().grow_topic("numbers", partitions).await.is_err() {
            partitions /= 2;
        }
        assert!(partitions >= 4096 && cluster.log().grow_topic("numbers", partitions + 1).await.is_err());
        assert!(cluster.log().create_topic("others", partitions + 1).await.is_err());
        send_to_last(cluster, partitions, 0..10).await;
        cluster.simulation().sleep(10 * SECOND).await;
        expect_each_once(cluster, 0..10).await;
    });
}

#[test]
fn records_in_a_new_partition_are_committed_within_two_intervals() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        cluster.commit().await;
        for partitions in 2..6 {
            cluster.log().grow_topic("numbers", partitions).await.unwrap();
            let mut keys = (0..100).map(|key| key.to_string());
            let key = keys.find(|key| partition_for_key(key.as_bytes(), partitions) == partitions - 1).unwrap();
            cluster.send("numbers", &key, "1").await;
            cluster.simulation().within(2 * SECOND, "the record to be committed", cluster.commit()).await;
        }
    });
}

// Expected to fail: only a new generation deals out partitions.
#[test]
#[should_panic(expected = "output is late")]
fn so_are_they_if_the_job_is_slow_to_restore() {
    let slow_to_start = |simulation: Simulation| {
        move |pipeline: &Pipeline| {
            simulation.keep_busy(3 * SECOND);
            copying(pipeline);
        }
    };
    check_seeds(0..1, async move |simulation| {
        let cluster = TestCluster::on_with(simulation.clone(), settings(), slow_to_start(simulation.clone())).await;
        let time_of_a_record = async |key: &str| {
            cluster.send("numbers", key, "1").await;
            let sent_at = simulation.elapsed();
            cluster.commit().await;
            simulation.elapsed() - sent_at
        };
        let key = (0..100).map(|key| key.to_string()).find(|key| partition_for_key(key.as_bytes(), 2) == 1).unwrap();
        cluster.commit().await;
        simulation.sleep(30 * SECOND).await;
        assert!(time_of_a_record(&key).await <= 2 * SECOND);
        cluster.log().grow_topic("numbers", 2).await.unwrap();
        assert!(time_of_a_record(&key).await <= 2 * SECOND, "output is late");
    });
}

/// Records expire just before the job's first hold, and its first checkpoint completes before any fetch is answered.
#[test]
fn a_new_job_never_checkpoints_offsets_that_expired_before_it_held_them() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        let coordinators = processes(cluster, "coordinator");
        coordinators.iter().for_each(Process::stop);
        send(cluster, 0..10).await;
        coordinators.iter().for_each(Process::start);
        freeze_brokers_at(cluster, FIND_COORDINATOR).await;
        freeze_brokers_at(cluster, FETCH).await;
        assert!(cluster.epoch().await.0 > 0);
        assert_eq!(oldest_kept(cluster).await, 10);

        send(cluster, 10..20).await;
        expect_each_once(cluster, 10..20).await;
    });
}

#[test]
fn a_job_whose_hold_was_lifted_by_hand_stops_rather_than_skip_records() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        cluster.expect_failures();
        send(cluster, 0..10).await;
        cluster.commit().await;
        processes(cluster, "worker").iter().for_each(Process::stop);
        cluster.simulation().sleep(SECOND).await;
        cluster.log().commit_offsets("hold:job", &[(partition(), -1)]).await.unwrap();
        send(cluster, 10..20).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        assert_eq!(oldest_kept(cluster).await, 20);

        let before = cluster.epoch().await;
        processes(cluster, "worker").iter().for_each(Process::start);
        send(cluster, 20..30).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        assert_eq!(cluster.epoch().await, before);
        let problem = cluster.report().await.unwrap().problem.unwrap();
        assert!(problem.contains("offset 10"), "{problem}");
    });
}

/// A consumer that is given the wrong group does just this.
#[test]
fn an_ordinary_client_of_an_open_cluster_cannot_move_the_jobs_hold() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        cluster.commit().await;
        processes(cluster, "worker").iter().for_each(Process::stop);
        send(cluster, 0..10).await;
        let brokers = cluster.log().metadata(&[]).await.unwrap().brokers;
        let client = Client::new(&cluster.simulation().host(), brokers);
        let outcome = client.commit_offsets("hold:job", &[(partition(), 10)]).await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        assert_eq!(oldest_kept(cluster).await, 0, "unread records are gone");
        assert!(outcome.is_err());

        processes(cluster, "worker").iter().for_each(Process::start);
        expect_each_once(cluster, 0..10).await;
    });
}

fn copying_two(pipeline: &Pipeline) {
    let [numbers, others] = ["numbers", "others"].map(|topic| weir::log::read(pipeline, topic, |it| it.offset as u64));
    numbers.merge(others).map(Number).write_to(Ledger::new(pipeline).table());
}

async fn expect_retention_to_go_on(cluster: &TestCluster) {
    cluster.simulation().sleep(10 * SECOND).await;
    cluster.send("others", "", "").await;
    send(cluster, 0..10).await;
    cluster.simulation().sleep(LONG_PAST_RETENTION).await;
    assert_eq!(oldest_kept(cluster).await, 10, "a source that the job does not have holds the log");
}

#[test]
fn a_dropped_source_lets_go_of_the_log() {
    run_with_retention(settings(), RETENTION, copying_two, async |cluster| {
        cluster.send("others", "", "").await;
        cluster.commit().await;
        cluster.upgrade(copying, &["others"]).await.unwrap();
        expect_retention_to_go_on(cluster).await;
    });
}

#[test]
fn so_does_the_source_of_a_program_that_never_completed_a_checkpoint() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        cluster.commit().await;
        processes(cluster, "worker").iter().for_each(Process::stop);
        for program in [copying_two, copying] {
            cluster.upgrade(program, &[]).await.unwrap();
            cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        }
        processes(cluster, "worker").iter().for_each(Process::start);
        expect_retention_to_go_on(cluster).await;
    });
}

#[test]
fn a_dropped_source_is_held_for_as_long_as_the_latest_checkpoint_has_it() {
    run_with_retention(settings(), RETENTION, copying_two, async |cluster| {
        cluster.commit().await;
        processes(cluster, "worker").iter().for_each(Process::stop);
        cluster.send("others", "", "").await;
        cluster.upgrade(copying, &["others"]).await.unwrap();
        cluster.simulation().sleep(2 * LONG_PAST_RETENTION).await;
        cluster.upgrade(copying_two, &[]).await.unwrap();
        processes(cluster, "worker").iter().for_each(Process::start);
        expect_each_once(cluster, 0..1).await;
    });
}

#[test]
fn a_source_is_held_from_when_the_upgrade_that_adds_it_is_accepted() {
    run_with_retention(settings(), RETENTION, copying, async |cluster| {
        cluster.commit().await;
        processes(cluster, "coordinator").iter().for_each(Process::stop);
        cluster.upgrade(copying_two, &[]).await.unwrap();
        cluster.send("others", "", "").await;
        cluster.simulation().sleep(LONG_PAST_RETENTION).await;
        processes(cluster, "coordinator").iter().for_each(Process::start);
        expect_each_once(cluster, 0..1).await;
    });
}

/// Has the job read one of the `others`, and do without that source until a second one has expired.
async fn miss_a_record(cluster: &TestCluster) {
    cluster.send("others", "", "").await;
    cluster.commit().await;
    cluster.upgrade(copying, &["others"]).await.unwrap();
    cluster.simulation().sleep(15 * SECOND).await;
    cluster.send("others", "", "").await;
    cluster.simulation().sleep(LONG_PAST_RETENTION).await;
}

#[test]
fn a_source_comes_back_past_expired_records_only_if_the_operator_says_so() {
    run_with_retention(settings(), RETENTION, copying_two, async |cluster| {
        miss_a_record(cluster).await;
        let refusal = format!("{:#}", cluster.upgrade(copying_two, &[]).await.unwrap_err());
        assert!(refusal.contains("offsets 1 to 1 of partition 0"), "{refusal}");
        assert!(refusal.contains("--drop 'expired records of others'"), "{refusal}");

        cluster.upgrade(copying_two, &["expired records of others"]).await.unwrap();
        cluster.send("others", "", "").await;
        cluster.simulation().sleep(15 * SECOND).await;
        assert_eq!(cluster.rows("numbers").await, ["0", "2"]);
    });
}
