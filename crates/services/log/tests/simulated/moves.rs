//! A partition that moves for balance fails no request, though its producers never ask who leads.

use std::time::Duration;

use kafka_protocol::messages::ProduceRequest;
use weir_catalog::log::{LayoutVersion, SpreadLeaders};
use weir_kafka::{ErrorCode, Producer, ProducerSettings};
use weir_log::{LogLimits, LogPolicy};
use weir_simulator::check_seeds;

use crate::world::*;

/// It moves when the leaders spread, and has the same leader as partition 0 before.
pub const MOVING: i32 = 4;

pub fn to_moving(mut request: ProduceRequest) -> ProduceRequest {
    request.topic_data[0].partition_data[0].index = MOVING;
    request
}

#[test]
fn requests_in_flight_are_all_acknowledged_in_order_while_leaders_spread_and_gather() {
    check_seeds(0..30, async |simulation| {
        let policy = LogPolicy { calm_ms: simulation.pick(&[0, 100]), ..LogPolicy::default() };
        let world = World::start_with(&simulation, 10, policy, LogLimits::default(), |_| {}).await;
        let send = async || {
            let producer = Some(world.new_producer().await).filter(|_| simulation.chance(0.7));
            let (mut connection, mut offsets) = (world.connect().await, Vec::new());
            for number in 0..305 {
                if number >= 5 {
                    offsets.push(fate(&mut connection).await.expect("a request failed"));
                }
                if number < 300 {
                    connection
                        .send(&to_moving(produce(batch("", 0, producer.map(|it| it.after(number))))))
                        .await
                        .unwrap();
                }
                simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_millis(100))).await;
            }
            assert!(offsets.is_sorted());
        };
        let before = world.cluster.query(LayoutVersion).await;
        let spread = async {
            for _ in 0..5 {
                simulation.sleep(simulation.duration(Duration::ZERO..seconds(5))).await;
                world.cluster.meta.execute(SpreadLeaders).await;
            }
        };
        futures::join!(send(), send(), send(), spread);
        assert!(world.cluster.query(LayoutVersion).await >= before + 2);
        assert_eq!(world.read(MOVING as usize, 0, Default::default()).await.unwrap().len(), 900);
    });
}

#[test]
fn a_retry_adds_nothing_whichever_way_it_goes_and_a_silent_leader_holds_nobody_for_long() {
    check_seeds(0..10, async |simulation| {
        let policy = LogPolicy { calm_ms: 600_000, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 10, policy, LogLimits::default(), |_| {}).await;
        let (producer, mut former) = (world.new_producer().await, world.connect().await);
        let numbered = |number: i32| to_moving(produce(batch(&number.to_string(), 0, Some(producer.after(number)))));
        let leader = async || {
            let metadata = world.client.metadata(&[TOPIC]).await.unwrap();
            simulation.machine(&metadata.leader(&world.partitions[MOVING as usize]).unwrap().host)
        };
        assert_eq!(write(&mut former, numbered(0)).await, Ok(0));
        world.cluster.meta.execute(SpreadLeaders).await;
        assert_eq!(write(&mut former, numbered(0)).await, Ok(0));
        assert_eq!(write(&mut former, numbered(1)).await, Ok(1));
        assert_eq!(write(&mut world.connect_to(&leader().await).await, numbered(1)).await, Ok(1));
        world.expect_gap(&mut former, numbered(3)).await;

        let silent = leader().await.process("log");
        silent.pause();
        assert_eq!(write(&mut former, numbered(2)).await, Err(ErrorCode::RequestTimedOut));
        simulation.sleep(seconds(3)).await;
        assert_eq!(write(&mut former, numbered(2)).await, Ok(2));
        silent.resume();
        simulation.sleep(seconds(5)).await;
        assert_eq!(world.read(MOVING as usize, 0, Default::default()).await.unwrap(), ["0", "1", "2"]);
    });
}

#[test]
fn weirs_own_producer_goes_to_the_new_leader_at_once() {
    check_seeds(0..3, async |simulation| {
        let policy = LogPolicy { calm_ms: 600_000, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 10, policy, LogLimits::default(), |_| {}).await;
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        for number in 0..20 {
            producer.send_to(producer.topic(TOPIC).unwrap(), MOVING, 0, None, None, 0).await;
            producer.flush().await.unwrap();
            if number == 0 {
                world.cluster.meta.execute(SpreadLeaders).await;
            }
        }
        assert!((1..=2).contains(&simulation.times_reached("log-relays")));
    });
}

#[test]
fn a_broker_whose_flush_is_stuck_sends_producers_on_to_the_leader() {
    check_seeds(0..3, async |simulation| {
        let world = World::start(&simulation, 5, |_| {}).await;
        let (mut stuck, mut other) = (world.connect().await, world.connect().await);
        assert_eq!(write(&mut stuck, produce(batch("", 0, None))).await, Ok(0));
        simulation.sleep(seconds(2)).await;
        world.set_stores_paused(true);
        assert_eq!(write(&mut stuck, produce(batch("", 0, None))).await, Err(ErrorCode::RequestTimedOut));
        simulation.sleep(seconds(4)).await;
        assert_eq!(write(&mut other, produce(batch("", 0, None))).await, Err(ErrorCode::NotEnoughReplicas));
        assert_eq!(
            write(&mut other, to_moving(produce(batch("", 0, None)))).await,
            Err(ErrorCode::NotLeaderOrFollower)
        );
    });
}
