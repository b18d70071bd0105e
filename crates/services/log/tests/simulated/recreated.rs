//! Clients that outlive their topic, and find another of its name.

use weir_kafka::ErrorCode::{OffsetOutOfRange, PolicyViolation};
use weir_kafka::{Batch, Consumer, ErrorCode, Position, Sequence};
use weir_simulator::{Machine, PlantedBug, Simulation, check_seeds, simulate};

use crate::groups::{GROUP, commit, commit_as, committed};
use crate::late::{creating, make_again, tool};
use crate::live_groups::answer;
use crate::members::{join_alone, subscribing};
use crate::restores::accept_loss;
use crate::topics::{delete_topic, deleting_records, fill};
use crate::world::*;

pub async fn make_again_with(world: &World, records: usize) {
    make_again(&mut tool(world).await).await;
    world.simulation.sleep(seconds(1)).await;
    fill(world, &vec!["new"; records]).await;
}

/// The offset of the first record that a new connection gets from `offset` on.
async fn first_from(world: &World, offset: i64) -> Result<Option<i64>, ErrorCode> {
    let answer = world.connect().await.call(&fetch(offset)).await.unwrap().responses.remove(0).partitions.remove(0);
    ErrorCode::try_from_code(answer.error_code).map_or(Ok(()), Err)?;
    Ok(Batch::all_in(answer.records.unwrap()).find(|it| it.record_count() > 0).map(|it| it.base_offset()))
}

#[test]
fn a_consumer_with_neither_epochs_nor_its_old_connection_skips_nothing_of_the_new_topic() {
    async fn story(simulation: Simulation) {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        make_again_with(&world, 5).await;
        assert_eq!(world.read(0, 3, Default::default()).await.unwrap(), ["new"; 5], "it skips records");
    }
    simulate(0, story);
    PlantedBug::new("recreated-topic-begins-at-zero", "it skips records").assert_caught(0..1, story);
}

#[test]
fn any_former_position_gets_the_first_record_for_as_long_as_that_is_there() {
    check_seeds(0..3, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        make_again_with(&world, 0).await;
        assert_eq!([world.offset(Position::Earliest).await, world.offset(Position::Latest).await], [3, 3]);
        assert_eq!(first_from(&world, 1).await, Ok(None));
        make_again_with(&world, 5).await;
        let trim = async |before| {
            tool(&world).await.call(&deleting_records(before)).await.unwrap().topics[0].partitions[0].low_watermark
        };
        // This was meant for the deleted topic.
        assert_eq!(trim(2).await, 3);
        assert_eq!([world.offset(Position::Earliest).await, world.offset(Position::AfterExpired).await], [3, 0]);
        for offset in 0..=3 {
            assert_eq!(first_from(&world, offset).await, Ok(Some(3)));
        }

        assert_eq!(trim(4).await, 4);
        assert_eq!([world.offset(Position::Earliest).await, world.offset(Position::AfterExpired).await], [4, 4]);
        for offset in 0..=3 {
            assert_eq!(first_from(&world, offset).await, Err(OffsetOutOfRange));
        }
    });
}

#[test]
fn a_commit_in_a_partition_that_a_recreated_topic_lacks_is_not_to_be_retried() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let mut request = commit(0);
        request.topics[0].partitions[0].partition_index = 7;
        let code = async || world.connect().await.call(&request).await.unwrap().topics[0].partitions[0].error_code;
        assert_eq!(code().await, ErrorCode::UnknownTopicOrPartition.code());
        make_again_with(&world, 1).await;
        assert_eq!(code().await, ErrorCode::IllegalGeneration.code());
    });
}

#[test]
fn a_jobs_reader_misses_no_record_below_the_first() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 3]).await;
        for records in [0, 2] {
            make_again_with(&world, records).await;
            let mut reader = Consumer::new(&world.client, Default::default(), vec![(world.partitions[0].clone(), 0)]);
            let fetched = reader.next().await.unwrap();
            assert_eq!((fetched.first_missing(&[]), fetched.next_offset), (None, 3 + records as i64));
        }
    });
}

/// A refusal would make the member start by `auto.offset.reset`, which by default skips all that there is.
#[test]
fn a_group_that_commits_its_former_position_goes_on_at_the_first_record() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 6]).await;
        let member = join_alone(&mut world.connect_to_coordinator(GROUP).await, subscribing(&[])).await;
        make_again_with(&world, 10).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit_as(&member, 4)).await, None);
        assert_eq!(committed(&world).await, Some(world.offset(Position::Earliest).await));
        assert_eq!(first_from(&world, 6).await, Ok(Some(6)));

        // No broker remembers the member now. aiokafka then commits under no id.
        world.cluster.machines.iter().for_each(|machine| machine.process("log").crash());
        simulation.sleep(seconds(120)).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(6)).await, None);
        assert_eq!(first_from(&world, committed(&world).await.unwrap()).await, Ok(Some(6)));
    });
}

#[test]
fn a_fetch_that_waits_for_the_stores_while_its_topic_goes_is_not_out_of_range() {
    check_seeds(0..8, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.tail_bytes = 0).await;
        fill(&world, &["old"; 3]).await;
        let mut reader = world.connect().await;
        let reading = async {
            loop {
                let code = reader.call(&fetch(1)).await.unwrap().responses[0].partitions[0].error_code;
                if let Some(code) = ErrorCode::try_from_code(code) {
                    return code;
                }
            }
        };
        let (code, deleted) = futures::join!(reading, delete_topic(&world));
        assert_eq!((code, deleted), (ErrorCode::UnknownTopicOrPartition, Ok(())));
    });
}

#[test]
fn a_position_in_a_topic_that_a_restore_has_lost_is_below_the_next_of_its_name() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let machines = &world.cluster.machines;
        delete_topic(&world).await.unwrap();
        world.cluster.meta.clone().leave().await;
        let backup = Vec::from_iter(machines.iter().map(Machine::image));
        world.client.create_topic(TOPIC, 1).await.unwrap();
        fill(&world, &["lost"; 3]).await;
        let lost = world.client.metadata(&[TOPIC]).await.unwrap().ids;

        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        accept_loss(machines);
        simulation.sleep(seconds(20)).await;
        world.client.create_topic(TOPIC, 1).await.unwrap();
        fill(&world, &["new"; 5]).await;
        let origin = world.offset(Position::Earliest).await;
        assert!(origin > 3 && world.offset(Position::Latest).await == origin + 5);
        assert_eq!(first_from(&world, 3).await, Ok(Some(origin)));
        assert_ne!(world.client.metadata(&[TOPIC]).await.unwrap().ids, lost);
    });
}

#[test]
fn a_name_is_not_used_again_before_the_version_is_raised() {
    simulate(0, async |simulation| {
        let world = World::start_at_first_version(&simulation).await;
        fill(&world, &["old"]).await;
        assert_eq!(tool(&world).await.call(&creating("other")).await.unwrap().topics[0].error_code, 0);
        let mut connection = tool(&world).await;
        delete_topic(&world).await.unwrap();
        let refusal = connection.call(&creating(TOPIC)).await.unwrap().topics.remove(0);
        assert_eq!(refusal.error_code, PolicyViolation.code());
        let told_to_a_job = world.client.create_topic(TOPIC, 1).await.unwrap_err().to_string();
        assert!(told_to_a_job.contains("`weir raise-version`"), "{told_to_a_job}");
    });
}

#[test]
fn the_new_topic_has_none_of_the_former_ones_sequence_numbers() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producers = [world.new_producer().await, world.new_producer().await, world.new_producer().await];
        // As a connection's very first request, such a batch might have been held up since before the deletion.
        let send = async |value, sequence| {
            let mut connection = world.greet(&world.leader().await).await.unwrap();
            write(&mut connection, produce(batch(value, 0, Some(sequence)))).await
        };
        for sequence in [Sequence { epoch: 3, ..producers[2] }, producers[1], producers[0]] {
            send("same", sequence).await.unwrap();
        }
        make_again_with(&world, 0).await;
        // To the former topic these were a retry, a number that was used, and an old epoch.
        for (value, sequence) in ["same", "other", "older"].into_iter().zip(producers) {
            send(value, sequence).await.unwrap();
        }
        assert_eq!(world.values_from(3).await, ["same", "other", "older"]);
    });
}

/// kafkajs drops its position when it notices the deletion, and by default starts at the end if its group has none.
#[test]
fn a_member_that_joins_again_is_sent_to_the_first_record() {
    async fn story(simulation: Simulation) {
        let world = World::start(&simulation, 1, |_| {}).await;
        let join = async || join_alone(&mut world.connect_to_coordinator(GROUP).await, subscribing(&[])).await;
        fill(&world, &["old"; 6]).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(4)).await, None);
        // The group commits nothing in the second topic of the name.
        for records in [3, 10] {
            make_again_with(&world, records).await;
            assert_eq!(committed(&world).await, None);
        }
        // A group that had never had an offset would be forgotten by now.
        simulation.set_time_limit(seconds(4 * 3600));
        simulation.sleep(seconds(3 * 3600 + 600)).await;
        let member = join().await;
        assert_eq!(committed(&world).await, Some(9), "it skips records");
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit_as(&member, 11)).await, None);
        assert_eq!(committed(&world).await, Some(11));
    }
    simulate(0, story);
    PlantedBug::new("group-forgets-deleted-topic", "it skips records").assert_caught(0..1, story);
}

#[test]
fn a_group_whose_offsets_are_deleted_in_the_new_topic_starts_as_its_members_choose() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        fill(&world, &["old"; 6]).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(4)).await, None);
        make_again_with(&world, 3).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(-1)).await, None);
        join_alone(&mut world.connect_to_coordinator(GROUP).await, subscribing(&[])).await;
        assert_eq!(committed(&world).await, None);
    });
}

/// aiokafka has used up a number for the record that failed while there was no topic, and never begins a new epoch.
#[test]
fn a_producer_that_has_given_a_batch_up_begins_behind_it_in_the_new_topic() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = world.new_producer().await;
        let request = |value, number| produce(batch(value, 0, Some(producer.after(number))));
        write(&mut tool(&world).await, request("old", 0)).await.unwrap();
        make_again_with(&world, 0).await;
        let mut connection = tool(&world).await;
        connection.call_in(0, &kafka_protocol::messages::ApiVersionsRequest::default()).await.unwrap();
        for _ in 0..5 {
            assert_eq!(write(&mut connection, request("new", 2)).await, Err(ErrorCode::NotEnoughReplicas));
        }
        for (value, number, offset) in [("new", 2, 1), ("new", 2, 1), ("next", 3, 2)] {
            assert_eq!(write(&mut connection, request(value, number)).await, Ok(offset));
        }
        world.expect_gap(&mut connection, request("behind a gap", 5)).await;
        assert_eq!(world.values_from(1).await, ["new", "next"]);
    });
}
