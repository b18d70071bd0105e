//! Batches whose records are a [`Block`] of columns. Only Weir's log makes them, and only those who ask get them.
//!
//! ```text
//! Kafka's header, with codec 7 | the codec in which other consumers get the records (1) | block
//! ```

mod framing;
mod matching;

use weir_columns::{Block, Malformed};

use self::framing::FRAMING_BYTES;
pub(super) use self::framing::{room_for, write_records};
use super::recompressor::Recompressor;
use super::{ATTRIBUTES, Batch, BatchError, CODEC_MASK, Compression, HEADER_BYTES, builder::seal};

/// With this tagged field, a fetch says that its sender can read batches of columns.
pub const COLUMNS_TAG: i32 = 0x5743;
/// What that field holds if it can also read those with [binary fields](Batch::has_binary_fields).
pub const WITH_BINARY_FIELDS: &[u8] = &[2];

/// No [`Compression`] has this code, so a producer's batch that names it is refused.
pub(super) const CODEC: i16 = 7;
/// The work of printing a record, besides that of its bytes.
const RECORD_WORK: usize = 16;

impl Batch {
    /// Whether its records are stored as columns. A [`BatchReader`](super::BatchReader) gives them all the same.
    pub fn has_columns(&self) -> bool {
        self.attributes() & CODEC_MASK == CODEC
    }

    /// Whether it has columns that a job's program of 0.3.0 cannot read.
    pub fn has_binary_fields(&self) -> bool {
        self.has_columns() && Block::has_binary_fields(self.block())
    }

    /// Its records, if it [has columns](Self::has_columns). Their offsets are consecutive.
    pub fn columns(&self) -> Result<Option<Block>, BatchError> {
        if !self.has_columns() {
            return Ok(None);
        }
        let block = Block::open(self.0.slice_ref(self.block()))?;
        let count = block.timestamps().len() as i32;
        if count == 0 || (self.record_count(), self.last_offset_delta()) != (count, count - 1) {
            return Err(Malformed.into());
        }
        Ok(Some(block))
    }

    /// The codec in which an ordinary consumer gets it.
    pub fn consumers_codec(&self) -> Result<Compression, BatchError> {
        match self.0.get(HEADER_BYTES) {
            Some(&code) if self.has_columns() => Compression::from_code(code.into()),
            _ => self.compression(),
        }
    }

    /// Its size, or the most that it can have once it is [restored](Restorer).
    pub fn restored_size(&self) -> usize {
        let content_bytes = self.has_columns().then(|| Block::content_bytes_of(self.block()).ok()).flatten();
        // The last term is for a codec's framing.
        content_bytes.map_or(self.0.len(), |bytes| {
            HEADER_BYTES + bytes + FRAMING_BYTES * self.record_count().max(0) as usize + (bytes / 128 + 64)
        })
    }

    pub(super) fn block(&self) -> &[u8] {
        self.0.get(HEADER_BYTES + 1..).unwrap_or_default()
    }
}

impl From<Malformed> for BatchError {
    fn from(_: Malformed) -> BatchError {
        BatchError::Invalid("its columns are malformed, or in a later release's format")
    }
}

/// Makes ordinary batches of those that have columns. It keeps its buffer from one to the next.
#[derive(Default)]
pub struct Restorer {
    spare: Vec<u8>,
}

impl Restorer {
    /// Appends `batch` to `output` as any consumer can read it, and in a codec that its producers used.
    ///
    /// Gives the [work](super::BatchReader::work) that this took, which is never more than a few steps'.
    pub fn restore(&mut self, batch: &Batch, output: &mut Vec<u8>) -> Result<usize, BatchError> {
        let Some(block) = batch.columns()? else {
            output.extend_from_slice(&batch.0);
            return Ok(batch.0.len());
        };
        let (codec, start) = (batch.consumers_codec()?, output.len());
        self.spare.resize(self.spare.len().max(matching::spare_for(&block)), 0);
        output.extend_from_slice(&batch.0[..HEADER_BYTES]);
        output[start + ATTRIBUTES..][..2].copy_from_slice(&(codec as i16).to_be_bytes());
        let mut work = batch.0.len() + RECORD_WORK * block.timestamps().len();
        if codec == Compression::Lz4
            && let Some(size) = matching::write_lz4(&block, batch.0.len(), &mut self.spare, output)?
        {
            work += size;
        } else {
            let size = write_records(&block, &mut self.spare)?;
            work += size;
            if let Some(mut recompressor) = Recompressor::new(&output[start..], codec) {
                work += recompressor.write(&self.spare[..size], true);
                output.extend_from_slice(&recompressor.finish()[HEADER_BYTES..]);
            } else {
                codec.compress(&self.spare[..size], output);
            }
        }
        seal(&mut output[start..]);
        Ok(work)
    }
}
