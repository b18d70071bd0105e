//! All that a broker must check before it stores a producer's batch, so that no consumer can choke on it.

use super::recompressor::Recompressor;
use super::records::{Extras, nullable_bytes};
use super::{Batch, BatchError, BatchReader, Progress, Record, varint};

/// The largest [footprint](Validation::footprint) of a batch, and of all the batches in the answer to a fetch.
pub const MOST_FOOTPRINT: usize = 128 << 20;
/// Roughly what a consumer allocates for each record and each header, besides their bytes.
const RECORD_FOOTPRINT: usize = 128;
const HEADER_FOOTPRINT: usize = 32;
/// A record's length, attributes, timestamp and offset, and the lengths of its key and value, take at most this.
const FRAMING_BYTES: usize = 32;
/// The work for each byte of headers, which can be little but lengths.
const HEADER_WORK: usize = 3;
/// The work of setting up a compressor, and for each byte that it puts out. Each byte that it takes in costs one more.
const RECOMPRESSOR_WORK: usize = 4 << 10;
const RECOMPRESSED_BYTE_WORK: usize = 16;
const MALFORMED_HEADERS: BatchError = BatchError::Invalid("a record's headers are malformed, or a name is not UTF-8");

/// The check of one batch, in steps like its reading. It [gives](Self::finish) the batch to store.
pub struct Validation {
    sent: Batch,
    recompressor: Option<Recompressor>,
    recompressed_content_bytes: usize,
    footprint: usize,
    max_record_bytes: usize,
    largest_record_bytes: usize,
    next_offset: i64,
    max_timestamp: i64,
}

impl Validation {
    /// Checks the header, and opens `batch` in `reader`, whose limit it may not expand beyond. No record may have more
    /// than `max_record_bytes` of key, value and headers.
    pub fn begin(reader: &mut BatchReader, batch: &Batch, max_record_bytes: usize) -> Result<Validation, BatchError> {
        batch.verify_checksum()?;
        check_header(batch)?;
        reader.open(batch, i64::MIN)?;
        reader.output.is_strict = true;
        let recompressor = Recompressor::new(batch, batch.compression()?);
        reader.work += recompressor.as_ref().map_or(0, |_| RECOMPRESSOR_WORK);
        Ok(Validation {
            sent: batch.clone(),
            recompressor,
            recompressed_content_bytes: 0,
            footprint: 0,
            max_record_bytes,
            largest_record_bytes: 0,
            next_offset: batch.base_offset(),
            max_timestamp: i64::MIN,
        })
    }

    /// Whether the records are compressed again, which about doubles the work.
    pub fn recompresses(&self) -> bool {
        self.recompressor.is_some()
    }

    /// Checks the next records. The batch is valid once this has finished.
    pub fn step(&mut self, reader: &mut BatchReader) -> Result<Progress, BatchError> {
        let (mut header_bytes, first_offset) = (0, self.next_offset);
        let progress = reader.step_with_extras(|record, extras| {
            header_bytes += extras.headers.len();
            self.check(record, extras)
        });
        reader.work += HEADER_WORK * header_bytes;
        let progress = progress?;
        if reader.has_stray_bytes() {
            return Err(BatchError::Invalid("bytes follow its records"));
        }
        self.check_size(reader.partial_record_bytes().saturating_sub(FRAMING_BYTES))?;
        reader.output.check_limit(reader.expanded_bytes)?;
        self.footprint +=
            reader.stepped_bytes + RECORD_FOOTPRINT * self.next_offset.wrapping_sub(first_offset) as usize;
        if self.footprint > MOST_FOOTPRINT {
            let what = "the memory that a consumer needs for a batch's records and headers";
            return Err(BatchError::TooLarge { what, limit: MOST_FOOTPRINT });
        }
        self.recompress(reader, progress);
        Ok(progress)
    }

    /// The batch to store, once the steps have finished. Its header's fields and its records are those that were sent.
    pub fn finish(self) -> Batch {
        self.recompressor.map_or(self.sent, |recompressor| recompressor.finish(self.recompressed_content_bytes))
    }

    /// The highest timestamp of the records so far.
    pub fn max_timestamp(&self) -> i64 {
        self.max_timestamp
    }

    /// The size of the largest record so far.
    pub fn largest_record_bytes(&self) -> usize {
        self.largest_record_bytes
    }

    /// An estimate of the memory that the records so far take in a consumer, once they are decompressed and parsed.
    pub fn footprint(&self) -> u32 {
        self.footprint as u32
    }

    fn recompress(&mut self, reader: &mut BatchReader, progress: Progress) {
        let Some(recompressor) = &mut self.recompressor else { return };
        let (records, size_before) = (reader.stepped_records(), recompressor.size());
        recompressor.write(records, progress == Progress::Finished);
        self.recompressed_content_bytes += records.len();
        reader.work += records.len() + RECOMPRESSED_BYTE_WORK * (recompressor.size() - size_before);
        reader.validation_bytes = recompressor.memory_bytes();
    }

    #[inline(always)]
    fn check(
        &mut self,
        record: Record<'_>,
        Extras { attributes, headers, is_odd }: Extras<'_>,
    ) -> Result<(), BatchError> {
        if attributes != 0 {
            return Err(BatchError::Invalid("a record has attributes, of which none is defined"));
        }
        if is_odd {
            return Err(BatchError::Invalid("a number in a record is padded, or has over 64 bits"));
        }
        if record.offset != self.next_offset {
            return Err(BatchError::Invalid("its records' offsets are not consecutive"));
        }
        let payload_bytes = record.key.map_or(0, <[u8]>::len) + record.value.map_or(0, <[u8]>::len);
        if headers == [0] {
            self.check_size(payload_bytes)?;
        } else {
            self.check_size(payload_bytes + headers.len())?;
            self.footprint += HEADER_FOOTPRINT * count_headers(headers).ok_or(MALFORMED_HEADERS)?;
        }
        self.next_offset = self.next_offset.wrapping_add(1);
        self.max_timestamp = self.max_timestamp.max(record.timestamp);
        Ok(())
    }

    #[inline(always)]
    fn check_size(&mut self, record_bytes: usize) -> Result<(), BatchError> {
        if record_bytes > self.max_record_bytes {
            return Err(BatchError::TooLarge { what: "a record", limit: self.max_record_bytes });
        }
        self.largest_record_bytes = self.largest_record_bytes.max(record_bytes);
        Ok(())
    }
}

impl BatchReader {
    /// A whole [`Validation`] at once. Gives the records' highest timestamp.
    pub fn validate(&mut self, batch: &Batch, max_record_bytes: usize) -> Result<i64, BatchError> {
        let mut validation = Validation::begin(self, batch, max_record_bytes)?;
        while validation.step(self)? == Progress::Unfinished {}
        Ok(validation.max_timestamp)
    }
}

fn check_header(batch: &Batch) -> Result<(), BatchError> {
    if batch.is_control() || batch.is_transactional() {
        return Err(BatchError::Invalid("Kafka transactions are not supported; leave transactional.id unset"));
    }
    if batch.record_count() < 1 || batch.last_offset_delta() != batch.record_count() - 1 {
        return Err(BatchError::Invalid("its count does not match its offsets"));
    }
    if batch.sequence().is_some_and(|sequence| sequence.epoch < 0 || sequence.first < 0) {
        return Err(BatchError::Invalid("it has a producer id, but a negative epoch or sequence number"));
    }
    Ok(())
}

/// Gives nothing if they are malformed.
fn count_headers(mut input: &[u8]) -> Option<usize> {
    let mut is_odd = false;
    let count = usize::try_from(varint::read_short(&mut input, &mut is_odd)?).ok()?;
    for _ in 0..count {
        let _name = str::from_utf8(nullable_bytes(&mut input, &mut is_odd)??).ok()?;
        let _value = nullable_bytes(&mut input, &mut is_odd)?;
    }
    (input.is_empty() && !is_odd).then_some(count)
}
