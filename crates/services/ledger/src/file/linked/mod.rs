//! Files that say only how their rows differ from those of an earlier file.
//!
//! A job that keeps totals writes nearly the same keys in every epoch. So a writer may *link* a file to the one that it wrote
//! for those keys in the epoch before. A whole file and the linked files that follow it are a *chain*, and a file is read by
//! going along its chain from the start.
//!
//! A linked file's first section is its [`Pairing`]. Each further one is a column, in one of three forms.

mod pairing;
mod recipe;

use std::borrow::Cow;

use bytes::Bytes;
use weir_catalog::Tokenizer;
use weir_catalog::extents::Span;
use weir_catalog::ledger::{ColumnType, File, TableSchema};
use weir_packed::Error;

pub(crate) use self::pairing::Pairing;
use self::recipe::{Before, Recipe};
use super::chunk::{self, widen};
use super::encode::describe;
use super::sections::{Kind, Sections};
use super::{EncodedFile, Listed, epoch_position, stored_columns};
use crate::column::{Column, Values};
use crate::order::Keys;

/// All rows, as in a whole file.
const FRESH: u8 = 0;
/// Paired rows are as they were. The new rows follow, as in a whole file.
const SAME: u8 = 1;
/// Integers: a [`Recipe`], the rows that are null, and what the recipe needs.
const DERIVED: u8 = 2;

/// A file's rows, with all else that the next file of its chain may refer to.
#[derive(Default)]
pub(crate) struct Contents {
    pub rows: usize,
    /// The stored columns but for the epoch. Numerics may be integers. A reader leaves those empty that it has no use for.
    pub columns: Vec<Column>,
    /// For each column, each row's factor, if its recipe has those.
    factors: Vec<Vec<i64>>,
}

impl Contents {
    /// Those of a whole file.
    pub fn new(columns: Vec<Column>) -> Contents {
        Contents { rows: columns[0].len(), factors: vec![Vec::new(); columns.len()], columns }
    }

    /// Encodes these rows as a file that follows the `chain` which ends in `before`.
    /// `None` if the two share few keys, or the file would be longer than `most_bytes`.
    pub fn link(
        &mut self,
        (before, chain): (&Contents, &[Span]),
        most_bytes: u64,
        schema: &TableSchema,
        tokenizer: &Tokenizer,
    ) -> Option<EncodedFile> {
        let [old_keys, new_keys] = [before, self].map(|it| Keys::new(&it.columns[..schema.key_columns], tokenizer));
        let pairing = Pairing::find(&old_keys, &new_keys)?;
        let mut sections = Sections::new(Kind::Linked, self.rows, self.rows * self.columns.len());
        sections.add(|out| pairing.put(out));
        let [mut terms, mut factors] = [(); 2].map(|()| vec![Vec::new(); self.columns.len()]);
        for (position, (old, new)) in before.columns.iter().zip(&self.columns).enumerate() {
            sections.add(|out| match (&old.values, &new.values) {
                _ if position < schema.key_columns || pairing.has_same(old, new) => {
                    out.push(SAME);
                    chunk::put(&new.select(pairing.unpaired_new()), out);
                }
                (Values::Integers(old), Values::Integers(values)) => {
                    let before =
                        Before { pairing: &pairing, values: old, factors: &before.factors[position], terms: &terms };
                    let recipe = Recipe::choose(&before, values, position);
                    out.push(DERIVED);
                    recipe.put(out);
                    chunk::put_nulls(&new.nulls, out);
                    (terms[position], factors[position]) = recipe.encode(&before, values, out);
                }
                _ => {
                    out.push(FRESH);
                    chunk::put(new, out);
                }
            });
        }
        let bytes = Some(sections.finish()).filter(|bytes| bytes.len() as u64 <= most_bytes)?;
        let file = File { linked_rows: pairing.paired() as u64, ..describe(schema, &self.columns, tokenizer) };
        self.factors = factors;
        Some(EncodedFile::new(bytes, Listed { earlier: chain.into(), ..file.into() }))
    }
}

/// Decodes the files of a chain, one after another.
pub(crate) struct ChainReader<'a> {
    /// The type of each column that is decoded.
    kinds: Vec<Option<ColumnType>>,
    /// The rows and sections of the files to come.
    links: std::vec::IntoIter<(usize, Vec<&'a [u8]>)>,
    /// The file that it has come to.
    pub contents: Contents,
}

impl<'a> ChainReader<'a> {
    /// Starts at the first of `files`. It decodes the columns at `positions`, and those that they derive from.
    pub fn new(schema: &TableSchema, positions: &[usize], files: &'a [Bytes]) -> Result<Self, Error> {
        let count = epoch_position(schema);
        let (rows, sections) = Sections::of(&files[0], Kind::Whole, count)?;
        let links = files[1..].iter().map(|file| Sections::of(file, Kind::Linked, 1 + count));
        let links = links.collect::<Result<Vec<_>, _>>()?;
        let mut is_needed = Vec::from_iter((0..count).map(|position| positions.contains(&position)));
        for position in (0..count).rev() {
            for (_, sections) in &links {
                if let (true, [DERIVED, recipe @ ..]) = (is_needed[position], sections[1 + position])
                    && let Some(source) = Recipe::take(&mut &*recipe, position)?.source()
                {
                    is_needed[source] = true;
                }
            }
        }
        let kinds = Vec::from_iter(stored_columns(schema).zip(is_needed).map(|((_, kind), is)| is.then_some(kind)));
        let column =
            |(kind, mut bytes): (&Option<_>, _)| kind.map_or(Ok(unused()), |it| chunk::take(&mut bytes, it, rows));
        let columns = kinds.iter().zip(sections).map(column).collect::<Result<_, _>>()?;
        Ok(Self { kinds, links: links.into_iter(), contents: Contents { rows, ..Contents::new(columns) } })
    }

    /// Goes on to the next file, if there is one. Gives the file that it has left, and which rows of the two have the same keys.
    pub fn advance(&mut self) -> Result<(Contents, Option<Pairing>), Error> {
        let old = std::mem::take(&mut self.contents);
        let Some((rows, mut sections)) = self.links.next() else { return Ok((old, None)) };
        let pairing = Pairing::take(&mut sections[0], old.rows, rows)?;
        let [mut terms, mut factors] = [(); 2].map(|()| vec![Vec::new(); self.kinds.len()]);
        let mut columns = vec![unused(); self.kinds.len()];
        for (position, kind) in self.kinds.iter().enumerate().filter_map(|(position, kind)| Some((position, (*kind)?)))
        {
            let (bytes, old_column) = (&mut sections[1 + position], &old.columns[position]);
            columns[position] = match (*bytes.split_off_first().ok_or(Error::Truncated)?, &old_column.values) {
                (FRESH, _) => chunk::take(bytes, kind, rows)?,
                (SAME, _) => {
                    let added = chunk::take(bytes, kind, rows - pairing.paired())?;
                    let is_alike = old_column.values.is_like(&added.values);
                    let both = [old_column, &added].map(Cow::Borrowed);
                    let [old, added] = if is_alike { both } else { both.map(|column| widen(column, kind)) };
                    pairing.interleave(&old, &added)
                }
                (DERIVED, Values::Integers(_) | Values::Numerics(_)) => {
                    let (recipe, nulls) = (Recipe::take(bytes, position)?, chunk::take_nulls(bytes, rows)?);
                    let values = &narrowed(&old_column.values);
                    let before = Before { pairing: &pairing, values, factors: &old.factors[position], terms: &terms };
                    let values;
                    (values, terms[position], factors[position]) = recipe.decode(&before, bytes)?;
                    Column { values: Values::Integers(values), nulls }
                }
                _ => return Err(Error::Invalid),
            };
        }
        self.contents = Contents { rows, columns, factors };
        Ok((old, Some(pairing)))
    }
}

fn unused() -> Column {
    Column::empty(ColumnType::BigInt)
}

/// A reader's numerics stay wide after the last wide one has left the chain, where the writer has integers again.
fn narrowed(values: &Values) -> Cow<'_, [i64]> {
    match values {
        Values::Numerics(values) => values.iter().map(|&value| value as i64).collect(),
        _ => crate::column::Element::all(values).into(),
    }
}
