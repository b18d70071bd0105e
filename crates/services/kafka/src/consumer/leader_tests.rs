//! Two stand-ins for Apache Kafka's brokers. As there, a replica serves any fetch that names no other leader epoch.

mod bounds;
mod outages;
mod rereading;
mod slow;
mod witness;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::fetch_response::{EpochEndOffset, FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    ApiKey, BrokerId, FetchRequest, FetchResponse, ListOffsetsRequest, ListOffsetsResponse, MetadataResponse,
    ResponseHeader,
};
use kafka_protocol::protocol::{Decodable, Encodable, Request, StrBytes, decode_request_header_from_buffer};
use weir_runtime::{Address, Connection, Host};

use super::tests::batch;
use crate::client::topic_name;
use crate::{Client, Consumer, ConsumerSettings, Error, ErrorCode, OutsideKafka, Position, TopicId, TopicPartition};

const ID: TopicId = TopicId::from_u128(1);
const FETCH_TIME: Duration = Duration::from_millis(10);
const ENDS: [i64; 2] = [3, 6];

#[test]
fn a_reader_leaves_a_leader_that_has_become_a_lagging_replica() {
    with_brokers(2, async |host, cluster| {
        let mut consumer = cluster.consumer(host, 0);
        assert_eq!(consumer.next().await.unwrap().next_offset, 3);
        cluster.epoch.set(1);
        assert_eq!(consumer.next().await.unwrap().next_offset, 6);
    });
}

#[test]
fn old_news_of_the_leader_does_not_put_an_offset_out_of_range() {
    with_brokers(2, async |host, cluster| {
        cluster.epoch.set(1);
        cluster.stale_answers.set(3);
        assert_eq!(cluster.consumer(host, 5).next().await.unwrap().next_offset, 6);
    });
}

#[test]
fn a_replica_cannot_say_that_a_partition_is_at_its_end() {
    with_brokers(1, async |host, cluster| {
        cluster.epoch.set(1);
        let mut consumer = cluster.consumer(host, 0);
        assert_eq!(consumer.next().await.unwrap().next_offset, 3);
        assert!(!consumer.is_at_end(0, 3), "the leader, which is out of reach, has more");
    });
}

#[test]
fn a_reader_leaves_a_broker_that_has_not_heard_of_its_successor() {
    with_brokers(2, async |host, cluster| {
        let mut consumer = cluster.consumer(host, 0);
        assert_eq!(consumer.next().await.unwrap().next_offset, 3);
        cluster.depose_unnoticed();
        assert_eq!(consumer.next().await.unwrap().next_offset, 6);
    });
}

#[test]
fn a_leader_is_not_believed_while_a_replica_that_may_have_replaced_it_is_out_of_reach() {
    with_brokers(1, async |host, cluster| {
        cluster.depose_unnoticed();
        let mut consumer = cluster.consumer(host, 0);
        assert_eq!(consumer.next().await.unwrap().next_offset, 3);
        while cluster.descriptions.get() < 4 {
            assert!(!consumer.is_at_end(0, 3), "the true leader has more");
            host.sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn a_leader_is_believed_once_its_replicas_agree() {
    with_brokers(2, async |host, cluster| {
        let consumer = cluster.consumer(host, 3);
        while !consumer.is_at_end(0, 3) {
            host.sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn a_backlog_of_nothing_is_unknown_while_the_broker_is_silent_and_its_return_wakes_the_reader() {
    with_brokers(2, async |host, cluster| {
        let mut consumer = cluster.consumer(host, 3);
        consumer.next().await.unwrap();
        cluster.fetch_time.set(Duration::from_secs(60));
        while consumer.backlog().is_some() {
            host.sleep(Duration::from_millis(10)).await;
        }
        cluster.fetch_time.set(FETCH_TIME);
        while consumer.backlog() != Some(0) {
            consumer.next().await.unwrap();
        }
    });
}

#[test]
fn a_partition_ends_where_its_true_leader_says() {
    with_brokers(2, async |host, cluster| {
        cluster.depose_unnoticed();
        let client = Client::new(host, vec![cluster.addresses[0].clone()]);
        assert_eq!(client.list_offsets(&[TopicPartition::new("topic", 0)], Position::End).await.unwrap(), [6]);
    });
}

#[test]
fn a_reader_stops_if_the_cluster_is_back_before_the_leader_whose_records_it_has_read() {
    with_brokers(2, async |host, cluster| {
        assert_eq!(cluster.resumed(host, 2, "1 1 2").next().await.unwrap_err(), diverged(2));
    });
}

#[test]
fn a_running_reader_stops_if_a_broker_comes_back_with_other_records_of_the_same_epoch() {
    with_brokers(2, async |host, cluster| {
        let mut consumer = cluster.consumer(host, 0);
        assert_eq!(consumer.next().await.unwrap().next_offset, 3);
        cluster.producer.set(7);
        cluster.epoch.set(1);
        assert!(matches!(consumer.next().await, Err(Error::Diverged { offset: 3, .. })));
    });
}

#[test]
fn a_reader_goes_on_if_retention_has_deleted_just_what_it_has_read() {
    with_brokers(2, async |host, cluster| {
        let mut consumer = cluster.consumer(host, 0);
        assert_eq!(consumer.next().await.unwrap().next_offset, 3);
        cluster.start.set(3);
        cluster.epoch.set(1);
        assert_eq!(consumer.next().await.unwrap().next_offset, 6);
    });
}

#[test]
fn a_replica_that_never_heard_of_a_compacted_epoch_is_read_unless_an_older_leader_wrote_on() {
    for (epoch_after_gap, expected) in [(2, Some(6)), (0, None)] {
        with_brokers(2, async |host, cluster| {
            cluster.epoch.set(2);
            cluster.epoch_after_gap.set(Some(epoch_after_gap));
            let outcome = cluster.resumed(host, 3, "1 2 3 777/0 2").next().await;
            assert_eq!(outcome.map(|it| it.next_offset), expected.ok_or(diverged(3)));
        });
    }
}

/// The leader of epoch 1 wrote offsets 1 and 2. The winner of an unclean election has others, of which 1 is left.
#[test]
fn an_unclean_election_is_noticed_though_compaction_has_taken_the_place_of_the_last_batch() {
    // The first is of a reader that does not know where the epoch began.
    for fingerprint in ["1 2 3 777", "1 2 3 777/0 1"] {
        with_brokers(2, async |host, cluster| {
            cluster.epoch.set(2);
            cluster.epoch_after_gap.set(Some(2));
            let outcome = cluster.resumed(host, 3, fingerprint).next().await;
            assert_eq!(outcome.map(|it| it.next_offset), Err(diverged(3)));
        });
    }
}

/// In the second, the leader of epoch 1 also wrote offset 0, which the replica has from the leader before it.
#[test]
fn a_replica_that_never_heard_of_two_compacted_epochs_is_read() {
    for (fingerprint, expected) in [("2 2 3 777/1 2/0 1", Some(6)), ("2 2 3 777/1 2/0 0", None)] {
        simulated(async move |host, cluster| {
            cluster.epoch.set(3);
            cluster.epoch_after_gap.set(Some(3));
            let outcome = cluster.resumed(host, 3, fingerprint).next().await;
            assert_eq!(outcome.map(|it| it.next_offset), expected.ok_or(diverged(3)));
        });
    }
}

/// An older leader's records may have been deleted there, which were never read. So only an operator can say to go on.
#[test]
fn a_replica_that_never_heard_of_a_compacted_epoch_whose_beginning_has_expired_is_read_without_the_fingerprint() {
    simulated(async |host, cluster| {
        cluster.epoch.set(2);
        cluster.epoch_after_gap.set(Some(2));
        cluster.start.set(3);
        let refusal = cluster.resumed(host, 3, "1 2 3 777/0 2").next().await.unwrap_err();
        assert_eq!(refusal, diverged(3));
        assert!(refusal.to_string().contains("--drop 'fingerprint of topic, partition 0, offset 3'"), "{refusal}");
        let stretch = cluster.consumer(host, 3).next().await.unwrap();
        assert_eq!((stretch.from_offset, stretch.next_offset), (3, 6));
    });
}

#[test]
fn a_fingerprint_says_where_the_epoch_before_its_own_ended() {
    with_brokers(2, async |host, cluster| {
        cluster.epoch_after_gap.set(Some(2));
        let mut consumer = cluster.consumer(host, 0);
        assert_eq!(consumer.next().await.unwrap().next_offset, 2);
        cluster.epoch.set(2);
        while consumer.next().await.unwrap().next_offset < 6 {}
        let fingerprint = consumer.fingerprint(0, 6).unwrap().to_string();
        assert!(fingerprint.starts_with("2 5 6 ") && fingerprint.ends_with("/0 2"), "{fingerprint}");
    });
}

#[test]
fn a_reader_says_so_if_no_broker_answers() {
    weir_simulator::simulate(0, async |simulation| {
        let (host, topic_ids) = (simulation.host(), [("topic".into(), ID)].into());
        let client = Client::new(&host, vec![Address::new("retired", 9092)]);
        let settings = ConsumerSettings { topic_ids, ..Default::default() };
        let mut consumer = Consumer::new(&client, settings, vec![(TopicPartition::new("topic", 0), 0)]);
        assert!(host.timeout(Duration::from_secs(14), consumer.next()).await.is_err());
        let outcome = host.timeout(Duration::from_secs(2), consumer.next()).await.expect("it waits in silence");
        assert!(matches!(outcome, Err(Error::Unanswered(_))));
    });
}

#[test]
fn a_reader_waits_for_as_long_as_a_quota_says() {
    with_brokers(2, async |host, cluster| {
        cluster.throttle.set(Duration::from_secs(3));
        assert_eq!(cluster.consumer(host, 0).next().await.unwrap().next_offset, 3);
    });
}

#[test]
fn a_client_that_has_found_its_topic_talks_to_no_other_cluster() {
    with_brokers(2, async |host, cluster| {
        let settings = ConsumerSettings { topic_ids: [("topic".into(), ID)].into(), ..Default::default() };
        let client = Client::new(host, vec![cluster.addresses[0].clone()]);
        Consumer::new(&client, settings, vec![(TopicPartition::new("topic", 0), 0)]).next().await.unwrap();
        cluster.is_second_foreign.set(true);
        assert!(client.connect(&cluster.addresses[1]).await.is_err());
        assert!(client.connect(&cluster.addresses[0]).await.is_ok());
    });
}

#[test]
fn brokers_on_loopback_lead_no_clear_text_elsewhere_without_consent() {
    simulated(async |host, cluster| {
        let (near, far) = (OutsideKafka::at(Address::new("localhost", 9092)), &cluster.addresses[1]);
        assert_eq!(Client::outside(host, &near).connect(far).await.err(), Some(Error::ClearText(far.clone())));
        assert!(Client::outside(host, &OutsideKafka { clear_text: true, ..near }).connect(far).await.is_ok());
    });
}

/// A worker keeps its brokers from one generation to the next, and the last that has answered is its first choice.
#[test]
fn a_new_process_does_not_stay_with_another_cluster_at_a_configured_address() {
    simulated(async |host, cluster| {
        cluster.is_second_foreign.set(true);
        let kafka = OutsideKafka { brokers: cluster.addresses.to_vec(), ..OutsideKafka::at(Address::new("", 0)) };
        let kept = Client::outside(host, &kafka);
        kept.suspect(&cluster.addresses[0]);
        for expected in [Err(Error::TopicDeleted("topic".into())), Ok(3)] {
            let client = Client::outside(host, &kafka).sharing_brokers_with(&kept);
            let settings = ConsumerSettings { topic_ids: [("topic".into(), ID)].into(), ..Default::default() };
            let outcome = Consumer::new(&client, settings, vec![(TopicPartition::new("topic", 0), 0)]).next().await;
            assert_eq!(outcome.map(|it| it.next_offset), expected);
        }
    });
}

#[test]
fn a_client_finds_the_cluster_through_brokers_that_an_earlier_one_heard_of() {
    with_brokers(1, async |host, cluster| {
        let earlier = Client::new(host, vec![cluster.addresses[0].clone()]);
        let retired = vec![cluster.addresses[1].clone()];
        assert_eq!(Client::new(host, retired).sharing_brokers_with(&earlier).partition_count("topic").await, Ok(1));
    });
}

#[test]
fn a_process_that_starts_anew_finds_the_cluster_through_brokers_that_it_recalls() {
    with_brokers(1, async |host, cluster| {
        let kafka = OutsideKafka { brokers: cluster.addresses.to_vec(), ..OutsideKafka::at(Address::new("", 0)) };
        let earlier = Client::outside(host, &kafka).only_of_cluster("own");
        earlier.metadata(&["topic"]).await.unwrap();
        let anew = Client::outside(host, &kafka);
        anew.start_over(vec![cluster.addresses[1].clone()]);
        anew.recall(&earlier.known_brokers());
        assert_eq!(anew.partition_count("topic").await, Ok(1));

        let led_elsewhere = Client::outside(host, &OutsideKafka::at(cluster.addresses[1].clone()));
        let before = led_elsewhere.known_brokers();
        led_elsewhere.recall(&earlier.known_brokers());
        assert_eq!(led_elsewhere.known_brokers(), before);
    });
}

#[test]
fn a_partition_is_found_that_only_its_leader_has_heard_of() {
    simulated(async |host, cluster| {
        cluster.has_grown.set(true);
        let client = Client::new(host, vec![cluster.addresses[0].clone()]);
        assert_eq!(client.partition_count("topic").await, Ok(1));
        assert_eq!(client.fullest_metadata("topic").await.unwrap().leaders["topic"].len(), 2);
        cluster.is_second_foreign.set(true);
        let client = Client::new(host, vec![cluster.addresses[0].clone()]).only_of_cluster("own");
        assert!(client.at_most(Duration::from_secs(30), client.fullest_metadata("topic")).await.is_err());
    });
}

fn diverged(offset: i64) -> Error {
    Error::Diverged { partition: TopicPartition::new("topic", 0), offset }
}

/// Runs `test` while the first `reachable` brokers listen.
fn with_brokers(reachable: usize, test: impl AsyncFnOnce(&Host, &Cluster)) {
    weir_runtime::real::run(".".as_ref(), async |host| {
        let sockets = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = sockets.map(|socket| Address::new("127.0.0.1", socket.local_addr().unwrap().port()));
        let test = with_brokers_at(&host, addresses, reachable, test);
        host.timeout(Duration::from_secs(20), test).await.expect("the reader is stuck");
    });
}

/// Runs `test` in simulated time, while both brokers listen.
fn simulated(test: impl AsyncFn(&Host, &Cluster) + 'static) {
    simulated_for(Duration::from_secs(120), test);
}

fn simulated_for(limit: Duration, test: impl AsyncFn(&Host, &Cluster) + 'static) {
    weir_simulator::simulate(0, async move |simulation| {
        let host = simulation.host();
        let test = with_brokers_at(&host, [9092, 9093].map(|port| Address::new("story", port)), 2, &test);
        host.timeout(limit, test).await.expect("the reader is stuck");
    });
}

async fn with_brokers_at(
    host: &Host,
    addresses: [Address; 2],
    reachable: usize,
    test: impl AsyncFnOnce(&Host, &Cluster),
) {
    let cluster = Rc::new(Cluster::at(host, addresses));
    let mut serving = Vec::new();
    for broker in 0..reachable {
        let mut listener = host.listen(&cluster.addresses[broker], 1 << 20).await.unwrap();
        let (spawner, cluster) = (host.clone(), cluster.clone());
        serving.push(host.spawn(async move {
            let mut connections = Vec::new();
            loop {
                connections.push(spawner.spawn(cluster.clone().serve(broker, listener.accept().await)));
            }
        }));
    }
    test(host, &cluster).await;
}

/// One partition, of which broker 0 has three records and broker 1 has six.
struct Cluster {
    addresses: [Address; 2],
    /// The leader's epoch, and also its number.
    epoch: Cell<i32>,
    /// How many more descriptions will be those of epoch 0.
    stale_answers: Cell<u32>,
    /// Whether broker 0 has lost its controller, and so stays in epoch 0.
    is_first_cut_off: Cell<bool>,
    /// The oldest offset that is left.
    start: Cell<i64>,
    /// How many records each broker has got since the test began.
    appended: Cell<i64>,
    /// Who wrote the records.
    producer: Cell<i64>,
    /// The epoch of the records from offset 3 on, if compaction has taken those at 2, which were of epoch 1.
    /// If it is 3, compaction has taken two epochs, at 1 and at 2.
    epoch_after_gap: Cell<Option<u8>>,
    /// For how long a broker ignores a connection after its first fetch, to keep to a quota.
    throttle: Cell<Duration>,
    /// Whether broker 1 is of another cluster.
    is_second_foreign: Cell<bool>,
    group: witness::Group,
    /// Each ends all connections.
    restarts: Cell<u32>,
    /// How long the answer to a fetch is on its way.
    reply_time: Cell<Duration>,
    description_time: Cell<Duration>,
    /// Whether broker 1 has heard of a second partition.
    has_grown: Cell<bool>,
    fetches: Cell<u32>,
    descriptions: Cell<u32>,
    fetch_time: Cell<Duration>,
    replicas_in_sync: Cell<i32>,
    host: Host,
}

impl Cluster {
    fn at(host: &Host, addresses: [Address; 2]) -> Cluster {
        let (epoch, stale_answers, is_first_cut_off, descriptions) = Default::default();
        Cluster {
            addresses,
            epoch,
            stale_answers,
            is_first_cut_off,
            start: Cell::new(0),
            appended: Cell::new(0),
            producer: Cell::new(-1),
            epoch_after_gap: Cell::new(None),
            throttle: Cell::default(),
            is_second_foreign: Cell::new(false),
            group: Default::default(),
            restarts: Cell::default(),
            reply_time: Cell::default(),
            description_time: Cell::default(),
            has_grown: Cell::default(),
            fetches: Cell::default(),
            descriptions,
            fetch_time: Cell::new(FETCH_TIME),
            replicas_in_sync: Cell::new(2),
            host: host.clone(),
        }
    }

    fn depose_unnoticed(&self) {
        self.is_first_cut_off.set(true);
        self.epoch.set(1);
    }

    fn epoch_known_to(&self, broker: usize) -> i32 {
        if broker == 0 && self.is_first_cut_off.get() { 0 } else { self.epoch.get() }
    }

    fn consumer(&self, host: &Host, offset: i64) -> Consumer {
        self.consumer_with(host, offset, ConsumerSettings::default())
    }

    /// A reader whose checkpoint has `fingerprint` for the batch before `offset`.
    fn resumed(&self, host: &Host, offset: i64, fingerprint: &str) -> Consumer {
        let fingerprints = [(TopicPartition::new("topic", 0), fingerprint.parse().unwrap())].into();
        self.consumer_with(host, offset, ConsumerSettings { fingerprints, ..Default::default() })
    }

    fn consumer_with(&self, host: &Host, offset: i64, settings: ConsumerSettings) -> Consumer {
        let settings = ConsumerSettings { topic_ids: [("topic".into(), ID)].into(), ..settings };
        let client = Client::new(host, vec![self.addresses[0].clone()]);
        Consumer::new(&client, settings, vec![(TopicPartition::new("topic", 0), offset)])
    }

    async fn serve(self: Rc<Self>, broker: usize, mut link: Connection) {
        let (mut throttle, restarts) = (self.throttle.get(), self.restarts.get());
        while let Ok(mut frame) = link.receiver.receive().await
            && self.restarts.get() == restarts
        {
            let mut mute = Duration::ZERO;
            let header = decode_request_header_from_buffer(&mut frame).unwrap();
            let (version, mut answer) = (header.request_api_version, BytesMut::new());
            let is_listing = header.request_api_key == ListOffsetsRequest::KEY;
            let response = ResponseHeader::default().with_correlation_id(header.correlation_id);
            let key = ApiKey::try_from(header.request_api_key).unwrap();
            response.encode(&mut answer, key.response_header_version(version)).unwrap();
            if header.request_api_key == FetchRequest::KEY {
                let request = FetchRequest::decode(&mut frame, version).unwrap();
                self.host.sleep(self.fetch_time.get()).await;
                mute = std::mem::take(&mut throttle);
                let empty = FetchResponse::default().with_throttle_time_ms(mute.as_millis() as i32);
                let response = if mute.is_zero() { self.fetch(broker, &request) } else { empty };
                response.encode(&mut answer, version).unwrap();
                self.fetches.update(|count| count + 1);
                self.host.sleep(self.reply_time.get()).await;
            } else if is_listing {
                let end = ListOffsetsPartitionResponse::default().with_offset(ENDS[broker]);
                let topic = ListOffsetsTopicResponse::default().with_name(topic_name("topic"));
                let response = ListOffsetsResponse::default().with_topics(vec![topic.with_partitions(vec![end])]);
                response.encode(&mut answer, version).unwrap();
            } else if key == ApiKey::Metadata {
                self.host.sleep(self.description_time.get()).await;
                self.describe(broker).encode(&mut answer, version).unwrap();
            } else {
                self.group.answer(&self.addresses[broker], (key, version), frame, &mut answer);
            }
            let _ = link.sender.send(vec![vec![answer.freeze()]]).await;
            self.host.sleep(mute).await;
        }
    }

    fn describe(&self, broker: usize) -> MetadataResponse {
        self.descriptions.update(|count| count + 1);
        let is_stale = self.stale_answers.replace(self.stale_answers.get().saturating_sub(1)) > 0;
        let epoch = if is_stale { 0 } else { self.epoch_known_to(broker) };
        let brokers = (0..).zip(&self.addresses).map(|(id, address)| {
            let broker = MetadataResponseBroker::default().with_node_id(BrokerId(id)).with_port(address.port.into());
            broker.with_host(StrBytes::from_string(address.host.clone()))
        });
        if broker == 1 && self.is_second_foreign.get() {
            let foreign = MetadataResponse::default().with_cluster_id(Some(StrBytes::from_static_str("foreign")));
            return foreign.with_brokers(brokers.skip(1).collect());
        }
        let partition =
            MetadataResponsePartition::default().with_leader_id(BrokerId(epoch.min(1))).with_leader_epoch(epoch);
        let partition = partition.with_replica_nodes(vec![BrokerId(0), BrokerId(1)]);
        let partition = partition.with_isr_nodes((0..self.replicas_in_sync.get()).map(BrokerId).collect());
        let topic = MetadataResponseTopic::default().with_name(Some(topic_name("topic"))).with_topic_id(ID);
        let count = if broker == 1 && self.has_grown.get() { 2 } else { 1 };
        MetadataResponse::default()
            .with_cluster_id(Some(StrBytes::from_static_str("own")))
            .with_brokers(brokers.collect())
            .with_topics(vec![topic.with_partitions(vec![partition; count])])
    }

    fn fetch(&self, broker: usize, request: &FetchRequest) -> FetchResponse {
        let (wanted, end) = (&request.topics[0].partitions[0], ENDS[broker] + self.appended.get());
        let gap = self.epoch_after_gap.get().map_or(0, |epoch| i32::from(epoch.max(2)) - 1);
        let data = if (0..self.epoch_known_to(broker)).contains(&wanted.current_leader_epoch) {
            PartitionData::default().with_error_code(ErrorCode::FencedLeaderEpoch.code())
        } else if !(self.start.get()..=end).contains(&wanted.fetch_offset) {
            PartitionData::default().with_error_code(ErrorCode::OffsetOutOfRange.code())
        } else if (1..=gap).contains(&wanted.last_fetched_epoch) {
            PartitionData::default().with_diverging_epoch(EpochEndOffset::default().with_epoch(0).with_end_offset(3))
        } else {
            let of_epoch_0 = |offset| {
                let mut bytes = batch((offset, 1, self.producer.get(), 0));
                bytes[12..16].fill(0);
                bytes[15] = self.epoch_after_gap.get().filter(|_| offset > 2).unwrap_or(0);
                bytes
            };
            let is_left = |offset: &i64| !(3 - i64::from(gap)..3).contains(offset);
            let records = Bytes::from_iter((wanted.fetch_offset..end).filter(is_left).flat_map(of_epoch_0));
            PartitionData::default().with_high_watermark(end).with_records(Some(records))
        };
        let topic = FetchableTopicResponse::default().with_topic_id(ID).with_partitions(vec![data]);
        FetchResponse::default().with_responses(vec![topic])
    }
}
