use anyhow::Result;
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use weir_catalog::log::{PartitionId, Want};
use weir_kafka::{BatchReader, ErrorCode};
use weir_runtime::faults::planted;

use super::code_of;
use crate::{broker::Broker, history};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const NONE: i64 = -1;

/// Every answer is as new as the catalog, so any broker can give it, leader or not.
pub(super) async fn list(broker: &Broker, request: ListOffsetsRequest) -> Result<ListOffsetsResponse> {
    if !planted("log-trusts-stale-view") {
        let asked = (request.topics.iter())
            .flat_map(|topic| topic.partitions.iter().map(|asked| (topic.name.as_str(), asked.partition_index)));
        broker.refresh(&Vec::from_iter(asked)).await?;
    }
    let mut topics = Vec::new();
    for topic in request.topics {
        let mut answers = Vec::new();
        for asked in topic.partitions {
            let outcome = look_up(broker, &topic.name, asked.partition_index, asked.timestamp).await;
            let (offset, timestamp) = outcome.unwrap_or((NONE, NONE));
            let answer = ListOffsetsPartitionResponse::default().with_partition_index(asked.partition_index);
            answers.push(answer.with_error_code(code_of(&outcome)).with_offset(offset).with_timestamp(timestamp));
        }
        topics.push(ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(answers));
    }
    Ok(ListOffsetsResponse::default().with_topics(topics))
}

/// An offset and its timestamp.
async fn look_up(broker: &Broker, topic: &str, number: i32, timestamp: i64) -> Result<(i64, i64), ErrorCode> {
    let partition = broker.view.borrow().find(topic, number)?;
    let bounds = broker.view.borrow().bounds(partition);
    match timestamp {
        LATEST => Ok((bounds.end, NONE)),
        EARLIEST => Ok((bounds.start, NONE)),
        0.. => search(broker, partition, timestamp).await,
        _ => Err(ErrorCode::UnsupportedVersion),
    }
}

/// Finds the first record whose timestamp is `timestamp` or later.
async fn search(broker: &Broker, partition: PartitionId, timestamp: i64) -> Result<(i64, i64), ErrorCode> {
    let start = || broker.view.borrow().bounds(partition).start;
    let mut offset = 0;
    loop {
        offset = offset.max(start());
        let batches = history::read(broker, &[Want { partition, offset, timestamp, bytes: 1 }]).await?.remove(0);
        if batches.is_empty() && offset >= start() {
            return Ok((NONE, NONE));
        }
        for batch in &batches {
            let find = |reader: &mut BatchReader| {
                let record =
                    reader.records(batch, offset).ok()?.flatten().find(|record| record.timestamp >= timestamp)?;
                Some((record.offset, record.timestamp))
            };
            if let Some(found) = broker.with_reader(find) {
                return Ok(found);
            }
            offset = batch.next_offset();
        }
    }
}
