//! Constants, parameters, and the types that casts name.

use datafusion::sql::sqlparser::ast::{
    self, CharacterLength, DataType, DateTimeField, ExactNumberInfo, Expr, TimezoneInfo, UnaryOperator, Value,
};

use super::names::name_in;
use super::{Binder, refuse_if};
use crate::error::{Result, SqlState, unsupported};
use crate::kernel::IntoKernel;
use crate::numeric::fixed::{self, Fixed};
use crate::numeric::{Numeric, constrain};
use crate::typed::Typed;
use crate::types::{Declared, FIXED_DIGITS, Type};

/// A type as a cast names it.
#[derive(Clone, Copy)]
pub(super) enum TypeName {
    Plain(Type),
    /// A type of times, with the six places that it has anyway.
    Microseconds(Type),
    /// With its precision and scale.
    Numeric(i32, i32),
    /// Text, cut to so many characters.
    Varchar(Option<i32>),
}

impl TypeName {
    pub fn of(name: &DataType) -> Result<Self> {
        use DataType as Written;
        use TimezoneInfo::{Tz, WithTimeZone, WithoutTimeZone};
        let refused = || unsupported(format_args!("type {name}"));
        let kind = match name {
            Written::Bool | Written::Boolean => Type::Boolean,
            Written::SmallInt(None) | Written::Int2(None) => Type::SmallInt,
            Written::Int(None) | Written::Integer(None) | Written::Int4(None) => Type::Integer,
            Written::BigInt(None) | Written::Int8(None) => Type::BigInt,
            Written::Numeric(digits) | Written::Decimal(digits) | Written::Dec(digits) => match *digits {
                ExactNumberInfo::None => Type::Numeric,
                ExactNumberInfo::Precision(precision @ 1..=1000) => return Ok(Self::Numeric(precision as i32, 0)),
                ExactNumberInfo::PrecisionAndScale(precision @ 1..=1000, scale @ -1000..=1000) => {
                    return Ok(Self::Numeric(precision as i32, scale as i32));
                }
                _ => return Err(refused()),
            },
            Written::Real | Written::Float4 | Written::Float(ExactNumberInfo::Precision(1..=24)) => Type::Real,
            Written::DoublePrecision | Written::Float8 => Type::Double,
            Written::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => Type::Double,
            Written::Text => Type::Text,
            Written::Varchar(length) | Written::CharacterVarying(length) => match *length {
                None => return Ok(Self::Varchar(None)),
                Some(CharacterLength::IntegerLength { length: length @ 1..=10_485_760, unit: None }) => {
                    return Ok(Self::Varchar(Some(length as i32)));
                }
                _ => return Err(refused()),
            },
            Written::Bytea => Type::Bytes,
            Written::Date => Type::Date,
            Written::Time(None | Some(6), TimezoneInfo::None | WithoutTimeZone) => Type::Time,
            Written::Timestamp(None | Some(6), TimezoneInfo::None | WithoutTimeZone) => Type::Timestamp,
            Written::Timestamp(None | Some(6), WithTimeZone | Tz) => Type::TimestampTz,
            Written::Interval { fields: None, precision: None } => Type::Interval,
            Written::Custom(name, modifiers) if modifiers.is_empty() => {
                let name = name_in("pg_catalog", name)?;
                Type::ALL.into_iter().find(|kind| kind.short_name() == name).ok_or_else(refused)?
            }
            _ => return Err(refused()),
        };
        let has_places = matches!(name, Written::Time(Some(_), _) | Written::Timestamp(Some(_), _));
        Ok(if has_places { Self::Microseconds(kind) } else { Self::Plain(kind) })
    }

    pub fn short_name(self) -> &'static str {
        match self {
            Self::Plain(kind) | Self::Microseconds(kind) => kind.short_name(),
            Self::Numeric(..) => "numeric",
            Self::Varchar(_) => "varchar",
        }
    }

    pub fn cast(self, value: Typed) -> Result<Typed> {
        // PostgreSQL would give its byte's number, or has no such cast.
        let is_to_text = matches!(self, Self::Plain(Type::Text) | Self::Varchar(_));
        refuse_if(value.declared == Some(Declared::Char) && !is_to_text, "a cast of a \"char\" to anything but text")?;
        Ok(self.convert(value)?.declared_as(match self {
            Self::Plain(_) => None,
            Self::Microseconds(_) => Some(Declared::Unit("microsecond")),
            Self::Numeric(precision, scale) => Some(Declared::Numeric(precision, scale)),
            Self::Varchar(length) => Some(Declared::Varchar(length)),
        }))
    }

    fn convert(self, value: Typed) -> Result<Typed> {
        match self {
            Self::Plain(kind) | Self::Microseconds(kind) => value.cast(kind),
            Self::Varchar(None) => value.cast(Type::Text),
            Self::Varchar(Some(length)) => {
                let cut = |text: &str, length: i32| Ok(text.chars().take(length as usize).collect::<String>());
                Ok(Typed::compute("varchar", cut, vec![value.cast(Type::Text)?, Typed::constant(length)]))
            }
            Self::Numeric(precision, scale) => {
                let arguments = vec![value.cast(Type::Numeric)?, Typed::constant(precision), Typed::constant(scale)];
                if precision > FIXED_DIGITS.into() || !(0..=precision).contains(&scale) {
                    return Ok(Typed::compute("constrain", constrain, arguments));
                }
                let to_fixed = |value: Numeric, precision: i32, scale: i32| {
                    Fixed::exactly(&constrain(value, precision, scale)?, scale as u32).ok_or_else(fixed::overflow)
                };
                Ok(Typed::compute_as("constrain", to_fixed.into_kernel().2, fixed::data_type(scale as i8), arguments))
            }
        }
    }
}

impl Binder<'_> {
    pub(super) fn constant(&mut self, value: &Value) -> Result<Typed> {
        match value {
            Value::Null => Ok(Typed::unknown(None)),
            Value::Boolean(value) => Ok(Typed::constant(*value)),
            Value::Number(digits, false) => number(digits),
            Value::SingleQuotedString(text)
            | Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => quoted(text),
            // The parser takes each escaped byte for a character.
            Value::EscapedStringLiteral(text) if text.chars().all(|it| !('\u{80}'..='\u{ff}').contains(&it)) => {
                quoted(text)
            }
            Value::Placeholder(name) => self.parameter(name),
            _ => Err(unsupported(format_args!("the constant {value}"))),
        }
    }

    fn parameter(&mut self, name: &str) -> Result<Typed> {
        let number = name.strip_prefix('$').and_then(|number| number.parse::<u16>().ok()).filter(|number| *number > 0);
        let number = usize::from(
            number.ok_or_else(|| SqlState::UNKNOWN_PARAMETER.error(format!("there is no parameter {name}")))?,
        );
        self.parameters.resize_with(number.max(self.parameters.len()), Default::default);
        let inferred = self.parameters[number - 1].clone();
        match inferred.get() {
            Some(kind) => Typed::unknown(None).cast(kind),
            None => Ok(Typed { inferred: Some(inferred), ..Typed::unknown(None) }),
        }
    }

    pub(super) fn interval(&mut self, interval: &ast::Interval) -> Result<Typed> {
        use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
        let refused = || unsupported(interval);
        let Expr::Value(value) = &*interval.value else { return Err(refused()) };
        let Value::SingleQuotedString(text) = &value.value else { return Err(refused()) };
        let unit = match (&interval.leading_field, &interval.last_field) {
            _ if interval.leading_precision.or(interval.fractional_seconds_precision).is_some() => {
                return Err(refused());
            }
            (None, None) => return quoted(text)?.cast(Type::Interval),
            _ if text.parse::<i32>().is_err() => return Err(refused()),
            (Some(Year), None) => "year",
            (Some(Month), None) => "month",
            (Some(Day), None) => "day",
            (Some(Hour), None) => "hour",
            (Some(Minute), None) => "minute",
            (Some(Second), None) => "second",
            _ => return Err(refused()),
        };
        Ok(quoted(&format!("{text} {unit}"))?.cast(Type::Interval)?.declared_as(Some(Declared::Unit(unit))))
    }
}

fn quoted(text: &str) -> Result<Typed> {
    match text.contains('\0') {
        true => Err(SqlState::DATA_EXCEPTION.error("text cannot contain a zero byte")),
        false => Ok(Typed::unknown(Some(text))),
    }
}

/// The smallest of `integer`, `bigint` and `numeric` that holds it.
pub(super) fn number(text: &str) -> Result<Typed> {
    match text.parse::<i64>() {
        Ok(value) => Ok(i32::try_from(value).map_or_else(|_| Typed::constant(value), Typed::constant)),
        Err(_) => Typed::unknown(Some(text)).cast(Type::Numeric),
    }
}

/// The text of a number with minus signs before it. They are part of the constant, so `-2147483648` is an `integer`.
pub(super) fn signed_number(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Value(ast::ValueWithSpan { value: Value::Number(digits, false), .. }) => Some(digits.clone()),
        Expr::Nested(inner) => signed_number(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            let text = signed_number(expr)?;
            Some(text.strip_prefix('-').map_or_else(|| format!("-{text}"), String::from))
        }
        _ => None,
    }
}
