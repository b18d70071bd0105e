//! Cutting batches of any size into full files.

use std::ops::Range;
use std::sync::Arc;

use weir_catalog::Tokenizer;
use weir_catalog::ledger::TableSchema;

use crate::column::{Batch, Column};
use crate::file::{EncodedFile, FILE_ROWS, FILE_STRING_BYTES, encode, stored_columns};

pub(super) struct Cutter {
    schema: Arc<TableSchema>,
    tokenizer: Tokenizer,
    /// The stored columns of a file that is not yet full.
    waiting: Vec<Column>,
}

impl Cutter {
    pub fn new(schema: &Arc<TableSchema>, tokenizer: Tokenizer) -> Self {
        let waiting = stored_columns(schema).map(|(_, kind)| Column::empty(kind)).collect();
        Self { schema: Arc::clone(schema), tokenizer, waiting }
    }

    /// The files that `batch` fills. After the last batch, no rows are kept back.
    pub fn cut(&mut self, batch: Batch, is_last: bool) -> Vec<EncodedFile> {
        let (mut start, mut files) = (0, Vec::new());
        while start < batch.rows {
            let end = self.end_of_file(&batch, start);
            self.waiting.iter_mut().zip(&batch.columns).for_each(|(waiting, new)| waiting.extend(new, start..end));
            start = end;
            if self.rows() == FILE_ROWS || self.string_bytes() >= FILE_STRING_BYTES {
                files.push(self.finish_file());
            }
        }
        if is_last && self.rows() > 0 {
            files.push(self.finish_file());
        }
        files
    }

    /// How far the waiting file can take the rows of `batch` from `start` on.
    fn end_of_file(&self, batch: &Batch, start: usize) -> usize {
        let end = batch.rows.min(start + FILE_ROWS - self.rows());
        let room = FILE_STRING_BYTES - self.string_bytes();
        let fills = |end| string_bytes(&batch.columns, start..end) >= room;
        if fills(end) { (start + 1..end).find(|&end| fills(end)).unwrap_or(end) } else { end }
    }

    fn finish_file(&mut self) -> EncodedFile {
        let full = std::mem::replace(self, Self::new(&self.schema, self.tokenizer));
        encode(&self.schema, &full.waiting, &self.tokenizer)
    }

    fn rows(&self) -> usize {
        self.waiting[0].len()
    }

    fn string_bytes(&self) -> usize {
        string_bytes(&self.waiting, 0..self.rows())
    }
}

fn string_bytes(columns: &[Column], rows: Range<usize>) -> usize {
    columns.iter().map(|column| column.string_bytes(rows.clone())).sum()
}
