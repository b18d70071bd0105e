//! Going along a chain.
//!
//! Only what the wanted columns of the wanted files depend on is decoded, and for a lookup only the rows around its key.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use weir_catalog::ledger::{ColumnType, TableSchema};
use weir_packed::Error;

use super::pairing::{Pairing, Part};
use super::recipe::{Before, Needs, Recipe};
use super::{Contents, DERIVED, FRESH, SAME};
use crate::column::{Column, Values};
use crate::file::chunk::{is_integers, widen};
use crate::file::sections::{Kind, Sections};
use crate::file::whole::ColumnReader;
use crate::file::{epoch_position, stored_columns};

/// Decodes the files of a chain, one after another.
pub(crate) struct ChainReader<'a> {
    kinds: Vec<ColumnType>,
    /// The files to come, with the next one last.
    links: Vec<Link<'a>>,
    /// The file that it has come to, and which of its rows those are.
    contents: Contents,
    rows: Part,
}

struct Link<'a> {
    rows: usize,
    pairing: &'a [u8],
    columns: Vec<(Form, Needs, &'a [u8])>,
}

#[derive(Clone, Copy)]
enum Form {
    Fresh,
    Same,
    Derived(Recipe),
}

impl<'a> ChainReader<'a> {
    /// Starts at the first of `files`. It decodes the columns at `positions` of the files for which `listed_rows` gives a
    /// count. If the first column is among those, `pick` is shown it, and says which rows of the first file matter.
    pub fn new(
        schema: &TableSchema,
        (files, listed_rows): (&'a [Bytes], impl Fn(usize) -> Option<u64>),
        positions: &[usize],
        pick: impl FnOnce(&Column) -> Range<usize>,
    ) -> Result<Self, Error> {
        let kinds = Vec::from_iter(stored_columns(schema).take(epoch_position(schema)).map(|(_, kind)| kind));
        let sections = |file: usize, needs: &mut [Needs]| {
            let (kind, count) = if file == 0 { (Kind::Whole, kinds.len()) } else { (Kind::Linked, 1 + kinds.len()) };
            let (rows, sections) = Sections::of(&files[file], kind, count)?;
            for (position, needs) in needs.iter_mut().enumerate() {
                needs.values |= listed_rows(file).is_some() && positions.contains(&position);
            }
            listed_rows(file)
                .is_none_or(|listed| listed == rows as u64)
                .then_some((rows, sections))
                .ok_or(Error::Invalid)
        };
        let (mut needs, mut links) = (vec![Needs::default(); kinds.len()], Vec::new());
        for file in (1..files.len()).rev() {
            let (rows, sections) = sections(file, &mut needs)?;
            links.push(Link::new(rows, &sections, &mut needs)?);
        }
        let (all, sections) = sections(0, &mut needs)?;
        let whole = ColumnReader { section: &|position| sections.get(position).copied(), rows: all };
        let mut keys = needs[0].values.then(|| whole.take(0, kinds[0])).transpose()?;
        let rows = Part { wanted: keys.as_ref().map_or(0..all, pick), all };
        let column = |position: usize| match keys.take() {
            Some(keys) => Ok(rows.of(keys)),
            None if needs[position].values => whole.take(position, kinds[position]).map(|column| rows.of(column)),
            None => Ok(unused()),
        };
        let columns = (0..kinds.len()).map(column).collect::<Result<_, _>>()?;
        Ok(Self { kinds, links, contents: Contents { rows: rows.wanted.len(), ..Contents::new(columns) }, rows })
    }

    /// Goes on to the next file, if there is one. Gives the file that it has left, and which rows of the two have the same keys.
    pub fn advance(&mut self) -> Result<(Contents, Option<Pairing>), Error> {
        let old = std::mem::take(&mut self.contents);
        let Some(mut link) = self.links.pop() else { return Ok((old, None)) };
        let (pairing, window) =
            Pairing::take(&mut link.pairing, self.rows.all, link.rows)?.around(self.rows.wanted.clone());
        let [mut terms, mut factors] = [(); 2].map(|()| vec![Vec::new(); self.kinds.len()]);
        for (position, (form, needs, mut bytes)) in link.columns.into_iter().enumerate() {
            let (kind, old_column) = (self.kinds[position], &old.columns[position]);
            self.contents.columns.push(match form {
                Form::Fresh if needs.values => window.rows.take_column(bytes, kind)?,
                Form::Same if needs.values => {
                    let added = window.unpaired.take_column(bytes, kind)?;
                    let is_alike = old_column.values.is_like(&added.values);
                    let both = [old_column, &added].map(Cow::Borrowed);
                    let [old, added] = if is_alike { both } else { both.map(|column| widen(column, kind)) };
                    pairing.interleave(&old, &added)
                }
                Form::Derived(recipe) if is_integers(kind) => {
                    let (nulls, values) = (window.rows.take_nulls(&mut bytes)?, &narrowed(&old_column.values));
                    let before = Before { pairing: &pairing, values, factors: &old.factors[position], terms: &terms };
                    let values;
                    (values, terms[position], factors[position]) =
                        recipe.decode(&before, (&window, needs), &mut bytes)?;
                    Column { values: Values::Integers(values), nulls }
                }
                Form::Derived(_) => return Err(Error::Invalid),
                _ => unused(),
            });
        }
        (self.contents.rows, self.contents.factors, self.rows) = (pairing.new_rows(), factors, window.rows);
        Ok((old, Some(pairing)))
    }
}

impl<'a> Link<'a> {
    /// Given the `needs` of this file, it leaves those of the file before.
    fn new(rows: usize, sections: &[&'a [u8]], needs: &mut [Needs]) -> Result<Self, Error> {
        let mut columns = Vec::new();
        for position in (0..needs.len()).rev() {
            let (mut bytes, mut own) = (sections[1 + position], std::mem::take(&mut needs[position]));
            own.terms |= own.values;
            let form = match bytes.split_off_first() {
                Some(&FRESH) => Form::Fresh,
                Some(&SAME) => Form::Same,
                Some(&DERIVED) => Form::Derived(Recipe::take(&mut bytes, position)?),
                _ => return Err(Error::Invalid),
            };
            match form {
                Form::Fresh => {}
                Form::Same => needs[position].values = own.values,
                Form::Derived(recipe) => {
                    needs[position] = recipe.needs_before(own);
                    recipe.source().into_iter().for_each(|source| needs[source].terms |= own.terms);
                }
            }
            columns.insert(0, (form, own, bytes));
        }
        Ok(Self { rows, pairing: sections[0], columns })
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
