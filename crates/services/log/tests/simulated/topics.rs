//! Changing and deleting topics and records, as Kafka's tools do.

use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::*;
use weir_catalog::references::Miscounted;
use weir_kafka::{ErrorCode, Position};
use weir_simulator::check_seeds;

use crate::groups::{GROUP, committed};
use crate::world::*;

fn outcome(code: i16) -> Result<(), ErrorCode> {
    ErrorCode::try_from_code(code).map_or(Ok(()), Err)
}

pub fn configuring(values: &[(&'static str, &str)]) -> IncrementalAlterConfigsRequest {
    let configs = values.iter().map(|&(name, value)| {
        AlterableConfig::default().with_name(name.into()).with_value(Some(value.to_owned().into()))
    });
    let resource = AlterConfigsResource::default().with_resource_type(2).with_resource_name(TOPIC.into());
    IncrementalAlterConfigsRequest::default().with_resources(vec![resource.with_configs(configs.collect())])
}

pub async fn configure(world: &World, values: &[(&'static str, &str)]) -> Result<(), ErrorCode> {
    let request = configuring(values);
    // Some stories crash brokers.
    for _ in 0..60 {
        let mut connection = world.connect().await;
        // A connection's first request undoes nothing.
        for is_first in [true, false] {
            let Ok(response) = connection.call(&request).await else { break };
            match outcome(response.responses[0].error_code) {
                Err(ErrorCode::NotController) if is_first => {}
                outcome => return outcome,
            }
        }
        world.simulation.sleep(seconds(1)).await;
    }
    panic!("60 connections were closed on a change of settings");
}

pub async fn setting(world: &World, name: &'static str) -> String {
    let resource = DescribeConfigsResource::default().with_resource_type(2).with_resource_name(TOPIC.into());
    let resources = vec![resource.with_configuration_keys(Some(vec![name.into()]))];
    let response = world.connect().await.call(&DescribeConfigsRequest::default().with_resources(resources)).await;
    response.unwrap().results[0].configs[0].value.as_deref().unwrap().to_owned()
}

pub fn deleting_records(before: i64) -> DeleteRecordsRequest {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(before)];
    let topic = DeleteRecordsTopic::default().with_name(topic_name(TOPIC)).with_partitions(partitions);
    DeleteRecordsRequest::default().with_topics(vec![topic])
}

async fn delete_records(world: &World, before: i64) -> Result<i64, ErrorCode> {
    let response = world.connect().await.call(&deleting_records(before)).await.unwrap();
    let answer = &response.topics[0].partitions[0];
    outcome(answer.error_code).map(|()| answer.low_watermark)
}

pub async fn delete_topic(world: &World) -> Result<(), ErrorCode> {
    let request = DeleteTopicsRequest::default().with_topic_names(vec![topic_name(TOPIC)]);
    outcome(world.connect_to(&world.cluster.machines[4]).await.call(&request).await.unwrap().responses[0].error_code)
}

pub async fn fill(world: &World, values: &[&str]) {
    let (mut connection, first) = (world.connect().await, world.new_producer().await);
    for (number, value) in (0..).zip(values) {
        write(&mut connection, produce(batch(value, 0, Some(first.after(number))))).await.unwrap();
    }
}

pub async fn commit(world: &World, group: &str, offset: i64) {
    world.client.commit_offsets(group, &[(world.partitions[0].clone(), offset)]).await.unwrap();
}

#[test]
fn a_setting_is_honoured_or_refused_with_all_beside_it() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        assert_eq!(
            configure(&world, &[("retention.ms", " +060000"), ("cleanup.policy", "delete, compact")]).await,
            Ok(())
        );
        for bad in [
            ("retention.ms", "-2"),
            ("retention.ms", "1h"),
            ("max.compaction.lag.ms", "0"),
            ("message.timestamp.before.max.ms", "1"),
            ("message.timestamp.after.max.ms", "1"),
            ("message.timestamp.type", "LogAppendTime"),
            ("min.insync.replicas", "4"),
            ("retension.ms", "1"),
        ] {
            assert_eq!(configure(&world, &[("cleanup.policy", "delete"), bad]).await, Err(ErrorCode::InvalidConfig));
        }
        assert_eq!(setting(&world, "retention.ms").await, "60000");
        assert_eq!(setting(&world, "cleanup.policy").await, "compact,delete");

        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        let mut send = async |sequence| write(&mut connection, produce(batch("a reading", 0, Some(sequence)))).await;
        assert_eq!(send(first).await, Ok(0));
        configure(&world, &[("max.message.bytes", "70")]).await.unwrap();
        simulation.sleep(seconds(1)).await;
        assert_eq!(send(first).await, Ok(0), "a retry of what is stored is not refused");
        assert_eq!(send(first.after(1)).await, Err(ErrorCode::MessageTooLarge));
    });
}

pub async fn delete_settings(world: &World, names: &[&'static str], and_set: &[(&'static str, &str)]) {
    let mut request = configuring(and_set);
    let deletions =
        names.iter().map(|&name| AlterableConfig::default().with_name(name.into()).with_config_operation(1));
    request.resources[0].configs.extend(deletions);
    let response = world.greet(&world.leader().await).await.unwrap().call(&request).await.unwrap();
    assert_eq!(outcome(response.responses[0].error_code), Ok(()));
}

#[test]
fn what_a_mirror_sets_and_deletes_is_taken_and_lets_no_more_in() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let values = [
            ("retention.ms", "-1"),
            ("flush.ms", "1"),
            ("compression.type", "zstd"),
            ("preallocate", "true"),
            ("max.message.bytes", "9999999"),
            ("message.timestamp.after.max.ms", "9223372036854775807"),
        ];
        delete_settings(&world, &["segment.jitter.ms", "some.later.setting"], &values).await;
        for (name, value) in values {
            assert_eq!(setting(&world, name).await, value);
        }
        let mut connection = world.connect().await;
        let (large, early) = (batch(&"x".repeat(2 << 20), 0, None), batch("a reading", i64::MAX / 2, None));
        assert_eq!(write(&mut connection, produce(large)).await, Err(ErrorCode::MessageTooLarge));
        assert_eq!(write(&mut connection, produce(early)).await, Err(ErrorCode::InvalidTimestamp));
    });
}

#[test]
fn records_are_deleted_only_as_far_as_every_hold_has_read() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["a", "b", "c", "d"]).await;
        commit(&world, "hold:job", 2).await;
        assert_eq!(delete_records(&world, 3).await, Err(ErrorCode::PolicyViolation));
        assert_eq!(delete_records(&world, -1).await, Err(ErrorCode::PolicyViolation));
        assert_eq!(delete_records(&world, 5).await, Err(ErrorCode::OffsetOutOfRange));
        assert_eq!(world.values().await, ["a", "b", "c", "d"]);

        assert_eq!(delete_records(&world, 2).await, Ok(2));
        assert_eq!(delete_records(&world, 1).await, Ok(2));
        let response = world.connect().await.call(&fetch(1)).await.unwrap();
        assert_eq!(outcome(response.responses[0].partitions[0].error_code), Err(ErrorCode::OffsetOutOfRange));
        assert_eq!(world.read(0, 2, Default::default()).await.unwrap(), ["c", "d"]);

        commit(&world, "hold:job", 4).await;
        assert_eq!(delete_topic(&world).await, Err(ErrorCode::PolicyViolation));
        assert_eq!(configure(&world, &[("cleanup.policy", "compact")]).await, Err(ErrorCode::PolicyViolation));
    });
}

#[test]
fn a_topic_that_is_made_again_has_nothing_of_the_deleted_one() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        fill(&world, &["old", "older"]).await;
        commit(&world, GROUP, 2).await;
        commit(&world, "hold:audit", 1).await;
        assert_eq!(delete_topic(&world).await, Err(ErrorCode::PolicyViolation));
        commit(&world, "hold:audit", -1).await;

        let mut writer = world.connect().await;
        writer.send(&produce(batch("racing", 0, Some(world.new_producer().await)))).await.unwrap();
        assert_eq!(delete_topic(&world).await, Ok(()));
        assert_eq!(delete_topic(&world).await, Err(ErrorCode::UnknownTopicOrPartition));
        _ = fate(&mut writer).await;
        simulation.sleep(seconds(1)).await;
        assert_eq!(write(&mut writer, produce(batch("late", 0, None))).await, Err(ErrorCode::UnknownTopicOrPartition));

        world.client.create_topic(TOPIC, 1).await.unwrap();
        fill(&world, &["new"]).await;
        let origin = world.offset(Position::Earliest).await;
        assert!(matches!(origin, 2 | 3), "the former topic had two records and perhaps the racing one, not {origin}");
        assert_eq!((world.offset(Position::Latest).await, committed(&world).await), (origin + 1, None));
        assert_eq!(world.values_from(origin).await, ["new"]);
        simulation.sleep(seconds(20)).await;
        assert!(world.cluster.meta.query(Miscounted).await.is_empty());
    });
}
