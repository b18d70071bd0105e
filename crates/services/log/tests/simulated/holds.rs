//! A hold covers every partition of the topics that it reads.

use kafka_protocol::messages::{GroupId, OffsetFetchRequest, offset_fetch_request::OffsetFetchRequestTopic};
use weir_kafka::{Connection, ErrorCode, Position, TopicPartition};
use weir_log::{LogLimits, LogPolicy, Retention};
use weir_simulator::simulate;

use crate::live_groups::answer;
use crate::members::{join_alone, subscribing};
use crate::topics::{commit, configure, delete_topic};
use crate::world::*;

const HOLD: &str = "hold:archive";

/// Writes a record to partition 1, lets its retention pass, and gives the offset at which that partition then starts.
async fn start_after_retention(world: &World) -> i64 {
    let (second, mut request) = (TopicPartition::new(TOPIC, 1), produce(batch("a payment", 0, None)));
    request.topic_data[0].partition_data[0].index = 1;
    let metadata = world.client.metadata(&[TOPIC]).await.unwrap();
    let leader = world.simulation.machine(&metadata.leader(&second).unwrap().host);
    write(&mut world.connect_to(&leader).await, request).await.unwrap();
    world.simulation.sleep(seconds(60)).await;
    world.client.list_offsets(&[second], Position::Earliest).await.unwrap()[0]
}

async fn release_topic(world: &World) {
    let all = [0, 1].map(|number| (TopicPartition::new(TOPIC, number), -1));
    world.client.commit_offsets(HOLD, &all).await.unwrap();
}

#[test]
fn a_partition_without_an_offset_is_held_whole_even_if_it_was_added_later() {
    for at_first in [1, 2] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, at_first, |_| {}).await;
            configure(&world, &[("retention.ms", "10000")]).await.unwrap();
            commit(&world, HOLD, 0).await;
            if at_first == 1 {
                world.client.grow_topic(TOPIC, 2).await.unwrap();
                simulation.sleep(seconds(1)).await;
            }
            // That another hold has read it counts for nothing.
            let read = [0, 1].map(|number| (TopicPartition::new(TOPIC, number), 2));
            world.client.commit_offsets("hold:other", &read).await.unwrap();
            assert_eq!(start_after_retention(&world).await, 0);
            assert_eq!(delete_topic(&world).await, Err(ErrorCode::PolicyViolation));
            release_topic(&world).await;
            assert_eq!(start_after_retention(&world).await, 2);
        });
    }
}

#[test]
fn deleting_an_offset_releases_its_partition_until_the_hold_begins_the_topic_anew() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        configure(&world, &[("retention.ms", "10000")]).await.unwrap();
        let commit_second = async |offset| {
            world.client.commit_offsets(HOLD, &[(world.partitions[1].clone(), offset)]).await.unwrap();
        };
        commit(&world, HOLD, 0).await;
        commit_second(-1).await;
        assert_eq!(start_after_retention(&world).await, 0, "a client may commit -1 where it has read nothing");
        commit_second(0).await;
        commit_second(-1).await;
        assert_eq!(start_after_retention(&world).await, 2);
        assert_eq!(world.client.fetch_offsets(HOLD, &world.partitions).await.unwrap(), [Some(0), None]);
        commit(&world, HOLD, -1).await;
        commit(&world, HOLD, 0).await;
        assert_eq!(start_after_retention(&world).await, 2);
    });
}

#[test]
fn releasing_the_only_partition_with_an_offset_releases_no_other() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        configure(&world, &[("retention.ms", "10000")]).await.unwrap();
        commit(&world, HOLD, 0).await;
        commit(&world, HOLD, -1).await;
        assert_eq!(start_after_retention(&world).await, 0, "the other partition is released");
        release_topic(&world).await;
        assert_eq!(start_after_retention(&world).await, 2);
    });
}

#[test]
fn a_topic_that_a_member_subscribed_to_is_held_without_any_commit_until_it_is_released() {
    for is_made_later in [false, true] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 2, |_| {}).await;
            let mut member = world.connect_to_coordinator(HOLD).await;
            if is_made_later {
                delete_topic(&world).await.unwrap();
            }
            let request = subscribing(&[]).with_group_id(GroupId(HOLD.into()));
            assert_eq!(member.call(&request).await.unwrap().error_code, 0);
            if is_made_later {
                world.client.create_topic(TOPIC, 2).await.unwrap();
            }
            configure(&world, &[("retention.ms", "10000")]).await.unwrap();
            assert_eq!(start_after_retention(&world).await, 0);
            release_topic(&world).await;
            assert_eq!(start_after_retention(&world).await, 2);
        });
    }
}

#[test]
fn a_late_deletion_lifts_no_subscription_that_followed_the_next_try() {
    for is_repeated in [true, false] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 2, |_| {}).await;
            configure(&world, &[("retention.ms", "10000")]).await.unwrap();
            let (hold, mut old) = (GroupId(HOLD.into()), world.connect_to_coordinator(HOLD).await);
            let deletion = crate::groups::delete().with_groups_names(vec![hold.clone()]);
            if is_repeated {
                world.connect_to_coordinator(HOLD).await.call(&deletion).await.unwrap();
            }
            join_alone(&mut world.connect_to_coordinator(HOLD).await, subscribing(&[]).with_group_id(hold)).await;
            simulation.sleep(seconds(60)).await;
            _ = old.call(&deletion).await;
            // Otherwise it is a tool that has been connected for long.
            assert_eq!(start_after_retention(&world).await, if is_repeated { 0 } else { 1 });
        });
    }
}

/// kafkajs resets a group as its member: to the start with -2, and to the end with -1.
#[test]
fn a_reset_by_a_negative_offset_releases_nothing_and_is_read_back() {
    for (offset, is_member) in [(-2, true), (-2, false), (-1, true)] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 2, |_| {}).await;
            configure(&world, &[("retention.ms", "10000")]).await.unwrap();
            let (hold, mut connection) = (GroupId(HOLD.into()), world.connect_to_coordinator(HOLD).await);
            let mut request = crate::groups::commit(0).with_group_id(hold.clone());
            if is_member {
                let member = join_alone(&mut connection, subscribing(&[]).with_group_id(hold)).await;
                request = request.with_member_id(member.member_id);
                request.generation_id_or_member_epoch = member.generation_id;
            }
            for offset in [0, offset] {
                let asked = &mut request.topics[0].partitions[0];
                (asked.partition_index, asked.committed_offset) = (1, offset);
                assert_eq!(answer(&mut connection, &request).await, None);
            }
            assert_eq!(start_after_retention(&world).await, 0, "the hold is released");
            assert_eq!(delete_topic(&world).await, Err(ErrorCode::PolicyViolation));
            let asked = OffsetFetchRequestTopic::default().with_name(topic_name(TOPIC)).with_partition_indexes(vec![1]);
            let asked = OffsetFetchRequest::default().with_group_id(request.group_id).with_topics(Some(vec![asked]));
            assert_eq!(
                world.connect().await.call(&asked).await.unwrap().topics[0].partitions[0].committed_offset,
                offset
            );
        });
    }
}

#[test]
fn a_hold_at_the_earliest_offset_of_an_empty_partition_keeps_nothing_else() {
    simulate(0, async |simulation| {
        let policy = LogPolicy { retention: Retention { age_ms: 10_000, bytes: u64::MAX }, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 2, policy, LogLimits::default(), |_| {}).await;
        let offsets = [(0, -2), (1, 1)].map(|(number, offset)| (TopicPartition::new(TOPIC, number), offset));
        world.client.commit_offsets(HOLD, &offsets).await.unwrap();
        assert_eq!(start_after_retention(&world).await, 1);
    });
}

#[test]
fn a_topic_is_held_for_a_consumer_that_is_no_member_and_has_yet_to_commit() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        configure(&world, &[("retention.ms", "10000")]).await.unwrap();
        assert_eq!(world.client.fetch_offsets(HOLD, &world.partitions).await.unwrap(), [None, None]);
        world.connect().await.call(&fetch(0)).await.unwrap();
        assert!(start_after_retention(&world).await == 0, "its records have expired");
    });
}

/// The answer for partition 0 of `topic`.
async fn ask(connection: &mut Connection, topic: &'static str) -> Result<i64, ErrorCode> {
    let asked = OffsetFetchRequestTopic::default().with_name(topic_name(topic)).with_partition_indexes(vec![0]);
    let asked = OffsetFetchRequest::default().with_group_id(GroupId(HOLD.into())).with_topics(Some(vec![asked]));
    let answer = connection.call(&asked).await.unwrap().topics.remove(0).partitions.remove(0);
    ErrorCode::try_from_code(answer.error_code).map_or(Ok(answer.committed_offset), Err)
}

/// A consumer would ask the same, so it is refused unless the hold has members.
#[test]
fn a_tool_that_asks_for_a_holds_offsets_in_another_topic_keeps_nothing_there() {
    for has_members in [false, true] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 2, |_| {}).await;
            configure(&world, &[("retention.ms", "10000")]).await.unwrap();
            let mut consumer = world.connect_to_coordinator(HOLD).await;
            if has_members {
                join_alone(&mut consumer, crate::groups::join_request().with_group_id(GroupId(HOLD.into()))).await;
            } else {
                assert_eq!([ask(&mut consumer, "one").await, ask(&mut consumer, "two").await], [Ok(-1), Ok(-1)]);
            }
            let mut tool = world.connect_to_coordinator(HOLD).await;
            assert_eq!(ask(&mut tool, "two").await, Ok(-1));
            assert_eq!(ask(&mut tool, TOPIC).await, if has_members { Ok(-1) } else { Err(ErrorCode::PolicyViolation) });
            assert_eq!(start_after_retention(&world).await, 1);
            assert_eq!(delete_topic(&world).await, Ok(()));
        });
    }
}

#[test]
fn neither_a_question_nor_a_deletion_undoes_a_later_one_of_the_other() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        configure(&world, &[("retention.ms", "10000")]).await.unwrap();
        let deletion = crate::groups::delete().with_groups_names(vec![GroupId(HOLD.into())]);
        let (mut tool, mut old) = (world.connect_to_coordinator(HOLD).await, world.connect_to_coordinator(HOLD).await);
        assert_eq!(ask(&mut world.connect_to_coordinator(HOLD).await, TOPIC).await, Ok(-1));
        _ = old.call(&deletion).await;
        assert_eq!(start_after_retention(&world).await, 0);

        world.connect_to_coordinator(HOLD).await.call(&deletion).await.unwrap();
        assert_eq!(ask(&mut tool, TOPIC).await, Err(ErrorCode::PolicyViolation));
        assert_eq!(start_after_retention(&world).await, 2);
    });
}

#[test]
fn a_running_member_holds_its_topic_when_that_is_made_again() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let request = subscribing(&[]).with_group_id(GroupId(HOLD.into()));
        join_alone(&mut world.connect_to_coordinator(HOLD).await, request).await;
        delete_topic(&world).await.unwrap();
        world.client.create_topic(TOPIC, 2).await.unwrap();
        configure(&world, &[("retention.ms", "10000")]).await.unwrap();
        let start = world.client.list_offsets(&world.partitions[1..], Position::Earliest).await.unwrap()[0];
        assert_eq!(start_after_retention(&world).await, start);
    });
}

#[test]
fn so_does_a_consumer_that_picks_its_own_partitions() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        commit(&world, HOLD, 0).await;
        delete_topic(&world).await.unwrap();
        world.client.create_topic(TOPIC, 2).await.unwrap();
        configure(&world, &[("retention.ms", "10000")]).await.unwrap();
        assert_eq!(start_after_retention(&world).await, 0);
    });
}

#[test]
fn a_request_that_is_held_up_with_its_whole_connection_lifts_no_hold_at_the_earliest_offset() {
    for late in [-1, 1] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 2, |_| {}).await;
            configure(&world, &[("retention.ms", "10000")]).await.unwrap();
            world.client.commit_offsets(HOLD, &[(world.partitions[1].clone(), -2)]).await.unwrap();
            simulation.sleep(seconds(5)).await;
            let mut request = crate::groups::commit(late).with_group_id(GroupId(HOLD.into()));
            request.topics[0].partitions[0].partition_index = 1;
            world.connect().await.call(&request).await.unwrap();
            assert_eq!(start_after_retention(&world).await, 0, "the hold is lifted by {late}");
        });
    }
}

#[test]
fn a_hold_takes_members_before_the_clusters_version_is_raised_and_then_has_them_join_again() {
    simulate(0, async |simulation| {
        let world = World::start_at_first_version(&simulation).await;
        let request = subscribing(&[]).with_group_id(GroupId(HOLD.into()));
        let mut connection = world.connect_to_coordinator(HOLD).await;
        let member = connection.call(&request).await.unwrap();
        assert_eq!(member.error_code, 0);

        // A founding raises it.
        world.cluster.found(Default::default()).await;
        simulation.sleep(seconds(2)).await;
        let beat = kafka_protocol::messages::HeartbeatRequest::default().with_group_id(request.group_id);
        let beat = beat.with_member_id(member.member_id).with_generation_id(member.generation_id);
        assert_eq!(connection.call(&beat).await.unwrap().error_code, weir_kafka::ErrorCode::RebalanceInProgress.code());
    });
}
