//! Constants and parameters.

use sqlparser::ast::{self, DateTimeField, Expr, UnaryOperator, Value};

use super::Binder;
use crate::error::{Result, SqlState, unsupported};
use crate::typed::Typed;
use crate::types::{Declared, Type};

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
        use DateTimeField::{Day, Days, Hour, Hours, Minute, Minutes, Month, Months, Second, Seconds, Year, Years};
        let refused = || unsupported(interval);
        let Expr::Value(value) = &*interval.value else { return Err(refused()) };
        let Value::SingleQuotedString(text) = &value.value else { return Err(refused()) };
        let unit = match (&interval.leading_field, &interval.last_field) {
            _ if interval.leading_precision.or(interval.fractional_seconds_precision).is_some() => {
                return Err(refused());
            }
            (None, None) => return quoted(text)?.cast(Type::Interval),
            _ if text.parse::<i32>().is_err() => return Err(refused()),
            // PostgreSQL would take a plural for an alias.
            (Some(Years | Months | Days | Hours | Minutes | Seconds), _) if !self.context.is_job => {
                return Err(refused());
            }
            (Some(Year | Years), None) => "year",
            (Some(Month | Months), None) => "month",
            (Some(Day | Days), None) => "day",
            (Some(Hour | Hours), None) => "hour",
            (Some(Minute | Minutes), None) => "minute",
            (Some(Second | Seconds), None) => "second",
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
