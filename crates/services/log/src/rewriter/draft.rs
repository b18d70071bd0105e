//! Gathers some of a partition's batches into new pieces, and recodes those. None is recoded unless it has been decoded again.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::log::{Entry, Unmoved};
use weir_columns::Malformed;
use weir_columns::recoded::{Effort, Part};
use weir_kafka::{Batch, BatchReader, Coder};
use weir_runtime::{faults::planted, version::ClusterVersion};

use crate::chunk::FULL_PIECE_BYTES;
use crate::recoded::keys::Keys;
use crate::recoded::piece::{self, Head};
use crate::sequencer::{Claim, Placed, note};

#[derive(Default)]
pub(super) struct Draft {
    pieces: Vec<Piece>,
    unmoved: Unmoved,
    /// The size of its batches.
    pub bytes: u64,
}

enum Piece {
    New(NewPiece),
    Unmoved(Entry),
}

struct NewPiece {
    offsets: Range<i64>,
    max_timestamp: i64,
    claims: Vec<Placed>,
    batches: Vec<Batch>,
    bytes: usize,
}

/// A draft that is ready to be [written](super::output).
pub(super) struct Encoded {
    /// The entries of new ones have no spans yet.
    pub pieces: Vec<(Entry, Form)>,
    /// If any piece needs the dictionary: how many of its earlier parts stay, and the one that follows those.
    pub dictionary: Option<(usize, Option<Vec<u8>>)>,
    pub unmoved: Unmoved,
}

pub(super) enum Form {
    Unmoved,
    Plain(Bytes),
    Recoded { body: Vec<u8>, needs_dictionary: bool },
}

impl Form {
    /// What is to be written of it, without a head.
    fn bytes(&self) -> u64 {
        match self {
            Form::Unmoved => 0,
            Form::Plain(plain) => plain.len() as u64,
            Form::Recoded { body, .. } => body.len() as u64,
        }
    }
}

impl Encoded {
    /// Those of its new pieces.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|(_, form)| form.bytes()).sum()
    }
}

impl Draft {
    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    /// Adds batches that compaction has made, each with its highest timestamp.
    pub fn extend(&mut self, batches: impl Iterator<Item = (Batch, i64)>) {
        batches.for_each(|(batch, max_timestamp)| self.add(vec![batch], max_timestamp, std::iter::empty()));
    }

    /// Adds `batches` that follow each other, and none of whose records is above `max_timestamp`.
    ///
    /// They stay in one piece, whose note has their `claims`. A producer's [retry](crate::repeats) needs both, but no checksum.
    pub fn add(&mut self, batches: Vec<Batch>, max_timestamp: i64, claims: impl Iterator<Item = Placed>) {
        let Some((first, last)) = batches.first().zip(batches.last()) else { return };
        let (offsets, bytes) =
            (first.base_offset()..last.next_offset(), batches.iter().map(|it| it.bytes().len()).sum());
        let claims = claims.map(|placed| Placed { claim: Claim { checksum: 0, ..placed.claim }, ..placed });
        let claims = claims.filter(|_| !planted("log-recodes-without-claims"));
        self.bytes += bytes as u64;
        match self.pieces.last_mut() {
            // The offsets of a piece's batches follow from its first, so a gap begins a new one.
            Some(Piece::New(open)) if open.offsets.end == offsets.start && open.bytes + bytes <= FULL_PIECE_BYTES => {
                (open.offsets.end, open.bytes) = (offsets.end, open.bytes + bytes);
                open.max_timestamp = open.max_timestamp.max(max_timestamp);
                open.claims.extend(claims);
                open.batches.extend(batches);
            }
            _ => self.pieces.push(Piece::New(NewPiece {
                offsets,
                max_timestamp,
                claims: claims.collect(),
                batches,
                bytes,
            })),
        }
    }

    /// Adds an entry whose bytes stay where they are. It may need another `extent` than its own.
    pub fn add_unmoved(&mut self, entry: Entry, extent: ExtentId) {
        self.unmoved.extents.extend([entry.span.extent, extent].iter().filter(|_| !planted("log-frees-unmoved")));
        self.unmoved.has_page |= entry.level > 0;
        self.pieces.push(Piece::Unmoved(entry));
    }

    /// This is pure, and takes about 7 ns for each byte.
    pub fn encode(self, keys: &mut Keys, version: ClusterVersion) -> Result<Encoded, Malformed> {
        let mut tools = (Coder::at(version), BatchReader::default());
        tools.1.validate_for(version);
        let mut pieces = Vec::from_iter(self.pieces.into_iter().map(|piece| match piece {
            Piece::New(piece) => piece.lay_out(&mut tools),
            Piece::Unmoved(entry) => (entry, Form::Unmoved),
        }));
        let bodies = Vec::from_iter(pieces.iter().map(|(entry, form)| match form {
            Form::Plain(plain) => piece::encode(plain, entry.base_offset, &mut keys.dictionary, Effort::Full).ok(),
            _ => None,
        }));
        let (kept_parts, new_part) = keys.next_part();
        let mut parts = keys.parts[..kept_parts].to_vec();
        parts.extend(new_part.as_deref().map(Part::read).transpose()?.map(Arc::new));

        let mut is_needed = false;
        for ((entry, form), body) in pieces.iter_mut().zip(bodies) {
            let (Form::Plain(plain), Some((body, needs_dictionary))) = (&form, body) else { continue };
            let (base_offset, decoded_bytes) = (entry.base_offset, plain.len());
            let head = Head { note: Bytes::new(), base_offset, decoded_bytes, parts: Vec::new() };
            if piece::comes_back(&head.with_body(&body), &parts, plain) && body.len() < plain.len() {
                (*form, is_needed) = (Form::Recoded { body, needs_dictionary }, is_needed || needs_dictionary);
            }
        }
        if is_needed {
            keys.parts = parts;
        }
        Ok(Encoded { pieces, dictionary: is_needed.then_some((kept_parts, new_part)), unmoved: self.unmoved })
    }
}

impl NewPiece {
    /// Batches that Weir 0.1.0 stored get their columns here.
    fn lay_out(self, (coder, reader): &mut (Coder, BatchReader)) -> (Entry, Form) {
        let NewPiece { offsets: Range { start: base_offset, end: next_offset }, max_timestamp, .. } = self;
        let mut plain = Vec::with_capacity(self.bytes + note::USUAL_BYTES * self.claims.len());
        note::write(&mut plain, base_offset, self.claims);
        let are_alike = |one: &Batch, other: &Batch| {
            !one.has_columns() && !other.has_columns() && one.max_timestamp() == other.max_timestamp()
        };
        for batches in self.batches.chunk_by(are_alike) {
            match (!batches[0].has_columns()).then(|| coder.split_again(reader, batches)).flatten() {
                Some(split) => plain.extend_from_slice(&split),
                None => batches.iter().for_each(|batch| plain.extend_from_slice(batch.bytes())),
            }
        }
        let (span, bytes) = (Span::default(), plain.len() as u64);
        (Entry { level: 0, span, base_offset, next_offset, max_timestamp, bytes }, Form::Plain(plain.into()))
    }
}
