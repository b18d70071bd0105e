//! A page of the index that a rewrite has cut knows neither the size nor the highest timestamp of its rest. Retention
//! and searches must still agree with a plain list of the records.

use std::time::Duration;

use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{DeleteRecordsRequest, ListOffsetsRequest};
use weir_catalog::log::MeasureLog;
use weir_kafka::{BatchBuilder, Compression, Connection, Position};
use weir_log::{LogLimits, LogPolicy, Settings};
use weir_simulator::{Simulation, check_seeds};

use crate::topics::configure;
use crate::world::*;

/// A record's timestamp, and the size of its value.
type Sent = (i64, usize);

async fn start(simulation: &Simulation, retention_bytes: &str) -> (World, Connection) {
    let policy = LogPolicy { page_entries: simulation.pick(&[2, 3, 8]), recode_ms: 4_000, ..LogPolicy::default() };
    let segment_bytes = simulation.pick(&[10_000, 1 << 20]);
    let adjust = |settings: &mut Settings| {
        (settings.segment_bytes, settings.tail_bytes, settings.rewrite_interval) = (segment_bytes, 0, seconds(3));
    };
    let world = World::start_with(simulation, 1, policy, LogLimits::default(), adjust).await;
    // One that outlasts the cluster's retention is copied to segments, and the other is recoded.
    let age = simulation.pick(&["-1", "3600000"]);
    configure(&world, &[("retention.ms", age), ("retention.bytes", retention_bytes)]).await.unwrap();
    let connection = world.connect().await;
    (world, connection)
}

/// Sends one record that cannot be compressed.
async fn send(world: &World, connection: &mut Connection, sent: &mut Vec<Sent>, (timestamp, bytes): Sent) {
    let value = Vec::from_iter((0..bytes).map(|_| world.simulation.number(0..=255) as u8));
    let mut builder = BatchBuilder::default();
    builder.push(timestamp, None, Some(&value));
    let request = produce(builder.finish(Compression::None, None).bytes().clone());
    assert_eq!(write(connection, request).await, Ok(sent.len() as i64));
    sent.push((timestamp, bytes));
    world.simulation.sleep(world.simulation.duration(Duration::ZERO..seconds(1) / 2)).await;
}

#[test]
fn retention_by_size_keeps_that_much_however_uneven_the_records() {
    const LIMIT: usize = 40_000;
    /// More than a batch's header and its note, which count too.
    const OVERHEAD: usize = 150;
    check_seeds(0..20, async |simulation| {
        let ((world, mut connection), mut sent) = (start(&simulation, &LIMIT.to_string()).await, Vec::new());
        let mut start = 0;
        for bytes in [4_000, 1].repeat(15) {
            for _ in 0..simulation.number(1..=20) {
                send(&world, &mut connection, &mut sent, (0, bytes)).await;
                start = world.offset(Position::Earliest).await as usize;
                let kept: usize = sent[start..].iter().map(|(_, bytes)| bytes + OVERHEAD).sum();
                assert!(start == 0 || kept >= LIMIT, "only {kept} bytes are left");
            }
        }
        assert!(start > sent.len() / 3, "only {start} of {} records are deleted", sent.len());
    });
}

#[test]
fn a_search_by_time_finds_the_first_record_that_is_so_late() {
    check_seeds(0..20, async |simulation| {
        let ((world, mut connection), mut sent) = (start(&simulation, "-1").await, Vec::new());
        for number in 0..200 {
            let lead = simulation.pick(&[0, 0, 0, 0, 0, 40]);
            send(&world, &mut connection, &mut sent, (number + lead, 1)).await;
            // What is left of a page that was cut then comes first.
            let offset = world.cluster.query(MeasureLog).await.recoded_offsets as i64;
            let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
            let topic = DeleteRecordsTopic::default().with_name(topic_name(TOPIC)).with_partitions(partitions);
            connection.call(&DeleteRecordsRequest::default().with_topics(vec![topic])).await.unwrap();
            let start = world.offset(Position::Earliest).await;
            for _ in 0..8 {
                let wanted = (number + 45 - simulation.number(0..=70) as i64).max(0);
                let partition = ListOffsetsPartition::default().with_timestamp(wanted);
                let topic = ListOffsetsTopic::default().with_name(topic_name(TOPIC)).with_partitions(vec![partition]);
                let answer = connection.call(&ListOffsetsRequest::default().with_topics(vec![topic])).await.unwrap();
                let answer = &answer.topics[0].partitions[0];
                let first = (start..=number).find(|&offset| sent[offset as usize].0 >= wanted).unwrap_or(-1);
                assert_eq!((answer.error_code, answer.offset), (0, first), "for {wanted}, from {start}");
            }
        }
    });
}
