//! What one call of an aggregate knows of some rows. Totals can be merged, and sums can be taken away from again.

use datafusion::arrow::datatypes::{DataType, i256};
use weir_dialect::{Numeric, Output, Result, SqlState};

use super::Function;
use crate::rows::{NULL, Rows, put_integer, put_sized, put_wide, take_integer, take_sized, take_wide};

#[derive(Clone)]
pub(super) struct Total {
    /// Of the values that are not `NULL`.
    pub count: i64,
    value: Value,
}

#[derive(Clone)]
enum Value {
    None,
    /// The sum of integers, or of `numeric`s whose column has a scale. It has 256 bits, so that it can pass through a
    /// value that its result cannot hold, and come back.
    Units(i256),
    /// That of other `numeric`s: for each scale, how many have it and their sum. The result has the greatest that is left.
    ByScale(Vec<(i64, Numeric)>),
    /// The encoded value that is picked, or no bytes.
    Best(Vec<u8>),
}

impl Total {
    pub fn new(function: Function, input: &DataType) -> Self {
        let value = match function {
            Function::Count | Function::CountToOne => Value::None,
            Function::Sum | Function::Average if matches!(input, DataType::LargeBinary) => Value::ByScale(Vec::new()),
            Function::Sum | Function::Average => Value::Units(i256::ZERO),
            Function::Least | Function::Greatest | Function::Only => Value::Best(Vec::new()),
        };
        Self { count: 0, value }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
            && match &self.value {
                Value::None => true,
                Value::Units(sum) => *sum == i256::ZERO,
                Value::ByScale(sums) => sums.is_empty(),
                Value::Best(best) => best.is_empty(),
            }
    }

    #[inline(always)]
    pub fn add_units(&mut self, units: i128, weight: i64) {
        self.count += weight;
        if let Value::Units(sum) = &mut self.value {
            *sum = match weight {
                1 => sum.wrapping_add(i256::from_i128(units)),
                _ => sum.wrapping_add(i256::from_i128(units).wrapping_mul(weight.into())),
            };
        }
    }

    pub fn add_numeric(&mut self, value: &Numeric, weight: i64) {
        self.count += weight;
        self.add_with_scale(weight, value * &Numeric::from(weight));
    }

    fn add_with_scale(&mut self, count: i64, added: Numeric) {
        let Value::ByScale(sums) = &mut self.value else { return };
        match sums.iter_mut().find(|(_, sum)| sum.scale() == added.scale()) {
            Some(known) => *known = (known.0 + count, &known.1 + &added),
            None => sums.push((count, added)),
        }
        // The change that an update makes has a count of 0, and another sum.
        sums.retain(|(count, sum)| *count != 0 || !sum.is_zero());
    }

    pub fn best(&mut self) -> Option<&mut Vec<u8>> {
        if let Value::Best(best) = &mut self.value { Some(best) } else { None }
    }

    /// Picks the encoded `value`, if that is better than what it has.
    #[inline]
    pub fn offer(&mut self, value: &[u8], function: Function) {
        if let Some(best) = self.best()
            && !value.is_empty()
            && (best.is_empty() || if function == Function::Greatest { value > &best[..] } else { value < &best[..] })
        {
            value.clone_into(best);
        }
    }

    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        put_integer(out, self.count);
        match &self.value {
            Value::None => {}
            Value::Units(sum) => {
                let (low, high) = sum.to_parts();
                put_wide(out, low as i128);
                put_wide(out, high);
            }
            Value::ByScale(sums) => put_sized(out, &postcard::to_stdvec(sums).expect("a vector takes every write")),
            Value::Best(best) => put_sized(out, best),
        }
    }

    /// Adds the total that `rest` begins with.
    #[inline]
    pub fn merge(&mut self, rest: &mut &[u8], function: Function) {
        self.count += take_integer(rest);
        match &mut self.value {
            Value::None => {}
            Value::Units(sum) => *sum = sum.wrapping_add(i256::from_parts(take_wide(rest) as u128, take_wide(rest))),
            Value::ByScale(_) => {
                let sums: Vec<_> = postcard::from_bytes(take_sized(rest)).expect("`put` wrote them");
                sums.into_iter().for_each(|(count, sum)| self.add_with_scale(count, sum));
            }
            Value::Best(_) => self.offer(take_sized(rest), function),
        }
    }

    /// Appends the encoded result of `function` for values of the type `input`.
    pub fn finish(&self, function: Function, input: &DataType, result: &DataType, out: &mut Vec<u8>) -> Result<()> {
        let overflow = || SqlState::OUT_OF_RANGE.error("the sum is too large for its type");
        let narrow = |sum: &i256| sum.to_i128().ok_or_else(overflow);
        let mut put_numeric = |sum: Numeric| -> Result<()> {
            let value = if function == Function::Average { sum.divide(&self.count.into())? } else { sum };
            let column = Numeric::collect([Ok(Some(value))].into_iter(), result)?;
            out.extend_from_slice(Rows::encode(&[column], 1).get(0));
            Ok(())
        };
        match (&self.value, result) {
            (Value::None, _) if function == Function::CountToOne => put_integer(out, self.count.min(1)),
            (Value::None, _) => put_integer(out, self.count),
            (Value::Best(best), _) => out.extend_from_slice(if best.is_empty() { &[NULL] } else { best }),
            _ if self.count == 0 => out.push(NULL),
            (Value::Units(sum), DataType::Int64) => put_integer(out, narrow(sum)?.try_into().map_err(|_| overflow())?),
            (Value::Units(sum), DataType::Decimal128(..)) => {
                let fits = |units: &i128| units.unsigned_abs() < const { 10u128.pow(38) };
                put_wide(out, sum.to_i128().filter(fits).ok_or_else(overflow)?);
            }
            (Value::Units(sum), _) => {
                let scale = if let DataType::Decimal128(_, scale) = *input { scale as u32 } else { 0 };
                put_numeric(Numeric::new(narrow(sum)?, scale))?;
            }
            (Value::ByScale(sums), _) => put_numeric(sums.iter().fold(Numeric::from(0), |sum, (_, part)| &sum + part))?,
        }
        Ok(())
    }
}
