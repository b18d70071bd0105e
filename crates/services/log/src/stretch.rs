use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use weir_catalog::log::Entry;
use weir_kafka::Batch;

/// What a buffer takes besides its bytes.
const BUFFER_OVERHEAD_BYTES: usize = 64;

/// Neighbouring batches of one partition that were read from the stores.
///
/// Only this keeps batches while a read waits, or between requests. It can only be made of whole entries, and knows
/// their size. A list of batches would not do: each may be a slice of anything, and takes room for its handle too.
#[derive(Default)]
pub(crate) struct Stretch {
    /// None is empty.
    buffers: VecDeque<Buffer>,
}

/// The batches of one entry of the index.
struct Buffer {
    rest: Bytes,
    /// With those that have been skipped, which stay in memory for as long as the rest.
    whole_bytes: usize,
}

impl Stretch {
    /// Adds the `bytes` that were read for `entry`. Batches are stored before they have offsets, and get them here.
    pub fn push(&mut self, entry: &Entry, bytes: Bytes) {
        let (mut bytes, mut start, mut offset) = (BytesMut::from(bytes), 0, entry.base_offset);
        while start < bytes.len() {
            offset = Batch::place(&mut bytes[start..], offset);
            start += Batch::size_of_first(&bytes[start..]).expect("an entry holds whole batches");
        }
        assert_eq!(offset, entry.next_offset, "the index does not match the batches of {entry:?}");
        self.buffers.push_back(Buffer { whole_bytes: bytes.capacity(), rest: bytes.freeze() });
    }

    /// What takes a consumer over a gap that ends at `end`, and that no record follows yet.
    pub fn over_gap(end: i64) -> Stretch {
        let mut bytes = Batch::empty().bytes().to_vec();
        Batch::place(&mut bytes, end - 1);
        Batch::note_footprint(&mut bytes, 0);
        Stretch { buffers: [Buffer { whole_bytes: bytes.capacity(), rest: bytes.into() }].into() }
    }

    /// Passes over the batches that end before `offset`.
    pub fn skip_to(&mut self, offset: i64) {
        while let Some(first) = self.first().filter(|first| first.next_offset() <= offset) {
            self.buffers[0].rest.advance(first.bytes().len());
            self.buffers.pop_front_if(|buffer| buffer.rest.is_empty());
        }
    }

    pub fn first(&self) -> Option<Batch> {
        self.batches().next()
    }

    pub fn batches(&self) -> impl Iterator<Item = Batch> {
        self.buffers.iter().flat_map(|buffer| {
            let mut rest = buffer.rest.clone();
            std::iter::from_fn(move || Batch::split_from(&mut rest).expect("the batch was validated"))
        })
    }

    /// The size of its batches.
    pub fn batch_bytes(&self) -> usize {
        self.buffers.iter().map(|buffer| buffer.rest.len()).sum()
    }

    /// All that it keeps in memory.
    pub fn memory_bytes(&self) -> usize {
        let buffers = self.buffers.iter().map(|buffer| buffer.whole_bytes + BUFFER_OVERHEAD_BYTES);
        buffers.sum::<usize>() + self.buffers.capacity() * size_of::<Buffer>()
    }
}
