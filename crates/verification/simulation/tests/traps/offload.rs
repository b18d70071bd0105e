//! Settled log in a bucket.

use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{FetchRequest, InitProducerIdRequest, ProduceRequest, TopicName};
use weir_catalog::Tokenizer;
use weir_catalog::extents::{Census, ExtentId, LastObject, ListOffloaded};
use weir_catalog::log::{ConfigureTopic, DueRewrites, MeasureLog, Survey};
use weir_engine::Connections;
use weir_engine::connections::S3;
use weir_kafka::{
    BatchBuilder, Client, Compression, Connection, Consumer, ErrorCode, Producer, Sequence, TopicPartition,
};
use weir_meta::Meta;
use weir_simulation::{Administrator, Shape, Trial, story_with_offloaded_backups, story_with_offloading};
use weir_simulator::{Machine, PlantedBug, Process, Simulation, check_seeds};

use super::{MINUTE, SECOND, processes, running, strike};

#[test]
fn seeds_in_which_the_log_moves_to_a_bucket_pass() {
    let summary = check_seeds(0..80, story_with_offloading);
    for case in ["extent-is-offloaded", "extent-begins-in-the-bucket", "offloaded-extent-is-read", "offload-is-refused"]
    {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn log_in_a_bucket_is_backed_up_and_restored() {
    check_seeds(0..24, story_with_offloaded_backups);
}

#[test]
fn uploads_that_the_bucket_acknowledges_and_loses_cost_no_copy() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        if simulation.seed() >= 3 {
            // Nothing is large enough to skip the stores.
            trial.cluster.bucket.set_least_bytes(u64::MAX);
        }
        trial.cluster.bucket.set_loses_state(true);
        simulation.sleep(SECOND * 30).await;
        trial.cluster.bucket.set_loses_state(false);
        until_more_has_moved(&simulation, &trial).await;
        trial.finish().await;
    };
    check_seeds(0..6, story);
    for seeds in [0..3, 3..6] {
        PlantedBug::new("offload-skips-reading-back", "the log needs an object").assert_caught(seeds, story);
    }
}

#[test]
fn recoded_log_skips_the_stores_but_for_an_outage() {
    check_seeds(0..3, async |simulation| {
        let trial = offloading(&simulation).await;
        let count = || ["extent-begins-in-the-bucket", "log-recodes"].map(|case| simulation.times_reached(case));
        simulation.until(MINUTE, "an extent in the bucket", || count()[0] > 0).await;
        trial.cluster.bucket.set_away(true);
        simulation.sleep(MINUTE).await;
        let [direct, recodings] = count();
        simulation.until(MINUTE, "recoding in an outage", || count()[1] > recodings + 3).await;
        assert_eq!(count()[0], direct);
        trial.cluster.bucket.set_away(false);
        simulation.until(MINUTE * 2, "another extent in the bucket", || count()[0] > direct).await;
        trial.finish().await;
    });
}

#[test]
fn nor_does_a_machine_that_the_buckets_name_leads_to_another_server() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        // It leads no partition, so it reads nothing from the bucket but uploads, and those only of extents on the stores.
        trial.cluster.bucket.set_least_bytes(u64::MAX);
        let name = trial.cluster.query(Survey).await.0.brokers[4].address.host.clone();
        let (buckets, machine) = (&trial.cluster.buckets, &simulation.machine(&name));
        buckets.mislead(Some(machine));
        machine.process("log").crash();
        simulation.until(MINUTE * 10, "uploads to go astray", || buckets.other.ids().len() >= 5).await;
        buckets.mislead(None);
        machine.process("log").crash();
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("uploader-checks-itself", "the log needs an object").assert_caught(0..3, story);
}

#[test]
fn the_settings_lead_only_to_a_bucket_that_has_all_of_the_log() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        let (old, new) = (&trial.cluster.bucket, &trial.cluster.buckets.other);
        let administrator = Administrator::new(&simulation, &trial.cluster);
        let s3 = S3 { bucket: "new".into(), prefix: "".into(), endpoint: None, region: None, credentials_file: None };
        let switch = async || administrator.connect(Connections { s3: Some(s3.clone()), ..Default::default() }).await;
        assert!(format!("{:#}", switch().await.unwrap_err()).contains("is missing, and the log needs it"));

        // This broker has read an upload back that the copy will lack, and says so only after the switch.
        let bucket = old.clone();
        let late = strike(&simulation, "offload-before-finish", move |process: &Process| {
            process.pause();
            bucket.set_away(true);
        });
        let late = late.await;
        simulation.sleep(SECOND / 5).await;
        let needed = trial.cluster.query(ListOffloaded(ExtentId(0))).await.0;
        let mut copy = old.with_contents(|contents| contents.clone());
        copy.retain(|name, _| needed.iter().any(|it| name.ends_with(&format!("{:016x}", it.extent.0))));
        if !copy.is_empty() {
            new.with_contents(|it| it.extend(copy.iter().map(|(name, bytes)| (name.clone(), bytes.slice(1..)))));
            assert!(format!("{:#}", switch().await.unwrap_err()).contains("has the wrong size"));
        }
        new.with_contents(|contents| *contents = copy);
        switch().await.unwrap();
        late.resume();
        until_more_has_moved(&simulation, &trial).await;
        trial.finish().await;
    };
    check_seeds(0..4, story);
    PlantedBug::new("offload-ignores-settings", "the log needs an object").assert_caught(0..20, story);
}

#[test]
fn objects_that_are_missing_damaged_or_swapped_give_no_record_until_they_are_back() {
    check_seeds(0..6, async |simulation| {
        let trial = offloading(&simulation).await;
        until_all_has_moved(&simulation, &trial).await;
        let (bucket, way) = (&trial.cluster.bucket, simulation.seed() % 3);
        let sound = bucket.with_contents(|contents| contents.clone());
        let spoil = |((name, bytes), other): ((&String, &Bytes), &Bytes)| match way {
            0 => (name.clone(), bytes.iter().map(|byte| !byte).collect()),
            1 => (name.clone(), other.iter().copied().cycle().take(bytes.len()).collect()),
            _ => (name.clone(), bytes.clone()),
        };
        bucket.with_contents(|it| *it = sound.iter().zip(sound.values().cycle().skip(1)).map(spoil).collect());
        bucket.set_denies_objects(way == 2);
        assert!(simulation.host().timeout(MINUTE, read_first(&simulation, &trial)).await.is_err());

        bucket.with_contents(|contents| contents.extend(sound));
        bucket.set_denies_objects(false);
        trial.finish().await;
    });
}

#[test]
fn a_missing_object_is_reported_and_holds_up_no_recoding_and_can_come_back() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        let (cluster, bucket) = (&trial.cluster, &trial.cluster.bucket);
        let object = simulation.pick(&cluster.query(ListOffloaded(ExtentId(0))).await.0).extent;
        bucket.hide(Some(object));
        keep_for_ever(&simulation, &trial).await;
        simulation.sleep(MINUTE).await;
        trial.input.stop();
        simulation.sleep(MINUTE * 2).await;
        assert!(cluster.query(MeasureLog).await.is_settled, "recoding waits for what is lost");
        for broker in cluster.query(Survey).await.0.brokers {
            let copying = async {
                while !cluster.query(DueRewrites(broker.id)).await.is_empty() {
                    simulation.sleep(SECOND / 10).await;
                }
            };
            assert!(simulation.host().timeout(SECOND * 10, copying).await.is_ok(), "the copy waits for what is lost");
        }
        assert_eq!(cluster.query(Census).await.lost_objects, [format!("{:016x}", object.0)]);

        bucket.hide(None);
        simulation.sleep(SECOND * 20).await;
        assert!(cluster.query(Census).await.lost_objects.is_empty());
        trial.finish().await;
    };
    check_seeds(0..6, story);
    PlantedBug::new("log-stops-at-loss", "the copy waits for what is lost").assert_caught(0..3, story);
}

#[test]
fn a_copy_that_waits_for_the_bucket_holds_up_no_recoding() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        trial.cluster.bucket.set_away(true);
        keep_for_ever(&simulation, &trial).await;
        simulation.sleep(MINUTE).await;
        trial.input.stop();
        simulation.sleep(MINUTE * 10).await;
        assert!(trial.cluster.query(MeasureLog).await.is_settled, "recoding waits for the bucket");
        trial.cluster.bucket.set_away(false);
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("log-waits-for-old-copies", "recoding waits for the bucket").assert_caught(0..3, story);
}

/// Retention would then free the pieces of a page that only seemed lost.
#[test]
fn a_broker_that_is_led_to_another_server_passes_over_no_record() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        until_all_has_moved(&simulation, &trial).await;
        simulation.sleep(SECOND * 20).await;
        let (buckets, machine) = (&trial.cluster.buckets, &trial.cluster.machines[0]);
        buckets.mislead(Some(machine));
        processes(&trial, "log").iter().for_each(Process::stop);
        machine.process("log").start();
        keep_for_ever(&simulation, &trial).await;
        simulation.sleep(MINUTE).await;
        assert!(!trial.cluster.query(Census).await.lost_objects.is_empty());
        assert_eq!(simulation.times_reached("log-passes-loss"), 0, "records that are not lost were passed over");

        buckets.mislead(None);
        machine.process("log").stop();
        processes(&trial, "log").iter().for_each(Process::start);
        simulation.sleep(MINUTE).await;
        assert!(trial.cluster.query(Census).await.lost_objects.is_empty());
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("one-machine-confirms-a-loss", "were passed over").assert_caught(0..3, story);
}

/// Here the job has its snapshots on the stores, and brokers keep no records in memory.
#[test]
fn consumers_that_wait_for_the_bucket_hold_up_neither_producers_nor_the_job() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        simulation.sleep(MINUTE).await;
        trial.cluster.bucket.set_away(true);
        let consumers = join_all((0..200).map(async |_| {
            loop {
                read_first(&simulation, &trial).await;
                simulation.sleep(SECOND * 5).await;
            }
        }));
        let keeping_up = async {
            simulation.sleep(SECOND * 10).await;
            for _ in 0..4 {
                simulation.within(SECOND * 15, "the job to keep up", trial.expect_to_catch_up()).await;
            }
        };
        futures::future::select(Box::pin(consumers), Box::pin(keeping_up)).await;
        trial.cluster.bucket.set_away(false);
        until_more_has_moved(&simulation, &trial).await;
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("offloaded-reads-never-give-up", "the job to keep up").assert_caught(0..3, story);
}

#[test]
fn each_fetch_of_a_lone_consumer_is_told_in_time_that_the_bucket_is_silent() {
    let story = async |simulation: Simulation| {
        let trial = offloading(&simulation).await;
        simulation.sleep(MINUTE).await;
        let layout = trial.cluster.query(Survey).await.0;
        let leader = layout.leaders()[layout.topics["readings"].partition(0).unwrap().0 as usize];
        let address = &layout.brokers.iter().find(|broker| Some(broker.id) == leader).unwrap().address;
        trial.cluster.bucket.cut_off(Some(&simulation.machine(&address.host)));

        let partitions = vec![FetchPartition::default().with_partition_max_bytes(1 << 20)];
        let topic = FetchTopic::default().with_topic(TopicName("readings".into())).with_partitions(partitions);
        let request = FetchRequest::default().with_topics(vec![topic]);
        let mut connection = Connection::open(&simulation.host(), address).await.unwrap();
        for _ in 0..40 {
            let response = simulation.within(SECOND * 12, "the fetch's error", connection.call(&request)).await;
            assert_eq!(
                response.unwrap().responses[0].partitions[0].error_code,
                ErrorCode::KafkaStorageError.code(),
                "the fetch's error"
            );
            simulation.sleep(SECOND * 5).await;
        }
        trial.cluster.bucket.cut_off(None);
        simulation.within(MINUTE * 2, "the records in the bucket", read_first(&simulation, &trial)).await;
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("silent-bucket-passes-for-slow-stores", "the fetch's error").assert_caught(0..3, story);
}

#[test]
fn what_is_recoded_during_an_outage_is_read_without_the_bucket() {
    let story = async |simulation: Simulation| {
        let trial = running(&simulation, shape()).await;
        let client = Client::new(&simulation.host(), trial.cluster.brokers());
        client.create_topic("pulses", 1).await.unwrap();
        let producer = Producer::new(&client, Default::default(), &["pulses"], |_| {}).await.unwrap();
        let read = async |offset, end| {
            let start = vec![(TopicPartition::new("pulses", 0), offset)];
            let mut consumer = Consumer::new(&client, Default::default(), start);
            while consumer.next().await.unwrap().next_offset < end {}
        };
        // The second round is recoded with the dictionary of the first, which a read has brought into memory.
        for (offset, is_away) in [(0, false), (500, true)] {
            trial.cluster.bucket.set_away(is_away);
            for key in (0..500).map(|meter| format!("{:016x}", Tokenizer::new(1).integer(meter).0)) {
                producer.send(producer.topic("pulses").unwrap(), 0, Some(key.as_bytes()), Some(br#"{"n":1}"#), 0).await;
            }
            producer.flush().await.unwrap();
            simulation.sleep(MINUTE).await;
            simulation.within(MINUTE, "the round's records", read(offset, offset + 500)).await;
        }
        processes(&trial, "log").iter().for_each(Process::crash);
        simulation.within(MINUTE, "the records of the outage", read(500, 1000)).await;
        assert!(simulation.host().timeout(SECOND * 20, read(0, 1000)).await.is_err(), "the first round has not moved");
        trial.cluster.bucket.set_away(false);
        simulation.within(MINUTE * 5, "the records in the bucket", read(0, 1000)).await;
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("log-offloads-dictionaries", "the records of the outage").assert_caught(0..3, story);
}

/// If all machines have old disks, only the bucket can show it. Brokers must not count on until it no longer does.
#[test]
fn nothing_moves_to_a_bucket_that_knows_more_than_the_voters() {
    let story = async |simulation: Simulation| {
        // It is a later incarnation's. Any other closes the cluster, which would hide an upload that skips its check.
        let (trial, of_lost_future) = restart_behind_bucket(&simulation, 1 << 51).await;
        trial.cluster.bucket.with_contents(|contents| contents.remove(&of_lost_future));
        trial.finish().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("offload-skips-check", "a newer bucket was changed").assert_caught(0..3, story);
}

#[test]
fn nor_does_it_if_that_is_only_the_very_next_object() {
    check_seeds(0..3, async |simulation| {
        restart_behind_bucket(&simulation, 1).await;
    });
}

/// Starts the cluster again, with an object in its bucket that is so far `ahead` of its last, and sees that nothing moves.
async fn restart_behind_bucket(simulation: &Simulation, ahead: u64) -> (Trial, String) {
    let trial = running(simulation, Shape { has_bucket: true, ..shape() }).await;
    until_more_has_moved(simulation, &trial).await;
    let (cluster, bucket) = (&trial.cluster, &trial.cluster.bucket);
    bucket.set_away(true);
    simulation.sleep(SECOND * 10).await;
    let last = cluster.query(LastObject).await;
    cluster.machines.iter().for_each(Machine::cut_power);
    simulation.sleep(SECOND).await;
    let of_lost_future = weir_store::object_name(cluster.tool().cluster, ExtentId(last.0 + ahead));
    bucket.with_contents(|contents| contents.insert(of_lost_future.clone(), Bytes::new()));
    let before = bucket.ids();
    bucket.set_away(false);
    cluster.machines.iter().for_each(Machine::start);
    simulation.sleep(MINUTE).await;
    assert_eq!((bucket.ids(), cluster.query(LastObject).await), (before, last), "a newer bucket was changed");
    (trial, of_lost_future)
}

/// A producer that has sent eight records, with their numbers for timestamps, which have all moved to the bucket since.
struct Pulses {
    simulation: Simulation,
    client: Client,
    producer: i64,
}

impl Pulses {
    async fn moved(simulation: &Simulation, trial: &Trial) -> Pulses {
        let client = Client::new(&simulation.host(), trial.cluster.brokers());
        client.create_topic("pulses", 1).await.unwrap();
        simulation.sleep(SECOND).await;
        let mut pulses = Pulses { simulation: simulation.clone(), client, producer: 0 };
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        pulses.producer = pulses.connect().await.call(&request).await.unwrap().producer_id.0;
        for number in 0..8 {
            assert_eq!(pulses.send(number).await, Some(number.into()));
        }
        until_all_has_moved(simulation, trial).await;
        pulses
    }

    async fn connect(&self) -> Connection {
        let metadata = self.client.metadata(&["pulses"]).await.unwrap();
        let leader = metadata.leader(&TopicPartition::new("pulses", 0)).unwrap();
        Connection::open(&self.simulation.host(), leader).await.unwrap()
    }

    async fn send(&self, number: i32) -> Option<i64> {
        self.send_as(0, number, number.into()).await?.ok()
    }

    async fn send_as(&self, epoch: i16, first: i32, timestamp: i64) -> Option<Result<i64, ErrorCode>> {
        let mut batch = BatchBuilder::default();
        batch.push(timestamp, None, Some(b"pulse"));
        let batch = batch.finish(Compression::None, Some(Sequence { producer: self.producer, epoch, first }));
        let data = PartitionProduceData::default().with_records(Some(batch.bytes().clone()));
        let topic = TopicProduceData::default().with_name(TopicName("pulses".into())).with_partition_data(vec![data]);
        let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(10_000).with_topic_data(vec![topic]);
        let answer = self.connect().await.call(&request).await.ok()?.responses.remove(0).partition_responses.remove(0);
        Some(ErrorCode::try_from_code(answer.error_code).map_or(Ok(answer.base_offset), Err))
    }
}

// Expected to fail: see docs/known-issues.md. Only the stored records show whether an old number is that of a retry.
#[test]
#[should_panic(expected = "the retry waits for the bucket")]
fn a_retry_of_records_that_have_moved_is_answered_without_the_bucket() {
    check_seeds(0..1, async |simulation| {
        let trial = offloading(&simulation).await;
        let pulses = Pulses::moved(&simulation, &trial).await;
        trial.cluster.bucket.set_away(true);
        simulation.sleep(SECOND * 30).await;
        assert_eq!([pulses.send(7).await, pulses.send(8).await], [Some(7), Some(8)]);
        let in_outage = simulation.host().timeout(MINUTE, pulses.send(0)).await;
        trial.cluster.bucket.set_away(false);
        simulation.sleep(MINUTE).await;
        assert_eq!(pulses.send(0).await, Some(0));
        assert!(matches!(in_outage, Ok(Some(0))), "the retry waits for the bucket");
    });
}

#[test]
fn a_duplicate_of_records_that_have_moved_is_refused_and_a_later_record_needs_no_bucket() {
    check_seeds(0..1, async |simulation| {
        let trial = offloading(&simulation).await;
        let pulses = Pulses::moved(&simulation, &trial).await;
        // The brokers are starting again.
        simulation.sleep(SECOND * 30).await;
        assert_eq!(pulses.send_as(1, 0, 6).await, Some(Err(ErrorCode::InvalidRecord)));
        trial.cluster.bucket.set_away(true);
        simulation.sleep(SECOND * 30).await;
        assert_eq!(pulses.send_as(2, 0, 7).await, Some(Err(ErrorCode::NotEnoughReplicas)));
        assert_eq!(pulses.send_as(3, 0, 8).await, Some(Ok(8)));
    });
}

fn shape() -> Shape {
    let mut shape = Shape::usual(2).offloading_log();
    (shape.job.interval, shape.job.partitions, shape.log.tail_bytes) = (SECOND, 2, 0);
    shape
}

/// A cluster that has some of its log in the bucket, and nothing else.
pub(super) async fn offloading(simulation: &Simulation) -> Trial {
    offload_some(simulation, running(simulation, shape()).await).await
}

/// The same, but all recoded log gathers in extents on the stores first. So its objects have several blocks.
pub(super) async fn offloading_from_stores(simulation: &Simulation) -> Trial {
    let trial = running(simulation, shape()).await;
    trial.cluster.bucket.set_least_bytes(u64::MAX);
    offload_some(simulation, trial).await
}

async fn offload_some(simulation: &Simulation, trial: Trial) -> Trial {
    trial.input.quicken();
    simulation.sleep(SECOND * 30).await;
    until_more_has_moved(simulation, &trial).await;
    trial
}

/// Has the brokers copy all topics to segments.
pub(super) async fn keep_for_ever(simulation: &Simulation, trial: &Trial) {
    let meta = Meta::join(&simulation.host(), trial.cluster.tool()).await;
    for name in trial.cluster.query(Survey).await.0.topics.into_keys() {
        let changes = [("retention.ms".to_owned(), Some("-1".to_owned()))].into();
        meta.execute(ConfigureTopic { name, changes, is_trial: false }).await.unwrap();
    }
}

pub(super) async fn until_more_has_moved(simulation: &Simulation, trial: &Trial) {
    let before = trial.cluster.query(Census).await.offloaded_bytes;
    let moving = async {
        while trial.cluster.query(Census).await.offloaded_bytes <= before {
            simulation.sleep(SECOND).await;
        }
    };
    simulation.within(MINUTE * 10, "more of the log to move", moving).await;
}

pub(super) async fn until_all_has_moved(simulation: &Simulation, trial: &Trial) {
    trial.input.stop();
    simulation.sleep(MINUTE).await;
    // They may have read ahead.
    processes(trial, "log").iter().for_each(Process::crash);
}

/// Waits until the oldest readings, or any later ones, are given for offset 0.
async fn read_first(simulation: &Simulation, trial: &Trial) {
    let client = Client::new(&simulation.host(), trial.cluster.brokers());
    let mut consumer = Consumer::new(&client, Default::default(), vec![(TopicPartition::new("readings", 0), 0)]);
    while consumer.next().await.unwrap().next_offset == 0 {}
}
