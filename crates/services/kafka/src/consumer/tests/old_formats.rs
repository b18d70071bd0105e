//! Topics keep records of formats 0 and 1 from before Kafka 0.11, and Kafka 3 still writes them on request.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::consumer::fingerprints::Fingerprints;
use crate::{BatchError, Progress, Salvager};

const APPEND_TIME: u8 = 8;

/// A record's offset and time, and whether it has a value.
type Seen = (i64, i64, bool);

fn message(format: u8, attributes: u8, offset: i64, time: i64, value: Option<&[u8]>) -> Vec<u8> {
    let time = if format == 0 { Vec::new() } else { time.to_be_bytes().to_vec() };
    let length = value.map_or(-1, |value| value.len() as i32).to_be_bytes();
    let body = [&[format, attributes][..], &time, b"\0\0\0\x01k", &length, value.unwrap_or_default()].concat();
    sealed(offset, &body)
}

fn sealed(offset: i64, body: &[u8]) -> Vec<u8> {
    let (length, checksum) = (body.len() as u32 + 4, crc_fast::crc32_iso_hdlc(body));
    [&offset.to_be_bytes()[..], &length.to_be_bytes(), &checksum.to_be_bytes(), body].concat()
}

/// A compressed message that holds one for each of `offsets`.
fn wrapper(format: u8, compression: Compression, attributes: u8, offsets: &[i64]) -> Vec<u8> {
    let base = if format == 0 { 0 } else { offsets[0] };
    let inner = offsets.iter().flat_map(|offset| message(format, 0, offset - base, 1000 + offset, Some(b"v")));
    let mut compressed = Vec::new();
    compression.compress(&Vec::from_iter(inner), &mut compressed);
    if format == 0 && compression == Compression::Lz4 {
        // The first versions of Kafka summed the wrong bytes of the frame's header.
        compressed[6] = (twox_hash::XxHash32::oneshot(0, &compressed[..6]) >> 8) as u8;
    }
    message(format, attributes | compression as u8, offsets[offsets.len() - 1], 7, Some(&compressed))
}

/// Each record from `offset` on, and the offset after them.
fn records(bytes: &[u8], offset: i64) -> Result<(Vec<Seen>, i64), BatchError> {
    let data = PartitionData::default().with_records(Some(Bytes::copy_from_slice(bytes)));
    let (Committed { batches, next_offset, .. }, mut reader, mut found) =
        (committed_batches(data, offset)?, Salvager::default(), Vec::new());
    for batch in batches {
        reader.open(&batch, offset)?;
        while reader.step(|it| found.push((it.offset, it.timestamp, it.value.is_some()))) == Progress::Unfinished {}
    }
    Ok((found, next_offset))
}

/// Each entry with the offset after it. Compaction has left gaps.
fn log(format: u8, compression: Compression) -> [(Vec<u8>, i64); 5] {
    [
        (message(format, 0, 0, 1000, Some(b"v")), 1),
        (message(format, 0, 2, 1002, None), 3),
        (wrapper(format, compression, 0, &[3, 4, 7]), 8),
        (wrapper(format, compression, APPEND_TIME * format, &[9, 10]), 11),
        (batch((11, 1, -1, PLAIN)), 12),
    ]
}

#[test]
fn every_record_is_read_once_from_any_offset_in_answers_of_any_size() {
    for (format, compression) in
        [0, 1].into_iter().flat_map(|it| [Compression::Gzip, Compression::Snappy, Compression::Lz4].map(|c| (it, c)))
    {
        let log = log(format, compression);
        let times = [(0, 1000), (2, 1002), (3, 1003), (4, 1004), (7, 1007), (9, 7), (10, 7)];
        let old = times.map(|(offset, time)| (offset, if format == 0 { -1 } else { time }, offset != 2));
        let sizes = log.each_ref().map(|(entry, _)| entry.len());
        for (start, limit) in
            (0..12).flat_map(|it| (*sizes.iter().max().unwrap()..=sizes.iter().sum()).step_by(3).map(move |l| (it, l)))
        {
            let (mut offset, mut found) = (start, Vec::new());
            while offset < 12 {
                let answer = log.iter().filter(|(_, end)| *end > offset).flat_map(|(entry, _)| entry.clone());
                let (more, next_offset) = records(&Vec::from_iter(answer.take(limit)), offset).unwrap();
                assert!(next_offset > offset);
                found.extend(more);
                offset = next_offset;
            }
            let expected = old.into_iter().chain([(11, 0, false)]).filter(|(offset, ..)| *offset >= start);
            assert_eq!(found, Vec::from_iter(expected), "format {format}, {compression:?}, from {start}");
        }
    }
}

#[test]
fn a_batch_has_its_fingerprint_though_older_records_come_before_it() {
    let mut newer = batch((1, 1, -1, PLAIN));
    newer[12..16].copy_from_slice(&5i32.to_be_bytes());
    let found = Fingerprints::of([message(1, 0, 0, 0, None), newer].concat().into());
    assert!(found.at(2).is_some_and(|it| it.to_string().starts_with("5 1 2 ")));
}

#[test]
fn damage_is_never_read_and_no_message_makes_the_reader_panic() {
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..20_000 {
        let compression = Compression::ALL[1 + round % 3];
        let (mut entry, _) = log(random.random_range(0..2), compression)[random.random_range(0..4)].clone();
        let place = random.random_range(17..entry.len());
        entry[place] ^= random.random_range(1..=255);
        assert_eq!(records(&entry, 0), Err(BatchError::Corrupt("its checksum does not match")));
        _ = records(&sealed(random.random::<i64>() >> random.random_range(0..64), &entry[16..]), 0);
    }
}
