//! Files that say only how their rows differ from those of an earlier file.
//!
//! A job that keeps totals writes nearly the same keys in every epoch. So a writer may *link* a file to the one that it wrote
//! for those keys in the epoch before. A whole file and the linked files that follow it are a *chain*, and a file is read by
//! going along its chain from the start.
//!
//! A linked file's first section is its [`Pairing`]. Each further one is a column, in one of three forms.

mod pairing;
mod reader;
mod recipe;

use weir_catalog::Tokenizer;
use weir_catalog::extents::Span;
use weir_catalog::ledger::{File, TableSchema};

use self::pairing::Pairing;
pub(crate) use self::reader::ChainReader;
use self::recipe::{Before, Recipe};
use super::encode::describe;
use super::sections::{Kind, Sections};
use super::{EncodedFile, Listed, chunk};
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
