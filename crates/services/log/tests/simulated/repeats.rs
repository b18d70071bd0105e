//! A batch with an old sequence number is acknowledged if, and only if, the log has its records under that number.

use kafka_protocol::messages::ProduceRequest;
use weir_kafka::ErrorCode::RequestTimedOut;
use weir_kafka::{BatchBuilder, Compression, Position, Sequence};
use weir_log::{LogLimits, LogPolicy, Retention};
use weir_simulator::check_seeds;

use crate::topics::configure;
use crate::world::*;

fn numbered(producer: Sequence, number: i32) -> ProduceRequest {
    produce(batch(&number.to_string(), 0, Some(producer.after(number))))
}

#[test]
fn a_new_record_with_an_old_sequence_number_is_refused() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = world.new_producer().await;
        for number in 0..8 {
            assert_eq!(write(&mut world.connect().await, numbered(producer, number)).await, Ok(number.into()));
        }
        for number in [0, 2, 3, 7] {
            let new = produce(batch("never sent before", 0, Some(producer.after(number))));
            world.expect_gap(&mut world.connect().await, new).await;
            assert_eq!(write(&mut world.connect().await, numbered(producer, number)).await, Ok(number.into()));
        }
        assert_eq!(world.values().await.len(), 8);
    });
}

/// Java's client does this when a broker that has stored a batch falls silent, and it sends later ones to the next.
#[test]
fn a_retry_gets_its_offset_however_many_batches_have_followed_it() {
    check_seeds(0..6, async |simulation| {
        let policy = LogPolicy { page_entries: 4, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), |_| {}).await;
        let producers = [world.new_producer().await, world.new_producer().await, world.new_producer().await];
        let (mut connection, mut offsets) = (world.connect().await, [const { Vec::new() }; 3]);
        for _ in 0..40 {
            let senders = Vec::from_iter((0..5).map(|_| simulation.pick(&[0, 0, 0, 0, 0, 0, 1, 1, 2])));
            let mut counts = offsets.each_ref().map(Vec::len);
            for &sender in &senders {
                connection.send(&numbered(producers[sender], counts[sender] as i32)).await.unwrap();
                counts[sender] += 1;
            }
            for sender in senders {
                offsets[sender].push(fate(&mut connection).await.unwrap());
            }
        }
        world.leader().await.process("log").stop();
        simulation.sleep(seconds(5)).await;
        let mut connection = world.connect().await;
        for (producer, offsets) in producers.into_iter().zip(offsets) {
            for (number, offset) in (0..).zip(offsets) {
                assert_eq!(write(&mut connection, numbered(producer, number)).await, Ok(offset));
            }
        }
        assert_eq!(world.offset(Position::Latest).await, 200);
    });
}

/// kafkajs and sarama make a batch anew for each try.
#[test]
fn a_retry_may_have_other_timestamps_and_another_codec_but_no_other_key_or_count() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = world.new_producer().await;
        let request = |timestamp, codec, keys: &[Option<&str>]| {
            let mut builder = BatchBuilder::default();
            keys.iter().for_each(|key| builder.push(timestamp, key.map(str::as_bytes), Some(b"same")));
            produce(builder.finish(codec, Some(producer)).bytes().clone())
        };
        for other in [&[Some("a"), Some("")][..], &[None, Some("a")], &[Some("a")], &[Some("a"), None, None]] {
            for (timestamp, codec) in (1..).zip(Compression::ALL) {
                assert_eq!(
                    write(&mut world.connect().await, request(timestamp, codec, &[Some("a"), None])).await,
                    Ok(0)
                );
            }
            world.expect_gap(&mut world.connect().await, request(1, Compression::None, other)).await;
        }
        assert_eq!(world.offset(Position::Latest).await, 2);
    });
}

#[test]
fn an_old_number_whose_records_have_expired_is_neither_acknowledged_nor_refused() {
    check_seeds(0..1, async |simulation| {
        let policy = LogPolicy { retention: Retention { age_ms: 5_000, bytes: u64::MAX }, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), |_| {}).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        for number in 0..6 {
            assert_eq!(write(&mut connection, numbered(producer, number)).await, Ok(number.into()));
        }
        simulation.sleep(seconds(30)).await;
        assert_eq!(world.offset(Position::Earliest).await, 6);
        assert_eq!(write(&mut connection, numbered(producer, 0)).await, Err(RequestTimedOut));
        assert_eq!(write(&mut connection, numbered(producer, 1)).await, Ok(1));
    });
}

/// So many records of one key, from the sequence number `first` on. Their values do not compress.
fn many(producer: Sequence, first: i32, count: i32, timestamp: i64) -> ProduceRequest {
    let mut builder = BatchBuilder::default();
    for number in first..first + count {
        let noise = (number as u64).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1;
        builder.push(timestamp, Some(b"key"), Some(format!(r#"{{"n":{noise}}}"#).as_bytes()));
    }
    produce(builder.finish(Compression::None, Some(producer.after(first))).bytes().clone())
}

/// Small batches are stored as one, and a large one as several. Only the notes say how they were sent.
#[test]
fn a_retry_gets_its_offset_after_its_records_have_been_copied_to_a_segment() {
    check_seeds(0..2, async |simulation| {
        let policy = LogPolicy { retention: Retention { age_ms: 30_000, bytes: u64::MAX }, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), |_| {}).await;
        configure(&world, &[("retention.ms", "-1")]).await.unwrap();
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        let count = [3, 40_000][simulation.seed() as usize % 2];
        let firsts = (0..8).map(|number| number * count);
        for first in firsts.clone() {
            connection.send(&many(producer, first, count, 0)).await.unwrap();
        }
        for first in firsts.clone() {
            assert_eq!(fate(&mut connection).await, Ok(first.into()));
        }
        simulation.until(seconds(200), "a copy", || simulation.times_reached("log-copies") > 0).await;
        simulation.sleep(seconds(20)).await;
        for first in firsts {
            let answer = write(&mut world.connect().await, many(producer, first, count, 1)).await;
            assert_eq!(answer, Ok(first.into()), "the retry of a stored batch was refused");
        }
        world.expect_gap(&mut world.connect().await, numbered(producer, 1)).await;
        assert_eq!(world.values().await.len(), 8 * count as usize);
    });
}

#[test]
fn an_old_number_whose_records_were_compacted_is_acknowledged_only_if_its_checksum_shows_a_retry() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        configure(&world, &[("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0")]).await.unwrap();
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        for number in 0..8 {
            write(&mut connection, many(producer, 3 * number, 3, 0)).await.unwrap();
        }
        simulation.sleep(seconds(340)).await;
        for number in 0..8 {
            // The last five are known, whatever time they are stamped with.
            let expected = if number < 3 { Err(RequestTimedOut) } else { Ok(i64::from(3 * number)) };
            assert_eq!(write(&mut world.connect().await, many(producer, 3 * number, 3, 1)).await, expected);
            let others = many(producer.after(3 * number), 0, 3, 1);
            assert_eq!(write(&mut world.connect().await, others).await, Err(RequestTimedOut));
        }
    });
}

#[test]
fn a_retry_of_compacted_records_is_acknowledged_after_the_clusters_version_was_raised() {
    check_seeds(0..1, async |simulation| {
        let world = World::start_at_first_version(&simulation).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        for number in 0..4 {
            write(&mut connection, many(producer, 3 * number, 3, 0)).await.unwrap();
        }
        // A founding raises it.
        world.cluster.found(Default::default()).await;
        simulation.sleep(seconds(5)).await;
        configure(&world, &[("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0")]).await.unwrap();
        simulation.sleep(seconds(340)).await;
        for number in 0..4 {
            let retry = many(producer, 3 * number, 3, 0);
            assert_eq!(write(&mut world.connect().await, retry).await, Ok(i64::from(3 * number)));
            let others = many(Sequence { first: 3 * number - 100, ..producer }, 100, 3, 0);
            assert_eq!(write(&mut world.connect().await, others).await, Err(RequestTimedOut));
        }
    });
}
