use std::time::Duration;

use kafka_protocol::messages::{DeleteGroupsRequest, GroupId};
use weir_kafka::{Consumer, ConsumerSettings, Error, ErrorCode, Position};
use weir_log::{LogLimits, LogPolicy, Retention, Settings};
use weir_simulator::{Limp, PlantedBug, Simulation, check_seeds};

use crate::world::*;

/// Makes a short log look like a long one: a deep index, many extents, and nothing in memory.
async fn shrunken(simulation: &Simulation, retention: Retention, adjust: impl Fn(&mut Settings)) -> World {
    let policy = LogPolicy { retention, page_entries: 3, ..LogPolicy::default() };
    let shrink = |settings: &mut Settings| {
        (settings.tail_bytes, settings.extents.roll_bytes) = (0, 20_000);
        adjust(settings);
    };
    World::start_with(simulation, 1, policy, LogLimits::default(), shrink).await
}

/// Writes each number as a record with ten times that as its timestamp, in a flush of its own.
async fn write_numbers(world: &World, numbers: std::ops::Range<i64>) {
    let mut connection = world.connect().await;
    for number in numbers {
        assert_eq!(write(&mut connection, produce(batch(&number.to_string(), number * 10, None))).await, Ok(number));
    }
}

fn texts(numbers: std::ops::Range<i64>) -> Vec<String> {
    numbers.map(|number| number.to_string()).collect()
}

#[test]
fn a_batch_is_read_from_disks_that_take_a_quarter_of_a_minute_for_it() {
    check_seeds(0..2, async |simulation| {
        let world = shrunken(&simulation, Retention::default(), |_| {}).await;
        let value = String::from_iter((0..900_000).map(|_| char::from(simulation.number(33..=126) as u8)));
        assert_eq!(write(&mut world.connect().await, produce(batch(&value, 0, None))).await, Ok(0));
        simulation.sleep(seconds(5)).await;
        let limp = Limp { disk_throughput: Some(60_000), ..Limp::default() };
        world.cluster.machines.iter().for_each(|machine| machine.set_limp(limp));
        let read = simulation.host().timeout(seconds(1200), world.read(0, 0, Default::default())).await;
        assert!(read.expect("the batch is never read").unwrap() == [value]);
    });
}

#[test]
fn every_offset_and_timestamp_is_found_through_the_index() {
    check_seeds(0..4, async |simulation| {
        let world = shrunken(&simulation, Retention::default(), |_| {}).await;
        write_numbers(&world, 0..100).await;
        for number in 0..100 {
            let settings = ConsumerSettings { max_bytes: simulation.pick(&[1, 300, 1 << 20]), ..Default::default() };
            assert_eq!(world.read(0, number, settings).await.unwrap(), texts(number..100));
            assert_eq!(world.offset(Position::Timestamp(number * 10 - 5)).await, number);
        }
        assert_eq!(world.offset(Position::Timestamp(991)).await, -1);
        assert!(matches!(world.read(0, 101, Default::default()).await, Err(Error::OffsetOutOfRange { .. })));
        assert!(simulation.times_reached("log-reads-pages") > 0);
    });
}

#[test]
fn a_consumer_that_keeps_up_is_woken_and_served_from_memory() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect().await;
        connection.send(&fetch(0).with_max_wait_ms(30_000).with_min_bytes(1)).await.unwrap();
        simulation.sleep(seconds(5)).await;
        write_numbers(&world, 0..1).await;
        let response = connection.receive::<kafka_protocol::messages::FetchRequest>();
        let response = simulation.within(Duration::from_millis(50), "the answer", response).await.unwrap();
        assert_eq!(response.responses[0].partitions[0].high_watermark, 1);
        assert_eq!(world.values().await, ["0"]);
        assert_eq!(simulation.times_reached("log-reads-history"), 0);
    });
}

#[test]
fn a_client_that_waits_for_each_answer_is_not_held_to_the_flush_interval() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.flush_interval = seconds(1)).await;
        simulation.within(seconds(20), "writing one at a time", write_numbers(&world, 0..100)).await;
    });
}

#[test]
fn a_consumer_without_partitions_waits() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut consumer = Consumer::new(&world.client, ConsumerSettings::default(), Vec::new());
        assert!(simulation.host().timeout(seconds(5), consumer.next()).await.is_err());
        assert!(consumer.is_caught_up());
    });
}

#[test]
fn no_client_of_an_open_cluster_can_delete_the_jobs_hold() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        for (group, expected) in [("hold:job", Some(0)), ("hold:other", None)] {
            world.client.commit_offsets(group, &[(world.partitions[0].clone(), 0)]).await.unwrap();
            let request = DeleteGroupsRequest::default().with_groups_names(vec![GroupId(group.into())]);
            let response = world.connect_to_coordinator(group).await.call(&request).await.unwrap();
            assert_eq!(response.results[0].error_code == 0, expected.is_none());
            assert_eq!(world.client.fetch_offsets(group, &world.partitions).await.unwrap(), [expected]);
        }
    });
}

async fn hold_retention_back(simulation: Simulation) {
    let retention = Retention { age_ms: 60_000, ..Retention::default() };
    let world = shrunken(&simulation, retention, |settings| settings.extents.roll_age = seconds(30)).await;
    let commit =
        async |group, offset| world.client.commit_offsets(group, &[(world.partitions[0].clone(), offset)]).await;
    commit("hold:job", 0).await.unwrap();
    commit("casual", 0).await.unwrap();
    for round in 0..4 {
        write_numbers(&world, round * 10..round * 10 + 10).await;
        simulation.sleep(seconds(10)).await;
    }
    commit("hold:job", 25).await.unwrap();
    assert_eq!(world.offset(Position::Earliest).await, 0, "nothing is a minute old yet");

    simulation.sleep(seconds(120)).await;
    let start = world.offset(Position::Earliest).await;
    assert!((20..=25).contains(&start), "the log starts at {start}");
    assert_eq!(world.read(0, start, Default::default()).await.unwrap(), texts(start..40));
    assert_eq!(world.offset(Position::Timestamp(0)).await, start);
    assert!(matches!(world.read(0, start - 1, Default::default()).await, Err(Error::OffsetOutOfRange { .. })));
    assert_eq!(world.client.fetch_offsets("hold:job", &world.partitions).await.unwrap(), [Some(25)]);
    assert_eq!(world.client.fetch_offsets("nobody", &world.partitions).await.unwrap(), [None]);

    commit("hold:job", -1).await.unwrap();
    simulation.sleep(seconds(10)).await;
    assert_eq!(world.offset(Position::Earliest).await, 40);
    assert_eq!(world.cluster.health().await.extents, 0);
    write_numbers(&world, 40..50).await;
    assert_eq!(world.read(0, 40, Default::default()).await.unwrap(), texts(40..50));
}

#[test]
fn retention_deletes_old_records_but_never_passes_a_hold() {
    check_seeds(0..10, hold_retention_back);
    PlantedBug::new("log-ignores-holds", "the log starts at").assert_caught(0..1, hold_retention_back);
}

#[test]
fn a_client_takes_nothing_from_the_brokers_of_another_cluster() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let count = async |id: &str| {
            let client = world.client.clone().only_of_cluster(id);
            client.at_most(seconds(10), client.partition_count(TOPIC)).await.map_err(|error| error.to_string())
        };
        assert_eq!(count(&world.cluster.meta.cluster().log_id()).await, Ok(1));
        assert!(count("another").await.unwrap_err().contains("of another cluster"));
    });
}

#[test]
fn a_partition_that_cannot_be_read_fails_no_other_of_its_fetch() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 4, |settings| settings.tail_bytes = 0).await;
        let (mut connection, mut both) = (world.connect().await, fetch(0));
        for (number, value) in [(0, b"doomed"), (1, b"spared")] {
            let mut builder = weir_kafka::BatchBuilder::default();
            builder.push(0, None, Some(value));
            let mut request = produce(builder.finish(weir_kafka::Compression::None, None).bytes().clone());
            request.topic_data[0].partition_data[0].index = number;
            write(&mut connection, request).await.unwrap();
        }
        world.replace_on_disks(b"doomed", b"DOOMED");
        let second = both.topics[0].partitions[0].clone().with_partition(1);
        both.topics[0].partitions.push(second);
        let answers = connection.call(&both).await.unwrap().responses.remove(0).partitions;
        assert_eq!([answers[0].error_code, answers[1].error_code], [ErrorCode::KafkaStorageError.code(), 0]);
        assert!(answers[1].records.as_ref().is_some_and(|records| !records.is_empty()));
    });
}
