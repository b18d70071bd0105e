//! Reads whatever batch Apache Kafka has accepted. A job cannot refuse one, or it would stop for good.
//!
//! Kafka checks less than Weir's log does: not the offsets inside a plain batch, not what follows the last record, and
//! not how large a record is once it is expanded.

use super::expander::Expander;
use super::reader::{STEP_RECORDS, STEP_WORK};
use super::records::{Cursor, is_cut_short};
use super::{Batch, BatchError, BatchReader, Compression, HEADER_BYTES, Progress, Record, Records, varint};

/// A few kilobytes can expand to a record that no worker has room for. Weir's log takes a quarter of this at most.
const LONGEST_RECORD: usize = 64 << 20;

/// The value of a record that cannot be read. Null would pass for a deletion, which a job may well ignore, and no
/// bytes for a message of defaults. These are neither UTF-8, JSON nor Protocol Buffers.
pub const UNREADABLE: &[u8] = b"\xff\xff this record is too long or malformed";

/// Reads batches in steps, like a [`BatchReader`], and gives exactly as many records as each batch claims.
///
/// Their offsets rise, and lie within the batch's. A record that cannot be read has no key, and the value [`UNREADABLE`].
#[derive(Default)]
pub struct Salvager {
    reader: BatchReader,
    /// The lowest offset that the next record can have, and the offset after the batch.
    free_offsets: std::ops::Range<i64>,
    max_timestamp: i64,
    /// What has yet to be expanded of a record that is too long.
    bytes_to_pass: usize,
    has_warned: bool,
}

impl Salvager {
    /// Makes the next steps give the records of `batch` whose offset is `from_offset` or more.
    pub fn open(&mut self, batch: &Batch, from_offset: i64) -> Result<(), BatchError> {
        batch.compression()?;
        let (free_offsets, count) = (batch.base_offset()..batch.next_offset(), i64::from(batch.record_count()));
        if count < 0 || count > free_offsets.end.saturating_sub(free_offsets.start) {
            return Err(BatchError::Invalid("it has more records than offsets"));
        }
        // All that can still fail is the codec's header, which leaves a reader that has no bytes.
        _ = self.reader.open(batch, from_offset);
        (self.free_offsets, self.max_timestamp) = (free_offsets, batch.max_timestamp());
        (self.bytes_to_pass, self.has_warned) = (0, false);
        Ok(())
    }

    /// Lets go of the open batch.
    pub fn close(&mut self) {
        self.reader.close();
    }

    /// What the open batch has [cost](BatchReader::work) so far.
    pub fn work(&self) -> usize {
        self.reader.work
    }

    /// Gives `visit` the next records of the open batch: a few thousand at most, and perhaps none.
    #[inline]
    pub fn step(&mut self, visit: impl FnMut(Record<'_>)) -> Progress {
        self.step_while(|| true, visit)
    }

    /// The same, for only as long as the visitor `has_room`.
    #[inline]
    pub fn step_while(&mut self, has_room: impl Fn() -> bool, mut visit: impl FnMut(Record<'_>)) -> Progress {
        if self.reader.is_drained {
            self.expand();
        }
        let (mut cursor, mut input) = (self.reader.cursor, self.reader.unread());
        let (before, last) = (input.len(), cursor.remaining.saturating_sub(STEP_RECORDS));
        let (has_more, mut is_drained) = (self.reader.has_more_to_expand(), false);
        while cursor.remaining > last && before - input.len() < STEP_WORK && has_room() {
            let is_too_long = input.len() > LONGEST_RECORD && size_of_record(input) > Some(LONGEST_RECORD);
            let mut record = match if is_too_long { None } else { cursor.parse(&mut input) } {
                Some((record, _)) => record,
                None => {
                    let size = size_of_record(input);
                    is_drained = has_more && is_cut_short(input);
                    if is_drained && size.is_none_or(|size| size <= LONGEST_RECORD) {
                        break;
                    }
                    // Without its size, nothing after it can be found either.
                    let size = size.unwrap_or(usize::MAX);
                    self.bytes_to_pass = self.bytes_to_pass.saturating_add(size.saturating_sub(input.len()));
                    (input, cursor.remaining) = (input.get(size..).unwrap_or_default(), cursor.remaining - 1);
                    if !std::mem::replace(&mut self.has_warned, true) {
                        let offset = self.free_offsets.start;
                        tracing::warn!("a record at offset {offset} is too long or malformed, and cannot be read");
                    }
                    Record { offset: i64::MIN, timestamp: self.max_timestamp, key: None, value: Some(UNREADABLE) }
                }
            };
            // Only a compacted batch has offsets to spare. In any other, this numbers the records by their place.
            let highest = self.free_offsets.end - 1 - i64::from(cursor.remaining);
            record.offset = record.offset.min(highest).max(self.free_offsets.start);
            self.free_offsets.start = record.offset + 1;
            if record.offset >= cursor.from_offset {
                visit(record);
            }
        }
        let (read, reader) = (before - input.len(), &mut self.reader);
        (reader.cursor, reader.position, reader.is_drained) = (cursor, reader.position + read, is_drained);
        reader.work += if reader.expander.is_some() { 0 } else { read };
        if cursor.remaining > 0 { Progress::Unfinished } else { Progress::Finished }
    }

    fn expand(&mut self) {
        let reader = &mut self.reader;
        reader.discard_what_was_read();
        // What came before the fault is sound, and is often all of the records.
        if reader.expand(STEP_WORK).is_err() {
            reader.expander = Some(Expander::Finished);
        }
        let passed = self.bytes_to_pass.min(reader.unread().len());
        (reader.position, self.bytes_to_pass) = (reader.position + passed, self.bytes_to_pass - passed);
    }
}

impl Batch {
    /// Whether a [`Salvager`] gives any of its records another offset than the record's own. Compaction would change
    /// those, so nobody can go on from the middle of such a batch.
    pub fn is_misnumbered(&self) -> bool {
        // Apache Kafka numbers the records of a compressed batch itself.
        let (Ok(Compression::None), Ok(cursor)) = (self.compression(), Cursor::new(self, i64::MIN)) else {
            return false;
        };
        let mut free = self.base_offset()..self.next_offset();
        !Records { input: &self.0[HEADER_BYTES..], cursor }.all(|record| {
            let offset = record.ok().map(|record| record.offset).filter(|offset| free.contains(offset));
            offset.inspect(|offset| free.start = offset + 1).is_some()
        })
    }
}

/// That of the record which begins `input`, with the field that says it.
fn size_of_record(input: &[u8]) -> Option<usize> {
    let mut rest = input;
    let length = usize::try_from(varint::read_short(&mut rest, &mut false)?).ok()?;
    Some(input.len() - rest.len() + length)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::super::compression::JAVA_SNAPPY_HEADER;
    use super::super::{BatchBuilder, LAST_OFFSET_DELTA, LEADER_EPOCH, LENGTH, builder};
    use super::*;

    /// Each has its offset's delta, and the length of its value.
    fn records(all: &[(i64, usize)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for &(delta, length) in all {
            let mut fields = vec![0];
            [0, delta, -1, length as i64].into_iter().for_each(|field| varint::write(&mut fields, field));
            fields.resize(fields.len() + length + 1, 0);
            varint::write(&mut bytes, fields.len() as i64);
            bytes.extend(fields);
        }
        bytes
    }

    /// At offset 100, with the header of `count` records that take `offsets`.
    fn batch(compression: Compression, (count, offsets): (usize, i32), body: &[u8]) -> Batch {
        let mut builder = BatchBuilder::default();
        (0..count).for_each(|_| builder.push(0, None, Some(&[0; 1000])));
        let mut bytes = [&builder.finish(compression, None).0[..HEADER_BYTES], body].concat();
        let length = (bytes.len() - LEADER_EPOCH) as i32;
        bytes[LENGTH..LEADER_EPOCH].copy_from_slice(&length.to_be_bytes());
        bytes[LAST_OFFSET_DELTA..][..4].copy_from_slice(&(offsets - 1).to_be_bytes());
        Batch::place(&mut bytes, 100);
        builder::seal(&mut bytes);
        Batch(bytes.into())
    }

    fn read(batch: &Batch, from_offset: i64) -> Vec<(i64, Option<usize>)> {
        let (mut reader, mut found) = (Salvager::default(), Vec::new());
        reader.open(batch, from_offset).unwrap();
        while reader.step(|record| found.push((record.offset, record.value.map(<[u8]>::len)))) == Progress::Unfinished {
            assert!(reader.reader.buffer_bytes() < 4 << 20);
        }
        found
    }

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(bytes).unwrap();
        encoder.finish().unwrap()
    }

    #[test]
    fn offsets_rise_within_the_batch_whatever_its_records_say() {
        for (deltas, offsets, expected) in [
            ([1_000_000, 1_000_001, 1_000_002], 3, [100, 101, 102]),
            ([0, 0, 0], 3, [100, 101, 102]),
            ([2, -7, 1], 3, [100, 101, 102]),
            ([1, 4, 8], 10, [101, 104, 108]),
            ([4, 4, 99], 10, [104, 105, 109]),
        ] {
            let batch = batch(Compression::None, (3, offsets), &records(&deltas.map(|delta| (delta, 1))));
            assert_eq!(read(&batch, 0), expected.map(|offset| (offset, Some(1))));
            assert_eq!(read(&batch, expected[1] + 1), [(expected[2], Some(1))]);
            assert_eq!(batch.is_misnumbered(), deltas.map(|delta| 100 + delta) != expected);
        }
    }

    #[test]
    fn all_is_read_that_the_consumer_of_apache_kafka_reads() {
        let plain = records(&[(0, 5), (1, 6)]);
        let snappy = |bytes: &[u8]| {
            let block = snap::raw::Encoder::new().compress_vec(bytes).unwrap();
            [JAVA_SNAPPY_HEADER, &(block.len() as u32).to_be_bytes(), &block].concat()
        };
        let lz4_start = [&b"\x04\x22\x4d\x18\x60\x40\x82"[..], &(plain.len() as u32 | 1 << 31).to_le_bytes()].concat();
        for (compression, parts) in [
            (Compression::Gzip, vec![gzip(&plain), vec![0; 16]]),
            (Compression::Snappy, vec![snappy(&plain[..9]), snappy(&plain[9..])]),
            (Compression::Lz4, vec![lz4_start, plain.clone(), vec![0; 20]]),
        ] {
            let batch = batch(compression, (2, 2), &parts.concat());
            assert_eq!(read(&batch, 0), [(100, Some(5)), (101, Some(6))], "{compression:?}");
            assert!(BatchReader::default().validate(&batch, 1000).is_err(), "Weir's own log is as strict as ever");
        }
    }

    #[test]
    fn a_record_that_is_too_long_or_unreadable_is_marked_and_hides_no_other() {
        let marked = Some(UNREADABLE.len());
        let long = records(&[(0, 1), (1, LONGEST_RECORD), (2, 3)]);
        let malformed = [records(&[(0, 1)]), vec![2, 0], records(&[(2, 3)])].concat();
        for (compression, body) in
            [(Compression::Gzip, gzip(&long)), (Compression::None, long), (Compression::None, malformed)]
        {
            assert_eq!(read(&batch(compression, (3, 3), &body), 0), [(100, Some(1)), (101, marked), (102, Some(3))]);
        }
        for compression in Compression::ALL {
            assert_eq!(read(&batch(compression, (2, 2), &[0xff; 40]), 0), [(100, marked), (101, marked)]);
        }
    }
}
