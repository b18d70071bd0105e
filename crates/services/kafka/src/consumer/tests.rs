//! Which records of an answer count, wherever the answer starts and ends.

mod old_formats;

use bytes::Bytes;
use kafka_protocol::messages::ProducerId;
use kafka_protocol::messages::fetch_response::{AbortedTransaction, PartitionData};

use super::fetcher::{Committed, committed_batches};
use crate::{BatchBuilder, BatchReader, Compression, HEADER_BYTES, Sequence};

const PLAIN: u8 = 0;
const TRANSACTIONAL: u8 = 0x10;
const MARKER: u8 = 0x30;

/// Each batch's first offset, its number of offsets, its producer and its attributes.
const LOG: [(i64, i32, i64, u8); 14] = [
    (0, 2, 7, TRANSACTIONAL),
    (2, 2, 8, TRANSACTIONAL),
    (4, 2, -1, PLAIN),
    (6, 2, 7, TRANSACTIONAL),
    (8, 1, 7, MARKER),
    (9, 2, 7, TRANSACTIONAL),
    (11, 1, 8, MARKER),
    (12, 1, 7, MARKER),
    (EMPTIED, 3, 9, PLAIN),
    // Compaction has taken offsets 16 to 19, and with them the beginning of this transaction.
    (20, 2, 7, TRANSACTIONAL),
    (22, 1, 7, MARKER),
    (23, 2, 7, TRANSACTIONAL),
    (25, 1, 7, MARKER),
    (26, 2, 7, PLAIN),
];
/// The batch of which compaction has left only the header.
const EMPTIED: i64 = 13;
/// Each aborted transaction's producer, first offset and marker. Brokers promise no order.
const ABORTED: [(i64, i64, i64); 3] = [(7, 23, 25), (7, 0, 8), (7, 17, 22)];
const COMMITTED: [i64; 8] = [2, 3, 4, 5, 9, 10, 26, 27];

#[test]
fn just_the_committed_records_are_read_from_any_offset_in_answers_of_any_size() {
    let sizes = LOG.map(|entry| batch(entry).len());
    for start in 0..28 {
        for limit in *sizes.iter().max().unwrap()..=sizes.iter().sum() {
            let expected = Vec::from_iter(COMMITTED.into_iter().filter(|&offset| offset >= start));
            assert_eq!(read(start, limit), expected, "from {start}, {limit} bytes at a time");
        }
    }
}

fn read(mut offset: i64, limit: usize) -> Vec<i64> {
    let (mut reader, mut offsets) = (BatchReader::default(), Vec::new());
    while offset < 28 {
        let Committed { batches, next_offset, .. } = committed_batches(answer(offset, limit), offset).unwrap();
        for batch in &batches {
            offsets.extend(reader.records(batch, offset).unwrap().map(|record| record.unwrap().offset));
        }
        assert!(next_offset > offset);
        offset = next_offset;
    }
    offsets
}

/// Like Apache Kafka, this starts with the batch that holds `offset`, and cuts the last one short.
fn answer(offset: i64, limit: usize) -> PartitionData {
    let wanted = LOG.into_iter().filter(|&(first, count, ..)| first + i64::from(count) > offset);
    let aborted = ABORTED.into_iter().filter(|&(.., marker)| marker >= offset).map(|(producer, first, _)| {
        AbortedTransaction::default().with_producer_id(ProducerId(producer)).with_first_offset(first)
    });
    PartitionData::default()
        .with_records(Some(Bytes::from_iter(wanted.flat_map(batch).take(limit))))
        .with_aborted_transactions(Some(aborted.collect()))
}

pub(super) fn batch((first, count, producer, attributes): (i64, i32, i64, u8)) -> Vec<u8> {
    let mut builder = BatchBuilder::default();
    (0..count).for_each(|_| builder.push(0, None, None));
    let mut bytes = builder.finish(Compression::None, Some(Sequence { producer, epoch: 0, first: 0 })).bytes().to_vec();
    if first == EMPTIED {
        bytes.truncate(HEADER_BYTES);
        bytes[8..12].copy_from_slice(&(HEADER_BYTES as i32 - 12).to_be_bytes());
        bytes[HEADER_BYTES - 4..].fill(0);
    }
    bytes[..8].copy_from_slice(&first.to_be_bytes());
    bytes[22] = attributes;
    let checksum = crc_fast::crc32_iscsi(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes
}
