//! Records are stored as columns, and only those who ask for that see it.

use std::ops::Range;

use bytes::Bytes;
use kafka_protocol::messages::FetchRequest;
use weir_kafka::{
    Batch, BatchBuilder, COLUMNS_TAG, Compression, ConsumerSettings, ErrorCode, MOST_FOOTPRINT, Position, Sequence,
};
use weir_simulator::check_seeds;

use crate::world::*;

fn value(number: i64) -> String {
    format!(r#"{{"meter":{},"kwh":{}.50,"site":"north"}}"#, number * 2_654_435_761 % 1_000_003, number % 90)
}

/// Each record's timestamp is its number, plus `delay`.
fn readings(numbers: Range<i64>, delay: i64, codec: Compression, sequence: Option<Sequence>) -> Bytes {
    let mut builder = BatchBuilder::default();
    numbers.for_each(|number| builder.push(number + delay, None, Some(value(number).as_bytes())));
    builder.finish(codec, sequence).bytes().clone()
}

async fn batches_for(world: &World, request: FetchRequest) -> Vec<Batch> {
    let mut answer = world.connect().await.call_in(12, &request).await.unwrap();
    Batch::all_in(answer.responses[0].partitions[0].records.take().unwrap()).collect()
}

fn fetch_columns(offset: i64) -> FetchRequest {
    fetch(offset).with_unknown_tagged_field(COLUMNS_TAG, Bytes::new())
}

#[test]
fn binary_records_get_columns_from_the_third_version_which_older_programs_never_see() {
    check_seeds(0..4, async |simulation| {
        let is_raised = simulation.seed() > 0;
        let world = match is_raised {
            true => World::start(&simulation, 1, |settings| settings.tail_bytes = 0).await,
            false => World::start_at_first_version(&simulation).await,
        };
        // Avro with Confluent's header, which happens to be UTF-8: a number of three bytes, and a string.
        let value = |number: u32| {
            let (first, size) = (char::from_u32(0x80 + number * 7_919 % 1_900).unwrap(), (number % 41) as u8);
            format!("\0\0\0\0\x07{first}\x01{}{}", char::from(2 * size), "x".repeat(size.into()))
        };
        let (sent, mut builder) =
            (Vec::from_iter((0..simulation.pick(&[100, 3_000])).map(value)), BatchBuilder::default());
        sent.iter().for_each(|value| builder.push(0, None, Some(value.as_bytes())));
        let batch = builder.finish(Compression::None, None).bytes().clone();
        write(&mut world.connect().await, produce(batch)).await.unwrap();

        let with_fields = fetch(0).with_unknown_tagged_field(COLUMNS_TAG, weir_kafka::WITH_BINARY_FIELDS.into());
        assert_eq!(batches_for(&world, with_fields).await.iter().any(Batch::has_binary_fields), is_raised);
        assert!(!batches_for(&world, fetch_columns(0)).await.iter().any(Batch::has_binary_fields));
        for takes_columns in [false, true] {
            assert_eq!(world.read(0, 0, ConsumerSettings { takes_columns, ..Default::default() }).await.unwrap(), sent);
        }
    });
}

#[test]
fn all_readers_get_the_same_records_from_any_offset_and_time() {
    check_seeds(0..10, async |simulation| {
        let (codec, tail_bytes) =
            (Compression::ALL[simulation.seed() as usize % 5], [0, 1 << 20][simulation.seed() as usize % 2]);
        let world = World::start(&simulation, 1, |settings| settings.tail_bytes = tail_bytes).await;
        for numbers in [0..20, 20..9000, 9000..30_000] {
            write(&mut world.connect().await, produce(readings(numbers, 0, codec, None))).await.unwrap();
        }
        assert!(world.cluster.health().await.bytes < 30_000 * 5);
        assert!(batches_for(&world, fetch_columns(0)).await.iter().all(Batch::has_columns));
        let plain = batches_for(&world, fetch(0)).await;
        assert!(plain.iter().all(|batch| batch.compression() == Ok(codec)));
        assert!(plain.iter().map(|batch| batch.bytes().len()).sum::<usize>() <= 1 << 20, "the fetch's limit holds");

        let offset = simulation.number(0..=29_999) as i64;
        for takes_columns in [false, true] {
            let values = world.read(0, offset, ConsumerSettings { takes_columns, ..Default::default() }).await.unwrap();
            assert!(values.into_iter().eq((offset..30_000).map(value)));
        }
        assert_eq!(world.offset(Position::Timestamp(offset)).await, offset);
    });
}

#[test]
fn a_producer_cannot_send_columns() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        write(&mut world.connect().await, produce(readings(0..100, 0, Compression::None, None))).await.unwrap();
        let forged = batches_for(&world, fetch_columns(0)).await.remove(0);
        assert!(forged.has_columns());
        let refusal = write(&mut world.connect().await, produce(forged.bytes().clone())).await;
        assert_eq!(refusal, Err(ErrorCode::UnsupportedCompressionType));
        assert_eq!(world.offset(Position::Latest).await, 100);
    });
}

#[test]
fn a_retry_is_compared_with_all_the_batches_that_its_records_were_stored_as() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = Some(world.new_producer().await);
        for delay in [0, 1] {
            let request = produce(readings(0..10_000, delay, Compression::Lz4, producer));
            assert_eq!(write(&mut world.connect().await, request).await, Ok(0));
        }
        assert!(batches_for(&world, fetch_columns(0)).await.len() > 1);
        let mut other = readings(0..10_000, 0, Compression::None, producer).to_vec();
        *other.iter_mut().rfind(|byte| **byte == b'n').unwrap() = b'f';
        world.expect_gap(&mut world.connect().await, produce(resealed(other.into()))).await;
        assert_eq!(world.offset(Position::Latest).await, 10_000);
    });
}

#[test]
fn a_consumer_is_throttled_for_records_that_take_far_more_work_than_bytes() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut builder, long) = (BatchBuilder::default(), format!(r#"{{"text":"{}"}}"#, "a".repeat(2000)));
        (0..1000).for_each(|_| builder.push(0, None, Some(long.as_bytes())));
        write(&mut world.connect().await, produce(builder.finish(Compression::Zstd, None).bytes().clone()))
            .await
            .unwrap();
        let before = simulation.times_reached("log-throttles");
        assert!(batches_for(&world, fetch_columns(0)).await[0].has_columns());
        assert_eq!(simulation.times_reached("log-throttles"), before);
        batches_for(&world, fetch(0)).await;
        assert!(simulation.times_reached("log-throttles") > before);
    });
}

#[test]
fn a_fetch_of_columns_is_limited_by_what_they_expand_to() {
    check_seeds(0..2, async |simulation| {
        let tail_bytes = [0, 64 << 20][simulation.seed() as usize % 2];
        let world = World::start(&simulation, 1, |settings| settings.tail_bytes = tail_bytes).await;
        let mut builder = BatchBuilder::default();
        (0..300_000).for_each(|_| builder.push(0, None, None));
        let batch = builder.finish(Compression::Lz4, None);
        for _ in 0..4 {
            write(&mut world.connect().await, produce(batch.bytes().clone())).await.unwrap();
        }
        assert!(world.cluster.health().await.bytes < 100_000);
        for mut request in [fetch_columns(0), fetch(0)] {
            request.topics[0].partitions[0].partition_max_bytes = i32::MAX;
            let records: i32 = batches_for(&world, request).await.iter().map(Batch::record_count).sum();
            assert!((500_000..MOST_FOOTPRINT / 128).contains(&(records as usize)), "{records}");
        }
    });
}
