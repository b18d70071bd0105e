//! Reads layers of runs as one sorted series, in which the newest value of each position wins.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use weir_catalog::{Token, TokenRange};

use super::block::PageReader;
use super::part::PartIndex;
use super::position::{OwnedPosition, Position};
use super::rows::Rows;
use super::run::{Piece, Run};
use super::schema::Schema;
use crate::{StateError, Storage};

#[expect(clippy::vec_box, reason = "readers are large, and change places all the time")]
pub struct Merge<'a> {
    storage: &'a Storage,
    schema: &'a Schema,
    /// The layers that are at an entry, with the one to take next at the end.
    ready: Vec<Box<LayerReader>>,
    /// The layers that need their next part. While there are any, nobody knows what comes next.
    starved: Vec<Box<LayerReader>>,
    last: Option<OwnedPosition>,
}

impl<'a> Merge<'a> {
    /// `layers` are oldest first.
    pub async fn open(
        storage: &'a Storage,
        schema: &'a Schema,
        layers: &[Vec<Rc<Run>>],
    ) -> Result<Merge<'a>, StateError> {
        let unopened: Vec<_> = layers.iter().flatten().filter(|run| run.parts().is_none()).collect();
        if !unopened.is_empty() {
            let spans: Vec<_> = unopened.iter().map(|run| run.span_of(&Piece::Directory)).collect();
            let directories = storage.files.read_many(&spans).await?;
            unopened.iter().zip(directories).for_each(|(run, bytes)| run.set_directory(&bytes));
        }
        let starved =
            layers.iter().rev().enumerate().map(|(age, runs)| Box::new(LayerReader::new(age, runs))).collect();
        let mut merge = Merge { storage, schema, ready: Vec::new(), starved, last: None };
        merge.refill().await?;
        Ok(merge)
    }

    pub fn is_done(&self) -> bool {
        self.ready.is_empty() && self.starved.is_empty()
    }

    /// Gives `visit` up to `limit` entries, deletes included. It stops early when it needs [`Merge::refill`].
    pub fn take(&mut self, limit: usize, mut visit: impl FnMut(Position<'_>, &[u8])) -> Result<(), StateError> {
        for _ in 0..limit {
            let Some(reader) = self.ready.last_mut() else { break };
            let position = reader.position();
            if self.last.as_ref().is_none_or(|last| last.get() != position) {
                visit(position, reader.rows.value(reader.place));
                self.last.get_or_insert_default().set(position);
            }
            if !reader.advance(self.schema)? {
                self.starved.extend(self.ready.pop());
                break;
            }
            self.sink_last();
        }
        Ok(())
    }

    /// Reads on in the layers that have run out.
    pub async fn refill(&mut self) -> Result<(), StateError> {
        let readers = self.starved.drain(..).map(|reader| reader.read_on(self.storage, self.schema));
        for reader in try_join_all(readers).await?.into_iter().flatten() {
            self.ready.push(reader);
            self.sink_last();
        }
        Ok(())
    }

    /// Restores the order of `ready`. One layer usually has most of the entries, so this is usually one comparison.
    #[inline]
    fn sink_last(&mut self) {
        for at in (1..self.ready.len()).rev() {
            let (below, above) = (&self.ready[at - 1], &self.ready[at]);
            let in_full = || (above.position(), above.age).cmp(&(below.position(), below.age));
            if above.token.cmp(&below.token).then_with(in_full).is_lt() {
                return;
            }
            self.ready.swap(at - 1, at);
        }
    }
}

/// Walks through a layer, with one part in memory.
struct LayerReader {
    age: usize,
    /// The parts yet to be read, with the next at the end.
    unread: Vec<(Rc<Run>, usize)>,
    /// The tokens that count in the current part.
    range: TokenRange,
    bytes: Bytes,
    /// The current part's remaining blocks, with the next at the end.
    blocks: Vec<Range<usize>>,
    reader: PageReader,
    /// The current block, and the place and the token of the current entry in it.
    rows: Rows,
    place: usize,
    token: Token,
}

impl LayerReader {
    fn new(age: usize, runs: &[Rc<Run>]) -> LayerReader {
        let parts = |run: &Rc<Run>| {
            let (run, count) = (run.clone(), run.parts().expect("the directories were read").len());
            (0..count).map(move |part| (run.clone(), part))
        };
        let mut unread: Vec<_> = runs.iter().flat_map(parts).collect();
        unread.sort_by_key(|(run, part)| std::cmp::Reverse((run.saved.range, *part)));
        let (bytes, blocks, reader, rows, place, token) = Default::default();
        LayerReader { age, unread, range: TokenRange::ALL, bytes, blocks, reader, rows, place, token }
    }

    #[inline]
    fn position(&self) -> Position<'_> {
        self.rows.position(self.place)
    }

    /// Moves to the next entry of the current part that counts, if there is one.
    #[inline]
    fn advance(&mut self, schema: &Schema) -> Result<bool, StateError> {
        loop {
            self.place += 1;
            if self.place >= self.rows.len() {
                let Some(next) = self.blocks.pop() else { return Ok(false) };
                self.rows.clear();
                self.reader.read_block(&self.bytes[next], schema, &mut self.rows)?;
                self.place = 0;
            }
            self.token = self.rows.token(self.place);
            if self.range.contains(self.token) {
                return Ok(true);
            }
        }
    }

    /// Moves to the first entry of a later part, unless the layer has ended.
    async fn read_on(mut self: Box<Self>, storage: &Storage, schema: &Schema) -> Result<Option<Box<Self>>, StateError> {
        while let Some((run, part)) = self.unread.pop() {
            let saved = &run.part(part).saved;
            self.bytes = storage.files.read_many(&[saved.span]).await?.remove(0);
            let index = PartIndex::decode(&self.bytes[saved.data_bytes as usize..]);
            self.blocks = (0..index.blocks()).rev().map(|block| index.block_bytes(block)).collect();
            self.range = run.saved.range;
            if self.advance(schema)? {
                return Ok(Some(self));
            }
        }
        Ok(None)
    }
}
