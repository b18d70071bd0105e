//! Exact sums, from which values can be taken away again.

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int16Type, Int32Type, Int64Type, i256};
use datafusion::common::ScalarValue;
use serde::{Deserialize, Serialize};
use weir_dialect::{Argument, Numeric, Output, Result, SqlState};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Sum {
    /// Of integers, or of `numeric`s whose column has a scale. It has 256 bits, so that it can pass through a value that
    /// its result cannot hold, and come back.
    units: (u128, i128),
    /// Of other `numeric`s: for each scale, how many have it and their sum. The result has the greatest that is left.
    by_scale: Vec<(i64, Numeric)>,
}

impl Sum {
    /// The value must not be `NULL`.
    pub fn add(&mut self, values: &ArrayRef, row: usize, weight: i64) {
        let units = match values.data_type() {
            DataType::Int16 => values.as_primitive::<Int16Type>().value(row).into(),
            DataType::Int32 => values.as_primitive::<Int32Type>().value(row).into(),
            DataType::Int64 => values.as_primitive::<Int64Type>().value(row).into(),
            DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().value(row),
            _ => return self.add_with_scale(&Numeric::reader(values)(row).expect("it is not NULL"), weight),
        };
        self.units = (self.units() + i256::from_i128(units) * i256::from(weight)).to_parts();
    }

    fn add_with_scale(&mut self, value: &Numeric, weight: i64) {
        let added = value * &Numeric::from(weight);
        match self.by_scale.iter_mut().find(|(_, sum)| sum.scale() == value.scale()) {
            Some((count, sum)) => (*count, *sum) = (*count + weight, &*sum + &added),
            None => self.by_scale.push((weight, added)),
        }
        // While deletions run ahead of insertions, a count of 0 can go with another sum.
        self.by_scale.retain(|(count, sum)| *count != 0 || !sum.is_zero());
    }

    /// The sum of values of the type `input` over `divisor`, as a value of the type `result`.
    pub fn finish(&self, input: &DataType, divisor: Option<i64>, result: &DataType) -> Result<ScalarValue> {
        let overflow = || SqlState::OUT_OF_RANGE.error("the sum is too large for its type");
        let units = self.units().to_i128().ok_or_else(overflow)?;
        match *result {
            DataType::Int64 => Ok(i64::try_from(units).map_err(|_| overflow())?.into()),
            DataType::Decimal128(digits, _) if units.unsigned_abs() >= 10u128.pow(digits.into()) => Err(overflow()),
            DataType::Decimal128(digits, scale) => Ok(ScalarValue::Decimal128(Some(units), digits, scale)),
            _ => {
                let scale = if let DataType::Decimal128(_, scale) = *input { scale as u32 } else { 0 };
                let sum = self.by_scale.iter().fold(Numeric::new(units, scale), |sum, (_, part)| &sum + part);
                let value = divisor.map_or(Ok(sum.clone()), |count| sum.divide(&count.into()));
                Ok(ScalarValue::try_from_array(&Numeric::collect([value.map(Some)].into_iter(), result)?, 0)?)
            }
        }
    }

    fn units(&self) -> i256 {
        i256::from_parts(self.units.0, self.units.1)
    }
}
