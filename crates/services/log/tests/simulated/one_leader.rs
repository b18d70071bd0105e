//! A client that speaks like kafkajs is served by one broker for all partitions.

use bytes::BytesMut;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{ApiVersionsRequest, MetadataRequest, ProduceRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use weir_kafka::ErrorCode::{MessageTooLarge, NotEnoughReplicas, NotLeaderOrFollower, RequestTimedOut};
use weir_kafka::{Batch, Connection, ErrorCode, Sequence};
use weir_simulator::{Machine, check_seeds};

use crate::topics::{deleting_records, fill};
use crate::world::*;

pub fn who_leads() -> MetadataRequest {
    let topic = MetadataRequestTopic::default().with_name(Some(topic_name(TOPIC)));
    MetadataRequest::default().with_topics(Some(vec![topic]))
}

/// The id and the machine of the one leader that `asked` names.
async fn only_leader(world: &World, asked: &Machine) -> (i32, Machine) {
    let answer = world.connect_to(asked).await.call_in(6, &who_leads()).await.unwrap();
    let [first, second] = [0, 1].map(|number| answer.topics[0].partitions[number].leader_id);
    assert_eq!(first, second);
    (first.0, world.simulation.machine(&answer.brokers.iter().find(|it| it.node_id == first).unwrap().host))
}

async fn second_leader(world: &World) -> Machine {
    let metadata = world.client.metadata(&[TOPIC]).await.unwrap();
    world.simulation.machine(&metadata.leader(&world.partitions[1]).unwrap().host)
}

async fn send(connection: &mut Connection, values: [&str; 2], sequence: Sequence) -> [Option<ErrorCode>; 2] {
    send_to(TOPIC, connection, values, sequence).await
}

/// One request with a value for each partition.
fn to_both(topic: &'static str, values: [&str; 2], sequence: Sequence) -> ProduceRequest {
    let [mut request, second] = values.map(|value| produce(batch(value, 0, Some(sequence))));
    request.topic_data[0].partition_data.push(second.topic_data[0].partition_data[0].clone().with_index(1));
    request.topic_data[0].name = topic_name(topic);
    request
}

async fn send_to(
    topic: &'static str,
    connection: &mut Connection,
    values: [&str; 2],
    sequence: Sequence,
) -> [Option<ErrorCode>; 2] {
    let answer = connection.call_in(7, &to_both(topic, values, sequence)).await.unwrap();
    let of = |number| answer.responses[0].partition_responses.iter().find(|it| it.index == number).unwrap();
    [0, 1].map(|number| ErrorCode::try_from_code(of(number).error_code))
}

async fn expect_in_both(world: &World, values: &[&str]) {
    for number in 0..2 {
        assert_eq!(world.read(number, 0, Default::default()).await.unwrap(), values);
    }
}

#[test]
fn an_answer_about_all_topics_names_the_one_leader_too() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let answer = world.connect().await.call_in(6, &who_leads().with_topics(None)).await.unwrap();
        let [first, second] = [0, 1].map(|number| answer.topics[0].partitions[number].leader_id);
        assert_eq!(first, second);
    });
}

#[test]
fn the_one_leader_keeps_its_id_when_another_broker_takes_over() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let (producer, other) = (world.new_producer().await, second_leader(&world).await);
        let (id, first) = only_leader(&world, &other).await;
        assert_eq!(send(&mut world.connect_to(&first).await, ["a"; 2], producer).await, [None; 2]);
        first.process("log").stop();
        simulation.sleep(seconds(5)).await;
        let (next_id, next) = only_leader(&world, &other).await;
        assert_eq!(next_id, id);
        assert_eq!(send(&mut world.connect_to(&next).await, ["a"; 2], producer).await, [None; 2]);
        assert_eq!(send(&mut world.connect_to(&next).await, ["b"; 2], producer.after(1)).await, [None; 2]);
        expect_in_both(&world, &["a", "b"]).await;
    });
}

#[test]
fn a_call_that_is_half_stored_keeps_its_numbers_from_the_next() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        assert_eq!(send(&mut connection, ["a"; 2], producer).await, [None; 2]);
        second_leader(&world).await.process("log").pause();
        assert_eq!(send(&mut connection, ["b"; 2], producer.after(1)).await, [None, Some(RequestTimedOut)]);
        simulation.sleep(seconds(5)).await;
        world.client.create_topic("other", 2).await.unwrap();
        for connection in [&mut connection, &mut world.connect().await] {
            assert_eq!(send_to("other", connection, ["unrelated"; 2], producer).await, [None; 2]);
            assert_eq!(send(connection, ["c"; 2], producer.after(1)).await, [Some(NotEnoughReplicas); 2]);
        }
        assert_eq!(send(&mut connection, ["b"; 2], producer.after(1)).await, [None; 2]);
        assert_eq!(send(&mut connection, ["c"; 2], producer.after(2)).await, [None; 2]);
        expect_in_both(&world, &["a", "b", "c"]).await;
    });
}

#[test]
fn a_client_that_sends_no_records_is_refused_and_made_to_look_the_leader_up_afresh() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let mut connection = world.connect().await;
        let before = connection.call_in(6, &who_leads()).await.unwrap().brokers.pop().unwrap();
        let answer = connection.call_in(7, &ProduceRequest::default().with_acks(-1)).await.unwrap();
        assert_eq!(answer.responses[0].partition_responses[0].error_code, NotLeaderOrFollower.code());
        let after = connection.call_in(6, &who_leads()).await.unwrap().brokers.pop().unwrap();
        assert!(after.node_id == before.node_id && after.rack != before.rack);
    });
}

#[test]
fn a_refused_record_uses_up_no_number_of_another_partition() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        let large = "x".repeat(2 << 20);
        // The retriable error must not put the final one off, in this answer or the next.
        for _ in 0..2 {
            let errors = send(&mut connection, ["small", &large], producer).await;
            assert_eq!(errors, [Some(NotEnoughReplicas), Some(MessageTooLarge)]);
        }
        assert_eq!(send(&mut connection, ["a"; 2], producer).await, [None; 2]);
        expect_in_both(&world, &["a"]).await;
    });
}

#[test]
fn the_final_error_of_a_request_comes_first_whichever_topic_and_partition_have_it() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        world.client.create_topic("other", 2).await.unwrap();
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        let mut request = to_both(TOPIC, ["small"; 2], producer);
        request.topic_data.extend(to_both("other", ["small", &"x".repeat(2 << 20)], producer).topic_data);
        let topics = connection.call_in(7, &request).await.unwrap().responses;
        assert_eq!((topics[0].name.as_str(), topics[0].partition_responses[0].index), ("other", 1));
        let codes = Vec::from_iter(topics.iter().flat_map(|it| &it.partition_responses).map(|it| it.error_code));
        assert_eq!(
            codes,
            [MessageTooLarge, NotEnoughReplicas, NotEnoughReplicas, NotEnoughReplicas].map(|it| it.code())
        );
    });
}

/// With any error, a client that heeds each answer would take it for unstored, or send it again under a new id.
#[test]
fn a_retry_of_a_stored_batch_is_acknowledged_beside_a_refused_one() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        assert_eq!(write(&mut connection, produce(batch("a", 0, Some(producer)))).await, Ok(0));
        assert_eq!(send(&mut connection, ["a", &"x".repeat(2 << 20)], producer).await, [None, Some(MessageTooLarge)]);
        assert_eq!(world.values().await, ["a"]);
    });
}

#[test]
fn a_fetch_waits_for_the_records_of_another_leader() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let (producer, mut reader) = (world.new_producer().await, world.connect_to(&second_leader(&world).await).await);
        let (request, began) = (fetch(0).with_max_wait_ms(20_000).with_min_bytes(1), simulation.host().now());
        let (answer, _) = futures::join!(reader.call_in(11, &request), async {
            simulation.sleep(seconds(2)).await;
            write(&mut world.connect().await, produce(batch("a", 0, Some(producer)))).await.unwrap()
        });
        let records = answer.unwrap().responses[0].partitions[0].records.clone().unwrap();
        assert_eq!(Batch::all_in(records).map(|it| it.record_count()).sum::<i32>(), 1);
        assert!(simulation.host().now() - began < seconds(3));

        // Other clients are sent to the leader.
        reader.call_in(0, &ApiVersionsRequest::default()).await.unwrap();
        let answer = reader.call_in(11, &request).await.unwrap();
        assert_eq!(answer.responses[0].partitions[0].error_code, NotLeaderOrFollower.code());
    });
}

#[test]
fn another_leader_serves_no_record_whose_deletion_is_confirmed() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let (leader, mut reader) = (world.leader().await, world.connect().await);
        fill(&world, &["a", "b", "c"]).await;
        let mut tool = world.greet(&second_leader(&world).await).await.unwrap();
        let mut delete = async |before| {
            let answer = tool.call_in(1, &deleting_records(before)).await.unwrap();
            ErrorCode::try_from_code(answer.topics[0].partitions[0].error_code)
        };
        assert_eq!(delete(1).await, None);
        let answer = reader.call(&fetch(0)).await.unwrap().responses.remove(0).partitions.remove(0);
        assert_eq!(answer.error_code, ErrorCode::OffsetOutOfRange.code(), "a deleted record is served");

        simulation.block_port(&second_leader(&world).await, &leader, weir_log::SimulatedBrokers::PORT);
        assert_eq!(delete(2).await, Some(RequestTimedOut));
    });
}

/// Set to an old version of Kafka, they send no greeting, and their requests have the versions of kafkajs's.
#[test]
fn sarama_is_shown_the_true_leaders_and_the_batches_of_any_named_client_fail_one_by_one() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        for name in ["sarama", "sarama-replacement", "kafka-python-producer-1"] {
            let partitions = call_as(name, &world, 6, who_leads()).await.topics.remove(0).partitions;
            assert_eq!(partitions[0].leader_id != partitions[1].leader_id, name == "sarama");
            let request = to_both(TOPIC, ["small", &"x".repeat(2 << 20)], world.new_producer().await);
            assert_eq!(call_as(name, &world, 7, request).await.responses[0].partition_responses[0].error_code, 0);
        }
    });
}

pub async fn call_as<R: Request>(name: &str, world: &World, version: i16, request: R) -> R::Response {
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    let mut frame = BytesMut::new();
    header.with_client_id(Some(name.to_owned().into())).encode(&mut frame, R::header_version(version)).unwrap();
    request.encode(&mut frame, version).unwrap();
    let address = world.leader().await.address(weir_log::SimulatedBrokers::PORT);
    let mut link = world.simulation.host().connect(&address, 1 << 20).await.unwrap();
    link.sender.send(vec![vec![frame.freeze()]]).await.unwrap();
    let mut answer = link.receiver.receive().await.unwrap();
    ResponseHeader::decode(&mut answer, R::Response::header_version(version)).unwrap();
    R::Response::decode(&mut answer, version).unwrap()
}

#[test]
fn the_one_leader_is_a_broker_that_can_relay() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let other = second_leader(&world).await;
        let (id, first) = only_leader(&world, &other).await;
        simulation.block_port(&first, &other, weir_log::SimulatedBrokers::PORT);
        let (producer, mut tries) = (world.new_producer().await, 0);
        loop {
            let (next_id, next) = only_leader(&world, &other).await;
            assert!(next_id == id && tries < 30, "it stays with a broker that cannot reach all leaders");
            if send(&mut world.connect_to(&next).await, ["a"; 2], producer).await == [None; 2] {
                break;
            }
            tries += 1;
        }
        assert!(tries > 0);
        expect_in_both(&world, &["a"]).await;
    });
}

#[test]
fn the_one_leader_is_in_the_clients_zone_though_that_may_create_no_topic() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let near = world.cluster.query(weir_catalog::log::Survey).await.0.brokers.pop().unwrap();
        let client = format!("weir_zone={}", near.zone.unwrap());
        let request = who_leads().with_allow_auto_topic_creation(false);
        let answer = call_as(&client, &world, 6, request.clone()).await;
        let leader = answer.brokers.iter().find(|it| it.node_id == answer.topics[0].partitions[0].leader_id).unwrap();
        assert_eq!(*leader.host, near.address.host);
        let listed = call_as(&client, &world, 6, request.with_topics(None)).await.brokers;
        assert_eq!(listed.len(), 5, "an admin client would list a broker's groups twice");
    });
}

/// A producer that deals its records out to three partitions in turn, anew for each try, as kafkajs does.
struct Dealer {
    producer: Sequence,
    numbers: [i32; 3],
    turn: usize,
}

impl Dealer {
    /// Tries until it succeeds, and gives the partition and how often it has tried.
    async fn send(&mut self, connection: &mut Connection, value: &str, named: Option<usize>) -> (usize, i64) {
        for tries in 1..10 {
            self.turn += 1;
            let number = named.unwrap_or(self.turn % 3);
            let mut request = produce(batch(value, self.turn as i64, Some(self.producer.after(self.numbers[number]))));
            request.topic_data[0].partition_data[0].index = number as i32;
            if connection.call_in(7, &request).await.unwrap().responses[0].partition_responses[0].error_code == 0 {
                self.numbers[number] += 1;
                return (number, tries);
            }
        }
        panic!("the record is never taken");
    }
}

#[test]
fn a_retry_in_another_partition_is_stored_once_and_an_equal_record_twice() {
    for (is_retry, named, stored, tries) in [(true, None, 1, 3), (false, None, 2, 3), (false, Some(0), 2, 3)] {
        check_seeds(0..2, async move |simulation| {
            let world = World::start(&simulation, 3, |_| {}).await;
            crate::rules::declare(&world, &[]).await;
            let mut dealer = Dealer { producer: world.new_producer().await, numbers: [0; 3], turn: 0 };
            let (first, _) = dealer.send(&mut world.connect().await, "order", None).await;
            // The answer was lost, so it takes its number back.
            dealer.numbers[first] -= i32::from(is_retry);
            let mut connection = world.connect().await;
            assert_eq!(dealer.send(&mut connection, "order", named).await.1, tries);
            for _ in 0..4 {
                assert_eq!(dealer.send(&mut connection, "other", None).await.1, 1);
            }
            let ends = world.client.list_offsets(&world.partitions, weir_kafka::Position::Latest).await.unwrap();
            assert_eq!(ends.iter().sum::<i64>(), stored + 4);
        });
    }
}
