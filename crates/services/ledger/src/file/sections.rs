//! The frame of a file: a byte for its kind, its number of rows, and then sections, each after its length in 4 bytes.

use std::ops::Range;

use bytes::Bytes;
use weir_packed::{Error, put_varint};

use super::chunk::take_count;

/// No file has nearly so many.
const MOST_ROWS: usize = 1 << 20;

/// What a file's first byte says. A file of 0.1.0 begins with `P`.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// Each section is a column.
    Whole = 1,
    /// See [`super::linked`].
    Linked = 2,
}

pub(super) struct Sections(Vec<u8>);

impl Sections {
    pub fn new(kind: Kind, rows: usize, expected_bytes: usize) -> Sections {
        let mut bytes = Vec::with_capacity(expected_bytes);
        bytes.push(kind as u8);
        put_varint(rows as u64, &mut bytes);
        Sections(bytes)
    }

    /// Adds what `write` appends, and says where that lies.
    pub fn add(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Range<u32> {
        self.0.extend([0; 4]);
        let start = self.0.len();
        write(&mut self.0);
        let [first, end] = [start, self.0.len()].map(|it| u32::try_from(it).expect("a file is far below 4 GiB"));
        self.0[start - 4..start].copy_from_slice(&(end - first).to_le_bytes());
        first..end
    }

    /// Files wait until their lengths add up to an append. Rows that are alike fill almost none of the room made for them.
    pub fn finish(self) -> Bytes {
        self.0.into_boxed_slice().into()
    }

    /// The number of rows and the sections of a file that must be of this `kind`, with `count` sections.
    pub fn of(bytes: &[u8], kind: Kind, count: usize) -> Result<(usize, Vec<&[u8]>), Error> {
        let (rows, sections) = Sections::all_of(bytes, kind)?;
        if sections.len() == count { Ok((rows, sections)) } else { Err(Error::Invalid) }
    }

    /// How many columns a whole file has.
    pub fn count(bytes: &[u8]) -> Result<usize, Error> {
        Ok(Sections::all_of(bytes, Kind::Whole)?.1.len())
    }

    fn all_of(mut bytes: &[u8], kind: Kind) -> Result<(usize, Vec<&[u8]>), Error> {
        bytes = bytes.strip_prefix(&[kind as u8]).ok_or(Error::Invalid)?;
        let (rows, mut sections) = (take_count(&mut bytes, MOST_ROWS)?, Vec::new());
        while !bytes.is_empty() {
            let length;
            (length, bytes) = bytes.split_first_chunk().ok_or(Error::Truncated)?;
            sections.push(bytes.split_off(..u32::from_le_bytes(*length) as usize).ok_or(Error::Truncated)?);
        }
        Ok((rows, sections))
    }
}
