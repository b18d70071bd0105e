//! An exact `sum`. DataFusion's wraps on overflow, for decimals too.
//!
//! As in PostgreSQL, integers add up to a `NUMERIC`, so their sum cannot overflow. A sum of decimals that needs more
//! than 38 digits is an error. Floats and intervals are left to DataFusion.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, DecimalType, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::functions_aggregate::sum::Sum;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF, Signature, Volatility,
};

use crate::error::{SqlError, SqlState};

const PRECISION: u8 = 38;

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct ExactSum {
    signature: Signature,
    built_in: Sum,
}

impl ExactSum {
    pub fn new() -> Self {
        Self { signature: Signature::user_defined(Volatility::Immutable), built_in: Sum::new() }
    }
}

/// The scale of the sum, if it is one of the exact ones.
fn exact_scale(arguments: &AccumulatorArgs) -> Option<i8> {
    match arguments.return_type() {
        DataType::Decimal128(_, scale) => Some(*scale),
        _ => None,
    }
}

impl AggregateUDFImpl for ExactSum {
    fn name(&self) -> &str {
        "sum"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        Ok(vec![match arguments {
            [same @ (DataType::Decimal128(..) | DataType::Duration(_) | DataType::Interval(_))] => same.clone(),
            [DataType::Decimal32(_, scale) | DataType::Decimal64(_, scale) | DataType::Decimal256(_, scale)] => {
                DataType::Decimal128(PRECISION, *scale)
            }
            [DataType::UInt64] => DataType::Decimal128(PRECISION, 0),
            [integer] if integer.is_integer() || integer.is_null() => DataType::Int64,
            [float] if float.is_floating() => DataType::Float64,
            _ => return plan_err!("sum takes one number or interval"),
        }])
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(match &arguments[0] {
            DataType::Int64 => DataType::Decimal128(PRECISION, 0),
            DataType::Decimal128(_, scale) => DataType::Decimal128(PRECISION, *scale),
            other => other.clone(),
        })
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.built_in.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match exact_scale(&arguments) {
            Some(scale) if arguments.is_distinct => Ok(Box::new(DistinctTotal { values: HashSet::new(), scale })),
            Some(scale) => Ok(Box::new(Total { units: 0, count: 0, scale })),
            None => self.built_in.accumulator(arguments),
        }
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match exact_scale(&arguments) {
            Some(_) => self.accumulator(arguments),
            None => self.built_in.create_sliding_accumulator(arguments),
        }
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match exact_scale(&arguments) {
            Some(scale) => Ok(Box::new(GroupTotals { totals: Vec::new(), scale })),
            None => self.built_in.create_groups_accumulator(arguments),
        }
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// Calls `visit` with each row that is not null, and its value. `None` from it means an overflow.
fn for_each_value(array: &dyn Array, mut visit: impl FnMut(usize, i128) -> Option<()>) -> Result<()> {
    let mut visit = |(row, value): (usize, Option<i128>)| value.map_or(Some(()), |value| visit(row, value));
    let outcome = match array.as_primitive_opt::<Int64Type>() {
        Some(integers) => integers.iter().map(|value| value.map(i128::from)).enumerate().try_for_each(&mut visit),
        None => array.as_primitive::<Decimal128Type>().iter().enumerate().try_for_each(&mut visit),
    };
    Ok(outcome.ok_or_else(overflow)?)
}

fn within_precision(units: i128) -> Result<i128> {
    Ok(Decimal128Type::is_valid_decimal_precision(units, PRECISION).then_some(units).ok_or_else(overflow)?)
}

fn overflow() -> SqlError {
    SqlState::OUT_OF_RANGE.error(format!("the sum needs more than {PRECISION} digits"))
}

#[derive(Debug)]
struct Total {
    units: i128,
    count: u64,
    scale: i8,
}

impl Accumulator for Total {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.count += (values[0].len() - values[0].null_count()) as u64;
        for_each_value(&values[0], |_, value| self.units.checked_add(value).map(|units| self.units = units))
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.count -= (values[0].len() - values[0].null_count()) as u64;
        for_each_value(&values[0], |_, value| self.units.checked_sub(value).map(|units| self.units = units))
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Decimal128((self.count > 0).then_some(self.units), PRECISION, self.scale)])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Decimal128((self.count > 0).then_some(within_precision(self.units)?), PRECISION, self.scale))
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

#[derive(Debug)]
struct DistinctTotal {
    values: HashSet<i128>,
    scale: i8,
}

impl Accumulator for DistinctTotal {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for_each_value(&values[0], |_, value| {
            self.values.insert(value);
            Some(())
        })
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = self.values.iter().map(|units| ScalarValue::Decimal128(Some(*units), PRECISION, self.scale));
        let data_type = DataType::Decimal128(PRECISION, self.scale);
        Ok(vec![ScalarValue::List(ScalarValue::new_list_from_iter(values, &data_type, true))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let units = self.values.iter().try_fold(0i128, |units, value| units.checked_add(*value));
        Total { units: units.ok_or_else(overflow)?, count: self.values.len() as u64, scale: self.scale }.evaluate()
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<i128>()
    }
}

struct GroupTotals {
    totals: Vec<Option<i128>>,
    scale: i8,
}

impl GroupTotals {
    fn to_array(&self, totals: Vec<Option<i128>>) -> ArrayRef {
        Arc::new(Decimal128Array::from(totals).with_data_type(DataType::Decimal128(PRECISION, self.scale)))
    }
}

fn passes(filter: Option<&BooleanArray>, row: usize) -> bool {
    filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row))
}

impl GroupsAccumulator for GroupTotals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.totals.resize(group_count, None);
        for_each_value(&values[0], |row, value| {
            if passes(filter, row) {
                let total = &mut self.totals[groups[row]];
                *total = Some(total.unwrap_or(0).checked_add(value)?);
            }
            Some(())
        })
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let totals = emit_to.take_needed(&mut self.totals);
        Ok(vec![self.to_array(totals)])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let totals = emit_to.take_needed(&mut self.totals);
        totals.iter().flatten().try_for_each(|units| within_precision(*units).map(drop))?;
        Ok(self.to_array(totals))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let mut totals = vec![None; values[0].len()];
        for_each_value(&values[0], |row, value| {
            totals[row] = passes(filter, row).then_some(value);
            Some(())
        })?;
        Ok(vec![self.to_array(totals)])
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<Option<i128>>()
    }
}
