//! Requests that name a topic by its id.

use kafka_protocol::messages::{delete_topics_request::DeleteTopicState, metadata_request::MetadataRequestTopic, *};
use weir_catalog::log::{CreateTopic, DeleteTopic, PartitionId};
use weir_kafka::ErrorCode::UnknownTopicId;
use weir_kafka::{Batch, Client, Consumer, ConsumerSettings, Error, OutsideKafka, TopicId};
use weir_simulator::simulate;

use crate::late::{creating, tool};
use crate::one_leader::{call_as, who_leads};
use crate::recreated::make_again_with;
use crate::topics::fill;
use crate::undeleted::{bring_back_the_first, delete};
use crate::world::*;

async fn id_of(world: &World, topic: &str) -> TopicId {
    world.client.metadata(&[topic]).await.unwrap().ids[topic]
}

fn fetch_by(id: TopicId) -> FetchRequest {
    let mut request = fetch(0);
    (request.topics[0].topic, request.topics[0].topic_id) = (TopicName::default(), id);
    request
}

#[test]
fn each_request_finds_the_topic_of_its_id_and_no_later_one_of_that_name() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let created = tool(&world).await.call_in(7, &creating("other")).await.unwrap().topics[0].topic_id;
        let former = id_of(&world, TOPIC).await;
        make_again_with(&world, 2).await;
        let present = id_of(&world, TOPIC).await;
        assert_eq!(created, id_of(&world, "other").await);
        assert!(created != former && former != present && present != created);

        let mut connection = tool(&world).await;
        for version in 10..=12 {
            let asked = [present, former].map(|id| MetadataRequestTopic::default().with_topic_id(id));
            let request = MetadataRequest::default().with_topics(Some(asked.into()));
            let topics = connection.call_in(version, &request).await.unwrap().topics;
            let found = Vec::from_iter(topics.iter().map(|it| (it.topic_id, it.error_code, it.partitions.len())));
            assert_eq!(found, [(present, 0, 1), (former, UnknownTopicId.code(), 0)]);
            assert_eq!(topics[0].name, Some(topic_name(TOPIC)));
        }
        for (id, code, records) in [(former, UnknownTopicId.code(), 0), (present, 0, 2)] {
            let mut topic = connection.call_in(13, &fetch_by(id)).await.unwrap().responses.remove(0);
            let data = topic.partitions.remove(0);
            let count: i32 = Batch::all_in(data.records.unwrap_or_default()).map(|it| it.record_count()).sum();
            assert_eq!((topic.topic_id, data.error_code, count), (id, code, records));

            let request =
                DeleteTopicsRequest::default().with_topics(vec![DeleteTopicState::default().with_topic_id(id)]);
            let result = connection.call_in(6, &request).await.unwrap().responses.remove(0);
            assert_eq!((result.topic_id, result.error_code), (id, code));
            assert_eq!(world.client.partition_count(TOPIC).await.is_ok(), id == former);
        }
    });
}

#[test]
fn a_job_of_another_cluster_reads_through_crashes_and_stops_at_a_recreated_topic() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        make_again_with(&world, 2).await;
        let client = Client::outside(&simulation.host(), &OutsideKafka::at(world.brokers.addresses().remove(0)));
        let (topic_ids, witness_group) = ([(TOPIC.into(), id_of(&world, TOPIC).await)].into(), Some("witness".into()));
        let settings = ConsumerSettings { topic_ids, witness_group, ..Default::default() };
        let mut reader = Consumer::new(&client, settings, vec![(world.partitions[0].clone(), 0)]);
        let mut read_to = async |end| {
            loop {
                let fetched = reader.next().await?;
                assert!(fetched.first_missing(&[]).is_none() && fetched.next_offset <= end);
                if fetched.next_offset == end {
                    return Ok(());
                }
            }
        };
        assert_eq!(read_to(5).await, Ok(()));
        world.leader().await.process("log").crash();
        simulation.sleep(seconds(10)).await;
        fill(&world, &["more"]).await;
        assert_eq!(read_to(6).await, Ok(()));
        make_again_with(&world, 1).await;
        assert_eq!(read_to(7).await, Err(Error::TopicDeleted(TOPIC.into())));
    });
}

async fn told_to(client: &'static str, world: &World) -> metadata_response::MetadataResponseTopic {
    call_as(client, world, 12, who_leads()).await.topics.remove(0)
}

#[test]
fn franz_go_is_told_one_id_for_all_topics_of_a_name() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (told, own) = (told_to("kgo", &world).await.topic_id, id_of(&world, TOPIC).await);
        make_again_with(&world, 1).await;
        assert!(!told.is_nil() && told_to("kgo", &world).await.topic_id == told);
        assert_ne!(told_to("rdkafka", &world).await.topic_id, own);
        let by_id =
            || MetadataRequest::default().with_topics(Some(vec![MetadataRequestTopic::default().with_topic_id(told)]));
        assert_eq!(call_as("kgo", &world, 12, by_id()).await.topics[0].name, Some(topic_name(TOPIC)));
        assert_eq!(call_as("rdkafka", &world, 12, by_id()).await.topics[0].error_code, UnknownTopicId.code());
        delete(&world).await;
        bring_back_the_first(&world).await;
        assert_eq!(told_to("kgo", &world).await.topic_id, told);
    });
}

#[test]
fn while_the_cluster_can_go_back_clients_are_told_nothing_that_0_3_0_would_take_away() {
    simulate(0, async |simulation| {
        let world = World::start_at_second_version(&simulation).await;
        let told = told_to("kgo", &world).await;
        assert_eq!((told.topic_id, told.partitions[0].leader_epoch), (TopicId::nil(), -1));
        assert!(!told_to("rdkafka", &world).await.topic_id.is_nil());

        // As 0.3.0 does it.
        let meta = &world.cluster.meta;
        meta.execute(DeleteTopic { first: PartitionId(0) }).await.unwrap();
        meta.execute(CreateTopic { name: TOPIC.into(), partitions: 1, ..Default::default() }).await.unwrap();
        let epoch = (1 << 30) + 1;
        assert_eq!(told_to("kgo", &world).await.partitions[0].leader_epoch, epoch);
        for (of_position, end) in [(epoch - 1, 0), (epoch, i64::MAX)] {
            use offset_for_leader_epoch_request::{OffsetForLeaderPartition, OffsetForLeaderTopic};
            let partition = OffsetForLeaderPartition::default().with_leader_epoch(of_position);
            let topic = OffsetForLeaderTopic::default().with_topic(topic_name(TOPIC)).with_partitions(vec![partition]);
            let request = OffsetForLeaderEpochRequest::default().with_topics(vec![topic]);
            assert_eq!(call_as("kgo", &world, 4, request).await.topics[0].partitions[0].end_offset, end);
        }
    });
}
