//! The columns of a file that needs no other.
//!
//! A column of integers may be stored as [`Multiples`] of one to its left, as `charge` is of `units`. Or it is stored as
//! multiples of the factors that were found so, as `posted` is of the price. Any other column is a [chunk].

use std::borrow::Cow;

use weir_catalog::ledger::ColumnType;
use weir_packed::{Error, Multiples, put_varint};

use super::chunk::{self, OF_FACTORS, OF_VALUES, WORDS, take_count, take_integers};
use crate::column::{Column, Values};

/// How many columns of values or factors are tried as the source of the next.
const MOST_SOURCES: usize = 6;

/// Writes a file's columns, from left to right.
#[derive(Default)]
pub(super) struct ColumnWriter<'a> {
    /// The form of a column that refers to each, and its position.
    sources: Vec<(u8, usize, Cow<'a, [i64]>)>,
    /// For each column so far, the first that it needs.
    first_needed: Vec<usize>,
}

impl<'a> ColumnWriter<'a> {
    /// Appends the next column. Gives the position of the first that it takes to decode it.
    pub fn put(&mut self, column: &'a Column, is_key: bool, out: &mut Vec<u8>) -> usize {
        let position = self.first_needed.len();
        self.first_needed.push(position);
        let Some(values) = words_of(column).filter(|_| !is_key) else {
            chunk::put(column, out);
            return position;
        };
        match self.sources.iter().rev().take(MOST_SOURCES).find(|(.., sources)| Multiples::suit(&values, sources)) {
            Some(&(form, source, ref sources)) => {
                let mut multiples = Multiples::default();
                out.extend([0, form]);
                put_varint(source as u64, out);
                multiples.pack(&values, sources, out);
                self.first_needed[position] = self.first_needed[source];
                self.sources
                    .extend((form == OF_VALUES).then(|| (OF_FACTORS, position, multiples.into_factors().into())));
            }
            None => {
                out.extend([0, WORDS]);
                weir_packed::pack(&values, out);
                self.sources.push((OF_VALUES, position, values));
            }
        }
        self.first_needed[position]
    }
}

/// Its values, if all fit a word and none is null.
fn words_of(column: &Column) -> Option<Cow<'_, [i64]>> {
    match &column.values {
        _ if !column.nulls.is_empty() => None,
        Values::Integers(values) => Some(values.into()),
        Values::Numerics(values) if values.iter().all(|&it| i64::try_from(it).is_ok()) => {
            Some(values.iter().map(|&it| it as i64).collect())
        }
        _ => None,
    }
}

/// Reads the columns of a file with so many `rows`. `section` gives the bytes of each, if they are at hand.
pub(super) struct ColumnReader<'a> {
    pub section: &'a dyn Fn(usize) -> Option<&'a [u8]>,
    pub rows: usize,
}

impl ColumnReader<'_> {
    /// The column at `position`. Numerics come as integers if all of them fit.
    pub fn take(&self, position: usize, kind: ColumnType) -> Result<Column, Error> {
        match (self.section)(position).ok_or(Error::Invalid)? {
            &[0, form @ (OF_VALUES | OF_FACTORS), ..] if chunk::is_integers(kind) => {
                Ok(Values::Integers(self.words(position, form)?.0).into())
            }
            mut bytes => chunk::take(&mut bytes, kind, self.rows),
        }
    }

    /// The values and any factors of a column that must have this `form`.
    fn words(&self, position: usize, form: u8) -> Result<(Vec<i64>, Vec<i64>), Error> {
        let bytes = &mut (self.section)(position).and_then(|it| it.strip_prefix(&[0, form])).ok_or(Error::Invalid)?;
        let mut values = match form {
            OF_VALUES => self.words(take_count(bytes, position)?, WORDS)?.0,
            OF_FACTORS => self.words(take_count(bytes, position)?, OF_VALUES)?.1,
            _ => return Ok((take_integers(bytes, self.rows)?, Vec::new())),
        };
        let mut multiples = Multiples::default();
        multiples.unpack(bytes, &mut values)?;
        Ok((values, multiples.into_factors()))
    }
}
