//! `real` and `double precision`. Finite arguments never give an infinite result, nor nonzero ones a zero by underflow.

use std::f64::consts::PI;
use std::fmt::LowerExp;
use std::str::FromStr;

use crate::error::{Result, SqlError, SqlState, division_by_zero, invalid_text, unsupported};
use crate::kernel::Output;
use crate::numeric::Numeric;
use crate::signatures::Coercion::{Explicit, Implicit};
use crate::signatures::Signatures;

const SAMPLES: &[&str] =
    &[" 1.5 ", "-0", "NaN", "-inf", "Infinity", "1e39", "1e309", "1e-46", "1e-400", ".5", "1e", "0e9"];

pub(crate) trait Float: Copy + Into<f64> + FromStr + LowerExp + Output {
    /// The decimal digits that it always keeps.
    const DIGITS: i32;
    /// The floats just below and just above it.
    fn neighbours(self) -> [f64; 2];
}

pub(crate) fn register(table: &mut Signatures) {
    macro_rules! arithmetic {
        ($(($left:ty, $right:ty) -> $result:ty),*) => {$(
            table.operator("+", |a: $left, b: $right| add(<$result>::from(a), <$result>::from(b)));
            table.operator("-", |a: $left, b: $right| add(<$result>::from(a), -<$result>::from(b)));
            table.operator("*", |a: $left, b: $right| {
                let product = <$result>::from(a) * <$result>::from(b);
                checked(product, a.is_infinite() || b.is_infinite(), a == 0.0 || b == 0.0)
            });
            table.operator("/", |a: $left, b: $right| match b == 0.0 && !a.is_nan() {
                true => Err(division_by_zero()),
                false => checked(<$result>::from(a) / <$result>::from(b), a.is_infinite(), a == 0.0 || b.is_infinite()),
            });
        )*};
    }
    arithmetic!((f32, f32) -> f32, (f32, f64) -> f64, (f64, f32) -> f64, (f64, f64) -> f64);

    macro_rules! each {
        ($($float:ty),*) => {$(
            table.operator("+", |a: $float| Ok(a));
            table.operator("-", |a: $float| Ok(-a));
            table.function("abs", |a: $float| Ok(a.abs()));
            table.cast(Implicit, |a: Numeric| parse::<$float>(&a.to_string()));
            table.cast(Explicit, to_numeric::<$float>);
            table.cast(Explicit, |a: $float| Ok(to_text(a)));
            table.cast(Explicit, parse::<$float>).samples(0, SAMPLES);
        )*};
    }
    each!(f32, f64);
    table.cast(Implicit, |a: f32| Ok(f64::from(a)));
    table.cast(Explicit, |a: f64| checked(a as f32, a.is_infinite(), a == 0.0));

    table.function("round", |a: f64| Ok(a.round_ties_even()));
    table.function("trunc", |a: f64| Ok(a.trunc()));
    table.function("floor", |a: f64| Ok(a.floor()));
    table.function("ceil", |a: f64| Ok(a.ceil()));
    table.function("ceiling", |a: f64| Ok(a.ceil()));
    table.function("sign", |a: f64| Ok(f64::from(i8::from(a > 0.0) - i8::from(a < 0.0))));
    table.function("sqrt", |a: f64| if a < 0.0 { Err(negative_root()) } else { Ok(a.sqrt()) });
    table.function("exp", |a: f64| checked(a.exp(), a.is_infinite(), a.is_infinite()));
    table.function("ln", |a: f64| logarithm(a, f64::ln));
    table.function("log", |a: f64| logarithm(a, f64::log10));
    table.function("log10", |a: f64| logarithm(a, f64::log10));
    table.function("power", power);
    table.function("pow", power);
    table.operator("^", power);
    table.function("pi", || Ok(PI));
    table.function("width_bucket", width_bucket);
}

macro_rules! float {
    ($($float:ty),*) => {$(
        impl Float for $float {
            const DIGITS: i32 = <$float>::DIGITS as i32;

            fn neighbours(self) -> [f64; 2] {
                [self.next_down().into(), self.next_up().into()]
            }
        }
    )*};
}
float!(f32, f64);

pub(crate) fn add<T: Float + std::ops::Add<Output = T>>(a: T, b: T) -> Result<T> {
    checked(a + b, a.into().is_infinite() || b.into().is_infinite(), true)
}

pub(crate) fn checked<T: Float>(result: T, may_be_infinite: bool, may_be_zero: bool) -> Result<T> {
    match result.into() {
        value if value.is_infinite() && !may_be_infinite => Err(out_of_range("overflow")),
        0.0 if !may_be_zero => Err(out_of_range("underflow")),
        _ => Ok(result),
    }
}

#[cold]
fn out_of_range(how: &str) -> SqlError {
    SqlState::OUT_OF_RANGE.error(format!("value out of range: {how}"))
}

pub(crate) fn negative_root() -> SqlError {
    SqlState::INVALID_POWER.error("cannot take square root of a negative number")
}

pub(crate) fn no_logarithm() -> SqlError {
    SqlState::INVALID_LOGARITHM.error("cannot take logarithm of zero or a negative number")
}

pub(crate) fn no_power() -> SqlError {
    SqlState::INVALID_POWER.error("zero to a negative power, and a negative number to a fraction, are undefined")
}

pub(crate) fn no_buckets() -> SqlError {
    SqlState::INVALID_BUCKET.error("buckets need a count above zero, and two bounds that are finite and differ")
}

fn logarithm(value: f64, function: fn(f64) -> f64) -> Result<f64> {
    if value <= 0.0 { Err(no_logarithm()) } else { Ok(function(value)) }
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 || base < 0.0 && exponent.floor() < exponent {
        return Err(no_power());
    }
    let is_limit = base.is_infinite() || exponent.is_infinite();
    checked(base.powf(exponent), is_limit, is_limit || base == 0.0)
}

fn width_bucket(value: f64, first: f64, last: f64, count: i32) -> Result<i32> {
    if count <= 0 || value.is_nan() || !first.is_finite() || !last.is_finite() || first == last {
        return Err(no_buckets());
    }
    let [value, first, last] = [value, first, last].map(|number| if first < last { number } else { -number });
    if value < first {
        return Ok(0);
    }
    if value >= last {
        return crate::integer::fits(count.checked_add(1));
    }
    // PostgreSQL's releases round differently here, so only what all of them agree on is answered.
    let (count, offset, width) = (f64::from(count), value - first, last - first);
    let [one, other] = [count * offset / width + 1.0, (count * (offset / width)).floor() + 1.0].map(f64::floor);
    match one == other && one <= count && width.is_finite() {
        true => Ok(one as i32),
        false => Err(unsupported("width_bucket of a float so near a bucket's edge (cast it to numeric)")),
    }
}

pub(crate) fn parse<T: Float>(text: &str) -> Result<T> {
    let value: T = text.trim_ascii().parse().map_err(|_| invalid_text(T::TYPE, text))?;
    let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
    let has_digit = |range: std::ops::RangeInclusive<char>| mantissa.chars().any(|digit| range.contains(&digit));
    checked(value, !has_digit('0'..='9'), !has_digit('1'..='9'))
}

/// Keeps only the digits that the type always keeps, so `0.1` stays `0.1`.
fn to_numeric<T: Float>(value: T) -> Result<Numeric> {
    let text = format!("{value:.*e}", T::DIGITS as usize - 1);
    match text.split_once('e') {
        Some((mantissa, exponent)) => format!("{}e{exponent}", mantissa.trim_end_matches('0')).parse(),
        None => text.parse(),
    }
}

fn to_text<T: Float>(value: T) -> String {
    let number: f64 = value.into();
    if !number.is_finite() {
        return (if number.is_nan() {
            "NaN"
        } else if number > 0.0 {
            "Infinity"
        } else {
            "-Infinity"
        })
        .into();
    }
    let text = shortest(value);
    let (mantissa, exponent) = text.split_once('e').expect("it was written with an exponent");
    match exponent.parse::<i32>().expect("an exponent is a number") {
        _ if number == 0.0 => mantissa.into(),
        exponent if (-4..T::DIGITS).contains(&exponent) => exactly(&text).to_string(),
        exponent => format!("{mantissa}e{exponent:+03}"),
    }
}

/// The fewest digits that are nearer to `value` than to any other float.
///
/// Rust also accepts digits that lie halfway, such as `1e23`, and does not break ties towards the even digit.
fn shortest<T: Float>(value: T) -> String {
    let (rusts, number): (_, f64) = (format!("{value:e}"), value.into());
    let places = rusts.bytes().take_while(|byte| *byte != b'e').filter(u8::is_ascii_digit).count() - 1;
    let is_halfway = |text: &str| {
        let doubled = &exactly(text) * &Numeric::from(2);
        let whole = |number: f64| exactly(&format!("{number:.0}"));
        value.neighbours().into_iter().any(|next| next.is_finite() && &whole(next) + &whole(number) == doubled)
    };
    let is_right = |text: &String| {
        // Only floats too large for a fraction have short decimals between them.
        let is_sparse = value.neighbours().iter().all(|next| (next - number).abs() >= 1.0);
        text.parse::<T>().is_ok_and(|read| read.into() == number) && !(is_sparse && is_halfway(text))
    };
    let longer = (places + 1..).map(|places| format!("{value:.places$e}"));
    [format!("{value:.places$e}"), rusts].into_iter().chain(longer).find(is_right).expect("17 digits are enough")
}

fn exactly(text: &str) -> Numeric {
    text.parse().expect("a finite float is a decimal")
}
