//! A block: sorted entries that fill one block of the store, which is the least that can be read.
//!
//! It is a series of *pages* of up to 128 entries, so that a lookup unpacks only a few columns of one. A page has:
//!
//! | | |
//! | --- | --- |
//! | a varint | four times its length, plus 1. A zero is padding, and ends the block |
//! | its *fence* | a position at or before its first entry, and after all earlier ones. Usually a token is enough |
//! | two varints | how many keys and how many entries |
//! | 4 bytes | a checksum of the keys' tokens. The tokens are not stored, since they follow from the keys |
//! | [`Columns`] | the keys |
//! | two columns | how many entries each key has, and each entry's slot |
//! | [`Columns`] | the values. An empty one is a delete |

use weir_catalog::Token;
use weir_packed::{pack, put_varint, unpack};

use super::columns::Columns;
use super::position::{OwnedPosition, Position};
use super::released;
use super::rows::Rows;
use super::schema::Schema;
use crate::StateError;

pub const PAGE_ENTRIES: usize = 128;
const OURS: &str = "a block that passed its checksum is one that we wrote";

/// A block in memory.
pub enum Block {
    Packed {
        bytes: Box<[u8]>,
        /// No other block of the archive has this.
        number: u64,
    },
    /// Ranges are read from these.
    Unpacked(Rows),
}

impl Block {
    pub fn new(bytes: &[u8], number: u64, schema: &Schema, reader: &mut PageReader) -> Block {
        let unpack = || {
            let mut rows = Rows::default();
            reader.read_block(bytes, schema, &mut rows).unwrap_or_else(|error| panic!("{error}"));
            rows
        };
        match released::decode(bytes).or_else(|| schema.has_maps().then(unpack)) {
            Some(mut rows) => {
                rows.shrink_to_fit();
                Block::Unpacked(rows)
            }
            None => Block::Packed { bytes: bytes.into(), number },
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Block::Packed { bytes, .. } => bytes.len(),
            Block::Unpacked(rows) => rows.memory_bytes(),
        }
    }

    /// The value at `wanted`.
    pub fn search<'a>(&'a self, wanted: Position<'_>, reader: &'a mut PageReader) -> Option<&'a [u8]> {
        match self {
            Block::Packed { bytes, number } => reader.search(bytes, *number, wanted),
            Block::Unpacked(rows) => {
                let place = rows.count_before(|position| position < wanted);
                (place < rows.len() && rows.position(place) == wanted).then(|| rows.value(place))
            }
        }
    }
}

/// Entries that are in no page yet.
pub struct PageWriter {
    keys: Columns,
    tokens: Vec<Token>,
    /// How many entries each key has.
    counts: Vec<i64>,
    slots: Vec<i64>,
    values: Columns,
    /// That of the last entry that is in a page.
    last_token: Option<Token>,
}

impl PageWriter {
    pub fn new(schema: &Schema) -> PageWriter {
        let (keys, values) = (Columns::new(&schema.key_fields), Columns::new(&schema.value_fields));
        PageWriter { keys, tokens: Vec::new(), counts: Vec::new(), slots: Vec::new(), values, last_token: None }
    }

    #[inline]
    pub fn entries(&self) -> usize {
        self.slots.len()
    }

    /// The bytes that are in no column of integers.
    #[inline]
    pub fn tail_bytes(&self) -> usize {
        self.keys.tail_bytes() + self.values.tail_bytes()
    }

    /// Adds an entry. `same_key` says that the one before it has its key.
    #[inline]
    pub fn push(&mut self, position: Position<'_>, same_key: bool, value: &[u8]) {
        match self.counts.last_mut() {
            Some(count) if same_key => *count += 1,
            _ => {
                self.keys.push(position.key);
                self.tokens.push(position.token);
                self.counts.push(1);
            }
        }
        self.slots.push(position.slot() as i64);
        self.values.push(value);
    }

    /// The fence of the next page.
    pub fn fence(&self) -> OwnedPosition {
        let (token, mut key) = (self.tokens[0], Vec::new());
        if self.last_token != Some(token) {
            return Position::new(token, &[], 0).into_owned();
        }
        self.keys.join(0, &mut key);
        Position::new(token, &key, self.slots[0] as u64).into_owned()
    }

    /// Makes `page` of the first `entries`.
    pub fn pack(&mut self, entries: usize, fence: Position<'_>, page: &mut Vec<u8>) {
        let (keys, left_over) = self.keys_of(entries);
        page.clear();
        page.extend_from_slice(&fence.token.0.to_le_bytes());
        [fence.slot(), fence.key.len() as u64].into_iter().for_each(|number| put_varint(number, page));
        page.extend_from_slice(fence.key);
        [keys, entries].into_iter().for_each(|count| put_varint(count as u64, page));
        page.extend_from_slice(&self.tokens[..keys].iter().fold(0, |sum, &token| add_token(sum, token)).to_le_bytes());
        self.keys.pack(keys, page);
        self.counts[keys - 1] -= left_over;
        pack(&self.counts[..keys], page);
        self.counts[keys - 1] += left_over;
        pack(&self.slots[..entries], page);
        self.values.pack(entries, page);
        let length = page.len();
        put_varint((length as u64) << 2 | 1, page);
        page.rotate_left(length);
    }

    /// Forgets the first `entries`, which are in a page now.
    pub fn discard(&mut self, entries: usize) {
        let (keys, left_over) = self.keys_of(entries);
        (self.last_token, self.counts[keys - 1]) = (Some(self.tokens[keys - 1]), left_over);
        let keys = keys - usize::from(left_over > 0);
        self.keys.discard(keys);
        self.tokens.drain(..keys);
        self.counts.drain(..keys);
        self.slots.drain(..entries);
        self.values.discard(entries);
    }

    /// How many keys the first `entries` have, and how many more entries the last of those has.
    fn keys_of(&self, entries: usize) -> (usize, i64) {
        let mut left_over = -(entries as i64);
        let has_the_last = |count: &i64| {
            left_over += count;
            left_over >= 0
        };
        (self.counts.iter().position(has_the_last).expect("there are that many entries") + 1, left_over)
    }
}

/// The columns of one page. They are kept, since sorted lookups go to one page many times in a row.
#[derive(Default)]
pub struct PageReader {
    /// The number of the block that was searched last, and of the page in it.
    searched: Option<(u64, usize)>,
    checksum: u32,
    entries: usize,
    keys: Columns,
    key_count: usize,
    /// The key that was found last.
    found: usize,
    /// How many bytes at the page's end have yet to be unpacked. They hold all but the keys.
    unread: usize,
    /// Where each key's entries end.
    ends: Vec<i64>,
    slots: Vec<i64>,
    values: Columns,
    joined: Vec<u8>,
}

impl PageReader {
    /// Adds all entries of `block` to `rows`, which must be empty.
    pub fn read_block(&mut self, block: &[u8], schema: &Schema, rows: &mut Rows) -> Result<(), StateError> {
        if let Some(released) = released::decode(block) {
            *rows = released;
            return Ok(());
        }
        self.searched = None;
        for (_, page) in pages(block) {
            self.unpack_keys(page);
            self.unpack_entries(page);
            let (mut checksum, mut start) = (0, 0);
            for (key, &end) in self.ends.iter().enumerate() {
                self.joined.clear();
                self.keys.join(key, &mut self.joined);
                let token = schema.take_key(&mut &self.joined[..])?;
                for entry in start..end as usize {
                    let position = Position::new(token, &self.joined, self.slots[entry] as u64);
                    rows.push_with(position, |out| self.values.join(entry, out));
                }
                (checksum, start) = (add_token(checksum, token), end as usize);
            }
            if checksum != self.checksum {
                return Err(schema.keys_moved());
            }
        }
        Ok(())
    }

    fn search(&mut self, block: &[u8], number: u64, wanted: Position<'_>) -> Option<&[u8]> {
        let (place, (_, page)) = pages(block).take_while(|(fence, _)| *fence <= wanted).enumerate().last()?;
        if self.searched.replace((number, place)) != Some((number, place)) {
            self.unpack_keys(page);
        }
        self.found = self.keys.find(wanted.key, self.found)?;
        self.unpack_entries(page);
        let start = self.found.checked_sub(1).map_or(0, |before| self.ends[before] as usize);
        let entry = (start..self.ends[self.found] as usize).find(|&entry| self.slots[entry] as u64 == wanted.slot())?;
        self.joined.clear();
        self.values.join(entry, &mut self.joined);
        Some(&self.joined)
    }

    fn unpack_keys(&mut self, mut page: &[u8]) {
        (self.key_count, self.entries) = (take_varint(&mut page) as usize, take_varint(&mut page) as usize);
        self.checksum = u32::from_le_bytes(take_array(&mut page));
        self.keys.unpack(&mut page, self.key_count);
        (self.found, self.unread) = (0, page.len());
    }

    fn unpack_entries(&mut self, page: &[u8]) {
        let mut rest = &page[page.len() - std::mem::take(&mut self.unread)..];
        if !rest.is_empty() {
            take_integers(&mut rest, self.key_count, &mut self.ends);
            (1..self.key_count).for_each(|key| self.ends[key] += self.ends[key - 1]);
            take_integers(&mut rest, self.entries, &mut self.slots);
            self.values.unpack(&mut rest, self.entries);
        }
    }
}

/// Each page's fence, and the rest of it.
fn pages(mut block: &[u8]) -> impl Iterator<Item = (Position<'_>, &[u8])> {
    std::iter::from_fn(move || {
        block.first().filter(|&&first| first != 0)?;
        let length = take_varint(&mut block) as usize >> 2;
        let mut page = block.split_off(..length).expect(OURS);
        let token = Token(u64::from_le_bytes(take_array(&mut page)));
        let (slot, key_bytes) = (take_varint(&mut page), take_varint(&mut page) as usize);
        let (key, rest) = page.split_at(key_bytes);
        Some((Position::new(token, key, slot), rest))
    })
}

#[inline]
fn add_token(checksum: u32, token: Token) -> u32 {
    ((u64::from(checksum) ^ token.0 ^ token.0 >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> u64 {
    weir_packed::take_varint(bytes).expect(OURS)
}

/// Replaces what `column` holds.
pub fn take_integers(bytes: &mut &[u8], count: usize, column: &mut Vec<i64>) {
    column.clear();
    unpack(bytes, count, column).expect(OURS);
}

fn take_array<const BYTES: usize>(bytes: &mut &[u8]) -> [u8; BYTES] {
    *bytes.split_off(..BYTES).and_then(|taken| taken.first_chunk()).expect(OURS)
}
