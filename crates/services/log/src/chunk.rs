//! Lays out the bytes of one flush.
//!
//! A stored batch [need not be one that was sent](weir_kafka::Coder). Each piece's note says whose records it has.

use std::ops::Range;

use bytes::Bytes;
use weir_catalog::log::{Coding, Page, PartitionId, StagedPage, StagedPiece, StagedRange};
use weir_columns::recoded::Effort;
use weir_kafka::Coder;
use weir_runtime::{Host, faults::reached, version::ClusterVersion};

use crate::allowance::SLICE_WORK;
use crate::history::encode_page;
use crate::sequencer::{Placed, note};
use crate::staging::ValidBatch;
use crate::{
    broker::Broker,
    recoded::{self, Coded},
};

/// A read takes whole pieces, so batches stop being added to one at this size.
pub(crate) const FULL_PIECE_BYTES: usize = 256 << 10;

/// One flush's batches, as consumers get them.
#[derive(Default)]
pub(crate) struct Chunk {
    bytes: Vec<u8>,
    ranges: Vec<StagedRange>,
    /// For each of `ranges`, where the batches of each of its pieces lie.
    batches: Vec<Vec<Range<usize>>>,
    coder: Coder,
    work_at_pause: usize,
}

/// A chunk that is ready to be written.
pub(crate) struct Finished {
    /// What the stores get: the pieces, coded where that pays, and then the pages.
    pub stored: Vec<Bytes>,
    pub ranges: Vec<StagedRange>,
    pub pages: Vec<StagedPage>,
    /// Whether over an eighth of that is keys which the dictionaries have yet to learn.
    pub has_new_keys: bool,
    /// The pieces as they decode.
    pub plain: Bytes,
    /// For each of `ranges`, where the batches of each of its pieces lie in that.
    pub batches: Vec<Vec<Range<usize>>>,
}

impl Chunk {
    pub fn with_room_for<'a>(batches: impl Iterator<Item = &'a ValidBatch>, version: ClusterVersion) -> Chunk {
        let bytes = batches.map(|batch| batch.storable.size() + note::USUAL_BYTES).sum();
        Chunk { bytes: Vec::with_capacity(bytes), coder: Coder::at(version), ..Chunk::default() }
    }

    /// Adds `batches`, which are to follow each other in `partition` from `base_offset`, and are appended at `now_ms`.
    ///
    /// Small batches are split into columns only now, so it gives up the thread of `host` now and then.
    pub async fn add_range(
        &mut self,
        host: &Host,
        partition: PartitionId,
        base_offset: i64,
        mut batches: &[&ValidBatch],
        now_ms: i64,
    ) {
        self.ranges.push(StagedRange { partition, base_offset, pieces: Vec::new(), coding: None });
        self.batches.push(Vec::new());
        let mut offset = base_offset;
        while !batches.is_empty() {
            let sizes = batches.iter().scan(0, |bytes, it| Some(std::mem::replace(bytes, *bytes + it.storable.size())));
            let count = sizes.take_while(|&before| before < FULL_PIECE_BYTES).count();
            offset = self.add_piece(offset, batches.split_off(..count).expect("there are so many"), now_ms);
            if self.coder.work() - self.work_at_pause >= SLICE_WORK {
                self.work_at_pause = self.coder.work();
                host.yield_now().await;
            }
        }
    }

    /// Gives the offset that follows it.
    fn add_piece(&mut self, base_offset: i64, batches: &[&ValidBatch], now_ms: i64) -> i64 {
        let start = self.bytes.len();
        let offsets =
            batches.iter().scan(base_offset, |at, it| Some(std::mem::replace(at, *at + i64::from(it.records))));
        let placed = batches.iter().zip(offsets).filter_map(|(it, offset)| Some(Placed { offset, claim: it.claim? }));
        note::write(&mut self.bytes, base_offset, placed);

        let (note_end, storables) = (self.bytes.len(), Vec::from_iter(batches.iter().map(|batch| &batch.storable)));
        let offset = self.coder.store(&storables, base_offset, now_ms, &mut self.bytes);
        let piece = StagedPiece {
            bytes: (self.bytes.len() - start) as u32,
            note_bytes: (note_end - start) as u32,
            records: (offset - base_offset) as u32,
            max_timestamp: batches.iter().map(|batch| batch.max_timestamp).fold(i64::MIN, i64::max),
        };
        self.ranges.last_mut().expect("a range has been begun").pieces.push(piece);
        self.batches.last_mut().expect("a range has been begun").push(note_end..self.bytes.len());
        offset
    }

    /// Codes its pieces, and adds `pages`.
    pub async fn finish(self, broker: &Broker, pages: &[Page]) -> Finished {
        let Chunk { bytes, mut ranges, batches, .. } = self;
        let plain = Bytes::from(bytes.into_boxed_slice());
        let mut rest = plain.clone();
        let mut cut = |range: &StagedRange| range.pieces.iter().map(|it| rest.split_to(it.bytes as usize)).collect();
        let coded =
            recoded::encode(broker, ranges.iter().map(|range| (range.partition, cut(range))).collect(), Effort::Full)
                .await;

        let (mut stored, mut unlearned) = (Vec::new(), 0);
        for (range, Coded { pieces, dictionary, unlearned_bytes }) in ranges.iter_mut().zip(coded) {
            let decoded_bytes = Vec::from_iter(range.pieces.iter().map(|piece| piece.bytes));
            range.pieces.iter_mut().zip(&pieces).for_each(|(piece, bytes)| piece.bytes = bytes.len() as u32);
            if range.pieces.iter().map(|piece| &piece.bytes).ne(&decoded_bytes) || !dictionary.is_empty() {
                reached(if dictionary.is_empty() { "log-codes-flush" } else { "log-codes-flush-with-dictionary" });
                range.coding = Some(Coding { decoded_bytes, dictionary });
            }
            stored.extend(pieces);
            unlearned += unlearned_bytes;
        }
        let has_new_keys = 8 * unlearned > stored.iter().map(Bytes::len).sum();
        let (pages, bytes): (_, Vec<_>) = pages.iter().map(|page| encode_page(page, broker.meta.version())).unzip();
        stored.extend(bytes.into_iter().map(Bytes::from));
        Finished { stored, ranges, pages, has_new_keys, plain, batches }
    }
}
