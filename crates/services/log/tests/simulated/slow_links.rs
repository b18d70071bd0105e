//! One machine with slow links must not set the pace of a producer.
//!
//! A producer has at most five batches under way to a partition. With tiny batches, any delay is a limit on its rate.

use std::{cell::Cell, rc::Rc, time::Duration};

use weir_catalog::log::LayoutVersion;
use weir_kafka::{Producer, ProducerSettings, Receipt};
use weir_simulator::check_seeds;

use crate::world::*;

/// There and back.
const DELAYS_MS: [u64; 8] = [60, 90, 120, 150, 190, 240, 300, 400];
/// Two records fill a batch, so this rate needs an answer within 133 ms.
const RECORDS_A_SECOND: u32 = 75;

#[test]
fn tiny_batches_keep_up_whichever_machine_is_slow() {
    // The first machine usually leads the voters and partition 0, the second partition 1, and any may have a copy.
    check_seeds(0..160, async |simulation| {
        let (world, seed) = (World::start(&simulation, 2, |_| {}).await, simulation.seed() as usize);
        let (delay_ms, slow, partition) = (DELAYS_MS[seed % 8], &world.cluster.machines[seed / 8 % 5], seed / 40 % 2);
        slow.set_link_delay(Duration::from_millis(delay_ms / 2));
        let backlog = backlog_after(&world, partition as i32, 30).await;
        assert!(backlog < RECORDS_A_SECOND, "{backlog} records wait, with {delay_ms} ms to {}", slow.name());
    });
}

#[test]
fn a_slow_broker_takes_its_partitions_back_only_when_it_is_quick_again() {
    check_seeds(0..12, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let slow = world.leader().await;
        slow.set_link_delay(Duration::from_millis(DELAYS_MS[simulation.seed() as usize % 6] / 2));
        backlog_after(&world, 0, 20).await;
        let settled = offices(&world).await;
        backlog_after(&world, 0, 100).await;
        simulation.sleep(seconds(100)).await;
        assert_eq!(offices(&world).await, settled);
        assert_ne!(world.leader().await.name(), slow.name());

        slow.set_link_delay(Duration::ZERO);
        assert!(backlog_after(&world, 0, 20).await < RECORDS_A_SECOND);
        assert_eq!(world.leader().await.name(), slow.name());
    });
}

#[test]
fn nothing_moves_if_all_links_are_slow() {
    check_seeds(0..12, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let delay = Duration::from_millis(DELAYS_MS[simulation.seed() as usize % 4] / 4);
        world.cluster.machines.iter().for_each(|machine| machine.set_link_delay(delay));
        let before = offices(&world).await;
        assert!(backlog_after(&world, 0, 60).await > RECORDS_A_SECOND, "the producer was not held up");
        assert_eq!(offices(&world).await, before);
    });
}

/// The version of the layout and the voters' term, which change whenever either kind of leader does.
async fn offices(world: &World) -> (u64, Option<u64>) {
    let voters = world.cluster.voters.observer();
    let term = voters.status(seconds(5)).await.into_iter().flatten().map(|status| status.term).max();
    (voters.query(LayoutVersion).await.unwrap(), term)
}

/// Sends steadily to one partition, and returns how many records are unanswered at the end.
async fn backlog_after(world: &World, partition: i32, time_in_seconds: u32) -> u32 {
    let answered = Rc::new(Cell::new(0));
    let counter = answered.clone();
    let count = move |receipt: Receipt<'_>| {
        receipt.outcome.expect("a record was refused");
        counter.update(|count| count + receipt.tags.len() as u32);
    };
    let settings = ProducerSettings { batch_bytes: 200, most_timeouts: 1, ..ProducerSettings::default() };
    let producer = Producer::new(&world.client, settings, &[TOPIC], count).await.unwrap();
    let records = RECORDS_A_SECOND * time_in_seconds;
    for _ in 0..records {
        producer.send_to(producer.topic(TOPIC).unwrap(), partition, 0, None, Some(&[0; 70]), 0).await;
        world.simulation.sleep(seconds(1) / RECORDS_A_SECOND).await;
    }
    records - answered.get()
}
