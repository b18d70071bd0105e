//! Shows that a block gives back the records that went into it, before anything rests on that.

use std::hash::{BuildHasher, Hasher};

use bytes::Bytes;
use foldhash::quality::FixedState;
use weir_columns::{Block, Malformed, Parts, Printer};

/// A checksum of records in their order, with their timestamps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Checksum(u64);

impl Checksum {
    #[inline(always)]
    pub fn add(&mut self, timestamp: i64, Parts { key, value, headers }: Parts<'_>) {
        let mut hasher = FixedState::default().build_hasher();
        let size = |part: Option<&[u8]>| part.map_or(0, |it| it.len() as u64 + 1);
        hasher.write_i64(timestamp);
        hasher.write_u64(size(key) | size(value) << 20 | size(headers) << 40);
        [key, value, headers].into_iter().flatten().for_each(|part| hasher.write(part));
        self.0 = (self.0.rotate_left(5) ^ hasher.finish()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    /// That of the records which a reader gets from `block`.
    pub fn of_block(block: &[u8], printer: &mut Printer) -> Result<Checksum, Malformed> {
        let (block, mut checksum) = (Block::open(Bytes::copy_from_slice(block))?, Checksum::default());
        for (index, &timestamp) in block.timestamps().iter().enumerate() {
            checksum.add(timestamp, printer.print(block.row(index))?);
        }
        Ok(checksum)
    }
}
