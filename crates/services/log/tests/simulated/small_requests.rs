//! A broker that is busy with the small requests of many producers.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use kafka_protocol::messages::ProduceRequest;
use weir_catalog::log::Survey;
use weir_log::{LogLimits, LogPolicy};
use weir_simulator::check_seeds;

use crate::world::*;

/// A former leader relays thousands of batches in one request.
#[test]
fn a_request_of_many_batches_does_not_wait_behind_all_other_connections_for_each() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (leader, mut connection) = (world.leader().await, world.connect().await);
        let mut others = join_all((0..100).map(|_| world.connect_to(&leader))).await;
        leader.set_yield_time(Duration::from_millis(40));
        let small = produce(batch("", 0, None)).with_acks(0);
        let mut large = produce(batch("", 0, None));
        large.topic_data[0].partition_data = vec![large.topic_data[0].partition_data[0].clone(); 1000];

        let is_answered = Cell::new(false);
        let keep_busy = async {
            while !is_answered.get() {
                join_all(others.iter_mut().map(async |other| other.send(&small).await.unwrap())).await;
                simulation.sleep(Duration::from_millis(10)).await;
            }
        };
        let ask = async {
            simulation.sleep(Duration::from_millis(200)).await;
            let answers = connection.call(&large).await.unwrap().responses.remove(0).partition_responses;
            assert_eq!(answers.iter().find(|answer| answer.error_code != 0), None);
            is_answered.set(true);
        };
        futures::join!(keep_busy, ask);
    });
}

#[test]
fn a_load_counts_as_it_was_sent_however_little_is_stored() {
    check_seeds(0..2, async |simulation| {
        let limits = LogLimits { busy_bytes: 100_000, ..LogLimits::default() };
        let world = World::start_with(&simulation, 1, LogPolicy::default(), limits, |_| {}).await;
        let (mut connection, mut request) = (world.connect().await, produce(batch("", 0, None)));
        request.topic_data[0].partition_data = vec![request.topic_data[0].partition_data[0].clone(); 500];
        for _ in 0..6 {
            connection.send(&request).await.unwrap();
            simulation.sleep(seconds(1) / 2).await;
            connection.receive::<ProduceRequest>().await.unwrap();
        }
        assert!(world.cluster.query(Survey).await.0.is_spread);
    });
}
