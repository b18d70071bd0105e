//! Files that were written before some of their table's columns were added. Those are null in all of their rows.

use std::borrow::Cow;
use std::ops::Range;

use weir_catalog::ledger::TableSchema;
use weir_packed::Error;
use weir_runtime::faults::reached;

use super::sections::Sections;
use super::{Chunk, Contents, Listed, epoch_position};
use crate::column::Column;

/// The positions of the stored columns that a file lacks. They are the last that were declared.
#[derive(Default)]
pub(crate) struct Lacking(Range<usize>);

impl Lacking {
    /// For a file that has so many `columns`, perhaps with `epoch` among them.
    pub(super) fn new(schema: &TableSchema, columns: usize, has_epoch: bool) -> Result<Lacking, Error> {
        let count = (epoch_position(schema) + usize::from(has_epoch)).checked_sub(columns).ok_or(Error::Invalid)?;
        let (end, addable) = (schema.columns.len(), schema.columns.iter().rev().take_while(|it| it.nullable));
        if count <= addable.count() { Ok(Lacking(end - count..end)) } else { Err(Error::Invalid) }
    }

    /// For all files of the chain that begins with `first`, since one process wrote them.
    pub fn in_chain(schema: &TableSchema, first: &[u8]) -> Result<Lacking, Error> {
        Lacking::new(schema, Sections::count(first)?, false)
    }

    /// Where the file has the stored column at `position`, if at all.
    pub fn place_of(&self, position: usize) -> Option<usize> {
        let Lacking(range) = self;
        (!range.contains(&position)).then(|| if position < range.start { position } else { position - range.len() })
    }

    /// The schema that the file was written with.
    pub fn narrow<'a>(&self, schema: &'a TableSchema) -> Cow<'a, TableSchema> {
        let mut narrow = Cow::Borrowed(schema);
        if !self.0.is_empty() {
            reached("chain-lacks-a-column");
            narrow.to_mut().columns.truncate(self.0.start);
        }
        narrow
    }

    pub fn fill(&self, schema: &TableSchema, mut contents: Contents) -> Contents {
        let nulls = schema.columns[self.0.clone()].iter().map(|column| Column::nulls(column.kind, contents.rows));
        contents.columns.splice(self.0.start..self.0.start, nulls);
        contents
    }
}

impl Listed {
    /// Gives it an empty chunk for each column that it lacks, if it has chunks.
    pub fn fill(&mut self, schema: &TableSchema) -> Result<(), Error> {
        if self.chunks.is_empty() {
            return Ok(());
        }
        let Lacking(range) = Lacking::new(schema, self.chunks.len(), self.file.epochs.first != self.file.epochs.last)?;
        if !range.is_empty() {
            reached("merged-file-lacks-a-column");
            let (before, after) = self.chunks.split_at(range.start);
            self.chunks = [before, &vec![Chunk::default(); range.len()], after].concat().into();
        }
        Ok(())
    }
}
