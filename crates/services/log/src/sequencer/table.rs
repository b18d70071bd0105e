//! What a leader knows of one partition's streams. No I/O happens here: the methods say what to read, and take the bytes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use weir_catalog::extents::Span;
use weir_catalog::log::{Merge, MergedInto, Producers, Provenance, Run, Sequences, StreamId};
use weir_runtime::faults::planted;

use super::run::{self, Directory};
use super::{Claim, Fate, Placed, StreamEnd, note, stream, stream::Stream};

/// Clients choose the ids, so the hash has a random key. Nothing may depend on the map's order.
type ByStream<T> = HashMap<StreamId, T, foldhash::fast::RandomState>;

/// The streams as they were when the partition ended at `end`. Each is in memory, or else as the newest run has it.
///
/// A table may be out of date, since another broker may have led meanwhile. But it holds only what was committed, and
/// what it says of `end` stays true.
#[derive(Clone, Debug)]
pub(super) struct Table {
    pub end: i64,
    pub version: u64,
    /// Oldest first.
    pub runs: Vec<Directory>,
    /// A stream with a batch from here on is in no run as it is now, and must stay in memory.
    runs_end: i64,
    /// With empty ones for the ids that were looked for in vain.
    streams: ByStream<Cached>,
}

#[derive(Clone, Debug, Hash)]
struct Cached {
    stream: Stream,
    /// How many sweeps have passed since it was used.
    idle_sweeps: u8,
}

/// What one flush would do to a [`Table`]. It counts only once the catalog has taken the flush.
#[derive(Clone, Debug)]
pub(crate) struct Draft {
    pub base_offset: i64,
    end: i64,
    changed: ByStream<Stream>,
}

/// A batch, as far as its fate depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Offer {
    pub records: u32,
    /// Present if its producer is idempotent.
    pub claim: Option<Claim>,
    /// Its fate unless it is a retry, if it may not be stored. It may have been allowed at its first try.
    pub refusal: Option<Fate>,
    /// Whether it may begin its stream, whatever its sequence number.
    pub carries_on: bool,
    /// If present, it may be stored only while its stream ends there.
    pub compared_with: Option<StreamEnd>,
}

/// A [`Table`] whose notes have yet to be applied. They need their streams from the runs.
pub(super) struct Opening {
    pub table: Table,
    noted: Vec<Placed>,
}

impl Opening {
    /// What to read first.
    pub fn spans(sequences: &Sequences) -> Vec<Span> {
        sequences.runs.iter().map(Directory::span_in).chain(sequences.notes.iter().map(|&(_, span)| span)).collect()
    }

    /// `bytes` are those of the [spans](Self::spans).
    pub fn new(end: i64, Sequences { version, runs, runs_end, inline, .. }: Sequences, bytes: &[Bytes]) -> Opening {
        let (directories, notes) = bytes.split_at(runs.len());
        let runs = runs.into_iter().zip(directories).map(|(run, bytes)| Directory::read(run, bytes)).collect();
        let streams = inline.into_iter().map(|(id, stream)| (id, Cached::new(stream.into()))).collect();
        let noted = notes.iter().filter(|_| !planted("log-skips-notes")).flat_map(|bytes| note::read(bytes)).collect();
        Opening { table: Table { end, version, runs, runs_end, streams }, noted }
    }

    /// The streams that the table must [learn](Table::learn) next.
    pub fn ids(&self) -> BTreeSet<StreamId> {
        self.noted.iter().map(|placed| placed.claim.stream).collect()
    }

    pub fn finish(mut self) -> Table {
        for Placed { offset, claim } in &self.noted {
            let cached = self.table.streams.get_mut(&claim.stream).expect("it has been learnt");
            stream::advance(&mut cached.stream, claim, *offset);
        }
        self.table
    }
}

impl Table {
    /// How many streams are in memory.
    pub fn len(&self) -> usize {
        self.streams.len()
    }

    /// The stream, if it is in memory.
    pub fn stream(&self, id: StreamId) -> Option<&Stream> {
        self.streams.get(&id).map(|cached| &cached.stream)
    }

    /// The blocks that may have those of `ids` that are not in memory, from the newest run to the oldest.
    pub fn blocks_of(&self, ids: &BTreeSet<StreamId>) -> Vec<Span> {
        let missing = Vec::from_iter(ids.iter().filter(|id| !self.streams.contains_key(id)));
        let in_runs = self.runs.iter().rev().flat_map(|run| missing.iter().filter_map(|&&id| run.block_of(id)));
        let mut blocks = Vec::from_iter(in_runs);
        blocks.dedup();
        if planted("log-prefers-old-runs") {
            blocks.reverse();
        }
        blocks
    }

    /// Takes `ids` into memory from [those blocks](Self::blocks_of). The table must not have been swept meanwhile.
    pub fn learn(&mut self, ids: &BTreeSet<StreamId>, blocks: &[Bytes]) {
        let found = blocks.iter().flat_map(|block| run::read_block(block)).filter(|(id, _)| ids.contains(id));
        for (id, stream) in found.chain(ids.iter().map(|&id| (id, Stream::default()))) {
            self.streams.entry(id).or_insert_with(|| Cached::new(stream));
        }
    }

    /// For about so many `batches`.
    pub fn draft(&self, batches: usize) -> Draft {
        let changed = ByStream::with_capacity_and_hasher(batches.min(self.len()), self.streams.hasher().clone());
        Draft { base_offset: self.end, end: self.end, changed }
    }

    /// Decides on the next batch of a flush, unless its stream must first be [learnt](Self::learn).
    ///
    /// That includes any whose id is missing from `producers`, which may just be out of date. And without `has_room`, it
    /// includes all that are not in memory.
    pub fn decide(&mut self, draft: &mut Draft, offer: &Offer, producers: &Producers, has_room: bool) -> Option<Fate> {
        let offset = draft.end;
        if let Some(claim) = &offer.claim {
            let (id, unbegun) = (claim.stream, Stream::default());
            let provenance = || producers.provenance(id.producer);
            let stream = match (draft.changed.get(&id), self.streams.get_mut(&id)) {
                (Some(stream), _) => stream,
                (None, Some(cached)) => cached.touch(),
                _ if !has_room || provenance() == Provenance::Foreign => return None,
                _ if self.runs.iter().any(|run| run.block_of(id).is_some()) && !planted("log-skips-runs") => {
                    return None;
                }
                _ => &unbegun,
            };
            if let Some(refusal) = offer.refusal {
                return Some(stream::recognise(stream, claim).unwrap_or(refusal));
            } else if !(offer.carries_on && stream::is_ahead(stream, claim))
                && let Err(fate) = stream::check(stream, claim, provenance)
            {
                return Some(fate);
            } else if offer.compared_with.is_some_and(|end| end != stream.end())
                && !planted("log-trusts-old-comparison")
            {
                return Some(Fate::Uncompared);
            }
            let mut stream = stream.clone();
            stream::advance(&mut stream, claim, offset);
            draft.changed.insert(id, stream);
        } else if offer.refusal.is_some() {
            return offer.refusal;
        }
        draft.end += i64::from(offer.records);
        Some(Fate::Appended(offset))
    }

    /// Applies a flush that the catalog has taken. It may have been drafted on an earlier table.
    pub fn commit(&mut self, Draft { base_offset, end, changed }: Draft) {
        if self.end == base_offset {
            // `extend` would make room for them as if they were new.
            changed.into_iter().for_each(|(id, stream)| _ = self.streams.insert(id, Cached::new(stream)));
            self.end = end;
        }
    }

    /// The streams that the next merge must cover.
    pub fn unmerged(&self) -> BTreeMap<StreamId, Stream> {
        let unmerged = self.streams.iter().filter(|(_, cached)| cached.is_newer_than(self.runs_end));
        unmerged.map(|(&id, cached)| (id, cached.stream.clone())).collect()
    }

    /// Applies a merge that the catalog has made. Its run, if it has one, lies at `span` and has these `bytes`.
    pub fn note_merge(&mut self, merge: &Merge, span: Span, bytes: &[u8]) {
        if self.version != merge.version {
            return;
        }
        self.version += 1;
        if let MergedInto::Run { kept_runs, directory_bytes, .. } = merge.into {
            let directory = &bytes[bytes.len() - directory_bytes as usize..];
            self.runs.truncate(kept_runs);
            self.runs.push(Directory::read(Run { span, directory_bytes }, directory));
            self.runs_end = if planted("log-evicts-unmerged") { self.end } else { merge.end };
        }
    }

    /// Drops from memory the streams that the runs have, if they were not used in the last `sweeps`.
    pub fn sweep(&mut self, sweeps: u8) {
        self.streams.retain(|_, cached| {
            cached.idle_sweeps = cached.idle_sweeps.saturating_add(1);
            cached.idle_sweeps <= sweeps || cached.is_newer_than(self.runs_end)
        });
        self.streams.shrink_to(2 * self.streams.len());
    }
}

impl Cached {
    fn new(stream: Stream) -> Cached {
        Cached { stream, idle_sweeps: 0 }
    }

    fn touch(&mut self) -> &Stream {
        self.idle_sweeps = 0;
        &self.stream
    }

    fn is_newer_than(&self, offset: i64) -> bool {
        self.stream.recent.last().is_some_and(|batch| batch.offset >= offset)
    }
}

#[cfg(test)]
mod fingerprints {
    use std::hash::{Hash, Hasher};

    use super::*;

    impl Hash for Table {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            let Table { end, version, runs, runs_end, streams } = self;
            (end, version, runs, runs_end, BTreeMap::from_iter(streams)).hash(hasher);
        }
    }

    impl Hash for Draft {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            let Draft { base_offset, end, changed } = self;
            (base_offset, end, BTreeMap::from_iter(changed)).hash(hasher);
        }
    }
}
