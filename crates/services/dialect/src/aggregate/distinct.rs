//! `count(DISTINCT …)` of texts and bytes. DataFusion's own takes over 8 KiB for each group, however small that is.

use std::collections::HashSet;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

use super::fold::{decode, encode};

#[derive(Debug, Default)]
pub(super) struct DistinctCount {
    values: HashSet<Box<[u8]>>,
    bytes: usize,
}

impl DistinctCount {
    fn add(&mut self, value: &[u8]) {
        if !self.values.contains(value) {
            self.bytes += value.len();
            self.values.insert(value.into());
        }
    }
}

impl Accumulator for DistinctCount {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        cast(&values[0], &DataType::Binary)?.as_binary::<i32>().iter().flatten().for_each(|value| self.add(value));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok((self.values.len() as i64).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&encode([&self.values]), 0)?])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        decode::<Vec<Vec<u8>>>(&states[0]).flatten().for_each(|value| self.add(&value));
        Ok(())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<Box<[u8]>>() + self.bytes
    }
}
