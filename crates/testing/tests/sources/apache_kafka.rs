//! A real broker, written to by its own Java client.

use std::cell::RefCell;
use std::future::poll_fn;
use std::time::Duration;

use async_trait::async_trait;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, TopicName};
use weir::connections::Kafka;
use weir::log::Topic;
use weir::{Partitions, Reader, Source};
use weir_kafka::{BatchBuilder, Client, Compression, Connection, ErrorCode, HEADER_BYTES, TopicPartition};
use weir_servers::kafka::{Broker, JavaClient};
use weir_testing::conformance::source::{Host, Input, check, on_real_host};

use crate::sources::{Decode, decode, security};

/// No reader may yield it.
const ABORTED: u64 = 999_999;
const PAUSE: Duration = Duration::from_millis(100);

/// One test, since a broker takes long to start.
#[test]
fn apache_kafka_is_a_source() {
    let mut broker = Broker::start();
    let (java, kafka) = (broker.java_client(), Kafka::at(broker.address.clone()));
    on_real_host(async |host| {
        let checks = async {
            a_missing_topic_is_not_created(&host, &kafka).await;
            an_open_transaction_holds_back_what_follows_it(&host, &kafka, &java).await;
            compacted_gaps_are_passed(&host, &kafka, &java).await;
            a_restore_is_noticed_though_all_that_was_read_is_gone(&host, &kafka, &java).await;
            a_batch_with_wrong_offsets_is_not_cut(&host, &kafka, &java).await;
            security::check(&host, &broker, &java).await;
            a_log_that_was_cut_back_and_has_grown_again_is_refused(&host, &kafka, &mut broker, &java).await;

            java.run("create suite 2");
            let kafka = Kafka { group: Some("progress".into()), ..security::logging_in(&broker) };
            let input = Outside { host: host.clone(), kafka, broker: RefCell::new(broker), java };
            println!("{} faults", check(&host, &input).await.unwrap());
        };
        host.timeout(Duration::from_secs(600), checks).await.unwrap();
    });
}

/// It has a broker of its own, which forgets offsets after the shortest time that Kafka allows.
#[test]
fn a_job_goes_on_though_it_was_down_until_other_groups_expired() {
    let mut broker = Broker::start_with("offsets.retention.minutes=1\noffsets.retention.check.interval.ms=500");
    let (java, kafka) = (broker.java_client(), Kafka::at(broker.address.clone()));
    on_real_host(async |host| {
        let story = async {
            let kept = read_three_before_witnesses(&host, &kafka, &java, "quiet").await;
            let (client, partition) = (Client::outside(&host, &kafka), [TopicPartition::new("quiet", 0)]);
            client.commit_offsets("other", &[(partition[0].clone(), 3)]).await.unwrap();
            java.run("send - quiet 0 4");
            // For how long an offset is kept must be on the broker's disk too.
            broker.kill();
            broker.resume();
            while client.fetch_offsets("other", &partition).await.unwrap() != [None] {
                host.sleep(PAUSE).await;
            }
            assert_eq!(resume(&host, &kafka, "quiet", kept).await.unwrap().0, [4]);
        };
        host.timeout(Duration::from_secs(600), story).await.unwrap();
    });
}

#[test]
fn a_time_is_found_at_a_committed_record() {
    let broker = Broker::start();
    let (java, kafka) = (broker.java_client(), Kafka::at(broker.address.clone()));
    on_real_host(async |host| {
        let story = async {
            java.run(
                "create timed 3; begin early; send early timed 0 1; begin slow; send slow timed 2 1; send - timed 2 2",
            );
            let time_ms = host.wall_clock_ms() + 1;
            while host.wall_clock_ms() < time_ms {
                host.sleep(PAUSE).await;
            }
            // After the time come a marker, an aborted record, and a record behind a transaction that is still open.
            java.run(&format!(
                "commit early; begin early; send early timed 0 2; send early timed 1 {ABORTED}; abort early"
            ));
            java.run("begin early; send early timed 0 3; send early timed 1 1; commit early; send - timed 2 3");
            let topic = Topic::outside(&host, &kafka, "timed", decode);
            let commit = async {
                host.sleep(10 * PAUSE).await;
                java.run("commit slow");
            };
            let (found, ()) = futures::join!(topic.offsets_at(time_ms), commit);
            assert_eq!(found.unwrap(), [(0, 4), (1, 2), (2, 2)].into());
        };
        host.timeout(Duration::from_secs(600), story).await.unwrap();
    });
}

/// All that a new job would read now.
pub async fn read_all(host: &Host, kafka: &Kafka, name: &str) -> anyhow::Result<Vec<u64>> {
    let topic = Topic::outside(host, kafka, name, decode);
    topic.insist_on(&topic.identity().await?.unwrap());
    let (mut reader, mut records) = (topic.open(topic.start().await?), Vec::new());
    while reader.backlog() != Some(0) {
        poll_fn(|task| reader.poll_read(task, &mut records)).await?;
    }
    topic.release(&reader.offsets(0)).await?;
    Ok(records)
}

async fn a_missing_topic_is_not_created(host: &Host, kafka: &Kafka) {
    for _ in 0..2 {
        let error = read_all(host, kafka, "absent").await.unwrap_err().to_string();
        assert!(error.contains("Kafka has no topic `absent`"), "{error}");
    }
}

async fn an_open_transaction_holds_back_what_follows_it(host: &Host, kafka: &Kafka, java: &JavaClient) {
    java.run("create open 1; send - open 0 1; begin slow; send slow open 0 2; send - open 0 3");
    java.run(&format!("begin doomed; send doomed open 0 {ABORTED}; abort doomed"));
    let kafka = Kafka { group: Some("watchers".into()), ..kafka.clone() };
    assert_eq!(read_all(host, &kafka, "open").await.unwrap(), [1]);
    let (client, partition) = (Client::outside(host, &kafka), [TopicPartition::new("open", 0)]);
    assert_eq!(client.fetch_offsets("watchers", &partition).await.unwrap(), [Some(1)]);
    let ends = Topic::outside(host, &kafka, "open", decode).ends(&[(0, 1)].into()).await.unwrap();
    assert!(ends[&0] >= 4, "the records that wait count as lag, but the end is {ends:?}");

    java.run("commit slow; begin doomed; send doomed open 0 4; commit doomed");
    // A transaction's marker is written a moment after its commit returns.
    while read_all(host, &kafka, "open").await.unwrap().last() != Some(&4) {
        host.sleep(PAUSE).await;
    }
    assert_eq!(read_all(host, &kafka, "open").await.unwrap(), [1, 2, 3, 4]);
}

async fn compacted_gaps_are_passed(host: &Host, kafka: &Kafka, java: &JavaClient) {
    java.run("create compact 1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    let mut kept = Vec::new();
    for numbers in ["1 2 3 4", "2 4", "2 4 5", "6"] {
        java.run(&format!("send - compact 0 {numbers}"));
        kept.push(resume(host, kafka, "compact", (0, None)).await.unwrap().1);
        host.sleep(PAUSE).await;
    }
    while read_all(host, kafka, "compact").await.unwrap().len() > 6 {
        host.sleep(PAUSE).await;
    }
    assert_eq!(read_all(host, kafka, "compact").await.unwrap(), [1, 3, 2, 4, 5, 6]);
    // The first batch has been rewritten, and the second removed.
    for kept in kept.into_iter().take(2) {
        assert_eq!(resume(host, kafka, "compact", kept).await.unwrap().0, [2, 4, 5, 6]);
    }
}

/// The broker returns without its newest records, as the winner of an unclean election would.
async fn a_log_that_was_cut_back_and_has_grown_again_is_refused(
    host: &Host,
    kafka: &Kafka,
    broker: &mut Broker,
    java: &JavaClient,
) {
    java.run("create unclean 1; send - unclean 0 1 2");
    let segment = std::fs::File::options().write(true).open(broker.file("data/unclean-0/00000000000000000000.log"));
    let segment = segment.unwrap();
    let (length, early) =
        (segment.metadata().unwrap().len(), resume(host, kafka, "unclean", (0, None)).await.unwrap().1);
    java.run("send - unclean 0 3 4");
    let (_, late) = resume(host, kafka, "unclean", early.clone()).await.unwrap();

    broker.kill();
    segment.set_len(length).unwrap();
    broker.resume();
    java.run("send - unclean 0 13 14 15");
    assert_eq!(resume(host, kafka, "unclean", early.clone()).await.unwrap().0, [13, 14, 15]);
    let error = resume(host, kafka, "unclean", late).await.unwrap_err().to_string();
    assert!(error.contains("Kafka has lost records of unclean-0 before offset 4"), "{error}");

    // Retention may take all that was read, and with it the batch that would be compared.
    java.run("cut unclean 0 2");
    assert_eq!(resume(host, kafka, "unclean", early).await.unwrap().0, [13, 14, 15]);
}

/// All that is left to show of the restore is a witness group that has gone back.
async fn a_restore_is_noticed_though_all_that_was_read_is_gone(host: &Host, kafka: &Kafka, java: &JavaClient) {
    let kept = read_three_before_witnesses(host, kafka, java, "restored").await;
    let (client, partition) = (Client::outside(host, kafka), TopicPartition::new("restored", 0));
    java.run("send - restored 0 4; cut restored 0 3");
    for group in ["witness", "witness-spare"] {
        client.commit_offsets(group, &[(partition.clone(), 1)]).await.unwrap();
    }
    // The second is of a job that began at that offset, and has read no batch.
    for kept in [kept.clone(), (3, Some(";3 witness".into()))] {
        let error = resume(host, kafka, "restored", kept).await.unwrap_err().to_string();
        assert!(error.contains("seems to have been restored"), "{error}");
    }
    client.commit_offsets("witness", &[(partition, 3)]).await.unwrap();
    assert_eq!(resume(host, kafka, "restored", kept).await.unwrap().0, [4]);
}

async fn read_three_before_witnesses(host: &Host, kafka: &Kafka, java: &JavaClient, name: &str) -> Kept {
    java.run(&format!("create {name} 1; send - {name} 0 1 2 3"));
    let topic = Topic::outside(host, kafka, name, decode).witnessed_by("witness".into());
    topic.insist_on(&topic.identity().await.unwrap().unwrap());
    let (mut reader, mut records) = (topic.open([(0, 0)].into()), Vec::new());
    while !reader.fingerprint(0, 3).is_some_and(|it| it.ends_with(";3 witness")) || records.len() < 3 {
        _ = host.timeout(PAUSE, poll_fn(|task| reader.poll_read(task, &mut records))).await;
    }
    (3, reader.fingerprint(0, 3))
}

/// Compaction would give its records other offsets before a replay.
async fn a_batch_with_wrong_offsets_is_not_cut(host: &Host, kafka: &Kafka, java: &JavaClient) {
    java.run("create odd 1");
    let mut builder = BatchBuilder::default();
    (0..3).for_each(|_| builder.push(0, None, Some(b"1")));
    let sound = builder.finish(Compression::None, None).bytes().clone();
    let mut odd = sound.to_vec();
    // The first record's offset follows its length, attributes and time. The checksum covers all that follows it.
    odd[HEADER_BYTES + 3] = 2 * 50;
    let checksum = crc_fast::crc32_iscsi(&odd[21..]);
    odd[17..21].copy_from_slice(&checksum.to_be_bytes());
    let mut connection = Connection::open(host, &kafka.brokers[0]).await.unwrap();
    for records in [odd.into(), sound] {
        let topic = TopicProduceData::default().with_name(TopicName("odd".into()));
        let topic = topic.with_partition_data(vec![PartitionProduceData::default().with_records(Some(records))]);
        let request = ProduceRequest::default().with_acks(1).with_timeout_ms(60_000).with_topic_data(vec![topic]);
        while let code @ 1.. = connection.call(&request).await.unwrap().responses[0].partition_responses[0].error_code {
            assert!(ErrorCode::try_from_code(code).unwrap().is_retriable(), "{code}");
            host.sleep(PAUSE).await;
        }
    }
    while read_all(host, kafka, "odd").await.unwrap().len() < 6 {
        host.sleep(PAUSE).await;
    }

    let (mut reader, mut records) = (Topic::outside(host, kafka, "odd", decode).open([(0, 0)].into()), Vec::new());
    poll_fn(|task| reader.poll_read(task, &mut records)).await.unwrap();
    assert_eq!([0, 1, 2, 3, 4, 5, 6].map(|used| reader.owed(6 - used)), [0, 2, 1, 0, 0, 0, 0]);
}

/// What a checkpoint keeps of a partition: its offset and its fingerprint.
type Kept = (i64, Option<String>);

async fn resume(
    host: &Host,
    kafka: &Kafka,
    name: &str,
    (offset, fingerprint): Kept,
) -> anyhow::Result<(Vec<u64>, Kept)> {
    let topic = Topic::outside(host, kafka, name, decode);
    topic.insist_on(&topic.identity().await?.unwrap());
    topic.resume_after(fingerprint.map(|it| (0, it)).into_iter().collect());
    let (mut reader, mut records) = (topic.open([(0, offset)].into()), Vec::new());
    while records.is_empty() || reader.backlog().is_some_and(|backlog| backlog > 0) {
        poll_fn(|task| reader.poll_read(task, &mut records)).await?;
    }
    let offset = reader.offsets(0)[&0];
    Ok((records, (offset, reader.fingerprint(0, offset))))
}

struct Outside {
    host: Host,
    kafka: Kafka,
    broker: RefCell<Broker>,
    java: JavaClient,
}

#[async_trait(?Send)]
impl Input for Outside {
    type Source = Topic<Decode>;

    fn connect(&self) -> Topic<Decode> {
        let topic: Topic<Decode> = Topic::outside(&self.host, &self.kafka, "suite", decode);
        // Markers and aborted records must not pass for gaps.
        topic.insist_on_all_but(Default::default());
        topic
    }

    /// The records of a committed transaction lie between records of an aborted one.
    async fn append(&self, partition: u32, numbers: &[u64]) {
        let numbers = Vec::from_iter(numbers.iter().map(u64::to_string)).join(" ");
        let [good, bad] = ["good", "bad"].map(|name| format!("{name}-{}", self.host.random()));
        let noise = format!("send {bad} suite {partition} {ABORTED}");
        self.java.run(&format!("begin {good}; begin {bad}; {noise}; send {good} suite {partition} {numbers}"));
        self.java.run(&format!("{noise}; abort {bad}; commit {good}"));
    }

    async fn crash(&self) {
        self.broker.borrow_mut().kill();
        self.host.sleep(PAUSE).await;
        self.broker.borrow_mut().resume();
    }

    async fn add_partition(&self) -> Option<u32> {
        self.java.run("grow suite 3");
        Some(2)
    }

    async fn delete_before(&self, partition: u32, offset: i64) -> bool {
        self.java.run(&format!("cut suite {partition} {offset}"));
        true
    }

    async fn replace(&self) -> bool {
        self.java.run("delete suite; create suite 2");
        true
    }
}
