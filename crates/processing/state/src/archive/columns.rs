//! Encoded keys or values, split into columns of integers.
//!
//! A type's schema says which fields its encoding is likely to begin with. That is only a hint: a row is split for as
//! long as its bytes fit the fields, and the rest is its *tail*. So any bytes come back exactly, and a merge needs no types.

use weir_packed::{pack, put_varint};

use super::alphabet::Alphabet;
use super::block::{take_integers, take_varint};
use crate::Schema;
use crate::encoding::encode;

const MOST_FIELDS: usize = 24;
/// How many of a list's elements get columns.
const LISTED: usize = 4;
/// Tails shrink by at most this many bytes each, so the size of a block says whether it has a large value.
const SHORT_TAIL: usize = 128;

/// A field's width in bytes, or [`INTEGER`].
pub type Field = u8;
/// An integer whose first byte gives its length.
const INTEGER: Field = 0;

pub fn fields_of(schema: &Schema) -> Vec<Field> {
    let mut fields = Vec::new();
    add_fields(schema, &mut fields);
    fields.truncate(MOST_FIELDS);
    fields
}

/// Says whether what follows a value of this schema is likely to follow these fields.
fn add_fields(schema: &Schema, fields: &mut Vec<Field>) -> bool {
    let add_parts =
        |fields: &mut Vec<Field>| schema.parts().all(|it| fields.len() < MOST_FIELDS && add_fields(it, fields));
    let kind = schema.encoded_kind();
    match kind.split(' ').next().unwrap_or(kind) {
        "struct" | "tuple" | "()" => {}
        "bool" | "u8" | "i8" | "option" => fields.push(1),
        "f32" => fields.push(4),
        "f64" => fields.push(8),
        "u16" | "u32" | "u64" | "u128" | "i16" | "i32" | "i64" | "i128" | "char" => fields.push(INTEGER),
        "list" | "map" => {
            fields.push(INTEGER);
            (0..LISTED).all(|_| add_parts(fields));
            return false;
        }
        other => {
            fields.push(INTEGER);
            return other == "enum" && schema.parts().all(|variant| variant.parts().next().is_none());
        }
    }
    add_parts(fields)
}

#[derive(Default)]
pub struct Columns {
    fields: Vec<Field>,
    /// One for each field, and perhaps spare ones. A row that lacks a field repeats the cell before.
    cells: Vec<Vec<i64>>,
    /// How many fields each row has.
    counts: Vec<i64>,
    tail_ends: Vec<usize>,
    tails: Vec<u8>,
    /// Room for the tails' lengths, and for how much of each is the same as the one before.
    lengths: [Vec<i64>; 2],
    /// Packs the rest of each.
    alphabet: Alphabet,
}

impl Columns {
    pub fn new(fields: &[Field]) -> Columns {
        Columns { fields: fields.to_vec(), cells: vec![Vec::new(); fields.len()], ..Columns::default() }
    }

    #[inline]
    pub fn tail_bytes(&self) -> usize {
        self.tails.len()
    }

    #[inline]
    pub fn push(&mut self, mut row: &[u8]) {
        let mut count = 0;
        for (&field, cells) in self.fields.iter().zip(&mut self.cells) {
            let Some(cell) = take_cell(field, &mut row) else { break };
            cells.push(cell);
            count += 1;
        }
        for cells in &mut self.cells[count..] {
            cells.push(cells.last().copied().unwrap_or(0));
        }
        self.counts.push(count as i64);
        if !row.is_empty() {
            self.tails.extend_from_slice(row);
        }
        self.tail_ends.push(self.tails.len());
    }

    /// Appends the bytes of a row.
    #[inline]
    pub fn join(&self, row: usize, out: &mut Vec<u8>) {
        for (&field, cells) in self.fields[..self.counts[row] as usize].iter().zip(&self.cells) {
            match field {
                INTEGER => encode(&(cells[row] as u64), out),
                width => out.extend_from_slice(&cells[row].to_le_bytes()[..width.into()]),
            }
        }
        if !self.tails.is_empty() {
            out.extend_from_slice(self.tail(row));
        }
    }

    /// The row whose bytes are `wanted`. The search goes round from `start`.
    pub fn find(&self, mut wanted: &[u8], start: usize) -> Option<usize> {
        let (mut split, mut count) = ([0; MOST_FIELDS], 0);
        while let Some(cell) = self.fields.get(count).and_then(|&field| take_cell(field, &mut wanted)) {
            split[count] = cell;
            count += 1;
        }
        (start..self.counts.len()).chain(0..start).find(|&row| {
            split[..count].iter().zip(&self.cells).all(|(cell, cells)| cells[row] == *cell)
                && self.counts[row] == count as i64
                && self.tail(row) == wanted
        })
    }

    /// Appends the first `rows`.
    pub fn pack(&mut self, rows: usize, out: &mut Vec<u8>) {
        let used = self.counts[..rows].iter().max().map_or(0, |&most| most as usize);
        let has_tails = self.tail_ends[rows - 1] > 0;
        put_varint((used as u64) << 1 | u64::from(has_tails), out);
        out.extend_from_slice(&self.fields[..used]);
        pack(&self.counts[..rows], out);
        self.cells[..used].iter().for_each(|cells| pack(&cells[..rows], out));
        if has_tails {
            let [mut lengths, mut shared] = std::mem::take(&mut self.lengths);
            let mut before: &[u8] = &[];
            for tail in (0..rows).map(|row| self.tail(row)) {
                lengths.push(tail.len() as i64);
                shared
                    .push(tail.iter().zip(before).take(SHORT_TAIL).take_while(|(left, right)| left == right).count()
                        as i64);
                before = tail;
            }
            pack(&lengths, out);
            pack(&shared, out);
            let start = out.len();
            (0..rows).for_each(|row| out.extend_from_slice(&self.tail(row)[shared[row] as usize..]));
            self.alphabet.pack(out, start, rows * SHORT_TAIL);
            self.lengths = [lengths, shared];
            self.lengths.iter_mut().for_each(Vec::clear);
        }
    }

    /// Becomes the `rows` that were packed at the front of `bytes`.
    pub fn unpack(&mut self, bytes: &mut &[u8], rows: usize) {
        let header = take_varint(bytes) as usize;
        self.fields.clear();
        self.fields.extend_from_slice(bytes.split_off(..header >> 1).expect("a page is whole"));
        self.cells.resize(self.cells.len().max(self.fields.len()), Vec::new());
        take_integers(bytes, rows, &mut self.counts);
        self.cells[..self.fields.len()].iter_mut().for_each(|cells| take_integers(bytes, rows, cells));
        self.tails.clear();
        self.tail_ends.clear();
        if header & 1 == 0 {
            return self.tail_ends.resize(rows, 0);
        }
        self.lengths.iter_mut().for_each(|lengths| take_integers(bytes, rows, lengths));
        let [all, shared] = self.lengths.each_ref().map(|lengths| lengths.iter().sum::<i64>() as usize);
        let (mut bytes, mut before) = (self.alphabet.unpack(bytes, all - shared), 0);
        for (&length, &shared) in self.lengths[0].iter().zip(&self.lengths[1]) {
            let start = self.tails.len();
            self.tails.extend_from_within(before..before + shared as usize);
            self.tails.extend_from_slice(bytes.split_off(..(length - shared) as usize).expect("a page is whole"));
            self.tail_ends.push(self.tails.len());
            before = start;
        }
    }

    /// Forgets the first `rows`.
    pub fn discard(&mut self, rows: usize) {
        let bytes = self.tail_ends.drain(..rows).next_back().unwrap_or(0);
        self.tails.drain(..bytes);
        self.tail_ends.iter_mut().for_each(|end| *end -= bytes);
        self.cells.iter_mut().chain([&mut self.counts]).for_each(|cells| drop(cells.drain(..rows)));
    }

    #[inline]
    fn tail(&self, row: usize) -> &[u8] {
        &self.tails[row.checked_sub(1).map_or(0, |before| self.tail_ends[before])..self.tail_ends[row]]
    }
}

/// Takes a field from the front of `bytes`, if [`Columns::join`] would write it just so.
#[inline(always)]
fn take_cell(field: Field, bytes: &mut &[u8]) -> Option<i64> {
    let length = if field == INTEGER { bytes.first()?.trailing_zeros() as usize + 1 } else { field.into() };
    let (taken, rest) = bytes.split_at_checked(length)?;
    let word = match (taken.last_chunk(), bytes.first_chunk()) {
        (Some(word), _) => u64::from_le_bytes(*word),
        (None, Some(word)) => u64::from_le_bytes(*word) & !(u64::MAX << (8 * length)),
        (None, None) => taken.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    let cell = if field == INTEGER && length <= 8 { word >> length } else { word };
    // An integer is always written in as few bytes as hold it.
    if field == INTEGER && length > 1 && cell >> (7 * (length - 1)) == 0 {
        return None;
    }
    *bytes = rest;
    Some(cell as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_come_back_whatever_the_fields() {
        let mut state = 1u64;
        let mut random = |below: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 32 ^ state) % below
        };
        for _ in 0..2000 {
            let fields = Vec::from_iter((0..random(6)).map(|_| [INTEGER, INTEGER, 1, 4, 8][random(5) as usize]));
            let rows = Vec::from_iter((0..1 + random(20)).map(|_| {
                let mut row = Vec::new();
                for _ in 0..random(7) {
                    match random(3) {
                        0 => row.push([0, 1, 2, 128, 255][random(5) as usize]),
                        _ => encode(&(random(u64::MAX) >> random(64)), &mut row),
                    }
                }
                row
            }));
            let (mut written, mut read, mut packed) = (Columns::new(&fields), Columns::default(), Vec::new());
            [&[7u8, 7][..]].into_iter().chain(rows.iter().map(Vec::as_slice)).for_each(|row| written.push(row));
            written.discard(1);
            written.pack(rows.len(), &mut packed);
            let mut rest = &packed[..];
            read.unpack(&mut rest, rows.len());
            assert!(rest.is_empty());
            for (place, row) in rows.iter().enumerate() {
                let mut joined = Vec::new();
                read.join(place, &mut joined);
                assert_eq!((&joined, read.find(row, 0)), (row, rows.iter().position(|it| it == row)));
            }
        }
    }
}
