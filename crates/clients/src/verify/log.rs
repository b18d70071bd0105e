//! Reads the log, one epoch's worth at a time.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::sync::mpsc::Sender;
use weir_kafka::{Batch, BatchReader, Client, Consumer, ConsumerSettings, TopicPartition};
use weir_oracle::{LogSlice, Position, Topic};
use weir_runtime::Host;

use crate::{Offsets, Target};

/// Sends, for each epoch in turn, the records of `partitions` that it adds.
pub(super) async fn read(
    host: &Host,
    target: &Target,
    partitions: Vec<(Topic, i32)>,
    epochs: &BTreeMap<u64, Offsets>,
    output: &Sender<Result<LogSlice>>,
) -> Result<()> {
    let client = Client::new(host, target.kafka.clone());
    let mut cursors: Vec<_> = partitions.into_iter().map(|partition| Cursor::new(&client, partition)).collect();
    for offsets in epochs.values() {
        let reads = cursors.iter_mut().map(|cursor| cursor.read_until(offsets[&cursor.partition], host, target));
        let mut all = LogSlice::default();
        try_join_all(reads).await?.into_iter().for_each(|slice| all.append(slice));
        if output.send(Ok(all)).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Each partition has a consumer of its own, so that none runs far ahead of the epoch that is being read.
struct Cursor {
    partition: (Topic, i32),
    consumer: Consumer,
    fetched: VecDeque<Batch>,
    next_offset: i64,
    reader: BatchReader,
}

impl Cursor {
    fn new(client: &Client, partition: (Topic, i32)) -> Cursor {
        let assignment = vec![(TopicPartition::new(partition.0.name(), partition.1), 0)];
        let consumer = Consumer::new(client, ConsumerSettings::default(), assignment);
        Cursor { partition, consumer, fetched: VecDeque::new(), next_offset: 0, reader: BatchReader::default() }
    }

    async fn read_until(&mut self, end: i64, host: &Host, target: &Target) -> Result<LogSlice> {
        let (topic, partition) = self.partition;
        let mut slice = LogSlice::default();
        while self.next_offset < end {
            if self.fetched.is_empty() {
                let fetched = host.timeout(target.patience, self.consumer.next()).await;
                let fetched =
                    fetched.map_err(anyhow::Error::from).and_then(|fetched| Ok(fetched?)).with_context(|| {
                        format!("cannot read offset {} in partition {partition} of {}", self.next_offset, topic.name())
                    })?;
                self.fetched.extend(fetched.batches);
            } else {
                self.take_from_batch(end, &mut slice)?;
            }
        }
        Ok(slice)
    }

    /// Leaves the batch where it is if it reaches beyond `end`.
    fn take_from_batch(&mut self, end: i64, slice: &mut LogSlice) -> Result<()> {
        let (topic, partition) = self.partition;
        for record in self.reader.records(&self.fetched[0], self.next_offset)? {
            let record = record?;
            let position = Position { topic, partition, offset: self.next_offset };
            ensure!(record.offset == self.next_offset, "the log has no record at {position:?}");
            if record.offset == end {
                return Ok(());
            }
            slice.push(position, record.timestamp, record.value);
            self.next_offset += 1;
        }
        self.fetched.pop_front();
        Ok(())
    }
}
