//! Record batches, in every codec, as a broker checks them and a worker reads them.
//!
//! Instrument: `weir-kafka`.

use bytes::Bytes;
use weir_fuzz::{Limit, Target};
use weir_kafka::{
    Batch, BatchBuilder, BatchError, BatchReader, Coder, Compression, HEADER_BYTES, Progress, Record, Restorer,
    Validation,
};

/// A batch may expand without end, so time and memory must be in proportion to the work that its reader reports. This
/// is where a broker would begin to throttle.
const WORK_PER_BYTE: usize = 64;

#[test]
fn batches() {
    let target =
        Target::new("kafka-batch").limit(Limit { memory_bytes: 3 << 20, memory_per_byte: 512, ..Limit::DEFAULT });
    target.seeds(seeds()).run(|input| {
        let Some(batch) = sealed(input) else { return };
        let (mut reader, mut passes) = (BatchReader::default(), 1);
        let verdict = Validation::begin(&mut reader, &batch, 1 << 20).and_then(|mut validation| {
            passes += usize::from(validation.recompresses());
            let progress = within_price(&mut reader, &batch, passes, |reader| validation.step(reader))?;
            Ok((progress == Progress::Finished).then(|| validation.finish()))
        });

        if batch.has_columns() {
            return assert!(verdict.is_err(), "only a broker may make columns");
        }
        let mut stepped = Vec::new();
        let reading = reader.open(&batch, i64::MIN).and_then(|()| {
            within_price(&mut reader, &batch, passes, |reader| reader.step(|record| stepped.push(summary(record))))
        });
        if let Ok(Some(valid)) = verdict {
            assert_eq!(reading, Ok(Progress::Finished), "what a broker accepts, a worker can read");
            assert_eq!(stepped.len(), batch.record_count() as usize);
            let (mut stored, mut restored) = (Vec::new(), Vec::new());
            Coder::default().store(&[&valid], batch.base_offset(), batch.max_timestamp(), &mut stored);
            for batch in Batch::all_in(stored.clone().into()) {
                Restorer::default().restore(&batch, &mut restored).unwrap();
            }
            for bytes in [batch.bytes().clone(), stored.into(), restored.into()] {
                let mut read = Vec::new();
                for batch in Batch::all_in(bytes) {
                    read.extend(reader.records(&batch, i64::MIN).unwrap().map(|record| summary(record.unwrap())));
                }
                assert_eq!(read, stepped);
            }
        }
    });
}

/// These come only from the log. Still, nothing in one may harm its reader.
#[test]
fn batches_of_columns() {
    let stored = seeds().into_iter().filter_map(|seed| {
        let (mut reader, mut bytes) = (BatchReader::default(), Vec::new());
        let mut validation = Validation::begin(&mut reader, &sealed(&seed)?, 1 << 20).ok()?;
        while validation.step(&mut reader).ok()? == Progress::Unfinished {}
        Coder::default().store(&[&validation.finish()], 0, 0, &mut bytes);
        Some(bytes)
    });
    Target::new("kafka-columns").limit(Limit { memory_bytes: 16 << 20, ..Limit::DEFAULT }).seeds(stored).run(|input| {
        let (Some(batch), mut restored) = (sealed(input).filter(Batch::has_columns), Vec::new()) else { return };
        if Restorer::default().restore(&batch, &mut restored).is_ok() {
            assert!(restored.len() <= batch.restored_size());
            let count = |batch| BatchReader::default().records(&batch, i64::MIN).unwrap().flatten().count() as i32;
            assert_eq!(Batch::all_in(restored.into()).map(count).sum::<i32>(), batch.record_count());
        }
    });
}

fn within_price(
    reader: &mut BatchReader,
    batch: &Batch,
    passes: usize,
    mut step: impl FnMut(&mut BatchReader) -> Result<Progress, BatchError>,
) -> Result<Progress, BatchError> {
    loop {
        let progress = step(reader)?;
        if progress == Progress::Finished || reader.work() > passes * WORK_PER_BYTE * batch.bytes().len() {
            return Ok(progress);
        }
    }
}

fn summary(Record { offset, timestamp, key, value }: Record<'_>) -> u32 {
    let pieces = [&offset.to_be_bytes(), &timestamp.to_be_bytes(), key.unwrap_or(b"null"), value.unwrap_or(b"null")];
    crc_fast::crc32_iscsi(&pieces.concat())
}

/// Mends the length and the checksum, which a fuzzer would never get right.
fn sealed(input: &[u8]) -> Option<Batch> {
    let mut bytes = Some(input.to_vec()).filter(|bytes| bytes.len() >= HEADER_BYTES)?;
    bytes[8..12].copy_from_slice(&(input.len() as u32 - 12).to_be_bytes());
    bytes[17..21].copy_from_slice(&crc_fast::crc32_iscsi(&input[21..]).to_be_bytes());
    Batch::split_from(&mut Bytes::from(bytes)).ok()?
}

fn seeds() -> Vec<Vec<u8>> {
    let build = |compression, count: i64, value: &[u8]| {
        let mut builder = BatchBuilder::default();
        (0..count).for_each(|index| builder.push(index, (index % 2 == 0).then_some(b"key"), Some(value)));
        builder.finish(compression, None).bytes().to_vec()
    };
    let shapes: [(i64, &[u8]); 3] = [(1, b"one"), (30, b"{\"meter\":17}"), (2, &[0; 200_000])];
    let mut seeds =
        Vec::from_iter(Compression::ALL.iter().flat_map(|&codec| shapes.map(|(n, it)| build(codec, n, it))));
    seeds.retain(|seed| seed.len() < 4096);

    let bare = build(Compression::Snappy, 3, b"value");
    let (header, block) = bare.split_at(HEADER_BYTES);
    seeds.push([header, b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01", &(block.len() as u32).to_be_bytes(), block].concat());
    let with_a_header = [20, 0, 0, 0, 1, 1, 2, 2, b'a', 2, b'b'];
    seeds.push([&build(Compression::None, 1, b"")[..HEADER_BYTES], &with_a_header].concat());
    seeds
}
