//! Producers that come back after the catalog has forgotten them.

use kafka_protocol::messages::ProduceRequest;
use weir_kafka::{ErrorCode, Producer, ProducerSettings, Sequence};
use weir_simulator::check_seeds;

use crate::world::*;

/// The catalog believes a clock's leap only up to a minute for each change.
async fn pass_a_day(world: &World) {
    for _ in 0..25 * 60 {
        world.cluster.machines.iter().for_each(|machine| machine.jump_clock(60_000));
        world.new_producer().await;
    }
    world.simulation.sleep(seconds(10)).await;
}

#[test]
fn a_forgotten_producer_is_told_enough_to_start_a_new_epoch() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        assert_eq!(write(&mut connection, produce(batch("before", 0, Some(first)))).await, Ok(0));
        pass_a_day(&world).await;

        connection.send(&produce(batch("after", 0, Some(first.after(1))))).await.unwrap();
        let response = connection.receive::<ProduceRequest>().await.unwrap();
        let answer = &response.responses[0].partition_responses[0];
        assert_eq!((answer.error_code, answer.log_start_offset), (ErrorCode::UnknownProducerId.code(), 0));
        let afresh = Sequence { epoch: 1, ..first };
        assert_eq!(write(&mut connection, produce(batch("after", 0, Some(afresh)))).await, Ok(1));
    });
}

#[test]
fn weirs_own_producer_carries_on_after_an_idle_day() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let settings = ProducerSettings { batch_bytes: 1, ..ProducerSettings::default() };
        let producer = Producer::new(&world.client, settings, &[TOPIC], |_| {}).await.unwrap();
        let send =
            async |value: &str| producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(value.as_bytes()), 0).await;
        send("before").await;
        producer.flush().await.unwrap();
        pass_a_day(&world).await;

        for value in ["one", "two", "three"] {
            send(value).await;
        }
        producer.flush().await.unwrap();
        assert_eq!(world.values().await, ["before", "one", "two", "three"]);
    });
}
