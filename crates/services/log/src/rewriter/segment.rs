//! Lays out a segment: its pieces, and then the page that lists them, in one extent.

use bytes::Bytes;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::log::{Entry, Page, PartitionId};
use weir_kafka::Batch;
use weir_store::{AppenderOptions, Hold};

use crate::{broker::Broker, chunk::FULL_PIECE_BYTES, history::encode_page};

#[derive(Default)]
pub(super) struct Segment {
    bytes: Vec<u8>,
    /// Their spans count from the start of `bytes`.
    pieces: Vec<Entry>,
}

impl Segment {
    pub fn bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Adds batches in order of offset, each with a timestamp that none of its records is above.
    pub fn extend(&mut self, batches: impl Iterator<Item = (Batch, i64)>) {
        for (batch, max_timestamp) in batches {
            let (base_offset, next_offset) = (batch.base_offset(), batch.next_offset());
            // The offsets of a piece's batches follow from its first, so a gap begins a new one.
            if !self.pieces.last().is_some_and(|it| it.next_offset == base_offset && it.bytes < FULL_PIECE_BYTES as u64)
            {
                let span = Span { extent: ExtentId(0), offset: self.bytes(), length: 0 };
                self.pieces.push(Entry { level: 0, span, base_offset, next_offset, max_timestamp, bytes: 0 });
            }
            let piece = self.pieces.last_mut().expect("there is one");
            piece.bytes += batch.bytes().len() as u64;
            (piece.span.length, piece.next_offset) = (piece.bytes, next_offset);
            piece.max_timestamp = piece.max_timestamp.max(max_timestamp);
            self.bytes.extend_from_slice(batch.bytes());
        }
    }

    /// Makes it durable, unless it is empty.
    pub async fn write(self, broker: &Broker, partition: PartitionId) -> Option<(Entry, Hold)> {
        let bytes = Some(Bytes::from(self.bytes)).filter(|bytes| !bytes.is_empty())?;
        let appender = broker.store.appender(AppenderOptions { roll_bytes: u64::MAX, ..AppenderOptions::default() });
        loop {
            let written = appender.write(bytes.clone()).await;
            let Span { extent, offset, .. } = written.span;
            let place = |it: &Entry| Entry { span: Span { extent, offset: offset + it.span.offset, ..it.span }, ..*it };
            let page = Page { partition, entries: self.pieces.iter().map(place).collect() };
            let span = appender.write(encode_page(&page, broker.meta.version()).1).await.span;
            // Otherwise a store has failed in between.
            if span.extent == extent {
                return Some((Entry::of_page(&page.entries, span), written.hold));
            }
        }
    }
}
