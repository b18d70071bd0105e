//! Kafka's four codecs. Libraries do the compressing; the framing of lz4 and snappy is read here, because the
//! libraries' stream readers allocate a block buffer for each batch.

use std::io::{Read, Write};

use bytes::{Buf, BufMut};
use twox_hash::XxHash32;

use super::BatchError;

/// How a batch's records are compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Compression {
    None = 0,
    Gzip = 1,
    Snappy = 2,
    Lz4 = 3,
    Zstd = 4,
}

const DAMAGED: BatchError = BatchError::Invalid("its records cannot be decompressed");
const LZ4_MAGIC: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];
const LZ4_STORED: u32 = 1 << 31;
/// Starts the 16-byte header of the framing that Java's snappy adds. Other clients send one bare block.
const JAVA_SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";
const BLOCK_BYTES: usize = 64 << 10;

impl Compression {
    /// Every codec.
    pub const ALL: [Compression; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub(super) fn from_code(code: i16) -> Result<Self, BatchError> {
        Self::ALL.get(code as usize).copied().ok_or(BatchError::UnknownCodec(code))
    }

    pub(super) fn compress(self, input: &[u8], output: &mut Vec<u8>) {
        const IN_MEMORY: &str = "compressing in memory cannot fail";
        match self {
            Self::None => output.extend_from_slice(input),
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(output, flate2::Compression::default());
                encoder.write_all(input).and_then(|()| encoder.try_finish()).expect(IN_MEMORY);
            }
            Self::Snappy => output.extend(snap::raw::Encoder::new().compress_vec(input).expect(IN_MEMORY)),
            Self::Lz4 => compress_lz4(input, output),
            Self::Zstd => output.extend(zstd::bulk::compress(input, 0).expect(IN_MEMORY)),
        }
    }

    /// Decompresses into the front of `buffer`, which only ever grows, so that it is seldom zeroed.
    pub(super) fn expand<'a>(
        self,
        input: &[u8],
        buffer: &'a mut Vec<u8>,
        limit: usize,
    ) -> Result<&'a [u8], BatchError> {
        let mut output = Output { buffer, length: 0, limit };
        match self {
            Self::None => output.read_from(input),
            Self::Gzip => output.read_from(flate2::bufread::MultiGzDecoder::new(input)),
            Self::Snappy => expand_snappy(input, &mut output),
            Self::Lz4 => expand_lz4(input, &mut output),
            Self::Zstd => output.read_from(zstd::Decoder::with_buffer(input).map_err(|_| DAMAGED)?),
        }?;
        let length = output.length;
        Ok(&buffer[..length])
    }
}

struct Output<'a> {
    buffer: &'a mut Vec<u8>,
    length: usize,
    limit: usize,
}

impl Output<'_> {
    /// Lets `write` add up to `room` bytes, and gives how many it added.
    fn fill(&mut self, room: usize, write: impl FnOnce(&mut [u8]) -> Option<usize>) -> Result<usize, BatchError> {
        let end = self.length + room;
        if self.buffer.len() < end {
            self.buffer.resize(end, 0);
        }
        let added = write(&mut self.buffer[self.length..end]).ok_or(DAMAGED)?;
        self.check_limit(added)?;
        self.length += added;
        Ok(added)
    }

    fn check_limit(&self, added: usize) -> Result<(), BatchError> {
        if self.length + added > self.limit {
            return Err(BatchError::TooLarge { what: "a batch, once decompressed,", limit: self.limit });
        }
        Ok(())
    }

    fn read_from(&mut self, mut source: impl Read) -> Result<(), BatchError> {
        while self.fill(BLOCK_BYTES, |room| source.read(room).ok())? > 0 {}
        Ok(())
    }
}

fn expand_snappy(mut input: &[u8], output: &mut Output) -> Result<(), BatchError> {
    if !input.starts_with(JAVA_SNAPPY_MAGIC) {
        return expand_snappy_block(input, output);
    }
    take(&mut input, 16)?;
    while !input.is_empty() {
        let length = take(&mut input, 4)?.get_u32();
        expand_snappy_block(take(&mut input, length as usize)?, output)?;
    }
    Ok(())
}

fn expand_snappy_block(block: &[u8], output: &mut Output) -> Result<(), BatchError> {
    let claimed = snap::raw::decompress_len(block).map_err(|_| DAMAGED)?;
    output.check_limit(claimed)?;
    output.fill(claimed, |room| snap::raw::Decoder::new().decompress(block, room).ok()).map(drop)
}

/// What an lz4 frame's header says.
struct Lz4Header {
    max_block_bytes: usize,
    content_bytes: Option<u64>,
    has_block_checksums: bool,
    has_content_checksum: bool,
}

impl Lz4Header {
    fn read(input: &mut &[u8]) -> Result<Self, BatchError> {
        require(take(input, 4)? == LZ4_MAGIC)?;
        let start = *input;
        let (flags, block_size) = (take(input, 1)?[0], take(input, 1)?[0]);
        // Java's consumer reads only version 1, with independent blocks and no dictionary.
        require(flags & 0b1110_0011 == 0b0110_0000 && block_size & 0b1100_1111 == 0b0100_0000)?;
        let content_bytes = if flags & 0b1000 == 0 { None } else { Some(take(input, 8)?.get_u64_le()) };
        let checksum = lz4_header_checksum(&start[..start.len() - input.len()]);
        require(take(input, 1)? == [checksum])?;
        Ok(Lz4Header {
            max_block_bytes: 1 << (8 + 2 * (block_size >> 4)),
            content_bytes,
            has_block_checksums: flags & 0b1_0000 != 0,
            has_content_checksum: flags & 0b100 != 0,
        })
    }
}

fn expand_lz4(mut input: &[u8], output: &mut Output) -> Result<(), BatchError> {
    let input = &mut input;
    let header = Lz4Header::read(input)?;
    while let word @ 1.. = take(input, 4)?.get_u32_le() {
        let mut block = take(input, (word & !LZ4_STORED) as usize)?;
        require(!block.is_empty() && block.len() <= header.max_block_bytes)?;
        if header.has_block_checksums {
            require(take(input, 4)?.get_u32_le() == XxHash32::oneshot(0, block))?;
        }
        if word & LZ4_STORED == 0 {
            output.fill(header.max_block_bytes, |room| lz4_flex::block::decompress_into(block, room).ok())?;
        } else {
            output.fill(block.len(), |room| block.read(room).ok())?;
        }
    }
    let content = &output.buffer[..output.length];
    if header.has_content_checksum {
        require(take(input, 4)?.get_u32_le() == XxHash32::oneshot(0, content))?;
    }
    require(input.is_empty() && header.content_bytes.is_none_or(|claimed| claimed == content.len() as u64))
}

fn compress_lz4(input: &[u8], output: &mut Vec<u8>) {
    // Version 1, independent blocks of 64 KiB.
    const DESCRIPTOR: [u8; 2] = [0b0110_0000, 0b0100_0000];
    output.extend(LZ4_MAGIC);
    output.extend(DESCRIPTOR);
    output.push(lz4_header_checksum(&DESCRIPTOR));
    for block in input.chunks(BLOCK_BYTES) {
        let compressed = lz4_flex::block::compress(block);
        let (body, flag) = if compressed.len() < block.len() { (&compressed[..], 0) } else { (block, LZ4_STORED) };
        output.reserve(body.len() + 8);
        output.put_u32_le(body.len() as u32 | flag);
        output.extend_from_slice(body);
    }
    output.put_u32_le(0);
}

fn lz4_header_checksum(descriptor: &[u8]) -> u8 {
    (XxHash32::oneshot(0, descriptor) >> 8) as u8
}

fn take<'a>(input: &mut &'a [u8], count: usize) -> Result<&'a [u8], BatchError> {
    input.split_off(..count).ok_or(DAMAGED)
}

fn require(condition: bool) -> Result<(), BatchError> {
    if condition { Ok(()) } else { Err(DAMAGED) }
}
