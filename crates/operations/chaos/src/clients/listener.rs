//! Reads the topic in which a job announces the changes of its bills.

use std::time::Duration;

use anyhow::{Context, Result};
use weir_kafka::{BatchReader, Consumer, ConsumerSettings, Error, Fetched, Position, TopicPartition};

use super::Post;
use crate::history::Event;

const TOPIC: &str = "bills";

/// Once it is dismissed, it reads on to the topic's end.
pub(super) async fn listen(post: &Post) -> Result<()> {
    let (host, client) = (&post.host, post.target.log(&post.host));
    let count = host.timeout(post.target.patience, async {
        loop {
            match client.partition_count(TOPIC).await {
                Err(Error::UnknownTopic(_)) => host.sleep(Duration::from_millis(200)).await,
                count => return count,
            }
        }
    });
    let count = count.await.with_context(|| format!("the job makes no topic `{TOPIC}`"))??;
    let partitions = Vec::from_iter((0..count).map(|number| TopicPartition::new(TOPIC, number)));
    let assignment = partitions.iter().map(|partition| (partition.clone(), 0)).collect();
    let mut consumer = Consumer::new(&client, ConsumerSettings::default(), assignment);
    let mut offsets = vec![0; partitions.len()];
    post.until_dismissed(async {
        loop {
            note(post, &mut offsets, consumer.next().await?)?;
        }
    })
    .await?;
    let finish = async {
        let ends = client.list_offsets(&partitions, Position::Latest).await?;
        while offsets.iter().zip(&ends).any(|(offset, end)| offset < end) {
            note(post, &mut offsets, consumer.next().await?)?;
        }
        Ok(())
    };
    host.timeout(post.target.patience, finish).await.with_context(|| format!("cannot read all of `{TOPIC}`"))?
}

fn note(post: &Post, offsets: &mut [i64], fetched: Fetched) -> Result<()> {
    let (mut reader, mut changes) = (BatchReader::default(), Vec::new());
    for batch in &fetched.batches {
        for record in reader.records(batch, fetched.from_offset)? {
            changes.push(serde_json::from_slice(record?.value.unwrap_or_default())?);
        }
    }
    offsets[fetched.index] = fetched.next_offset;
    post.recorder.add(Event::Announced { partition: fetched.index, changes });
    Ok(())
}
