//! Writes a block's records as an lz4 frame, without their text and without a search.
//!
//! What repeats is known: a record has the literals of the last one of its shape, its tokens often begin as that one's
//! did, and one of them may be its key.

use bytes::BufMut;
use weir_columns::{Block, Malformed, Piece, Pieces};

use super::framing::{OTHER_FIELDS, Plain, Sink, frame, room_for};
use crate::batch::compression::begin_lz4_frame;
use crate::batch::lz4::{SHORTEST_MATCH, copy};

/// An lz4 block ends with the first record that begins after so many bytes. That record has no match, and at least seven
/// bytes. With [`WORTHWHILE_MATCH`], that keeps to the format's rules for a block's end.
const FULL_BLOCK_BYTES: usize = 46 << 10;
/// Two larger records could take a block past its 64 KiB.
const LARGEST_RECORD: usize = 8 << 10;
const WORTHWHILE_MATCH: usize = 5;

/// Appends the frame to `output`, and gives the size of its content. Gives `None`, and appends nothing, if a record is too large,
/// or if the block's `stored_bytes` show that a search would find far more.
pub(super) fn write_lz4(
    block: &Block,
    stored_bytes: usize,
    spare: &mut [u8],
    output: &mut Vec<u8>,
) -> Result<Option<usize>, Malformed> {
    let fields = block.shapes().iter().map(|shape| OTHER_FIELDS + shape.literals().len());
    let starts = Vec::from_iter(fields.clone().scan(0, |sum, count| Some(std::mem::replace(sum, *sum + count))));
    let (literals, room) = spare.split_at_mut(room_for(block));
    let writer = Writer {
        literals: Plain { room: literals, end: 0 },
        run_start: 1,
        matched: 0,
        distance: 0,
        sequences: Plain { room, end: 4 },
        block_start: 0,
        floor: 1,
        records_left: block.timestamps().len(),
        largest_record: 0,
        earlier: &mut vec![(0, Piece::NONE); fields.sum()],
        starts: &starts,
        start: 0,
    };
    let mut writer = frame(block, writer)?;
    writer.end_block();
    let content_bytes = writer.run_start - 1;
    let is_poor = writer.block_start > content_bytes * 3 / 4 && stored_bytes < content_bytes * 2 / 3;
    Ok((writer.largest_record <= LARGEST_RECORD && !is_poor).then(|| {
        begin_lz4_frame(output);
        output.extend_from_slice(&writer.sequences.room[..writer.block_start]);
        output.put_u32_le(0);
        content_bytes
    }))
}

/// How much [`write_lz4`] needs to spare. A match takes fewer bytes than it stands for, and literals one more in 255.
pub(super) fn spare_for(block: &Block) -> usize {
    2 * room_for(block) + room_for(block) / 128 + 64
}

/// A *position* is one more than how many bytes of the frame's content come before it.
struct Writer<'a> {
    /// The sequence that is being made: its literals, their position, and the match that follows them so far.
    literals: Plain<'a>,
    run_start: usize,
    matched: usize,
    distance: usize,
    sequences: Plain<'a>,
    /// Where in `sequences` the size of the lz4 block is to go.
    block_start: usize,
    /// The lowest position that a match may repeat. It is [`NO_MATCHES`] during a block's last record.
    floor: usize,
    records_left: usize,
    largest_record: usize,
    /// For each field of each shape, its position and its token in the last record.
    earlier: &'a mut [(usize, Piece)],
    /// Where each shape's fields start there, and where this record's do.
    starts: &'a [usize],
    start: usize,
}

const NO_MATCHES: usize = usize::MAX;

impl Sink for Writer<'_> {
    #[inline(always)]
    fn begin(&mut self, shape: usize, size: usize) {
        if self.floor == NO_MATCHES {
            self.end_block();
        }
        self.records_left -= 1;
        if self.records_left == 0 || self.position() - self.floor > FULL_BLOCK_BYTES {
            self.floor = NO_MATCHES;
        }
        (self.start, self.largest_record) = (self.starts[shape], self.largest_record.max(size));
    }

    #[inline(always)]
    fn number(&mut self, number: i64) {
        self.end_match();
        self.literals.number(number);
    }

    #[inline(always)]
    fn text(&mut self, row: &Pieces<'_>, field: usize, literal: Piece, token: Piece) {
        let (key_position, key) = self.earlier[self.start];
        let own = (self.position(), token);
        let (position, last_token) = std::mem::replace(&mut self.earlier[self.start.wrapping_add(field)], own);
        let is_key = field >= OTHER_FIELDS && token == key && token != last_token;
        let mut common = if is_key { 0 } else { row.common_size(token, last_token) };
        if !self.repeat(position, literal.size() + common) {
            self.add(row, literal);
            common = 0;
        }
        if !(is_key && self.repeat(key_position, token.size())) {
            self.add(row, token.after(common));
        }
    }
}

impl Writer<'_> {
    #[inline(always)]
    fn position(&self) -> usize {
        self.run_start.wrapping_add(self.literals.end).wrapping_add(self.matched)
    }

    #[inline(always)]
    fn add(&mut self, row: &Pieces<'_>, piece: Piece) {
        if piece.size() > 0 {
            self.end_match();
            self.literals.end = row.copy(piece, self.literals.room, self.literals.end);
        }
    }

    /// Repeats the `size` bytes from `position`, if that is allowed and pays.
    #[inline(always)]
    fn repeat(&mut self, position: usize, size: usize) -> bool {
        let distance = self.position().wrapping_sub(position);
        let goes_on = self.matched > 0 && distance == self.distance;
        if !goes_on {
            if size < WORTHWHILE_MATCH || position < self.floor {
                return false;
            }
            self.end_match();
        }
        (self.matched, self.distance) = (self.matched.wrapping_add(size), distance);
        true
    }

    #[inline(always)]
    fn end_match(&mut self) {
        if self.matched > 0 {
            let more = self.matched.wrapping_sub(SHORTEST_MATCH);
            self.put_literals(more.min(0xf) as u8);
            let Plain { room, end } = &mut self.sequences;
            room[*end..][..2].copy_from_slice(&(self.distance as u16).to_le_bytes());
            *end = put_length(more, room, end.wrapping_add(2));
        }
    }

    /// Writes the sequence's token and literals, and begins the next.
    #[inline(always)]
    fn put_literals(&mut self, low_half: u8) {
        let (count, Plain { room, end }) = (self.literals.end, &mut self.sequences);
        room[*end] = (count.min(0xf) as u8) << 4 | low_half;
        let at = put_length(count, room, *end + 1);
        copy(self.literals.room, count, &mut room[at..]).expect("there is room for any block");
        *end = at.wrapping_add(count);
        (self.run_start, self.literals.end, self.matched) = (self.position(), 0, 0);
    }

    #[inline(always)]
    fn end_block(&mut self) {
        self.put_literals(0);
        let (start, Plain { room, end }) = (self.block_start, &mut self.sequences);
        (&mut room[start..]).put_u32_le((*end - start - 4) as u32);
        (self.block_start, self.floor) = (*end, self.run_start);
        *end += 4;
    }
}

/// Writes at `at` what a token has no room for, and gives its end.
#[inline(always)]
fn put_length(length: usize, room: &mut [u8], mut at: usize) -> usize {
    let mut rest = length.checked_sub(0xf);
    while let Some(more) = rest {
        room[at] = more.min(0xff) as u8;
        (rest, at) = (more.checked_sub(0xff), at + 1);
    }
    at
}
