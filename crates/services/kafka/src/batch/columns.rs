//! Batches whose records are a [`Block`] of columns. Only Weir's log makes them, and only those who ask get them.
//!
//! ```text
//! Kafka's header, with codec 7 | the codec in which other consumers get the records (1) | block
//! ```

use weir_columns::{Block, Malformed, Mark, Printer};

use super::lz4::{self, Hint};
use super::recompressor::Recompressor;
use super::{ATTRIBUTES, Batch, BatchError, CODEC_MASK, Compression, HEADER_BYTES, builder::seal, varint};

/// With this tagged field, a fetch says that its sender can read batches of columns.
pub const COLUMNS_TAG: i32 = 0x5743;

/// No [`Compression`] has this code, so a producer's batch that names it is refused.
pub(super) const CODEC: i16 = 7;
/// A record of a block has at most so many bytes besides its key, value and headers.
const FRAMING_BYTES: usize = 23;
/// The work of printing a record, besides that of its bytes.
const RECORD_WORK: usize = 16;

impl Batch {
    /// Whether its records are stored as columns. A [`BatchReader`](super::BatchReader) gives them all the same.
    pub fn has_columns(&self) -> bool {
        self.attributes() & CODEC_MASK == CODEC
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
            HEADER_BYTES + bytes + FRAMING_BYTES * self.record_count().max(0) as usize + (bytes / 1024 + 64)
        })
    }

    fn block(&self) -> &[u8] {
        self.0.get(HEADER_BYTES + 1..).unwrap_or_default()
    }
}

impl From<Malformed> for BatchError {
    fn from(_: Malformed) -> BatchError {
        BatchError::Invalid("its columns are malformed, or in a later release's format")
    }
}

/// Makes ordinary batches of those that have columns. It keeps its buffers from one to the next.
#[derive(Default)]
pub struct Restorer {
    printer: Printer,
    records: Vec<u8>,
    hints: Vec<Hint>,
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
        self.records.resize(self.records.len().max(room_for(&block)), 0);
        self.hints.clear();
        let size = if codec == Compression::Lz4 {
            write_with_hints(&block, &mut self.printer, &mut self.records, &mut self.hints)?
        } else {
            write_records(&block, &mut self.printer, &mut self.records)?
        };
        let printing_work = batch.0.len() + size + RECORD_WORK * block.timestamps().len();
        let (mut header, records) = ([0; HEADER_BYTES], &self.records[..size]);
        header.copy_from_slice(&batch.0[..HEADER_BYTES]);
        header[ATTRIBUTES..][..2].copy_from_slice(&(codec as i16).to_be_bytes());
        if let Some(mut recompressor) = Recompressor::new(&header, codec) {
            let work = recompressor.write(records, true);
            output.extend_from_slice(&recompressor.finish());
            return Ok(printing_work + work);
        }
        output.extend_from_slice(&header);
        match codec {
            Compression::Lz4 => lz4::compress_by_hints(records, &self.hints, output),
            _ => output.extend_from_slice(records),
        }
        seal(&mut output[start..]);
        Ok(printing_work)
    }
}

/// Enough for the records of `block`.
pub(super) fn room_for(block: &Block) -> usize {
    block.content_bytes() + FRAMING_BYTES * block.timestamps().len() + varint::SLACK
}

/// Writes the records of `block` into `room` as a batch has them, and gives their size.
pub(super) fn write_records(block: &Block, printer: &mut Printer, room: &mut [u8]) -> Result<usize, Malformed> {
    let mut framer = Framer::new(block, room);
    for index in 0..block.timestamps().len() {
        framer.add(index, printer.print(block.row(index))?)?;
    }
    Ok(framer.end)
}

/// Likewise, and notes where each record repeats its own key, and the template of the last record of its shape.
fn write_with_hints(
    block: &Block,
    printer: &mut Printer,
    room: &mut [u8],
    hints: &mut Vec<Hint>,
) -> Result<usize, Malformed> {
    let mut framer = Framer::new(block, room);
    // For each shape, where the last record had its key and each literal.
    let mut earlier = Vec::from_iter(block.shapes().iter().map(|shape| (0, vec![0; shape.literals().len()])));
    let mut marks = Vec::new();
    for index in 0..block.timestamps().len() {
        let row = block.row(index);
        marks.clear();
        let (key, value) = framer.add(index, printer.print_marked(row, |mark, at| marks.push((mark, at)))?)?;
        let (last_key, literals) = &mut earlier[row.shape_number()];
        hints.push(Hint { at: key as u32, like: std::mem::replace(last_key, key as u32) });
        hints.extend(marks.iter().map(|&(mark, at)| {
            let at = value.wrapping_add(at) as u32;
            match mark {
                Mark::Literal(number) => Hint { at, like: std::mem::replace(&mut literals[usize::from(number)], at) },
                Mark::Key => Hint { at, like: key as u32 },
            }
        }));
    }
    Ok(framer.end)
}

/// Writes records one after another, with their lengths, timestamps and offsets.
struct Framer<'a> {
    timestamps: &'a [i64],
    /// What the block says that the remaining records have.
    content_bytes: usize,
    room: &'a mut [u8],
    end: usize,
}

impl<'a> Framer<'a> {
    fn new(block: &'a Block, room: &'a mut [u8]) -> Framer<'a> {
        Framer { timestamps: block.timestamps(), content_bytes: block.content_bytes(), room, end: 0 }
    }

    /// Gives where the key and the value start.
    #[inline(always)]
    fn add(&mut self, index: usize, parts: weir_columns::Parts<'_>) -> Result<(usize, usize), Malformed> {
        self.content_bytes = self.content_bytes.checked_sub(parts.size()).ok_or(Malformed)?;
        let time_delta = self.timestamps[index].wrapping_sub(self.timestamps[0]);
        let (key, value);
        (key, value, self.end) = super::records::write(self.room, self.end, time_delta, index as i64, parts);
        Ok((key, value))
    }
}
