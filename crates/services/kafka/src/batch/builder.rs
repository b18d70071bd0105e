use bytes::BufMut;

use super::{ATTRIBUTES, Batch, CHECKSUM, Compression, HEADER_BYTES, LEADER_EPOCH, LENGTH, Sequence, checksum, varint};
use super::{BatchError, BatchReader, CODEC_MASK, Progress, Record, records::Extras};

/// Gathers records into a [`Batch`]. It keeps its buffer from one batch to the next.
#[derive(Default)]
pub struct BatchBuilder {
    records: Vec<u8>,
    count: i32,
    base_timestamp: i64,
    max_timestamp: i64,
}

impl BatchBuilder {
    /// Adds a record.
    #[inline]
    pub fn push(&mut self, timestamp: i64, key: Option<&[u8]>, value: Option<&[u8]>) {
        self.push_with_headers(timestamp, key, value, &[0]);
    }

    /// Adds all records of a valid `batch`, with their headers and timestamps.
    ///
    /// Fails if it has a flag, or a timestamp before 1970 or after about 2248. Some may have been added by then. sarama
    /// would misread the neighbours of such a record: it takes a negative base for none, and counts distances in nanoseconds.
    pub fn push_all(&mut self, reader: &mut BatchReader, batch: &Batch) -> Result<(), BatchError> {
        const ODD: BatchError = BatchError::Invalid("its records cannot be put in another batch");
        if batch.attributes() & !CODEC_MASK != 0 {
            return Err(ODD);
        }
        reader.open(batch, i64::MIN)?;
        let mut push = |record: Record<'_>, extras: Extras<'_>| {
            let is_plain = (0..1 << 43).contains(&record.timestamp);
            is_plain
                .then(|| self.push_with_headers(record.timestamp, record.key, record.value, extras.headers))
                .ok_or(ODD)
        };
        while reader.step_with_extras(&mut push)? == Progress::Unfinished {}
        Ok(())
    }

    /// `headers` are encoded, with their count.
    #[inline(always)]
    fn push_with_headers(&mut self, timestamp: i64, key: Option<&[u8]>, value: Option<&[u8]>, headers: &[u8]) {
        if self.count == 0 {
            (self.base_timestamp, self.max_timestamp) = (timestamp, timestamp);
        }
        self.max_timestamp = self.max_timestamp.max(timestamp);
        let (time_delta, offset_delta) = (timestamp.wrapping_sub(self.base_timestamp), i64::from(self.count));
        let size = 1
            + headers.len()
            + varint::size(time_delta)
            + varint::size(offset_delta)
            + field_size(key)
            + field_size(value);

        let output = &mut self.records;
        varint::write(output, size as i64);
        output.push(0); // No attributes.
        varint::write(output, time_delta);
        varint::write(output, offset_delta);
        for field in [key, value] {
            varint::write(output, field.map_or(-1, |bytes| bytes.len() as i64));
            output.extend_from_slice(field.unwrap_or_default());
        }
        output.extend_from_slice(headers);
        self.count += 1;
    }

    /// Whether there are no records yet.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The size of the records so far, before compression.
    pub fn size(&self) -> usize {
        self.records.len()
    }

    /// Makes a batch, with base offset 0, of the records so far, and starts afresh. Panics if there are none.
    pub fn finish(&mut self, compression: Compression, sequence: Option<Sequence>) -> Batch {
        assert!(!self.is_empty(), "a batch needs a record");
        self.encode(compression, sequence)
    }

    fn encode(&mut self, compression: Compression, sequence: Option<Sequence>) -> Batch {
        let sequence = sequence.unwrap_or(Sequence { producer: -1, epoch: -1, first: -1 });
        let mut bytes = Vec::with_capacity(HEADER_BYTES);
        bytes.put_i64(0); // The base offset.
        bytes.put_i32(0); // The length, set below.
        bytes.put_i32(-1); // No leader epoch.
        bytes.put_u8(2); // The format.
        bytes.put_u32(0); // The checksum, set below.
        bytes.put_i16(compression as i16);
        bytes.put_i32((self.count - 1).max(0));
        bytes.put_i64(self.base_timestamp);
        bytes.put_i64(self.max_timestamp);
        bytes.put_i64(sequence.producer);
        bytes.put_i16(sequence.epoch);
        bytes.put_i32(sequence.first);
        bytes.put_i32(self.count);
        compression.compress(&self.records, &mut bytes);
        seal(&mut bytes);

        self.records.clear();
        self.count = 0;
        Batch(bytes.into())
    }
}

impl Batch {
    /// One with no record, like those that compaction leaves. It takes one offset, and a consumer goes on after that.
    pub fn empty() -> Batch {
        BatchBuilder { base_timestamp: -1, max_timestamp: -1, ..BatchBuilder::default() }
            .encode(Compression::None, None)
    }
}

/// Fills in the length and the checksum.
pub(super) fn seal(batch: &mut [u8]) {
    let length = i32::try_from(batch.len() - LEADER_EPOCH).expect("a batch is smaller than 2 GiB");
    batch[LENGTH..LEADER_EPOCH].copy_from_slice(&length.to_be_bytes());
    let checksum = checksum(batch);
    batch[CHECKSUM..ATTRIBUTES].copy_from_slice(&checksum.to_be_bytes());
}

#[inline]
fn field_size(field: Option<&[u8]>) -> usize {
    field.map_or(1, |bytes| varint::size(bytes.len() as i64) + bytes.len())
}
