//! A batch that a producer sends again in a new epoch is refused, and one that may be new is never dropped.

use kafka_protocol::messages::ProduceRequest;
use weir_catalog::log::{Duplicates, Hazard, ListDuplicates, SpreadLeaders};
use weir_kafka::ErrorCode::{InvalidRecord, NotEnoughReplicas, RequestTimedOut};
use weir_kafka::{BatchBuilder, Compression, Position, Sequence};
use weir_log::{LogLimits, LogPolicy, Retention};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::moves::{MOVING, to_moving};
use crate::rules::declare;
use crate::world::*;

/// A batch with a record for each letter of `values`, all with one timestamp.
fn letters(values: &str, sequence: Sequence) -> ProduceRequest {
    let mut builder = BatchBuilder::default();
    values.bytes().for_each(|value| builder.push(5, Some(b"key"), Some(&[value])));
    produce(builder.finish(Compression::Lz4, Some(sequence)).bytes().clone())
}

/// Has a new producer store `batches`, and gives the start of each of its epochs.
async fn store(world: &World, batches: &[&str]) -> impl Fn(i16) -> Sequence + use<> {
    let (producer, mut connection, mut first) = (world.new_producer().await, world.connect().await, 0);
    for values in batches {
        write(&mut connection, letters(values, producer.after(first))).await.unwrap();
        first += values.len() as i32;
    }
    move |epoch| Sequence { epoch, ..producer }
}

async fn send(world: &World, request: ProduceRequest) -> Result<i64, weir_kafka::ErrorCode> {
    write(&mut world.connect().await, request).await
}

/// How many batches were refused, and how many let through.
async fn counts(world: &World) -> (u64, u64) {
    world.simulation.sleep(seconds(2)).await;
    let Duplicates { refused, let_through } =
        world.cluster.query(ListDuplicates).await.remove(TOPIC).unwrap_or_default();
    (refused, let_through)
}

#[test]
fn a_batch_that_is_sent_again_in_a_new_epoch_is_refused_and_its_duplicates_are_named() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let epoch = store(&world, &["ab", "cde"]).await;
        // Its first record has timed out, and the client has filled the batch up.
        let answer = world.connect().await.call(&letters("dexc", epoch(1))).await.unwrap();
        let answer = &answer.responses[0].partition_responses[0];
        assert_eq!(answer.error_code, InvalidRecord.code());
        assert_eq!(Vec::from_iter(answer.record_errors.iter().map(|it| it.batch_index)), [0, 1]);
        assert!(answer.error_message.as_ref().unwrap().contains("Do not send those again"));

        assert_eq!(send(&world, letters("xc", epoch(2))).await, Ok(5));
        assert_eq!(send(&world, letters("xc", epoch(2))).await, Ok(5));
        assert_eq!(world.values().await.concat(), "abcdexc");
        assert_eq!(counts(&world).await, (1, 0));
    });
}

#[test]
fn only_an_equal_record_in_the_same_producers_last_five_batches_counts() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (epoch, other) = (store(&world, &["a", "b", "c", "d", "e", "f"]).await, store(&world, &["g"]).await);
        assert_eq!(send(&world, letters("b", epoch(1))).await, Err(InvalidRecord));
        assert_eq!(send(&world, letters("a", epoch(2))).await, Ok(7));
        assert_eq!(send(&world, letters("a", other(1))).await, Ok(8));
        for (number, (timestamp, key)) in (3..).zip([(4, "key"), (4, "other")]) {
            let mut builder = BatchBuilder::default();
            builder.push(timestamp, Some(key.as_bytes()), Some(b"a"));
            let batch = builder.finish(Compression::None, Some(epoch(number)));
            assert_eq!(send(&world, produce(batch.bytes().clone())).await, Ok(6 + i64::from(number)));
        }
        assert_eq!(counts(&world).await, (1, 0));
    });
}

#[test]
fn new_records_in_a_new_epoch_wait_in_order_and_those_with_later_timestamps_have_nothing_read() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (epoch, mut connection) = (store(&world, &["a"]).await, world.connect().await);
        for (number, timestamp, reads) in [(1, 6, 0), (2, 6, 1)] {
            for first in 0..5 {
                let request = produce(batch(&format!("{number}{first}"), timestamp, Some(epoch(number).after(first))));
                connection.send(&request).await.unwrap();
            }
            for _ in 0..5 {
                fate(&mut connection).await.unwrap();
            }
            assert_eq!(simulation.times_reached("log-reads-batches-before-new-epoch"), reads);
        }
    });
}

#[test]
fn a_producer_of_equal_records_is_let_through() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let epoch = store(&world, &["ab", "ca"]).await;
        assert_eq!(send(&world, letters("a", epoch(1))).await, Ok(4));
        assert_eq!(counts(&world).await, (0, 1));
    });
}

#[test]
fn a_record_is_refused_in_three_epochs_however_often_it_is_retried_and_then_stored() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let epoch = store(&world, &["a"]).await;
        for number in [1, 1, 1, 1, 2, 1, 7, 7, 7] {
            assert_eq!(send(&world, letters("a", epoch(number))).await, Err(InvalidRecord));
        }
        assert_eq!(send(&world, letters("a", epoch(8))).await, Ok(1));
        assert_eq!(counts(&world).await, (3, 1));
    });
}

#[test]
fn the_refusal_is_put_off_like_others_and_counts_only_once_it_is_told() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        world.set_stores_paused(true);
        assert_eq!(write(&mut connection, letters("a", producer)).await, Err(RequestTimedOut));
        world.set_stores_paused(false);
        while world.offset(Position::Latest).await == 0 {
            simulation.sleep(seconds(1)).await;
        }
        for epoch in 1..6 {
            assert_eq!(
                write(&mut connection, letters("a", Sequence { epoch, ..producer })).await,
                Err(NotEnoughReplicas)
            );
        }
        simulation.sleep(seconds(5)).await;
        assert_eq!(write(&mut connection, letters("a", Sequence { epoch: 6, ..producer })).await, Err(InvalidRecord));
        assert_eq!(world.values().await, ["a"]);
    });
}

#[test]
fn a_job_that_tolerates_repeats_gets_the_duplicate() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let epoch = store(&world, &["a"]).await;
        declare(&world, &[Hazard::Reordering]).await;
        assert_eq!(send(&world, letters("a", epoch(1))).await, Err(InvalidRecord));
        declare(&world, &[Hazard::Repeats]).await;
        assert_eq!(send(&world, letters("a", epoch(2))).await, Ok(1));
    });
}

#[test]
fn a_new_leader_refuses_it_too() {
    check_seeds(0..4, async |simulation| {
        let inline_streams = simulation.seed() as usize % 2;
        let world = World::start(&simulation, 1, |it| it.inline_streams = inline_streams).await;
        let epoch = store(&world, &["a", "b"]).await;
        simulation.sleep(seconds(simulation.seed() / 2 * 100)).await;
        world.leader().await.process("log").stop();
        simulation.sleep(seconds(5)).await;
        assert_eq!(send(&world, letters("a", epoch(1))).await, Err(InvalidRecord));
        assert_eq!(send(&world, letters("c", epoch(2))).await, Ok(2));
    });
}

#[test]
fn so_does_a_broker_that_relays() {
    check_seeds(0..2, async |simulation| {
        let policy = LogPolicy { calm_ms: 600_000, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 10, policy, LogLimits::default(), |_| {}).await;
        let (producer, mut former) = (world.new_producer().await, world.connect().await);
        assert_eq!(write(&mut former, to_moving(letters("a", producer))).await, Ok(0));
        world.cluster.meta.execute(SpreadLeaders).await;
        simulation.sleep(seconds(1)).await;
        assert_eq!(write(&mut former, to_moving(letters("b", producer.after(1)))).await, Ok(1));
        assert!(simulation.times_reached("log-relays") > 0);
        let answer = former.call(&to_moving(letters("bc", Sequence { epoch: 1, ..producer }))).await.unwrap();
        let answer = &answer.responses[0].partition_responses[0];
        assert_eq!((answer.error_code, answer.record_errors.len()), (InvalidRecord.code(), 1));
        assert_eq!(write(&mut former, to_moving(letters("c", Sequence { epoch: 2, ..producer }))).await, Ok(2));
    });
}

/// The client has given the first connection up, but a broker still has its request.
#[test]
fn a_duplicate_that_races_its_original_is_stored_once() {
    let story = async |simulation: Simulation| {
        let policy = LogPolicy { calm_ms: 600_000, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 10, policy, LogLimits::default(), |_| {}).await;
        let (producer, mut lost, mut live) = (world.new_producer().await, world.connect().await, world.connect().await);
        if simulation.seed() % 2 == 1 {
            world.cluster.meta.execute(SpreadLeaders).await;
            simulation.sleep(seconds(1)).await;
        }
        let earlier = simulation.pick(&["", "x"]);
        if !earlier.is_empty() {
            write(&mut lost, to_moving(letters(earlier, producer))).await.unwrap();
        }
        lost.send(&to_moving(letters("a", producer.after(earlier.len() as i32)))).await.unwrap();
        simulation.sleep(simulation.duration(seconds(0)..seconds(1) / 200)).await;
        let duplicate = to_moving(letters("a", Sequence { epoch: 1, ..producer }));
        while write(&mut live, duplicate.clone()).await == Err(NotEnoughReplicas) {
            simulation.sleep(seconds(1)).await;
        }
        _ = fate(&mut lost).await;
        let values = world.read(MOVING as usize, 0, Default::default()).await.unwrap();
        assert_eq!(values.concat(), format!("{earlier}a"), "it is stored twice");
    };
    check_seeds(0..40, story);
    PlantedBug::new("log-trusts-old-comparison", "stored twice").assert_caught(0..40, story);
}

#[test]
fn records_that_have_expired_hold_no_new_epoch_up() {
    check_seeds(0..1, async |simulation| {
        let policy = LogPolicy { retention: Retention { age_ms: 20_000, bytes: u64::MAX }, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), |_| {}).await;
        let epoch = store(&world, &["a"]).await;
        simulation.sleep(seconds(60)).await;
        assert_eq!(world.offset(Position::Earliest).await, 1);
        assert_eq!(send(&world, letters("b", epoch(0).after(1))).await, Ok(1));
        assert_eq!(send(&world, letters("b", epoch(1))).await, Err(InvalidRecord));
        simulation.sleep(seconds(60)).await;
        assert_eq!(send(&world, letters("b", epoch(2))).await, Ok(2));
    });
}
