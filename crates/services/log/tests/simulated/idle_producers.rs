//! Producers that come back after the catalog has forgotten them.

use kafka_protocol::messages::ProduceRequest;
use weir_kafka::{ErrorCode, Producer, ProducerSettings, Sequence};
use weir_log::{LogLimits, LogPolicy, Retention};
use weir_simulator::{Simulation, check_seeds};

use crate::world::*;

const IDLE_SECONDS: u64 = 100;

async fn forgetful(simulation: &Simulation) -> World {
    let policy = LogPolicy { producer_idle_ms: IDLE_SECONDS * 1000, ..LogPolicy::default() };
    World::start_with(simulation, 1, policy, LogLimits::default(), |_| {}).await
}

async fn idle_until_forgotten(world: &World) {
    world.simulation.sleep(seconds(IDLE_SECONDS + 10)).await;
    assert!(world.simulation.times_reached("log-forgets-producer") > 0);
}

#[test]
fn a_forgotten_producer_is_told_enough_to_start_a_new_epoch() {
    check_seeds(0..1, async |simulation| {
        let world = forgetful(&simulation).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        assert_eq!(write(&mut connection, produce(batch("before", 0, Some(first)))).await, Ok(0));
        idle_until_forgotten(&world).await;

        connection.send(&produce(batch("after", 0, Some(first.after(1))))).await.unwrap();
        let response = connection.receive::<ProduceRequest>().await.unwrap();
        let answer = &response.responses[0].partition_responses[0];
        assert_eq!((answer.error_code, answer.log_start_offset), (ErrorCode::UnknownProducerId.code(), 0));
        let afresh = Sequence { epoch: 1, ..first };
        assert_eq!(write(&mut connection, produce(batch("after", 0, Some(afresh)))).await, Ok(1));
    });
}

// Expected to fail: known issue A33. The log gets just what it would from a producer that was only idle.
#[test]
#[should_panic(expected = "stored twice")]
fn a_batch_that_is_resent_after_its_producer_was_forgotten_is_stored_once() {
    check_seeds(0..1, async |simulation| {
        let world = forgetful(&simulation).await;
        let request = produce(batch("once", 0, Some(world.new_producer().await)));
        assert_eq!(write(&mut world.connect().await, request.clone()).await, Ok(0));
        idle_until_forgotten(&world).await;
        write(&mut world.connect().await, request).await.unwrap();
        assert_eq!(world.values().await, ["once"], "stored twice");
    });
}

#[test]
fn weirs_own_producer_carries_on_after_an_idle_day() {
    check_seeds(0..1, async |simulation| {
        let world = forgetful(&simulation).await;
        let settings = ProducerSettings { batch_bytes: 1, ..ProducerSettings::default() };
        let producer = Producer::new(&world.client, settings, &[TOPIC], |_| {}).await.unwrap();
        let send =
            async |value: &str| producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(value.as_bytes()), 0).await;
        send("before").await;
        producer.flush().await.unwrap();
        idle_until_forgotten(&world).await;

        for value in ["one", "two", "three"] {
            send(value).await;
        }
        producer.flush().await.unwrap();
        assert_eq!(world.values().await, ["before", "one", "two", "three"]);
    });
}

#[test]
fn no_jumps_of_the_clocks_make_the_log_forget_a_producer() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let request = produce(batch("once", 0, Some(world.new_producer().await)));
        assert_eq!(write(&mut world.connect().await, request.clone()).await, Ok(0));
        for _ in 0..25 * 60 {
            world.cluster.machines.iter().for_each(|machine| machine.jump_clock(60_000));
            world.new_producer().await;
        }
        simulation.sleep(seconds(10)).await;
        assert_eq!(write(&mut world.connect().await, request).await, Ok(0));
    });
}

#[test]
fn time_in_which_the_cluster_is_stopped_does_not_count() {
    check_seeds(0..2, async |simulation| {
        let policy = LogPolicy { retention: Retention { age_ms: 40_000, bytes: u64::MAX }, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), |_| {}).await;
        assert_eq!(write(&mut world.connect().await, produce(batch("kept", 0, None))).await, Ok(0));
        simulation.sleep(seconds(5)).await;
        world.cluster.machines.iter().for_each(|machine| machine.cut_power());
        simulation.sleep(seconds(45)).await;
        world.cluster.machines.iter().for_each(|machine| machine.start());
        simulation.sleep(seconds(30)).await;
        assert_eq!(world.offset(weir_kafka::Position::Earliest).await, 0);
        simulation.sleep(seconds(20)).await;
        assert_eq!(world.offset(weir_kafka::Position::Earliest).await, 1);
    });
}
