//! Lays out a segment: its pieces, and then the page that lists them, in one extent.

use std::ops::Range;

use bytes::Bytes;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::log::{Entry, Page, PartitionId};
use weir_kafka::Batch;
use weir_store::{AppenderOptions, Hold};

use crate::sequencer::{Placed, note};
use crate::{broker::Broker, chunk::FULL_PIECE_BYTES, history::encode_page};

#[derive(Default)]
pub(super) struct Segment {
    bytes: Vec<u8>,
    /// Their spans count from the start of `bytes`.
    pieces: Vec<Entry>,
    open: Option<OpenPiece>,
}

/// The last piece, which may take more batches.
struct OpenPiece {
    offsets: Range<i64>,
    max_timestamp: i64,
    claims: Vec<Placed>,
    batches: Vec<u8>,
}

impl Segment {
    pub fn bytes(&self) -> u64 {
        (self.bytes.len() + self.open.as_ref().map_or(0, |open| open.batches.len())) as u64
    }

    /// Adds batches that compaction has made, each with its highest timestamp.
    pub fn extend(&mut self, batches: impl Iterator<Item = (Batch, i64)>) {
        batches.for_each(|(batch, max_timestamp)| self.add(&[batch], max_timestamp, std::iter::empty()));
    }

    /// Adds `batches` that follow each other, and none of whose records is above `max_timestamp`.
    ///
    /// They stay in one piece, whose note has their `claims`. A producer's [retry](crate::repeats) needs both.
    pub fn add(&mut self, batches: &[Batch], max_timestamp: i64, claims: impl Iterator<Item = Placed>) {
        let Some(start) = batches.first().map(Batch::base_offset) else { return };
        let bytes: usize = batches.iter().map(|batch| batch.bytes().len()).sum();
        let claims = Vec::from_iter(claims);
        // The offsets of a piece's batches follow from its first, so a gap begins a new one. So does the first note,
        // which would hide the sequence numbers that Weir 0.1.0 left in the batches themselves.
        let may_join = |open: &OpenPiece| {
            open.offsets.end == start
                && open.batches.len() + bytes <= FULL_PIECE_BYTES
                && (claims.is_empty() || !open.claims.is_empty())
        };
        if !self.open.as_ref().is_some_and(may_join) {
            self.close_piece();
        }
        let new = OpenPiece { offsets: start..start, max_timestamp, claims: Vec::new(), batches: Vec::new() };
        let open = self.open.get_or_insert(new);
        open.max_timestamp = open.max_timestamp.max(max_timestamp);
        open.claims.extend(claims);
        for batch in batches {
            open.offsets.end = batch.next_offset();
            open.batches.extend_from_slice(batch.bytes());
        }
    }

    fn close_piece(&mut self) {
        let Some(OpenPiece { offsets, max_timestamp, claims, batches }) = self.open.take() else { return };
        let (offset, base_offset, next_offset) = (self.bytes(), offsets.start, offsets.end);
        note::write(&mut self.bytes, base_offset, claims);
        self.bytes.extend(batches);
        let span = Span { extent: ExtentId(0), offset, length: self.bytes() - offset };
        self.pieces.push(Entry { level: 0, span, base_offset, next_offset, max_timestamp, bytes: span.length });
    }

    /// Makes it durable, unless it is empty.
    pub async fn write(mut self, broker: &Broker, partition: PartitionId) -> Option<(Entry, Hold)> {
        self.close_piece();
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
