//! Requests that name a topic by its id.

use kafka_protocol::messages::{delete_topics_request::DeleteTopicState, metadata_request::MetadataRequestTopic, *};
use weir_kafka::ErrorCode::UnknownTopicId;
use weir_kafka::{Batch, Client, Consumer, ConsumerSettings, Error, OutsideKafka, TopicId};
use weir_simulator::simulate;

use crate::late::{creating, tool};
use crate::recreated::make_again_with;
use crate::topics::fill;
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
