//! Groups' offsets, when commits are held up on their way.

use std::time::Duration;

use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::*;
use weir_kafka::{Connection, ErrorCode};
use weir_log::{LogLimits, LogPolicy, Settings};
use weir_simulator::check_seeds;

use crate::world::*;

pub const GROUP: &str = "group";

pub fn commit(offset: i64) -> OffsetCommitRequest {
    let partition = OffsetCommitRequestPartition::default().with_committed_offset(offset);
    let topic = OffsetCommitRequestTopic::default().with_name(topic_name(TOPIC)).with_partitions(vec![partition]);
    OffsetCommitRequest::default().with_group_id(GroupId(GROUP.into())).with_topics(vec![topic])
}

pub fn delete() -> DeleteGroupsRequest {
    DeleteGroupsRequest::default().with_groups_names(vec![GroupId(GROUP.into())])
}

async fn is_taken(connection: &mut Connection, request: &OffsetCommitRequest) -> bool {
    connection.call(request).await.is_ok_and(|response| response.topics[0].partitions[0].error_code == 0)
}

async fn set(world: &World, offset: i64) {
    world.client.commit_offsets(GROUP, &[(world.partitions[0].clone(), offset)]).await.unwrap();
}

pub async fn committed(world: &World) -> Option<i64> {
    world.client.fetch_offsets(GROUP, &world.partitions[..1]).await.unwrap()[0]
}

pub fn join_request() -> JoinGroupRequest {
    let request = JoinGroupRequest::default().with_group_id(GroupId(GROUP.into())).with_session_timeout_ms(30_000);
    request.with_protocols(vec![JoinGroupRequestProtocol::default().with_name("range".into())])
}

pub async fn join(connection: &mut Connection) -> JoinGroupResponse {
    let welcome = connection.call(&join_request()).await.unwrap();
    assert_eq!(welcome.error_code, 0);
    sync(connection, &welcome).await;
    welcome
}

pub async fn sync(connection: &mut Connection, member: &JoinGroupResponse) {
    let request = SyncGroupRequest::default().with_group_id(GroupId(GROUP.into()));
    let request = request.with_member_id(member.member_id.clone()).with_generation_id(member.generation_id);
    assert_eq!(connection.call(&request).await.unwrap().error_code, 0);
}

pub fn commit_as(member: &JoinGroupResponse, offset: i64) -> OffsetCommitRequest {
    commit(offset).with_member_id(member.member_id.clone()).with_generation_id_or_member_epoch(member.generation_id)
}

#[test]
fn a_commit_that_is_held_up_between_broker_and_voters_undoes_no_later_one() {
    check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
        let machine = simulation.pick(&world.cluster.machines);
        let mut first = world.connect_to(&machine).await;
        assert!(is_taken(&mut first, &commit(50)).await);
        simulation.partition(&[machine]);
        first.send(&commit(100)).await.unwrap();
        simulation.sleep(seconds(5)).await;
        set(&world, 200).await;
        simulation.heal();
        simulation.sleep(seconds(10)).await;
        assert_eq!(committed(&world).await, Some(200));
    });
}

/// A broker cannot tell a request that is sent late from one that was long on its way.
#[test]
fn a_request_that_is_held_up_between_client_and_broker_undoes_no_later_one() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut given_up = Vec::new();
        for _ in 0..4 {
            given_up.push(world.connect_to_coordinator(GROUP).await);
        }
        set(&world, 200).await;
        let _ = given_up[0].call(&commit(100)).await;
        assert_eq!(committed(&world).await, Some(200));
        let _ = given_up[1].call(&delete()).await;
        assert_eq!(committed(&world).await, Some(200));

        set(&world, -1).await;
        let _ = given_up[2].call(&commit(100)).await;
        assert_eq!(committed(&world).await, None);
        set(&world, 300).await;
        assert_eq!(world.connect_to_coordinator(GROUP).await.call(&delete()).await.unwrap().results[0].error_code, 0);
        let _ = given_up[3].call(&commit(100)).await;
        assert_eq!(committed(&world).await, None);

        set(&world, 100).await;
        assert_eq!(committed(&world).await, Some(100), "an offset may still be set back on purpose");
    });
}

/// A proxy may hold a whole connection up, and so does the queue of a broker that is paused.
#[test]
fn a_request_that_is_held_up_with_its_whole_connection_undoes_no_later_one() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        set(&world, 200).await;
        simulation.sleep(seconds(5)).await;
        let mut given_up = world.connect().await;
        given_up.send(&commit(100)).await.unwrap();
        given_up.send(&commit(101)).await.unwrap();
        given_up.send(&delete()).await.unwrap();
        simulation.sleep(seconds(5)).await;
        assert_eq!(committed(&world).await, Some(200));

        let mut waiting = world.connect().await;
        let answer = waiting.call(&commit(100)).await.unwrap();
        assert_eq!(answer.topics[0].partitions[0].error_code, ErrorCode::CoordinatorLoadInProgress.code());
        assert!(is_taken(&mut waiting, &commit(100)).await, "a client that is still there sends it again");
        simulation.sleep(seconds(5)).await;
        assert!(is_taken(&mut world.connect().await, &commit(300)).await);
    });
}

/// The broker reads no more of a connection until it has answered the first requests.
#[test]
fn a_request_that_is_held_up_behind_a_thousand_others_undoes_no_later_one() {
    weir_simulator::simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        set(&world, 200).await;
        simulation.sleep(seconds(5)).await;
        let mut given_up = world.connect().await;
        for _ in 0..1100 {
            given_up.send(&commit(100)).await.unwrap();
        }
        simulation.sleep(seconds(30)).await;
        assert_eq!(committed(&world).await, Some(200), "the offset went back");
    });
}

// Expected to fail: known issue A8. The broker gets just what it would from a client that sets an offset back.
#[test]
#[should_panic(expected = "the offset went back")]
fn a_request_that_is_held_up_for_longer_than_the_rest_of_its_connection_undoes_no_later_one() {
    weir_simulator::simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        set(&world, 200).await;
        simulation.sleep(seconds(5)).await;
        let mut given_up = world.connect().await;
        given_up.send(&MetadataRequest::default()).await.unwrap();
        simulation.sleep(seconds(1)).await;
        given_up.send(&commit(100)).await.unwrap();
        simulation.sleep(seconds(5)).await;
        assert_eq!(committed(&world).await, Some(200), "the offset went back");
    });
}

#[test]
fn a_member_takes_a_partition_over_on_an_old_connection_but_cannot_undo_its_own_later_commits() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut old = world.connect_to_coordinator(GROUP).await;
        set(&world, 50).await;
        let member = join(&mut old).await;
        assert!(is_taken(&mut old, &commit_as(&member, 60)).await);
        assert!(is_taken(&mut old, &commit_as(&member, 70)).await);

        assert!(is_taken(&mut world.connect_to_coordinator(GROUP).await, &commit_as(&member, 200)).await);
        assert!(!is_taken(&mut old, &commit_as(&member, 100)).await);
        assert_eq!(committed(&world).await, Some(200));
    });
}

#[test]
fn a_groups_offsets_expire_only_once_it_has_had_no_members_for_that_long() {
    check_seeds(0..1, async |simulation| {
        let policy = LogPolicy { group_idle_ms: 60_000, ..LogPolicy::default() };
        let adjust = |settings: &mut Settings| settings.group_renewal = seconds(5);
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), adjust).await;
        let mut connection = world.connect_to_coordinator(GROUP).await;
        let member = join(&mut connection).await;
        assert!(is_taken(&mut connection, &commit_as(&member, 7)).await);
        let beat = HeartbeatRequest::default().with_group_id(GroupId(GROUP.into()));
        let beat = beat.with_member_id(member.member_id).with_generation_id(member.generation_id);
        for _ in 0..50 {
            simulation.sleep(seconds(3)).await;
            assert_eq!(connection.call(&beat).await.unwrap().error_code, 0);
        }
        simulation.sleep(seconds(50)).await;
        assert_eq!(committed(&world).await, Some(7));
        simulation.sleep(seconds(20)).await;
        assert_eq!(committed(&world).await, None);
    });
}

#[test]
fn long_names_are_refused_before_they_cost_anything() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, long) = (world.connect().await, &*"n".repeat(32_000).leak());
        let found = connection.call(&FindCoordinatorRequest::default().with_key(long.into())).await.unwrap();

        let sent = || world.cluster.machines.iter().map(|machine| machine.usage().sent).sum::<u64>();
        let created = create_topics_request::CreatableTopic::default().with_name(topic_name(long));
        let grown = create_partitions_request::CreatePartitionsTopic::default().with_name(topic_name(long));
        let before = sent();
        connection.call(&CreateTopicsRequest::default().with_topics(vec![created; 10])).await.unwrap();
        connection.call(&CreatePartitionsRequest::default().with_topics(vec![grown; 10])).await.unwrap();
        simulation.sleep(Duration::from_millis(100)).await;
        // The answers repeat the names.
        assert!(sent() - before < 1_000_000, "{} bytes were sent", sent() - before);
        assert_eq!(found.error_code, weir_kafka::ErrorCode::InvalidGroupId.code());
    });
}
