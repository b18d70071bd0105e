//! A topic of Weir's log that is changed while the job does without it.

use std::time::Duration;

use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::{DeleteTopicsRequest, IncrementalAlterConfigsRequest, TopicName};
use weir::ledger::Ledger;
use weir::{Pipeline, Settings};
use weir_kafka::{Connection, Consumer, TopicPartition};
use weir_testing::TestCluster;

use crate::number::Number;
use crate::sources::decode;

const SETTLING: Duration = Duration::from_secs(30);
const ORDERS: &str = "orders";
const COMPACTED: &str = "compacted records of orders";

fn reading(topic: &'static str) -> impl Fn(&Pipeline) {
    move |pipeline| weir::log::read(pipeline, topic, decode).map(Number).write_to(Ledger::new(pipeline).table())
}

fn settings() -> Settings {
    Settings { workers: 2, interval: Duration::from_secs(1), partitions: 1, ..Settings::default() }
}

#[test]
fn a_topic_that_was_made_anew_is_read_from_its_beginning_and_only_if_the_operator_says_so() {
    weir_testing::run_with(settings(), reading(ORDERS), async |cluster| {
        read_two_and_leave(cluster).await;
        let deletion = DeleteTopicsRequest::default().with_topic_names(vec![TopicName(ORDERS.into())]);
        let answer = connect(cluster).await.call(&deletion.with_timeout_ms(30_000)).await.unwrap();
        assert_eq!(answer.responses[0].error_code, 0);
        cluster.send_all(ORDERS, [("a", "3"), ("b", "4"), ("c", "5")]).await;

        let refusal = come_back(cluster, &[]).await.unwrap_err();
        assert!(refusal.contains("--drop 'former input of orders'"), "{refusal}");
        come_back(cluster, &["former input of orders"]).await.unwrap();
        assert_eq!(cluster.rows("numbers").await, ["1", "2", "3", "4", "5"]);

        // From now on the new topic is the one that the job knows.
        leave(cluster).await;
        come_back(cluster, &["former input of orders"]).await.unwrap();
        assert_eq!(cluster.rows("numbers").await, ["1", "2", "3", "4", "5"]);
    });
}

#[test]
fn a_source_comes_back_past_compacted_records_only_if_the_operator_says_so() {
    weir_testing::run_with(settings(), reading(ORDERS), async |cluster| {
        read_two_and_leave(cluster).await;
        compact(cluster, [("c", "3"), ("d", "4"), ("d", "5")]).await;
        let refusal = come_back(cluster, &["expired records of orders"]).await.unwrap_err();
        assert!(refusal.contains("offset 3 of partition 0") && refusal.contains(COMPACTED), "{refusal}");
        come_back(cluster, &[COMPACTED]).await.unwrap();
        assert_eq!(cluster.rows("numbers").await, ["1", "2", "3", "5"]);
        assert_eq!(cluster.rows("log_gaps").await, ["orders 0 3 4"]);
    });
}

#[test]
fn compaction_that_took_only_what_the_job_has_read_is_no_loss() {
    weir_testing::run_with(settings(), reading(ORDERS), async |cluster| {
        read_two_and_leave(cluster).await;
        compact(cluster, [("b", "3"), ("c", "4"), ("d", "5")]).await;
        come_back(cluster, &[]).await.unwrap();
        assert_eq!(cluster.rows("numbers").await, ["1", "2", "3", "4", "5"]);
    });
}

#[test]
fn a_new_source_takes_a_compacted_topic_as_it_finds_it() {
    weir_testing::run_with(settings(), reading("others"), async |cluster| {
        cluster.send_all(ORDERS, [("a", "1"), ("b", "2")]).await;
        compact(cluster, [("b", "3"), ("c", "4"), ("d", "5")]).await;
        come_back(cluster, &[]).await.unwrap();
        assert_eq!(cluster.rows("numbers").await, ["1", "3", "4", "5"]);
    });
}

async fn read_two_and_leave(cluster: &TestCluster) {
    cluster.send_all(ORDERS, [("a", "1"), ("b", "2")]).await;
    cluster.commit().await;
    leave(cluster).await;
}

async fn leave(cluster: &TestCluster) {
    cluster.upgrade(reading("others"), &[ORDERS]).await.unwrap();
    cluster.simulation().sleep(SETTLING).await;
}

async fn come_back(cluster: &TestCluster, drops: &[&str]) -> Result<(), String> {
    cluster.upgrade(reading(ORDERS), &[drops, &["others"]].concat()).await.map_err(|error| format!("{error:#}"))?;
    cluster.simulation().sleep(SETTLING).await;
    Ok(())
}

async fn connect(cluster: &TestCluster) -> Connection {
    let brokers = cluster.log().metadata(&[]).await.unwrap().brokers;
    Connection::open(&cluster.simulation().host(), &brokers[0]).await.unwrap()
}

/// Sends three more records, and waits until compaction has taken one of the five.
async fn compact(cluster: &TestCluster, records: [(&str, &str); 3]) {
    cluster.send_all(ORDERS, records).await;
    let policy = AlterableConfig::default().with_name("cleanup.policy".into()).with_value(Some("compact".into()));
    let topic = AlterConfigsResource::default().with_resource_type(2).with_resource_name(ORDERS.into());
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![topic.with_configs(vec![policy])]);
    assert_eq!(connect(cluster).await.call(&request).await.unwrap().responses[0].error_code, 0);
    for _ in 0..60 {
        cluster.simulation().sleep(SETTLING).await;
        let mut consumer = Consumer::new(cluster.log(), Default::default(), vec![(TopicPartition::new(ORDERS, 0), 0)]);
        let mut left = 0;
        while !consumer.is_caught_up() {
            left += consumer.next().await.unwrap().batches.iter().map(|batch| batch.record_count()).sum::<i32>();
        }
        if left == 4 {
            return;
        }
    }
    panic!("nothing was compacted");
}
