//! A group keeps its members, and only those, when it gets another coordinator.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::*;
use weir_catalog::log::{LayoutVersion, ListRosters, RosterOutcome, StoreRoster};
use weir_catalog::sessions::Role;
use weir_kafka::{Connection, ErrorCode, Versioned};
use weir_log::SimulatedBrokers;
use weir_meta::Meta;
use weir_simulator::{Machine, PlantedBug, Simulation, check_seeds, simulate};

use crate::groups::{GROUP, commit_as, committed, join, join_request, sync};
use crate::live_groups::{answer, consume, deletion, leave, state, stop_coordinator};
use crate::members::{assignment, join_alone, subscribing};
use crate::world::*;

fn beat(member: &JoinGroupResponse) -> HeartbeatRequest {
    let request = HeartbeatRequest::default().with_group_id(GroupId(GROUP.into()));
    request.with_member_id(member.member_id.clone()).with_generation_id(member.generation_id)
}

fn syncing(member: &JoinGroupResponse) -> SyncGroupRequest {
    let request = SyncGroupRequest::default().with_group_id(GroupId(GROUP.into()));
    request.with_member_id(member.member_id.clone()).with_generation_id(member.generation_id)
}

async fn heartbeat(world: &World, member: &JoinGroupResponse) -> Option<ErrorCode> {
    ErrorCode::try_from_code(world.connect_to_coordinator(GROUP).await.call(&beat(member)).await.unwrap().error_code)
}

async fn coordinator(world: &World) -> Machine {
    let found = world.connect().await.call(&FindCoordinatorRequest::default().with_key(GROUP.into())).await.unwrap();
    world.simulation.machine(&found.host)
}

/// Joins alone, with a subscription and an assignment that no roster can hold together.
pub async fn join_too_large(connection: &mut Connection, session_timeout_ms: i32) -> JoinGroupResponse {
    let mut request = join_request().with_session_timeout_ms(session_timeout_ms);
    request.protocols[0].metadata = vec![0; 250_000].into();
    let member = connection.call(&request).await.unwrap();
    let own = SyncGroupRequestAssignment::default().with_member_id(member.member_id.clone());
    let request = syncing(&member).with_assignments(vec![own.with_assignment(vec![0; 4_000_000].into())]);
    assert_eq!(connection.call(&request).await.unwrap().error_code, 0);
    member
}

#[test]
fn a_member_keeps_its_generation_and_partitions_through_a_restart_of_every_broker() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let member = join_alone(&mut world.connect_to_coordinator(GROUP).await, subscribing(&[])).await;
        for (offset, machine) in (0..).zip(&world.cluster.machines) {
            for step in [weir_simulator::Process::stop, weir_simulator::Process::start] {
                step(&machine.process("log"));
                simulation.sleep(seconds(5)).await;
                let mut connection = world.connect_to_coordinator(GROUP).await;
                assert_eq!(answer(&mut connection, &commit_as(&member, offset)).await, None);
                assert_eq!(connection.call(&syncing(&member)).await.unwrap().assignment, assignment(&[0]));
            }
        }
        assert_eq!((heartbeat(&world, &member).await, committed(&world).await), (None, Some(4)));
    });
}

#[test]
fn the_next_coordinator_finishes_a_round_and_waits_for_nobody_who_has_gone() {
    for leaves in [true, false] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let (mut one, mut two) =
                (world.connect_to_coordinator(GROUP).await, world.connect_to_coordinator(GROUP).await);
            let stays = join_request().with_session_timeout_ms(300_000);
            let (stayer, goer) = futures::join!(async { one.call(&stays).await.unwrap() }, async {
                two.call(&join_request()).await.unwrap()
            });
            futures::join!(sync(&mut one, &stayer), sync(&mut two, &goer));
            // This newcomer never learns its id.
            let mut newcomer = world.connect_to_coordinator(GROUP).await;
            newcomer.send(&stays).await.unwrap();
            simulation.sleep(seconds(1)).await;
            if leaves {
                leave((two, goer.clone())).await
            } else {
                simulation.sleep(seconds(32)).await
            }
            stop_coordinator(&world).await;

            assert_eq!(heartbeat(&world, &goer).await, Some(ErrorCode::UnknownMemberId));
            assert_eq!(heartbeat(&world, &stayer).await, Some(ErrorCode::RebalanceInProgress));
            let mut connection = world.connect_to_coordinator(GROUP).await;
            assert_eq!(answer(&mut connection, &commit_as(&stayer, 7)).await, None);
            let rejoining = stays.with_member_id(stayer.member_id);
            let again = simulation.within(seconds(2), "the round", connection.call(&rejoining)).await.unwrap();
            assert_eq!((again.generation_id, again.members.len()), (stayer.generation_id + 1, 1));
        });
    }
}

#[test]
fn the_catalog_forgets_a_member_that_fell_silent_and_the_group_can_be_deleted() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        consume(&world).await;
        assert_eq!(world.cluster.query(ListRosters).await, [GROUP]);
        stop_coordinator(&world).await;
        simulation.sleep(seconds(35)).await;
        assert!(world.cluster.query(ListRosters).await.is_empty());
        assert_eq!(deletion(&mut world.connect_to_coordinator(GROUP).await).await, None);
    });
}

#[test]
fn members_that_were_too_large_to_store_join_again_and_their_group_is_not_empty_meanwhile() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let member = join_too_large(&mut world.connect_to_coordinator(GROUP).await, 30_000).await;
        stop_coordinator(&world).await;
        assert_eq!(state(&world).await, "PreparingRebalance");
        assert_eq!(deletion(&mut world.connect_to_coordinator(GROUP).await).await, Some(ErrorCode::NonEmptyGroup));
        assert_eq!(heartbeat(&world, &member).await, Some(ErrorCode::UnknownMemberId));
        join(&mut world.connect_to_coordinator(GROUP).await).await;
    });
}

#[test]
fn a_member_that_joined_before_the_clusters_version_was_raised_is_handed_over_after_it() {
    simulate(0, async |simulation| {
        let world = World::start_at_first_version(&simulation).await;
        let (_, member) = consume(&world).await;
        // A founding raises it.
        world.cluster.found(Default::default()).await;
        simulation.sleep(seconds(5)).await;
        stop_coordinator(&world).await;
        assert_eq!(heartbeat(&world, &member).await, None);
    });
}

/// The group goes to a broker that starts, and comes back when that stops. The first coordinator hears of neither in time.
async fn group_is_elsewhere_unnoticed(simulation: Simulation) {
    let world = World::start(&simulation, 1, |_| {}).await;
    let other = coordinator(&world).await;
    stop_coordinator(&world).await;
    let (former, first) = (consume(&world).await, coordinator(&world).await);
    first.process("log").pause();
    // It stands for a broker there that the member tells that it leaves, and which then stops on purpose.
    let identity = world.cluster.voters.identity(&other, Role::Log, 0, Some(SimulatedBrokers::PORT));
    let broker = Meta::join(&simulation.host(), identity).await;
    let layout_version = broker.query(LayoutVersion).await;
    let leaving = StoreRoster { group: GROUP.into(), roster: None, sharers: Default::default(), layout_version };
    assert_eq!(broker.execute(leaving).await, RosterOutcome::Stored);
    broker.leave().await;
    first.process("log").resume();
    simulation.sleep(seconds(5)).await;
    let late = answer(&mut world.connect_to_coordinator(GROUP).await, &commit_as(&former.1, 60)).await;
    assert_eq!(late, Some(ErrorCode::UnknownMemberId), "a former member's commit");
}

#[test]
fn a_coordinator_that_missed_a_move_of_its_group_reads_the_members_again() {
    check_seeds(0..4, group_is_elsewhere_unnoticed);
    PlantedBug::new("log-overlooks-a-move", "a former member's commit")
        .assert_caught(0..4, group_is_elsewhere_unnoticed);
}

/// The member is welcomed elsewhere, and then led to the former coordinator by a broker that is behind too.
async fn member_strays_to_former_coordinator(simulation: Simulation) {
    let world = World::start(&simulation, 1, |_| {}).await;
    let next = coordinator(&world).await;
    stop_coordinator(&world).await;
    let mut former = world.connect_to_coordinator(GROUP).await;
    let joining = |name: &'static str| join_request().with_group_instance_id(Some(name.into()));
    let mut other = world.connect_to_coordinator(GROUP).await;
    let (one, two) = (joining("one"), joining("two"));
    let (first, second) = futures::join!(former.call(&one), other.call(&two));
    let (first, second) = (first.unwrap(), second.unwrap());
    futures::join!(sync(&mut former, &first), sync(&mut other, &second));

    let behind = coordinator(&world).await.process("log");
    behind.pause();
    next.process("log").start();
    simulation.sleep(Duration::from_millis(200)).await;
    let again = world.connect_to(&next).await.call(&one).await.unwrap();
    assert_eq!(again.error_code, 0);
    former.send(&beat(&again).with_group_instance_id(Some("one".into()))).await.unwrap();
    simulation.sleep(Duration::from_millis(20)).await;
    behind.resume();
    let code = former.receive::<HeartbeatRequest>().await.unwrap().error_code;
    assert_eq!(code, ErrorCode::NotCoordinator.code(), "a present member was turned away");
}

#[test]
fn a_coordinator_that_is_behind_turns_no_member_away() {
    check_seeds(0..4, member_strays_to_former_coordinator);
    PlantedBug::new("log-expels-unasked", "was turned away").assert_caught(0..4, member_strays_to_former_coordinator);
}

#[test]
fn a_round_waits_for_a_member_for_as_long_as_that_has_asked() {
    simulate(0, async |simulation| {
        simulation.set_time_limit(seconds(4000));
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect_to_coordinator(GROUP).await;
        let slow = join_alone(&mut connection, subscribing(&[]).with_rebalance_timeout_ms(2_000_000)).await;
        let mut second = world.connect_to_coordinator(GROUP).await;
        second.send(&subscribing(&[])).await.unwrap();
        for _ in 0..99 {
            simulation.sleep(seconds(20)).await;
            assert_eq!(connection.call(&beat(&slow)).await.unwrap().error_code, ErrorCode::RebalanceInProgress.code());
        }
        assert_eq!(answer(&mut connection, &commit_as(&slow, 1)).await, None);
        simulation.sleep(seconds(25)).await;
        assert_eq!(answer(&mut connection, &commit_as(&slow, 2)).await, Some(ErrorCode::UnknownMemberId));
        assert_eq!(second.receive::<JoinGroupRequest>().await.unwrap().members.len(), 1);
    });
}

/// Sends `request` to whichever broker some other takes for the coordinator, until one gives an answer of substance.
async fn ask<R: Versioned>(world: &World, request: &R, code_of: fn(&R::Response) -> i16) -> R::Response {
    let (simulation, host) = (&world.simulation, world.simulation.host());
    let attempt = async || {
        let any = simulation.pick(&world.cluster.machines).address(SimulatedBrokers::PORT);
        let finding = FindCoordinatorRequest::default().with_key(GROUP.into());
        let found = Connection::open(&host, &any).await.ok()?.call(&finding).await.ok()?;
        let address =
            (found.error_code == 0).then(|| simulation.machine(&found.host).address(SimulatedBrokers::PORT))?;
        let mut connection = Connection::open(&host, &address).await.ok()?;
        connection.call(&finding).await.ok()?;
        connection.call(request).await.ok()
    };
    let passing = [ErrorCode::NotCoordinator, ErrorCode::CoordinatorNotAvailable].map(|code| code.code());
    loop {
        match host.timeout(seconds(10), attempt()).await {
            Ok(Some(response)) if !passing.contains(&code_of(&response)) => return response,
            _ => simulation.sleep(Duration::from_millis(100)).await,
        }
    }
}

/// Static members restart and start rounds at random, while brokers crash and pause.
async fn members_work_through_faults(simulation: Simulation) {
    let world = World::start(&simulation, 1, |_| {}).await;
    // What each member got in each generation.
    let (shares_given, commits, end) =
        (RefCell::new(BTreeMap::new()), Cell::new(0), simulation.elapsed() + seconds(120));
    let goes_on = |code| {
        let code = ErrorCode::try_from_code(code);
        let may_come = matches!(code, None | Some(ErrorCode::RebalanceInProgress | ErrorCode::IllegalGeneration));
        assert!(may_come, "a member was expelled with {code:?}");
        code.is_none()
    };
    let work = async |name: &'static str| {
        let mut joining = join_request().with_session_timeout_ms(300_000).with_group_instance_id(Some(name.into()));
        let mut latest_generation = 0;
        while simulation.elapsed() < end {
            let member = ask(&world, &joining, |it| it.error_code).await;
            assert!(goes_on(member.error_code) && member.generation_id >= latest_generation, "a member was expelled");
            (joining.member_id, latest_generation) = (member.member_id.clone(), member.generation_id);
            let shares = member.members.iter().map(|it| {
                let share = SyncGroupRequestAssignment::default().with_member_id(it.member_id.clone());
                share.with_assignment(simulation.number(0..=u64::MAX).to_string().into())
            });
            let synced = ask(&world, &syncing(&member).with_assignments(shares.collect()), |it| it.error_code).await;
            if !goes_on(synced.error_code) {
                continue;
            }
            let share =
                shares_given.borrow_mut().entry((latest_generation, name)).or_insert(synced.assignment.clone()).clone();
            assert_eq!(share, synced.assignment, "one generation had two assignments");
            while simulation.elapsed() < end && !simulation.chance(0.05) {
                let newest = shares_given.borrow().keys().last().unwrap().0;
                let code_of = |it: &OffsetCommitResponse| it.topics[0].partitions[0].error_code;
                if goes_on(code_of(&ask(&world, &commit_as(&member, commits.get()), code_of).await)) {
                    assert_eq!(latest_generation, newest, "a former generation has committed");
                    commits.update(|count| count + 1);
                }
                if !goes_on(ask(&world, &beat(&member), |it| it.error_code).await.error_code) {
                    break;
                }
                simulation.sleep(simulation.duration(seconds(0)..seconds(1))).await;
            }
            if simulation.chance(0.3) {
                joining.member_id = "".into();
            }
        }
    };
    let faults = async {
        while simulation.elapsed() < end {
            simulation.sleep(simulation.duration(seconds(2)..seconds(8))).await;
            let found =
                ask(&world, &FindCoordinatorRequest::default().with_key(GROUP.into()), |it| it.error_code).await;
            let (broker, crashes) = (simulation.machine(&found.host).process("log"), simulation.chance(0.5));
            if crashes {
                broker.stop()
            } else {
                broker.pause()
            }
            simulation.sleep(simulation.duration(seconds(0)..seconds(6))).await;
            if crashes { broker.start() } else { broker.resume() }
        }
    };
    futures::join!(join_all(["one", "two", "three"].map(work)), faults);
    assert!(commits.get() > 20 && simulation.times_reached("log-takes-group-over") > 5, "{commits:?}");
}

#[test]
fn no_member_is_expelled_and_no_former_generation_commits_while_coordinators_fail() {
    check_seeds(0..12, members_work_through_faults);
    PlantedBug::new("log-tells-unstored-roster", "a member was expelled")
        .assert_caught(0..40, members_work_through_faults);
}
