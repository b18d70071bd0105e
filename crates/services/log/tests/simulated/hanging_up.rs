//! The stores and the voters finish what they were asked, so a client that hangs up must not get its room back sooner.

use std::time::Duration;

use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, OffsetFetchRequest};
use weir_kafka::Versioned;
use weir_simulator::{Machine, check_seeds};

use crate::world::*;

#[test]
fn reads_that_nobody_waits_for_keep_their_places() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.tail_bytes = 0).await;
        write(&mut world.connect().await, produce(batch("old", 0, None))).await.unwrap();
        let leader = world.leader().await;
        world.set_stores_paused(true);
        ask_and_hang_up(&world, &leader, &fetch(0), 60).await;
        assert_eq!(simulation.times_reached("log-reads-history"), 32);
        world.set_stores_paused(false);
        assert_eq!(world.values().await, ["old"]);
    });
}

#[test]
fn a_large_group_is_paid_for_before_a_voter_sends_it() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 900, |_| {}).await;
        let noted = OffsetCommitRequestPartition::default().with_committed_metadata(Some("n".repeat(4096).into()));
        let partitions = Vec::from_iter((0..900).map(|number| noted.clone().with_partition_index(number)));
        let topic = OffsetCommitRequestTopic::default().with_name(topic_name(TOPIC)).with_partitions(partitions);
        let commit = OffsetCommitRequest::default().with_group_id(GroupId("group".into())).with_topics(vec![topic]);
        let mut connection = world.connect().await;
        connection.call(&commit).await.unwrap();
        simulation.sleep(seconds(5)).await;

        let moved = || world.cluster.machines.iter().map(Machine::traffic).map(|traffic| traffic.bytes).sum::<u64>();
        let request = OffsetFetchRequest::default().with_group_id(GroupId("group".into())).with_topics(None);
        let before = moved();
        for machine in &world.cluster.machines {
            ask_and_hang_up(&world, machine, &request, 10).await;
        }
        simulation.sleep(seconds(1)).await;
        assert!(moved() - before < 2 << 20, "{} bytes were moved", moved() - before);
        assert_eq!(connection.call(&request).await.unwrap().topics[0].partitions.len(), 900);
    });
}

async fn ask_and_hang_up(world: &World, broker: &Machine, request: &impl Versioned, times: usize) {
    for _ in 0..times {
        let mut connection = world.connect_to(broker).await;
        connection.send(request).await.unwrap();
        world.simulation.sleep(Duration::from_millis(5)).await;
    }
}
