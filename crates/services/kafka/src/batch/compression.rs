//! Kafka's four codecs. Libraries do the compressing, and [`super::expander`] undoes it.

use std::io::Write;

use bytes::BufMut;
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

pub(super) const IN_MEMORY: &str = "compressing in memory cannot fail";
/// Java's framing of snappy begins with 8 bytes of magic and two versions. Other clients send one bare block.
pub(super) const JAVA_SNAPPY_HEADER: &[u8] = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";
pub(super) const LZ4_MAGIC: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];
pub(super) const LZ4_STORED: u32 = 1 << 31;
pub(super) const BLOCK_BYTES: usize = 64 << 10;

impl Compression {
    /// Every codec.
    pub const ALL: [Compression; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub(super) fn from_code(code: i16) -> Result<Self, BatchError> {
        Self::ALL.get(code as usize).copied().ok_or(BatchError::UnknownCodec(code))
    }

    /// Whether the log may give consumers what a producer's compressor wrote. lz4 is simple enough to be checked in full.
    pub(super) fn is_stored_as_sent(self) -> bool {
        matches!(self, Self::None | Self::Lz4)
    }

    pub(crate) fn compress(self, input: &[u8], output: &mut Vec<u8>) {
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
}

pub(super) fn begin_lz4_frame(output: &mut Vec<u8>) {
    // Version 1, independent blocks of 64 KiB.
    const DESCRIPTOR: [u8; 2] = [0b0110_0000, 0b0100_0000];
    output.extend(LZ4_MAGIC);
    output.extend(DESCRIPTOR);
    output.push(lz4_header_checksum(&DESCRIPTOR));
}

fn compress_lz4(input: &[u8], output: &mut Vec<u8>) {
    begin_lz4_frame(output);
    for block in input.chunks(BLOCK_BYTES) {
        let compressed = lz4_flex::block::compress(block);
        let (body, flag) = if compressed.len() < block.len() { (&compressed[..], 0) } else { (block, LZ4_STORED) };
        output.reserve(body.len() + 8);
        output.put_u32_le(body.len() as u32 | flag);
        output.extend_from_slice(body);
    }
    output.put_u32_le(0);
}

pub(super) fn lz4_header_checksum(descriptor: &[u8]) -> u8 {
    (XxHash32::oneshot(0, descriptor) >> 8) as u8
}
