//! The names of a backup's files. They say what each file has, so a listing is all the index that there is.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::incarnations::Reservation;

/// The name of a file of a backup.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Label(Label),
    Claim(Claim),
    Entry(Entry),
    /// The catalog as of this index.
    Point(u64),
    /// The program with this SHA-256.
    Program(String),
    /// A file that is being written, or was given up.
    Draft(u64),
    Piece(Piece),
}

/// Says whose backup this is, before anything else is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Label {
    /// The cluster's fingerprint.
    pub cluster: u64,
    pub incarnation: u64,
    /// Random, and so the id of the place.
    pub place: u64,
}

/// Says that somebody goes on from a final backup without a jump. See [`crate::claims`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Claim {
    pub closing: u64,
    pub successor: u64,
    pub part: u64,
}

/// An incarnation in a [`Register`](crate::Register).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub reservation: Reservation,
    /// It has jumped, and is no rehearsal: the original's clients may follow it.
    pub supersedes: bool,
    /// See [`Heir::is_drill`](crate::Heir::is_drill).
    pub is_drill: bool,
    /// The [mark](crate::Restore::mark) of a restore, and its first voter's slot. Any other command has a random mark.
    /// A copy of a folder has the number that it was copied with in place of a mark, and random bits above its slot.
    pub author: (u64, u64),
}

/// The blocks of an extent from `first` until `end`, with their checksums, as a store has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Piece {
    pub extent: ExtentId,
    pub first: u64,
    pub end: u64,
}

impl Name {
    /// Only what this crate would itself have written is its own.
    pub fn parse(text: &str) -> Option<Name> {
        let (kind, rest) = text.split_once('-')?;
        let numbers: Result<Vec<_>, _> = rest.split('-').map(|number| u64::from_str_radix(number, 16)).collect();
        let name = match (kind, &numbers.unwrap_or_default()[..]) {
            ("cluster", &[cluster, incarnation, place]) => Name::Label(Label { cluster, incarnation, place }),
            ("claim", &[closing, successor, part]) => Name::Claim(Claim { closing, successor, part }),
            ("incarnation" | "drill", &[number, at_ms, supersedes, mark, slot]) => Name::Entry(Entry {
                reservation: Reservation { number, at_ms },
                supersedes: supersedes > 0,
                is_drill: kind == "drill",
                author: (mark, slot),
            }),
            ("point", &[index]) => Name::Point(index),
            ("draft", &[number]) => Name::Draft(number),
            ("piece", &[extent, first, end]) if end.checked_sub(first).is_some_and(|count| count < 1 << 32) => {
                Name::Piece(Piece { extent: ExtentId(extent), first, end })
            }
            ("program", _) if rest.len() == 64 && rest.bytes().all(|it| it.is_ascii_hexdigit()) => {
                Name::Program(rest.to_owned())
            }
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Label(Label { cluster, incarnation, place }) => {
                write!(out, "cluster-{cluster:016x}-{incarnation:x}-{place:016x}")
            }
            Name::Claim(Claim { closing, successor, part }) => {
                write!(out, "claim-{closing:x}-{successor:016x}-{part:x}")
            }
            Name::Entry(Entry {
                reservation: Reservation { number, at_ms },
                supersedes,
                is_drill,
                author: (mark, slot),
            }) => {
                let kind = if *is_drill { "drill" } else { "incarnation" };
                write!(out, "{kind}-{number:x}-{at_ms:x}-{}-{mark:x}-{slot:x}", u8::from(*supersedes))
            }
            Name::Point(index) => write!(out, "point-{index:016x}"),
            Name::Program(digest) => write!(out, "program-{digest}"),
            Name::Draft(number) => write!(out, "draft-{number:016x}"),
            Name::Piece(Piece { extent, first, end }) => write!(out, "piece-{:016x}-{first:x}-{end:x}", extent.0),
        }
    }
}

/// What a place has.
#[derive(Default)]
pub(crate) struct Listing {
    pub names: BTreeSet<Name>,
    /// A file that is no part of a backup.
    pub stray: Option<String>,
}

impl Listing {
    pub fn labels(&self) -> impl Iterator<Item = Label> {
        self.besides_pieces().filter_map(|name| if let Name::Label(label) = name { Some(*label) } else { None })
    }

    pub fn claims(&self, closing: u64) -> impl Iterator<Item = Claim> {
        let all = self.besides_pieces().filter_map(|name| if let Name::Claim(it) = name { Some(*it) } else { None });
        all.filter(move |claim| claim.closing == closing)
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.besides_pieces().filter_map(|name| if let Name::Entry(entry) = name { Some(*entry) } else { None })
    }

    pub fn newest_point(&self) -> Option<&Name> {
        self.names.range(Name::Point(0)..=Name::Point(u64::MAX)).next_back()
    }

    fn besides_pieces(&self) -> impl Iterator<Item = &Name> {
        self.names.iter().take_while(|name| !matches!(name, Name::Piece(_)))
    }

    /// Which blocks to take from which piece for the extent of `span`, in order, and whether that is all of it.
    ///
    /// An object is one piece. The pieces of any other extent may overlap, if two passes have written them at once.
    pub fn cover(&self, span: Span) -> (Vec<(Piece, Range<u64>)>, bool) {
        if span.extent.is_object() {
            let longest = self.pieces_of(span.extent).filter(|piece| piece.first == 0).last();
            let is_whole = longest.is_some_and(|piece| piece.end >= span.blocks().end);
            return (Vec::from_iter(longest.map(|piece| (piece, 0..piece.end))), is_whole);
        }
        let (mut cover, mut reached, end) = (Vec::new(), 0, span.blocks().end);
        for piece in self.pieces_of(span.extent) {
            let blocks = reached.max(piece.first)..end.min(piece.end);
            if !blocks.is_empty() {
                reached = blocks.end;
                cover.push((piece, blocks));
            }
        }
        let is_whole = cover.iter().map(|(_, blocks)| blocks.end - blocks.start).sum::<u64>() == end;
        (cover, is_whole)
    }

    /// The blocks of `span` that no piece has.
    pub fn gaps(&self, span: Span) -> Vec<Range<u64>> {
        let (cover, _) = self.cover(span);
        let starts = std::iter::once(0).chain(cover.iter().map(|(_, blocks)| blocks.end));
        let ends = cover.iter().map(|(_, blocks)| blocks.start).chain([span.blocks().end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    fn pieces_of(&self, extent: ExtentId) -> impl Iterator<Item = Piece> {
        let [from, to] = [0, u64::MAX].map(|block| Name::Piece(Piece { extent, first: block, end: block }));
        self.names.range(from..=to).filter_map(|name| if let Name::Piece(piece) = name { Some(*piece) } else { None })
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::extents::BLOCK_BYTES;

    use super::*;

    #[test]
    fn every_block_is_either_covered_once_or_in_a_gap_whichever_pieces_there_are() {
        let extent = ExtentId(7);
        let all = Vec::from_iter((0..5).flat_map(|first| (first + 1..=5).map(move |end| Piece { extent, first, end })));
        let span = Span { extent, offset: 0, length: 3 * BLOCK_BYTES + 1 };
        for chosen in 0..1 << all.len() {
            let pieces = Vec::from_iter((0..all.len()).filter(|it| chosen >> it & 1 == 1).map(|it| all[it]));
            let listing = Listing { names: pieces.iter().copied().map(Name::Piece).collect(), stray: None };
            let (present, absent): (Vec<_>, Vec<_>) =
                span.blocks().partition(|block| pieces.iter().any(|it| (it.first..it.end).contains(block)));
            let (cover, is_whole) = listing.cover(span);
            assert!(cover.iter().all(|(piece, blocks)| piece.first <= blocks.start && blocks.end <= piece.end));
            assert_eq!(Vec::from_iter(cover.into_iter().flat_map(|(_, blocks)| blocks)), present);
            assert_eq!(
                (is_whole, Vec::from_iter(listing.gaps(span).into_iter().flatten())),
                (absent.is_empty(), absent)
            );
        }
    }

    #[test]
    fn a_file_that_only_looks_like_a_backups_is_not_taken_for_one() {
        assert_eq!(Name::parse("point-000000000000002a"), Some(Name::Point(42)));
        for name in
            ["point-2a", "draft-1", "program-a", "piece-0000000000000001-2-1", "point-000000000000002a.old", "-"]
        {
            assert_eq!(Name::parse(name), None, "{name}");
        }
    }
}
