//! A run: sorted entries in the store, which never change.
//!
//! A run is a series of parts, listed in its *directory*. A manifest names only the directory, so a first lookup
//! reads that, then a part's index, then a block. Later ones read just the block.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::RangeInclusive;
use std::rc::{Rc, Weak};

use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
use weir_catalog::{Token, TokenRange};

use super::block::Block;
use super::part::PartIndex;
use super::position::{OwnedPosition, Position};
use super::summary::Summary;
use crate::Holds;
use crate::encoding::decode_serde;

/// A run as a manifest describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRun {
    /// Only these tokens count. The bytes may hold others, from before a change of owners.
    pub range: TokenRange,
    /// Roughly how many bytes hold those tokens.
    pub bytes: u64,
    /// Never lower than that of an older run with the same key.
    pub sequence: u64,
    pub slots: RangeInclusive<u64>,
    /// Its last entry, which shows without a read whether a program places that key as the run's writer did.
    /// A made-up key stands in for a long one.
    pub last: OwnedPosition,
    pub directory: Directory,
    /// All of its bytes, as one span for each extent.
    pub spans: Vec<Span>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Directory {
    /// `Inline`, as 0.1.0 wrote it.
    ReleasedInline(SavedPart),
    /// `Stored`, as 0.1.0 wrote it.
    ReleasedStored(Span),
    /// The run has one part, whose description is not worth a second write.
    Inline(SavedPart, Summary),
    /// Where the list of parts lies.
    Stored(Span, Summary),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPart {
    /// It is at or before the first entry, and after all of earlier parts.
    pub first: OwnedPosition,
    pub span: Span,
    /// The index follows this many bytes of blocks.
    pub data_bytes: u64,
}

/// An open run.
pub struct Run {
    pub saved: SavedRun,
    /// Empty if an earlier owner wrote the run: then the last checkpoint keeps it alive.
    pub holds: Holds,
    pub is_being_merged: Cell<bool>,
    /// A directory is a ten-thousandth of its run, so once read it stays.
    parts: OnceCell<Vec<Part>>,
}

pub struct Part {
    pub saved: SavedPart,
    /// The index, for as long as anybody keeps it in memory.
    pub index: RefCell<Weak<PartIndex>>,
}

/// How far the search of a run got with what is in memory.
pub enum Probe {
    Absent,
    /// If the run has the position, it is in this block.
    Candidate(Rc<Block>),
    Needs(Piece),
}

/// Something that can be read from a run.
pub enum Piece {
    Directory,
    Index { part: usize },
    Block { part: usize, index: Rc<PartIndex>, block: usize },
}

impl Run {
    pub fn new(saved: SavedRun, holds: Holds) -> Run {
        let run = Run { saved, holds, is_being_merged: Cell::new(false), parts: OnceCell::new() };
        if let Directory::Inline(part, _) | Directory::ReleasedInline(part) = &run.saved.directory {
            run.set_parts(vec![part.clone()]);
        }
        run
    }

    pub fn parts(&self) -> Option<&[Part]> {
        self.parts.get().map(Vec::as_slice)
    }

    /// A part of a run whose directory has been read.
    pub fn part(&self, part: usize) -> &Part {
        &self.parts().expect("a part's number comes from the directory")[part]
    }

    /// Takes the bytes of [`Piece::Directory`].
    pub fn set_directory(&self, mut bytes: &[u8]) {
        self.set_parts(decode_serde(&mut bytes).expect("a directory that passed its checksum is one that we wrote"));
    }

    /// Keeps those of `parts` that may hold tokens of the run's range.
    pub fn set_parts(&self, mut parts: Vec<SavedPart>) {
        let range = self.saved.range;
        parts.truncate(parts.partition_point(|part| part.first.get().token <= range.last));
        parts.drain(..parts.partition_point(|part| part.first.get().token < range.first).saturating_sub(1));
        self.parts.get_or_init(|| parts.into_iter().map(|saved| Part { saved, index: RefCell::default() }).collect());
    }

    pub fn memory_bytes(&self) -> usize {
        // Allowing for a short key.
        size_of::<Run>() + self.parts().map_or(0, |parts| parts.len() * (size_of::<Part>() + 16))
    }

    /// Starts to bring into the processor's cache what [`Run::probe`] is likely to need.
    #[inline]
    pub fn prefetch(&self, token: Token, hash: u64) {
        let parts = self.parts().unwrap_or_default();
        let part = parts[..parts.partition_point(|part| part.saved.first.get().token <= token)].last();
        part.and_then(|part| part.index.borrow().upgrade()).inspect(|index| index.filter.prefetch(hash));
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn probe(&self, position: Position<'_>, hash: u64) -> Probe {
        if !self.saved.range.contains(position.token) || !self.saved.slots.contains(&position.slot()) {
            return Probe::Absent;
        }
        let Some(parts) = self.parts() else { return Probe::Needs(Piece::Directory) };
        let Some(part) = parts.partition_point(|part| part.saved.first.get() <= position).checked_sub(1) else {
            return Probe::Absent;
        };
        let Some(index) = parts[part].index.borrow().upgrade() else { return Probe::Needs(Piece::Index { part }) };
        index.was_used.set(true);
        if !index.filter.may_hold(position, hash) {
            return Probe::Absent;
        }
        let block = index.block_for(position);
        let cached = index.cached(block).borrow().upgrade();
        cached.map_or(Probe::Needs(Piece::Block { part, index, block }), Probe::Candidate)
    }

    /// Where `piece` lies.
    pub fn span_of(&self, piece: &Piece) -> Span {
        match piece {
            Piece::Directory => self.saved.directory.span(),
            Piece::Index { part } => {
                let SavedPart { span, data_bytes, .. } = self.part(*part).saved;
                span.slice(data_bytes..span.length)
            }
            Piece::Block { part, index, block } => {
                let bytes = index.block_bytes(*block);
                self.part(*part).saved.span.slice(bytes.start as u64..bytes.end as u64)
            }
        }
    }
}

impl Directory {
    /// Bytes that no other run has.
    pub fn span(&self) -> Span {
        match self {
            Directory::Inline(part, _) | Directory::ReleasedInline(part) => part.span,
            Directory::Stored(span, _) | Directory::ReleasedStored(span) => *span,
        }
    }

    pub fn summary(&self) -> Option<&Summary> {
        let (Directory::Inline(_, summary) | Directory::Stored(_, summary)) = self else { return None };
        Some(summary)
    }
}

impl SavedRun {
    /// The run as an owner of `range` sees it.
    pub fn clip(&self, range: TokenRange) -> Option<SavedRun> {
        let range = self.range.intersection(range)?;
        let width = |range: TokenRange| u128::from(range.last.0 - range.first.0) + 1;
        let bytes = (u128::from(self.bytes) * width(range)).div_ceil(width(self.range)) as u64;
        Some(SavedRun { range, bytes, ..self.clone() })
    }
}
