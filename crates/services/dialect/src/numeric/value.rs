//! The arithmetic of `numeric`, with PostgreSQL's rules for the scale of each result.

use std::cmp::Ordering;
use std::fmt;
use std::ops::{Add, Mul, Neg, Sub};
use std::str::FromStr;

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{Signed, ToPrimitive, Zero};

use crate::error::{Result, SqlError, SqlState, division_by_zero, invalid_text, unsupported};
use crate::types::Type;

/// The most digits on either side of the point. PostgreSQL allows more, at a price that grows with their square.
pub(super) const MAX_DIGITS: u32 = 2000;
/// An inexact result has at least so many significant digits.
pub(super) const SIGNIFICANT_DIGITS: i32 = 16;
/// And at most so many after the point.
const MAX_INEXACT_SCALE: i32 = 1000;

/// A finite decimal. `1.0` and `1.00` are equal, but are written differently.
#[derive(Clone, Debug, Default)]
pub struct Numeric {
    pub(super) units: BigInt,
    pub(super) scale: u32,
}

impl Numeric {
    /// `units` × 10^-`scale`.
    pub fn new(units: impl Into<BigInt>, scale: u32) -> Self {
        Self { units: units.into(), scale }
    }

    /// The value without its point.
    pub fn units(&self) -> &BigInt {
        &self.units
    }

    /// How many digits follow the point.
    pub fn scale(&self) -> u32 {
        self.scale
    }

    /// Whether it is below zero.
    pub fn is_negative(&self) -> bool {
        self.units.is_negative()
    }

    /// Whether it is zero.
    pub fn is_zero(&self) -> bool {
        self.units.is_zero()
    }

    /// Without its sign.
    pub fn abs(&self) -> Self {
        Self::new(self.units.abs(), self.scale)
    }

    /// Rounds to `places` after the point, halves away from zero.
    pub fn round(&self, places: i32) -> Self {
        self.rescale(places, divide_rounding)
    }

    /// Cuts off what is beyond `places` after the point.
    pub fn truncate(&self, places: i32) -> Self {
        self.rescale(places, |units, divisor| units / divisor)
    }

    pub(super) fn rescale(&self, places: i32, divide: impl Fn(&BigInt, &BigInt) -> BigInt) -> Self {
        // Beyond these, the result is zero or is refused for its length.
        let places = places.clamp(-2 * MAX_DIGITS as i32, 4 * MAX_DIGITS as i32);
        match u32::try_from(self.scale as i32 - places) {
            Ok(0) | Err(_) => Self::new(self.units_at(places as u32), places as u32),
            Ok(dropped) => Self::scaled(divide(&self.units, &power_of_ten(dropped)), places),
        }
    }

    /// `units` × 10^-`scale`, where the scale may be negative.
    pub(super) fn scaled(units: BigInt, scale: i32) -> Self {
        match u32::try_from(scale) {
            Ok(scale) => Self::new(units, scale),
            Err(_) => Self::new(units * power_of_ten(scale.unsigned_abs()), 0),
        }
    }

    /// `scale` must be at least its own.
    pub(super) fn units_at(&self, scale: u32) -> BigInt {
        if scale == self.scale { self.units.clone() } else { &self.units * power_of_ten(scale - self.scale) }
    }

    /// The quotient, with the scale that PostgreSQL chooses.
    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        let ((weight, first), (other_weight, other_first)) = (self.leading_group(), divisor.leading_group());
        let weight = weight - other_weight - i32::from(first <= other_first);
        self.divide_to(divisor, inexact_scale(SIGNIFICANT_DIGITS - weight * 4, &[self, divisor]))
    }

    /// The quotient, rounded to `scale`.
    pub fn divide_to(&self, divisor: &Self, scale: u32) -> Result<Self> {
        if divisor.is_zero() {
            return Err(division_by_zero());
        }
        let dividend = &self.units * power_of_ten(scale + divisor.scale);
        Ok(Self::new(divide_rounding(&dividend, &(&divisor.units * power_of_ten(self.scale))), scale))
    }

    /// The quotient cut off at the point, and the remainder.
    pub fn divide_whole(&self, divisor: &Self) -> Result<(Self, Self)> {
        if divisor.is_zero() {
            return Err(division_by_zero());
        }
        let scale = self.scale.max(divisor.scale);
        let (quotient, remainder) = self.units_at(scale).div_rem(&divisor.units_at(scale));
        Ok((Self::new(quotient, 0), Self::new(remainder, scale)))
    }

    /// PostgreSQL keeps digits in groups of four, and chooses scales by the first group's position and value.
    pub(super) fn leading_group(&self) -> (i32, u32) {
        if self.is_zero() {
            return (0, 0);
        }
        let digits = self.digits();
        let exponent = digits.len() as i32 - 1 - self.scale as i32;
        let group = digits.bytes().chain([b'0'; 3]).take(exponent.rem_euclid(4) as usize + 1);
        (exponent.div_euclid(4), group.fold(0, |group, digit| group * 10 + u32::from(digit - b'0')))
    }

    /// The digits of its units, without a sign.
    pub(super) fn digits(&self) -> String {
        let magnitude = self.units.magnitude();
        magnitude.to_u128().map_or_else(|| magnitude.to_string(), |small| small.to_string())
    }

    /// The nearest integer, if it fits.
    pub fn to_integer<T: TryFrom<i128>>(&self) -> Option<T> {
        self.round(0).units.to_i128()?.try_into().ok()
    }

    /// The nearest float, which may be infinite.
    pub fn to_f64(&self) -> f64 {
        self.to_string().parse().expect("a decimal is a float's text")
    }
}

/// The scale of an inexact result: `wanted`, but no less than any argument's.
pub(super) fn inexact_scale(wanted: i32, arguments: &[&Numeric]) -> u32 {
    let longest = arguments.iter().map(|argument| argument.scale as i32).fold(wanted, i32::max);
    longest.clamp(0, MAX_INEXACT_SCALE) as u32
}

pub(super) fn power_of_ten(exponent: u32) -> BigInt {
    10u128.checked_pow(exponent).map_or_else(|| BigInt::from(10).pow(exponent), BigInt::from)
}

fn divide_rounding(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let (quotient, remainder) = dividend.div_rem(divisor);
    match remainder.magnitude() * 2u32 >= *divisor.magnitude() {
        true if dividend.is_negative() == divisor.is_negative() => quotient + 1,
        true => quotient - 1,
        false => quotient,
    }
}

pub(super) fn too_long() -> SqlError {
    SqlState::LIMIT_EXCEEDED.error(format!("a numeric may have {MAX_DIGITS} digits on either side of its point"))
}

impl<T: Into<i64>> From<T> for Numeric {
    fn from(value: T) -> Self {
        Self::new(value.into(), 0)
    }
}

impl Add for &Numeric {
    type Output = Numeric;

    fn add(self, other: Self) -> Numeric {
        let scale = self.scale.max(other.scale);
        Numeric::new(self.units_at(scale) + other.units_at(scale), scale)
    }
}

impl Sub for &Numeric {
    type Output = Numeric;

    fn sub(self, other: Self) -> Numeric {
        self + &-other
    }
}

impl Mul for &Numeric {
    type Output = Numeric;

    fn mul(self, other: Self) -> Numeric {
        Numeric::new(&self.units * &other.units, self.scale + other.scale)
    }
}

impl Neg for &Numeric {
    type Output = Numeric;

    fn neg(self) -> Numeric {
        Numeric::new(-&self.units, self.scale)
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        let scale = self.scale.max(other.scale);
        self.units_at(scale).cmp(&other.units_at(scale))
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let places = self.scale as usize;
        let digits = format!("{:0>width$}", self.digits(), width = places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        let (sign, point) = (if self.is_negative() { "-" } else { "" }, if places > 0 { "." } else { "" });
        write!(formatter, "{sign}{whole}{point}{fraction}")
    }
}

impl FromStr for Numeric {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self> {
        let invalid = || invalid_text(Type::Numeric, text);
        let number = text.trim_ascii();
        let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
        if ["nan", "inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
            return Err(unsupported("a numeric that is not finite"));
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let (digits, exponent) = ([whole, fraction].concat(), exponent.parse::<i32>().map_err(|_| invalid())?);
        if digits.is_empty() || !digits.bytes().all(|digit| digit.is_ascii_digit()) {
            return Err(invalid());
        }
        if whole.len().max(fraction.len()).max(exponent.unsigned_abs() as usize) > MAX_DIGITS as usize {
            return Err(too_long());
        }
        let units: BigInt = digits.parse().map_err(|_| invalid())?;
        Ok(Self::scaled(if number.starts_with('-') { -units } else { units }, fraction.len() as i32 - exponent))
    }
}
