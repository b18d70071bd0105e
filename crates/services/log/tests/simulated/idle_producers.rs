//! Producers that come back after a long time, or that the log does not know.

use kafka_protocol::messages::ProduceRequest;
use weir_kafka::{ErrorCode, Position, Producer, ProducerSettings, Sequence};
use weir_log::{LogLimits, LogPolicy, Retention};
use weir_simulator::{Machine, check_seeds};

use crate::world::*;

#[test]
fn an_unknown_producer_is_told_at_its_first_try_and_enough_to_start_a_new_epoch() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, known) = (world.connect().await, world.new_producer().await);
        world.set_stores_paused(true);
        assert_eq!(
            write(&mut connection, produce(batch("before", 0, Some(known)))).await,
            Err(ErrorCode::RequestTimedOut)
        );
        world.set_stores_paused(false);

        let unknown = Sequence { producer: 7, ..known };
        connection.send(&produce(batch("after", 0, Some(unknown.after(1))))).await.unwrap();
        let response = connection.receive::<ProduceRequest>().await.unwrap();
        let answer = &response.responses[0].partition_responses[0];
        assert_eq!((answer.error_code, answer.log_start_offset), (ErrorCode::UnknownProducerId.code(), 0));
        let afresh = Sequence { epoch: 1, ..unknown };
        assert_eq!(write(&mut connection, produce(batch("after", 0, Some(afresh)))).await, Ok(1));
    });
}

/// By then its record has expired, it has left the broker's memory, and that broker is gone.
#[test]
fn a_batch_that_is_resent_after_its_producer_was_idle_for_long_is_stored_once() {
    check_seeds(0..2, async |simulation| {
        let policy = LogPolicy { retention: Retention { age_ms: 10_000, bytes: u64::MAX }, ..LogPolicy::default() };
        let inline_streams = simulation.seed() as usize;
        let world =
            World::start_with(&simulation, 1, policy, LogLimits::default(), |it| it.inline_streams = inline_streams)
                .await;
        let producer = world.new_producer().await;
        let request = produce(batch("once", 0, Some(producer)));
        assert_eq!(write(&mut world.connect().await, request.clone()).await, Ok(0));
        for _ in 0..2 {
            simulation.sleep(seconds(110)).await;
            assert_eq!(world.offset(Position::Earliest).await, 1);
            assert_eq!(write(&mut world.connect().await, request.clone()).await, Ok(0), "stored twice");
            world.leader().await.process("log").stop();
        }
        simulation.sleep(seconds(5)).await;
        assert_eq!(write(&mut world.connect().await, produce(batch("next", 0, Some(producer.after(1))))).await, Ok(1));
        assert_eq!(simulation.times_reached("log-reads-runs") > 0, inline_streams == 0);
    });
}

#[test]
fn weirs_own_producer_carries_on_when_the_log_no_longer_knows_it() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        world.cluster.meta.clone().leave().await;
        let machines = &world.cluster.machines;
        let backup = Vec::from_iter(machines.iter().map(Machine::image));
        let settings = ProducerSettings { batch_bytes: 1, ..ProducerSettings::default() };
        let producer = Producer::new(&world.client, settings, &[TOPIC], |_| {}).await.unwrap();
        let send =
            async |value: &str| producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(value.as_bytes()), 0).await;
        send("given up").await;
        producer.flush().await.unwrap();
        // So the producer knows that its connection is gone, and is in no doubt about what it sends next.
        world.brokers.processes().iter().for_each(|broker| broker.stop());
        simulation.sleep(seconds(1)).await;
        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        machines.iter().for_each(Machine::start);
        simulation.sleep(seconds(20)).await;

        for value in ["one", "two", "three"] {
            send(value).await;
        }
        producer.flush().await.unwrap();
        assert_eq!(world.values().await, ["one", "two", "three"]);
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
