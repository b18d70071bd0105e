//! A broker's replies, as the client, the consumer and the producer take them.
//!
//! Instrument: `weir-kafka`, `kafka-protocol`.

use std::{rc::Rc, time::Duration};

use bytes::{Buf, Bytes};
use kafka_protocol::messages::fetch_response::{AbortedTransaction, FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::metadata_response::*;
use kafka_protocol::messages::offset_commit_response::{OffsetCommitResponsePartition, OffsetCommitResponseTopic};
use kafka_protocol::messages::offset_fetch_response::{OffsetFetchResponsePartition, OffsetFetchResponseTopic};
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, HeaderVersion};
use weir_fuzz::{Limit, Target};
use weir_kafka::{BatchBuilder, Client, Compression, Consumer, Position, Producer, TopicPartition, Versioned};
use weir_runtime::{Address, Connection, Host};
use weir_simulator::simulate;

/// On one connection. The client would go on asking for ever.
const MOST_REPLIES: usize = 3;

/// An input is the key of a request, and then the reply to it. Other requests get a seed.
#[test]
fn replies() {
    // A list may claim an entry for each byte that is left, at each of three levels.
    let target = Target::new("kafka-reply").limit(Limit { memory_per_byte: 1000, ..Limit::DEFAULT });
    let seeds = seeds();
    target.seeds(&seeds).run(|input| {
        let replies: Rc<[Vec<u8>]> = [&[input.to_vec()], &seeds[..]].concat().into();
        simulate(0, async move |simulation| {
            let host = simulation.host();
            let address = simulation.machine("broker").address(9092);
            let _broker =
                simulation.machine("broker").run("log", async move |host| listen(host, replies.clone()).await);
            simulation.never_repeat_to(address.port);
            simulation.sleep(Duration::from_millis(10)).await;
            let _ = host.timeout(Duration::from_millis(300), ask_everything(Client::new(&host, vec![address]))).await;
        });
    });
}

async fn ask_everything(client: Client) {
    let partitions = [TopicPartition::new("topic", 0)];
    let offsets = vec![(partitions[0].clone(), 0)];
    let consuming = async {
        let mut consumer = Consumer::new(&client, Default::default(), offsets.clone());
        while consumer.next().await.is_ok() {
            let _ = (consumer.backlog(), consumer.is_at_end(0, 0));
        }
    };
    let producing = async {
        let producer = Producer::new(&client, Default::default(), &["topic"], |_| {}).await.ok()?;
        producer.send(producer.topic("topic")?, 0, None, Some(b"value"), 0).await;
        producer.flush().await.ok()
    };
    let _ = futures::join!(
        consuming,
        producing,
        client.create_topic("topic", 1),
        client.list_offsets(&partitions, Position::Latest),
        client.commit_offsets("group", &offsets),
        client.fetch_offsets("group", &partitions),
    );
}

async fn listen(host: Host, replies: Rc<[Vec<u8>]>) {
    let mut listener = host.listen(&Address::new("broker", 9092), 1 << 20).await.unwrap();
    loop {
        host.spawn(answer(listener.accept().await, replies.clone())).detach();
    }
}

async fn answer(mut link: Connection, replies: Rc<[Vec<u8>]>) -> Option<()> {
    for _ in 0..MOST_REPLIES {
        let request = link.receiver.receive().await.ok()?;
        let key = (&request[..]).get_i16() as u8;
        let reply = replies.iter().find_map(|reply| reply.strip_prefix(&[key]))?;
        link.sender.send(vec![vec![request.slice(4..8), Bytes::copy_from_slice(reply)]]).await.ok()?;
    }
    None
}

fn seed<R: Versioned>(response: R::Response) -> Vec<u8> {
    let mut bytes = vec![R::KEY as u8];
    bytes.extend((R::Response::header_version(R::VERSION) > 0).then_some(0));
    response.encode(&mut bytes, R::VERSION).unwrap();
    bytes
}

fn seeds() -> Vec<Vec<u8>> {
    let name = || TopicName("topic".into());
    let broker = MetadataResponseBroker::default().with_host("broker".into()).with_port(9092);
    let described = MetadataResponseTopic::default().with_partitions(vec![MetadataResponsePartition::default()]);
    let metadata = MetadataResponse::default().with_topics(vec![described.with_name(Some(name()))]);

    let mut batch = BatchBuilder::default();
    batch.push(0, None, Some(b"value"));
    let data = PartitionData::default().with_records(Some(batch.finish(Compression::None, None).bytes().clone()));
    let data = data.with_high_watermark(1).with_aborted_transactions(Some(vec![AbortedTransaction::default()]));
    let fetched = FetchableTopicResponse::default().with_topic(name()).with_partitions(vec![data]);

    let produced = TopicProduceResponse::default().with_partition_responses(vec![PartitionProduceResponse::default()]);
    let listed = ListOffsetsTopicResponse::default().with_partitions(vec![ListOffsetsPartitionResponse::default()]);
    let committed =
        OffsetCommitResponseTopic::default().with_partitions(vec![OffsetCommitResponsePartition::default()]);
    let kept = OffsetFetchResponseTopic::default().with_partitions(vec![OffsetFetchResponsePartition::default()]);
    vec![
        seed::<MetadataRequest>(metadata.with_brokers(vec![broker])),
        seed::<FetchRequest>(FetchResponse::default().with_responses(vec![fetched])),
        seed::<ProduceRequest>(ProduceResponse::default().with_responses(vec![produced.with_name(name())])),
        seed::<ListOffsetsRequest>(ListOffsetsResponse::default().with_topics(vec![listed.with_name(name())])),
        seed::<OffsetCommitRequest>(OffsetCommitResponse::default().with_topics(vec![committed.with_name(name())])),
        seed::<OffsetFetchRequest>(OffsetFetchResponse::default().with_topics(vec![kept.with_name(name())])),
        seed::<FindCoordinatorRequest>(FindCoordinatorResponse::default().with_host("broker".into()).with_port(9092)),
        seed::<InitProducerIdRequest>(InitProducerIdResponse::default().with_producer_id(1.into())),
        seed::<CreateTopicsRequest>(CreateTopicsResponse::default().with_topics(vec![Default::default()])),
    ]
}
