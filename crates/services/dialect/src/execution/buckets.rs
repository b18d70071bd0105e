//! Deals rows into buckets by a hash of their keys, in memory while there is room, and then on disk.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use futures::{StreamExt, stream};

use super::room::{Room, Stored, TempFile};
use super::{Batches, Plan, bytes_of, concatenate, partitions, side_by_side, take_bytes};

/// So a bucket gets 16 kB at a time, and one round of dealing is enough for 2 GB.
const BUCKETS: usize = 256;

/// All rows of some keys.
#[derive(Default)]
pub(super) struct Bucket {
    pieces: Vec<Piece>,
    pub bytes: usize,
}

enum Piece {
    Kept { rows: RecordBatch, _memory: Arc<MemoryReservation> },
    Written(Arc<TempFile>, Stored),
}

impl Bucket {
    pub fn absorb(&mut self, other: Bucket) {
        self.pieces.extend(other.pieces);
        self.bytes += other.bytes;
    }

    pub fn into_rows(self) -> Batches {
        let read = |piece| match piece {
            Piece::Kept { rows, .. } => Ok(rows),
            Piece::Written(file, place) => file.read(place),
        };
        stream::iter(self.pieces).map(read).boxed()
    }
}

/// Reads all of `input`. Rows that one `round` has put together are parted by another.
pub(super) async fn deal(
    input: &Plan,
    keys: &[PhysicalExprRef],
    round: u64,
    context: &Arc<TaskContext>,
) -> Result<Vec<Bucket>> {
    let dealer = || Dealer { schema: input.schema(), keys: keys.into(), round, room: Room::of(context), file: None };
    let tasks = partitions(input, context).into_iter().map(|rows| dealer().deal(rows)).collect();
    let mut buckets = empty_buckets();
    for dealt in side_by_side(tasks).await? {
        buckets.iter_mut().zip(dealt).for_each(|(bucket, more)| bucket.absorb(more));
    }
    Ok(buckets)
}

fn empty_buckets() -> Vec<Bucket> {
    (0..BUCKETS).map(|_| Bucket::default()).collect()
}

struct Dealer {
    schema: SchemaRef,
    keys: Vec<PhysicalExprRef>,
    round: u64,
    room: Arc<Room>,
    file: Option<Arc<TempFile>>,
}

impl Dealer {
    async fn deal(mut self, input: Batches) -> Result<Vec<Bucket>> {
        let (mut input, mut buckets) = (input.fuse().boxed(), empty_buckets());
        loop {
            let batches = take_bytes(&mut input, self.room.part_bytes() / 2).await?;
            if batches.is_empty() {
                return Ok(buckets);
            }
            let rows = concatenate(&self.schema, &batches)?;
            drop(batches);
            let (numbers, parts): (Vec<_>, Vec<_>) = self.split(&rows)?.into_iter().unzip();
            let sizes = Vec::from_iter(parts.iter().map(bytes_of));
            for ((number, bytes), piece) in numbers.into_iter().zip(sizes).zip(self.keep(parts, bytes_of(&rows))?) {
                buckets[number].absorb(Bucket { pieces: vec![piece], bytes });
            }
        }
    }

    /// The rows of each bucket that has any.
    fn split(&self, rows: &RecordBatch) -> Result<Vec<(usize, RecordBatch)>> {
        let keys = self.keys.iter().map(|key| key.evaluate(rows)?.into_array(rows.num_rows()));
        let mut hashes = vec![0; rows.num_rows()];
        // DataFusion's hash tables have other seeds, or the keys of a bucket would crowd together in them.
        let seed = RandomState::with_seed(0x7765_6972 + self.round);
        create_hashes(&keys.collect::<Result<Vec<_>>>()?, &seed, &mut hashes)?;
        let mut members = vec![Vec::new(); BUCKETS];
        for (row, hash) in (0u32..).zip(hashes) {
            members[(hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % BUCKETS].push(row);
        }
        let (dealt, mut end) = (take_record_batch(rows, &UInt32Array::from(members.concat()))?, 0);
        let part = |(number, members): (usize, &Vec<u32>)| {
            end += members.len();
            (number, dealt.slice(end - members.len(), members.len()))
        };
        Ok(members.iter().enumerate().filter(|(_, members)| !members.is_empty()).map(part).collect())
    }

    fn keep(&mut self, parts: Vec<RecordBatch>, bytes: usize) -> Result<Vec<Piece>> {
        if let Some(memory) = self.room.reserve(bytes).map(Arc::new) {
            return Ok(parts.into_iter().map(|rows| Piece::Kept { rows, _memory: memory.clone() }).collect());
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(TempFile::create(&self.room)?),
        };
        Ok(file.append(&parts)?.into_iter().map(|place| Piece::Written(file.clone(), place)).collect())
    }
}
