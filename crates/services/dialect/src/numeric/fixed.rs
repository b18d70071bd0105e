//! The quick way for `numeric`s whose scale is known when the query is planned: 128-bit integers.
//!
//! The answers are those of the general way, except that one of more than 38 digits is an error.

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::datatypes::{DataType, Decimal128Type};

use super::Numeric;
use crate::error::{Result, SqlError, SqlState};
use crate::kernel::{Argument, IntoKernel, Kernel, Output, collect_primitive, read_primitive};
use crate::types::{FIXED_DIGITS, Type};

const LIMIT: u128 = 10u128.pow(FIXED_DIGITS as u32);

/// Beyond this scale, too few digits would be left before the point.
const MAX_SCALE: i8 = 18;

/// The name in plans of the cast from `bigint`, which a comparison with a constant can do without.
pub(crate) const FROM_BIGINT: &str = "int8_numeric";

/// `units` × 10^-`scale`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fixed {
    pub units: i128,
    pub scale: i8,
}

pub(crate) fn data_type(scale: i8) -> DataType {
    DataType::Decimal128(FIXED_DIGITS, scale)
}

/// A quicker kernel for the signature `name` on arguments of these types, with its name and the type that it gives.
pub(crate) fn shortcut(name: &'static str, arguments: &[DataType]) -> Option<(&'static str, Kernel, DataType)> {
    use DataType::{Decimal128, Int16, Int32, Int64};
    let ((.., kernel), scale) = match (name, arguments) {
        ("numeric", [Int16]) => ((|a: i16| Ok(Fixed::from(a))).into_kernel(), 0),
        ("numeric", [Int32]) => ((|a: i32| Ok(Fixed::from(a))).into_kernel(), 0),
        ("numeric", [Int64]) => ((|a: i64| Ok(Fixed::from(a))).into_kernel(), 0),
        ("-", &[Decimal128(_, a)]) => ((|a: Fixed| Ok(Fixed { units: -a.units, ..a })).into_kernel(), a),
        ("abs", &[Decimal128(_, a)]) => ((|a: Fixed| Ok(Fixed { units: a.units.abs(), ..a })).into_kernel(), a),
        ("+", &[Decimal128(_, a), Decimal128(_, b)]) => (add.into_kernel(), a.max(b)),
        ("-", &[Decimal128(_, a), Decimal128(_, b)]) => {
            ((|a: Fixed, b: Fixed| add(a, Fixed { units: -b.units, ..b })).into_kernel(), a.max(b))
        }
        // Integers are cast to numeric so that their product cannot overflow, so those go the general way.
        ("*", &[Decimal128(_, a), Decimal128(_, b)]) if a + b > 0 => (multiply.into_kernel(), a + b),
        _ => return None,
    };
    let name = if arguments == [Int64] { FROM_BIGINT } else { name };
    (scale <= MAX_SCALE).then(|| (name, kernel, data_type(scale)))
}

fn add(a: Fixed, b: Fixed) -> Result<Fixed> {
    let scale = a.scale.max(b.scale);
    let units = |value: Fixed| value.units.checked_mul(10i128.pow((scale - value.scale) as u32));
    Fixed::new(units(a).zip(units(b)).and_then(|(a, b)| a.checked_add(b)), scale)
}

fn multiply(a: Fixed, b: Fixed) -> Result<Fixed> {
    Fixed::new(a.units.checked_mul(b.units), a.scale + b.scale)
}

#[cold]
pub(crate) fn overflow() -> SqlError {
    SqlState::OUT_OF_RANGE.error(format!("numeric overflow: the result has more than {FIXED_DIGITS} digits"))
}

impl Fixed {
    pub fn new(units: Option<i128>, scale: i8) -> Result<Self> {
        units.filter(|units| units.unsigned_abs() < LIMIT).map(|units| Self { units, scale }).ok_or_else(overflow)
    }

    /// `value` at `scale`, if that loses nothing.
    pub fn exactly(value: &Numeric, scale: u32) -> Option<Self> {
        let rescaled = Some(value.round(scale as i32)).filter(|it| it == value && scale <= FIXED_DIGITS.into())?;
        Self::new(rescaled.units.try_into().ok(), scale as i8).ok()
    }
}

impl<T: Into<i64>> From<T> for Fixed {
    fn from(value: T) -> Self {
        Self { units: value.into().into(), scale: 0 }
    }
}

impl Argument for Fixed {
    const TYPE: Type = Type::Numeric;
    type Value<'a> = Self;

    fn reader<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<Self::Value<'a>> {
        let &DataType::Decimal128(_, scale) = array.data_type() else { unreachable!("the scale is not fixed") };
        let read = read_primitive::<Decimal128Type>(array);
        move |row| read(row).map(|units| Self { units, scale })
    }
}

impl Output for Fixed {
    const TYPE: Type = Type::Numeric;

    fn collect(rows: impl ExactSizeIterator<Item = Result<Option<Self>>>, data_type: &DataType) -> Result<ArrayRef> {
        collect_primitive::<Decimal128Type>(rows.map(|row| Ok(row?.map(|value| value.units))), data_type)
    }
}
