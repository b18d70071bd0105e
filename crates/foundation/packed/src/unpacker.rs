use std::ops::Range;

use serde::de::DeserializeOwned;

use crate::deserializer::{Joiner, Source};
use crate::integers::{KNOWN_KEYS, MULTIPLES};
use crate::layout::{Layout, Place, ROOT};
use crate::{Dictionary, Error, Multiples, StackLimit, narrow, take_varint, unpack};

/// Gives back the values of a batch that a [`Packer`](crate::Packer) made, in their order.
#[derive(Default)]
pub struct Unpacker {
    layout: Layout,
    /// Those of all columns, one column after another.
    cells: Vec<i64>,
    text: Vec<u8>,
    /// What is left of each column.
    unread: Vec<Unread>,
    place: Place,
    values: usize,
    remaining: usize,
    /// Whether each column has one cell for each value, and no text, and all values so far have had no arms.
    is_flat: bool,
    multiples: Multiples,
    stack: StackLimit,
    mixed: Option<Mixed>,
}

/// Which lists of a batch were written as bytes.
#[derive(Default)]
struct Mixed {
    columns: Vec<Place>,
    /// A bit for each column that does not show which it is.
    guesses: u32,
}

/// So many columns may be in doubt.
const MOST_GUESSES: u32 = 8;

#[derive(Default)]
struct Unread {
    cells: Range<usize>,
    text: Range<usize>,
}

impl Unpacker {
    /// Takes a batch from the front of `bytes`, in place of the last. Says how many values it has.
    pub fn load(&mut self, bytes: &mut &[u8]) -> Result<usize, Error> {
        self.load_with(None, bytes)
    }

    /// The same for the next batch that was [finished with](crate::Packer::finish_with) the other end of `dictionary`,
    /// or for the last again.
    pub fn load_with(&mut self, mut dictionary: Option<&mut Dictionary>, bytes: &mut &[u8]) -> Result<usize, Error> {
        self.clear();
        self.values = narrow(take_varint(bytes)?)?;
        for _ in 0..narrow::<_, Place>(take_varint(bytes)?)? {
            let (cells, text, header) = (self.cells.len(), self.text.len(), take_varint(bytes)?);
            self.load_cells(dictionary.take(), narrow(header / 2)?, bytes)?;
            if header % 2 == 1 {
                let length: usize = narrow(take_varint(bytes)?)?;
                self.text.extend_from_slice(bytes.split_off(..length).ok_or(Error::Truncated)?);
            }
            self.unread.push(Unread { cells: cells..self.cells.len(), text: text..self.text.len() });
        }
        if self.values != self.unread.get(1).map_or(0, |first| first.cells.len()) {
            return Err(Error::Invalid);
        }
        self.begin();
        self.check_end().map(|()| self.values)
    }

    /// Takes a whole batch of a type that writes bytes where it reads a list of them, as one with `serialize_bytes` for a
    /// `Vec<u8>` does. Weir 0.2.0 saved such batches.
    pub fn take_mixed<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Vec<T>, Error> {
        let (mut unpacker, batch) = (Unpacker::default(), *bytes);
        let attempt = |guesses| {
            *bytes = batch;
            let (count, mut values) = (unpacker.load(bytes).ok()?, Vec::new());
            unpacker.mixed = Some(Mixed { guesses, ..Mixed::default() });
            unpacker.take_into(&mut values, count).ok().map(|()| values)
        };
        (0..1 << MOST_GUESSES).find_map(attempt).ok_or(Error::Invalid)
    }

    /// How many values the batch at the front of `bytes` says it has.
    pub fn count(mut bytes: &[u8]) -> Result<usize, Error> {
        narrow(take_varint(&mut bytes)?)
    }

    /// How many values have yet to be taken.
    pub fn remaining(&self) -> usize {
        self.remaining
    }

    /// Takes the next value. Taking the last fails if anything is left over, as it is of values of another type.
    /// After an error, none remain.
    #[inline]
    pub fn take<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let remaining = std::mem::take(&mut self.remaining).checked_sub(1).ok_or(Error::Truncated)?;
        (self.is_flat, self.stack) = (false, StackLimit::for_reading());
        let value = T::deserialize(Joiner(self))?;
        self.end_item(ROOT)?;
        self.remaining = remaining;
        self.check_end().map(|()| value)
    }

    /// Appends the next `most` values to `out`, or all that remain. That is several times as quick as [`Unpacker::take`]
    /// if they are made of numbers alone.
    #[inline]
    pub fn take_into<T: DeserializeOwned>(&mut self, out: &mut Vec<T>, most: usize) -> Result<(), Error> {
        self.take_as(out, most, |value| value)
    }

    /// The same for values that are read as another type, which `unwrap` takes them out of.
    #[inline]
    pub fn take_as<Read: DeserializeOwned, T>(
        &mut self,
        out: &mut Vec<T>,
        most: usize,
        unwrap: impl Fn(Read) -> T,
    ) -> Result<(), Error> {
        let (start, count) = (out.len(), most.min(self.remaining));
        out.reserve(count);
        if self.is_flat {
            let (first, cells, values) = (self.values - self.remaining, &self.cells[..], self.values);
            for row in first..first + count {
                let mut source = FlatRow { cells, next: row, values };
                let Ok(value) = Read::deserialize(Joiner(&mut source)) else { break };
                if source.next < cells.len() {
                    break;
                }
                out.push(unwrap(value));
            }
            self.unread[1..].iter_mut().for_each(|unread| unread.cells.start += out.len() - start);
            self.remaining -= out.len() - start;
        }
        (out.len() - start..count).try_for_each(|_| self.take().map(|value| out.push(unwrap(value))))
    }

    fn clear(&mut self) {
        self.layout.clear();
        self.cells.clear();
        self.text.clear();
        self.unread.clear();
        self.unread.push(Unread::default());
        (self.place, self.remaining, self.mixed) = (ROOT, 0, None);
    }

    fn begin(&mut self) {
        self.is_flat = self.text.is_empty() && self.unread[1..].iter().all(|it| it.cells.len() == self.values);
        self.remaining = self.values;
    }

    /// Bytes leave text in their column. A list leaves an empty column, where the chain of its items begins. If it has no
    /// items, that may as well be the beginning of another chain.
    #[cold]
    fn has_bytes_here(&mut self, length: i64) -> bool {
        let Some(mixed) = self.mixed.as_mut().filter(|_| !self.layout.has_arms(self.place)) else { return false };
        if !mixed.columns.contains(&self.place) {
            let has_text = !self.unread[usize::from(self.place)].text.is_empty();
            let may_be_list = self.unread.get(self.layout.columns() + 1).is_some_and(|next| next.cells.is_empty());
            let mut guess = || {
                mixed.guesses = mixed.guesses.rotate_right(1);
                mixed.guesses.leading_ones() > 0
            };
            if !has_text && (length != 0 || may_be_list && !guess()) {
                return false;
            }
            mixed.columns.push(self.place);
        }
        true
    }

    fn load_cells(
        &mut self,
        dictionary: Option<&mut Dictionary>,
        count: usize,
        bytes: &mut &[u8],
    ) -> Result<(), Error> {
        match **bytes {
            [KNOWN_KEYS, ref rest @ ..] if count > 0 => {
                *bytes = rest;
                dictionary.ok_or(Error::Invalid)?.unpack(bytes, count, &mut self.cells)
            }
            [MULTIPLES, source, ref rest @ ..] if count > 0 => {
                *bytes = rest;
                let (start, source) = (self.cells.len(), self.unread.get(usize::from(source)));
                let sources = source.map(|it| it.cells.clone()).filter(|it| it.len() == count).ok_or(Error::Invalid)?;
                self.cells.extend_from_within(sources);
                self.multiples.unpack(bytes, &mut self.cells[start..])
            }
            _ => unpack(bytes, count, &mut self.cells),
        }
    }

    #[inline]
    fn check_end(&self) -> Result<(), Error> {
        let is_right = self.remaining > 0 || self.unread.iter().all(|it| it.cells.is_empty() && it.text.is_empty());
        if is_right { Ok(()) } else { Err(Error::Invalid) }
    }
}

impl Source for Unpacker {
    #[inline(always)]
    fn cell(&mut self) -> Result<i64, Error> {
        self.place = self.layout.after(self.place);
        let index = self.unread.get_mut(usize::from(self.place)).and_then(|unread| unread.cells.next());
        index.and_then(|index| self.cells.get(index).copied()).ok_or(Error::Truncated)
    }

    #[inline]
    fn text(&mut self, length: i64) -> Result<&[u8], Error> {
        let length: usize = narrow(length)?;
        let unread = &mut self.unread[usize::from(self.place)].text;
        let bytes = self.text[unread.clone()].get(..length).ok_or(Error::Truncated)?;
        unread.start += length;
        Ok(bytes)
    }

    #[inline]
    fn enter(&mut self, arm: u32) -> Result<Place, Error> {
        let start = self.layout.arm(self.place, arm);
        Ok(std::mem::replace(&mut self.place, start))
    }

    #[inline(always)]
    fn place(&self) -> Place {
        self.place
    }

    #[inline(always)]
    fn go_to(&mut self, place: Place) {
        self.place = place;
    }

    #[inline(always)]
    fn most_items(&self) -> usize {
        self.cells.len()
    }

    #[inline(always)]
    fn stack(&mut self) -> Option<&mut StackLimit> {
        Some(&mut self.stack)
    }

    #[inline(always)]
    fn is_list_in_one_piece(&mut self, length: i64, list: &str) -> bool {
        self.mixed.is_some() && list.contains("u8") && self.has_bytes_here(length)
    }
}

/// Gives a value that has no text and no arms, from columns that are all as long.
struct FlatRow<'a> {
    cells: &'a [i64],
    next: usize,
    values: usize,
}

impl Source for FlatRow<'_> {
    #[inline(always)]
    fn cell(&mut self) -> Result<i64, Error> {
        let cell = *self.cells.get(self.next).ok_or(Error::Truncated)?;
        self.next = self.next.wrapping_add(self.values);
        Ok(cell)
    }

    #[inline(always)]
    fn text(&mut self, _: i64) -> Result<&[u8], Error> {
        Err(Error::Unsupported)
    }

    #[inline(always)]
    fn enter(&mut self, _: u32) -> Result<Place, Error> {
        Err(Error::Unsupported)
    }

    #[inline(always)]
    fn place(&self) -> Place {
        ROOT
    }

    #[inline(always)]
    fn go_to(&mut self, _: Place) {}

    #[inline(always)]
    fn most_items(&self) -> usize {
        0
    }
}
