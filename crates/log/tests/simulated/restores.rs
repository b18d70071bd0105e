//! Clients that keep running while the whole cluster is put back from a backup.

use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::offset_for_leader_epoch_request::{OffsetForLeaderPartition, OffsetForLeaderTopic};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, OffsetFetchRequest, OffsetForLeaderEpochRequest};
use weir_kafka::{Batch, ErrorCode, Sequence};
use weir_simulator::{Machine, check_seeds};

use crate::world::*;

#[test]
fn a_producer_that_outlives_a_restore_shares_its_id_with_no_other_and_carries_on() {
    check_seeds(0..5, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        // The story's own session would know of what is lost, and stop the cluster.
        world.cluster.meta.clone().leave().await;
        let machines = world.cluster.machines.clone();
        let backup = Vec::from_iter(machines.iter().map(Machine::image));

        let send =
            async |value, sequence| write(&mut world.connect().await, produce(batch(value, 0, Some(sequence)))).await;
        let survivor = world.new_producer().await;
        assert_eq!(send("given up", survivor).await, Ok(0));
        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        machines.iter().for_each(Machine::start);
        simulation.sleep(seconds(20)).await;

        let newcomer = world.new_producer().await;
        assert_eq!(send("newcomer", newcomer).await, Ok(0));
        assert_eq!(send("newcomer", newcomer.after(1)).await, Ok(1));
        assert_eq!(send("survivor", survivor.after(1)).await, Err(ErrorCode::UnknownProducerId));
        assert_eq!(send("survivor", Sequence { epoch: 1, ..survivor }).await, Ok(2));
        assert_eq!(world.values().await, ["newcomer", "newcomer", "survivor"]);
    });
}

/// Follows partition 0 as Java's client and librdkafka do.
#[derive(Default)]
struct Follower {
    offset: i64,
    /// That of the last batch. A client that knows nothing of leader epochs never has one.
    epoch: Option<i32>,
}

impl Follower {
    /// Reads to the end, and gives the offset from which it did.
    async fn catch_up(&mut self, world: &World) -> i64 {
        let (mut connection, mut request) = (world.connect().await, fetch(self.offset));
        request.topics[0].partitions[0].current_leader_epoch = self.epoch.unwrap_or(-1);
        let answer = connection.call(&request).await.unwrap().responses.remove(0).partitions.remove(0);
        if answer.error_code == ErrorCode::FencedLeaderEpoch.code() {
            let present = world.leader_epoch().await;
            let asked = OffsetForLeaderPartition::default().with_leader_epoch(self.epoch.unwrap());
            let asked = vec![asked.with_current_leader_epoch(present)];
            let topic = OffsetForLeaderTopic::default().with_topic(topic_name(TOPIC)).with_partitions(asked);
            let ends = connection.call(&OffsetForLeaderEpochRequest::default().with_topics(vec![topic])).await.unwrap();
            (self.offset, self.epoch) = (self.offset.min(ends.topics[0].partitions[0].end_offset), Some(present));
            return Box::pin(self.catch_up(world)).await;
        }
        assert_eq!(answer.error_code, 0);
        let (from, mut bytes) = (self.offset, answer.records.unwrap());
        while let Some(batch) = Batch::split_from(&mut bytes).unwrap() {
            (self.offset, self.epoch) = (batch.next_offset(), batch.leader_epoch());
        }
        assert_eq!(self.offset, answer.high_watermark);
        from
    }
}

async fn write_records(world: &World, count: usize) {
    let mut connection = world.connect().await;
    for _ in 0..count {
        write(&mut connection, produce(batch("record", 0, None))).await.unwrap();
    }
}

/// Does `meanwhile` to the machines while all are off.
async fn restart(world: &World, meanwhile: impl FnOnce(&[Machine])) {
    let machines = &world.cluster.machines;
    machines.iter().for_each(Machine::cut_power);
    meanwhile(machines);
    machines.iter().for_each(Machine::start);
    world.simulation.sleep(seconds(20)).await;
}

/// The follower has read five records, of which the backup has two. Then the restored log gets six more.
async fn outlive_a_restore(world: &World, is_backup_cold: bool) -> Follower {
    world.cluster.meta.clone().leave().await;
    write_records(world, 2).await;
    let backup = Vec::from_iter(world.cluster.machines.iter().map(Machine::image));
    if is_backup_cold {
        restart(world, |_| {}).await;
    }
    write_records(world, 3).await;
    let mut follower = Follower::default();
    follower.catch_up(world).await;
    restart(world, |machines| machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image))).await;
    write_records(world, 6).await;
    follower
}

#[test]
fn a_consumer_that_outlives_a_restore_goes_back_to_the_first_new_record() {
    check_seeds(0..8, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut follower = outlive_a_restore(&world, simulation.seed() % 2 == 0).await;
        if simulation.seed() >= 4 {
            restart(&world, |_| {}).await;
        }
        assert_eq!(follower.catch_up(&world).await, 2, "new records were skipped");
    });
}

#[test]
fn so_does_one_that_starts_from_what_that_one_committed() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (Follower { offset, epoch }, group) = (outlive_a_restore(&world, true).await, GroupId("group".into()));
        let position = OffsetCommitRequestPartition::default().with_committed_offset(offset);
        let position = vec![position.with_committed_leader_epoch(epoch.unwrap_or(-1))];
        let topic = OffsetCommitRequestTopic::default().with_name(topic_name(TOPIC)).with_partitions(position);
        let mut connection = world.connect().await;
        let commit = OffsetCommitRequest::default().with_group_id(group.clone()).with_topics(vec![topic]);
        connection.call(&commit).await.unwrap();

        let found = connection.call(&OffsetFetchRequest::default().with_group_id(group).with_topics(None)).await;
        let found = &found.unwrap().topics[0].partitions[0];
        let mut successor = Follower { offset: found.committed_offset, epoch: Some(found.committed_leader_epoch) };
        assert_eq!((successor.offset, successor.catch_up(&world).await), (5, 2), "new records were skipped");
    });
}

#[test]
fn restarts_that_lose_nothing_send_no_consumer_back() {
    check_seeds(0..8, async |simulation| {
        let (world, mut follower) = (World::start(&simulation, 1, |_| {}).await, Follower::default());
        let first_epoch = world.leader_epoch().await;
        for round in 0..6 {
            let request = produce(batch("record", 0, None));
            let (mut producer, read_to) = (world.connect().await, follower.offset);
            let voters = world.cluster.machines.iter().take(round).map(|machine| machine.process("meta"));
            voters.clone().for_each(|voter| voter.crash());
            voters.for_each(|voter| voter.start());
            producer.send(&request).await.unwrap();
            simulation.sleep(seconds(10)).await;
            write_records(&world, 1).await;
            assert_eq!(follower.catch_up(&world).await, read_to);
        }
        assert!(world.leader_epoch().await > first_epoch);
    });
}

/// Expected to fail: a known issue. Its fetch is the same as that of a consumer which has read the new records.
#[test]
#[should_panic(expected = "new records were skipped")]
fn a_consumer_that_keeps_only_an_offset_skips_nothing_after_a_restore() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut follower = Follower { epoch: None, ..outlive_a_restore(&world, true).await };
        assert_eq!(follower.catch_up(&world).await, 2, "new records were skipped");
    });
}
