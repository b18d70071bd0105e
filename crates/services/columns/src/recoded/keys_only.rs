//! Blocks whose columns of keys are cut out and joined, while all else stays as it is.
//!
//! ```text
//! size | for each block: records | first timestamp | for each cut: size | the bytes before it | its cells' count, or 0 at the end
//! the long column of all keys
//! ```

use std::sync::Arc;

use weir_packed::{put_signed, take_signed};

use super::dictionary::{Dictionary, Part};
use super::lists::Lists;
use super::long_column::{LongColumn, Repacker, WIDE_KEY_BYTES};
use super::{Effort, MOST_CONTENT_BYTES, Outline};
use crate::texts::TextWriter;
use crate::wire::{put_count, put_sized, size_of_count, take_count, take_sized};
use crate::{Block, MOST_RECORDS, Malformed, Shape, require};

#[derive(Default)]
pub(super) struct Cutter {
    rest: Vec<u8>,
    keys: LongColumn,
}

impl Cutter {
    /// `block` must have been opened from these very `bytes`.
    pub fn add(&mut self, bytes: &[u8], block: &Block) -> Result<(), Malformed> {
        let (timestamps, mut done) = (block.timestamps(), 0);
        put_count(timestamps.len(), &mut self.rest);
        put_signed(*timestamps.first().ok_or(Malformed)?, &mut self.rest);
        for shape in block.shapes().iter().filter(|shape| shape.records > 0) {
            for (number, packed) in shape.packed_columns().enumerate() {
                if Shape::has_keys_in(shape.key_slot, number) && packed.len() > WIDE_KEY_BYTES * shape.records {
                    let start = packed.as_ptr().addr() - bytes.as_ptr().addr();
                    put_sized(&bytes[done..start - size_of_count(packed.len())], &mut self.rest);
                    put_count(shape.records, &mut self.rest);
                    self.keys.add(packed, shape.records)?;
                    done = start + packed.len();
                }
            }
        }
        put_sized(&bytes[done..], &mut self.rest);
        put_count(0, &mut self.rest);
        Ok(())
    }

    pub fn finish(self, dictionary: &mut Dictionary, output: &mut Vec<u8>) -> Result<bool, Malformed> {
        put_sized(&self.rest, output);
        self.keys.write(Some(dictionary), Effort::KeysOnly, output)
    }
}

/// Gives back the blocks that a [`Cutter`] took.
pub(super) struct Splicer<'a> {
    rest: &'a [u8],
    keys: Repacker,
    writer: TextWriter,
    column: Vec<u8>,
}

impl<'a> Splicer<'a> {
    pub fn new(lists: &mut Lists<'a>, parts: &[Arc<Part>]) -> Result<Splicer<'a>, Malformed> {
        let (rest, keys) = (take_sized(&mut lists.input)?, Repacker::read(lists, parts)?);
        Ok(Splicer { rest, keys, writer: TextWriter::default(), column: Vec::new() })
    }

    pub fn next_block(&mut self, output: &mut Vec<u8>) -> Result<Outline, Malformed> {
        let (Splicer { rest, keys, writer, column }, start) = (self, output.len());
        let outline = Outline { records: take_count(rest, MOST_RECORDS)?, first_timestamp: take_signed(rest)? };
        loop {
            output.extend_from_slice(take_sized(rest)?);
            require(outline.records > 0 && output.len() - start <= MOST_CONTENT_BYTES)?;
            let count @ 1.. = take_count(rest, outline.records)? else { return Ok(outline) };
            column.clear();
            keys.pack(count, writer, column)?;
            put_sized(column, output);
        }
    }
}
