//! Reads the log: once as it grows, and once more at the end.

use anyhow::{Context, Result, ensure};
use weir_clients::{Offsets, Target};
use weir_kafka::{BatchReader, Consumer, ConsumerSettings, TopicPartition};
use weir_runtime::Host;

use super::Post;
use crate::history::{Event, Recorder, Stretch, digest, partition};

pub(super) async fn tail(post: &Post) -> Result<()> {
    post.until_dismissed(async {
        let mut follower = Follower::new(&post.host, &post.target, &post.target.log_ends(&post.host).await?);
        loop {
            post.recorder.add(Event::Tailed(follower.next().await?));
        }
    })
    .await
}

/// Adds the whole log to the history.
pub(crate) async fn copy_log(host: &Host, target: &Target, recorder: &Recorder) -> Result<()> {
    let ends = target.log_ends(host).await?;
    let mut follower = Follower::new(host, target, &ends);
    let mut left: i64 = ends.values().sum();
    while left > 0 {
        let stretch = host.timeout(target.patience, follower.next()).await.context("cannot read the whole log")??;
        left -= stretch.records.len() as i64;
        recorder.add(Event::FinalLog(stretch));
    }
    Ok(())
}

/// Reads every partition from its start.
struct Follower {
    partitions: Vec<TopicPartition>,
    consumer: Consumer,
    reader: BatchReader,
}

impl Follower {
    fn new(host: &Host, target: &Target, ends: &Offsets) -> Follower {
        let partitions: Vec<_> =
            ends.keys().map(|(topic, number)| TopicPartition::new(topic.name(), *number)).collect();
        let assignment = partitions.iter().map(|partition| (partition.clone(), 0)).collect();
        let consumer = Consumer::new(&target.log(host), ConsumerSettings::default(), assignment);
        Follower { partitions, consumer, reader: BatchReader::default() }
    }

    async fn next(&mut self) -> Result<Stretch> {
        let fetched = self.consumer.next().await?;
        let source = &self.partitions[fetched.index];
        let (offset, mut records) = (fetched.from_offset, Vec::new());
        for batch in &fetched.batches {
            for record in self.reader.records(batch, offset)? {
                let (record, due) = (record?, offset + records.len() as i64);
                ensure!(record.offset == due, "{source} gave offset {} where {due} was due", record.offset);
                records.push(digest(record.timestamp, record.key, record.value));
            }
        }
        Ok(Stretch { partition: partition(&source.topic, source.partition), offset, records })
    }
}
