//! The requests by which consumers form groups.

use std::{cmp::Reverse, collections::BTreeSet, rc::Rc, time::Duration};

use bytes::Bytes;
use kafka_protocol::messages::{
    ApiKey, ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse, HeartbeatRequest, HeartbeatResponse,
    JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
    join_group_response::JoinGroupResponseMember, leave_group_request::MemberIdentity,
    leave_group_response::MemberResponse,
};
use weir_catalog::log::{
    Applicant, CommitOffsets, GroupRefusal, HOLD_PREFIX, Origin, Sender, SubscribeHold, UserId, check_topic_name,
    is_job_hold,
};
use weir_kafka::ErrorCode;
use weir_runtime::{Moment, faults::planted, version::ClusterVersion};
use weir_security::Right;

use super::{
    Line, code_of,
    rights::{refuse_group, rights_of},
    text,
};
use crate::group::{Group, MOST_MEMBERS, Subscriber, Welcome, size, subscriptions};
use crate::{allowance::LOOKUP_WORK, broker::Broker, door::Guest};

/// Each member's protocols are compared with every other's. Clients know of about four.
const MOST_PROTOCOLS: usize = 16;
pub(super) const LONGEST_NAME: usize = 255;
const LARGEST_SUBSCRIPTIONS: usize = 256 << 10;
/// As in Apache Kafka, which has no such bound for a round of joining either.
const LONGEST_SESSION_MS: i32 = 1_800_000;
/// How often a member that waits for others looks whether their time is up.
const RECHECK: Duration = Duration::from_millis(500);

pub(super) async fn join(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    client_id: &str,
    request: JoinGroupRequest,
) -> anyhow::Result<JoinGroupResponse> {
    let is_new = request.member_id.is_empty();
    if is_new && request.group_instance_id.is_some() {
        // Its client may know of partitions that this broker has yet to hear of, and would start no round for them.
        broker.confirm_layout().await?;
    }
    let id = if is_new { format!("member-{:016x}", broker.host.random()) } else { request.member_id.to_string() };
    let response = JoinGroupResponse::default();
    Ok(match welcome(broker, guest, line, client_id, &request, &id).await {
        Ok(Welcome { generation, protocol, leader, subscribers }) => {
            let members = subscribers.into_iter().map(|Subscriber { id, instance, subscription }| {
                let member = JoinGroupResponseMember::default().with_member_id(text(id));
                member.with_group_instance_id(instance.map(text)).with_metadata(subscription)
            });
            (response.with_member_id(text(id)).with_generation_id(generation))
                .with_protocol_name(Some(text(protocol)))
                .with_leader(text(leader))
                .with_members(members.collect())
        }
        Err(code) => response.with_member_id(request.member_id).with_error_code(code.code()),
    })
}

async fn welcome(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    client_id: &str,
    request: &JoinGroupRequest,
    id: &str,
) -> Result<Welcome, ErrorCode> {
    if !(1_000..=LONGEST_SESSION_MS).contains(&request.session_timeout_ms) {
        return Err(ErrorCode::InvalidSessionTimeout);
    }
    super::offsets::check_group_id(&request.group_id)?;
    let protocols = Vec::from_iter(request.protocols.iter().map(|one| (one.name.to_string(), copy(&one.metadata))));
    let instance = request.group_instance_id.as_deref();
    let names = protocols.iter().map(|(name, _)| name.as_str()).chain(instance).chain([&*request.protocol_type]);
    let has_long_name = names.map(str::len).max() > Some(LONGEST_NAME);
    if protocols.len() > MOST_PROTOCOLS || has_long_name || size(&protocols) > LARGEST_SUBSCRIPTIONS {
        return Err(ErrorCode::InvalidRequest);
    }
    let session_timeout = Duration::from_millis(request.session_timeout_ms as u64);
    let origin = line.origin(guest, member(broker, session_timeout));
    let applicant = Applicant {
        user: origin.user,
        is_administrator: origin.is_administrator,
        client_id: client_id.to_owned(),
        instance: instance.map(str::to_owned),
        protocol_type: request.protocol_type.to_string(),
        partition_ids: broker.view.borrow().layout.partition_ids(),
        protocols,
        session_timeout_ms: request.session_timeout_ms as u32,
        rebalance_timeout_ms: request.rebalance_timeout_ms.max(request.session_timeout_ms) as u32,
    };
    let (group_id, is_new) = (request.group_id.as_str(), request.member_id.is_empty());
    // Any other broker would have the catalog take it for the one that knows the members.
    check_coordinator(broker, group_id)?;
    if is_new {
        claim(broker, guest, origin, group_id).await?;
        expel_former_owners(broker, guest, origin, group_id).await?;
    }
    let (is_hold, can_note) =
        (group_id.starts_with(HOLD_PREFIX) && !is_job_hold(group_id), broker.meta.version() >= ClusterVersion::SECOND);
    if is_hold && can_note {
        hold_subscribed_topics(broker, guest, origin, group_id, &applicant).await?;
    }
    // The group may have moved meanwhile.
    check_coordinator(broker, group_id)?;
    found_unless_it_has_members(broker, group_id);
    let joined = with_group(broker, group_id, |group, now| match is_new || group.has_member(id) {
        true => {
            (group.has_unnoted_topics, group.sharers) = (is_hold && !can_note, origin.sharers);
            group.join(id, applicant, &broker.view.borrow().layout, now)
        }
        false => group.check_not_fenced(id, instance).and(Err(ErrorCode::UnknownMemberId)),
    });
    make_room(broker, guest);
    if let Err(code) = joined {
        return confirmed(broker, group_id, Err(code)).await;
    }
    let mut newcomer = Newcomer { broker, group_id, id: is_new.then_some(id) };
    let welcome = wait_for(broker, group_id, |group, _| {
        group.check_not_fenced(id, instance)?;
        group.take_welcome(id, broker.meta.known_index())
    });
    let welcome = welcome.await;
    newcomer.id = None;
    welcome
}

pub(super) fn member(broker: &Broker, session_timeout: Duration) -> Sender {
    let layout_version = broker.view.borrow().layout.version;
    Sender::Member { session_timeout_ms: session_timeout.as_millis() as u32, layout_version }
}

/// What a client that is no member is to the group `id`.
pub(super) fn outsider(broker: &Broker, id: &str) -> Sender {
    let has_forgotten = broker.displaced_groups.borrow().get(id).is_some_and(|&until| broker.host.now() < until);
    match with_group(broker, id, |group, _| Ok(group.is_empty())) {
        Ok(false) => Sender::Intruder,
        Err(ErrorCode::NotCoordinator) => Sender::Elsewhere,
        // The catalog may still take this broker for the one that knows the members. It vouches for no moment, then.
        _ if has_forgotten && !planted("log-forgets-displaced-members") => Sender::Alone { as_of: 0 },
        Ok(true) | Err(_) => Sender::Alone { as_of: broker.meta.known_index() },
    }
}

/// Tells the catalog that the group is in use, so that its offsets do not expire and no other user gets it.
async fn claim(broker: &Broker, guest: &Guest, origin: Origin, group_id: &str) -> Result<(), ErrorCode> {
    let command = CommitOffsets { origin, group: group_id.to_owned(), offsets: Vec::new() };
    match broker.execute_for(guest, command).await {
        Ok(Err(GroupRefusal::NotOwn)) => Err(refuse_group(guest, ApiKey::JoinGroup)),
        Ok(Err(GroupRefusal::OldLayout)) | Err(_) => Err(ErrorCode::CoordinatorNotAvailable),
        // A user who has no room for a new group can still read.
        Ok(_) => Ok(()),
    }
}

/// Whether the group `id` has members here, and the guest's user may not touch them. The catalog guards all else of a group.
pub(super) async fn is_anothers(broker: &Broker, guest: &Guest, id: &str) -> anyhow::Result<bool> {
    let user = guest.allowance.user;
    // A user with a member has passed the catalog's check, and a new owner would have expelled it.
    let is_outside =
        with_group(broker, id, |group, _| Ok(!group.is_empty() && group.members_of(user).next().is_none()));
    if is_outside != Ok(true) || rights_of(guest)?.allow(Right::Administer) {
        return Ok(false);
    }
    shuts_out(broker, guest, id, user).await
}

/// Asks the catalog whether the group `id` has an owner other than `user`. An intruder's commit changes nothing.
async fn shuts_out(broker: &Broker, guest: &Guest, id: &str, user: UserId) -> anyhow::Result<bool> {
    let origin = Origin { user, sender: Sender::Intruder, ..Origin::default() };
    let command = CommitOffsets { origin, group: id.to_owned(), offsets: Vec::new() };
    Ok(broker.execute_for(guest, command).await? == Err(GroupRefusal::NotOwn))
}

/// No member is welcomed to a hold before its topics are safe.
async fn hold_subscribed_topics(
    broker: &Broker,
    guest: &Guest,
    origin: Origin,
    hold: &str,
    applicant: &Applicant,
) -> Result<(), ErrorCode> {
    let topics = subscriptions(applicant).take(1).flat_map(|it| it.topics).filter(|it| check_topic_name(it).is_ok());
    let topics = BTreeSet::from_iter(topics.map(str::to_owned));
    match broker.execute_for(guest, SubscribeHold { origin, group: hold.to_owned(), topics }).await {
        Ok(Ok(())) => Ok(()),
        Ok(Err(GroupRefusal::TooManyGroups)) => Err(ErrorCode::InvalidCommitOffsetSize),
        Ok(Err(_)) | Err(_) => Err(ErrorCode::CoordinatorNotAvailable),
    }
}

/// A member may have had no room to found its group. It would take partitions from the next owner.
async fn expel_former_owners(broker: &Broker, guest: &Guest, origin: Origin, group_id: &str) -> Result<(), ErrorCode> {
    let users = with_group(broker, group_id, |group, _| Ok(group.ordinary_users())).unwrap_or_default();
    for user in users.into_iter().filter(|&user| user != origin.user) {
        if shuts_out(broker, guest, group_id, user).await.map_err(|_| ErrorCode::CoordinatorNotAvailable)? {
            _ = with_group(broker, group_id, |group, now| {
                group.expel(user, now);
                Ok(())
            });
        }
    }
    Ok(())
}

/// Takes a member out again if its client hangs up before it has learned its id, since nobody could speak for it.
struct Newcomer<'a> {
    broker: &'a Broker,
    group_id: &'a str,
    id: Option<&'a str>,
}

impl Drop for Newcomer<'_> {
    fn drop(&mut self) {
        let _ = self.id.map(|id| with_group(self.broker, self.group_id, |group, now| group.leave(id, now)));
    }
}

pub(super) async fn sync(
    broker: &Broker,
    guest: &Guest,
    request: SyncGroupRequest,
) -> anyhow::Result<SyncGroupResponse> {
    let assignments = request.assignments.iter().map(|one| (one.member_id.to_string(), copy(&one.assignment)));
    let assignments: Vec<_> = assignments.collect();
    let _held = guest.memory.hold(size(&assignments));
    let sync = |group: &mut Group, now| {
        group.check_not_fenced(&request.member_id, request.group_instance_id.as_deref())?;
        group.sync(&request.member_id, request.generation_id, &assignments, now)
    };
    let outcome = wait_for(broker, &request.group_id, sync).await;
    if !assignments.is_empty() {
        make_room(broker, guest);
    }
    Ok(SyncGroupResponse::default().with_error_code(code_of(&outcome)).with_assignment(outcome.unwrap_or_default()))
}

pub(super) async fn heartbeat(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: HeartbeatRequest,
) -> anyhow::Result<HeartbeatResponse> {
    let (mut is_renewal_due, mut session_timeout) = (false, Duration::ZERO);
    let outcome = with_group(broker, &request.group_id, |group, now| {
        group.check_not_fenced(&request.member_id, request.group_instance_id.as_deref())?;
        group.hear_from(&request.member_id, request.generation_id, now)?;
        // Also during a round of joining, which can take hours.
        session_timeout = group.session_timeout_of(&request.member_id);
        is_renewal_due = now - group.renewed_at >= broker.settings.group_renewal;
        group.heartbeat(&request.member_id, request.generation_id, now)?;
        if group.has_unnoted_topics && broker.meta.version() >= ClusterVersion::SECOND {
            return Err(ErrorCode::RebalanceInProgress);
        }
        Ok(())
    });
    let outcome = if outcome.is_ok() { outcome } else { confirmed(broker, &request.group_id, outcome).await };
    let renewal = claim(broker, guest, line.origin(guest, member(broker, session_timeout)), &request.group_id);
    if is_renewal_due && renewal.await != Err(ErrorCode::CoordinatorNotAvailable) {
        let _ = with_group(broker, &request.group_id, |group, now| Ok(std::mem::replace(&mut group.renewed_at, now)));
    }
    Ok(HeartbeatResponse::default().with_error_code(code_of(&outcome)))
}

pub(super) async fn leave(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    mut request: LeaveGroupRequest,
    version: i16,
) -> LeaveGroupResponse {
    let names_one = version < 3;
    request.members.extend(names_one.then(|| MemberIdentity::default().with_member_id(request.member_id)));
    if request.members.len() > MOST_MEMBERS {
        return LeaveGroupResponse::default().with_error_code(ErrorCode::InvalidRequest.code());
    }
    let mut outcomes =
        Vec::from_iter(request.members.iter().map(|MemberIdentity { member_id, group_instance_id, .. }| {
            with_group(broker, &request.group_id, |group, now| {
                // A tool removes a static member by its name alone.
                let named = group_instance_id.as_ref().filter(|_| member_id.is_empty()).and_then(|it| group.id_of(it));
                let id = named.unwrap_or(member_id).to_owned();
                group.check_not_fenced(&id, group_instance_id.as_deref())?;
                group.leave(&id, now)
            })
        }));
    if confirmed(broker, &request.group_id, outcomes.iter().copied().collect()).await
        == Err::<(), _>(ErrorCode::NotCoordinator)
    {
        outcomes.fill(Err(ErrorCode::NotCoordinator));
    }
    if let (true, sender @ Sender::Alone { .. }) = (outcomes.contains(&Ok(())), outsider(broker, &request.group_id)) {
        // Otherwise the next coordinator would wait for members that have gone.
        _ = claim(broker, guest, line.origin(guest, sender), &request.group_id).await;
        // That may have undone the claim of a newcomer who had yet to be counted. Its first heartbeat then claims again.
        _ = with_group(broker, &request.group_id, |group, _| Ok(std::mem::take(&mut group.renewed_at)));
    }
    if names_one || outcomes.contains(&Err(ErrorCode::NotCoordinator)) {
        return LeaveGroupResponse::default().with_error_code(code_of(&outcomes[0]));
    }
    let members = request.members.into_iter().zip(outcomes).map(|(member, outcome)| {
        let response = MemberResponse::default().with_member_id(member.member_id);
        response.with_group_instance_id(member.group_instance_id).with_error_code(code_of(&outcome))
    });
    LeaveGroupResponse::default().with_members(members.collect())
}

pub(super) fn refuse_new_protocol(_: ConsumerGroupHeartbeatRequest) -> ConsumerGroupHeartbeatResponse {
    let response = ConsumerGroupHeartbeatResponse::default().with_error_code(ErrorCode::UnsupportedVersion.code());
    response
        .with_error_message(Some("Weir has only the classic protocol for groups; set group.protocol=classic".into()))
}

/// Brings a group up to date and acts on it, if this broker is its coordinator.
pub(super) fn with_group<T>(
    broker: &Broker,
    id: &str,
    act: impl FnOnce(&mut Group, Moment) -> Result<T, ErrorCode>,
) -> Result<T, ErrorCode> {
    check_coordinator(broker, id)?;
    let (mut groups, now) = (broker.groups.borrow_mut(), broker.host.now());
    let group = groups.get_mut(id).ok_or(ErrorCode::UnknownMemberId)?;
    group.advance(now);
    act(group, now)
}

fn check_coordinator(broker: &Broker, id: &str) -> Result<(), ErrorCode> {
    if broker.has_taken_over(id) { Ok(()) } else { Err(ErrorCode::NotCoordinator) }
}

async fn wait_for<T>(
    broker: &Broker,
    id: &str,
    look: impl Fn(&mut Group, Moment) -> Result<Option<T>, ErrorCode>,
) -> Result<T, ErrorCode> {
    let news = match with_group(broker, id, |group, _| Ok(group.news.clone())) {
        Ok(news) => news,
        Err(code) => return confirmed(broker, id, Err(code)).await,
    };
    loop {
        let found = with_group(broker, id, |group, now| match group.is_same_as(&news) {
            true => look(group, now),
            false => Err(ErrorCode::NotCoordinator),
        });
        if let Some(outcome) = found.transpose() {
            if outcome.is_ok() {
                // What ended this member's wait ends the others' too.
                news.notify_waiters();
            }
            return confirmed(broker, id, outcome).await;
        }
        let _ = broker.host.timeout(RECHECK, news.notified()).await;
    }
}

/// Holds an `outcome` back until any other coordinator of the group would agree with it.
///
/// So the catalog must have the present roster. And before a member is turned away, which stops a static one for good, the
/// broker finds out whether the group has moved meanwhile, and has members that are unknown here.
pub(super) async fn confirmed<T>(broker: &Broker, id: &str, outcome: Result<T, ErrorCode>) -> Result<T, ErrorCode> {
    use ErrorCode::{FencedInstanceId, IllegalGeneration, UnknownMemberId};
    let present = broker.groups.borrow().get(id).map(|group| (group.revision, group.news.clone()));
    if matches!(outcome, Err(FencedInstanceId | IllegalGeneration | UnknownMemberId)) && !planted("log-expels-unasked")
    {
        let handovers = broker.view.borrow().layout.handovers;
        if broker.confirm_layout().await.is_err() || broker.view.borrow().layout.handovers != handovers {
            return Err(ErrorCode::NotCoordinator);
        }
    }
    let Some((revision, news)) = present else { return outcome };
    let awaits_roster = broker.stores_rosters() && !planted("log-tells-unstored-roster");
    loop {
        match broker.groups.borrow().get(id).filter(|group| group.is_same_as(&news)) {
            Some(group) if !awaits_roster || group.stored_revision >= revision => return outcome,
            Some(_) => broker.handover.wanted.notify_one(),
            None => return Err(ErrorCode::NotCoordinator),
        }
        let _ = broker.host.timeout(RECHECK, news.notified()).await;
    }
}

fn found_unless_it_has_members(broker: &Broker, id: &str) {
    if broker.groups.borrow_mut().entry(id.to_owned()).or_default().is_empty() {
        broker.displaced_groups.borrow_mut().remove(id);
        broker.handover.wanted.notify_one();
    }
}

/// Forgets the groups whose members have all gone, and keeps the members of the guest's user within their memory.
///
/// Large and silent members go first. Refusing newcomers instead would let a flood keep an open cluster's consumers out
/// for half an hour, whereas a member that is dropped only has to join again.
fn make_room(broker: &Broker, Guest { allowance, .. }: &Guest) {
    let (mut groups, now) = (broker.groups.borrow_mut(), broker.host.now());
    broker.displaced_groups.borrow_mut().retain(|_, until| now < *until);
    groups.retain(|_, group| {
        allowance.charge(LOOKUP_WORK * (1 + group.len()));
        group.advance(now);
        // Whoever waits for its roster to be stored holds its `news`.
        let is_due = broker.stores_rosters() && (group.is_unstored() || Rc::strong_count(&group.news) > 1);
        !group.is_empty() || is_due
    });
    let members = || groups.iter().flat_map(|(id, group)| group.members_of(allowance.user).map(move |it| (id, it)));
    let mut used: usize = members().map(|(_, (_, bytes, _))| bytes).sum();
    if used <= broker.settings.member_bytes {
        return;
    }
    let mut members = Vec::from_iter(members());
    members.sort_by_key(|&(_, (_, bytes, last_heard))| Reverse(bytes as u64 * (1 + (now - last_heard).as_secs())));
    let dropped = Vec::from_iter(members.into_iter().map_while(|(group_id, (id, bytes, _))| {
        (used > broker.settings.member_bytes).then(|| used -= bytes)?;
        Some((group_id.clone(), id.to_owned()))
    }));
    for (group_id, id) in dropped {
        let _ = groups.get_mut(&group_id).map(|group| group.leave(&id, now));
    }
}

/// A slice would keep the connection's whole buffer alive for as long as the member stays.
fn copy(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}
