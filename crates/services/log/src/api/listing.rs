//! What tools ask about groups, and about the room that topics take.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    DescribeGroupsRequest, DescribeGroupsResponse, DescribeLogDirsRequest, DescribeLogDirsResponse, GroupId,
    ListGroupsRequest, ListGroupsResponse, TopicName,
};
use kafka_protocol::protocol::StrBytes;
use weir_catalog::log::{AwaitsMembers, ListGroups, PartitionSizes};
use weir_kafka::ErrorCode;
use weir_runtime::version::ClusterVersion;

use super::groups::{outsider, with_group};
use super::{check_commands, offsets::check_group_id, text};
use crate::{allowance::LOOKUP_WORK, broker::Broker, consumer_protocol::CONSUMER, door::Guest, group::Group};

/// So many ids do not hold a voter up.
const GROUPS_A_QUERY: usize = 1000;
const CLASSIC: &str = "classic";

/// Tools ask every broker, so each names only the groups that it coordinates.
pub(super) async fn groups(broker: &Broker, guest: &Guest, request: ListGroupsRequest) -> Result<ListGroupsResponse> {
    broker.refresh_layout().await?;
    let (mut ids, mut from) = (BTreeSet::from_iter(broker.groups.borrow().keys().cloned()), String::new());
    ids.retain(|id| with_group(broker, id, |group, _| Ok(group.is_empty())) == Ok(false));
    let is_own =
        |id: &String| broker.view.borrow().coordinator(id).is_some_and(|it| it.session == broker.meta.session());
    loop {
        let some = stored_groups(broker, guest, ListGroups { from, most: GROUPS_A_QUERY }).await?;
        let last = some.get(GROUPS_A_QUERY - 1).cloned();
        ids.extend(some.into_iter().filter(is_own));
        let Some(last) = last else { break };
        from = last;
    }
    for id in &ids {
        broker.finish_taking_over(id).await?;
    }
    let lowercase = |filter: &[StrBytes]| BTreeSet::from_iter(filter.iter().map(|it| it.to_ascii_lowercase()));
    let (states, types) = (lowercase(&request.states_filter), lowercase(&request.types_filter));
    let passes = |filter: &BTreeSet<_>, value: &str| filter.is_empty() || filter.contains(&value.to_ascii_lowercase());
    let listed = ids.into_iter().filter(is_own).filter_map(|id| {
        let known = with_group(broker, &id, |group, _| Ok((group.state(), group.protocol_type().map(text))));
        // The catalog does not know what kind a group without members was. Only consumers commit offsets.
        let (state, kind) = known.unwrap_or((Group::EMPTY, None));
        let listed = ListedGroup::default().with_group_id(GroupId(text(id))).with_group_type(CLASSIC.into());
        (passes(&states, state) && passes(&types, CLASSIC))
            .then(|| listed.with_group_state(state.into()).with_protocol_type(kind.unwrap_or(CONSUMER.into())))
    });
    Ok(ListGroupsResponse::default().with_groups(listed.collect()))
}

async fn stored_groups(broker: &Broker, Guest { allowance, .. }: &Guest, query: ListGroups) -> Result<Vec<String>> {
    let _call = allowance.catalog_call().await;
    let ids = broker.patiently(broker.meta.query(query)).await?;
    allowance.take_turn().await;
    allowance.charge(LOOKUP_WORK * ids.len());
    Ok(ids)
}

pub(super) async fn members(
    broker: &Broker,
    guest: &Guest,
    request: DescribeGroupsRequest,
) -> Result<DescribeGroupsResponse> {
    check_commands(request.groups.len())?;
    let mut groups = Vec::new();
    // Repeats would let a small request ask for a huge response.
    for id in BTreeSet::from_iter(request.groups) {
        if check_group_id(&id).is_ok() {
            broker.finish_taking_over(&id).await?;
        }
        let known = check_group_id(&id).and_then(|()| with_group(broker, &id, |group, _| Ok(describe(group))));
        let described = match known {
            Ok(described) if !described.members.is_empty() => described,
            Ok(_) | Err(ErrorCode::UnknownMemberId) => {
                let next = stored_groups(broker, guest, ListGroups { from: id.to_string(), most: 1 }).await?;
                let (state, kind) = match next == [id.as_str()] {
                    true if awaits_members(broker, guest, &id).await? => (Group::JOINING, CONSUMER),
                    true => (Group::EMPTY, CONSUMER),
                    false => ("Dead", ""),
                };
                DescribedGroup::default().with_group_state(state.into()).with_protocol_type(kind.into())
            }
            Err(code) => DescribedGroup::default().with_error_code(code.code()),
        };
        guest.allowance.charge(LOOKUP_WORK * described.members.len());
        groups.push(described.with_group_id(id));
    }
    Ok(DescribeGroupsResponse::default().with_groups(groups))
}

/// kafkajs takes an empty group for stopped, and joins it to move its offsets. The catalog cannot refuse that.
async fn awaits_members(broker: &Broker, guest: &Guest, id: &str) -> Result<bool> {
    if broker.meta.version() < ClusterVersion::SECOND {
        return Ok(false);
    }
    let _call = guest.allowance.catalog_call().await;
    let query = AwaitsMembers { group: id.to_owned(), broker: broker.meta.session(), sender: outsider(broker, id) };
    Ok(broker.patiently(broker.meta.query(query)).await?)
}

fn describe(group: &Group) -> DescribedGroup {
    let members = group.members().map(|(subscriber, client_id, assignment)| {
        DescribedGroupMember::default()
            .with_member_id(text(subscriber.id))
            .with_group_instance_id(subscriber.instance.map(text))
            .with_client_id(text(client_id))
            .with_member_metadata(subscriber.subscription)
            .with_member_assignment(assignment)
    });
    DescribedGroup::default()
        .with_group_state(group.state().into())
        .with_protocol_type(text(group.protocol_type().unwrap_or_default()))
        .with_protocol_data(text(group.protocol()))
        .with_members(members.collect())
}

/// A broker has no disk. It shows the partitions that it leads as lying in one folder, with the size of one copy.
pub(super) async fn sizes(
    broker: &Broker,
    Guest { allowance, .. }: &Guest,
    request: DescribeLogDirsRequest,
) -> Result<DescribeLogDirsResponse> {
    broker.refresh_layout().await?;
    let _call = allowance.catalog_call().await;
    let sizes = broker.patiently(broker.meta.query(PartitionSizes)).await?;
    allowance.take_turn().await;
    allowance.charge(LOOKUP_WORK * sizes.len());
    let asked = request.topics.map(|topics| {
        BTreeMap::from_iter(topics.into_iter().map(|it| (it.topic.to_string(), BTreeSet::from_iter(it.partitions))))
    });
    let view = broker.view.borrow();
    let topics = view.layout.topics.iter().filter_map(|(name, topic)| {
        let is_asked =
            |number: &i32| asked.as_ref().is_none_or(|it| it.get(name).is_some_and(|it| it.contains(number)));
        let partitions = Vec::from_iter((0..topic.partitions as i32).filter(is_asked).filter_map(|number| {
            let size = *sizes.get(view.find_led(name, number).ok()?.0 as usize)?;
            Some(DescribeLogDirsPartition::default().with_partition_index(number).with_partition_size(size as i64))
        }));
        (!partitions.is_empty())
            .then(|| DescribeLogDirsTopic::default().with_name(TopicName(text(name))).with_partitions(partitions))
    });
    let folder = DescribeLogDirsResult::default().with_log_dir("stores".into()).with_topics(topics.collect());
    Ok(DescribeLogDirsResponse::default().with_results(vec![folder]))
}
