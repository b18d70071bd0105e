//! The client against Apache Kafka itself.

use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use weir_kafka::{
    BatchReader, Client, Compression, Consumer, ConsumerSettings, Error, Position, Producer, ProducerSettings,
    TopicPartition, partition_for_key,
};
use weir_runtime::{Address, Host};
use weir_servers::kafka::JavaClient;

#[test]
fn the_client_works_with_apache_kafka() {
    let broker = weir_servers::kafka::Broker::start();
    weir_runtime::real::run(".".as_ref(), async |host| {
        let client = Client::new(&host, vec![broker.address.clone()]);
        let checks = async {
            write_and_read_every_codec(&client).await;
            read_only_committed_transactions(&host, &client, &broker.address).await;
            know_when_a_partition_is_at_its_end(&host, &client, &broker.java_client()).await;
        };
        host.timeout(Duration::from_secs(180), checks).await.unwrap();
    });
}

async fn write_and_read_every_codec(client: &Client) {
    assert_eq!(client.create_topic("codecs", 3).await, Ok(3));
    assert_eq!(client.create_topic("codecs", 5).await, Ok(3));
    assert_eq!(client.partition_count("absent").await, Err(Error::UnknownTopic("absent".into())));
    let mut expected = vec![Vec::new(); 3];
    for compression in Compression::ALL {
        let settings = ProducerSettings { compression, ..ProducerSettings::default() };
        let producer = Producer::new(client, settings, &["codecs"], |_| {}).await.unwrap();
        for number in 0..30_000 {
            let (topic, value) = (producer.topic("codecs").unwrap(), format!("{compression:?} {number}"));
            producer.send(topic, -1, Some(value.as_bytes()), Some(value.as_bytes()), 0).await;
            expected[partition_for_key(value.as_bytes(), 3) as usize].push(value);
        }
        producer.flush().await.unwrap();
    }
    let partitions: Vec<_> = (0..3).map(|number| TopicPartition::new("codecs", number)).collect();
    let ends = client.list_offsets(&partitions, Position::Latest).await.unwrap();
    for ((partition, expected), end) in partitions.iter().zip(expected).zip(ends) {
        assert_eq!(end, expected.len() as i64);
        assert!(read(client, partition, 7).await.unwrap() == expected[7..]);
        assert!(matches!(read(client, partition, end + 1).await, Err(Error::OffsetOutOfRange { .. })));
    }
    client.commit_offsets("group", &[(partitions[1].clone(), 7)]).await.unwrap();
    assert_eq!(client.fetch_offsets("group", &partitions).await.unwrap(), [None, Some(7), None]);
}

async fn read_only_committed_transactions(host: &Host, client: &Client, broker: &Address) {
    client.create_topic("transactions", 1).await.unwrap();
    let commit = |lines| assert!(begin_transaction(broker, lines).wait().unwrap().success());
    commit("first\n");
    // kcat reads its input in blocks, and commits when the input ends. The next producer aborts what it left open.
    let mut doomed = begin_transaction(broker, &"aborted\n".repeat(10_000));
    host.sleep(Duration::from_secs(3)).await;
    doomed.kill().and_then(|()| doomed.wait()).unwrap();
    commit("last\n");

    let partition = [TopicPartition::new("transactions", 0)];
    // A transaction's marker is written a moment after its commit returns.
    while read(client, &partition[0], 0).await.unwrap().len() < 2 {
        host.sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(read(client, &partition[0], 0).await.unwrap(), ["first", "last"]);
    assert!(client.list_offsets(&partition, Position::Latest).await.unwrap()[0] > 1_000, "nothing was aborted");
}

/// Event time lets go of a partition that is at its end, and what then turns up in it is late.
async fn know_when_a_partition_is_at_its_end(host: &Host, client: &Client, java: &JavaClient) {
    let reach = async |offset: i64| {
        let assignment = vec![(TopicPartition::new("ends", 0), 0)];
        let mut consumer = Consumer::new(client, ConsumerSettings::default(), assignment);
        while consumer.next().await.unwrap().next_offset < offset {}
        consumer
    };
    let until_at_end = async |offset: i64| {
        let consumer = reach(offset).await;
        while !consumer.is_at_end(0, offset) {
            host.sleep(Duration::from_millis(100)).await;
        }
    };
    // Each transaction takes an offset for its record, and one for its marker.
    java.run("create ends 1; begin a; send a ends 0 kept; commit a; begin a; send a ends 0 dropped; abort a");
    until_at_end(4).await;
    java.run("begin a; send a ends 0 open; send - ends 0 waiting");
    assert!(!reach(4).await.is_at_end(0, 4), "records wait behind an open transaction");
    java.run("commit a");
    until_at_end(7).await;
}

fn begin_transaction(broker: &Address, lines: &str) -> Child {
    let arguments = format!("-b {broker} -P -t transactions -X transactional.id=id");
    let child = Command::new("kcat").args(arguments.split(' ')).stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.as_ref().unwrap().write_all(lines.as_bytes()).unwrap();
    child
}

async fn read(client: &Client, partition: &TopicPartition, offset: i64) -> Result<Vec<String>, Error> {
    // A small limit makes the broker cut batches short.
    let settings = ConsumerSettings { max_partition_bytes: 100_000, ..ConsumerSettings::default() };
    let mut consumer = Consumer::new(client, settings, vec![(partition.clone(), offset)]);
    let (mut reader, mut values) = (BatchReader::default(), Vec::new());
    while !consumer.is_caught_up() {
        let fetched = consumer.next().await?;
        for batch in &fetched.batches {
            let records = reader.records(batch, fetched.from_offset).unwrap().map(Result::unwrap);
            values.extend(records.map(|record| String::from_utf8(record.value.unwrap().to_vec()).unwrap()));
        }
    }
    Ok(values)
}
