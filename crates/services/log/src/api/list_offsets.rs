use std::{collections::BTreeSet, rc::Rc};

use anyhow::Result;
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use weir_catalog::log::{PartitionId, Want};
use weir_kafka::{Batch, BatchError, ErrorCode, ORIGIN_TAG, Progress};
use weir_runtime::faults::planted;
use weir_security::Right;

use super::{code_of, rights};
use crate::{broker::Broker, door::Guest, expansion::Expansion, history};

const LATEST: i64 = -1;
pub(super) const EARLIEST: i64 = -2;
const NONE: i64 = -1;

/// Every answer is as new as the catalog, so any broker can give it, leader or not.
pub(super) async fn list(
    broker: &Rc<Broker>,
    guest: &Guest,
    request: ListOffsetsRequest,
) -> Result<ListOffsetsResponse> {
    if !planted("log-trusts-stale-view") {
        let asked = (request.topics.iter())
            .flat_map(|topic| topic.partitions.iter().map(|asked| (topic.name.as_str(), asked.partition_index)));
        broker.refresh(&Vec::from_iter(asked)).await?;
    }
    guest.allowance.take_turn().await;
    let (mut topics, mut named) = (Vec::new(), BTreeSet::new());
    let knows_origins = request.unknown_tagged_fields.contains_key(&ORIGIN_TAG);
    for topic in request.topics {
        let (permission, mut answers) =
            (rights::admit(guest, Right::Read, &topic.name).map_err(|it| it.code), Vec::new());
        for asked in topic.partitions {
            let found = permission.and_then(|()| broker.view.borrow().find(&topic.name, asked.partition_index));
            let outcome = match found {
                Ok(partition) if named.insert(partition) => {
                    look_up(broker, guest, partition, asked.timestamp, knows_origins).await
                }
                Ok(_) => Err(ErrorCode::InvalidRequest),
                Err(code) => Err(code),
            };
            let (offset, timestamp) = outcome.unwrap_or((NONE, NONE));
            let answer = ListOffsetsPartitionResponse::default().with_partition_index(asked.partition_index);
            answers.push(answer.with_error_code(code_of(&outcome)).with_offset(offset).with_timestamp(timestamp));
        }
        topics.push(ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(answers));
    }
    Ok(ListOffsetsResponse::default().with_topics(topics))
}

/// An offset and its timestamp.
async fn look_up(
    broker: &Rc<Broker>,
    guest: &Guest,
    partition: PartitionId,
    timestamp: i64,
    knows_origins: bool,
) -> Result<(i64, i64), ErrorCode> {
    let bounds = broker.view.borrow().bounds(partition);
    match timestamp {
        LATEST => Ok((bounds.end, NONE)),
        EARLIEST => Ok((if knows_origins { bounds.start } else { bounds.earliest() }, NONE)),
        0.. => search(broker, guest, partition, timestamp).await,
        _ => Err(ErrorCode::UnsupportedVersion),
    }
}

/// Finds the first record whose timestamp is `timestamp` or later.
async fn search(
    broker: &Rc<Broker>,
    guest: &Guest,
    partition: PartitionId,
    timestamp: i64,
) -> Result<(i64, i64), ErrorCode> {
    let start = || broker.view.borrow().bounds(partition).start;
    let mut offset = 0;
    loop {
        offset = offset.max(start());
        let want = Want { partition, offset, timestamp, bytes: 1 };
        let (stretches, _held) = history::read(broker, guest, &[want], 1).await?;
        if stretches[0].first().is_none() && offset >= start() {
            return Ok((NONE, NONE));
        }
        for batch in stretches[0].batches() {
            let found = search_batch(broker, guest, &batch, offset, timestamp).await;
            if let Some(found) = found.map_err(|_| ErrorCode::KafkaStorageError)? {
                return Ok(found);
            }
            offset = batch.next_offset();
            guest.allowance.take_turn().await;
        }
    }
}

async fn search_batch(
    broker: &Broker,
    guest: &Guest,
    batch: &Batch,
    from: i64,
    timestamp: i64,
) -> Result<Option<(i64, i64)>, BatchError> {
    if let Some(block) = batch.columns()? {
        guest.allowance.charge(batch.bytes().len() + size_of_val(block.timestamps()));
        let mut records = (batch.base_offset()..).zip(block.timestamps().iter().copied());
        return Ok(records.find(|&(offset, at)| offset >= from && at >= timestamp));
    }
    let (mut expansion, mut found) = (Expansion::new(broker, guest, batch), None);
    expansion.reader().open(batch, from)?;
    let searching = expansion.run(|reader| {
        let progress = reader.step(|record| {
            found = found.or((record.timestamp >= timestamp).then_some((record.offset, record.timestamp)));
        })?;
        Ok(if found.is_some() { Progress::Finished } else { progress })
    });
    searching.await?;
    Ok(found)
}
