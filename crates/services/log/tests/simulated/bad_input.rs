use bytes::{BufMut, Bytes};
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::{CreateTopicsRequest, InitProducerIdRequest, TransactionalId};
use weir_kafka::{Error, ErrorCode, Position, Producer, ProducerSettings, Sequence};
use weir_simulator::{DiskFaults, check_seeds};

use crate::world::*;

fn altered(bytes: Bytes, position: usize, value: u8) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[position] = value;
    bytes.into()
}

#[test]
fn a_bad_batch_gets_its_error_and_stores_nothing() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let good = || batch("good", 0, None);
        let stranger = Sequence { producer: 1 << 40, epoch: 0, first: 0 };
        let cases = [
            (altered(good(), 70, 0xff), ErrorCode::CorruptMessage),
            (good().slice(..70), ErrorCode::CorruptMessage),
            (Bytes::new(), ErrorCode::CorruptMessage),
            (altered(good(), 8, 0xff), ErrorCode::CorruptMessage),
            (altered(good(), 16, 1), ErrorCode::UnsupportedForMessageFormat),
            (resealed(altered(good(), 22, 7)), ErrorCode::UnsupportedCompressionType),
            (resealed(altered(good(), 22, 1)), ErrorCode::InvalidRecord), // Not gzip.
            (resealed(altered(good(), 22, 0x13)), ErrorCode::InvalidRecord), // In a transaction.
            (resealed(altered(good(), 22, 0x23)), ErrorCode::InvalidRecord), // A control batch.
            (resealed(altered(altered(good(), 26, 1), 60, 2)), ErrorCode::InvalidRecord), // Claims two records.
            ([good(), good()].concat().into(), ErrorCode::InvalidRecord),
            (batch(&"x".repeat((1 << 20) + 1), 0, None), ErrorCode::MessageTooLarge),
            (batch(&"x".repeat(40 << 20), 0, None), ErrorCode::MessageTooLarge),
            (batch("stranger", 0, Some(stranger)), ErrorCode::UnknownProducerId),
        ];
        let mut connection = world.connect().await;
        for (index, (bytes, code)) in cases.into_iter().enumerate() {
            assert_eq!(write(&mut connection, produce(bytes)).await, Err(code), "case {index}");
        }
        assert_eq!(write(&mut connection, produce(good()).with_acks(2)).await, Err(ErrorCode::InvalidRequiredAcks));
        for (topic, partition) in [("absent", 0), (TOPIC, 1), (TOPIC, -1)] {
            let mut request = produce(good());
            (request.topic_data[0].name, request.topic_data[0].partition_data[0].index) =
                (topic_name(topic), partition);
            assert_eq!(write(&mut connection, request).await, Err(ErrorCode::UnknownTopicOrPartition));
        }
        assert_eq!(world.offset(Position::Latest).await, 0);
        assert_eq!(write(&mut connection, produce(batch(&"x".repeat(1 << 20), 0, None))).await, Ok(0));
    });
}

#[test]
fn a_bad_topic_or_a_transaction_is_refused() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let topic = |name, count| CreatableTopic::default().with_name(topic_name(name)).with_num_partitions(count);
        let deadline = CreatableTopicConfig::default()
            .with_name("message.timestamp.before.max.ms".into())
            .with_value(Some("1".into()));
        let cases = [
            (topic(TOPIC, 1), ErrorCode::TopicAlreadyExists),
            (topic("a/b", 1), ErrorCode::InvalidTopicException),
            (topic("none", 0), ErrorCode::InvalidPartitions),
            (topic("huge", i32::MAX), ErrorCode::InvalidPartitions),
            (topic("kept", 1).with_configs(vec![deadline]), ErrorCode::InvalidConfig),
        ];
        let mut connection = world.connect().await;
        for (topic, code) in cases {
            let response = connection.call(&CreateTopicsRequest::default().with_topics(vec![topic])).await.unwrap();
            assert_eq!(response.topics[0].error_code, code.code());
        }
        assert_eq!(world.client.partition_count("kept").await, Err(Error::UnknownTopic("kept".into())));
        let request = InitProducerIdRequest::default().with_transactional_id(Some(TransactionalId("id".into())));
        assert_eq!(connection.call(&request).await.unwrap().error_code, ErrorCode::UnsupportedVersion.code());
    });
}

#[test]
fn garbage_closes_its_own_connection_only() {
    check_seeds(0..8, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut bystander, address) = (world.connect().await, world.leader().await.address(9092));
        for round in 0..2_000 {
            // Most have a valid header, and a body of small numbers, so that they get deep into the broker.
            let mut frame = Vec::new();
            if round % 10 > 0 {
                frame.put_i16(simulation.pick(&[0, 1, 2, 3, 8, 9, 10, 11, 12, 13, 14, 18, 19, 22, 42, 68, 999]));
                frame.put_i16(simulation.number(0..=13) as i16);
                frame.put_slice(&[0; 6]);
            }
            frame
                .extend((0..simulation.number(0..=60)).map(|_| simulation.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 0x7f, 0xff])));
            let mut link = simulation.host().connect(&address, 1 << 20).await.unwrap();
            link.sender.send(vec![vec![frame.into()], vec![Bytes::from("GET / HTTP/1.1")]]).await.unwrap();
            simulation.within(seconds(40), "closing", async { while link.receiver.receive().await.is_ok() {} }).await;
        }
        assert_eq!(write(&mut bystander, produce(batch("good", 0, None))).await, Ok(0));
        assert!(world.brokers.processes().iter().all(|process| process.starts() == 1));
    });
}

#[test]
fn a_client_that_is_too_new_is_told_which_versions_to_use() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut link = simulation.host().connect(&world.brokers.addresses()[0], 1 << 20).await.unwrap();
        link.sender.send(vec![vec![Bytes::from_static(&[0, 18, 0, 99, 0, 0, 0, 7])]]).await.unwrap();
        let response = link.receiver.receive().await.unwrap();
        assert_eq!(response[..6], [0, 0, 0, 7, 0, ErrorCode::UnsupportedVersion.code() as u8]);
        assert_eq!(response.len(), 10 + 6 * usize::from(response[9]));
    });
}

#[test]
fn a_producer_reports_an_oversized_record_and_carries_on() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        let topic = producer.topic(TOPIC).unwrap();
        producer.send(topic, 0, None, Some(b"before"), 0).await;
        producer.send(topic, 0, None, Some(&vec![0; 2 << 20]), 1).await;
        assert!(matches!(producer.flush().await, Err(Error::Refused { code: ErrorCode::MessageTooLarge, .. })));
        producer.send(topic, 0, None, Some(b"after"), 2).await;
        let _ = producer.flush().await;
        assert_eq!(world.values().await, ["before", "after"]);
    });
}

#[test]
fn full_disks_refuse_writes_and_lose_nothing() {
    check_seeds(0..8, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let set_capacity = |capacity| {
            let stores = world.cluster.machines.iter().map(|machine| machine.process("store"));
            stores.for_each(|store| store.disk().set_faults(DiskFaults { capacity, ..DiskFaults::default() }));
        };
        let mut connection = world.connect().await;
        assert_eq!(write(&mut connection, produce(batch("before", 0, None))).await, Ok(0));

        set_capacity(Some(0));
        assert_eq!(write(&mut connection, produce(batch("unknown", 0, None))).await, Err(ErrorCode::RequestTimedOut));
        simulation.sleep(seconds(10)).await;
        assert_eq!(write(&mut connection, produce(batch("refused", 0, None))).await, Err(ErrorCode::NotEnoughReplicas));
        assert_eq!(world.values().await, ["before"]);

        set_capacity(None);
        simulation.sleep(seconds(60)).await;
        assert_eq!(write(&mut connection, produce(batch("after", 0, None))).await, Ok(2));
        assert_eq!(world.values().await, ["before", "unknown", "after"]);
    });
}
