use std::ops::Range;

use serde::de::DeserializeOwned;

use crate::deserializer::{Joiner, Source};
use crate::integers::{KNOWN_KEYS, MULTIPLES};
use crate::layout::{Layout, Place, ROOT};
use crate::{Dictionary, Error, Multiples, narrow, take_varint, unpack};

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
}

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
        self.layout.clear();
        self.cells.clear();
        self.text.clear();
        self.unread.clear();
        self.unread.push(Unread::default());
        (self.place, self.remaining) = (ROOT, 0);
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
        self.is_flat = self.text.is_empty() && self.unread[1..].iter().all(|it| it.cells.len() == self.values);
        self.remaining = self.values;
        self.check_end().map(|()| self.values)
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
        self.is_flat = false;
        let value = T::deserialize(Joiner(self))?;
        self.end_item(ROOT)?;
        self.remaining = remaining;
        self.check_end().map(|()| value)
    }

    /// Appends the next `most` values to `out`, or all that remain. That is several times as quick as [`Unpacker::take`]
    /// if they are made of numbers alone.
    #[inline]
    pub fn take_into<T: DeserializeOwned>(&mut self, out: &mut Vec<T>, most: usize) -> Result<(), Error> {
        let (start, count) = (out.len(), most.min(self.remaining));
        out.reserve(count);
        if self.is_flat {
            let (first, cells, values) = (self.values - self.remaining, &self.cells[..], self.values);
            for row in first..first + count {
                let mut source = FlatRow { cells, next: row, values };
                let Ok(value) = T::deserialize(Joiner(&mut source)) else { break };
                if source.next < cells.len() {
                    break;
                }
                out.push(value);
            }
            self.unread[1..].iter_mut().for_each(|unread| unread.cells.start += out.len() - start);
            self.remaining -= out.len() - start;
        }
        (out.len() - start..count).try_for_each(|_| self.take().map(|value| out.push(value)))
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
    fn bytes(&mut self) -> Result<&[u8], Error> {
        let length: usize = narrow(self.cell()?)?;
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
    fn bytes(&mut self) -> Result<&[u8], Error> {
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
