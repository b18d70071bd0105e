//! What flows between operators.

use std::collections::BTreeMap;

use datafusion::arrow::array::{ArrayRef, UInt64Array, new_empty_array};
use datafusion::arrow::compute::{concat, take_arrays};
use datafusion::arrow::datatypes::DataType;

use crate::rows;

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

    pub(crate) fn take(&self, rows: &[usize]) -> Self {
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

    pub(crate) fn encode(&self) -> Vec<Vec<u8>> {
        rows::encode(&self.columns, self.len())
    }

    /// The same change, with each row at most once and no weight of 0.
    pub(crate) fn netted(&self) -> Self {
        let mut net = Net::default();
        self.encode().into_iter().zip(&self.weights).for_each(|(row, &weight)| net.add(row, weight));
        net.finish(&self.types())
    }
}

/// Adds up the weights of encoded rows.
#[derive(Default)]
pub(crate) struct Net(BTreeMap<Vec<u8>, i64>);

impl Net {
    pub fn add(&mut self, row: Vec<u8>, weight: i64) {
        *self.0.entry(row).or_default() += weight;
    }

    pub fn finish(mut self, types: &[DataType]) -> Changes {
        self.0.retain(|_, weight| *weight != 0);
        Changes {
            columns: rows::decode(self.0.keys().map(Vec::as_slice), types),
            weights: self.0.into_values().collect(),
        }
    }
}
