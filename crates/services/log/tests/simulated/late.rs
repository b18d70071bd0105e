//! Changes to topics and groups that their clients have given up on, and topics that are made again.
//!
//! A broker cannot tell a request that is sent late from one that was long on its way. So to hold one up before the
//! broker, these tests open its connection early.

use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::*;
use weir_catalog::log::{PartitionId, UndeleteTopic};
use weir_kafka::{Connection, ErrorCode, Position, Producer, Sequence};
use weir_simulator::{check_seeds, simulate};

use crate::groups::{GROUP, commit, commit_as, committed, delete};
use crate::live_groups::{answer, consume, deletion, leave};
use crate::topics::{configuring, deleting_records, fill, setting};
use crate::world::*;

pub fn deleting() -> DeleteTopicsRequest {
    DeleteTopicsRequest::default().with_topic_names(vec![topic_name(TOPIC)])
}

pub fn creating(name: &'static str) -> CreateTopicsRequest {
    let topic = CreatableTopic::default().with_name(topic_name(name)).with_num_partitions(1);
    CreateTopicsRequest::default().with_topics(vec![topic])
}

fn growing(count: i32) -> CreatePartitionsRequest {
    let topic = CreatePartitionsTopic::default().with_name(topic_name(TOPIC)).with_count(count);
    CreatePartitionsRequest::default().with_topics(vec![topic])
}

pub fn retaining(ms: &str) -> IncrementalAlterConfigsRequest {
    configuring(&[("retention.ms", ms)])
}

/// A new connection to the leader, which has heard of all changes so far.
pub async fn tool(world: &World) -> Connection {
    world.simulation.sleep(seconds(1)).await;
    world.greet(&world.leader().await).await.unwrap()
}

pub async fn retain(connection: &mut Connection, ms: &str) {
    assert_eq!(connection.call(&retaining(ms)).await.unwrap().responses[0].error_code, 0);
}

pub async fn make_again(connection: &mut Connection) {
    assert_eq!(connection.call(&deleting()).await.unwrap().responses[0].error_code, 0);
    assert_eq!(connection.call(&creating(TOPIC)).await.unwrap().topics[0].error_code, 0);
}

const KINDS: u64 = 6;

/// Sends one of the requests that could harm a topic or its readers.
async fn send(connection: &mut Connection, kind: u64) {
    let sent = match kind {
        0 => connection.send(&deleting()).await,
        1 => connection.send(&retaining("1000")).await,
        2 => connection.send(&growing(2)).await,
        3 => connection.send(&deleting_records(1)).await,
        4 => connection.send(&deleting_records(-1)).await,
        _ => connection.send(&commit(1)).await,
    };
    sent.unwrap();
}

async fn expect_untouched(world: &World) {
    world.simulation.sleep(seconds(10)).await;
    assert_eq!(world.client.partition_count(TOPIC).await.unwrap(), 1);
    assert_ne!(setting(world, "retention.ms").await, "1000");
    assert_eq!((world.offset(Position::Earliest).await, committed(world).await), (0, None));
}

#[test]
fn nothing_that_was_meant_for_a_deleted_topic_reaches_the_next_of_its_name() {
    for kind in 0..KINDS {
        simulate(kind, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let mut given_up = Vec::new();
            for machine in &world.cluster.machines {
                given_up.push(world.greet(machine).await.unwrap());
            }
            make_again(&mut tool(&world).await).await;
            fill(&world, &["new", "newer"]).await;
            for connection in &mut given_up {
                send(connection, kind).await;
            }
            expect_untouched(&world).await;
        });
    }
}

#[test]
fn nor_does_it_destroy_anything_if_its_whole_connection_was_held_up() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        make_again(&mut tool(&world).await).await;
        fill(&world, &["new", "newer"]).await;
        for kind in (0..KINDS).filter(|&kind| kind != 2) {
            let mut given_up = world.connect().await;
            send(&mut given_up, kind).await;
            expect_untouched(&world).await;
        }
        let mut waiting = world.connect().await;
        for code in [ErrorCode::NotController.code(), 0] {
            assert_eq!(waiting.call(&deleting()).await.unwrap().responses[0].error_code, code);
        }
    });
}

#[test]
fn a_late_creation_brings_no_topic_back_and_a_deletion_counts_though_it_found_none() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (machine, mut given_up, mut operator) = (world.leader().await, tool(&world).await, tool(&world).await);
        operator.call(&deleting()).await.unwrap();
        assert!(given_up.call(&creating(TOPIC)).await.is_err());

        let mut given_up = world.greet(&machine).await.unwrap();
        let code = operator.call(&deleting()).await.unwrap().responses[0].error_code;
        assert_eq!(code, ErrorCode::UnknownTopicOrPartition.code());
        operator.call(&creating(TOPIC)).await.unwrap();
        assert!(given_up.call(&deleting()).await.is_err());
        expect_untouched(&world).await;
    });
}

#[test]
fn a_late_try_to_empty_a_topic_takes_nothing_that_came_after_the_next_try() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"]).await;
        retain(&mut tool(&world).await, "-1").await;
        let (mut given_up, mut operator) = ([tool(&world).await, tool(&world).await], tool(&world).await);
        // It counts although it changes nothing.
        retain(&mut operator, "-1").await;
        operator.call(&deleting_records(-1)).await.unwrap();
        fill(&world, &["new"]).await;
        _ = given_up[0].call(&retaining("1000")).await;
        _ = given_up[1].call(&deleting_records(-1)).await;
        assert_eq!((&*setting(&world, "retention.ms").await, world.offset(Position::Earliest).await), ("-1", 1));
    });
}

#[test]
fn a_broker_that_was_paused_or_cut_off_from_the_voters_changes_no_topic_when_it_is_back() {
    // The last kind is a commit, which undoes nothing here.
    for (kind, is_paused) in (0..KINDS - 1).flat_map(|kind| [(kind, true), (kind, false)]) {
        simulate(kind, async move |simulation| {
            let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
            fill(&world, &["old"]).await;
            let (machine, mut given_up) = (world.leader().await, tool(&world).await);
            if is_paused {
                machine.process("log").pause();
            } else {
                simulation.partition(std::slice::from_ref(&machine));
            }
            send(&mut given_up, kind).await;
            simulation.sleep(seconds(6)).await;
            fill(&world, &["new"]).await;
            machine.process("log").resume();
            simulation.heal();
            expect_untouched(&world).await;
        });
    }
}

#[test]
fn a_setting_that_is_held_up_between_broker_and_voters_undoes_no_later_one() {
    check_seeds(0..10, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
        let (machine, mut given_up, mut request) = (world.leader().await, tool(&world).await, retaining("1000"));
        // Each is a command, so one is under way when the cut comes.
        request.resources = vec![request.resources[0].clone(); 500];
        given_up.send(&request).await.unwrap();
        simulation.sleep(seconds(1) / 20).await;
        simulation.partition(&[machine]);
        simulation.sleep(seconds(5)).await;
        retain(&mut tool(&world).await, "-1").await;
        simulation.heal();
        simulation.sleep(seconds(10)).await;
        assert_eq!(setting(&world, "retention.ms").await, "-1");
    });
}

#[test]
fn tools_that_undo_nothing_of_each_other_work_on_connections_of_any_age() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut old, mut other) = (tool(&world).await, tool(&world).await);
        other.call(&creating("another")).await.unwrap();
        let code = old.call(&creating("another")).await.unwrap().topics[0].error_code;
        assert_eq!(code, ErrorCode::TopicAlreadyExists.code());
        let request = deleting().with_topic_names(vec![topic_name("another")]);
        assert_eq!(old.call(&request).await.unwrap().responses[0].error_code, 0);

        other.call(&configuring(&[("retention.bytes", "1000000")])).await.unwrap();
        other.call(&growing(2)).await.unwrap();
        for _ in 0..2 {
            retain(&mut old, "1000").await;
            retain(&mut old, "-1").await;
            assert_eq!(old.call(&growing(3)).await.unwrap().results[0].error_code, 0);
            make_again(&mut old).await;
        }
    });
}

// Expected to fail. The broker gets just what it does from the old tool in the test above.
#[test]
#[should_panic(expected = "the topic is gone")]
fn a_late_deletion_that_was_never_tried_again_spares_the_first_topic_of_its_name() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut given_up = tool(&world).await;
        world.client.create_topic("another", 1).await.unwrap();
        _ = given_up.call(&deleting().with_topic_names(vec![topic_name("another")])).await;
        assert!(world.client.partition_count("another").await.is_ok(), "the topic is gone");
    });
}

#[test]
fn a_late_deletion_or_reset_of_a_group_undoes_nothing_that_members_did_after_the_next_try() {
    for (first, second) in (0..3).flat_map(|first| (0..3).map(move |second| (first, second))) {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let mut given_up = world.connect_to_coordinator(GROUP).await;
            assert_eq!(answer(&mut given_up, &commit(5)).await, None);
            // To delete the group, to remove its offset, or to reset that.
            let ways = [None, Some(commit(-1)), Some(commit(0))];
            let mut operator = world.connect_to_coordinator(GROUP).await;
            match &ways[second] {
                None => assert_eq!(deletion(&mut operator).await, None),
                Some(request) => assert_eq!(answer(&mut operator, request).await, None),
            }
            leave(consume(&world).await).await;
            match &ways[first] {
                None => _ = given_up.call(&delete()).await,
                Some(request) => _ = given_up.call(request).await,
            }
            assert_eq!(committed(&world).await, Some(50));
        });
    }
}

#[test]
fn a_members_late_commit_does_not_reach_the_next_topic_of_the_name() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut given_up, member) = consume(&world).await;
        make_again(&mut tool(&world).await).await;
        simulation.sleep(seconds(1)).await;
        _ = given_up.call(&commit_as(&member, 60)).await;
        assert_eq!(committed(&world).await, Some(0), "a member begins with the new topic's first record");
    });
}

#[test]
fn a_commit_just_after_a_topic_was_made_again_goes_to_the_new_one() {
    check_seeds(0..10, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut holder = world.greet(&world.cluster.machines[4]).await.unwrap();
        make_again(&mut world.greet(&world.cluster.machines[3]).await.unwrap()).await;
        assert_eq!(answer(&mut holder, &commit(0)).await, None);
        assert_eq!(committed(&world).await, Some(0));
    });
}

/// Seed 5000498 of the story in which features meet found it there.
#[test]
fn a_batch_that_a_deleted_topic_has_stored_does_not_arrive_late_in_the_next() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let is_undeleted = simulation.seed() % 2 == 1;
        if is_undeleted {
            make_again(&mut tool(&world).await).await;
        }
        let (mut given_up, mut lasting) = (tool(&world).await, tool(&world).await);
        let request = produce(batch("deleted", 0, Some(world.new_producer().await)));
        assert_eq!(write(&mut tool(&world).await, request.clone()).await, Ok(0));
        if is_undeleted {
            assert_eq!(tool(&world).await.call(&deleting()).await.unwrap().responses[0].error_code, 0);
            world.cluster.meta.execute(UndeleteTopic(PartitionId(0))).await.unwrap();
        } else {
            make_again(&mut tool(&world).await).await;
        }
        simulation.sleep(seconds(1)).await;

        assert!(given_up.call(&request).await.is_err(), "an older connection was answered");
        let mut held_up = world.connect().await;
        assert_eq!(write(&mut held_up, request.clone()).await, Err(ErrorCode::NotEnoughReplicas));
        assert_eq!(write(&mut lasting, produce(batch("new", 0, Some(world.new_producer().await)))).await, Ok(1));
        // Its client is still there, and may count from 0 again.
        assert_eq!(write(&mut held_up, request).await, Ok(2));
    });
}

/// It reconnects after every error, so each retry could be a connection's very first request.
#[test]
fn weirs_own_producer_shows_that_its_first_batch_is_not_late() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let before = world.new_producer().await;
        let producer = Producer::new(&world.client, Default::default(), &[TOPIC], |_| {}).await.unwrap();
        // As if its first try had been stored, and the answer lost.
        let its_own = Sequence { producer: before.producer + 1, ..before };
        write(&mut world.connect().await, produce(batch("again", 0, Some(its_own)))).await.unwrap();
        make_again(&mut tool(&world).await).await;
        producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(b"again"), 0).await;
        simulation.within(seconds(10), "the batch to be stored", producer.flush()).await.unwrap();
        assert_eq!(world.values_from(1).await, ["again"]);
        assert!(simulation.times_reached("log-refuses-late-batch-of-deleted-topic") > 1);
    });
}

/// librdkafka would report the missing batch as delivered.
#[test]
fn no_batch_passes_a_late_or_refused_one_in_a_topic_that_was_made_again() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (old, new) = (world.new_producer().await, world.new_producer().await);
        write(&mut world.connect().await, produce(batch("deleted", 0, Some(old)))).await.unwrap();
        make_again(&mut tool(&world).await).await;
        let mut connection = tool(&world).await;
        for early in [new.after(1), old.after(2)] {
            world.expect_gap(&mut connection, produce(batch("early", 0, Some(early)))).await;
        }
        // The old producer may count on, or from 0 again.
        for refused in [new, old.after(1), old].repeat(8) {
            let large = produce(batch(&"x".repeat(2 << 20), 0, Some(refused)));
            write(&mut connection, large).await.unwrap_err();
            write(&mut connection, produce(batch("next", 0, Some(refused.after(1))))).await.unwrap_err();
        }
    });
}

#[test]
fn many_producers_carry_on_long_after_their_topic_was_made_again_twice() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut producers = Vec::new();
        for _ in 0..12 {
            producers.push(world.new_producer().await);
            write(&mut world.connect().await, produce(batch("deleted", 0, producers.last().copied()))).await.unwrap();
        }
        make_again(&mut tool(&world).await).await;
        make_again(&mut tool(&world).await).await;
        simulation.sleep(seconds(20)).await;
        let query = weir_catalog::log::ReadSequences(vec![weir_catalog::log::PartitionId(0)]);
        assert!(world.cluster.query(query).await.1[0].1.notes.is_empty(), "notes keep the deleted records' extents");
        // In this version any broker takes them, and relays.
        for (offset, producer) in (12..).zip(producers) {
            let mut connection = world.connect_to(&world.cluster.machines[offset as usize % 5]).await;
            let (request, mut answered) = (produce(batch("new", 0, Some(producer.after(1)))), -1);
            for _ in 0..6 {
                answered =
                    connection.call_in(7, &request).await.unwrap().responses[0].partition_responses[0].base_offset;
            }
            assert_eq!(answered, offset);
        }
    });
}

#[test]
fn a_producer_carries_on_in_a_topic_that_is_brought_back_over_a_newer_one() {
    check_seeds(0..3, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = world.new_producer().await;
        let insist = async |number: i32| {
            let (mut connection, mut outcome) = (tool(&world).await, Err(ErrorCode::NotEnoughReplicas));
            for _ in 0..8 {
                if outcome == Err(ErrorCode::NotEnoughReplicas) {
                    outcome = write(&mut connection, produce(batch("", 0, Some(producer.after(number))))).await;
                    simulation.sleep(seconds(1)).await;
                }
            }
            outcome
        };
        assert_eq!(insist(0).await, Ok(0));
        make_again(&mut tool(&world).await).await;
        assert_eq!([insist(1).await, insist(2).await], [Ok(1), Ok(2)]);
        assert_eq!(tool(&world).await.call(&deleting()).await.unwrap().responses[0].error_code, 0);
        world.cluster.meta.execute(UndeleteTopic(PartitionId(0))).await.unwrap();

        assert_eq!(insist(4).await, Err(ErrorCode::OutOfOrderSequenceNumber), "no topic has had the one before it");
        assert_eq!([insist(3).await, insist(4).await], [Ok(3), Ok(4)]);
        world.brokers.processes().iter().for_each(|broker| broker.crash());
        simulation.sleep(seconds(15)).await;
        assert_eq!([insist(3).await, insist(4).await, insist(5).await], [Ok(3), Ok(4), Ok(5)]);
        assert_eq!(insist(2).await, Err(ErrorCode::OutOfOrderSequenceNumber), "it lies in the deleted topic");
    });
}

#[test]
fn a_producer_carries_on_in_order_in_a_topic_that_was_made_again() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (old, new) = (world.new_producer().await, world.new_producer().await);
        write(&mut world.connect().await, produce(batch("deleted", 0, Some(old)))).await.unwrap();
        make_again(&mut tool(&world).await).await;
        let mut connection = tool(&world).await;
        let mut send = async |value, sequence| write(&mut connection, produce(batch(value, 0, Some(sequence)))).await;
        assert_eq!(send("d", new.after(1)).await, Err(ErrorCode::NotEnoughReplicas), "its first batch is only late");
        assert_eq!(send("b", old.after(2)).await, Err(ErrorCode::NotEnoughReplicas));
        for _ in 0..4 {
            let outcomes = [send("a", old.after(1)).await, send("b", old.after(2)).await];
            assert!(
                outcomes.iter().all(|it| it.err().is_none_or(|code| code.is_retriable())),
                "the old producer is shut out: {outcomes:?}"
            );
        }
        assert_eq!(
            [send("c", new).await, send("d", new.after(1)).await],
            [Ok(3), Ok(4)],
            "the old producer is shut out"
        );
        assert_eq!(world.values_from(1).await, ["a", "b", "c", "d"]);
    });
}
