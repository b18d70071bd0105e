//! A broker that is busy with the small requests of many producers.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use kafka_protocol::messages::ProduceRequest;
use weir_catalog::log::{SpreadLeaders, Survey};
use weir_kafka::{ErrorCode, Position};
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

#[test]
fn a_former_leader_relays_to_several_partitions_at_once() {
    check_seeds(0..1, async |simulation| {
        let policy = LogPolicy { calm_ms: 600_000, ..LogPolicy::default() };
        let adjust = |settings: &mut weir_log::Settings| settings.flush_bytes = 64 << 20;
        let world = World::start_with(&simulation, 10, policy, LogLimits::default(), adjust).await;
        let mut former = world.connect().await;
        world.cluster.meta.execute(SpreadLeaders).await;
        simulation.sleep(seconds(1)).await;
        let mut request = produce(batch("", 0, None)).with_timeout_ms(30_000);
        let data = request.topic_data[0].partition_data.remove(0);
        request.topic_data[0].partition_data.extend((0..10_000).map(|number| data.clone().with_index(2 + number % 2)));

        world.set_stores_paused(true);
        former.send(&request).await.unwrap();
        simulation.sleep(seconds(1) / 4).await;
        assert_eq!(simulation.times_reached("log-relays"), 2);
        world.set_stores_paused(false);
        let answers = former.receive::<ProduceRequest>().await.unwrap().responses.remove(0).partition_responses;
        assert!(answers.iter().map(|answer| answer.base_offset).eq((0..10_000).map(|number| number / 2)));
    });
}

/// Keeps five requests under way, and gives the longest time that any of them took.
async fn send_ahead(world: &World, count: i32) -> Duration {
    let (producer, mut connection) = (world.new_producer().await, world.connect().await);
    let (mut sent_at, mut longest) = (Vec::new(), Duration::ZERO);
    for number in 0..count + 5 {
        if number >= 5 {
            fate(&mut connection).await.unwrap();
            longest = longest.max(world.simulation.elapsed() - sent_at[number as usize - 5]);
        }
        if number < count {
            connection.send(&produce(batch("", 0, Some(producer.after(number))))).await.unwrap();
            sent_at.push(world.simulation.elapsed());
        }
    }
    longest
}

#[test]
fn a_crowd_is_read_in_rounds_which_hold_up_no_client_that_waits_for_each_answer() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let one_at_a_time = async {
            simulation.until(seconds(30), "rounds", || simulation.times_reached("log-reads-in-rounds") > 5).await;
            let (mut connection, began) = (world.connect().await, simulation.elapsed());
            for _ in 0..20 {
                write(&mut connection, produce(batch("", 0, None))).await.unwrap();
            }
            (simulation.elapsed() - began) / 20
        };
        let (waits, usual) = futures::join!(join_all((0..600).map(|_| send_ahead(&world, 100))), one_at_a_time);
        assert!(usual < Duration::from_millis(80), "one at a time took {usual:?} each");
        let longest = waits.into_iter().max().unwrap();
        assert!(longest < Duration::from_millis(350), "a request of the crowd took {longest:?}");
        assert_eq!(world.offset(Position::Latest).await, 600 * 100 + 20);
    });
}

#[test]
fn batches_get_the_same_answers_when_another_core_checks_them() {
    check_seeds(0..2, async |simulation| {
        let after = seconds(simulation.seed() % 2);
        let world = World::start(&simulation, 1, |it| (it.parallel_bytes, it.parallel_after) = (0, after)).await;
        let sound = |value: &str| batch(value, 0, None);
        let (mut damaged, expanding) = (sound("damaged").to_vec(), "x".repeat(500_000));
        damaged[17] ^= 1;
        let sent = [(0, sound("a")), (0, damaged.into()), (7, sound("b")), (0, sound(&expanding)), (0, sound("c"))];
        let mut request = produce(Default::default());
        let data = request.topic_data[0].partition_data[0].clone();
        let entries = sent.map(|(index, records)| data.clone().with_index(index).with_records(Some(records)));
        request.topic_data[0].partition_data.extend(entries);

        let answers = world.connect().await.call(&request).await.unwrap().responses.remove(0).partition_responses;
        let errors = Vec::from_iter(answers.iter().map(|answer| ErrorCode::try_from_code(answer.error_code)));
        let (corrupt, unknown) = (Some(ErrorCode::CorruptMessage), Some(ErrorCode::UnknownTopicOrPartition));
        assert_eq!(errors, [corrupt, None, corrupt, unknown, None, None]);
        assert_eq!(world.values().await, ["a", &expanding, "c"]);
        assert_eq!(simulation.times_reached("log-uses-another-core"), u64::from(after.is_zero()));
    });
}

#[test]
fn hundreds_of_clients_that_wait_for_each_answer_share_their_flushes() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (leader, end) = (world.leader().await, simulation.elapsed() + seconds(3));
        let send = async |_| {
            let (mut connection, mut answered_at) = (world.connect_to(&leader).await, Vec::new());
            while simulation.elapsed() < end {
                write(&mut connection, produce(batch("", 0, None))).await.unwrap();
                answered_at.push(simulation.elapsed());
            }
            answered_at.iter().filter(|&&at| at > end - seconds(1)).count()
        };
        // They are served every 80 ms, and on each of the five beats.
        let counts = join_all((0..400).map(send)).await;
        assert!(counts.iter().all(|count| (8..=18).contains(count)), "{counts:?}");
    });
}
