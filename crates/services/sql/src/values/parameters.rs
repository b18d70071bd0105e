//! Turns a bound parameter into a typed constant of the syntax tree.
//!
//! Planning with constants gives each `NUMERIC` its own scale, and lets scans skip by them. No SQL text is built.

use bytes::Buf;
use datafusion::arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
use datafusion::sql::sqlparser::ast::{Array, CastKind, DataType, ExactNumberInfo, Expr, Ident, TimezoneInfo, Value};
use pgwire::api::Type;
use serde::{Deserialize, Serialize};
use weir_dialect::{Time, split_array};

use super::{DAYS_FROM_1970_TO_2000, Format, MICROS_FROM_1970_TO_2000, numeric};
use crate::error::{Result, SqlError, SqlState};

/// A parameter's value, as the client sent it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Parameter {
    pub format: Format,
    pub value: Option<Box<[u8]>>,
}

impl Parameter {
    pub const NULL: Self = Self { format: Format::Text, value: None };

    pub fn to_constant(&self, kind: &Type) -> Result<Expr> {
        match (element_type(kind), self.value.as_deref()) {
            (Some(element), Some(bytes)) => {
                let texts;
                let elements = match self.format {
                    Format::Text => {
                        texts = split_array(str::from_utf8(bytes).map_err(|_| invalid(kind, self.format))?)?;
                        texts.iter().map(|text| text.as_deref().map(str::as_bytes)).collect()
                    }
                    Format::Binary => split_binary_array(bytes).ok_or_else(|| invalid(kind, self.format))?,
                };
                let constants = elements.into_iter().map(|value| constant(&element, self.format, value));
                Ok(Expr::Array(Array { elem: constants.collect::<Result<_>>()?, named: true }))
            }
            (Some(element), None) => {
                Ok(Expr::Array(Array { elem: vec![constant(&element, self.format, None)?], named: true }))
            }
            (None, value) => constant(kind, self.format, value),
        }
    }
}

/// The arrays that can be parameters, with their elements.
const ARRAYS: [(Type, Type); 7] = [
    (Type::OID_ARRAY, Type::OID),
    (Type::INT2_ARRAY, Type::INT2),
    (Type::INT4_ARRAY, Type::INT4),
    (Type::INT8_ARRAY, Type::INT8),
    (Type::NUMERIC_ARRAY, Type::NUMERIC),
    (Type::TEXT_ARRAY, Type::TEXT),
    (Type::VARCHAR_ARRAY, Type::VARCHAR),
];

fn element_type(kind: &Type) -> Option<Type> {
    ARRAYS.into_iter().find(|(array, _)| array == kind).map(|(_, element)| element)
}

/// The type of a parameter that is an array of `kind`.
pub(crate) fn array_type(kind: &Type) -> Type {
    ARRAYS.into_iter().find(|(_, element)| element == kind).map_or(Type::TEXT_ARRAY, |(array, _)| array)
}

fn constant(kind: &Type, format: Format, value: Option<&[u8]>) -> Result<Expr> {
    let data_type = sql_type(kind)?;
    let Some(bytes) = value else {
        return Ok(cast(Value::Null, data_type));
    };
    let text = match format {
        Format::Text => String::from_utf8(bytes.to_vec()).ok(),
        Format::Binary => binary_to_text(kind, bytes),
    };
    let text = text.ok_or_else(|| invalid(kind, format))?;
    let would_be_cut = match *kind {
        Type::BPCHAR => text.ends_with(' '),
        Type::NAME => text.len() > 63,
        Type::CHAR => text.len() > 1,
        _ => false,
    };
    if would_be_cut {
        let message = format!("PostgreSQL would cut this parameter of type {kind} short; send it as text");
        return Err(SqlState::NOT_SUPPORTED.error(message));
    }
    Ok(cast(Value::SingleQuotedString(text), data_type))
}

fn cast(value: Value, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(Expr::value(value)), data_type, array: false, format: None }
}

fn sql_type(kind: &Type) -> Result<DataType> {
    Ok(match *kind {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::SmallInt(None),
        Type::INT4 => DataType::Int(None),
        Type::OID => DataType::Custom(vec![Ident::new("oid")].into(), Vec::new()),
        Type::INT8 => DataType::BigInt(None),
        Type::FLOAT4 => DataType::Real,
        Type::FLOAT8 => DataType::DoublePrecision,
        Type::NUMERIC => DataType::Numeric(ExactNumberInfo::None),
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR => DataType::Text,
        Type::BYTEA => DataType::Bytea,
        Type::DATE => DataType::Date,
        Type::TIME => DataType::Time(None, TimezoneInfo::None),
        Type::TIMESTAMP => DataType::Timestamp(None, TimezoneInfo::None),
        Type::TIMESTAMPTZ => DataType::Timestamp(None, TimezoneInfo::WithTimeZone),
        Type::INTERVAL => DataType::Interval { fields: None, precision: None },
        _ => return Err(SqlState::NOT_SUPPORTED.error(format!("parameters of type {kind} are not supported"))),
    })
}

fn binary_to_text(kind: &Type, bytes: &[u8]) -> Option<String> {
    Some(match *kind {
        Type::BOOL => (u8::from_be_bytes(bytes.try_into().ok()?) != 0).to_string(),
        Type::INT2 => i16::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::INT4 => i32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::OID => u32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::INT8 => i64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::FLOAT4 => f32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::FLOAT8 => f64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::NUMERIC => numeric::binary_to_text(bytes)?,
        Type::BYTEA => bytes.iter().fold("\\x".into(), |text, byte| text + &format!("{byte:02x}")),
        Type::DATE => {
            let days = i32::from_be_bytes(bytes.try_into().ok()?).checked_add(DAYS_FROM_1970_TO_2000)?;
            date32_to_datetime(days)?.date().to_string()
        }
        Type::TIME => {
            Time(Some(i64::from_be_bytes(bytes.try_into().ok()?)).filter(|it| (0..=86_400_000_000).contains(it))?)
                .to_string()
        }
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let micros = i64::from_be_bytes(bytes.try_into().ok()?).checked_add(MICROS_FROM_1970_TO_2000)?;
            // A `timestamp` ignores the offset.
            format!("{}+00", timestamp_us_to_datetime(micros)?)
        }
        Type::INTERVAL => {
            let mut bytes = bytes;
            let (micros, days) = (bytes.try_get_i64().ok()?, bytes.try_get_i32().ok()?);
            format!("{} months {days} days {micros} microseconds", bytes.try_get_i32().ok()?)
        }
        _ => String::from_utf8(bytes.to_vec()).ok()?,
    })
}

fn split_binary_array(mut bytes: &[u8]) -> Option<Vec<Option<&[u8]>>> {
    let dimensions = bytes.try_get_u32().ok().filter(|dimensions| *dimensions <= 1)?;
    // Flags and the element type, and then each dimension's bounds.
    bytes = bytes.get(8 + 8 * dimensions as usize..)?;
    let mut elements = Vec::new();
    while !bytes.is_empty() {
        elements.push(match usize::try_from(bytes.try_get_i32().ok()?) {
            Ok(length) => Some(bytes.split_off(..length)?),
            Err(_) => None,
        });
    }
    Some(elements)
}

fn invalid(kind: &Type, format: Format) -> SqlError {
    let state = if format == Format::Text { SqlState::INVALID_TEXT } else { SqlState::INVALID_BINARY };
    state.error(format!("a parameter is not a valid {kind}"))
}
