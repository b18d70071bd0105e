//! Deleting topics and records. The catalog refuses what the job or a hold still needs.

use anyhow::Result;
use kafka_protocol::messages::delete_records_response::{DeleteRecordsPartitionResult, DeleteRecordsTopicResult};
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    DeleteRecordsRequest, DeleteRecordsResponse, DeleteTopicsRequest, DeleteTopicsResponse,
};
use weir_catalog::log::{DeleteRecords, DeleteTopic};
use weir_kafka::ErrorCode;

use super::{Failure, check_commands, code_of, told, topics::refuse};
use crate::{broker::Broker, door::Guest};

/// In place of an offset, the partition's end.
const ALL_RECORDS: i64 = -1;

pub(super) async fn topics(
    broker: &Broker,
    guest: &Guest,
    request: DeleteTopicsRequest,
) -> Result<DeleteTopicsResponse> {
    check_commands(request.topic_names.len())?;
    broker.refresh_layout().await?;
    let mut results = Vec::new();
    for name in request.topic_names {
        let (code, message) = told(&topic(broker, guest, &name).await);
        let result = DeletableTopicResult::default().with_name(Some(name));
        results.push(result.with_error_code(code).with_error_message(message));
    }
    Ok(DeleteTopicsResponse::default().with_responses(results))
}

async fn topic(broker: &Broker, guest: &Guest, name: &str) -> Result<(), Failure> {
    let first = broker.view.borrow().find(name, 0)?;
    broker.execute_for(guest, DeleteTopic { first }).await.map_err(|_| ErrorCode::RequestTimedOut)?.map_err(refuse)
}

pub(super) async fn records(
    broker: &Broker,
    guest: &Guest,
    request: DeleteRecordsRequest,
) -> Result<DeleteRecordsResponse> {
    let named = request.topics.iter().flat_map(|it| it.partitions.iter().map(|one| (&**it.name, one.partition_index)));
    let named = Vec::from_iter(named);
    check_commands(named.len())?;
    broker.refresh(&named).await?;
    let mut topics = Vec::new();
    for topic in &request.topics {
        let mut results = Vec::new();
        for asked in &topic.partitions {
            let outcome = records_before(broker, guest, &topic.name, asked.partition_index, asked.offset).await;
            let result = DeleteRecordsPartitionResult::default().with_partition_index(asked.partition_index);
            results.push(result.with_error_code(code_of(&outcome)).with_low_watermark(outcome.unwrap_or(-1)));
        }
        topics.push(DeleteRecordsTopicResult::default().with_name(topic.name.clone()).with_partitions(results));
    }
    // Or this broker would go on serving them from its memory.
    broker.refresh(&named).await?;
    Ok(DeleteRecordsResponse::default().with_topics(topics))
}

async fn records_before(
    broker: &Broker,
    guest: &Guest,
    topic: &str,
    number: i32,
    offset: i64,
) -> Result<i64, ErrorCode> {
    let partition = broker.view.borrow().find_led(topic, number)?;
    let before = if offset == ALL_RECORDS { broker.view.borrow().bounds(partition).end } else { offset };
    match broker.execute_for(guest, DeleteRecords { partition, before }).await {
        Ok(outcome) => outcome.map_err(|refusal| refuse(refusal).code),
        Err(_) => Err(ErrorCode::RequestTimedOut),
    }
}
