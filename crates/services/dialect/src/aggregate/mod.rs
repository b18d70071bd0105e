//! Aggregates and window functions.
//!
//! Each of them ignores the rows in which its first argument is `NULL`, which is also how `FILTER` is done.

mod distinct;
mod fold;
mod folds;
mod listed;
mod sorted;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::functions_window::{cume_dist, lead_lag, nth_value, ntile, rank, row_number};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    self as logical, Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Volatility, WindowUDF,
};

use self::distinct::DistinctCount;
use self::fold::Folding;
use self::folds::{Average, Every, Extreme, FloatMoments, Moments, SmallSum, Sum, Total};
pub(crate) use self::listed::{LISTED, listed};
use self::sorted::{Finish, Sorted};
use crate::numeric::Numeric;
use crate::numeric::fixed::{self, Fixed};
use crate::signatures::{Form, Implementation, Signatures};
use crate::types::{Interval, Type};

/// How an aggregate is computed.
#[derive(Clone, Debug)]
pub(crate) enum Reducer {
    /// By DataFusion, which counts rows and finds extremes among keys as PostgreSQL does.
    Native(Arc<AggregateUDF>),
    /// Row by row, in any order.
    Fold(Folding),
    /// From all rows, in order.
    Sorted(Finish),
    /// By a set of the texts or bytes that it has seen.
    DistinctCount,
}

/// Gives the reducer for a first argument of some Arrow type, and the Arrow type of its result.
pub(crate) type Choice = fn(&DataType) -> (Reducer, DataType);

pub(crate) fn register(table: &mut Signatures) {
    use Type::{BigInt, Boolean, Bytes, Double, Integer, Real, SmallInt, Text};
    let mut add = |name, form, parameters: &[Type], result, choice: Choice| {
        table.add(name, form, parameters.into(), result, Implementation::Aggregate(choice));
    };
    let mut plain = |name, parameter, result, choice| add(name, Form::Aggregate, &[parameter], result, choice);

    for kind in Type::ALL {
        plain("count", kind, BigInt, count);
        if !matches!(kind, Boolean | Bytes) {
            plain("min", kind, kind, extreme::<-1>);
            plain("max", kind, kind, extreme::<1>);
        }
    }
    plain("bool_and", Boolean, Boolean, Folding::choice::<Every<true>>);
    plain("every", Boolean, Boolean, Folding::choice::<Every<true>>);
    plain("bool_or", Boolean, Boolean, Folding::choice::<Every<false>>);

    plain("sum", SmallInt, BigInt, Folding::choice::<SmallSum<i16>>);
    plain("sum", Integer, BigInt, Folding::choice::<SmallSum<i32>>);
    plain("sum", BigInt, Type::Numeric, |_| (Folding::of::<Sum<i64>>(), fixed::data_type(0)));
    plain("sum", Type::Numeric, Type::Numeric, |input| match input {
        DataType::Decimal128(..) => (Folding::of::<Sum<Fixed>>(), input.clone()),
        _ => Folding::choice::<Total<Numeric, false>>(input),
    });
    plain("sum", Real, Real, Folding::choice::<Total<f32, false>>);
    plain("sum", Double, Double, Folding::choice::<Total<f64, false>>);
    plain("sum", Type::Interval, Type::Interval, Folding::choice::<Total<Interval, false>>);

    plain("avg", SmallInt, Type::Numeric, Folding::choice::<Average<i16>>);
    plain("avg", Integer, Type::Numeric, Folding::choice::<Average<i32>>);
    plain("avg", BigInt, Type::Numeric, Folding::choice::<Average<i64>>);
    plain("avg", Type::Numeric, Type::Numeric, |input| match input {
        DataType::Decimal128(..) => Folding::choice::<Average<Fixed>>(input),
        _ => Folding::choice::<Total<Numeric, true>>(input),
    });
    plain("avg", Real, Double, Folding::choice::<FloatMoments<f32, { folds::MEAN }>>);
    plain("avg", Double, Double, Folding::choice::<FloatMoments<f64, { folds::MEAN }>>);
    plain("avg", Type::Interval, Type::Interval, Folding::choice::<Total<Interval, true>>);

    macro_rules! spread {
        ($($name:literal => $statistic:expr),*) => {$(
            plain($name, SmallInt, Type::Numeric, Folding::choice::<Moments<i16, { $statistic }>>);
            plain($name, Integer, Type::Numeric, Folding::choice::<Moments<i32, { $statistic }>>);
            plain($name, BigInt, Type::Numeric, Folding::choice::<Moments<i64, { $statistic }>>);
            plain($name, Type::Numeric, Type::Numeric, Folding::choice::<Moments<Numeric, { $statistic }>>);
            plain($name, Real, Double, Folding::choice::<FloatMoments<f32, { $statistic }>>);
            plain($name, Double, Double, Folding::choice::<FloatMoments<f64, { $statistic }>>);
        )*};
    }
    use self::folds::{ROOT, SAMPLE};
    spread!("var_pop" => 0, "var_samp" => SAMPLE, "variance" => SAMPLE);
    spread!("stddev_pop" => ROOT, "stddev_samp" => ROOT | SAMPLE, "stddev" => ROOT | SAMPLE);

    add("string_agg", Form::Aggregate, &[Text, Text], Text, |kind| (Reducer::Sorted(sorted::join), kind.clone()));
    add("percentile_cont", Form::OrderedSet, &[Double, Double], Double, |kind| {
        (Reducer::Sorted(sorted::continuous_percentile), kind.clone())
    });
    for kind in Type::ALL {
        add("mode", Form::OrderedSet, &[kind], kind, |kind| (Reducer::Sorted(sorted::mode), kind.clone()));
        add("percentile_disc", Form::OrderedSet, &[kind, Double], kind, |kind| {
            (Reducer::Sorted(sorted::discrete_percentile), kind.clone())
        });
    }
    table.refuse("percentile_cont", Form::OrderedSet, &[Type::Interval, Double]);
    register_window_functions(table);
}

fn register_window_functions(table: &mut Signatures) {
    use Type::{BigInt, Double, Integer};
    let mut add = |name, parameters: &[Type], result, function: fn() -> Arc<WindowUDF>| {
        table.add(name, Form::Window, parameters.into(), result, Implementation::Window(function));
    };
    add("row_number", &[], BigInt, row_number::row_number_udwf);
    add("rank", &[], BigInt, rank::rank_udwf);
    add("dense_rank", &[], BigInt, rank::dense_rank_udwf);
    add("percent_rank", &[], Double, rank::percent_rank_udwf);
    add("cume_dist", &[], Double, cume_dist::cume_dist_udwf);
    add("ntile", &[Integer], Integer, ntile::ntile_udwf);
    for kind in Type::ALL {
        for parameters in [&[kind][..], &[kind, Integer], &[kind, Integer, kind]] {
            add("lag", parameters, kind, lead_lag::lag_udwf);
            add("lead", parameters, kind, lead_lag::lead_udwf);
        }
        add("first_value", &[kind], kind, nth_value::first_value_udwf);
        add("last_value", &[kind], kind, nth_value::last_value_udwf);
        add("nth_value", &[kind, Integer], kind, nth_value::nth_value_udwf);
    }
}

pub(crate) fn count(_: &DataType) -> (Reducer, DataType) {
    (Reducer::Native(count_udaf()), DataType::Int64)
}

/// The least value for a `SIGN` of -1, the greatest for 1, and for 0 any.
pub(crate) fn extreme<const SIGN: i8>(input: &DataType) -> (Reducer, DataType) {
    let reducer = match input {
        DataType::Float32 => Folding::of::<Extreme<f32, SIGN>>(),
        DataType::Float64 => Folding::of::<Extreme<f64, SIGN>>(),
        DataType::LargeBinary => Folding::of::<Extreme<Numeric, SIGN>>(),
        DataType::Interval(_) => Folding::of::<Extreme<Interval, SIGN>>(),
        DataType::Struct(_) => {
            Reducer::Sorted(|values, _| datafusion::common::ScalarValue::try_from_array(&values[0], 0))
        }
        _ => Reducer::Native(if SIGN < 0 { min_udaf() } else { max_udaf() }),
    };
    (reducer, input.clone())
}

/// Which rows an aggregate sees, and in which order. The keys follow its arguments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Arrangement {
    pub keys: Vec<SortOptions>,
    /// Only one row of those with equal keys counts.
    pub distinct: bool,
}

impl Reducer {
    pub fn into_function(self, name: &'static str, result: DataType, arrangement: Arrangement) -> Arc<AggregateUDF> {
        if let Self::Native(function) = self {
            return function;
        }
        let signature = logical::Signature::variadic_any(Volatility::Immutable);
        Arc::new(AggregateUDF::new_from_impl(Function { name, reducer: self, result, arrangement, signature }))
    }
}

/// Whether an aggregate other than `count` was called with `DISTINCT`, which the plan's call does not show.
pub fn is_distinct(function: &AggregateUDF) -> bool {
    function.inner().downcast_ref::<Function>().is_some_and(|function| function.arrangement.distinct)
}

/// A reducer, as one of DataFusion's aggregates. Partial results travel as bytes.
#[derive(Debug)]
struct Function {
    name: &'static str,
    reducer: Reducer,
    result: DataType,
    arrangement: Arrangement,
    signature: logical::Signature,
}

impl Function {
    /// `None` if the rows must be kept.
    fn folding(&self) -> Option<&Folding> {
        match &self.reducer {
            Reducer::Fold(folding) if self.arrangement.keys.is_empty() => Some(folding),
            _ => None,
        }
    }

    fn one_group(&self, call: &AccumulatorArgs, slides: bool) -> Result<Box<dyn Accumulator>> {
        if let Some(folding) = self.folding() {
            return Ok((folding.single)(self.result.clone(), slides));
        }
        if let Reducer::DistinctCount = self.reducer {
            return Ok(Box::<DistinctCount>::default());
        }
        let types: Vec<_> = call.expr_fields.iter().map(|field| field.data_type().clone()).collect();
        Ok(Box::new(Sorted::new(self.reducer.clone(), &self.arrangement, &types, self.result.clone())?))
    }
}

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &logical::Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result.clone())
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[state]", call.name), DataType::LargeBinary, true).into()])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.one_group(&call, false)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.one_group(&call, true)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        self.folding().is_some()
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok((self.folding().expect("DataFusion asks first").grouped)(self.result.clone()))
    }
}

/// The name and the arguments, which DataFusion compares itself, determine the reducer.
impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        (self.name, &self.arrangement) == (other.name, &other.arrangement)
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
