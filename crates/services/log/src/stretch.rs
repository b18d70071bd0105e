use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use weir_catalog::log::{Entry, ProducerId, StreamId, UserId};
use weir_kafka::{Batch, Sequence};

use crate::sequencer::{Claim, Placed, note};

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
    /// Empty if it has none.
    note: Bytes,
    rest: Bytes,
    /// With those that have been skipped, which stay in memory for as long as the rest.
    whole_bytes: usize,
}

impl Stretch {
    /// Adds the `bytes` that were read for `entry`. Weir 0.1.0 stored batches without their offsets, so they get them here.
    pub fn push(&mut self, entry: &Entry, bytes: Bytes) {
        let note_bytes = note::size_in(&bytes);
        let (mut bytes, mut start, mut offset) = (BytesMut::from(bytes), note_bytes, entry.base_offset);
        while start < bytes.len() {
            offset = Batch::place(&mut bytes[start..], offset);
            start += Batch::size_of_first(&bytes[start..]).expect("an entry holds whole batches");
        }
        assert_eq!(offset, entry.next_offset, "the index does not match the batches of {entry:?}");
        let (whole_bytes, mut rest) = (bytes.capacity(), bytes.freeze());
        self.buffers.push_back(Buffer { note: rest.split_to(note_bytes), rest, whole_bytes });
    }

    /// What takes a consumer over a gap that ends at `end`, and that no record follows yet.
    pub fn over_gap(end: i64) -> Stretch {
        let mut bytes = Batch::empty().bytes().to_vec();
        Batch::place(&mut bytes, end - 1);
        Batch::note_footprint(&mut bytes, 0);
        Stretch { buffers: [Buffer { note: Bytes::new(), whole_bytes: bytes.capacity(), rest: bytes.into() }].into() }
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
        self.buffers.iter().flat_map(Buffer::batches)
    }

    /// The batches that `user`'s producers sent, as they sent them: the offset, the sequence and the count of records of each.
    pub fn sent_by(&self, user: UserId) -> impl Iterator<Item = (i64, Sequence, u32)> {
        let own = self.claims().filter(move |placed| [user, UserId::UNKNOWN].contains(&placed.claim.stream.user));
        own.map(|Placed { offset, claim: Claim { stream, epoch, first, records, .. } }| {
            (offset, Sequence { producer: stream.producer.0, epoch, first: first as i32 }, records)
        })
    }

    /// What its notes say. Weir 0.1.0 wrote none, but stored each batch with its own sequence number.
    pub fn claims(&self) -> impl Iterator<Item = Placed> {
        let claim = |batch: Batch| {
            let (Sequence { producer, epoch, first }, records) = (batch.sequence()?, batch.record_count() as u32);
            let stream = StreamId { user: UserId::UNKNOWN, producer: ProducerId(producer) };
            Some(Placed {
                offset: batch.base_offset(),
                claim: Claim { stream, epoch, first: first as u32, records, checksum: 0, former_checksum: None },
            })
        };
        self.buffers.iter().flat_map(move |buffer| match buffer.note.is_empty() {
            true => Vec::from_iter(buffer.batches().filter_map(claim)),
            false => Vec::from_iter(note::read(&buffer.note)),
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

impl Buffer {
    fn batches(&self) -> impl Iterator<Item = Batch> {
        Batch::all_in(self.rest.clone())
    }
}
