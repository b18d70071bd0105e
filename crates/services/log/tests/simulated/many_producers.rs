//! Any number of producers is served, and none is forgotten.

use std::time::Duration;

use kafka_protocol::messages::ProduceRequest;
use weir_kafka::{Connection, Position, Sequence};
use weir_simulator::check_seeds;

use crate::world::*;

/// Sends `producer`'s batch `number` to each of `partitions`, and gives their offsets.
async fn send(connection: &mut Connection, producer: Sequence, number: i32, partitions: &[i32]) -> Vec<i64> {
    let mut request = produce(batch(&format!("{} {number}", producer.producer), 0, Some(producer.after(number))));
    let data = request.topic_data[0].partition_data.remove(0);
    request.topic_data[0].partition_data.extend(partitions.iter().map(|&index| data.clone().with_index(index)));
    let answers = connection.call(&request).await.unwrap().responses.remove(0).partition_responses;
    assert!(answers.iter().all(|answer| answer.error_code == 0), "{:?}", answers.iter().find(|it| it.error_code != 0));
    answers.iter().map(|answer| answer.base_offset).collect()
}

#[test]
fn producers_that_keep_restarting_are_all_served() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1024, |_| {}).await;
        let (mut connection, partitions) = (world.connect().await, Vec::from_iter(0..512));
        let first = world.new_producer().await;
        assert_eq!(send(&mut connection, first, 0, &partitions).await, [0; 512]);
        for offset in 1..600 {
            assert_eq!(send(&mut connection, world.new_producer().await, 0, &partitions).await, [offset; 512]);
        }
        assert_eq!(send(&mut connection, first, 0, &partitions).await, [0; 512]);
    });
}

#[test]
fn each_of_many_retries_gets_its_offset_whoever_leads_and_however_little_it_keeps_in_memory() {
    check_seeds(0..6, async |simulation| {
        let (cached_streams, merge_interval) = ([0, 50, 10_000][simulation.seed() as usize % 3], seconds(1));
        let adjust =
            |it: &mut weir_log::Settings| (it.cached_streams, it.merge_interval) = (cached_streams, merge_interval);
        let world = World::start(&simulation, 1, adjust).await;
        let mut producers: Vec<(Sequence, Vec<i64>)> = Vec::new();
        for _ in 0..6 {
            let mut connection = world.connect().await;
            for _ in 0..60 {
                producers.push((world.new_producer().await, Vec::new()));
                for place in [producers.len() - 1, simulation.number(0..=producers.len() as u64 - 1) as usize] {
                    let (producer, offsets) = &mut producers[place];
                    offsets.extend(send(&mut connection, *producer, offsets.len() as i32, &[0]).await);
                }
            }
            simulation.sleep(simulation.duration(Duration::ZERO..seconds(2))).await;
            world.leader().await.process("log").crash();
            simulation.sleep(seconds(5)).await;
        }
        let mut connection = world.connect().await;
        for (producer, offsets) in producers {
            for (number, offset) in (0..).zip(offsets) {
                assert_eq!(send(&mut connection, producer, number, &[0]).await, [offset]);
            }
        }
        assert_eq!(world.offset(Position::Latest).await, 6 * 60 * 2);
        assert!(simulation.times_reached("log-reads-runs") > 0);
    });
}

#[test]
fn the_catalog_and_the_stores_keep_little_however_many_producers_there_were() {
    check_seeds(0..1, async |simulation| {
        let retention = weir_log::Retention { age_ms: 10_000, bytes: u64::MAX };
        let policy = weir_log::LogPolicy { retention, ..Default::default() };
        let adjust = |it: &mut weir_log::Settings| it.extents.roll_age = seconds(30);
        let world = World::start_with(&simulation, 1, policy, Default::default(), adjust).await;
        let mut connection = world.connect().await;
        for round in 0..100 {
            // Ids of another history cost no command, and are taken from their second epoch on.
            let producer = |number: i64| Sequence { producer: 1000 * round + number, epoch: 1, first: 0 };
            let mut request = produce(Default::default());
            let data = request.topic_data[0].partition_data.remove(0);
            let batches = (0..1000).map(|number| data.clone().with_records(Some(batch("", 0, Some(producer(number))))));
            request.topic_data[0].partition_data.extend(batches);
            connection.send(&request).await.unwrap();
            connection.receive::<ProduceRequest>().await.unwrap();
            simulation.sleep(seconds(6)).await;
            let query = weir_catalog::log::ReadSequences(vec![weir_catalog::log::PartitionId(0)]);
            let size = postcard::to_stdvec(&world.cluster.query(query).await).unwrap().len();
            assert!(size < 300, "the catalog has {size} bytes for {round} thousand producers");
        }
        assert_eq!(world.offset(Position::Latest).await, 100_000);
        simulation.sleep(seconds(1500)).await;
        let health = world.cluster.health().await;
        assert!(health.extents <= 2 && health.bytes < 4 * 100_000 * 25, "{health:?}");
    });
}

/// The partition comes back to a broker that has heard nothing of the other leader.
#[test]
fn a_broker_that_was_paused_with_a_flush_under_way_stores_nothing_twice() {
    let summary = check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(60)).await;
        let (producer, first, mut stale) = (world.new_producer().await, world.leader().await, world.connect().await);
        assert_eq!(send(&mut stale, producer, 0, &[0]).await, [0]);
        let point = simulation.pick(&["log-before-staging", "log-before-sequencing"]);
        let machine = first.clone();
        simulation.at_crash_point(point, move |_| machine.process("log").pause());
        stale.send(&produce(batch(&format!("{} 1", producer.producer), 0, Some(producer.after(1))))).await.unwrap();
        simulation.sleep(seconds(3)).await;
        assert_ne!(world.leader().await.name(), first.name());
        for number in 1..3 {
            assert_eq!(send(&mut world.connect().await, producer, number, &[0]).await, [i64::from(number)]);
        }
        world.set_stores_paused(true);
        first.process("log").resume();
        simulation.sleep(simulation.duration(Duration::ZERO..seconds(1) / 2)).await;
        world.set_stores_paused(false);
        simulation.sleep(seconds(20)).await;
        assert_eq!(send(&mut world.connect().await, producer, 3, &[0]).await, [3]);
        assert_eq!(world.values().await.len(), 4);
    });
    assert!(summary.passed == 1 || summary.reached.contains_key("log-refuses-stale-range"));
}
