//! Small batches are stored as one, and consumers get the records that were sent.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::ProduceRequest;
use kafka_protocol::records::{self, Record, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions};
use weir_kafka::{BatchBuilder, Compression, ErrorCode, Sequence};
use weir_simulator::{Simulation, check_seeds};

use crate::world::*;

fn all_at_once(batches: impl IntoIterator<Item = Bytes>) -> ProduceRequest {
    let mut request = produce(Bytes::new());
    let data = request.topic_data[0].partition_data.remove(0);
    request.topic_data[0].partition_data.extend(batches.into_iter().map(|it| data.clone().with_records(Some(it))));
    request
}

fn random_record(simulation: &Simulation, offset: i64) -> Record {
    let field =
        || simulation.chance(0.8).then(|| Bytes::from(vec![offset as u8; simulation.pick(&[0, 1, 70, 70, 70, 5000])]));
    let mut record = RecordBatchDecoder::decode(&mut plain_batch()).unwrap().records.remove(0);
    let timestamp = if simulation.chance(0.01) { i64::MIN } else { simulation.pick(&[-1, 0, 1 << 40]) };
    (record.timestamp, record.key, record.value) = (timestamp, field(), field());
    record.headers.extend((0..simulation.number(0..=2)).map(|number| (format!("header {number}").into(), field())));
    record
}

fn plain_batch() -> Bytes {
    let mut builder = BatchBuilder::default();
    builder.push(0, None, None);
    builder.finish(Compression::None, None).bytes().clone()
}

/// Another library encodes and decodes them. Like some consumers, it has no codecs.
#[test]
fn gathered_records_keep_their_keys_values_headers_timestamps_and_order() {
    check_seeds(0..10, async |simulation| {
        let tail_bytes = simulation.pick(&[0, 64 << 20]);
        let world = World::start(&simulation, 1, |settings| settings.tail_bytes = tail_bytes).await;
        let sent = Vec::from_iter((0..200).map(|offset| random_record(&simulation, offset)));
        let encode = |record: &Record| {
            let (mut bytes, compression) = (BytesMut::new(), records::Compression::None);
            RecordBatchEncoder::encode(&mut bytes, [record], &RecordEncodeOptions { version: 2, compression }).unwrap();
            bytes.freeze()
        };
        world.connect().await.call(&all_at_once(sent.iter().map(encode))).await.unwrap();

        let (mut read, mut batches) = (Vec::new(), 0);
        while read.len() < sent.len() {
            let mut answer = world.connect().await.call(&fetch(read.len() as i64)).await.unwrap();
            let mut bytes = answer.responses[0].partitions[0].records.take().unwrap();
            while !bytes.is_empty() {
                let records = RecordBatchDecoder::decode(&mut bytes).unwrap().records;
                assert!(records[0].timestamp >= 0 || records.len() == 1, "sarama would misread the later timestamps");
                read.extend(records);
                batches += 1;
            }
        }
        assert!(batches < sent.len() && read.len() == sent.len());
        for (offset, (sent, read)) in (0..).zip(sent.iter().zip(&read)) {
            assert_eq!((read.offset, read.timestamp), (offset, sent.timestamp));
            assert_eq!((&read.key, &read.value, &read.headers), (&sent.key, &sent.value, &sent.headers));
        }
    });
}

#[test]
fn readings_that_come_one_by_one_take_little_more_room_than_in_one_batch_and_their_retries_are_known() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let codec = [Compression::None, Compression::Lz4][simulation.seed() as usize % 2];
        let batch_of = |numbers: std::ops::Range<i64>, codec, sequence| {
            let mut builder = BatchBuilder::default();
            for number in numbers {
                let (meter, energy) = (number * 2_654_435_761 % 1_000_000_000_000, number * 7919 % 9000);
                let value = format!(r#"{{"meter":{meter},"at":1798761600,"milli_wh":{energy}}}"#);
                builder.push(number, Some(meter.to_string().as_bytes()), Some(value.as_bytes()));
            }
            builder.finish(codec, sequence).bytes().clone()
        };
        let sequence = |number: i64| Some(Sequence { producer: number % 100, epoch: 1, first: number as i32 / 100 });
        let request = all_at_once((0..1000).map(|it| batch_of(it..it + 1, codec, sequence(it))));
        // The second time, half of them are further back than the last five batches of their producers.
        for _ in 0..2 {
            let answers = world.connect().await.call(&request).await.unwrap().responses.remove(0).partition_responses;
            assert!(answers.iter().map(|answer| answer.base_offset).eq(0..1000));
        }
        let (stored, as_one) = (world.cluster.health().await.bytes, batch_of(0..1000, codec, None).len());
        println!("{codec:?}: {stored} bytes are stored, and one batch has {as_one}");
        assert!(stored < as_one as u64 + 1000 * 10);
    });
}

#[test]
fn a_broker_answers_others_while_it_gathers_many_small_batches() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut hog, mut bystander) = (world.connect().await, world.connect().await);
        let mut builder = BatchBuilder::default();
        (0..100)
            .for_each(|_| builder.push(0, None, Some(format!("{:40}", simulation.number(0..=u64::MAX)).as_bytes())));
        let batch = builder.finish(Compression::Gzip, None).bytes().clone();

        // The batches are checked while another flush is held up, so that all of the time below is their own flush's.
        world.set_stores_paused(true);
        hog.send(&produce(plain_batch())).await.unwrap();
        simulation.sleep(Duration::from_millis(50)).await;
        hog.send(&all_at_once(vec![batch; 2000]).with_timeout_ms(30_000)).await.unwrap();
        simulation.sleep(Duration::from_millis(400)).await;
        world.leader().await.set_yield_time(Duration::from_millis(50));
        world.set_stores_paused(false);
        assert_eq!(fate(&mut hog).await, Ok(0));

        let (flushes, mut answers) = (simulation.times_reached("log-before-staging"), 0);
        while simulation.times_reached("log-before-staging") == flushes && answers < 1000 {
            assert_eq!(write(&mut bystander, produce(Bytes::new())).await, Err(ErrorCode::CorruptMessage));
            answers += 1;
        }
        assert!((5..1000).contains(&answers), "{answers} answers");
        assert_eq!(fate(&mut hog).await, Ok(1));
    });
}
