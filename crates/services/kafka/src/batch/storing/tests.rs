use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_runtime::faults::{Observer, observe};

use super::super::{BatchBuilder, BatchError, BatchReader, Progress, Restorer, Validation};
use super::*;

/// A record's offset, timestamp, key, value and headers.
type Owned = (i64, i64, [Option<Vec<u8>>; 3]);

fn validated(batch: &Batch) -> Result<Storable, BatchError> {
    let mut reader = BatchReader::default();
    let mut validation = Validation::begin(&mut reader, batch, 1 << 20)?;
    while validation.step(&mut reader)? == Progress::Unfinished {}
    Ok(validation.finish())
}

fn stored(sent: &[Batch]) -> Vec<Batch> {
    let (valid, mut bytes) = (Vec::from_iter(sent.iter().map(|batch| validated(batch).unwrap())), Vec::new());
    let end = Coder::default().store(&Vec::from_iter(&valid), 0, 77, &mut bytes);
    let stored = Vec::from_iter(Batch::all_in(bytes.into()));
    assert_eq!(stored.last().unwrap().next_offset(), end);
    let footprint: u32 = valid.iter().map(|batch| batch.footprint).sum();
    assert_eq!(stored.iter().map(Batch::noted_footprint).sum::<usize>(), footprint as usize);
    stored
}

fn restored(batch: &Batch) -> Batch {
    let mut bytes = Vec::new();
    Restorer::default().restore(batch, &mut bytes).unwrap();
    assert!(bytes.len() <= batch.restored_size());
    Batch(bytes.into())
}

fn records_of(batches: &[Batch]) -> Vec<Owned> {
    let (mut reader, mut all) = (BatchReader::default(), Vec::new());
    for batch in batches {
        reader.open(batch, 0).unwrap();
        let mut progress = Progress::Unfinished;
        while progress == Progress::Unfinished {
            let step = reader.step_with_extras(|Record { offset, timestamp, key, value }, extras| {
                all.push((offset, timestamp, [key, value, Some(extras.headers)].map(|it| it.map(Vec::from))));
                Ok(())
            });
            progress = step.unwrap();
        }
    }
    all
}

fn push_reading(random: &mut StdRng, builder: &mut BatchBuilder, headers: Option<&[u8]>) {
    let (meter, energy) = ((random.random::<u64>() >> 1).to_string(), random.random_range(-500..3000));
    let value = format!(r#"{{"meter":{meter},"at":1798761600,"milli_wh":{energy}}}"#);
    let parts = Parts { key: Some(meter.as_bytes()), value: Some(value.as_bytes()), headers };
    builder.push_parts((1 << 40) + builder.size() as i64 / 1000, parts);
}

fn readings(random: &mut StdRng, count: usize, codec: Compression) -> Batch {
    let mut builder = BatchBuilder::default();
    (0..count).for_each(|_| push_reading(random, &mut builder, None));
    builder.finish(codec, None)
}

/// One of a few shapes, whose tokens often begin alike, and are often its key.
fn push_event(random: &mut StdRng, builder: &mut BatchBuilder, longest_note: usize) {
    let [one, other] = [(); 2].map(|()| match random.random_range(0..4) {
        0 => format!("\"customer-{}\"", random.random_range(0..30)),
        1 => random.random_range(999_990..1_000_010).to_string(),
        _ => ["null", "-1.50", "\"\""].choose(random).unwrap().to_string(),
    });
    let value = match random.random_range(0..40) {
        0 => format!(r#"{{"note":"{}"}}"#, "n".repeat(random.random_range(0..longest_note))),
        1..5 => ["", "{}"].choose(random).unwrap().to_string(),
        5..15 => format!("{one},{other}"),
        _ => format!(r#"{{"a name that is longer than most are, by far":{one},"b":{other},"last":[]}}"#),
    };
    let key = *[Some(&*one), Some(one.trim_matches('"')), Some(&other), None].choose(random).unwrap();
    let headers = [&b"\x02\x08type\x02a"[..], b"\x02\x08type\x02b"].get(random.random_range(0..3)).copied();
    builder.push_parts(1, Parts { key: key.map(str::as_bytes), value: Some(value.as_bytes()), headers });
}

/// Readings, which from some point on may be followed by other records, and by those that do not suit columns.
fn any_batch(random: &mut StdRng) -> Batch {
    let (mut builder, count) = (BatchBuilder::default(), *[1, 1, 2, 3, 40, 150, 700, 9000].choose(random).unwrap());
    let (turn, oddity) = (random.random_range(0..count), random.random_range(0..12));
    for number in 0..count {
        match if number < turn { u8::MAX } else { oddity } {
            0 => builder.push(*[-1, i64::MIN, 1 << 43, i64::MAX].choose(random).unwrap(), None, Some(b"1")),
            1 if number == turn => builder.push(0, None, Some(&vec![b'1'; LARGEST_RECORD + number % 2])),
            2 => builder.push(0, Some(b""), Some(&random.random::<[u8; 30]>())),
            3 => builder.push(random.random_range(0..1 << 43), None, None),
            4 => push_reading(random, &mut builder, Some(&[2, 2, b'a', 2, number as u8])),
            5..9 => push_event(random, &mut builder, [10, 300, 8000, 40_000][usize::from(oddity) - 5]),
            _ => push_reading(random, &mut builder, None),
        }
    }
    builder.finish(*Compression::ALL.get(random.random_range(0..8)).unwrap_or(&Compression::Lz4), None)
}

#[test]
fn any_batches_give_every_reader_the_records_that_were_sent() {
    let mut counts = [0; 2];
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let sent = Vec::from_iter((0..random.random_range(1..12)).map(|_| any_batch(random)));
        let expected = Vec::from_iter((0..).zip(records_of(&sent)).map(|(offset, it)| (offset, it.1, it.2)));
        let stored = stored(&sent);
        let restored = Vec::from_iter(stored.iter().map(restored));
        assert!(records_of(&stored) == expected && records_of(&restored) == expected, "seed {seed}");
        for (stored, restored) in stored.iter().zip(&restored) {
            counts[usize::from(stored.has_columns())] += 1;
            assert_eq!((stored.verify_checksum(), restored.max_timestamp()), (Ok(()), 77));
            validated(restored).expect("it is as sound as a producer's batch must be");
            let is_known = |codec| codec == Compression::None || sent.iter().any(|it| it.compression() == Ok(codec));
            assert!(is_known(restored.compression().unwrap()), "seed {seed}");
        }
    }
    assert!(counts.iter().all(|&count| count > 30), "{counts:?}");
}

#[test]
fn a_reading_takes_ten_bytes_however_it_was_batched() {
    let random = &mut StdRng::seed_from_u64(1);
    let size = |batches: &[Batch]| batches.iter().map(|batch| batch.0.len()).sum::<usize>();
    let as_one = readings(random, 5000, Compression::Lz4);
    for (count, codec) in
        [(1, Compression::None), (1, Compression::Lz4), (50, Compression::Gzip), (5000, Compression::Lz4)]
    {
        let stored = stored(&Vec::from_iter((0..5000 / count).map(|_| readings(random, count, codec))));
        assert!(size(&stored) < 5000 * 10 && stored.len() <= 3, "{count}, {codec:?}: {}", size(&stored));
        let served = size(&Vec::from_iter(stored.iter().map(restored)));
        assert!(codec == Compression::None || served < as_one.0.len() * 5 / 4, "{count}, {codec:?}: {served}");
    }
}

#[test]
fn small_batches_of_binary_values_are_served_as_well_compressed_as_they_came() {
    let (random, mut builder) = (&mut StdRng::seed_from_u64(1), BatchBuilder::default());
    let words = [&b"\x0a\x05north"[..], b"\x12\x0bsouth-south", b"\x1a\x07eastern"];
    let sent = [(); 10].map(|()| {
        (0..50).for_each(|_| builder.push(0, None, Some(&[(); 9].map(|()| *words.choose(random).unwrap()).concat())));
        builder.finish(Compression::Lz4, None)
    });
    let [stored] = &stored(&sent)[..] else { panic!("they were not gathered") };
    assert!(restored(stored).0.len() < sent.iter().map(|batch| batch.0.len()).sum());
}

#[test]
fn noise_and_lone_records_are_stored_as_they_were_sent() {
    let (random, mut builder) = (&mut StdRng::seed_from_u64(1), BatchBuilder::default());
    (0..1000).for_each(|_| builder.push(0, None, Some(&random.random::<[u8; 100]>())));
    for sent in [builder.finish(Compression::Lz4, None), readings(random, 1, Compression::None)] {
        assert_eq!(stored(std::slice::from_ref(&sent))[0].0[HEADER_BYTES..], sent.0[HEADER_BYTES..]);
    }
}

#[test]
fn a_batch_of_columns_is_not_valid_from_a_producer() {
    let stored = stored(&[readings(&mut StdRng::seed_from_u64(1), 10, Compression::None)]);
    assert_eq!(validated(&stored[0]).err(), Some(BatchError::UnknownCodec(crate::batch::columns::CODEC)));
}

#[test]
fn restoring_a_small_batch_that_expands_far_is_bounded_and_priced() {
    let (mut builder, value) = (BatchBuilder::default(), format!(r#"{{"text":"{}"}}"#, "a".repeat(1000)));
    (0..10_000).for_each(|_| builder.push(0, None, Some(value.as_bytes())));
    for batch in stored(&[builder.finish(Compression::None, None)]) {
        let work = Restorer::default().restore(&batch, &mut Vec::new()).unwrap();
        let content_bytes = batch.record_count() as usize * value.len();
        assert!(batch.0.len() < 2000 && batch.noted_footprint() > content_bytes);
        assert!((content_bytes..weir_columns::MOST_BYTES).contains(&work));
    }
}

#[test]
fn records_that_columns_would_change_are_stored_without_them() {
    struct Planted;
    impl Observer for Planted {
        fn is_planted(&self, name: &'static str) -> bool {
            name == "columns-trust-keys"
        }
        fn reached(&self, _: &'static str) {}
        fn crash_point(&self, _: &'static str) {}
    }
    observe(Some(Rc::new(Planted)));
    let codecs = [Compression::None, Compression::Lz4, Compression::Gzip, Compression::Snappy, Compression::Zstd];
    for (codec, count) in codecs.into_iter().flat_map(|codec| [(codec, 20), (codec, 20_000)]) {
        let (random, mut builder) = (&mut StdRng::seed_from_u64(1), BatchBuilder::default());
        (0..count).for_each(|_| push_reading(random, &mut builder, None));
        let value = Some(&br#"{"meter":1,"at":2.5,"milli_wh":3}"#[..]);
        builder.push_parts(1 << 40, Parts { key: Some(b"another"), value, headers: None });
        let sent = [builder.finish(codec, None)];
        assert!(records_of(&stored(&sent)) == records_of(&sent), "{count} records in {codec:?} have changed");
    }
}
