//! Which partitions the job's topics have in Apache Kafka. An epoch lists only those that the job has found so far.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::Mutex;
use weir_catalog::settings::ReadSettings;
use weir_kafka::Client;
use weir_meta::Meta;
use weir_runtime::{Host, Moment};

use crate::FindKafka;

const PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct OutsideTopics {
    host: Host,
    meta: Meta,
    find_kafka: FindKafka,
    /// For each topic, when it was last asked for and how many partitions it had. One waiter asks for all.
    counts: Mutex<BTreeMap<String, (Moment, Option<usize>)>>,
}

impl OutsideTopics {
    pub fn new(host: &Host, meta: &Meta, find_kafka: FindKafka) -> Self {
        Self { host: host.clone(), meta: meta.clone(), find_kafka, counts: Mutex::default() }
    }

    /// Whether every broker has said, after this call began, that `topic` does not have `partition`.
    pub async fn lacks(&self, topic: &str, partition: i64) -> bool {
        let began = self.host.now();
        let mut counts = self.counts.lock().await;
        if counts.get(topic).is_none_or(|&(asked, _)| asked <= began) {
            let asked = self.host.now();
            let count = self.host.timeout(PATIENCE, Box::pin(self.count(topic))).await.ok().flatten();
            counts.insert(topic.to_owned(), (asked, count));
        }
        counts[topic].1.is_some_and(|count| partition >= count as i64)
    }

    async fn count(&self, topic: &str) -> Option<usize> {
        let kafka = (self.find_kafka)(&self.meta.query(ReadSettings).await?)?;
        let metadata = Client::outside(&self.host, &kafka).fullest_metadata(topic).await.ok()?;
        metadata.leaders.get(topic).map(Vec::len)
    }
}
