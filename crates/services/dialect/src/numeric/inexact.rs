//! Roots, powers and logarithms of `numeric`, with the scales that PostgreSQL 15 chooses.
//!
//! They are worked out in fixed point, with digits to spare, and then rounded.

use num_bigint::BigInt;
use num_traits::Zero;

use super::value::{MAX_DIGITS, Numeric, SIGNIFICANT_DIGITS, inexact_scale, power_of_ten, too_long};
use crate::error::{Result, division_by_zero};
use crate::float::{negative_root, no_logarithm, no_power};

const SPARE_DIGITS: u32 = 30;

#[allow(clippy::approx_constant, reason = "PostgreSQL's own digits decide its scales")]
const LOG10_E: f64 = 0.434294481903252;

pub(super) fn square_root(value: Numeric) -> Result<Numeric> {
    if value.is_negative() {
        return Err(negative_root());
    }
    let whole_digits = (value.leading_group().0 + 1) * 2 - 1;
    Ok(value.square_root_to(inexact_scale(SIGNIFICANT_DIGITS - whole_digits, &[&value])))
}

impl Numeric {
    /// It must not be negative.
    pub(crate) fn square_root_to(&self, scale: u32) -> Numeric {
        let root = self.truncate(2 * (scale as i32 + 1)).units.sqrt();
        Numeric::new(root, scale + 1).round(scale as i32)
    }
}

pub(super) fn exponential(value: Numeric) -> Result<Numeric> {
    let whole_digits = result_digits(value.to_f64())?;
    Ok(exp(&value, whole_digits, inexact_scale(SIGNIFICANT_DIGITS - whole_digits, &[&value])))
}

pub(super) fn natural_logarithm(value: Numeric) -> Result<Numeric> {
    let scale = inexact_scale(SIGNIFICANT_DIGITS - logarithm_digits(&value)?, &[&value]);
    Ok(ln(&value, scale + SPARE_DIGITS).round(scale as i32))
}

pub(super) fn logarithm(base: Numeric, value: Numeric) -> Result<Numeric> {
    let base_digits = logarithm_digits(&base)?;
    let whole_digits = logarithm_digits(&value)? - base_digits;
    if base == 1.into() {
        return Err(division_by_zero());
    }
    let scale = inexact_scale(SIGNIFICANT_DIGITS - whole_digits, &[&base, &value]);
    let working = scale + SPARE_DIGITS + 2 * base_digits.unsigned_abs();
    ln(&value, working).divide_to(&ln(&base, working), scale)
}

pub(super) fn power(base: Numeric, exponent: Numeric) -> Result<Numeric> {
    let is_whole = exponent.truncate(0) == exponent;
    if base.is_zero() && exponent.is_negative() || base.is_negative() && !is_whole {
        return Err(no_power());
    }
    if is_whole {
        let times = exponent.to_integer::<i32>().ok_or_else(too_long)?;
        if base.units.bits().max(base.scale.into()).saturating_mul(times.unsigned_abs().into()) > 200_000 {
            return Err(too_long());
        }
        let exact = Numeric::new(base.units.pow(times.unsigned_abs()), base.scale * times.unsigned_abs());
        let scale = inexact_scale(SIGNIFICANT_DIGITS, &[&base]);
        return if times < 0 { Numeric::from(1).divide_to(&exact, scale) } else { Ok(exact.round(scale as i32)) };
    }
    if base.is_zero() {
        return Ok(Numeric::new(0, SIGNIFICANT_DIGITS as u32));
    }
    let product = |scale: u32| &ln(&base, scale + SPARE_DIGITS + exponent.digits().len() as u32) * &exponent;
    // PostgreSQL estimates with eight digits, which decides the scale where the result is near a power of ten.
    let rough = (8 - logarithm_digits(&base)?).max(0);
    let estimate = (&ln(&base, rough as u32 + SPARE_DIGITS).round(rough) * &exponent).round(rough);
    let whole_digits = result_digits(estimate.to_f64())?;
    let scale = inexact_scale(SIGNIFICANT_DIGITS - whole_digits, &[&base, &exponent]);
    Ok(exp(&product(scale + whole_digits.unsigned_abs()), whole_digits, scale))
}

/// About how many digits e^`exponent` has before its point.
fn result_digits(exponent: f64) -> Result<i32> {
    let digits = exponent * LOG10_E;
    if digits.abs() < f64::from(MAX_DIGITS / 2) { Ok(digits as i32) } else { Err(too_long()) }
}

/// About how many digits the logarithm of `value` has before its point.
fn logarithm_digits(value: &Numeric) -> Result<i32> {
    if value.is_negative() || value.is_zero() {
        return Err(no_logarithm());
    }
    if (Numeric::new(9, 1)..=Numeric::new(11, 1)).contains(value) {
        let (weight, first) = (value - &1.into()).leading_group();
        return Ok(weight * 4 + first.checked_ilog10().unwrap_or(0) as i32);
    }
    Ok(ln(value, SPARE_DIGITS).to_f64().abs().log10() as i32)
}

/// The logarithm of a positive `value`, right but for the last few of `scale` digits.
fn ln(value: &Numeric, scale: u32) -> Numeric {
    let one = power_of_ten(scale);
    // ln(a / b) = 2 atanh((a - b) / (a + b)), whose series is quick if a is near b.
    let of_ratio = |a: BigInt, b: BigInt| {
        let mut term = (&a - &b) * &one / (a + b);
        let (square, mut sum, mut divisor) = (&term * &term / &one, BigInt::ZERO, 1u32);
        while !term.is_zero() {
            sum += &term / divisor;
            (term, divisor) = (term * &square / &one, divisor + 2);
        }
        sum * 2
    };
    let (above, below) = (&value.units, power_of_ten(value.scale));
    let doublings = above.bits() as i64 - below.bits() as i64;
    let near_one = of_ratio(above << (-doublings).max(0), below << doublings.max(0));
    Numeric::new(near_one + of_ratio(2.into(), 1.into()) * doublings, scale)
}

fn exp(value: &Numeric, whole_digits: i32, scale: u32) -> Numeric {
    // The series is quick for a small argument, and squaring undoes each halving.
    const HALVINGS: u32 = 16;
    let working = scale + SPARE_DIGITS + whole_digits.max(0) as u32;
    let (one, small) = (power_of_ten(working), value.round(working as i32).units / (1 << HALVINGS));
    let (mut sum, mut term, mut index) = (BigInt::ZERO, one.clone(), 1u32);
    while !term.is_zero() {
        sum += &term;
        (term, index) = (term * &small / &one / index, index + 1);
    }
    Numeric::new((0..HALVINGS).fold(sum, |sum, _| &sum * &sum / &one), working).round(scale as i32)
}
