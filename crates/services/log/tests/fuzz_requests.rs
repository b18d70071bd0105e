//! Requests at the Kafka port, which a whole broker serves with a voter and a store behind it, in the simulator.
//!
//! Instrument: `weir-log`, `weir-catalog`, `weir-kafka`, `kafka-protocol`.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, Request};
use weir_fuzz::{Limit, Target};
use weir_kafka::{BatchBuilder, Client, Compression, Sequence};
use weir_log::SimulatedBrokers;
use weir_simulator::simulate;
use weir_store::SimulatedCluster;

/// Requests share a cluster, so that they meet what earlier ones left. But an answer may be as large as all of that.
const REQUESTS_FOR_A_CLUSTER: usize = 100;
/// Longer than a new group waits for its members.
const PATIENCE: Duration = Duration::from_secs(4);

#[test]
fn requests() {
    // A list may claim an entry for each byte that is left, at each of three levels.
    let limit = Limit { memory_bytes: 3 << 20, memory_per_byte: 1000, ..Limit::DEFAULT };
    let target = Target::new("kafka-request").limit(limit);
    let (mut cluster, mut served, mut last) = (Cluster::start(), 0, Vec::new());
    target.seeds(seeds()).run(|input| {
        // The input that pays for a new cluster is tried again, and then does not.
        let may_have_many_partitions = matches!(last[..], [0, 19 | 37, ..]);
        if input != last && (served >= REQUESTS_FOR_A_CLUSTER || may_have_many_partitions) {
            (cluster, served) = (Cluster::start(), 0);
        }
        (served, last) = (served + 1, input.to_vec());
        cluster.requests.send(with_checksums(input)).unwrap();
        cluster.done.recv().expect("the broker outlives any request");
    });
}

/// A simulation on a thread of its own, which stands still between requests.
struct Cluster {
    requests: Sender<Bytes>,
    done: Receiver<()>,
}

impl Cluster {
    fn start() -> Cluster {
        let ((requests, inbox), (outbox, done)) = (channel(), channel());
        std::thread::spawn(move || serve(inbox, outbox));
        done.recv().unwrap();
        Cluster { requests, done }
    }
}

fn serve(inbox: Receiver<Bytes>, outbox: Sender<()>) {
    simulate(0, async move |simulation| {
        let (host, cluster) = (simulation.host(), SimulatedCluster::start(&simulation, 1).await);
        let brokers = SimulatedBrokers::start(&simulation, &cluster.voters, &cluster.machines, |settings| {
            // What expands further is dear by design. The tests of prices show that it is throttled.
            (settings.max_batch_bytes, settings.tail_bytes) = (256 << 10, 1 << 10);
        });
        Client::new(&host, brokers.addresses()).create_topic("topic", 2).await.unwrap();
        while let Ok(request) = outbox.send(()).map_err(drop).and_then(|()| inbox.recv().map_err(drop)) {
            let mut link = host.connect(&brokers.addresses()[0], 32 << 20).await.unwrap();
            link.sender.send(vec![vec![request]]).await.unwrap();
            let _ = host.timeout(PATIENCE, link.receiver.receive()).await;
        }
    });
}

/// Mends the checksum of whatever looks like a record batch, which a fuzzer would never get right.
fn with_checksums(input: &[u8]) -> Bytes {
    let (mut bytes, mut start) = (input.to_vec(), 0);
    while start < bytes.len() {
        let size = weir_kafka::Batch::size_of_first(&bytes[start..]);
        match size.and_then(|size| bytes.get_mut(start..start + size)).filter(|batch| batch[16] == 2) {
            Some(batch) => {
                let checksum = crc_fast::crc32_iscsi(&batch[21..]);
                batch[17..21].copy_from_slice(&checksum.to_be_bytes());
                start += batch.len();
            }
            None => start += 1,
        }
    }
    bytes.into()
}

/// The request in each version that it can be written in.
fn in_every_version<R: Request>(request: R) -> Vec<Vec<u8>> {
    let encode = |version| {
        let (header, mut bytes) = (RequestHeader::default().with_request_api_key(R::KEY), Vec::new());
        header.with_request_api_version(version).encode(&mut bytes, R::header_version(version)).ok()?;
        request.encode(&mut bytes, version).ok().map(|()| bytes)
    };
    (R::VERSIONS.min..=R::VERSIONS.max).filter_map(encode).collect()
}

/// A list of one entry, whose `field`s are not the default.
macro_rules! one {
    ($entry:ty $(, $field:ident: $value:expr)*) => {{
        let mut entries = vec![<$entry>::default()];
        $(entries[0].$field = $value;)*
        entries
    }};
}

fn seeds() -> Vec<Vec<u8>> {
    let (topic, group) = (|| TopicName("topic".into()), || GroupId("group".into()));
    let produce = |compression| {
        let mut batch = BatchBuilder::default();
        batch.push(7, Some(b"key"), Some(b"value"));
        let batch = batch.finish(
            compression,
            (compression == Compression::None).then_some(Sequence { producer: 0, epoch: 0, first: 0 }),
        );
        let data = one!(produce_request::PartitionProduceData, records: Some(batch.bytes().clone()));
        let topics = one!(produce_request::TopicProduceData, name: topic(), partition_data: data);
        in_every_version(ProduceRequest::default().with_acks(-1).with_topic_data(topics))
    };
    let fetched = one!(fetch_request::FetchPartition, partition_max_bytes: 1 << 20);
    let listed = one!(list_offsets_request::ListOffsetsPartition, timestamp: 7);
    let offsets = one!(offset_commit_request::OffsetCommitRequestPartition, committed_offset: 1);
    let committed = one!(offset_commit_request::OffsetCommitRequestTopic, name: topic(), partitions: offsets);
    let asked = one!(offset_fetch_request::OffsetFetchRequestTopic, name: topic(), partition_indexes: vec![0]);
    let protocols = one!(join_group_request::JoinGroupRequestProtocol, name: "range".into());
    let assignments = one!(sync_group_request::SyncGroupRequestAssignment, member_id: "member".into());
    let created = one!(create_topics_request::CreatableTopic, name: TopicName("new".into()), num_partitions: 1);
    let grown = one!(create_partitions_request::CreatePartitionsTopic, name: topic(), count: 3);
    let requests = [
        in_every_version(ApiVersionsRequest::default()),
        in_every_version(InitProducerIdRequest::default()),
        Compression::ALL.map(produce).concat(),
        in_every_version(
            FetchRequest::default().with_topics(one!(fetch_request::FetchTopic, topic: topic(), partitions: fetched)),
        ),
        in_every_version(
            ListOffsetsRequest::default()
                .with_topics(one!(list_offsets_request::ListOffsetsTopic, name: topic(), partitions: listed)),
        ),
        in_every_version(
            MetadataRequest::default()
                .with_topics(Some(one!(metadata_request::MetadataRequestTopic, name: Some(topic())))),
        ),
        in_every_version(FindCoordinatorRequest::default().with_key("group".into())),
        in_every_version(OffsetCommitRequest::default().with_group_id(group()).with_topics(committed)),
        in_every_version(OffsetFetchRequest::default().with_group_id(group()).with_topics(Some(asked))),
        in_every_version(
            JoinGroupRequest::default()
                .with_group_id(group())
                .with_session_timeout_ms(10_000)
                .with_protocols(protocols),
        ),
        in_every_version(SyncGroupRequest::default().with_group_id(group()).with_assignments(assignments)),
        in_every_version(HeartbeatRequest::default().with_group_id(group())),
        in_every_version(LeaveGroupRequest::default().with_group_id(group())),
        in_every_version(DeleteGroupsRequest::default().with_groups_names(vec![group()])),
        in_every_version(CreateTopicsRequest::default().with_topics(created)),
        in_every_version(CreatePartitionsRequest::default().with_topics(grown)),
        seeds_of_tools(),
    ];
    requests.concat()
}

fn seeds_of_tools() -> Vec<Vec<u8>> {
    use {alter_configs_request as whole, incremental_alter_configs_request as partial};
    let (topic, group) = (|| TopicName("topic".into()), || GroupId("group".into()));
    let described = one!(describe_configs_request::DescribeConfigsResource, resource_type: 2, resource_name: topic().0);
    let configs = one!(whole::AlterableConfig, name: "retention.ms".into(), value: Some("1".into()));
    let replaced = one!(whole::AlterConfigsResource, resource_type: 2, resource_name: topic().0, configs: configs);
    let configs = one!(partial::AlterableConfig, name: "cleanup.policy".into(), value: Some("compact".into()));
    let changed = one!(partial::AlterConfigsResource, resource_type: 2, resource_name: topic().0, configs: configs);
    let cuts = one!(delete_records_request::DeleteRecordsPartition, offset: 1);
    let cut = one!(delete_records_request::DeleteRecordsTopic, name: topic(), partitions: cuts);
    let forgotten =
        one!(offset_delete_request::OffsetDeleteRequestTopic, name: topic(), partitions: vec![Default::default()]);
    let requests = [
        in_every_version(DescribeConfigsRequest::default().with_resources(described)),
        in_every_version(AlterConfigsRequest::default().with_resources(replaced)),
        in_every_version(IncrementalAlterConfigsRequest::default().with_resources(changed)),
        in_every_version(DeleteRecordsRequest::default().with_topics(cut)),
        in_every_version(OffsetDeleteRequest::default().with_group_id(group()).with_topics(forgotten)),
        in_every_version(ListGroupsRequest::default()),
        in_every_version(DescribeGroupsRequest::default().with_groups(vec![group()])),
        in_every_version(DescribeLogDirsRequest::default().with_topics(None)),
        in_every_version(DeleteTopicsRequest::default().with_topic_names(vec![TopicName("new".into())])),
    ];
    requests.concat()
}
