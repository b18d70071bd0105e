use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const MAX_RECORD_BYTES: usize = 1 << 20;

fn sample(compression: Compression, count: i64) -> Batch {
    let mut builder = BatchBuilder::default();
    for index in 0..count {
        let value = format!("value {index}");
        builder.push(1_000 - index, (index % 3 > 0).then_some(b"key"), (index % 5 > 0).then_some(value.as_bytes()));
    }
    builder.finish(compression, Some(Sequence { producer: 7, epoch: 0, first: 3 }))
}

/// Changes a batch as a faulty producer would: before the checksum is made.
fn altered(batch: &Batch, change: impl FnOnce(&mut Vec<u8>)) -> Batch {
    let mut bytes = batch.0.to_vec();
    change(&mut bytes);
    builder::seal(&mut bytes);
    Batch(bytes.into())
}

#[test]
fn every_codec_gives_back_the_records_from_the_wanted_offset() {
    let mut reader = BatchReader::default();
    for compression in Compression::ALL {
        let batch = altered(&sample(compression, 20_000), |bytes| _ = Batch::place(bytes, 100));
        assert_eq!(reader.validate(&batch, MAX_RECORD_BYTES), Ok(1_000));
        assert_eq!(batch.next_offset(), 20_100);
        let records: Vec<_> = reader.records(&batch, 105).unwrap().map(Result::unwrap).collect();
        assert_eq!(records.len(), 19_995);
        assert_eq!(records[0], Record { offset: 105, timestamp: 995, key: Some(b"key"), value: None });
        assert_eq!(records[1], Record { offset: 106, timestamp: 994, key: None, value: Some(b"value 6") });
    }
}

#[test]
fn a_batch_that_is_cut_short_is_left_for_the_next_fetch() {
    let batch = sample(Compression::None, 3);
    for cut in 0..batch.0.len() {
        let mut bytes = Bytes::from([&batch.0[..], &batch.0[..cut]].concat());
        assert_eq!(Batch::split_from(&mut bytes), Ok(Some(batch.clone())));
        assert_eq!(Batch::split_from(&mut bytes), Ok(None));
    }
}

#[test]
fn a_control_batch_has_no_records() {
    let batch = altered(&sample(Compression::None, 1), |bytes| bytes[ATTRIBUTES + 1] |= CONTROL as u8);
    assert_eq!(BatchReader::default().records(&batch, 0).unwrap().count(), 0);
}

#[test]
fn a_count_that_lies_is_refused() {
    for claimed in [-1i32, 0, 2, 4, i32::MAX] {
        let batch = altered(&sample(Compression::Lz4, 3), |bytes| {
            bytes[RECORD_COUNT..][..4].copy_from_slice(&claimed.to_be_bytes());
            bytes[LAST_OFFSET_DELTA..][..4].copy_from_slice(&(claimed - 1).to_be_bytes());
        });
        assert!(matches!(BatchReader::default().validate(&batch, MAX_RECORD_BYTES), Err(BatchError::Invalid(_))));
    }
}

#[test]
fn a_bomb_is_refused_before_it_fills_memory() {
    for compression in &Compression::ALL[1..] {
        let mut builder = BatchBuilder::default();
        builder.push(0, None, Some(&vec![0; 8 << 20]));
        let mut reader = BatchReader::with_limit(1 << 20);
        let outcome = reader.validate(&builder.finish(*compression, None), usize::MAX);
        assert!(matches!(outcome, Err(BatchError::TooLarge { .. })), "{compression:?}: {outcome:?}");
        assert!(reader.buffer_bytes() < 2 << 20);
    }
}

#[test]
fn whatever_passes_validation_can_be_read() {
    let mut random = StdRng::seed_from_u64(1);
    let mut reader = BatchReader::with_limit(1 << 20);
    for compression in Compression::ALL {
        let original = sample(compression, 20);
        for _ in 0..20_000 {
            let batch = altered(&original, |bytes| {
                let position = random.random_range(ATTRIBUTES..bytes.len());
                bytes[position] = random.random();
            });
            if reader.validate(&batch, MAX_RECORD_BYTES).is_ok() {
                let offsets = reader.records(&batch, 0).unwrap().map(|record| record.unwrap().offset);
                assert!(offsets.eq(0..batch.next_offset()));
            }
        }
    }
}

/// A batch of one record, which is `body` before it is decompressed.
fn with_body(compression: Compression, body: &[u8]) -> Batch {
    altered(&sample(compression, 1), |bytes| drop(bytes.splice(HEADER_BYTES.., body.iter().copied())))
}

/// Weir can read all of these, and must if Apache Kafka has stored one. But each stops some other client for good.
#[test]
fn what_other_clients_cannot_read_is_refused() {
    let record = |attributes: u8, name: u8| [32, attributes, 0, 0, 1, 12, 7, 7, 7, 7, 7, 7, 2, 2, name, 2, 7];
    let sound = record(0, b'n');
    let lz4 = |blocks: &[&[u8]]| {
        let mut body = sample(Compression::Lz4, 1).0[HEADER_BYTES..][..7].to_vec();
        blocks.iter().for_each(|block| body.extend([&(block.len() as u32).to_le_bytes(), *block].concat()));
        with_body(Compression::Lz4, &[&body[..], &[0; 4]].concat())
    };
    // Seven literals and a match for five more sevens, and then the rest as literals.
    let (matching, last_five) = ([&[0x71], &sound[..7], &[1, 0]].concat(), [&[0x50], &sound[12..]].concat());
    let whole = [&matching[..], &last_five].concat();

    let mut reader = BatchReader::default();
    for batch in [with_body(Compression::None, &sound), lz4(&[&whole])] {
        assert_eq!(reader.validate(&batch, MAX_RECORD_BYTES), Ok(1_000));
    }
    let unreadable = [
        ("an empty block of lz4", lz4(&[&[0], &whole])),
        ("a block of lz4 that ends in a match", lz4(&[&[&matching[..], &[0]].concat(), &last_five])),
        ("a length for a match after lz4's last literals", lz4(&[&[&matching[..], &[0x51], &sound[12..]].concat()])),
        ("a record's attributes", with_body(Compression::None, &record(0xff, b'n'))),
        ("a header's name", with_body(Compression::None, &record(0, 0xff))),
        ("a padded length", with_body(Compression::None, &[&[0xa0, 0], &sound[1..]].concat())),
        ("a length padded twice", with_body(Compression::None, &[&[0xa0, 0x80, 0], &sound[1..]].concat())),
        (
            "a padded count of headers",
            with_body(Compression::None, &[&[34], &sound[1..12], &[0x82, 0], &sound[13..]].concat()),
        ),
        (
            "a time of over 64 bits",
            with_body(Compression::None, &[&[50, 0][..], &[0x80; 9], &[0x7e], &sound[3..]].concat()),
        ),
    ];
    let mut accepted = Vec::new();
    for (name, batch) in unreadable {
        if !matches!(reader.validate(&batch, MAX_RECORD_BYTES), Err(BatchError::Invalid(_))) {
            accepted.push(name);
        }
        let values = Vec::from_iter(reader.records(&batch, 0).unwrap().map(|record| record.unwrap().value));
        assert_eq!(values, [Some(&[7; 6][..])], "{name}");
    }
    assert_eq!(accepted, [""; 0]);
}

/// The sizes of the values that each step gives, and the most that any step cost.
fn read_in_steps(batch: &Batch, reader: &mut BatchReader) -> (Vec<Vec<usize>>, usize) {
    reader.open(batch, 0).unwrap();
    let (mut steps, mut most_work) = (Vec::new(), 0);
    loop {
        let (mut sizes, before) = (Vec::new(), reader.work());
        let progress = reader.step(|record| sizes.push(record.value.map_or(0, <[u8]>::len))).unwrap();
        steps.push(sizes);
        most_work = most_work.max(reader.work() - before);
        if progress == Progress::Finished {
            return (steps, most_work);
        }
    }
}

#[test]
fn steps_give_every_record_and_are_short_however_far_the_batch_expands() {
    let mut random = StdRng::seed_from_u64(1);
    let noise = Vec::from_iter((0..300_000).map(|_| random.random::<u8>()));
    let zeros = vec![0; 1 << 20];
    let values = [vec![&zeros[..]; 8], vec![&[][..]; 50_000], vec![&noise[..]; 2], vec![&noise[..100]; 5_000]].concat();
    // Snappy's bare block cannot be taken apart, but neither can it expand far.
    for compression in [Compression::None, Compression::Gzip, Compression::Lz4, Compression::Zstd] {
        let mut builder = BatchBuilder::default();
        values.iter().for_each(|value| builder.push(0, None, Some(value)));
        let mut reader = BatchReader::with_limit(2 << 20);
        let (steps, most_work) = read_in_steps(&builder.finish(compression, None), &mut reader);
        assert!(steps.concat().into_iter().eq(values.iter().map(|value| value.len())), "{compression:?}");
        assert!(most_work < 2 << 20 && steps.iter().all(|step| step.len() <= 4096), "{compression:?}");
    }
}

#[test]
fn input_that_expands_to_nothing_takes_steps_too() {
    for compression in [Compression::Gzip, Compression::Zstd] {
        let mut nothing = Vec::new();
        compression.compress(&[], &mut nothing);
        let batch = altered(&sample(compression, 1), |bytes| bytes.extend(nothing.repeat(1_000_000 / nothing.len())));
        assert!(read_in_steps(&batch, &mut BatchReader::default()).0.len() > 30, "{compression:?}");
    }
}

#[test]
fn a_reader_owns_up_to_the_window_that_a_batch_asks_for() {
    let batch = altered(&sample(Compression::Zstd, 1), |bytes| {
        // The magic number, no flags, a window of 64 MiB, and 128 KiB of zeros, many times.
        bytes.truncate(HEADER_BYTES);
        bytes.extend([&[0x28, 0xb5, 0x2f, 0xfd, 0, 16 << 3], &[2, 0, 16, 0].repeat(100)[..]].concat());
    });
    let mut reader = BatchReader::default();
    reader.open(&batch, 0).unwrap();
    let _ = reader.step(|_| {});
    assert!(reader.memory_bytes() > 64 << 20);
}

/// What a consumer would get, of a batch that is stored as one.
fn stored(batch: &Batch) -> Result<Batch, BatchError> {
    let mut reader = BatchReader::default();
    let mut validation = Validation::begin(&mut reader, batch, MAX_RECORD_BYTES)?;
    while validation.step(&mut reader)? == Progress::Unfinished {}
    let (mut stored, mut restored) = (Vec::new(), Vec::new());
    Coder::default().store(&[&validation.finish()], 0, batch.max_timestamp(), &mut stored);
    Restorer::default().restore(&Batch(stored.into()), &mut restored)?;
    Ok(Batch(restored.into()))
}

/// As it was sent, each of these stops some other client for good.
#[test]
fn odd_framing_is_stored_as_ordinary_framing() {
    let record = [12, 0, 0, 0, 1, 1, 0];
    let compressed = |compression: Compression, pieces: &[&[u8]]| {
        let mut body = Vec::new();
        pieces.iter().for_each(|piece| compression.compress(piece, &mut body));
        body
    };
    let mut named = flate2::GzBuilder::new().filename(vec![b'n'; 600]).write(Vec::new(), flate2::Compression::fast());
    std::io::Write::write_all(&mut named, &record).unwrap();
    let huge_window = [0x28, 0xb5, 0x2f, 0xfd, 0x80, 20 << 3, 7, 0, 0, 0, 7 << 3 | 1, 0, 0];
    let odd = [
        ("two members", Compression::Gzip, compressed(Compression::Gzip, &[&record[..5], &record[5..]])),
        ("an empty member", Compression::Gzip, compressed(Compression::Gzip, &[&[], &record])),
        ("a long name", Compression::Gzip, named.finish().unwrap()),
        ("a window of 1 GiB", Compression::Zstd, [&huge_window[..], &record].concat()),
    ];
    for (name, compression, body) in odd {
        let ordinary = stored(&with_body(compression, &compressed(compression, &[&record]))).unwrap();
        assert_eq!(stored(&with_body(compression, &body)), Ok(ordinary), "{name}");
    }
}

#[test]
fn a_stored_batch_has_the_header_and_the_records_that_were_sent() {
    let (mut sent_reader, mut stored_reader) = (BatchReader::default(), BatchReader::default());
    for compression in Compression::ALL {
        for count in [1, 100, 100_000] {
            let sent = sample(compression, count);
            let stored = stored(&sent).unwrap();
            assert_eq!(stored.0[ATTRIBUTES..HEADER_BYTES], sent.0[ATTRIBUTES..HEADER_BYTES]);
            assert_eq!(Batch::size_of_first(&stored.0), Some(stored.0.len()));
            assert_eq!(stored_reader.validate(&stored, MAX_RECORD_BYTES), Ok(1_000));
            let records = sent_reader.records(&sent, 0).unwrap().input;
            assert!(stored_reader.records(&stored, 0).unwrap().input == records, "{compression:?}");
            if compression == Compression::Zstd {
                let size = zstd::zstd_safe::get_frame_content_size(&stored.0[HEADER_BYTES..]);
                assert_eq!(size.ok(), Some(Some(records.len() as u64)));
            }
        }
    }
}

#[test]
fn compressing_again_counts_as_work_and_memory() {
    let (batch, mut reader) = (sample(Compression::Zstd, 100_000), BatchReader::default());
    read_in_steps(&batch, &mut reader);
    let (work, memory_bytes) = (reader.work(), reader.memory_bytes());
    reader.validate(&batch, MAX_RECORD_BYTES).unwrap();
    assert!(reader.work() > work + reader.expanded_bytes);
    assert!(reader.memory_bytes() > memory_bytes + stored(&batch).unwrap().0.len());
}
