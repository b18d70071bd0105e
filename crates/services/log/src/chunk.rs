//! Lays out the bytes of one flush.
//!
//! Small batches that follow each other in a partition are gathered into one. A reading that came alone
//! would otherwise take twice the room or more, because of its batch's header. The piece's note says whose records they are.

use std::ops::Range;

use weir_catalog::log::{Page, PartitionId, StagedPage, StagedPiece, StagedRange};
use weir_kafka::{Batch, BatchBuilder, BatchReader, Compression};
use weir_runtime::version::ClusterVersion;

use crate::history::encode_page;
use crate::sequencer::{Placed, note};
use crate::staging::ValidBatch;

/// A read takes whole pieces, so batches stop being added to one at this size.
const FULL_PIECE_BYTES: usize = 256 << 10;
/// A batch is gathered if it is smaller than this, and its footprint at most so many times its size. That bounds the work.
const SMALL_BATCH_BYTES: usize = 4 << 10;
const MOST_EXPANSION: usize = 8;

/// One flush's bytes, and what they are.
#[derive(Default)]
pub(crate) struct Chunk {
    pub bytes: Vec<u8>,
    pub ranges: Vec<StagedRange>,
    /// For each of `ranges`, where the batches of each of its pieces lie.
    pub batches: Vec<Vec<Range<usize>>>,
    pub pages: Vec<StagedPage>,
    reader: BatchReader,
}

impl Chunk {
    pub fn with_room_for<'a>(batches: impl Iterator<Item = &'a ValidBatch>) -> Chunk {
        let bytes = batches.map(|batch| batch.bytes.len() + note::USUAL_BYTES).sum();
        Chunk { bytes: Vec::with_capacity(bytes), ..Chunk::default() }
    }

    /// Adds `batches`, which are to follow each other in `partition` from `base_offset`, and are appended at `now_ms`.
    pub fn add_range(&mut self, partition: PartitionId, base_offset: i64, mut batches: &[&ValidBatch], now_ms: i64) {
        self.ranges.push(StagedRange { partition, base_offset, pieces: Vec::new() });
        self.batches.push(Vec::new());
        let mut offset = base_offset;
        while !batches.is_empty() {
            let sizes = batches.iter().scan(0, |bytes, it| Some(std::mem::replace(bytes, *bytes + it.bytes.len())));
            let count = sizes.take_while(|&before| before < FULL_PIECE_BYTES).count();
            offset = self.add_piece(offset, batches.split_off(..count).expect("there are so many"), now_ms);
        }
    }

    /// Gives the offset that follows it.
    fn add_piece(&mut self, base_offset: i64, batches: &[&ValidBatch], now_ms: i64) -> i64 {
        let start = self.bytes.len();
        let offsets =
            batches.iter().scan(base_offset, |at, it| Some(std::mem::replace(at, *at + i64::from(it.records))));
        let placed = batches.iter().zip(offsets).filter_map(|(it, offset)| Some(Placed { offset, claim: it.claim? }));
        note::write(&mut self.bytes, base_offset, placed);

        let (note_end, mut offset) = (self.bytes.len(), base_offset);
        for batches in batches.chunk_by(|one, next| is_small(one) && is_small(next)) {
            match self.gather(batches) {
                Some((gathered, footprint)) => offset = self.add_batch(offset, gathered.bytes(), footprint, now_ms),
                None => batches.iter().for_each(|it| offset = self.add_batch(offset, &it.bytes, it.footprint, now_ms)),
            }
        }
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

    /// The records of `batches` as one batch, with its footprint, if that is smaller.
    fn gather(&mut self, batches: &[&ValidBatch]) -> Option<(Batch, u32)> {
        if batches.len() < 2 {
            return None;
        }
        let (mut builder, mut codec) = (BatchBuilder::default(), Compression::None);
        for batch in batches {
            let batch = Batch::split_from(&mut batch.bytes.clone()).ok()??;
            builder.push_all(&mut self.reader, &batch).ok()?;
            // Some consumers have no lz4, so it is used only where they would have met it anyway.
            if batch.compression() == Ok(Compression::Lz4) {
                codec = Compression::Lz4;
            }
        }
        let gathered = builder.finish(codec, None);
        let is_smaller = gathered.bytes().len() < batches.iter().map(|batch| batch.bytes.len()).sum();
        is_smaller.then(|| (gathered, batches.iter().map(|batch| batch.footprint).sum()))
    }

    /// Gives the offset that follows it.
    fn add_batch(&mut self, offset: i64, batch: &[u8], footprint: u32, now_ms: i64) -> i64 {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(batch);
        let bytes = &mut self.bytes[start..];
        Batch::note_footprint(bytes, footprint);
        // Clients go by the records' own timestamps, so this field can tell a job when the batch was appended.
        Batch::claim_max_timestamp(bytes, now_ms);
        Batch::place(bytes, offset)
    }

    /// Pages come after all ranges.
    pub fn add_pages(&mut self, pages: &[Page], version: ClusterVersion) {
        for (staged, bytes) in pages.iter().map(|page| encode_page(page, version)) {
            self.pages.push(staged);
            self.bytes.extend(bytes);
        }
    }
}

fn is_small(batch: &ValidBatch) -> bool {
    batch.bytes.len() < SMALL_BATCH_BYTES && batch.footprint as usize <= MOST_EXPANSION * batch.bytes.len()
}
