//! Writes a block's records as a batch has them, each with its length, its timestamp and its offset.

use weir_columns::{Block, Malformed, Piece, Pieces, SLACK};

use crate::batch::varint;

/// A record of a block has at most so many bytes besides its key, value and headers.
pub(super) const FRAMING_BYTES: usize = 23;
/// Besides one for each slot, a record has these fields: its key, its last literal and its headers.
pub(super) const OTHER_FIELDS: usize = 3;

/// Takes a batch's records, field by field.
pub(super) trait Sink {
    /// A record of about `size` bytes follows, of the shape with this number.
    fn begin(&mut self, _shape: usize, _size: usize) {}

    fn number(&mut self, number: i64);

    /// Two pieces follow. The last record of the shape had the same `literal` in this `field`.
    fn text(&mut self, row: &Pieces<'_>, field: usize, literal: Piece, token: Piece);
}

/// Enough for the records of `block`.
pub(in crate::batch) fn room_for(block: &Block) -> usize {
    block.content_bytes() + FRAMING_BYTES * block.timestamps().len() + SLACK
}

/// Writes the records of `block` into `room`, and gives their size.
pub(in crate::batch) fn write_records(block: &Block, room: &mut [u8]) -> Result<usize, Malformed> {
    frame(block, Plain { room, end: 0 }).map(|sink| sink.end)
}

#[inline(always)]
pub(super) fn frame<S: Sink>(block: &Block, mut sink: S) -> Result<S, Malformed> {
    let mut content_bytes = block.content_bytes();
    for (index, timestamp) in block.timestamps().iter().enumerate() {
        let (row, shape) = (block.row(index).pieces()?, block.row(index).shape_number());
        let (key, headers, value_size) = (row.key(), row.headers(), row.value_size());
        let size = key.map_or(0, Piece::size) + value_size.unwrap_or(0) + headers.map_or(0, Piece::size);
        content_bytes = content_bytes.checked_sub(size).ok_or(Malformed)?;

        let [key_length, value_length] = [key.map(Piece::size), value_size].map(|it| it.map_or(-1, |it| it as i64));
        let (time_delta, offset_delta) = (timestamp.wrapping_sub(block.timestamps()[0]), index as i64);
        let numbers = [time_delta, offset_delta, key_length, value_length].map(varint::size);
        sink.begin(shape, size);
        sink.number((1 + numbers.iter().sum::<usize>() + size + usize::from(headers.is_none())) as i64);
        sink.number(0); // No attributes.
        sink.number(time_delta);
        sink.number(offset_delta);
        sink.number(key_length);
        sink.text(&row, 0, Piece::NONE, key.unwrap_or(Piece::NONE));
        sink.number(value_length);
        for (slot, (literal, token)) in row.slots().enumerate() {
            sink.text(&row, OTHER_FIELDS + slot, literal, token);
        }
        sink.text(&row, 1, row.last_literal(), Piece::NONE);
        match headers {
            Some(headers) => sink.text(&row, 2, Piece::NONE, headers),
            None => sink.number(0),
        }
    }
    Ok(sink)
}

/// Writes records uncompressed.
pub(super) struct Plain<'a> {
    pub room: &'a mut [u8],
    pub end: usize,
}

impl Sink for Plain<'_> {
    #[inline(always)]
    fn number(&mut self, number: i64) {
        self.end = varint::put(self.room, self.end, number);
    }

    #[inline(always)]
    fn text(&mut self, row: &Pieces<'_>, _: usize, literal: Piece, token: Piece) {
        for piece in [literal, token] {
            if piece != Piece::NONE {
                self.end = row.copy(piece, self.room, self.end);
            }
        }
    }
}
