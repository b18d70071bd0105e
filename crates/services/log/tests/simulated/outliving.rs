//! Clients that outlive their topic, and find another of its name.

use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_for_leader_epoch_request::{OffsetForLeaderPartition, OffsetForLeaderTopic};
use kafka_protocol::messages::*;
use weir_kafka::ErrorCode::{IllegalGeneration, OffsetOutOfRange};
use weir_kafka::{Batch, Connection, ErrorCode, Sequence};
use weir_simulator::{Machine, simulate};

use crate::groups::{GROUP, commit, commit_as, committed};
use crate::late::{make_again, tool};
use crate::live_groups::answer;
use crate::members::{join_alone, join_alone_syncing_in, subscribing};
use crate::punctual::open_as;
use crate::restores::accept_loss;
use crate::topics::fill;
use crate::world::*;

async fn make_again_with(world: &World, records: usize) {
    make_again(&mut tool(world).await).await;
    world.simulation.sleep(seconds(1)).await;
    fill(world, &vec!["new"; records]).await;
}

async fn reader(world: &World) -> Connection {
    open_as(world, &world.leader().await, "any").await
}

/// The last batch that a fetch from `offset` gets.
async fn read(connection: &mut Connection, offset: i64) -> Result<Batch, ErrorCode> {
    let answer = connection.call(&fetch(offset)).await.unwrap().responses.remove(0).partitions.remove(0);
    ErrorCode::try_from_code(answer.error_code).map_or(Ok(()), Err)?;
    Ok(Batch::all_in(answer.records.unwrap()).last().unwrap())
}

/// The epoch in the metadata.
async fn announced(world: &World) -> i32 {
    let topic = MetadataRequestTopic::default().with_name(Some(topic_name(TOPIC)));
    let request = MetadataRequest::default().with_topics(Some(vec![topic]));
    reader(world).await.call(&request).await.unwrap().topics[0].partitions[0].leader_epoch
}

async fn end_of(world: &World, epoch: i32) -> i64 {
    let partitions = vec![OffsetForLeaderPartition::default().with_leader_epoch(epoch)];
    let topic = OffsetForLeaderTopic::default().with_topic(topic_name(TOPIC)).with_partitions(partitions);
    let request = OffsetForLeaderEpochRequest::default().with_topics(vec![topic]);
    reader(world).await.call_in(4, &request).await.unwrap().topics[0].partitions[0].end_offset
}

#[test]
fn a_connection_that_fetches_on_from_its_former_position_is_out_of_range_once() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        let (mut going_on, mut starting_over) = (reader(&world).await, reader(&world).await);
        for connection in [&mut going_on, &mut starting_over] {
            assert_eq!(read(connection, 0).await.unwrap().next_offset(), 3);
        }
        make_again_with(&world, 5).await;
        assert_eq!(read(&mut going_on, 3).await.err(), Some(OffsetOutOfRange));
        for (mut connection, offsets) in [(going_on, [3, 0]), (starting_over, [0, 3]), (reader(&world).await, [3, 3])] {
            for offset in offsets {
                assert_eq!(read(&mut connection, offset).await.unwrap().next_offset(), 5);
            }
        }
    });
}

#[test]
fn a_member_takes_a_partition_over_at_the_very_offset_that_it_had_in_the_former_topic() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        let mut fetching = reader(&world).await;
        read(&mut fetching, 0).await.unwrap();
        make_again_with(&world, 5).await;
        let mut connection = world.connect_to_coordinator(GROUP).await;
        let other = join_alone(&mut connection, subscribing(&[])).await;
        assert_eq!(answer(&mut connection, &commit_as(&other, 3)).await, None);
        assert_eq!(read(&mut fetching, 3).await.err(), None);
    });
}

#[test]
fn a_consumer_that_checks_its_epoch_is_sent_to_the_start_of_the_new_topic() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let epoch = async || read(&mut reader(&world).await, 0).await.unwrap().leader_epoch().unwrap();
        fill(&world, &["old"; 3]).await;
        let former = epoch().await;
        assert_eq!(announced(&world).await, -1);
        make_again_with(&world, 5).await;
        let present = epoch().await;
        assert_eq!(announced(&world).await, present);
        assert_eq!([end_of(&world, former).await, end_of(&world, present).await], [0, i64::MAX]);
    });
}

#[test]
fn a_restore_takes_no_announced_epoch_back() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let machines = &world.cluster.machines;
        make_again_with(&world, 0).await;
        let kept = announced(&world).await;
        world.cluster.meta.clone().leave().await;
        let backup = Vec::from_iter(machines.iter().map(Machine::image));
        for _ in 0..3 {
            make_again(&mut tool(&world).await).await;
            simulation.sleep(seconds(1)).await;
        }
        let lost = announced(&world).await;

        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        accept_loss(machines);
        simulation.sleep(seconds(20)).await;
        let restored = announced(&world).await;
        assert!(kept < lost && lost < restored, "{kept}, {lost}, {restored}");
        assert_eq!(end_of(&world, kept).await, i64::MAX, "a consumer of the restored topic reads it again");

        make_again(&mut tool(&world).await).await;
        simulation.sleep(seconds(1)).await;
        assert!(announced(&world).await > restored);
        assert_eq!(end_of(&world, kept).await, 0);
    });
}

#[test]
fn nobody_commits_an_offset_that_only_the_former_topic_had() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 6]).await;
        make_again_with(&world, 0).await;
        make_again_with(&world, 2).await;
        for machine in &world.cluster.machines {
            let mut connection = open_as(&world, machine, "any").await;
            assert_eq!(answer(&mut connection, &commit(6)).await, Some(IllegalGeneration));
            assert_eq!(answer(&mut connection, &commit(2)).await, None);
        }
    });
}

/// kafka-go joins again in the background, and its application may still commit what it got before.
#[test]
fn a_member_whose_positions_outlast_rounds_commits_none_that_the_former_topic_may_have_given_it() {
    for (before, doubtful, new) in [(None, [1, 6], 7), (Some(4), [4, 6], 3), (Some(6), [6, 6], 1)] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            fill(&world, &["old"; 6]).await;
            let mut connection = world.connect_to_coordinator(GROUP).await;
            let member = join_alone_syncing_in(0, &mut connection, subscribing(&[])).await;
            if let Some(offset) = before {
                assert_eq!(answer(&mut connection, &commit_as(&member, offset)).await, None);
            }
            make_again_with(&world, 10).await;
            let (mut connection, again) =
                (world.connect_to_coordinator(GROUP).await, subscribing(&[]).with_member_id(member.member_id));
            let member = join_alone_syncing_in(0, &mut connection, again).await;
            for offset in doubtful {
                assert_eq!(answer(&mut connection, &commit_as(&member, offset)).await, Some(IllegalGeneration));
            }
            assert_eq!(committed(&world).await, None);
            for offset in new..=10 {
                assert_eq!(answer(&mut connection, &commit_as(&member, offset)).await, None);
            }
        });
    }
}

// Expected to fail: a known issue in README.md. The broker gets just what it does from a new consumer that seeks.
#[test]
#[should_panic(expected = "it skips records")]
fn a_consumer_with_neither_epochs_nor_its_old_connection_skips_nothing_of_the_new_topic() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        read(&mut reader(&world).await, 0).await.unwrap();
        make_again_with(&world, 5).await;
        assert!(read(&mut reader(&world).await, 3).await.is_err(), "it skips records");
    });
}

#[test]
fn the_new_topic_has_none_of_the_former_ones_sequence_numbers() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producers = [world.new_producer().await, world.new_producer().await, world.new_producer().await];
        let send =
            async |value, sequence| write(&mut world.connect().await, produce(batch(value, 0, Some(sequence)))).await;
        for sequence in [Sequence { epoch: 3, ..producers[2] }, producers[1], producers[0]] {
            send("same", sequence).await.unwrap();
        }
        make_again_with(&world, 0).await;
        // To the former topic these were a retry, a number that was used, and an old epoch.
        for (value, sequence) in ["same", "other", "older"].into_iter().zip(producers) {
            send(value, sequence).await.unwrap();
        }
        assert_eq!(world.values().await, ["same", "other", "older"]);
    });
}
