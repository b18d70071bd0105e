//! Kafka's record batches (format version 2): a 61-byte header, then records that may be compressed.

mod builder;
mod columns;
mod compression;
mod content;
mod expander;
mod lz4;
mod old_formats;
mod readback;
mod reader;
mod recoding;
mod recompressor;
mod records;
mod relaying;
mod salvage;
mod sieve;
mod storing;
#[cfg(test)]
mod tests;
mod validation;
mod varint;

use bytes::Bytes;

pub use builder::BatchBuilder;
pub use columns::{COLUMNS_TAG, Restorer, WITH_BINARY_FIELDS};
pub use compression::Compression;
pub use content::Content;
pub(crate) use old_formats::OldMessage;
pub use reader::{BatchReader, Progress};
pub use recoding::Envelope;
pub use records::{Record, Records};
pub use salvage::{Salvager, UNREADABLE};
pub use sieve::Sieve;
pub use storing::{Coder, Storable};
pub use validation::{MOST_FOOTPRINT, Validation};

/// The size of a batch's header.
pub const HEADER_BYTES: usize = 61;

// Where the header's fields start.
const LENGTH: usize = 8;
const LEADER_EPOCH: usize = 12;
const MAGIC: usize = 16;
const CHECKSUM: usize = 17;
const ATTRIBUTES: usize = 21;
const LAST_OFFSET_DELTA: usize = 23;
const BASE_TIMESTAMP: usize = 27;
const MAX_TIMESTAMP: usize = 35;
const PRODUCER_ID: usize = 43;
const PRODUCER_EPOCH: usize = 51;
const BASE_SEQUENCE: usize = 53;
const RECORD_COUNT: usize = 57;

// The bits of the attributes.
const CODEC_MASK: i16 = 0b111;
const APPEND_TIME: i16 = 1 << 3;
const TRANSACTIONAL: i16 = 1 << 4;
const CONTROL: i16 = 1 << 5;
const DELETE_HORIZON: i16 = 1 << 6;

/// One whole batch, as it is on the wire. A [`BatchReader`] gives its records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch(Bytes);

/// Which idempotent producer sent a batch, and the number of its first record in that producer's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// The id that a broker gave the producer.
    pub producer: i64,
    /// Raised by the producer when it starts counting again.
    pub epoch: i16,
    /// The first record's number, which wraps from `i32::MAX` to 0.
    pub first: i32,
}

/// Why bytes are not a valid batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The bytes are damaged or cut short.
    #[error("the record batch is corrupt: {0}")]
    Corrupt(&'static str),
    /// The bytes are as they were sent, but break the format's rules.
    #[error("the record batch is invalid: {0}")]
    Invalid(&'static str),
    /// The batch is in a format from before Kafka 0.11.
    #[error("record format {0} is not supported; use a client for Kafka 0.11 or later")]
    UnsupportedFormat(u8),
    /// The batch names a codec that does not exist.
    #[error("compression codec {0} is unknown; use gzip, snappy, lz4, zstd or none")]
    UnknownCodec(i16),
    /// Something is larger than its limit.
    #[error("{what} is larger than the limit of {limit} bytes; send smaller ones")]
    TooLarge {
        /// What is too large.
        what: &'static str,
        /// The limit, in bytes.
        limit: usize,
    },
}

impl Batch {
    /// Takes the first batch off `bytes`. Gives `None` if they hold no whole batch: Kafka may cut a fetch's last short.
    pub fn split_from(bytes: &mut Bytes) -> Result<Option<Batch>, BatchError> {
        let Some(&format) = bytes.get(MAGIC) else { return Ok(None) };
        if format != 2 {
            return Err(BatchError::UnsupportedFormat(format));
        }
        let size = Batch::size_of_first(bytes).ok_or(BatchError::Corrupt("it is shorter than a header"))?;
        Ok((size <= bytes.len()).then(|| Batch(bytes.split_to(size))))
    }

    /// The batches of `bytes`, which are from the log and so whole and valid.
    pub fn all_in(mut bytes: Bytes) -> impl Iterator<Item = Batch> {
        std::iter::from_fn(move || Batch::split_from(&mut bytes).expect("the batches were validated"))
    }

    /// The size that the batch which starts `bytes` claims, if that is a possible one.
    pub fn size_of_first(bytes: &[u8]) -> Option<usize> {
        let length = i32::from_be_bytes(field(bytes.get(..LEADER_EPOCH)?, LENGTH));
        usize::try_from(length).ok().map(|length| LEADER_EPOCH + length).filter(|&size| size >= HEADER_BYTES)
    }

    /// Gives the batch that starts `bytes` its place in a partition. The checksum does not cover this field.
    ///
    /// Returns the offset that follows the batch.
    pub fn place(bytes: &mut [u8], base_offset: i64) -> i64 {
        bytes[..LENGTH].copy_from_slice(&base_offset.to_be_bytes());
        next_offset(bytes)
    }

    /// Notes its [footprint](Validation::footprint) in the batch that starts `bytes`, for as long as it is in the log.
    ///
    /// This takes the place of the leader's epoch, which Weir's log has no use for and the checksum does not cover.
    pub fn note_footprint(bytes: &mut [u8], footprint: u32) {
        bytes[LEADER_EPOCH..MAGIC].copy_from_slice(&footprint.to_be_bytes());
    }

    /// What was [noted](Self::note_footprint) in a batch of the log.
    pub fn noted_footprint(&self) -> usize {
        u32::from_be_bytes(field(&self.0, LEADER_EPOCH)) as usize
    }

    /// Makes the header of the whole batch in `bytes` claim `timestamp` as its highest. The records keep their own.
    pub fn claim_max_timestamp(bytes: &mut [u8], timestamp: i64) {
        if field(bytes, MAX_TIMESTAMP) != timestamp.to_be_bytes()
            && i16::from_be_bytes(field(bytes, ATTRIBUTES)) & APPEND_TIME == 0
        {
            bytes[MAX_TIMESTAMP..PRODUCER_ID].copy_from_slice(&timestamp.to_be_bytes());
            builder::seal(bytes);
        }
    }

    /// Batches of the log as a consumer gets them: one after another, and with this leader's `epoch`.
    pub fn join_for_consumer(batches: &[Batch], epoch: crate::LeaderEpoch) -> Bytes {
        let mut bytes = Vec::with_capacity(batches.iter().map(|batch| batch.0.len()).sum());
        for Batch(batch) in batches {
            for piece in [&batch[..LEADER_EPOCH], &epoch.to_be_bytes(), &batch[MAGIC..]] {
                bytes.extend_from_slice(piece);
            }
        }
        bytes.into()
    }

    /// The same records, at another place in their producer's stream.
    pub(crate) fn resequenced(&self, sequence: Sequence) -> Batch {
        let mut bytes = self.0.to_vec();
        bytes[PRODUCER_EPOCH..BASE_SEQUENCE].copy_from_slice(&sequence.epoch.to_be_bytes());
        bytes[BASE_SEQUENCE..RECORD_COUNT].copy_from_slice(&sequence.first.to_be_bytes());
        builder::seal(&mut bytes);
        Batch(bytes.into())
    }

    /// Checks the batch's CRC.
    pub fn verify_checksum(&self) -> Result<(), BatchError> {
        let matches = checksum(&self.0) == self.checksum();
        if matches { Ok(()) } else { Err(BatchError::Corrupt("its checksum does not match")) }
    }

    /// Its CRC, as the header claims it.
    pub fn checksum(&self) -> u32 {
        u32::from_be_bytes(field(&self.0, CHECKSUM))
    }

    /// A CRC that stays the same if its producer stamps all its records anew for a retry, as kafkajs does.
    pub fn timeless_checksum(&self) -> u32 {
        let has_one_time = self.0[BASE_TIMESTAMP..MAX_TIMESTAMP] == self.0[MAX_TIMESTAMP..PRODUCER_ID];
        if has_one_time { crc_fast::crc32_iscsi(&self.0[PRODUCER_ID..]) } else { self.checksum() }
    }

    /// Its CRC, unless compaction has rewritten it. That takes records out or sets a flag, and keeps its offsets.
    pub(crate) fn original_checksum(&self) -> Option<u32> {
        let is_whole = i64::from(self.record_count()) == i64::from(self.last_offset_delta()) + 1;
        (is_whole && self.attributes() & DELETE_HORIZON == 0).then(|| self.checksum())
    }

    /// The whole batch, header included.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// The offset of the first record.
    pub fn base_offset(&self) -> i64 {
        i64::from_be_bytes(field(&self.0, 0))
    }

    /// The offset that follows the batch.
    pub fn next_offset(&self) -> i64 {
        next_offset(&self.0)
    }

    /// The epoch of the leader that appended it. Weir's log gives this client none.
    pub fn leader_epoch(&self) -> Option<crate::LeaderEpoch> {
        Some(i32::from_be_bytes(field(&self.0, LEADER_EPOCH))).filter(|&epoch| epoch >= 0)
    }

    /// How many records the header claims.
    pub fn record_count(&self) -> i32 {
        i32::from_be_bytes(field(&self.0, RECORD_COUNT))
    }

    /// The highest timestamp, as the header claims it.
    pub fn max_timestamp(&self) -> i64 {
        i64::from_be_bytes(field(&self.0, MAX_TIMESTAMP))
    }

    /// When a broker appended it, if its topic in Apache Kafka has the timestamp type `LogAppendTime`.
    pub fn append_time(&self) -> Option<i64> {
        (self.attributes() & APPEND_TIME != 0).then(|| self.max_timestamp())
    }

    /// The producer and its sequence number, unless the producer is not idempotent.
    pub fn sequence(&self) -> Option<Sequence> {
        let producer = i64::from_be_bytes(field(&self.0, PRODUCER_ID));
        (producer >= 0).then(|| Sequence {
            producer,
            epoch: i16::from_be_bytes(field(&self.0, PRODUCER_EPOCH)),
            first: i32::from_be_bytes(field(&self.0, BASE_SEQUENCE)),
        })
    }

    /// How the records are compressed.
    pub fn compression(&self) -> Result<Compression, BatchError> {
        Compression::from_code(self.attributes() & CODEC_MASK)
    }

    /// Whether the batch marks the end of a transaction, and so holds no data.
    pub fn is_control(&self) -> bool {
        self.attributes() & CONTROL != 0
    }

    /// Whether the batch belongs to a Kafka transaction.
    pub fn is_transactional(&self) -> bool {
        self.attributes() & TRANSACTIONAL != 0
    }

    fn last_offset_delta(&self) -> i32 {
        i32::from_be_bytes(field(&self.0, LAST_OFFSET_DELTA))
    }

    fn attributes(&self) -> i16 {
        i16::from_be_bytes(field(&self.0, ATTRIBUTES))
    }
}

impl Sequence {
    /// The sequence of the batch that follows one of `count` records.
    #[must_use]
    pub fn after(self, count: i32) -> Sequence {
        Sequence { first: self.first.wrapping_add(count) & i32::MAX, ..self }
    }
}

fn field<const N: usize>(bytes: &[u8], start: usize) -> [u8; N] {
    bytes[start..start + N].try_into().expect("the slice has N bytes")
}

fn next_offset(batch: &[u8]) -> i64 {
    let last_delta = i32::from_be_bytes(field(batch, LAST_OFFSET_DELTA));
    i64::from_be_bytes(field(batch, 0)).wrapping_add(i64::from(last_delta) + 1)
}

fn checksum(batch: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(&batch[ATTRIBUTES..])
}
