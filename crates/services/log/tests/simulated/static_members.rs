//! Members of a group that keep their name when they restart, and what tools see of groups.

use bytes::Bytes;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::*;
use weir_kafka::ErrorCode;
use weir_simulator::{Simulation, check_seeds};

use crate::groups::{GROUP, commit_as, join_request};
use crate::members::{assignment, subscribing};
use crate::world::*;

/// `subscription` is as a consumer writes it: a version, its topics, and what it had before.
async fn join(world: &World, instance: &'static str, subscription: &'static [u8]) -> JoinGroupResponse {
    let mut request = join_request().with_group_instance_id(Some(instance.into()));
    request.protocols[0].metadata = Bytes::from_static(subscription);
    let welcome = world.connect_to_coordinator(GROUP).await.call(&request).await.unwrap();
    assert_eq!(welcome.error_code, 0);
    welcome
}

/// A leader gives each member its id of that moment as its assignment.
async fn sync(world: &World, member: &JoinGroupResponse) -> Bytes {
    let assignments = member.members.iter().map(|it| {
        let assignment = SyncGroupRequestAssignment::default().with_member_id(it.member_id.clone());
        assignment.with_assignment(it.member_id.clone().into_bytes())
    });
    let request = SyncGroupRequest::default().with_group_id(GroupId(GROUP.into()));
    let request = request.with_member_id(member.member_id.clone()).with_generation_id(member.generation_id);
    let request = request.with_assignments(assignments.collect());
    world.connect_to_coordinator(GROUP).await.call(&request).await.unwrap().assignment
}

async fn heartbeat(world: &World, instance: &'static str, member: &JoinGroupResponse) -> Option<ErrorCode> {
    let request = HeartbeatRequest::default().with_group_id(GroupId(GROUP.into()));
    let request = request.with_member_id(member.member_id.clone()).with_generation_id(member.generation_id);
    let request = request.with_group_instance_id(Some(instance.into()));
    ErrorCode::try_from_code(world.connect_to_coordinator(GROUP).await.call(&request).await.unwrap().error_code)
}

async fn start(simulation: &Simulation) -> (World, JoinGroupResponse, JoinGroupResponse) {
    let world = World::start(simulation, 1, |_| {}).await;
    let (one, two) = futures::join!(join(&world, "one", b"\0\0\0\0\0\x01\0\x01thad"), join(&world, "two", b""));
    futures::join!(sync(&world, &one), sync(&world, &two));
    (world, one, two)
}

#[test]
fn a_restart_gets_the_same_partitions_disturbs_nobody_and_fences_the_former_run() {
    check_seeds(0..6, async |simulation| {
        let (world, one, two) = start(&simulation).await;
        let again = join(&world, "one", b"\0\0\0\0\0\x01\0\x01t").await;
        assert_eq!(sync(&world, &again).await, one.member_id.as_bytes());
        assert_eq!((heartbeat(&world, "one", &again).await, heartbeat(&world, "two", &two).await), (None, None));
        assert_eq!(heartbeat(&world, "one", &one).await, Some(ErrorCode::FencedInstanceId));
        let mut connection = world.connect_to_coordinator(GROUP).await;
        let late = connection.call(&commit_as(&one, 5).with_group_instance_id(Some("one".into()))).await.unwrap();
        assert_eq!(late.topics[0].partitions[0].error_code, ErrorCode::FencedInstanceId.code());

        let request = DescribeGroupsRequest::default().with_groups(vec![GroupId(GROUP.into())]);
        let described = connection.call(&request).await.unwrap().groups.remove(0);
        assert_eq!((described.group_state.as_str(), described.members.len()), ("Stable", 2));
        let mut listed = Vec::new();
        for machine in &world.cluster.machines {
            listed.extend(world.connect_to(machine).await.call(&ListGroupsRequest::default()).await.unwrap().groups);
        }
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.group_id.as_str())), [GROUP]);

        let by_name = MemberIdentity::default().with_group_instance_id(Some("one".into()));
        let request = LeaveGroupRequest::default().with_group_id(GroupId(GROUP.into())).with_members(vec![by_name]);
        assert_eq!(connection.call_in(3, &request).await.unwrap().members[0].error_code, 0);
        assert_eq!(heartbeat(&world, "two", &two).await, Some(ErrorCode::RebalanceInProgress));
    });
}

#[test]
fn a_restart_with_other_topics_or_more_partitions_shares_them_out_again() {
    check_seeds(0..6, async |simulation| {
        let (world, _, two) = start(&simulation).await;
        let subscription = simulation.pick(&[b"\0\0\0\0\0\x01\0\x01t", b"\0\0\0\0\0\x01\0\x01u"]);
        if subscription.ends_with(b"t") {
            world.client.create_topic("t", 1).await.unwrap();
            simulation.sleep(seconds(1)).await;
        }
        assert!(join(&world, "one", subscription).await.generation_id > two.generation_id);
    });
}

#[test]
fn a_coordinator_that_comes_back_knows_the_present_members_and_none_of_its_former_ones() {
    check_seeds(0..6, async |simulation| {
        let (world, former, _) = start(&simulation).await;
        let request = FindCoordinatorRequest::default().with_key(GROUP.into());
        let coordinator = async || world.connect().await.call(&request).await.unwrap().host;
        let first = coordinator().await;
        simulation.machine(&first).process("log").pause();
        simulation.sleep(seconds(6)).await;
        let present = join(&world, "one", b"").await;
        simulation.machine(&first).process("log").resume();
        simulation.sleep(seconds(2)).await;
        while coordinator().await != first {
            simulation.sleep(seconds(1)).await;
        }
        assert_eq!(heartbeat(&world, "one", &present).await, None);
        let late = world.connect_to_coordinator(GROUP).await.call(&commit_as(&former, 5)).await.unwrap();
        assert_eq!(late.topics[0].partitions[0].error_code, ErrorCode::UnknownMemberId.code());
    });
}

/// librdkafka clears its id when its heartbeats go unanswered, and goes on beating until its application polls.
#[test]
fn a_member_that_has_given_up_its_id_is_not_fenced_by_itself() {
    check_seeds(0..1, async |simulation| {
        let (world, one, two) = start(&simulation).await;
        let nameless = one.clone().with_member_id("".into());
        assert_eq!(heartbeat(&world, "one", &nameless).await, Some(ErrorCode::UnknownMemberId));
        let commit = commit_as(&nameless, 5).with_group_instance_id(Some("one".into()));
        let answer = crate::live_groups::answer(&mut world.connect_to_coordinator(GROUP).await, &commit).await;
        assert_eq!(answer, Some(ErrorCode::UnknownMemberId));
        let again = join(&world, "one", b"\0\0\0\0\0\x01\0\x01t").await;
        assert_eq!((heartbeat(&world, "one", &again).await, heartbeat(&world, "two", &two).await), (None, None));
    });
}

#[test]
fn the_next_coordinator_fences_the_former_run_and_not_the_present_one() {
    check_seeds(0..6, async |simulation| {
        let (world, one, two) = start(&simulation).await;
        let again = join(&world, "one", b"\0\0\0\0\0\x01\0\x01t").await;
        crate::live_groups::stop_coordinator(&world).await;
        assert_eq!((heartbeat(&world, "one", &again).await, heartbeat(&world, "two", &two).await), (None, None));
        assert_eq!(heartbeat(&world, "one", &one).await, Some(ErrorCode::FencedInstanceId));
        assert_eq!(sync(&world, &again).await, one.member_id.as_bytes());
    });
}

/// As after the first round of a cooperative rebalance, or one whose leader did not know of all partitions.
#[test]
fn a_restart_starts_a_round_if_a_partition_is_nobodys() {
    for partitions in [2, 3] {
        check_seeds(0..3, async move |simulation| {
            let world = World::start(&simulation, partitions, |_| {}).await;
            let join = async |instance: &'static str| {
                let request = subscribing(&[]).with_group_instance_id(Some(instance.into()));
                world.connect_to_coordinator(GROUP).await.call(&request).await.unwrap()
            };
            let (one, two) = futures::join!(join("one"), join("two"));
            let shares = [&one, &two].into_iter().zip(0..).map(|(member, number)| {
                let share = SyncGroupRequestAssignment::default().with_member_id(member.member_id.clone());
                share.with_assignment(assignment(&[number]))
            });
            let request = SyncGroupRequest::default().with_group_id(GroupId(GROUP.into()));
            let request = request.with_member_id(one.leader.clone()).with_generation_id(one.generation_id);
            let request = request.with_assignments(shares.collect());
            assert_eq!(world.connect_to_coordinator(GROUP).await.call(&request).await.unwrap().error_code, 0);
            assert_eq!(join("one").await.generation_id > one.generation_id, partitions == 3);
        });
    }
}
