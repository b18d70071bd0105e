//! What flows between operators.

use datafusion::arrow::array::{ArrayRef, UInt64Array, new_empty_array};
use datafusion::arrow::compute::{concat, take_arrays};
use datafusion::arrow::datatypes::DataType;

use crate::rows::{self, Rows};

/// Rows that are added to a relation or taken from it. An update is one of each.
#[derive(Clone, Debug)]
pub struct Changes {
    /// Their values.
    pub columns: Vec<ArrayRef>,
    /// For each row, how many copies are added. A negative weight takes copies away.
    pub weights: Vec<i64>,
}

impl Changes {
    /// No changes of a relation whose columns have `types`.
    pub fn none(types: &[DataType]) -> Self {
        Self { columns: types.iter().map(new_empty_array).collect(), weights: Vec::new() }
    }

    /// The columns of encoded rows, each of which comes with its weight.
    pub fn from_rows<'a>(rows: impl Iterator<Item = (&'a [u8], i64)>, types: &[DataType]) -> Self {
        let (rows, weights) = rows.unzip();
        Self { columns: rows::decode(rows, types), weights }
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.weights.len()
    }

    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        self.weights.is_empty()
    }

    pub(crate) fn types(&self) -> Vec<DataType> {
        self.columns.iter().map(|column| column.data_type().clone()).collect()
    }

    /// `rows` must ascend.
    pub(crate) fn take(&self, rows: &[usize]) -> Self {
        if rows.len() == self.len() {
            return self.clone();
        }
        let indices = UInt64Array::from_iter_values(rows.iter().map(|&row| row as u64));
        Self {
            columns: take_arrays(&self.columns, &indices, None).expect("the rows exist"),
            weights: rows.iter().map(|&row| self.weights[row]).collect(),
        }
    }

    /// There must be at least one part.
    pub(crate) fn concat(parts: &[&Changes]) -> Self {
        let column = |index: usize| {
            concat(&Vec::from_iter(parts.iter().map(|part| part.columns[index].as_ref()))).expect("the types agree")
        };
        Self {
            columns: (0..parts[0].columns.len()).map(column).collect(),
            weights: parts.iter().flat_map(|part| &part.weights).copied().collect(),
        }
    }

    pub(crate) fn encode(&self) -> Rows {
        Rows::encode(&self.columns, self.len())
    }

    /// Whether a column of `row` is `NULL`.
    pub(crate) fn has_null(&self, row: usize) -> bool {
        self.columns.iter().any(|column| column.is_null(row))
    }
}
