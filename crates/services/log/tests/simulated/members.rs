//! Members that subscribe to topics and are assigned partitions, in the formats of Kafka's consumers.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Encodable;
use weir_kafka::Connection;
use weir_simulator::check_seeds;

use crate::groups::{GROUP, commit_as, committed, join, join_request};
use crate::live_groups::consume;
use crate::world::*;

fn versioned(message: impl Encodable) -> Bytes {
    let mut bytes = BytesMut::new();
    bytes.put_i16(1);
    message.encode(&mut bytes, 1).unwrap();
    bytes.freeze()
}

/// For a consumer of [`TOPIC`] that keeps its positions in the partitions `owned`.
pub fn subscribing(owned: &[i32]) -> JoinGroupRequest {
    let topic = consumer_protocol_subscription::TopicPartition::default().with_topic(topic_name(TOPIC));
    let subscription = ConsumerProtocolSubscription::default().with_topics(vec![TOPIC.into()]);
    let mut request = join_request().with_protocol_type("consumer".into());
    request.protocols[0].metadata =
        versioned(subscription.with_owned_partitions(vec![topic.with_partitions(owned.to_vec())]));
    request
}

pub fn assignment(numbers: &[i32]) -> Bytes {
    let topic = consumer_protocol_assignment::TopicPartition::default().with_topic(topic_name(TOPIC));
    let assigned = vec![topic.with_partitions(numbers.to_vec())];
    versioned(ConsumerProtocolAssignment::default().with_assigned_partitions(assigned))
}

/// Joins as the only member, and takes partition 0.
pub async fn join_alone(connection: &mut Connection, request: JoinGroupRequest) -> JoinGroupResponse {
    join_alone_syncing_in(3, connection, request).await
}

pub async fn join_alone_syncing_in(
    version: i16,
    connection: &mut Connection,
    request: JoinGroupRequest,
) -> JoinGroupResponse {
    let member = connection.call(&request).await.unwrap();
    let own = SyncGroupRequestAssignment::default().with_member_id(member.member_id.clone());
    let request = SyncGroupRequest::default().with_group_id(request.group_id);
    let request = request.with_member_id(member.member_id.clone()).with_generation_id(member.generation_id);
    let request = request.with_assignments(vec![own.with_assignment(assignment(&[0]))]);
    assert_eq!(connection.call_in(version, &request).await.unwrap().error_code, 0);
    member
}

#[test]
fn a_coordinator_that_comes_back_takes_no_commit_that_a_former_member_left_with_it() {
    check_seeds(0..6, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
        let (mut given_up, former) = consume(&world).await;
        let found = given_up.call(&FindCoordinatorRequest::default().with_key(GROUP.into())).await.unwrap();
        let coordinator = simulation.machine(&found.host).process("log");
        coordinator.pause();
        given_up.send(&commit_as(&former, 60)).await.unwrap();
        simulation.sleep(seconds(6)).await;
        join(&mut world.connect_to_coordinator(GROUP).await).await;
        coordinator.resume();
        simulation.sleep(seconds(5)).await;
        assert_eq!(committed(&world).await, Some(50));
    });
}

#[test]
fn a_leader_that_only_sends_heartbeats_is_expelled_once_its_assignment_is_overdue() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect_to_coordinator(GROUP).await;
        let leader = connection.call(&join_request().with_rebalance_timeout_ms(45_000)).await.unwrap();
        let heartbeat = HeartbeatRequest::default().with_group_id(GroupId(GROUP.into()));
        let heartbeat = heartbeat.with_member_id(leader.member_id).with_generation_id(leader.generation_id);
        for code in [0, 0, weir_kafka::ErrorCode::UnknownMemberId.code()] {
            simulation.sleep(seconds(20)).await;
            assert_eq!(connection.call(&heartbeat).await.unwrap().error_code, code);
        }
    });
}
