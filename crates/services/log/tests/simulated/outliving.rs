//! Clients that outlive their topic, and find another of its name.

use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::offset_for_leader_epoch_request::{OffsetForLeaderPartition, OffsetForLeaderTopic};
use kafka_protocol::messages::*;
use weir_kafka::ErrorCode::{FencedLeaderEpoch, IllegalGeneration, OffsetOutOfRange};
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

const JAVA: (&str, &str) = ("apache-kafka-java", "4.1.0");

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
    Ok(read_in(-1, connection, offset).await?.unwrap())
}

/// The same, for a client that has `epoch` in its metadata.
async fn read_in(epoch: i32, connection: &mut Connection, offset: i64) -> Result<Option<Batch>, ErrorCode> {
    let mut request = fetch(offset);
    request.topics[0].partitions[0].current_leader_epoch = epoch;
    let answer = connection.call(&request).await.unwrap().responses.remove(0).partitions.remove(0);
    ErrorCode::try_from_code(answer.error_code).map_or(Ok(()), Err)?;
    Ok(Batch::all_in(answer.records.unwrap()).last())
}

/// A connection that has fetched from `offset` of three records, and then from their end. The topic now has five others.
async fn outlive(world: &World, (software, version): (&'static str, &'static str), offset: i64) -> Connection {
    fill(world, &["old"; 3]).await;
    let mut connection = world.connect().await;
    let greeting = ApiVersionsRequest::default().with_client_software_name(software.into());
    connection.call_in(3, &greeting.with_client_software_version(version.into())).await.unwrap();
    for offset in [offset, 3] {
        read_in(-1, &mut connection, offset).await.unwrap();
    }
    make_again_with(world, 5).await;
    connection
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
fn a_consumer_that_checks_epochs_learns_the_new_one_and_may_then_seek_to_its_former_position() {
    for client in
        [JAVA, ("kgo", "v1.20.0"), ("librdkafka", "2.8.0"), ("confluent-kafka-python", "1.0.0-rdkafka-2.17.0")]
    {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let mut connection = outlive(&world, client, 0).await;
            // It may have thrown away what it had fetched ahead.
            for offset in [3, 2] {
                assert_eq!(read(&mut connection, offset).await.err(), Some(FencedLeaderEpoch));
                simulation.sleep(seconds(60)).await;
            }
            let last = read_in(announced(&world).await, &mut connection, 3).await.unwrap();
            assert_eq!(last.unwrap().next_offset(), 5);
        });
    }
}

#[test]
fn the_new_epoch_excuses_no_consumer_that_checks_none_or_has_read_none() {
    for (client, offset) in [(("sarama", "2.8.0"), 0), (("librdkafka", "2.3.0"), 0), (("librdkafka", ""), 0), (JAVA, 3)]
    {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let mut connection = outlive(&world, client, offset).await;
            assert_eq!(read_in(announced(&world).await, &mut connection, 3).await.err(), Some(OffsetOutOfRange));
        });
    }
}

#[test]
fn a_consumer_that_never_learns_the_new_epoch_is_out_of_range_in_the_end() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = outlive(&world, JAVA, 0).await;
        for expected in [FencedLeaderEpoch; 10].into_iter().chain([OffsetOutOfRange]) {
            assert_eq!(read(&mut connection, 3).await.err(), Some(expected));
            simulation.sleep(seconds(1)).await;
        }
    });
}

// Expected to fail: a known issue in README.md. The broker gets just what it does from one that goes on.
#[test]
#[should_panic(expected = "the seek is refused")]
fn a_consumer_that_checks_no_epochs_may_seek_to_its_former_position() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = outlive(&world, ("sarama", "1.46.0"), 0).await;
        assert!(read(&mut connection, 3).await.err() != Some(OffsetOutOfRange), "the seek is refused");
    });
}

// Expected to fail: a known issue in README.md. The broker gets just what it does from one that seeks in the new topic.
#[test]
#[should_panic(expected = "it skips records")]
fn a_consumer_that_has_lost_its_epoch_by_a_seek_in_the_former_topic_skips_nothing_of_the_new_one() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = outlive(&world, JAVA, 0).await;
        assert!(read_in(announced(&world).await, &mut connection, 3).await.is_err(), "it skips records");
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
fn so_is_one_that_has_only_resumed_from_its_commit() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        crate::topics::commit(&world, GROUP, 3).await;
        let topic = OffsetFetchRequestTopic::default().with_name(topic_name(TOPIC)).with_partition_indexes(vec![0]);
        let mut epochs = Vec::new();
        let named = OffsetFetchRequest::default().with_group_id(GroupId(GROUP.into())).with_topics(Some(vec![topic]));
        let consumers = named.clone().with_require_stable(true);
        let all = consumers.clone().with_topics(None);
        for (client, request) in [("kgo", &consumers), ("rdkafka", &consumers), ("kgo", &named), ("kgo", &all)] {
            let answer = open_as(&world, &world.leader().await, client).await.call_in(7, request).await.unwrap();
            epochs.push(answer.topics[0].partitions[0].committed_leader_epoch);
        }
        assert_eq!((end_of(&world, epochs[0]).await, &epochs[1..]), (i64::MAX, &[-1; 3][..]));
        make_again_with(&world, 5).await;
        assert_eq!(end_of(&world, epochs[0]).await, 0);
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

// Expected to fail: a known issue in README.md. The broker has forgotten the member.
#[test]
#[should_panic(expected = "its former position is committed")]
fn nor_does_it_if_it_has_lost_its_coordinator() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 6]).await;
        join_alone_syncing_in(0, &mut world.connect_to_coordinator(GROUP).await, subscribing(&[])).await;
        make_again_with(&world, 10).await;
        world.cluster.machines.iter().for_each(|machine| machine.process("log").crash());
        simulation.sleep(seconds(60)).await;
        let mut connection = world.connect_to_coordinator(GROUP).await;
        let member = join_alone_syncing_in(0, &mut connection, subscribing(&[])).await;
        answer(&mut connection, &commit_as(&member, 6)).await;
        assert!(committed(&world).await.is_none(), "its former position is committed");
    });
}

/// A member is away while its topic is made again. Gives what it is told when it then commits as aiokafka does.
async fn commit_after_expiry(world: &World, meanwhile: impl AsyncFnOnce()) -> Option<ErrorCode> {
    fill(world, &["old"; 6]).await;
    join_alone(&mut world.connect_to_coordinator(GROUP).await, subscribing(&[])).await;
    make_again_with(world, 10).await;
    meanwhile().await;
    world.simulation.sleep(seconds(60)).await;
    let other = subscribing(&[]).with_group_id(GroupId("other".into()));
    join_alone(&mut world.connect_to_coordinator("other").await, other).await;
    let answer = world.connect_to_coordinator(GROUP).await.call_in(2, &commit(6)).await.unwrap();
    ErrorCode::try_from_code(answer.topics[0].partitions[0].error_code)
}

// Expected to fail: a known issue in README.md. Only the coordinator knew what the member had read.
#[test]
#[should_panic(expected = "its former position is committed")]
fn nor_does_one_whose_coordinator_has_failed_meanwhile() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let crash = async || world.cluster.machines.iter().for_each(|machine| machine.process("log").crash());
        commit_after_expiry(&world, crash).await;
        assert!(committed(&world).await.is_none(), "its former position is committed");
    });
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
