//! `numeric`: exact decimals, each with a scale of its own.
//!
//! A scale can depend on the value, as a quotient's does, so in general each number is held with its own (see `storage`).
//! Where all rows have one scale, as in the ledger's columns, they are plain 128-bit integers (see `fixed`).

pub(crate) mod fixed;
mod inexact;
pub(crate) mod storage;
mod value;

use num_integer::Integer;
use num_traits::Signed;

pub use self::value::Numeric;
use self::value::power_of_ten;
use crate::error::{Result, SqlState, unsupported};
use crate::float::no_buckets;
use crate::integer::fits;
use crate::signatures::Coercion::Explicit;
use crate::signatures::Signatures;

const PLACES: &[&str] = &["0", "1", "2", "5", "13", "-1", "-3", "40"];

pub(crate) fn register(table: &mut Signatures) {
    table.operator("+", |a: Numeric, b: Numeric| Ok(&a + &b));
    table.operator("-", |a: Numeric, b: Numeric| Ok(&a - &b));
    table.operator("*", |a: Numeric, b: Numeric| Ok(&a * &b));
    table.operator("/", |a: Numeric, b: Numeric| a.divide(&b));
    table.operator("%", |a: Numeric, b: Numeric| Ok(a.divide_whole(&b)?.1));
    table.function("mod", |a: Numeric, b: Numeric| Ok(a.divide_whole(&b)?.1));
    table.function("div", |a: Numeric, b: Numeric| Ok(a.divide_whole(&b)?.0));
    table.operator("+", |a: Numeric| Ok(a));
    table.operator("-", |a: Numeric| Ok(-&a));
    table.function("abs", |a: Numeric| Ok(a.abs()));
    table.function("sign", |a: Numeric| Ok(Numeric::new(a.units.signum(), 0)));

    table.function("round", |a: Numeric| Ok(a.round(0)));
    table.function("round", |a: Numeric, places: i32| Ok(a.round(places))).samples(1, PLACES);
    table.function("trunc", |a: Numeric| Ok(a.truncate(0)));
    table.function("trunc", |a: Numeric, places: i32| Ok(a.truncate(places))).samples(1, PLACES);
    table.function("floor", |a: Numeric| Ok(a.rescale(0, Integer::div_floor)));
    table.function("ceil", |a: Numeric| Ok(a.rescale(0, Integer::div_ceil)));
    table.function("ceiling", |a: Numeric| Ok(a.rescale(0, Integer::div_ceil)));
    table.function("scale", |a: Numeric| Ok(a.scale as i32));
    table.function("trim_scale", |a: Numeric| Ok(trim_scale(a)));
    table.function("width_bucket", width_bucket);

    table.function("sqrt", inexact::square_root);
    table.function("exp", inexact::exponential);
    table.function("ln", inexact::natural_logarithm);
    table.function("log", inexact::logarithm);
    table.function("log", |a: Numeric| inexact::logarithm(10.into(), a));
    table.function("log10", |a: Numeric| inexact::logarithm(10.into(), a));
    table.function("power", inexact::power);
    table.function("pow", inexact::power);
    table.operator("^", inexact::power);

    table.cast(Explicit, |a: Numeric| Ok(a.to_string()));
    let samples = &[" 1.50 ", "-0.0", "+.5", "5.", "1e3", "1.25E-3", "1e", ".", "1.2.3", "--1", "NaN", "1e+2"];
    table.cast(Explicit, |text: &str| text.parse::<Numeric>()).samples(0, samples);
}

/// The cast to `numeric(precision, scale)`.
pub fn constrain(value: Numeric, precision: i32, scale: i32) -> Result<Numeric> {
    let rounded = value.round(scale);
    if rounded.units.abs() >= power_of_ten((precision - scale.min(0)) as u32) {
        return Err(SqlState::OUT_OF_RANGE.error(format!("the value does not fit numeric({precision},{scale})")));
    }
    Ok(rounded)
}

fn trim_scale(value: Numeric) -> Numeric {
    let zeros = if value.is_zero() {
        usize::MAX
    } else {
        value.digits().bytes().rev().take_while(|digit| *digit == b'0').count()
    };
    value.truncate((value.scale as usize).saturating_sub(zeros) as i32)
}

fn width_bucket(value: Numeric, first: Numeric, last: Numeric, count: i32) -> Result<i32> {
    if count <= 0 || first == last {
        return Err(no_buckets());
    }
    let (offset, width) =
        if first < last { (&value - &first, &last - &first) } else { (&first - &value, &first - &last) };
    if offset.is_negative() {
        return Ok(0);
    }
    if offset >= width {
        return fits(count.checked_add(1));
    }
    let scaled = &offset * &count.into();
    let below = scaled.divide_whole(&width)?.0;
    // PostgreSQL 15 rounds the quotient first, which later releases mend.
    if scaled.divide(&width)?.truncate(0) != below {
        return Err(unsupported("width_bucket of a value within 16 digits of a bucket's end"));
    }
    fits((&below + &1.into()).to_integer())
}
