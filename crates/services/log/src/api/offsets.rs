//! Groups' committed offsets. They are in the catalog, so any broker can serve them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::Result;
use kafka_protocol::messages::offset_commit_response::{OffsetCommitResponsePartition, OffsetCommitResponseTopic};
use kafka_protocol::messages::offset_delete_response::{OffsetDeleteResponsePartition, OffsetDeleteResponseTopic};
use kafka_protocol::messages::offset_fetch_response::{OffsetFetchResponsePartition, OffsetFetchResponseTopic};
use kafka_protocol::messages::{
    ApiKey, BrokerId, DeleteGroupsRequest, DeleteGroupsResponse, FindCoordinatorRequest, FindCoordinatorResponse,
    OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest, OffsetDeleteResponse, OffsetFetchRequest,
    OffsetFetchResponse, TopicName, delete_groups_response::DeletableGroupResult,
    offset_commit_request::OffsetCommitRequestPartition,
};
use weir_catalog::Query;
use weir_catalog::log::{
    CommitOffsets, Committed, CommittedOffsets, DeleteGroup, GroupRefusal, GroupTooLarge, PartitionId, Sender,
    TrashedOffsets, is_job_hold,
};
use weir_kafka::{ErrorCode, is_signed};
use weir_runtime::{TimedOut, version::ClusterVersion};
use weir_security::Right;

use super::groups::{confirmed, member, outsider, with_group};
use super::{Line, check_commands, code_of, holds, rights, text};
use crate::allowance::Work;
use crate::{allowance::LOOKUP_WORK, broker::Broker, door::Guest, errand::Errand, memory::Held, view::View};

const LONGEST_GROUP_ID: usize = 255;
const LONGEST_NOTE: usize = 4096;
/// The offsets of 4,096 partitions, without notes.
const ORDINARY_GROUP_BYTES: usize = 256 << 10;
/// The work for each byte that a voter sends. It is dearer than a broker's, since all brokers share that voter.
const VOTER_WORK: usize = 4;
/// The most that an offset takes in a command, without its note.
const OFFSET_BYTES: usize = 16;
/// The offsets of 512 partitions.
const ORDINARY_COMMIT_BYTES: usize = 8 << 10;
/// The work for each further byte. Every voter syncs it, and all other commands wait behind it.
const COMMIT_WORK: usize = 64;

/// What a client is told of a refusal. A request that was overtaken closes its connection, by which more old ones may
/// come. A client that still waits for it sends it again on a new one.
fn tell<T>(
    guest: &Guest,
    request: ApiKey,
    outcome: Result<T, GroupRefusal>,
    if_it_has_members: ErrorCode,
) -> Result<Result<T, ErrorCode>> {
    match outcome {
        Ok(reply) => Ok(Ok(reply)),
        Err(GroupRefusal::TooManyGroups) => Ok(Err(ErrorCode::InvalidCommitOffsetSize)),
        Err(GroupRefusal::NotOwn) => Ok(Err(rights::refuse_group(guest, request))),
        Err(GroupRefusal::MayBeLate) => Ok(Err(ErrorCode::CoordinatorLoadInProgress)),
        Err(GroupRefusal::HasMembers) => Ok(Err(if_it_has_members)),
        Err(GroupRefusal::NotCoordinator) => Ok(Err(ErrorCode::NotCoordinator)),
        Err(refusal @ (GroupRefusal::Overtaken | GroupRefusal::OldLayout)) => Err(refusal.into()),
    }
}

pub(super) fn find_coordinator(
    broker: &Broker,
    guest: &Guest,
    request: FindCoordinatorRequest,
    version: i16,
) -> FindCoordinatorResponse {
    let response = FindCoordinatorResponse::default().with_error_message(None).with_node_id(BrokerId(-1));
    if request.key_type != 0 {
        let message = text("Weir does not support Kafka transactions; leave transactional.id unset");
        // librdkafka speaks version 2, and asks again for minutes after any other error. Java hides this one's message.
        let code =
            if version < 3 { ErrorCode::TransactionalIdAuthorizationFailed } else { ErrorCode::UnsupportedVersion };
        return response.with_error_code(code.code()).with_error_message(Some(message));
    } else if request.key.len() > LONGEST_GROUP_ID {
        // The key is hashed once for each broker.
        return response.with_error_code(ErrorCode::InvalidGroupId.code());
    }
    let view = broker.view.borrow();
    match view.coordinator(&request.key) {
        Some(found) => {
            let address = guest.whereabouts.address_of(found, &view.layout);
            response.with_node_id(BrokerId(found.id.0)).with_host(text(&address.host)).with_port(address.port.into())
        }
        None => response.with_error_code(ErrorCode::CoordinatorNotAvailable.code()),
    }
}

pub(super) async fn commit(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: OffsetCommitRequest,
) -> Result<OffsetCommitResponse> {
    // Until then the catalog takes offsets in a deleted topic, whose name this broker may still have for it.
    if broker.meta.version() < ClusterVersion::SECOND {
        broker.refresh_layout().await?;
    }
    let mut codes = loop {
        match try_commit(broker, guest, line, &request).await? {
            Some(codes) => break codes.into_iter(),
            None => broker.refresh_layout().await?,
        }
    };
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(codes.by_ref()).map(|(asked, code)| {
            OffsetCommitResponsePartition::default().with_partition_index(asked.partition_index).with_error_code(code)
        });
        OffsetCommitResponseTopic::default().with_partitions(answers.collect()).with_name(topic.name)
    });
    Ok(OffsetCommitResponse::default().with_topics(topics.collect()))
}

/// Gives the code for each partition, or nothing if the broker has yet to hear of a change to its topics or the brokers.
async fn try_commit(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: &OffsetCommitRequest,
) -> Result<Option<Vec<i16>>> {
    let rights = rights::rights_of(guest)?;
    let asked = request.topics.iter().flat_map(|topic| topic.partitions.iter().map(|asked| (&topic.name, asked)));
    if asked.clone().any(|(topic, asked)| broker.view.borrow().find(topic, asked.partition_index).is_err()) {
        broker.refresh_layout().await?;
    }
    refresh_ends(broker, request).await?;
    let mut offsets = Vec::new();
    let checks = Vec::from_iter(asked.map(|(topic, asked)| {
        if !rights.allow(Right::Administer) {
            rights::admit(guest, Right::Read, topic).map_err(|failure| failure.code)?;
        }
        check(broker, topic, asked).map(|it| offsets.push(it))
    }));
    let group = request.group_id.to_string();
    let bytes: usize = offsets.iter().map(|(_, committed)| OFFSET_BYTES + committed.note.len()).sum();
    let _held = guest.memory.hold(bytes + group.len());
    // On an open cluster, the job would wait in one line with everybody else.
    if bytes > ORDINARY_COMMIT_BYTES && !is_job_hold(&group) {
        guest.allowance.throttle(Work::Offsets, COMMIT_WORK * (bytes - ORDINARY_COMMIT_BYTES)).await;
    }
    rights::confirm(guest, &rights)?;
    let outcome = match check_committer(broker, request) {
        Ok((sender, sent_after)) => {
            let mut origin = line.origin(guest, sender);
            origin.sent_after = sent_after.max(origin.sent_after);
            match broker.execute_for(guest, CommitOffsets { origin, group, offsets }).await? {
                Err(GroupRefusal::OldLayout) => return Ok(None),
                outcome => tell(guest, ApiKey::OffsetCommit, outcome, ErrorCode::UnknownMemberId)?,
            }
        }
        Err(code) => confirmed(broker, &request.group_id, Err(code)).await,
    };

    Ok(Some(checks.into_iter().map(|check| code_of(&check.and(outcome))).collect()))
}

pub(super) fn check_group_id(id: &str) -> Result<(), ErrorCode> {
    if (1..=LONGEST_GROUP_ID).contains(&id.len()) { Ok(()) } else { Err(ErrorCode::InvalidGroupId) }
}

/// An open cluster gives every client all rights. But one that moved the job's hold would lose input, and stop the job.
fn is_reserved(broker: &Broker, group: &str) -> bool {
    is_job_hold(group) && broker.host.credentials().is_none()
}

/// A consumer that picks its own partitions names no generation, and may commit while the group has no members.
///
/// Also gives an [`Origin::sent_after`]. A member's commit was sent after it learned of its generation, so it can take a
/// partition over from another on a connection of any age.
fn check_committer(broker: &Broker, request: &OffsetCommitRequest) -> Result<(Sender, u64), ErrorCode> {
    check_group_id(&request.group_id)?;
    if is_reserved(broker, &request.group_id) && !is_signed(request, broker.meta.realm()) {
        return Err(ErrorCode::GroupAuthorizationFailed);
    }
    let (id, generation) = (&request.member_id, request.generation_id_or_member_epoch);
    let outsider = outsider(broker, &request.group_id);
    if generation < 0 && (id.is_empty() || !matches!(outsider, Sender::Intruder)) {
        return Ok((outsider, 0));
    }
    with_group(broker, &request.group_id, |group, now| {
        group.check_not_fenced(id, request.group_instance_id.as_deref())?;
        group.hear_from(id, generation, now)?;
        if group.is_assigning() {
            return Err(ErrorCode::RebalanceInProgress);
        }
        Ok((member(broker, group.session_timeout_of(id)), group.welcomed_after))
    })
}

fn check(
    broker: &Broker,
    topic: &str,
    asked: &OffsetCommitRequestPartition,
) -> Result<(PartitionId, Committed), ErrorCode> {
    let (view, number, offset) = (broker.view.borrow(), asked.partition_index, asked.committed_offset);
    // A member would retry the usual error for minutes, before it joins again.
    let is_recreated = view.layout.topics.get(topic).is_some_and(|it| it.is_recreated());
    let partition =
        view.find(topic, number).map_err(|code| if is_recreated { ErrorCode::IllegalGeneration } else { code })?;
    if is_only_former(&view, topic, number, offset) {
        return Err(ErrorCode::IllegalGeneration);
    }
    let note = asked.committed_metadata.as_deref().unwrap_or_default();
    if note.len() > LONGEST_NOTE {
        return Err(ErrorCode::OffsetMetadataTooLarge);
    }
    // sarama takes an offset below the earliest for one that has expired, and by default goes to the end.
    let offset = if offset < 0 { offset } else { offset.max(view.bounds(partition).origin) };
    Ok((partition, Committed { offset, note: note.to_owned() }))
}

/// Whether a deleted topic of that name has reached `offset`, and the present one has not. Only one that was recreated
/// before cluster version 3 can be behind.
fn is_only_former(view: &View, topic: &str, number: i32, offset: i64) -> bool {
    view.find(topic, number)
        .is_ok_and(|it| view.bounds(it).end < offset && offset <= view.layout.topics[topic].former_end(number))
}

/// Brings the view up to date wherever [`is_only_former`] would refuse an offset of `request`.
async fn refresh_ends(broker: &Broker, request: &OffsetCommitRequest) -> Result<(), TimedOut> {
    let asked = request.topics.iter().flat_map(|topic| topic.partitions.iter().map(|it| (topic.name.as_str(), it)));
    let doubtful = asked
        .filter(|(topic, it)| is_only_former(&broker.view.borrow(), topic, it.partition_index, it.committed_offset));
    let doubtful = Vec::from_iter(doubtful.map(|(topic, it)| (topic, it.partition_index)));
    if doubtful.is_empty() { Ok(()) } else { broker.refresh(&doubtful).await }
}

pub(super) async fn fetch(
    broker: &Rc<Broker>,
    guest: &Guest,
    line: Line,
    request: OffsetFetchRequest,
    version: i16,
) -> Result<OffsetFetchResponse> {
    // Offsets are known by their partitions' ids. A view of any other moment might pass them off as never committed.
    let ((committed, _held), trashed) = loop {
        let (group, layout_version) = (request.group_id.as_str(), broker.view.borrow().layout.version);
        let ask = |most_bytes| CommittedOffsets { group: group.to_owned(), most_bytes };
        let committed = ask_offsets(broker, guest, group, ask, |all| all.values().map(Committed::bytes).sum()).await?;
        let trashed = trashed_offsets(broker, guest, &request).await?;
        broker.refresh_layout().await?;
        if broker.view.borrow().layout.version == layout_version {
            break (committed, trashed);
        }
    };
    let unheld = holds::cover_asked_topics(broker, guest, line, &request, &committed).await?;
    guest.allowance.take_turn().await;
    let view = broker.view.borrow();
    let find = |topic: &str, number| match view.find(topic, number) {
        Ok(partition) => committed.get(&partition),
        Err(_) => trashed.as_ref()?.0.get(topic)?.as_ref()?.get(&number),
    };
    // Repeats would let a small request ask for a huge response.
    let mut asked = BTreeMap::<TopicName, BTreeSet<i32>>::new();
    match request.topics {
        Some(topics) => {
            topics.into_iter().for_each(|it| asked.entry(it.name).or_default().extend(it.partition_indexes))
        }
        None => asked.extend(view.layout.topics.iter().filter_map(|(name, topic)| {
            guest.allowance.charge(LOOKUP_WORK * topic.partitions as usize);
            let numbers = BTreeSet::from_iter((0..topic.partitions as i32).filter(|&it| find(name, it).is_some()));
            (!numbers.is_empty()).then(|| (TopicName(text(name)), numbers))
        })),
    }
    let topics = asked.into_iter().map(|(name, numbers)| {
        let answers = numbers.into_iter().map(|number| {
            let (offset, note) = find(&name, number).map_or((-1, ""), |found| (found.offset, &found.note));
            let code = match trashed.as_ref().and_then(|(trashed, _)| trashed.get(name.as_str())) {
                _ if unheld.contains(name.as_str()) => ErrorCode::PolicyViolation.code(),
                // Consumers ask again after these, until one of those topics is back, or a new one has the name.
                Some(None) if version >= 7 => ErrorCode::UnstableOffsetCommit.code(),
                Some(None) => ErrorCode::CoordinatorLoadInProgress.code(),
                _ => 0,
            };
            let answer = OffsetFetchResponsePartition::default().with_partition_index(number).with_error_code(code);
            answer.with_committed_offset(offset).with_metadata(Some(text(note)))
        });
        OffsetFetchResponseTopic::default().with_partitions(answers.collect()).with_name(name)
    });
    Ok(OffsetFetchResponse::default().with_topics(topics.collect()))
}

type OffsetsByName = BTreeMap<String, Option<BTreeMap<i32, Committed>>>;

/// Those of the deleted topics that `request` names. A consumer that is told of none goes by `auto.offset.reset` once its
/// topic is brought back, which by default skips all that it has not read.
async fn trashed_offsets<'a>(
    broker: &Rc<Broker>,
    guest: &'a Guest,
    OffsetFetchRequest { group_id: group, topics, .. }: &OffsetFetchRequest,
) -> Result<Option<(OffsetsByName, Held<'a>)>> {
    let is_there = |name: &str| broker.view.borrow().layout.topics.contains_key(name);
    if broker.meta.version() < ClusterVersion::FOURTH || topics.iter().flatten().all(|topic| is_there(&topic.name)) {
        return Ok(None);
    }
    let ask = |most_bytes| TrashedOffsets { group: group.to_string(), most_bytes };
    let bytes_of = |all: &OffsetsByName| all.values().flatten().flat_map(BTreeMap::values).map(Committed::bytes).sum();
    ask_offsets(broker, guest, group, ask, bytes_of).await.map(Some)
}

/// A tiny request makes a voter send all of a group's offsets, so a group that is mostly notes is throttled.
///
/// That comes first, since a client that has hung up pays nothing afterwards. `ask` is given the bytes that are paid for.
async fn ask_offsets<'a, Offsets: Default + 'static, Q: Query<Reply = Result<Offsets, GroupTooLarge>> + 'static>(
    broker: &Rc<Broker>,
    Guest { allowance, memory, .. }: &'a Guest,
    group: &str,
    ask: impl Fn(usize) -> Q,
    bytes_of: impl Fn(&Offsets) -> usize,
) -> Result<(Offsets, Held<'a>)> {
    // No group has such an id, and the voters are not to be sent megabytes of it.
    if check_group_id(group).is_err() {
        return Ok((Offsets::default(), memory.hold(0)));
    }
    let mut paid_bytes = 0;
    loop {
        let (slot, asker) = (allowance.catalog_call().await, broker.clone());
        let query = ask(ORDINARY_GROUP_BYTES + paid_bytes);
        let asking = async move {
            let _slot = slot;
            asker.patiently(asker.meta.query(query)).await
        };
        match Errand::new(&broker.host, asking).await? {
            Ok(offsets) => {
                let held = memory.hold(bytes_of(&offsets));
                return Ok((offsets, held));
            }
            Err(GroupTooLarge { bytes }) => {
                allowance.throttle(Work::Offsets, VOTER_WORK * (bytes - paid_bytes)).await;
                paid_bytes = bytes;
            }
        }
    }
}

/// Forgets some offsets of a group that has no members.
pub(super) async fn delete(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    OffsetDeleteRequest { group_id: group, topics, .. }: OffsetDeleteRequest,
) -> Result<OffsetDeleteResponse> {
    broker.refresh_layout().await?;
    let mut offsets = BTreeMap::new();
    let topics = Vec::from_iter(topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().map(|asked| {
            let found = broker.view.borrow().find(&topic.name, asked.partition_index);
            offsets.extend(found.map(|partition| (partition, Committed { offset: -1, note: String::new() })));
            let answer = OffsetDeleteResponsePartition::default().with_partition_index(asked.partition_index);
            answer.with_error_code(code_of(&found))
        });
        OffsetDeleteResponseTopic::default().with_partitions(answers.collect()).with_name(topic.name)
    }));
    let outcome = match check_may_delete(broker, &group) {
        Ok(()) => {
            let origin = line.origin(guest, outsider(broker, &group));
            let command = CommitOffsets { origin, group: group.to_string(), offsets: Vec::from_iter(offsets) };
            tell(guest, ApiKey::OffsetDelete, broker.execute_for(guest, command).await?, ErrorCode::NonEmptyGroup)?
        }
        refusal => refusal,
    };
    let topics = if outcome.is_ok() { topics } else { Vec::new() };
    Ok(OffsetDeleteResponse::default().with_error_code(code_of(&outcome)).with_topics(topics))
}

fn check_may_delete(broker: &Broker, group: &str) -> Result<(), ErrorCode> {
    if is_reserved(broker, group) { Err(ErrorCode::GroupAuthorizationFailed) } else { check_group_id(group) }
}

pub(super) async fn delete_groups(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: DeleteGroupsRequest,
) -> Result<DeleteGroupsResponse> {
    check_commands(request.groups_names.len())?;
    let (mut results, mut has_deleted) = (Vec::new(), false);
    let rights = rights::rights_of(guest)?;
    for group in request.groups_names {
        rights::confirm(guest, &rights)?;
        let code = if let Err(code) = check_may_delete(broker, &group) {
            code.code()
        } else {
            broker.finish_taking_over(&group).await?;
            let command =
                DeleteGroup { origin: line.origin(guest, outsider(broker, &group)), group: group.to_string() };
            let outcome = match broker.execute_for(guest, command).await? {
                // Closing would lose the answers so far. The client asks again for this group alone.
                Err(GroupRefusal::Overtaken) if has_deleted => Err(ErrorCode::CoordinatorLoadInProgress),
                outcome => tell(guest, ApiKey::DeleteGroups, outcome, ErrorCode::NonEmptyGroup)?,
            };
            has_deleted |= outcome == Ok(true);
            code_of(&outcome.and_then(|was_there| was_there.then_some(()).ok_or(ErrorCode::GroupIdNotFound)))
        };
        results.push(DeletableGroupResult::default().with_group_id(group).with_error_code(code));
    }
    Ok(DeleteGroupsResponse::default().with_results(results))
}
