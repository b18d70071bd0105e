//! Answers on which a producer would begin a new epoch, and send again what is already stored.

use kafka_protocol::messages::ProduceRequest;
use weir_kafka::ErrorCode::{CorruptMessage, MessageTooLarge, NotEnoughReplicas, RequestTimedOut};
use weir_kafka::{Connection, ErrorCode, Sequence};
use weir_simulator::check_seeds;

use crate::world::*;

fn small(sequence: Sequence) -> ProduceRequest {
    produce(batch("small", 0, Some(sequence)))
}

fn large(sequence: Sequence) -> ProduceRequest {
    produce(batch(&"x".repeat(2 << 20), 0, Some(sequence)))
}

/// Has a batch stored without its producer's knowing.
async fn leave_in_doubt(world: &World, connection: &mut Connection, sequence: Sequence) {
    world.set_stores_paused(true);
    assert_eq!(write(connection, small(sequence)).await, Err(RequestTimedOut));
    world.set_stores_paused(false);
}

#[test]
fn a_refusal_waits_until_the_batch_before_it_is_settled() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        world.set_stores_paused(true);
        connection.send(&small(first)).await.unwrap();
        assert_eq!(write(&mut connection, large(first.after(1))).await, Err(RequestTimedOut));
        assert_eq!(fate(&mut connection).await, Err(NotEnoughReplicas));
        world.set_stores_paused(false);

        simulation.sleep(seconds(1)).await;
        assert_eq!(write(&mut connection, small(first)).await, Ok(0));
        // This could as well be another partition's batch, with the first still to be sent again.
        for _ in 0..10 {
            assert_eq!(write(&mut connection, large(first.after(1))).await, Err(NotEnoughReplicas));
        }
        simulation.sleep(seconds(5)).await;
        assert_eq!(write(&mut connection, large(first.after(1))).await, Err(MessageTooLarge));
        assert_eq!(world.values().await, ["small"]);
    });
}

#[test]
fn a_refusal_is_not_reported_to_requests_that_were_under_way_however_late_they_come() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        leave_in_doubt(&world, &mut connection, first).await;
        simulation.sleep(seconds(60)).await;
        for number in 1..6 {
            assert_eq!(write(&mut connection, large(first.after(number))).await, Err(NotEnoughReplicas));
        }
        assert_eq!(write(&mut connection, large(first.after(1))).await, Err(MessageTooLarge));
    });
}

/// librdkafka takes it as final, and Java does not.
#[test]
fn a_wrong_checksum_is_put_off_like_a_refusal_and_leaves_doubt_like_a_retry() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        let mut damaged = batch("small", 0, Some(first.after(1))).to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        leave_in_doubt(&world, &mut connection, first).await;
        for _ in 0..5 {
            assert_eq!(write(&mut connection, produce(damaged.clone().into())).await, Err(NotEnoughReplicas));
            simulation.sleep(seconds(2)).await;
        }
        assert_eq!(write(&mut connection, produce(damaged.into())).await, Err(CorruptMessage));
        assert_eq!(write(&mut connection, large(first.after(2))).await, Err(NotEnoughReplicas));
    });
}

#[test]
fn a_gap_is_not_reported_to_requests_that_were_under_way_however_late_they_come() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        leave_in_doubt(&world, &mut connection, first).await;
        simulation.sleep(seconds(60)).await;
        for number in 2..7 {
            assert_eq!(write(&mut connection, small(first.after(number))).await, Err(NotEnoughReplicas));
        }
        // A client that has given up on the missing batch needs to hear this.
        world.expect_gap(&mut connection, small(first.after(2))).await;
    });
}

/// When a leader moves, librdkafka may send the new one a batch before it has put back the one that the old refused.
#[test]
fn a_gap_that_the_client_will_fill_is_not_reported_on_a_connection_that_has_had_no_trouble() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        assert_eq!(write(&mut connection, small(first)).await, Ok(0));
        for number in [1, 3, 5] {
            assert_eq!(write(&mut connection, small(first.after(number + 1))).await, Err(NotEnoughReplicas));
            // The leader may have moved on again.
            let mut other = world.connect().await;
            for number in [number, number + 1] {
                assert_eq!(write(&mut other, small(first.after(number))).await, Ok(number as i64));
            }
            simulation.sleep(seconds(10)).await;
        }
    });
}

/// The log cannot vouch for a producer that has outlived a restore, or that Weir 0.1.0 may have forgotten.
#[test]
fn a_producer_whose_first_batch_is_overtaken_is_not_called_unknown() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let first = Sequence { producer: 7, epoch: 1, first: 0 };
        let leader = world.leader().await;
        let mut others = Vec::new();
        for machine in world.cluster.machines.iter().filter(|it| it.address(0) != leader.address(0)) {
            others.push((machine.address(0), world.connect_to(machine).await));
            let (_, connection) = others.last_mut().unwrap();
            assert_eq!(write(connection, small(first)).await, Err(ErrorCode::NotLeaderOrFollower));
        }
        leader.process("log").stop();
        simulation.sleep(seconds(5)).await;
        let next = world.leader().await.address(0);
        let (_, connection) = others.iter_mut().find(|it| it.0 == next).unwrap();
        assert_eq!(write(connection, small(first.after(1))).await, Err(NotEnoughReplicas));
        for number in 0..2 {
            assert_eq!(write(connection, small(first.after(number))).await, Ok(number.into()));
        }
    });
}

/// It has given the first batch up, and does not begin a new epoch until it is told of the gap.
#[test]
fn a_producer_that_never_sends_a_batch_twice_hears_of_its_gap_too() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        assert_eq!(write(&mut connection, small(first)).await, Ok(0));
        for number in 2..7 {
            assert_eq!(write(&mut connection, small(first.after(number))).await, Err(NotEnoughReplicas));
            simulation.sleep(seconds([1, 50][simulation.seed() as usize % 2])).await;
        }
        assert_eq!(write(&mut connection, small(first.after(7))).await, Err(ErrorCode::OutOfOrderSequenceNumber));
    });
}

#[test]
fn so_does_one_that_has_a_new_connection_for_each_batch() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let first = world.new_producer().await;
        let mut answer = write(&mut world.connect().await, small(first)).await;
        for number in 2..12 {
            simulation.sleep(seconds(5)).await;
            answer = write(&mut world.connect().await, small(first.after(number))).await;
        }
        assert_eq!(answer, Err(ErrorCode::OutOfOrderSequenceNumber), "it never hears of its gap");
    });
}

#[test]
fn the_tries_of_other_producers_and_epochs_do_not_count() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, one, other) =
            (world.connect().await, world.new_producer().await, world.new_producer().await);
        world.expect_gap(&mut connection, small(one.after(1))).await;
        world.expect_gap(&mut connection, small(other.after(1))).await;
        world.expect_gap(&mut connection, small(Sequence { epoch: 1, ..one }.after(1))).await;
    });
}

#[test]
fn requests_that_a_paused_broker_finds_are_one_try() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (first, broker) = (world.new_producer().await, world.leader().await.process("log"));
        let mut connections = [world.connect().await, world.connect().await];
        broker.pause();
        for connection in &mut connections {
            for number in 1..6 {
                connection.send(&small(first.after(number))).await.unwrap();
            }
        }
        simulation.sleep(seconds(1) / 10).await;
        broker.resume();
        simulation.sleep(seconds(10)).await;
        assert_eq!(write(&mut world.connect().await, small(first.after(1))).await, Err(NotEnoughReplicas));
    });
}

/// It cannot be told from a [duplicate](crate::duplicates), so its producer hears of a failure. It is never dropped.
#[test]
fn an_equal_record_in_a_new_epoch_is_refused_until_it_is_insisted_on() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut connection, first) = (world.connect().await, world.new_producer().await);
        assert_eq!(write(&mut connection, small(first)).await, Ok(0));
        assert_eq!(write(&mut connection, large(first.after(1))).await, Err(MessageTooLarge));
        for epoch in 1..4 {
            assert_eq!(write(&mut connection, small(Sequence { epoch, ..first })).await, Err(ErrorCode::InvalidRecord));
        }
        assert_eq!(write(&mut connection, small(Sequence { epoch: 4, ..first })).await, Ok(1));
    });
}

/// The log gets the same batches as in the test above, and cannot know that its answer was lost. librdkafka does this when
/// any of its records times out, or another broker refuses one.
#[test]
fn a_batch_that_is_sent_again_in_a_new_epoch_is_stored_once() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut lost, first) = (world.connect().await, world.new_producer().await);
        lost.send(&small(first)).await.unwrap();
        simulation.sleep(seconds(1)).await;
        drop(lost);
        let answer = write(&mut world.connect().await, small(Sequence { epoch: 1, ..first })).await;
        assert_eq!(answer, Err(ErrorCode::InvalidRecord));
        assert_eq!(world.values().await, ["small"]);
    });
}
