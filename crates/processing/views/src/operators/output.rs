//! Gathers an operator's encoded rows into batches of columns.

use datafusion::arrow::datatypes::DataType;

use crate::changes::Changes;
use crate::rows::Rows;

/// A batch ends early once its rows are this large.
pub(super) const BATCH_BYTES: usize = 1 << 20;

pub(super) struct Output<'a> {
    pub types: &'a [DataType],
    pub batch_rows: usize,
    emit: &'a mut dyn FnMut(Changes),
    rows: Rows,
    weights: Vec<i64>,
}

impl<'a> Output<'a> {
    pub fn new(types: &'a [DataType], batch_rows: usize, emit: &'a mut dyn FnMut(Changes)) -> Self {
        Self { types, batch_rows, emit, rows: Rows::default(), weights: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, row: &[&[u8]], weight: i64) {
        if weight != 0 {
            self.rows.push(row);
            self.weights.push(weight);
            if self.fills_batch(&self.rows) {
                self.flush();
            }
        }
    }

    #[inline]
    pub fn fills_batch(&self, rows: &Rows) -> bool {
        rows.len() >= self.batch_rows || rows.bytes() >= BATCH_BYTES
    }

    pub fn push_batch(&mut self, batch: Changes) {
        if !batch.is_empty() {
            (self.emit)(batch);
        }
    }

    pub fn flush(&mut self) {
        if !self.weights.is_empty() {
            (self.emit)(Changes::from_rows(self.rows.iter().zip(self.weights.drain(..)), self.types));
            self.rows.clear();
        }
    }
}
