//! The log's topics, as the tables `log.TOPIC`.
//!
//! The node fetches record batches as any Kafka client would, and the backend takes them apart.

mod rows;
mod table;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::ledger::EPOCH_OFFSETS;
use weir_catalog::log::Survey;
use weir_kafka::{Client, Consumer, ConsumerSettings, Error, Position, TopicPartition};
use weir_ledger::{EpochFilter, Scan, Snapshot, Value};
use weir_meta::Meta;
use weir_runtime::Host;

pub(super) use self::table::Topic;
use super::{read_failed, unavailable};
use crate::error::{Result, SqlError, SqlState};

const FETCH_BYTES: usize = 2 << 20;

/// Some records of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    topic: String,
    partition: i32,
    offsets: Range<i64>,
    /// Until then, records that expire are left out. After that, they would leave a hole.
    has_begun: bool,
}

/// One statement's way to the log.
pub(super) struct Log {
    host: Host,
    meta: Meta,
    client: OnceCell<Client>,
}

impl Log {
    pub fn new(host: &Host, meta: &Meta) -> Self {
        Self { host: host.clone(), meta: meta.clone(), client: OnceCell::new() }
    }

    pub fn was_read(&self) -> bool {
        self.client.get().is_some()
    }

    /// The records of each partition that the snapshot's epoch covers, or all if it has not read the topic.
    ///
    /// With `since_ms`, each stretch begins with the first record that has at least that timestamp.
    pub async fn locate(&self, snapshot: &Snapshot, topic: &str, since_ms: Option<i64>) -> Result<Vec<Stretch>> {
        let covered = covered(snapshot, topic).await?;
        let (layout, bounds) = self.meta.query(Survey).await;
        let brokers = Vec::from_iter(layout.serving().map(|broker| broker.address.clone()));
        if brokers.is_empty() {
            return Err(unavailable("reach the log"));
        }
        let connect = || Client::new(&self.host, brokers).only_of_cluster(&self.meta.cluster().log_id());
        let client = self.client.get_or_init(|| connect().signing_for(self.meta.realm()));

        let ids = (0..).map_while(|partition| Some((partition, layout.topics.get(topic)?.partition(partition)?)));
        let stretch = |(partition, id): (i32, weir_catalog::log::PartitionId)| {
            let held = bounds[id.0 as usize];
            let end = if covered.is_empty() { held.end } else { covered.get(&partition.into()).copied().unwrap_or(0) };
            Stretch { topic: topic.into(), partition, offsets: held.start..end.min(held.end), has_begun: false }
        };
        let mut stretches = Vec::from_iter(ids.map(stretch));
        // Kafka's protocol has other meanings for times before 1970.
        if let Some(since_ms) = since_ms.filter(|&since_ms| since_ms > 0) {
            let partitions = Vec::from_iter(stretches.iter().map(Stretch::place));
            let firsts = client.list_offsets(&partitions, Position::Timestamp(since_ms)).await.map_err(failed)?;
            for (stretch, first) in stretches.iter_mut().zip(firsts) {
                stretch.offsets.start = if first < 0 { stretch.offsets.end } else { first };
            }
        }
        Ok(stretches)
    }

    /// The first batches of `stretch`, and what is left of it. They may have records outside it.
    pub async fn fetch(&self, mut stretch: Stretch) -> Result<(Vec<Bytes>, Stretch)> {
        let client = self.client.get().expect("a stretch is located before it is fetched");
        let (max_wait, max_bytes) = (Duration::ZERO, FETCH_BYTES);
        let settings = ConsumerSettings {
            max_wait,
            max_bytes,
            max_partition_bytes: max_bytes,
            takes_columns: true,
            ..Default::default()
        };
        let mut consumer = Consumer::new(client, settings, vec![(stretch.place(), stretch.offsets.start)]);
        loop {
            match consumer.next().await {
                Ok(fetched) if fetched.next_offset > stretch.offsets.start => {
                    (stretch.offsets.start, stretch.has_begun) = (fetched.next_offset, true);
                    return Ok((fetched.batches.iter().map(|batch| batch.bytes().clone()).collect(), stretch));
                }
                Ok(_) => {}
                Err(error @ Error::OffsetOutOfRange { .. }) if !stretch.has_begun => {
                    let earliest =
                        client.list_offsets(&[stretch.place()], Position::Earliest).await.map_err(failed)?[0];
                    if earliest <= stretch.offsets.start {
                        return Err(failed(error));
                    }
                    stretch.offsets.start = earliest;
                    return Ok((Vec::new(), stretch));
                }
                Err(error) => return Err(failed(error)),
            }
        }
    }
}

impl Stretch {
    fn place(&self) -> TopicPartition {
        TopicPartition::new(&self.topic, self.partition)
    }
}

/// By partition, the first offset of `topic` that the snapshot's epoch does not cover.
async fn covered(snapshot: &Snapshot, topic: &str) -> Result<BTreeMap<i64, i64>> {
    let epochs = EpochFilter { from: Some(snapshot.epoch()), through: None };
    let rows = snapshot.rows(&Scan { epochs, ..Scan::of(EPOCH_OFFSETS) }).await.map_err(read_failed)?;
    let of_topic = |row: &Vec<Value>| match &row[..] {
        [_, Value::String(name), Value::Integer(partition), Value::Integer(next)] if name == topic.as_bytes() => {
            Some((*partition, *next))
        }
        _ => None,
    };
    Ok(rows.iter().filter_map(of_topic).collect())
}

fn failed(error: Error) -> SqlError {
    match error {
        Error::OffsetOutOfRange { partition, offset } => SqlState::EXPIRED.error(format!(
            "offset {offset} of {partition} expired while the query was reading; bound `timestamp` or `log_offset` from below"
        )),
        other => SqlState::UNREADABLE.error(format!("cannot read the log: {other}")),
    }
}
