//! The aggregates that need all their rows: those with `DISTINCT`, `ORDER BY` or `WITHIN GROUP`.

use std::iter::zip;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

use super::fold::{decode, encode};
use super::{Arrangement, Reducer};
use crate::kernel::check_text_length;

/// A row's keys and its arguments, each in Arrow's row format.
type Row = (Vec<u8>, Vec<u8>);

/// Computes the result from the arguments of one or more rows in order, and from those rows.
pub(crate) type Finish = fn(&[ArrayRef], &[Row]) -> Result<ScalarValue>;

#[derive(Debug)]
pub(super) struct Sorted {
    reducer: Reducer,
    result: DataType,
    distinct: bool,
    argument_count: usize,
    arguments: RowConverter,
    keys: RowConverter,
    rows: Vec<Row>,
    bytes: usize,
}

impl Sorted {
    pub fn new(reducer: Reducer, arrangement: &Arrangement, types: &[DataType], result: DataType) -> Result<Self> {
        let (arguments, keys) = types.split_at(types.len() - arrangement.keys.len());
        let keys =
            zip(keys, &arrangement.keys).map(|(kind, options)| SortField::new_with_options(kind.clone(), *options));
        Ok(Self {
            reducer,
            result,
            distinct: arrangement.distinct,
            argument_count: arguments.len(),
            arguments: RowConverter::new(arguments.iter().cloned().map(SortField::new).collect())?,
            keys: RowConverter::new(keys.collect())?,
            rows: Vec::new(),
            bytes: 0,
        })
    }

    fn push(&mut self, row: Row) {
        // Repeats are dropped whenever the room runs out, so that they take no memory.
        if self.distinct && self.rows.len() == self.rows.capacity() {
            self.arrange();
            self.rows.reserve(self.rows.len());
        }
        self.bytes += row.0.len() + row.1.len();
        self.rows.push(row);
    }

    fn arrange(&mut self) {
        self.rows.sort_by(|one, other| one.0.cmp(&other.0));
        if self.distinct {
            self.rows.dedup_by(|one, other| one.0 == other.0);
            self.bytes = self.rows.iter().map(|row| row.0.len() + row.1.len()).sum();
        }
    }
}

impl Accumulator for Sorted {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let (arguments, keys) = values.split_at(self.argument_count);
        let keys = (!keys.is_empty()).then(|| self.keys.convert_columns(keys)).transpose()?;
        let arguments = self.arguments.convert_columns(arguments)?;
        for row in (0..values[0].len()).filter(|row| values[0].is_valid(*row)) {
            let key = keys.as_ref().map(|keys| keys.row(row).data().to_vec());
            self.push((key.unwrap_or_default(), arguments.row(row).data().to_vec()));
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.rows.is_empty() {
            return ScalarValue::try_from(&self.result);
        }
        self.arrange();
        let parser = self.arguments.parser();
        let arguments = self.arguments.convert_rows(self.rows.iter().map(|row| parser.parse(&row.1)))?;
        match &self.reducer {
            Reducer::Sorted(finish) => match finish(&arguments, &self.rows)? {
                text @ ScalarValue::Utf8(_) => {
                    ScalarValue::try_from_array(&crate::held::wrap(text.to_array()?, &self.result), 0)
                }
                value => Ok(value),
            },
            Reducer::Fold(folding) => {
                let mut accumulator = (folding.single)(self.result.clone(), false);
                accumulator.update_batch(&arguments)?;
                accumulator.evaluate()
            }
            Reducer::Native(_) | Reducer::DistinctCount => unreachable!("these have accumulators of their own"),
        }
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&encode([&self.rows]), 0)?])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        decode::<Vec<Row>>(&states[0]).flatten().for_each(|row| self.push(row));
        Ok(())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.rows.capacity() * size_of::<Row>() + self.bytes
    }
}

/// `string_agg`
pub(super) fn join(arguments: &[ArrayRef], _: &[Row]) -> Result<ScalarValue> {
    let mut joined = String::new();
    for (row, (text, separator)) in zip(arguments[0].as_string::<i32>(), arguments[1].as_string::<i32>()).enumerate() {
        joined.extend(separator.filter(|_| row > 0).into_iter().chain(text));
        check_text_length(joined.len())?;
    }
    Ok(joined.into())
}

/// The first of the most frequent values.
pub(super) fn mode(arguments: &[ArrayRef], rows: &[Row]) -> Result<ScalarValue> {
    let (mut best, mut longest, mut start) = (0, 0, 0);
    for run in rows.chunk_by(|one, other| one.0 == other.0) {
        if run.len() > longest {
            (best, longest) = (start, run.len());
        }
        start += run.len();
    }
    ScalarValue::try_from_array(&arguments[0], best)
}

pub(super) fn discrete_percentile(arguments: &[ArrayRef], rows: &[Row]) -> Result<ScalarValue> {
    let position = (fraction(arguments) * rows.len() as f64).ceil() as usize;
    ScalarValue::try_from_array(&arguments[0], position.saturating_sub(1))
}

pub(super) fn continuous_percentile(arguments: &[ArrayRef], rows: &[Row]) -> Result<ScalarValue> {
    let position = fraction(arguments) * (rows.len() - 1) as f64;
    let [low, high] =
        [position.floor(), position.ceil()].map(|row| arguments[0].as_primitive::<Float64Type>().value(row as usize));
    Ok((if position.fract() == 0.0 { low } else { low + position.fract() * (high - low) }).into())
}

/// The binder has seen that it is a constant from 0 to 1.
fn fraction(arguments: &[ArrayRef]) -> f64 {
    arguments[1].as_primitive::<Float64Type>().value(0)
}
