//! What a client that is no member may do to a group, in each of the group's states. The answers are Apache Kafka's.

use kafka_protocol::messages::*;
use weir_kafka::{Connection, ErrorCode};
use weir_simulator::{PlantedBug, Simulation, simulate};

use crate::groups::{GROUP, commit, commit_as, committed, delete, join, join_request, sync};
use crate::handover::join_too_large;
use crate::world::*;

pub async fn answer(connection: &mut Connection, request: &OffsetCommitRequest) -> Option<ErrorCode> {
    ErrorCode::try_from_code(connection.call(request).await.unwrap().topics[0].partitions[0].error_code)
}

pub async fn deletion(connection: &mut Connection) -> Option<ErrorCode> {
    ErrorCode::try_from_code(connection.call(&delete()).await.unwrap().results[0].error_code)
}

pub async fn state(world: &World) -> String {
    let request = DescribeGroupsRequest::default().with_groups(vec![GroupId(GROUP.into())]);
    world.connect_to_coordinator(GROUP).await.call_in(2, &request).await.unwrap().groups[0].group_state.to_string()
}

async fn expect_refusals(world: &World, offset: Option<i64>) {
    let mut stranger = world.connect_to_coordinator(GROUP).await;
    assert_eq!(answer(&mut stranger, &commit(10)).await, Some(ErrorCode::UnknownMemberId));
    assert_eq!(answer(&mut stranger, &commit(99).with_member_id("x".into())).await, Some(ErrorCode::UnknownMemberId));
    assert_eq!(deletion(&mut stranger).await, Some(ErrorCode::NonEmptyGroup));
    assert_eq!(committed(world).await, offset);
}

/// A member that has committed 50.
pub async fn consume(world: &World) -> (Connection, JoinGroupResponse) {
    let mut connection = world.connect_to_coordinator(GROUP).await;
    let member = join(&mut connection).await;
    assert_eq!(answer(&mut connection, &commit_as(&member, 50)).await, None);
    (connection, member)
}

pub async fn leave((mut connection, member): (Connection, JoinGroupResponse)) {
    let request = LeaveGroupRequest::default().with_group_id(GroupId(GROUP.into())).with_member_id(member.member_id);
    assert_eq!(connection.call(&request).await.unwrap().error_code, 0);
}

pub async fn stop_coordinator(world: &World) {
    let found = world.connect().await.call(&FindCoordinatorRequest::default().with_key(GROUP.into())).await.unwrap();
    world.simulation.machine(&found.host).process("log").stop();
    world.simulation.sleep(seconds(5)).await;
}

#[test]
fn a_group_with_members_can_be_neither_reset_nor_deleted_in_any_state() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect_to_coordinator(GROUP).await;
        connection.send(&join_request()).await.unwrap();
        simulation.sleep(seconds(1)).await;
        expect_refusals(&world, None).await;

        let member = connection.receive::<JoinGroupRequest>().await.unwrap();
        expect_refusals(&world, None).await;
        assert_eq!(answer(&mut connection, &commit_as(&member, 50)).await, Some(ErrorCode::RebalanceInProgress));

        sync(&mut connection, &member).await;
        assert_eq!(answer(&mut connection, &commit_as(&member, 50)).await, None);
        expect_refusals(&world, Some(50)).await;
        for machine in &world.cluster.machines {
            let mut stranger = world.connect_to(machine).await;
            let refusals = [answer(&mut stranger, &commit(99)).await, deletion(&mut stranger).await];
            assert!(refusals.iter().all(Option::is_some), "{refusals:?}");
        }
    });
}

#[test]
fn nor_while_its_members_have_yet_to_find_its_next_coordinator() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let _member = consume(&world).await;
        stop_coordinator(&world).await;
        expect_refusals(&world, Some(50)).await;

        simulation.sleep(seconds(60)).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(10)).await, None);
    });
}

/// kafkajs goes by that, and resets a group as its member.
#[test]
fn nor_is_it_described_as_empty_meanwhile() {
    for (leaves, expected) in [(false, "Stable"), (true, "Empty")] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let member = consume(&world).await;
            if leaves {
                leave(member).await;
                assert_eq!(state(&world).await, "Empty");
            }
            stop_coordinator(&world).await;
            assert_eq!(state(&world).await, expected);
            simulation.sleep(seconds(60)).await;
            assert_eq!(state(&world).await, "Empty");
        });
    }
}

/// The group is too large to store, so the coordinator does forget its member.
async fn coordinator_is_quarantined_and_returns(simulation: Simulation) {
    let world = World::start(&simulation, 1, |_| {}).await;
    let mut connection = world.connect_to_coordinator(GROUP).await;
    let member = join_too_large(&mut connection, 600_000).await;
    let found = connection.call(&FindCoordinatorRequest::default().with_key(GROUP.into())).await.unwrap();
    let beat = HeartbeatRequest::default().with_group_id(GroupId(GROUP.into()));
    let beat = beat.with_member_id(member.member_id).with_generation_id(member.generation_id);
    for (delay, awaited) in [(seconds(1) / 5, ErrorCode::NotCoordinator), (seconds(0), ErrorCode::UnknownMemberId)] {
        let machine = simulation.machine(&found.host);
        machine.set_link_delay(delay);
        while !connection.call(&beat).await.is_ok_and(|it| it.error_code == awaited.code()) {
            simulation.sleep(seconds(1)).await;
            // A broker that is quarantined closes its connections.
            connection = world.connect_to(&machine).await;
        }
    }
    assert_eq!(deletion(&mut connection).await, Some(ErrorCode::NonEmptyGroup), "an outsider's deletion");
    assert_eq!(answer(&mut connection, &commit(10)).await, Some(ErrorCode::UnknownMemberId));
    simulation.sleep(seconds(600)).await;
    assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(10)).await, None);
}

#[test]
fn nor_when_its_coordinator_comes_back_before_its_members_have_found_another() {
    simulate(0, coordinator_is_quarantined_and_returns);
    PlantedBug::new("log-forgets-displaced-members", "an outsider's deletion")
        .assert_caught(0..1, coordinator_is_quarantined_and_returns);
}

#[test]
fn a_group_that_has_stopped_can_be_reset_and_deleted_on_a_connection_of_any_age() {
    for leaves in [true, false] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let mut tool = world.connect_to_coordinator(GROUP).await;
            assert_eq!(deletion(&mut tool).await, Some(ErrorCode::GroupIdNotFound));
            let stop = async |member| if leaves { leave(member).await } else { simulation.sleep(seconds(31)).await };

            stop(consume(&world).await).await;
            assert_eq!(answer(&mut tool, &commit(10)).await, None);
            assert_eq!(committed(&world).await, Some(10));
            stop(consume(&world).await).await;
            assert_eq!(deletion(&mut tool).await, None);
            assert_eq!(committed(&world).await, None);
        });
    }
}

#[test]
fn so_it_can_at_once_after_its_coordinator_has_failed() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        leave(consume(&world).await).await;
        stop_coordinator(&world).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(10)).await, None);
    });
}
