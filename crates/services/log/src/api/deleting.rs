//! Deleting topics and records. The catalog refuses what the job or a hold still needs.

use anyhow::Result;
use kafka_protocol::messages::delete_records_response::{DeleteRecordsPartitionResult, DeleteRecordsTopicResult};
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    DeleteRecordsRequest, DeleteRecordsResponse, DeleteTopicsRequest, DeleteTopicsResponse,
};
use weir_catalog::log::{DeleteRecords, TopicChange};

use super::{Failure, Line, check_commands, told};
use super::{changes::submit, topics::possible_name};
use crate::{broker::Broker, door::Guest, view::Reach};

/// In place of an offset, the partition's end.
const ALL_RECORDS: i64 = -1;

pub(super) async fn topics(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: DeleteTopicsRequest,
) -> Result<DeleteTopicsResponse> {
    check_commands(request.topic_names.len())?;
    broker.refresh_layout().await?;
    let mut results = Vec::new();
    let changes = request.topic_names.iter().map(|name| possible_name(name).map(TopicChange::Delete)).collect();
    for (name, outcome) in request.topic_names.into_iter().zip(submit(broker, guest, line, changes).await?) {
        let (code, message) = told(&outcome);
        let result = DeletableTopicResult::default().with_name(Some(name));
        results.push(result.with_error_code(code).with_error_message(message));
    }
    Ok(DeleteTopicsResponse::default().with_responses(results))
}

pub(super) async fn records(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    reach: Reach,
    request: DeleteRecordsRequest,
) -> Result<DeleteRecordsResponse> {
    let named = request.topics.iter().flat_map(|it| it.partitions.iter().map(|one| (&**it.name, one.partition_index)));
    let named = Vec::from_iter(named);
    check_commands(named.len())?;
    broker.refresh(&named).await?;
    let asked = request.topics.iter().flat_map(|topic| topic.partitions.iter().map(|asked| (&topic.name, asked)));
    let changes = asked.map(|(topic, asked)| records_before(broker, reach, topic, asked.partition_index, asked.offset));
    let mut outcomes = submit(broker, guest, line, changes.collect()).await?.into_iter();
    let mut topics = Vec::new();
    for topic in &request.topics {
        let mut results = Vec::new();
        for (asked, outcome) in topic.partitions.iter().zip(outcomes.by_ref()) {
            let result = DeleteRecordsPartitionResult::default().with_partition_index(asked.partition_index);
            let result = result.with_error_code(told(&outcome).0);
            results.push(result.with_low_watermark(outcome.ok().flatten().unwrap_or(-1)));
        }
        topics.push(DeleteRecordsTopicResult::default().with_name(topic.name.clone()).with_partitions(results));
    }
    // Or this broker would go on serving them from its memory.
    broker.refresh(&named).await?;
    Ok(DeleteRecordsResponse::default().with_topics(topics))
}

fn records_before(
    broker: &Broker,
    reach: Reach,
    topic: &str,
    number: i32,
    offset: i64,
) -> Result<TopicChange, Failure> {
    let view = broker.view.borrow();
    let partition = view.find_within(reach, topic, number)?;
    Ok(match offset {
        ALL_RECORDS => TopicChange::Empty(DeleteRecords { partition, before: view.bounds(partition).end }),
        before => TopicChange::Trim(DeleteRecords { partition, before }),
    })
}
