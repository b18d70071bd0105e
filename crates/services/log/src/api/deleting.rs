//! Deleting topics and records. The catalog refuses what the job or a hold still needs.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::join_all;
use kafka_protocol::messages::delete_records_response::{DeleteRecordsPartitionResult, DeleteRecordsTopicResult};
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{
    DeleteRecordsRequest, DeleteRecordsResponse, DeleteTopicsRequest, DeleteTopicsResponse, ListOffsetsRequest,
    TopicName,
};
use weir_catalog::log::{DeleteRecords, TopicChange};
use weir_kafka::{Connection, ErrorCode, TopicId};

use super::{Failure, Line, check_commands, text, told};
use super::{changes::submit, list_offsets::EARLIEST, topics::possible_name};
use crate::{broker::Broker, door::Guest, view::Reach};

/// In place of an offset, the partition's end.
const ALL_RECORDS: i64 = -1;

pub(super) async fn topics(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: DeleteTopicsRequest,
) -> Result<DeleteTopicsResponse> {
    check_commands(asked_in(&request).count())?;
    broker.refresh_layout().await?;
    let naming = guest.habits.naming(broker.meta.version());
    // If the name passes to another topic from here on, the catalog refuses this request as overtaken.
    let asked = Vec::from_iter(asked_in(&request).map(|(name, id)| {
        let view = broker.view.borrow();
        let found = match name.as_ref().filter(|name| !name.is_empty()) {
            _ if id.is_nil() => possible_name(name.as_ref().map_or("", |name| name.as_str())),
            None => view.topic_name(id, naming).map(str::to_owned).map_err(Failure::from),
            Some(_) => Err(Failure::new(ErrorCode::InvalidRequest, "give a topic's name or its id, but not both")),
        };
        let result = match &found {
            Ok(name) => DeletableTopicResult::default()
                .with_name(Some(TopicName(text(name))))
                .with_topic_id(view.topic_id(name, naming)),
            Err(_) => DeletableTopicResult::default().with_name(name).with_topic_id(id),
        };
        (result, found.map(TopicChange::Delete))
    }));
    let (mut results, changes): (Vec<_>, _) = asked.into_iter().unzip();
    for (result, outcome) in results.iter_mut().zip(submit(broker, guest, line, changes).await?) {
        (result.error_code, result.error_message) = told(&outcome);
    }
    Ok(DeleteTopicsResponse::default().with_responses(results))
}

/// Each topic's name, if it is given, and its id, which may be nil.
pub(super) fn asked_in(request: &DeleteTopicsRequest) -> impl Iterator<Item = (Option<TopicName>, TopicId)> {
    let by_name = request.topic_names.iter().map(|name| (Some(name.clone()), TopicId::nil()));
    by_name.chain(request.topics.iter().map(|topic| (topic.name.clone(), topic.topic_id)))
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
    // Or this broker would go on serving them from its memory. It also learns who leads now.
    broker.refresh(&named).await?;
    let untold = tell_leaders(broker, &named).await;
    let mut topics = Vec::new();
    for topic in &request.topics {
        let mut results = Vec::new();
        for (asked, outcome) in topic.partitions.iter().zip(outcomes.by_ref()) {
            let is_told = !untold.contains(&(topic.name.as_str(), asked.partition_index));
            let outcome = outcome.and_then(|start| is_told.then_some(start).ok_or(ErrorCode::RequestTimedOut.into()));
            let result = DeleteRecordsPartitionResult::default().with_partition_index(asked.partition_index);
            let result = result.with_error_code(told(&outcome).0);
            results.push(result.with_low_watermark(outcome.ok().flatten().unwrap_or(-1)));
        }
        topics.push(DeleteRecordsTopicResult::default().with_name(topic.name.clone()).with_partitions(results));
    }
    Ok(DeleteRecordsResponse::default().with_topics(topics))
}

/// Has the other brokers that lead any of `partitions` look up where those start, and gives those for which that fails.
///
/// A later leader does so by itself.
async fn tell_leaders<'a>(broker: &Broker, partitions: &[(&'a str, i32)]) -> BTreeSet<(&'a str, i32)> {
    let mut by_leader = BTreeMap::<_, BTreeSet<_>>::new();
    for &(topic, number) in partitions {
        let view = broker.view.borrow();
        let leader = view.find(topic, number).ok().filter(|&it| !view.leads(it)).and_then(|it| view.leader(it));
        if let Some(leader) = view.layout.brokers.iter().find(|it| Some(it.id) == leader) {
            by_leader.entry(leader.address.clone()).or_default().insert((topic, number));
        }
    }
    let telling = by_leader.into_iter().map(async |(leader, led)| {
        let topics = led.iter().map(|&(topic, number)| {
            let asked = ListOffsetsPartition::default().with_partition_index(number).with_timestamp(EARLIEST);
            ListOffsetsTopic::default().with_name(TopicName(text(topic))).with_partitions(vec![asked])
        });
        let request = ListOffsetsRequest::default().with_topics(topics.collect());
        let asking =
            async { Connection::open_within(&broker.host, &leader, broker.meta.realm()).await?.call(&request).await };
        if matches!(broker.patiently(asking).await, Ok(Ok(_))) { BTreeSet::new() } else { led }
    });
    join_all(telling).await.into_iter().flatten().collect()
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
