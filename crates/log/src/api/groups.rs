//! The requests by which consumers form groups.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{
    HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, LeaveGroupResponse,
    SyncGroupRequest, SyncGroupResponse, join_group_response::JoinGroupResponseMember,
};
use weir_kafka::ErrorCode;
use weir_runtime::Moment;

use super::{code_of, text};
use crate::broker::Broker;
use crate::group::{Applicant, Group, Welcome};

const MOST_GROUPS: usize = 1000;
const LARGEST_SUBSCRIPTIONS: usize = 256 << 10;
const LONGEST_TIMEOUT_MS: i32 = 1_800_000;
/// How often a member that waits for others looks whether their time is up.
const RECHECK: Duration = Duration::from_millis(500);

pub(super) async fn join(broker: &Broker, request: JoinGroupRequest) -> JoinGroupResponse {
    let is_new = request.member_id.is_empty();
    let id = if is_new { format!("member-{:016x}", broker.host.random()) } else { request.member_id.to_string() };
    let response = JoinGroupResponse::default();
    match welcome(broker, &request, &id).await {
        Ok(Welcome { generation, protocol, leader, subscriptions }) => {
            let members = subscriptions.into_iter().map(|(id, subscription)| {
                JoinGroupResponseMember::default().with_member_id(text(id)).with_metadata(subscription)
            });
            (response.with_member_id(text(id)).with_generation_id(generation))
                .with_protocol_name(Some(text(protocol)))
                .with_leader(text(leader))
                .with_members(members.collect())
        }
        Err(code) => response.with_member_id(request.member_id).with_error_code(code.code()),
    }
}

async fn welcome(broker: &Broker, request: &JoinGroupRequest, id: &str) -> Result<Welcome, ErrorCode> {
    if !(1_000..=LONGEST_TIMEOUT_MS).contains(&request.session_timeout_ms) {
        return Err(ErrorCode::InvalidSessionTimeout);
    }
    let size: usize =
        request.protocols.iter().map(|protocol| 1024 + protocol.name.len() + protocol.metadata.len()).sum();
    if size > LARGEST_SUBSCRIPTIONS {
        return Err(ErrorCode::InvalidRequest);
    }
    make_room(broker, &request.group_id)?;
    let applicant = Applicant {
        protocols: request.protocols.iter().map(|one| (one.name.to_string(), copy(&one.metadata))).collect(),
        session_timeout: Duration::from_millis(request.session_timeout_ms as u64),
        rebalance_timeout: Duration::from_millis(
            request.rebalance_timeout_ms.clamp(request.session_timeout_ms, LONGEST_TIMEOUT_MS) as u64,
        ),
    };
    with_group(broker, &request.group_id, |group, now| match request.member_id.is_empty() || group.has_member(id) {
        true => group.join(id, applicant, now),
        false => Err(ErrorCode::UnknownMemberId),
    })?;
    wait_for(broker, &request.group_id, |group, _| group.take_welcome(id)).await
}

pub(super) async fn sync(broker: &Broker, request: SyncGroupRequest) -> SyncGroupResponse {
    let assignments = request.assignments.iter().map(|one| (one.member_id.to_string(), copy(&one.assignment)));
    let assignments: Vec<_> = assignments.collect();
    let sync = |group: &mut Group, now| group.sync(&request.member_id, request.generation_id, &assignments, now);
    let outcome = wait_for(broker, &request.group_id, sync).await;
    SyncGroupResponse::default().with_error_code(code_of(&outcome)).with_assignment(outcome.unwrap_or_default())
}

pub(super) fn heartbeat(broker: &Broker, request: HeartbeatRequest) -> HeartbeatResponse {
    let beat = |group: &mut Group, now| group.heartbeat(&request.member_id, request.generation_id, now);
    HeartbeatResponse::default().with_error_code(code_of(&with_group(broker, &request.group_id, beat)))
}

pub(super) fn leave(broker: &Broker, request: LeaveGroupRequest) -> LeaveGroupResponse {
    let outcome = with_group(broker, &request.group_id, |group, now| group.leave(&request.member_id, now));
    LeaveGroupResponse::default().with_error_code(code_of(&outcome))
}

/// Brings a group up to date and acts on it, if this broker is its coordinator.
pub(super) fn with_group<T>(
    broker: &Broker,
    id: &str,
    act: impl FnOnce(&mut Group, Moment) -> Result<T, ErrorCode>,
) -> Result<T, ErrorCode> {
    let (mut groups, now) = (broker.groups.borrow_mut(), broker.host.now());
    if broker.view.borrow().coordinator(id).is_none_or(|found| found.session != broker.meta.session()) {
        groups.remove(id);
        return Err(ErrorCode::NotCoordinator);
    }
    let group = groups.get_mut(id).ok_or(ErrorCode::UnknownMemberId)?;
    group.advance(now);
    act(group, now)
}

async fn wait_for<T>(
    broker: &Broker,
    id: &str,
    look: impl Fn(&mut Group, Moment) -> Result<Option<T>, ErrorCode>,
) -> Result<T, ErrorCode> {
    loop {
        if let Some(found) = with_group(broker, id, &look)? {
            // What ended this member's wait ends the others' too.
            broker.group_news.notify_waiters();
            return Ok(found);
        }
        let _ = broker.host.timeout(RECHECK, broker.group_news.notified()).await;
    }
}

/// Makes sure that there is a group `id`. Starting one forgets those whose members have all gone.
fn make_room(broker: &Broker, id: &str) -> Result<(), ErrorCode> {
    super::offsets::check_group_id(id)?;
    let mut groups = broker.groups.borrow_mut();
    if groups.get(id).is_none_or(Group::is_empty) {
        groups.values_mut().for_each(|group| group.advance(broker.host.now()));
        groups.retain(|_, group| !group.is_empty());
        if groups.len() >= MOST_GROUPS {
            return Err(ErrorCode::CoordinatorNotAvailable);
        }
        groups.insert(id.to_owned(), Group::default());
    }
    Ok(())
}

/// A slice would keep the connection's whole buffer alive for as long as the member stays.
fn copy(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}
