//! The format of an extent, on disk, on the wire and in a bucket.
//!
//! An extent is a sequence of 4096-byte blocks: 4092 bytes of data, then a CRC-32C. The CRC also
//! covers the extent's id and the block's number, so a block that is sound but in the wrong place
//! fails too. An append pads its last block with zeros: no block is ever written twice, and a torn
//! write cannot harm bytes that were acknowledged earlier.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use weir_catalog::extents::{BLOCK_BYTES, ExtentId, Span};

/// The size of a block with its checksum.
pub(crate) const STORED_BYTES: usize = 4096;
const DATA_BYTES: usize = BLOCK_BYTES as usize;
const CHECKSUM_BYTES: usize = STORED_BYTES - DATA_BYTES;

/// The most blocks that one request or reply carries.
pub(crate) const PIECE_BLOCKS: u64 = 256;

/// Takes the data for `count` blocks from `data`, and encodes them as the blocks from `first` on.
pub fn encode(extent: ExtentId, first: u64, count: u64, data: &mut impl Buf) -> Bytes {
    let mut stored = BytesMut::with_capacity(count as usize * STORED_BYTES);
    for number in first..first + count {
        let start = stored.len();
        let length = data.remaining().min(DATA_BYTES);
        stored.put((&mut *data).take(length));
        stored.put_bytes(0, DATA_BYTES - length);
        stored.put_u32_le(checksum(extent, number, &stored[start..]));
    }
    stored.freeze()
}

/// `stored` as it is sent to a store from cluster version 3 on: its last block lacks the zeros before the checksum.
pub(crate) fn without_padding(stored: &Bytes) -> Vec<Bytes> {
    let (last, checksum) = (stored.len() - STORED_BYTES, stored.len() - CHECKSUM_BYTES);
    let used = stored[last..checksum].iter().rposition(|&byte| byte != 0).map_or(0, |place| place + 1);
    vec![stored.slice(..last + used), stored.slice(checksum..)]
}

/// The reverse. Bytes that were cut on their way fail the checksum all the same.
pub(crate) fn with_padding(sent: Bytes) -> Bytes {
    let zeros = sent.len().next_multiple_of(STORED_BYTES) - sent.len();
    match sent.split_last_chunk::<CHECKSUM_BYTES>().filter(|_| zeros > 0) {
        Some((data, checksum)) => [data, &[0; STORED_BYTES][..zeros], checksum].concat().into(),
        None => sent,
    }
}

/// Whether `stored` is exactly these blocks of `extent`.
pub fn are_sound(extent: ExtentId, blocks: Range<u64>, stored: &[u8]) -> bool {
    let is_sound = |(block, number): (&[u8], u64)| {
        let (data, expected) = block.split_at(DATA_BYTES);
        checksum(extent, number, data).to_le_bytes() == expected
    };
    let is_whole = stored.len() as u64 == stored_bytes(blocks.end - blocks.start);
    is_whole && stored.chunks_exact(STORED_BYTES).zip(blocks).all(is_sound)
}

/// Copies what the blocks from `first` on have of `span` to its place in `output`, which grows as needed.
pub fn decode(span: Span, first: u64, stored: &[u8], output: &mut Vec<u8>) {
    for (block, number) in stored.chunks_exact(STORED_BYTES).zip(first..) {
        let base = number * BLOCK_BYTES;
        let within = |offset: u64| offset.saturating_sub(base).min(BLOCK_BYTES) as usize;
        let data = &block[within(span.offset)..within(span.end())];
        let position = base.saturating_sub(span.offset) as usize;
        if position == output.len() {
            output.extend_from_slice(data);
        } else {
            output.resize(output.len().max(position + data.len()), 0);
            output[position..][..data.len()].copy_from_slice(data);
        }
    }
}

/// Cuts `blocks` into pieces that each fit one message.
pub fn pieces(blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = blocks.end;
    let starts = blocks.step_by(PIECE_BLOCKS as usize);
    starts.map(move |start| start..end.min(start + PIECE_BLOCKS))
}

/// The size of `count` blocks with their checksums, and so the file offset of block `count`.
pub fn stored_bytes(count: u64) -> u64 {
    count.saturating_mul(STORED_BYTES as u64)
}

fn checksum(extent: ExtentId, number: u64, data: &[u8]) -> u32 {
    // Odd multipliers: blocks whose places differ in only one of the two never share a seed.
    let seed = (extent.0 as u32).wrapping_mul(0x9e37_79b1) ^ (number as u32).wrapping_mul(0x85eb_ca6b);
    crc_fast::crc32_iscsi(data) ^ seed
}

/// Several buffers, read as one.
pub(crate) struct Parts<'a> {
    current: &'a [u8],
    later: &'a [Bytes],
    remaining: usize,
}

impl<'a> Parts<'a> {
    pub fn new(later: &'a [Bytes]) -> Parts<'a> {
        let mut parts = Parts { current: &[], later, remaining: later.iter().map(Bytes::len).sum() };
        parts.advance(0);
        parts
    }
}

impl Buf for Parts<'_> {
    fn remaining(&self) -> usize {
        self.remaining
    }

    fn chunk(&self) -> &[u8] {
        self.current
    }

    fn advance(&mut self, mut count: usize) {
        self.remaining -= count;
        while count >= self.current.len()
            && let Some(next) = self.later.split_off_first()
        {
            count -= self.current.len();
            self.current = next;
        }
        self.current = &self.current[count..];
    }
}

#[test]
fn blocks_travel_without_their_padding_and_no_shorter_message_passes_for_them() {
    for (length, filler) in [0, 1, 5, 4091, 4092, 4093, 8184].into_iter().flat_map(|it| [(it, 0), (it, 7)]) {
        let (extent, count) = (ExtentId(3), length.max(1u64).div_ceil(BLOCK_BYTES));
        let stored = encode(extent, 0, count, &mut &vec![filler; length as usize][..]);
        let sent = Bytes::from(without_padding(&stored).concat());
        assert!(sent.len() as u64 <= length + 4 * count);
        assert_eq!(with_padding(sent.clone()), stored);
        for end in (0..sent.len()).rev().take(9) {
            assert!(!are_sound(extent, 0..count, &with_padding(sent.slice(..end))));
        }
    }
}
