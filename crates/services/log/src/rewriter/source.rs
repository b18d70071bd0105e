//! Reads the pieces that are to be written again, and gets past those of which no copy is left.

use std::collections::BTreeSet;

use anyhow::Result;
use weir_catalog::extents::ExtentId;
use weir_catalog::log::{Entry, FindRecords, Rewriting, Want};
use weir_runtime::faults::{planted, reached};
use weir_store::ReadError;

use crate::{broker::Broker, history, stretch::Stretch};

const READ_BYTES: u64 = 4 << 20;

/// An entry and its batches. One that is to stay where it is has an extent that it needs instead.
pub(super) type Found = (Entry, Result<Stretch, ExtentId>);

pub(super) struct Source<'a> {
    broker: &'a Broker,
    /// How much it reads at once. That shrinks near a loss.
    pub bytes: u64,
    /// It leaves the pieces of these where they are.
    pub staying: BTreeSet<ExtentId>,
}

impl<'a> Source<'a> {
    pub fn new(broker: &'a Broker) -> Source<'a> {
        Source { broker, bytes: READ_BYTES, staying: BTreeSet::new() }
    }

    /// Some whole pieces from `offset` on that begin before `end`, and the offset to go on from. The work grows to have that.
    pub async fn read(&mut self, work: &mut Rewriting, offset: i64, end: i64) -> Result<(Vec<Found>, i64)> {
        let bytes = self.bytes.min(self.broker.settings.segment_bytes);
        let want = Want { partition: work.partition, offset, timestamp: i64::MIN, bytes };
        let found;
        (found, self.bytes) = match self.read_many(want, end).await {
            Ok(found) => (found, READ_BYTES.min(2 * bytes)),
            Err(error) if planted("log-stops-at-loss") => return Err(error),
            Err(_) => {
                (Vec::from_iter(self.read_one(want).await?.filter(|(it, _)| it.base_offset < end)), bytes.div_ceil(8))
            }
        };
        let next = found.last().map_or(work.to, |(last, _)| last.next_offset);
        work.to = work.to.max(next);
        Ok((found, next))
    }

    async fn read_many(&self, want: Want, end: i64) -> Result<Vec<Found>> {
        let mut entries = history::entries(self.broker, want).await?;
        entries.retain(|entry| entry.base_offset < end);
        self.open(entries).await
    }

    async fn open(&self, entries: Vec<Entry>) -> Result<Vec<Found>> {
        let moves = |entry: &&Entry| !self.staying.contains(&entry.span.extent);
        let mut buffers = history::read_pieces(self.broker, entries.iter().filter(moves)).await?.into_iter();
        Ok(Vec::from_iter(entries.iter().map(|entry| {
            let Some(bytes) = moves(&entry).then(|| buffers.next()).flatten() else {
                return (*entry, Err(entry.span.extent));
            };
            let mut piece = Stretch::default();
            piece.push(entry, bytes);
            (*entry, Ok(piece))
        })))
    }

    /// Goes down to the first piece by itself, and so finds out which entry it is that cannot be read.
    async fn read_one(&self, want: Want) -> Result<Option<Found>> {
        let mut gone = None;
        loop {
            let (bounds, entries) = self.broker.meta.query(FindRecords(vec![want])).await.remove(0);
            let (Some(mut entry), offset) = (entries.first().copied(), want.offset.max(bounds.start)) else {
                return Ok(None);
            };
            let reading = async {
                while entry.level > 0 {
                    entry = entry.starting_at(offset);
                    let page = history::decode_page(&self.broker.store.read(entry.span).await?);
                    entry = entry.children(page).next().expect("a page has the offsets of its entry");
                }
                self.open(vec![entry]).await
            };
            let error = match reading.await {
                Ok(mut found) => return Ok(found.pop()),
                Err(error) => error,
            };
            match error.downcast_ref() {
                // Unless the index still leads there, retention or another broker has overtaken the read.
                Some(&ReadError::Gone(extent)) if gone.replace(extent) != Some(extent) => {}
                Some(
                    &ReadError::Gone(extent) | &ReadError::Corrupt { extent, .. } | &ReadError::ObjectLost(extent),
                ) => {
                    reached("log-passes-loss");
                    let offsets = entry.base_offset..entry.next_offset;
                    tracing::error!("offsets {offsets:?} of {:?} stay where they are: {error}", want.partition);
                    return Ok(Some((entry, Err(extent))));
                }
                _ => return Err(error),
            }
        }
    }
}
