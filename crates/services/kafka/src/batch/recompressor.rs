//! Compresses a producer's records again, so that consumers get only what an ordinary compressor wrote.
//!
//! Each library forgives other faults in its input. That ours can decompress a batch does not show that a consumer's
//! can, and a consumer never gets past a batch that it cannot read.

use std::io::Write;

use bytes::BufMut;
use flate2::write::GzEncoder;
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective::{ZSTD_e_continue, ZSTD_e_end};
use zstd::zstd_safe::{CCtx, CParameter, InBuffer, OutBuffer};

use super::compression::{IN_MEMORY, JAVA_SNAPPY_HEADER};
use super::{Compression, HEADER_BYTES, builder::seal};

/// The quickest level that fits its codes to the data.
const GZIP_LEVEL: u32 = 2;
const GZIP_STATE_BYTES: usize = 400 << 10;
const ZSTD_LEVEL: i32 = 1;
/// As Java's producer has it.
const SNAPPY_BLOCK_BYTES: usize = 32 << 10;
/// The work of setting up a compressor, and for each byte that it puts out. Each byte that it takes in costs one more.
const OPENING_WORK: usize = 4 << 10;
const OUTPUT_WORK: usize = 16;

/// A batch that is being written.
pub(super) struct Recompressor {
    encoder: Encoder,
    content_bytes: usize,
}

impl Recompressor {
    /// Begins a batch with the header that starts `sent`. Gives none if `compression` [needs none](Compression::is_stored_as_sent).
    pub fn new(sent: &[u8], compression: Compression) -> Option<Recompressor> {
        Some(Recompressor { encoder: Encoder::new(sent, compression)?, content_bytes: 0 })
    }

    /// Adds the next `records`, and gives the work that this took.
    pub fn write(&mut self, records: &[u8], are_last: bool) -> usize {
        let size_before = self.encoder.bytes().len();
        self.encoder.write(records, are_last);
        self.content_bytes += records.len();
        records.len() + OUTPUT_WORK * (self.encoder.bytes().len() - size_before) + OPENING_WORK * usize::from(are_last)
    }

    pub fn memory_bytes(&self) -> usize {
        let state_bytes = match &self.encoder {
            Encoder::Gzip(_) => GZIP_STATE_BYTES,
            Encoder::Snappy(_) => 0,
            Encoder::Zstd(_, context) => context.sizeof(),
        };
        state_bytes + self.encoder.bytes().capacity()
    }

    /// The batch, once the last of its records have been written.
    pub fn finish(self) -> Vec<u8> {
        let mut bytes = match self.encoder {
            Encoder::Gzip(encoder) => encoder.finish().expect(IN_MEMORY),
            Encoder::Snappy(bytes) => bytes,
            Encoder::Zstd(bytes, _) => with_zstd_content_size(&bytes, self.content_bytes),
        };
        seal(&mut bytes);
        bytes
    }
}

/// Each variant has the batch's bytes so far, header included.
enum Encoder {
    Gzip(Box<GzEncoder<Vec<u8>>>),
    Snappy(Vec<u8>),
    Zstd(Vec<u8>, CCtx<'static>),
}

impl Encoder {
    fn new(sent: &[u8], compression: Compression) -> Option<Encoder> {
        let header = || sent[..HEADER_BYTES].to_vec();
        Some(match compression {
            Compression::None | Compression::Lz4 => return None,
            Compression::Gzip => Self::Gzip(Box::new(GzEncoder::new(header(), flate2::Compression::new(GZIP_LEVEL)))),
            Compression::Snappy => Self::Snappy([&header()[..], JAVA_SNAPPY_HEADER].concat()),
            Compression::Zstd => {
                let mut context = CCtx::create();
                for parameter in [CParameter::CompressionLevel(ZSTD_LEVEL), CParameter::ContentSizeFlag(false)] {
                    context.set_parameter(parameter).expect("the parameter is valid");
                }
                Self::Zstd(header(), context)
            }
        })
    }

    fn write(&mut self, records: &[u8], are_last: bool) {
        match self {
            Self::Gzip(encoder) => {
                encoder.write_all(records).expect(IN_MEMORY);
                if are_last {
                    encoder.try_finish().expect(IN_MEMORY);
                }
            }
            Self::Snappy(bytes) => write_snappy(records, bytes),
            Self::Zstd(bytes, context) => write_zstd(records, are_last, context, bytes),
        }
    }

    fn bytes(&self) -> &Vec<u8> {
        match self {
            Self::Gzip(encoder) => encoder.get_ref(),
            Self::Snappy(bytes) | Self::Zstd(bytes, _) => bytes,
        }
    }
}

fn write_snappy(records: &[u8], bytes: &mut Vec<u8>) {
    let mut encoder = snap::raw::Encoder::new();
    for block in records.chunks(SNAPPY_BLOCK_BYTES) {
        let block = encoder.compress_vec(block).expect(IN_MEMORY);
        bytes.put_u32(block.len() as u32);
        bytes.extend(block);
    }
}

fn write_zstd(records: &[u8], are_last: bool, context: &mut CCtx<'_>, bytes: &mut Vec<u8>) {
    let (mut input, directive) = (InBuffer::around(records), if are_last { ZSTD_e_end } else { ZSTD_e_continue });
    let mut unwritten = 0;
    loop {
        bytes.reserve(unwritten + zstd::zstd_safe::compress_bound(records.len() - input.pos()));
        let end = bytes.len();
        let mut output = OutBuffer::around_pos(bytes, end);
        unwritten = context.compress_stream2(&mut output, &mut input, directive).expect(IN_MEMORY);
        if unwritten == 0 && input.pos() == records.len() {
            return;
        }
    }
}

/// Some consumers have to guess at a size that the frame does not state. It is known only now, at the end.
fn with_zstd_content_size(batch: &[u8], content_bytes: usize) -> Vec<u8> {
    const HAS_SIZE_OF_FOUR_BYTES: u8 = 0b1000_0000;
    let (up_to_magic, [0, window, blocks @ ..]) = batch.split_at(HEADER_BYTES + 4) else {
        panic!("zstd wrote a frame with optional fields");
    };
    let size = u32::try_from(content_bytes).expect("a batch expands to less than 4 GiB").to_le_bytes();
    [up_to_magic, &[HAS_SIZE_OF_FOUR_BYTES, *window], &size, blocks].concat()
}
