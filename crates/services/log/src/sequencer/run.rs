//! A run: streams in order of id, so that one can be found with one small read. A stream takes 15 to 50 bytes.
//!
//! ```text
//! block | block | ... | format (1) | directory
//! ```

use std::collections::BTreeMap;

use weir_catalog::extents::Span;
use weir_catalog::log::{ProducerId, RecentBatch, Run, StreamId, UserId};
use weir_runtime::{Format, Sampler};

use super::stream::Stream;

const FORMAT: Format = Format { name: "a run of producers' sequence numbers", oldest: 1, version: 1 };
const BLOCK_STREAMS: usize = 128;

/// A stream in a block: its user and its producer as steps from the one before, its epoch, its next sequence number,
/// and its batches. Each of those has its offset as a step from the one before, its count of records and its checksum.
type Row = (u64, i64, i16, u32, Vec<(i64, u32, Option<[u8; 4]>)>);
/// A block in the directory: the user and the producer of its first stream and of its last, and its size.
type Listing = ((u64, i64), (u64, i64), u64);

/// A run, and where its blocks lie.
#[derive(Clone, Debug, Hash)]
pub(super) struct Directory {
    pub run: Run,
    /// The first and the last stream of each.
    blocks: Vec<(StreamId, StreamId, Span)>,
}

/// Gives the bytes of a run, and how many of them are its directory.
pub(super) fn write(streams: &BTreeMap<StreamId, Stream>) -> (Vec<u8>, u32) {
    let (mut bytes, mut listings) = (Vec::new(), Vec::<Listing>::new());
    for block in Vec::from_iter(streams).chunks(BLOCK_STREAMS) {
        let (mut last, mut offset, start) = (StreamId::default(), 0, bytes.len());
        for &(&id, stream) in block {
            let batches = stream.recent.iter().map(|batch| {
                let step = batch.offset - std::mem::replace(&mut offset, batch.offset);
                (step, batch.records, batch.checksum.map(u32::to_le_bytes))
            });
            let (user, producer) = (id.user.0 - last.user.0, id.producer.0.wrapping_sub(last.producer.0));
            let row: Row = (user, producer, stream.epoch, stream.next, batches.collect());
            (bytes, last) = (postcard::to_extend(&row, bytes).expect("a row can always be encoded"), id);
        }
        let plain = |id: StreamId| (id.user.0, id.producer.0);
        listings.push((plain(*block[0].0), plain(last), (bytes.len() - start) as u64));
    }
    let start = bytes.len();
    bytes.push(FORMAT.version as u8);
    let bytes = postcard::to_extend(&listings, bytes).expect("a directory can always be encoded");
    let directory_bytes = (bytes.len() - start) as u32;
    (bytes, directory_bytes)
}

/// The streams of one block.
pub(super) fn read_block(mut block: &[u8]) -> impl Iterator<Item = (StreamId, Stream)> {
    let (mut id, mut offset) = (StreamId::default(), 0);
    std::iter::from_fn(move || {
        let row: Row;
        (row, block) = postcard::take_from_bytes(Some(block).filter(|it| !it.is_empty())?).expect("it is verified");
        let (user, producer, epoch, next, batches) = row;
        id = StreamId { user: UserId(id.user.0 + user), producer: ProducerId(id.producer.0.wrapping_add(producer)) };
        let recent = batches.into_iter().map(|(step, records, checksum)| {
            offset += step;
            RecentBatch { records, offset, checksum: checksum.map(u32::from_le_bytes) }
        });
        Some((id, Stream { epoch, next, recent: recent.collect() }))
    })
}

impl Directory {
    /// Where the directory of `run` lies.
    pub fn span_in(Run { span, directory_bytes }: &Run) -> Span {
        span.slice(span.length - u64::from(*directory_bytes)..span.length)
    }

    /// Reads the `bytes` of that span.
    pub fn read(run: Run, bytes: &[u8]) -> Directory {
        FORMAT.check(bytes[0]).unwrap_or_else(|unknown| panic!("{unknown}"));
        let listings: Vec<Listing> = postcard::from_bytes(&bytes[1..]).expect("the store has verified it");
        let (mut end, id) = (0, |(user, producer)| StreamId { user: UserId(user), producer: ProducerId(producer) });
        let blocks = listings.into_iter().map(|(first, last, length)| {
            end += length;
            (id(first), id(last), run.span.slice(end - length..end))
        });
        Directory { run, blocks: blocks.collect() }
    }

    /// The only block that can have `id`.
    pub fn block_of(&self, id: StreamId) -> Option<Span> {
        let &(first, _, span) = self.blocks.get(self.blocks.partition_point(|&(_, last, _)| last < id))?;
        (first <= id).then_some(span)
    }

    /// Cuts the `bytes` of the whole run into its blocks.
    pub fn split<'a>(&self, mut bytes: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.blocks.iter().map(move |(.., span)| bytes.split_off(..span.length as usize).expect("the run is whole"))
    }
}

pub(super) fn show_format(sampler: &mut impl Sampler) {
    sampler.packed::<(Row, Vec<Listing>)>(&format!("run of producers' sequence numbers {}", FORMAT.version));
}
