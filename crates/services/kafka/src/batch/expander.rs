//! Decompresses a batch a block at a time, so that its reader can stop in between.
//!
//! The framing of lz4 and snappy is read here, because the libraries' stream readers allocate a block buffer for each batch.

use std::hash::Hasher;
use std::io::{self, BufRead, Read};

use bytes::{Buf, Bytes};
use flate2::bufread::GzDecoder;
use twox_hash::XxHash32;
use weir_columns::Block;
use zstd::zstd_safe::{DCtx, InBuffer, OutBuffer};

use super::compression::{BLOCK_BYTES, JAVA_SNAPPY_HEADER, LZ4_MAGIC, LZ4_STORED, lz4_header_checksum};
use super::{BatchError, Compression, columns, lz4};

const DAMAGED: BatchError = BatchError::Invalid("its records cannot be decompressed");
/// Neither format can say more than this with one byte, so a block that claims to needs no room.
const HIGHEST_LZ4_RATIO: usize = 256;
const HIGHEST_SNAPPY_RATIO: usize = 32;
/// How much gzip and zstd may read at a time. A few bytes can make them build tables and put out nothing.
const SIP_BYTES: usize = 4 << 10;
/// The work for each of those bytes.
const TABLE_WORK: usize = 16;

/// What is left to decompress of one batch.
pub(super) enum Expander {
    Gzip(Box<GzDecoder<Sips>>),
    Snappy(Bytes),
    JavaSnappy(Bytes),
    Lz4(Bytes, Lz4Frame),
    Zstd(Bytes, DCtx<'static>),
    Columns(Box<Block>),
    Finished,
}

/// Decompressed bytes. The buffer is kept from batch to batch, so that it is seldom zeroed.
#[derive(Default)]
pub(super) struct Output {
    pub buffer: Vec<u8>,
    pub length: usize,
    pub limit: usize,
    /// Whether to refuse what Weir could decompress, but other clients could not.
    pub is_strict: bool,
}

impl Expander {
    /// Gives none if `input` is not compressed.
    pub fn new(compression: Compression, input: &Bytes) -> Result<Option<Expander>, BatchError> {
        Ok(Some(match compression {
            Compression::None => return Ok(None),
            Compression::Gzip => Expander::Gzip(Box::new(GzDecoder::new(Sips { input: input.clone(), allowed: 0 }))),
            Compression::Snappy if input.starts_with(&JAVA_SNAPPY_HEADER[..8]) => {
                require(input.len() >= JAVA_SNAPPY_HEADER.len())?;
                Expander::JavaSnappy(input.slice(JAVA_SNAPPY_HEADER.len()..))
            }
            Compression::Snappy => Expander::Snappy(input.clone()),
            Compression::Lz4 => {
                let mut blocks = input.clone();
                let frame = Lz4Frame::read(&mut blocks)?;
                Expander::Lz4(blocks, frame)
            }
            Compression::Zstd => Expander::Zstd(input.clone(), DCtx::create()),
        }))
    }

    pub fn is_finished(&self) -> bool {
        matches!(self, Expander::Finished)
    }

    /// What the codec keeps to refer back to. With zstd, the batch says how much.
    pub fn window_bytes(&self) -> usize {
        match self {
            Expander::Gzip(_) => BLOCK_BYTES,
            Expander::Zstd(_, context) => context.sizeof(),
            _ => 0,
        }
    }

    /// Adds the next block to `output`, and what that took to `work`, even if it fails.
    pub fn expand_block(&mut self, output: &mut Output, work: &mut usize) -> Result<(), BatchError> {
        let before = (self.work_to_read(), output.length);
        let has_more = match self {
            Expander::Gzip(decoder) => expand_gzip(decoder, output),
            Expander::Zstd(input, context) => expand_zstd(input, context, output),
            Expander::Snappy(input) => expand_snappy(&std::mem::take(input), output).map(|()| false),
            Expander::JavaSnappy(input) => expand_java_snappy(input, output),
            Expander::Lz4(input, frame) => frame.expand_block(input, output),
            Expander::Columns(block) => {
                let write = |room: &mut [u8]| columns::write_records(block, room).ok();
                output.fill(columns::room_for(block), write).map(|_| false)
            }
            Expander::Finished => Ok(false),
        };
        *work += before.0 - self.work_to_read() + output.length - before.1;
        if !has_more? {
            *self = Expander::Finished;
        }
        Ok(())
    }

    fn work_to_read(&self) -> usize {
        match self {
            Expander::Gzip(decoder) => TABLE_WORK * decoder.get_ref().input.len(),
            Expander::Zstd(input, _) => TABLE_WORK * input.len(),
            Expander::Snappy(input) | Expander::JavaSnappy(input) | Expander::Lz4(input, _) => input.len(),
            Expander::Columns(_) | Expander::Finished => 0,
        }
    }
}

impl Output {
    /// Lets `write` add up to `room` bytes, and gives them.
    fn fill(&mut self, room: usize, write: impl FnOnce(&mut [u8]) -> Option<usize>) -> Result<&[u8], BatchError> {
        let (start, end) = (self.length, self.length + room);
        if self.buffer.len() < end {
            self.buffer.resize(end, 0);
        }
        self.length += write(&mut self.buffer[start..end]).ok_or(DAMAGED)?;
        self.check_limit(self.length)?;
        Ok(&self.buffer[start..self.length])
    }

    pub fn check_limit(&self, bytes: usize) -> Result<(), BatchError> {
        if bytes > self.limit {
            return Err(BatchError::TooLarge { what: "a batch, once decompressed,", limit: self.limit });
        }
        Ok(())
    }

    /// Says whether `source` may have more.
    fn read_from(&mut self, source: &mut impl Read) -> Result<bool, BatchError> {
        let mut is_thirsty = false;
        let added = self.fill(BLOCK_BYTES, |room| match source.read(room) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                is_thirsty = true;
                Some(0)
            }
            outcome => outcome.ok(),
        })?;
        Ok(is_thirsty || !added.is_empty())
    }
}

/// Input that would block once the bytes that were allowed have been read.
pub(super) struct Sips {
    input: Bytes,
    allowed: usize,
}

impl BufRead for Sips {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.allowed == 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(&self.input[..self.allowed.min(self.input.len())])
    }

    fn consume(&mut self, count: usize) {
        self.input.advance(count);
        self.allowed -= count;
    }
}

impl Read for Sips {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(room)?;
        self.consume(count);
        Ok(count)
    }
}

fn expand_gzip(decoder: &mut GzDecoder<Sips>, output: &mut Output) -> Result<bool, BatchError> {
    decoder.get_mut().allowed = SIP_BYTES;
    if output.read_from(decoder)? {
        return Ok(true);
    } else if decoder.get_ref().input.is_empty() {
        return Ok(false);
    }
    let input = decoder.get_ref().input.clone();
    decoder.reset(Sips { input, allowed: 0 });
    Ok(true)
}

fn expand_zstd(input: &mut Bytes, context: &mut DCtx<'_>, output: &mut Output) -> Result<bool, BatchError> {
    let (mut sip, mut is_between_frames) = (InBuffer::around(&input[..input.len().min(SIP_BYTES)]), false);
    let added = output.fill(BLOCK_BYTES, |room| {
        let mut room = OutBuffer::around(room);
        is_between_frames = context.decompress_stream(&mut room, &mut sip).ok()? == 0;
        Some(room.pos())
    })?;
    require(is_between_frames || !added.is_empty() || sip.pos() > 0)?;
    input.advance(sip.pos());
    Ok(!is_between_frames || !input.is_empty())
}

fn expand_java_snappy(input: &mut Bytes, output: &mut Output) -> Result<bool, BatchError> {
    // Java reads one stream after another.
    if !output.is_strict && input.starts_with(&JAVA_SNAPPY_HEADER[..8]) {
        take(input, JAVA_SNAPPY_HEADER.len())?;
    } else if !input.is_empty() {
        let length = input.try_get_u32().map_err(|_| DAMAGED)?;
        expand_snappy(&take(input, length as usize)?, output)?;
    }
    Ok(!input.is_empty())
}

fn expand_snappy(block: &[u8], output: &mut Output) -> Result<(), BatchError> {
    let claimed = snap::raw::decompress_len(block).map_err(|_| DAMAGED)?;
    require(claimed <= HIGHEST_SNAPPY_RATIO * block.len())?;
    output.check_limit(output.length + claimed)?;
    output.fill(claimed, |room| snap::raw::Decoder::new().decompress(block, room).ok()).map(drop)
}

/// What an lz4 frame's header says, and what has been seen of its content.
pub(super) struct Lz4Frame {
    max_block_bytes: usize,
    claimed_bytes: Option<u64>,
    has_block_checksums: bool,
    content_checksum: Option<XxHash32>,
    content_bytes: u64,
}

impl Lz4Frame {
    fn read(input: &mut Bytes) -> Result<Self, BatchError> {
        require(take(input, 4)?[..] == LZ4_MAGIC)?;
        let start = input.clone();
        let [flags, block_size] = input.try_get_u16().map_err(|_| DAMAGED)?.to_be_bytes();
        // Java's consumer reads only version 1, with independent blocks and no dictionary.
        require(flags & 0b1110_0011 == 0b0110_0000 && block_size & 0b1100_1111 == 0b0100_0000)?;
        let claimed_bytes = if flags & 0b1000 == 0 { None } else { Some(take(input, 8)?.get_u64_le()) };
        let checksum = lz4_header_checksum(&start[..start.len() - input.len()]);
        require(input.try_get_u8() == Ok(checksum))?;
        Ok(Lz4Frame {
            max_block_bytes: 1 << (8 + 2 * (block_size >> 4)),
            claimed_bytes,
            has_block_checksums: flags & 0b1_0000 != 0,
            content_checksum: (flags & 0b100 != 0).then(|| XxHash32::with_seed(0)),
            content_bytes: 0,
        })
    }

    /// Says whether there is another block, if only the one that ends the frame.
    fn expand_block(&mut self, input: &mut Bytes, output: &mut Output) -> Result<bool, BatchError> {
        let word = input.try_get_u32_le().map_err(|_| DAMAGED)?;
        if word == 0 {
            let is_intact =
                self.content_checksum.as_ref().is_none_or(|sum| input.try_get_u32_le() == Ok(sum.finish_32()));
            let is_whole = self.claimed_bytes.is_none_or(|claimed| claimed == self.content_bytes);
            return require(is_intact && is_whole && input.is_empty()).map(|()| false);
        }
        let mut block = &take(input, (word & !LZ4_STORED) as usize)?[..];
        require(!block.is_empty() && block.len() <= self.max_block_bytes)?;
        require(!self.has_block_checksums || input.try_get_u32_le() == Ok(XxHash32::oneshot(0, block)))?;
        let content = if word & LZ4_STORED == 0 {
            let (room, is_strict) = (self.max_block_bytes.min(HIGHEST_LZ4_RATIO * block.len()), output.is_strict);
            let is_readable = |ending: &lz4::Ending| !is_strict || ending.is_proper(self.max_block_bytes);
            output
                .fill(room + lz4::SLACK, |room| Some(lz4::decompress(block, room).filter(is_readable)?.content_bytes))?
        } else {
            output.fill(block.len(), |room| block.read(room).ok())?
        };
        self.content_bytes += content.len() as u64;
        self.content_checksum.iter_mut().for_each(|sum| sum.write(content));
        Ok(true)
    }
}

fn take(input: &mut Bytes, count: usize) -> Result<Bytes, BatchError> {
    require(count <= input.len()).map(|()| input.split_to(count))
}

fn require(condition: bool) -> Result<(), BatchError> {
    if condition { Ok(()) } else { Err(DAMAGED) }
}
