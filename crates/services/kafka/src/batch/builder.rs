use bytes::BufMut;
use weir_columns::Parts;

use super::records::{self, FRAMING_BYTES};
use super::{
    ATTRIBUTES, Batch, CHECKSUM, Compression, HEADER_BYTES, LAST_OFFSET_DELTA, LEADER_EPOCH, LENGTH, Sequence, checksum,
};

/// Gathers records into a [`Batch`]. It keeps its buffer from one batch to the next.
#[derive(Default)]
pub struct BatchBuilder {
    records: Vec<u8>,
    count: i32,
    /// How many offsets have no record, since compaction has taken it out.
    skipped: i32,
    base_timestamp: i64,
    max_timestamp: i64,
}

impl BatchBuilder {
    /// Adds a record.
    #[inline]
    pub fn push(&mut self, timestamp: i64, key: Option<&[u8]>, value: Option<&[u8]>) {
        self.push_parts(timestamp, Parts { key, value, headers: None });
    }

    /// Gives the next record this distance from the batch's first offset.
    pub(super) fn skip_to(&mut self, offset_delta: i32) {
        self.skipped = offset_delta - self.count;
    }

    /// The headers are encoded, with their count.
    #[inline(always)]
    pub(super) fn push_parts(&mut self, timestamp: i64, parts: Parts<'_>) {
        if self.count == 0 {
            (self.base_timestamp, self.max_timestamp) = (timestamp, timestamp);
        }
        self.max_timestamp = self.max_timestamp.max(timestamp);
        let (time_delta, start) = (timestamp.wrapping_sub(self.base_timestamp), self.records.len());
        self.records.resize(start + parts.size() + FRAMING_BYTES, 0);
        let (_, _, end) =
            records::write(&mut self.records, start, time_delta, (self.count + self.skipped).into(), parts);
        self.records.truncate(end);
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
        let BatchBuilder { count, base_timestamp, max_timestamp, .. } = *self;
        let mut bytes = Vec::with_capacity(HEADER_BYTES);
        Header { attributes: compression as i16, count, base_timestamp, max_timestamp, sequence }.write(&mut bytes);
        if self.skipped > 0 {
            bytes[LAST_OFFSET_DELTA..][..4].copy_from_slice(&(count - 1 + self.skipped).to_be_bytes());
        }
        compression.compress(&self.records, &mut bytes);
        seal(&mut bytes);

        self.records.clear();
        (self.count, self.skipped) = (0, 0);
        Batch(bytes.into_boxed_slice().into())
    }
}

/// What a new batch says of itself.
pub(super) struct Header {
    pub attributes: i16,
    pub count: i32,
    pub base_timestamp: i64,
    pub max_timestamp: i64,
    pub sequence: Option<Sequence>,
}

impl Header {
    /// The batch must be [sealed](seal) once its records follow.
    pub fn write(self, bytes: &mut Vec<u8>) {
        let sequence = self.sequence.unwrap_or(Sequence { producer: -1, epoch: -1, first: -1 });
        bytes.put_i64(0); // The base offset.
        bytes.put_i32(0); // The length.
        bytes.put_i32(-1); // No leader epoch.
        bytes.put_u8(2); // The format.
        bytes.put_u32(0); // The checksum.
        bytes.put_i16(self.attributes);
        bytes.put_i32((self.count - 1).max(0));
        bytes.put_i64(self.base_timestamp);
        bytes.put_i64(self.max_timestamp);
        bytes.put_i64(sequence.producer);
        bytes.put_i16(sequence.epoch);
        bytes.put_i32(sequence.first);
        bytes.put_i32(self.count);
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
