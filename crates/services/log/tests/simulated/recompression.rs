//! Consumers get what the broker's own compressors wrote.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_kafka::{Batch, BatchBuilder, Compression, ErrorCode, HEADER_BYTES, Position};
use weir_simulator::check_seeds;

use crate::world::*;

/// `batch` with other bytes after its header.
fn with_body(batch: &[u8], compression: Compression, body: &[u8]) -> Bytes {
    let mut batch = [&batch[..HEADER_BYTES], body].concat();
    let length = batch.len() as u32 - 12;
    (&mut batch[8..]).put_u32(length);
    batch[22] = compression as u8;
    resealed(batch.into())
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(1);
    Vec::from_iter((0..bytes).map(|_| random.random()))
}

/// A frame that claims a window of 1 KiB, whatever its matches. libzstd reads it, and Go's clients do not.
fn zstd_with_a_small_window(records: &[u8]) -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 3).unwrap();
    for block in records.chunks(900) {
        std::io::Write::write_all(&mut encoder, block).unwrap();
        std::io::Write::flush(&mut encoder).unwrap();
    }
    let mut frame = encoder.finish().unwrap();
    frame[5] = 0;
    frame
}

#[test]
fn what_is_stored_depends_on_the_records_and_not_on_how_they_were_compressed() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect().await;
        let build = |compression, sequence| {
            let mut builder = BatchBuilder::default();
            builder.push(17, Some(b"key"), Some(&[noise(500), vec![b'a'; 1200], noise(500)].concat()));
            builder.finish(compression, sequence).bytes().clone()
        };
        let body = |compression| build(compression, None).slice(HEADER_BYTES..);
        let (gzip, snappy) = (body(Compression::Gzip), body(Compression::Snappy));
        let odd_bodies = [
            (Compression::Zstd, zstd_with_a_small_window(&body(Compression::None))),
            // A header with a time, which is harmless. Java refuses version 0 of its framing.
            (Compression::Gzip, [&gzip[..4], &[7; 4], &gzip[8..]].concat()),
            (
                Compression::Snappy,
                [&b"\x82SNAPPY\0"[..], &[0; 8], &(snappy.len() as u32).to_be_bytes(), &snappy].concat(),
            ),
        ];
        for (compression, odd_body) in odd_bodies {
            let honest = build(compression, Some(world.new_producer().await));
            let odd = with_body(&honest, compression, &odd_body);
            let offset = write(&mut connection, produce(odd.clone())).await.unwrap();
            assert_eq!(write(&mut connection, produce(odd)).await, Ok(offset), "a retry is recognised");
            assert_eq!(write(&mut connection, produce(build(compression, None))).await, Ok(offset + 1));

            let mut fetched = connection.call(&fetch(offset)).await.unwrap();
            let mut bytes = fetched.responses[0].partitions[0].records.take().unwrap();
            let [odd, other] = [(); 2].map(|()| Batch::split_from(&mut bytes).unwrap().unwrap());
            assert!(odd.bytes()[HEADER_BYTES..] == other.bytes()[HEADER_BYTES..], "{compression:?}");
            for kept in [21..35, 43..HEADER_BYTES] {
                assert_eq!(
                    odd.bytes()[kept.clone()],
                    honest[kept],
                    "all after the checksum is kept, but the append time"
                );
            }
            assert!((0..1000).contains(&(simulation.host().wall_clock_ms() - odd.max_timestamp())));
            assert_eq!(odd.verify_checksum(), Ok(()));
        }
    });
}

/// A batch whose records repeat from further back than the broker's compressor looks, and their size.
fn batch_that_grows() -> (Bytes, usize) {
    let (mut builder, value) = (BatchBuilder::default(), noise(600_000));
    (0..5).for_each(|_| builder.push(0, None, Some(&value)));
    let plain = builder.finish(Compression::None, None).bytes().clone();
    let records = &plain[HEADER_BYTES..];
    let batch = with_body(&plain, Compression::Zstd, &zstd::bulk::compress(records, 9).unwrap());
    assert!(batch.len() < records.len() / 4);
    (batch, records.len())
}

#[test]
fn a_batch_may_not_grow_beyond_the_limit() {
    check_seeds(0..1, async |simulation| {
        let (batch, record_bytes) = batch_that_grows();
        let world = World::start(&simulation, 1, move |settings| settings.max_batch_bytes = record_bytes).await;
        assert_eq!(write(&mut world.connect().await, produce(batch)).await, Err(ErrorCode::MessageTooLarge));
    });
}

#[test]
fn batches_that_outgrow_their_request_are_left_for_the_next() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.max_batch_bytes = 7 << 20).await;
        let mut request = produce(batch_that_grows().0).with_timeout_ms(30_000);
        let batches = &mut request.topic_data[0].partition_data;
        batches.resize(4, batches[0].clone());
        let answers = world.connect().await.call(&request).await.unwrap().responses.remove(0).partition_responses;
        let retry = ErrorCode::RequestTimedOut.code();
        assert_eq!(Vec::from_iter(answers.iter().map(|answer| answer.error_code)), [0, 0, retry, retry]);
        assert_eq!(world.offset(Position::Latest).await, 10);
    });
}

#[test]
fn batches_that_grow_together_do_not_overfill_the_staging_room() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.flush_bytes = 1 << 20).await;
        let (request, mut producers) = (produce(batch_that_grows().0).with_acks(0), Vec::new());
        for _ in 0..10 {
            producers.push(world.connect().await);
        }
        // All have arrived before the first has grown.
        world.leader().await.set_yield_time(Duration::from_millis(1));
        world.set_stores_paused(true);
        for producer in &mut producers {
            producer.send(&request).await.unwrap();
        }
        simulation.sleep(seconds(8)).await;
        world.set_stores_paused(false);
        simulation.sleep(seconds(30)).await;
        assert_eq!(world.offset(Position::Latest).await, 3 * 5, "one is in the flush, and two fill the room");
    });
}
