use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    BrokerId, CreatePartitionsRequest, CreatePartitionsResponse, CreateTopicsRequest, CreateTopicsResponse,
    MetadataRequest, MetadataResponse, TopicName, create_partitions_request::CreatePartitionsTopic,
    create_partitions_response::CreatePartitionsTopicResult, create_topics_request::CreatableTopic,
    create_topics_response::CreatableTopicResult,
};
use weir_catalog::log::{
    AddPartitions, CanOutput, CreateTopic, MOST_TOPIC_PARTITIONS, NAME_WAS_USED, OutputRefusal, Topic, TopicChange,
    TopicConfig, TopicRefusal, check_topic_name,
};
use weir_kafka::{ErrorCode, tell_deployment};
use weir_runtime::version::ClusterVersion;

use super::configs::{checked, current_options};
use super::{Failure, Line, changes::submit, check_commands, epochs::Announcer, text};
use crate::{
    broker::Broker,
    door::Guest,
    view::{Naming, View},
};

const COPIES: i16 = 3;
const NO_ASSIGNMENTS: &str = "Weir places partitions itself; give a number of partitions instead";

/// A broker that cannot reach the catalog closes the connection rather than name leaders that may be out of date.
///
/// So does one that the catalog still takes for down, as after a pause. It might name no broker that is alive, and
/// librdkafka forgets all that an answer leaves out.
pub(super) async fn describe(
    broker: &Broker,
    guest: &Guest,
    request: MetadataRequest,
    version: i16,
) -> Result<MetadataResponse> {
    broker.refresh_layout().await?;
    let (announcer, naming) = (Announcer::of(broker, guest).await?, guest.habits.naming(broker.meta.version()));
    guest.allowance.take_turn().await;
    let view = broker.view.borrow();
    ensure!(view.is_up(), "the catalog takes this broker for down");
    let response = tell_deployment(&request, broker.meta.realm().deployment());
    // kafkajs also produces by its first answer, which is about all topics, if its next question fails.
    let has_zone = guest.whereabouts.zone(&view.layout).is_some();
    let only_leader = guest.habits.needs_one_leader(version).then_some(only_leader(&request, has_zone));
    // A client that has named no topic may be about to ask each broker for its groups. A producer asks again.
    let hides_alias =
        has_zone && !request.allow_auto_topic_creation && request.topics.as_ref().is_none_or(Vec::is_empty);
    let near = guest.whereabouts.broker(&view.layout);
    let shown = only_leader.or(near.map(|it| BrokerId(it.id.0)));
    let (mut names, mut unknown_ids, rights) = (BTreeSet::new(), BTreeSet::new(), guest.visitor.rights());
    match request.topics.filter(|topics| version > 0 || !topics.is_empty()) {
        Some(topics) => {
            for topic in topics {
                // A user who may not see a topic learns neither its id, nor its name from that.
                let named = view.topic_name(topic.topic_id, naming).ok().filter(|name| rights.concern(name));
                match (topic.name.filter(|_| topic.topic_id.is_nil()), named) {
                    (Some(name), _) => names.insert(name),
                    (None, Some(name)) => names.insert(TopicName(text(name))),
                    (None, None) => unknown_ids.insert(topic.topic_id),
                };
            }
        }
        None => names.extend(view.layout.topics.keys().filter(|it| rights.concern(it)).map(|it| TopicName(text(it)))),
    }
    let unknown = unknown_ids.into_iter().map(|id| {
        // A name may be null only from this version on.
        let topic = MetadataResponseTopic::default().with_name((version < 12).then(TopicName::default));
        topic.with_topic_id(id).with_error_code(ErrorCode::UnknownTopicId.code())
    });
    let serving = || view.layout.serving().map(|up| (BrokerId(up.id.0), up));
    // It comes last, since kafkajs knows its first connection by the last id that has that address.
    let relay = near.or_else(|| view.layout.serving().min_by_key(|it| !it.can_relay()));
    let alias = only_leader.filter(|&id| !hides_alias && serving().all(|it| it.0 != id)).zip(relay);
    let brokers = serving().chain(alias).map(|(id, up)| {
        // kafkajs takes a broker in another rack for a new one.
        let rack =
            (Some(id) == only_leader && guest.habits.has_mixed_up_ids.take()).then(|| text(broker.host.random()));
        let described = MetadataResponseBroker::default().with_node_id(id).with_rack(rack);
        let address = guest.whereabouts.address_of(up, &view.layout);
        described.with_host(text(&address.host)).with_port(address.port.into())
    });
    let describe = |name: TopicName| {
        if rights.concern(&name) {
            let id = view.topic_id(&name, naming);
            return describe_topic(&view, name, shown, announcer).with_topic_id(id);
        }
        guest.visitor.note_refusal(&format!("Metadata of {}", name.as_str()));
        let refusal = MetadataResponseTopic::default().with_error_code(ErrorCode::TopicAuthorizationFailed.code());
        refusal.with_name(Some(name))
    };
    Ok(response
        .with_cluster_id(Some(text(broker.meta.cluster().log_id())))
        .with_controller_id(BrokerId(view.layout.serving().next().map_or(-1, |first| first.id.0)))
        .with_brokers(brokers.collect())
        .with_topics(names.into_iter().map(describe).chain(unknown).collect()))
}

/// The id under which the first broker that can relay, or one in the client's zone, passes for the leader of all partitions.
///
/// It never changes, since kafkajs guards its sequence numbers with a lock for each id. No real broker has 0. But an admin
/// client, which allows no topic to be created, would list the groups of a broker with two ids twice. So it gets the first
/// broker's own id, which is an alias only while that broker is away. That would not do for a client in a zone.
fn only_leader(request: &MetadataRequest, has_zone: bool) -> BrokerId {
    BrokerId(if request.allow_auto_topic_creation || has_zone { 0 } else { 1 })
}

fn describe_topic(
    view: &View,
    name: TopicName,
    only_leader: Option<BrokerId>,
    announcer: Option<Announcer>,
) -> MetadataResponseTopic {
    let described = MetadataResponseTopic::default().with_name(Some(name.clone()));
    let Some(topic) = view.layout.topics.get(name.as_str()) else {
        return described.with_error_code(ErrorCode::UnknownTopicOrPartition.code());
    };
    let partitions = (0..).map_while(|number| {
        let partition = topic.partition(number)?;
        let leader = view.leader(partition).map(|id| only_leader.unwrap_or(BrokerId(id.0)));
        // The copies are in the stores, so the leader is the only broker to name.
        let described = MetadataResponsePartition::default()
            .with_partition_index(number)
            .with_error_code(if leader.is_some() { 0 } else { ErrorCode::LeaderNotAvailable.code() })
            .with_leader_id(leader.unwrap_or(BrokerId(-1)))
            .with_leader_epoch(announcer.and_then(|it| it.epoch(view, topic, partition)).unwrap_or(-1))
            .with_replica_nodes(Vec::from_iter(leader))
            .with_isr_nodes(Vec::from_iter(leader));
        Some(described)
    });
    described.with_partitions(partitions.collect())
}

pub(super) async fn create(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: CreateTopicsRequest,
    version: i16,
) -> Result<CreateTopicsResponse> {
    check_commands(request.topics.len())?;
    let count = |topic: &CreatableTopic| if topic.num_partitions == -1 { 1 } else { topic.num_partitions };
    let mut changes = Vec::new();
    for topic in &request.topics {
        changes.push(creation(broker, topic, count(topic), request.validate_only).await);
    }
    let outcomes = submit(broker, guest, line, changes).await?;
    let tells_ids = version >= 7 && !request.validate_only && broker.refresh_layout().await.is_ok();
    let results = request.topics.iter().zip(outcomes).map(|(topic, outcome)| {
        let naming =
            if tells_ids && outcome.is_ok() { guest.habits.naming(broker.meta.version()) } else { Naming::Withheld };
        let id = broker.view.borrow().topic_id(&topic.name, naming);
        let result = CreatableTopicResult::default().with_name(topic.name.clone()).with_topic_id(id);
        match outcome {
            Ok(_) => result.with_error_message(None).with_num_partitions(count(topic)).with_replication_factor(COPIES),
            Err(failure) => result.with_error_code(failure.code.code()).with_error_message(failure.message),
        }
    });
    Ok(CreateTopicsResponse::default().with_topics(results.collect()))
}

/// The replication factor is ignored: everything has three copies.
async fn creation(broker: &Broker, topic: &CreatableTopic, count: i32, is_trial: bool) -> Result<TopicChange, Failure> {
    check_topic_name(&topic.name).map_err(refuse)?;
    if !topic.assignments.is_empty() {
        return Err(Failure::new(ErrorCode::InvalidReplicaAssignment, NO_ASSIGNMENTS));
    }
    if broker.meta.version() < ClusterVersion::THIRD {
        let asking = broker.meta.query(CanOutput([(topic.name.to_string(), 1)].into()));
        if let Err(OutputRefusal::Topic(_, TopicRefusal::Exists)) =
            broker.patiently(asking).await.map_err(|_| ErrorCode::RequestTimedOut)?
        {
            return Err(Failure::new(ErrorCode::PolicyViolation, NAME_WAS_USED));
        }
    }
    let mut config = TopicConfig::default();
    if !topic.configs.is_empty() {
        let options = current_options(broker).await.map_err(|_| ErrorCode::RequestTimedOut)?;
        config = checked(&options, topic.configs.iter().map(|it| (&*it.name, it.value.as_deref())))?;
    }
    Ok(TopicChange::Create(CreateTopic {
        name: topic.name.to_string(),
        partitions: count.max(0) as u32,
        is_trial,
        config,
    }))
}

pub(super) async fn grow(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: CreatePartitionsRequest,
) -> Result<CreatePartitionsResponse> {
    check_commands(request.topics.len())?;
    if broker.meta.version() < ClusterVersion::THIRD {
        broker.refresh_layout().await?;
    }
    let changes = request.topics.iter().map(|topic| growth(broker, topic, request.validate_only)).collect();
    let results = request.topics.iter().zip(submit(broker, guest, line, changes).await?).map(|(topic, outcome)| {
        let result = CreatePartitionsTopicResult::default().with_name(topic.name.clone());
        match outcome {
            Ok(_) => result,
            Err(failure) => result.with_error_code(failure.code.code()).with_error_message(failure.message),
        }
    });
    Ok(CreatePartitionsResponse::default().with_results(results.collect()))
}

fn growth(broker: &Broker, topic: &CreatePartitionsTopic, is_trial: bool) -> Result<TopicChange, Failure> {
    if topic.assignments.as_ref().is_some_and(|assignments| !assignments.is_empty()) {
        return Err(Failure::new(ErrorCode::InvalidReplicaAssignment, NO_ASSIGNMENTS));
    }
    let has_used_numbers = |grown: &Topic| {
        (grown.partitions as i32..topic.count.min(MOST_TOPIC_PARTITIONS as i32)).any(|it| grown.former_end(it) > 0)
    };
    if broker.meta.version() < ClusterVersion::THIRD
        && broker.view.borrow().layout.topics.get(topic.name.as_str()).is_some_and(has_used_numbers)
    {
        return Err(Failure::new(ErrorCode::PolicyViolation, NAME_WAS_USED));
    }
    Ok(TopicChange::Grow(AddPartitions {
        name: possible_name(&topic.name)?,
        partitions: topic.count.max(0) as u32,
        is_trial,
    }))
}

/// The voters are not to be sent megabytes of a name.
pub(super) fn possible_name(name: &str) -> Result<String, Failure> {
    check_topic_name(name).map(|()| name.to_owned()).map_err(|_| refuse(TopicRefusal::Unknown))
}

pub(super) fn refuse(refusal: TopicRefusal) -> Failure {
    let code = match refusal {
        TopicRefusal::Exists => ErrorCode::TopicAlreadyExists,
        TopicRefusal::BadName => ErrorCode::InvalidTopicException,
        TopicRefusal::BadPartitionCount | TopicRefusal::NoGrowth(_) => ErrorCode::InvalidPartitions,
        TopicRefusal::FeedsJob | TopicRefusal::JobNeedsIt | TopicRefusal::JobWritesIt | TopicRefusal::Held => {
            ErrorCode::PolicyViolation
        }
        TopicRefusal::OutOfRange => ErrorCode::OffsetOutOfRange,
        // Clients ask again after this one.
        TopicRefusal::AwaitsJob => ErrorCode::NotController,
        TopicRefusal::Unknown => ErrorCode::UnknownTopicOrPartition,
    };
    Failure::new(code, refusal)
}
