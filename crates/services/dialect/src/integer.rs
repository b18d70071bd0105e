//! `smallint`, `integer` and `bigint`. A result that does not fit is an error. Also the catalog's `oid`.

use std::num::IntErrorKind::{NegOverflow, PosOverflow};

use crate::error::{Result, SqlError, SqlState, division_by_zero, invalid_text};
use crate::kernel::Output;
use crate::numeric::Numeric;
use crate::signatures::Coercion::{Explicit, Implicit};
use crate::signatures::Signatures;

pub(crate) fn register(table: &mut Signatures) {
    macro_rules! each {
        ($($int:ty),*) => {$(
            table.operator("+", |a: $int, b: $int| fits(a.checked_add(b)));
            table.operator("-", |a: $int, b: $int| fits(a.checked_sub(b)));
            table.operator("*", |a: $int, b: $int| fits(a.checked_mul(b)));
            table.operator("/", |a: $int, b: $int| fits(a.checked_div(divisor(b)?)));
            table.operator("%", |a: $int, b: $int| Ok(a.wrapping_rem(divisor(b)?)));
            table.function("mod", |a: $int, b: $int| Ok(a.wrapping_rem(divisor(b)?)));
            table.operator("+", |a: $int| Ok(a));
            table.operator("-", |a: $int| fits(a.checked_neg()));
            table.function("abs", |a: $int| fits(a.checked_abs()));
            table.operator("&", |a: $int, b: $int| Ok(a & b));
            table.operator("|", |a: $int, b: $int| Ok(a | b));
            table.operator("#", |a: $int, b: $int| Ok(a ^ b));

            table.cast(Implicit, |a: $int| Ok(Numeric::from(a)));
            table.cast(Implicit, |a: $int| Ok(a as f32));
            table.cast(Implicit, |a: $int| Ok(a as f64));
            table.cast(Explicit, |a: Numeric| fits(a.to_integer::<$int>()));
            table.cast(Explicit, |a: f32| from_float::<$int>(a.into()));
            table.cast(Explicit, from_float::<$int>);
            table.cast(Explicit, |a: $int| Ok(a.to_string()));
            table.cast(Explicit, parse::<$int>).samples(0, &["12", " -7 ", "+3", "1.5", "32768", "2147483648", "1e3", "-"]);
        )*};
    }
    each!(i16, i32, i64);

    table.operator("<<", |a: i32, by: i32| Ok(a.wrapping_shl(by as u32)));
    table.operator(">>", |a: i32, by: i32| Ok(a.wrapping_shr(by as u32)));
    table.operator("<<", |a: i64, by: i32| Ok(a.wrapping_shl(by as u32)));
    table.operator(">>", |a: i64, by: i32| Ok(a.wrapping_shr(by as u32)));
    table.operator("<<", |a: i16, by: i32| Ok(i32::from(a).wrapping_shl(by as u32) as i16));
    table.operator(">>", |a: i16, by: i32| Ok(i32::from(a).wrapping_shr(by as u32) as i16));

    table.cast(Implicit, |a: i16| Ok(i32::from(a)));
    table.cast(Implicit, |a: i16| Ok(i64::from(a)));
    table.cast(Implicit, |a: i32| Ok(i64::from(a)));
    table.cast(Explicit, |a: i32| fits(i16::try_from(a).ok()));
    table.cast(Explicit, |a: i64| fits(i16::try_from(a).ok()));
    table.cast(Explicit, |a: i64| fits(i32::try_from(a).ok()));

    // An `oid` has no sign and no arithmetic. As in PostgreSQL, a negative `integer` wraps.
    table.cast(Implicit, |a: i16| Ok(a as u32));
    table.cast(Implicit, |a: i32| Ok(a as u32));
    table.cast(Implicit, |a: i64| fits(u32::try_from(a).ok()));
    table.cast(Explicit, |a: u32| Ok(a as i32));
    table.cast(Explicit, |a: u32| Ok(i64::from(a)));
    table.cast(Explicit, |a: u32| Ok(a.to_string()));
    let parse_oid = |text: &str| parse::<u32>(text).or_else(|_| parse::<i32>(text).map(|a| a as u32));
    table.cast(Explicit, parse_oid).samples(0, &["12", " -7 ", "+3", "1.5", "4294967295", "4294967296", "-2147483649"]);
}

pub(crate) fn fits<T: Output>(value: Option<T>) -> Result<T> {
    value.ok_or_else(out_of_range::<T>)
}

#[cold]
fn out_of_range<T: Output>() -> SqlError {
    SqlState::OUT_OF_RANGE.error(format!("{} out of range", T::TYPE))
}

fn divisor<T: Default + PartialEq>(value: T) -> Result<T> {
    if value == T::default() { Err(division_by_zero()) } else { Ok(value) }
}

/// Halves go to the even neighbour, unlike a `numeric`'s.
fn from_float<T: Output + TryFrom<i128>>(value: f64) -> Result<T> {
    fits(T::try_from(value.round_ties_even() as i128).ok().filter(|_| !value.is_nan()))
}

fn parse<T: Output + TryFrom<i64>>(text: &str) -> Result<T> {
    match text.trim_ascii().parse::<i64>() {
        Ok(value) => fits(T::try_from(value).ok()),
        Err(error) if matches!(error.kind(), PosOverflow | NegOverflow) => fits(None),
        Err(_) => Err(invalid_text(T::TYPE, text)),
    }
}
