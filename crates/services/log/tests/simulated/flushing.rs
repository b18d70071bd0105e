//! When a broker flushes.

use std::{cell::Cell, rc::Rc, time::Duration};

use weir_catalog::settings::{ChangeSettings, ReadSettings, Settings};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::world::*;

#[test]
fn a_quiet_broker_flushes_at_once() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.flush_interval = seconds(1)).await;
        let mut connection = world.connect().await;
        for _ in 0..50 {
            let writing = write(&mut connection, produce(batch("", 0, None)));
            simulation.within(Duration::from_millis(150), "a write", writing).await.unwrap();
            simulation.sleep(Duration::from_millis(50)).await;
        }
    });
}

#[test]
fn a_busy_broker_flushes_as_often_as_the_checkpoint_interval_calls_for() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, flushes) = (world.connect().await, Rc::new(Cell::new(0)));
        let counter = flushes.clone();
        simulation
            .on_crash_point(move |name, _| counter.update(|count| count + u32::from(name == "log-before-staging")));
        for (interval_ms, expected) in [(10_000, 9..=11), (1000, 15..=17), (250, 25..=81), (60_000, 9..=11)] {
            let from = world.cluster.query(ReadSettings).await.unwrap();
            let to = Settings { interval: Duration::from_millis(interval_ms), ..from.clone() };
            world
                .cluster
                .meta
                .execute(ChangeSettings { from, to, fits: None, copied: None, copied_object: None, leaves_log: false })
                .await
                .unwrap();
            for number in 0..300 {
                if number == 100 {
                    flushes.set(0);
                }
                connection.send(&produce(batch("", 0, None)).with_acks(0)).await.unwrap();
                simulation.sleep(Duration::from_micros(9500)).await;
            }
            assert!(expected.contains(&flushes.get()), "{} flushes in 2 s at {interval_ms} ms", flushes.get());
        }
    });
}

async fn send_twice_in_one_flush(simulation: Simulation) {
    let world = World::start(&simulation, 1, |_| {}).await;
    let producer = world.new_producer().await;
    let (mut one, mut other) = (world.connect().await, world.connect().await);
    let numbered = |number| produce(batch("", 0, Some(producer.after(number))));
    assert_eq!(write(&mut one, numbered(0)).await, Ok(0));
    // A paused broker finds both when it goes on. Its flush then never ends.
    let broker = world.leader().await.process("log");
    broker.pause();
    one.send(&numbered(1)).await.unwrap();
    other.send(&numbered(1)).await.unwrap();
    simulation.sleep(Duration::from_millis(50)).await;
    simulation.crash_at("log-before-sequencing");
    broker.resume();
    for connection in [&mut one, &mut other] {
        let answer = connection.receive::<kafka_protocol::messages::ProduceRequest>().await;
        assert!(answer.is_err(), "a batch that was never committed was answered");
    }
}

#[test]
fn the_repeat_of_a_batch_is_not_answered_before_that_is_committed() {
    check_seeds(0..8, send_twice_in_one_flush);
    PlantedBug::new("log-answers-repeat-early", "never committed").assert_caught(0..8, send_twice_in_one_flush);
}
