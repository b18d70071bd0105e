//! Turns a bound parameter into a typed constant of the syntax tree.
//!
//! Planning with constants gives each `NUMERIC` its own scale, and lets scans skip by them. No SQL text is built.

use bytes::Buf;
use datafusion::arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
use pgwire::api::Type;
use serde::{Deserialize, Serialize};
use sqlparser::ast::{CastKind, DataType, Expr, Ident, Value};
use weir_dialect::{Items, Time, TypeName};

use super::{DAYS_FROM_1970_TO_2000, Format, MICROS_FROM_1970_TO_2000, element_type, numeric};
use crate::error::{Result, SqlError, SqlState};

/// A parameter's value, as the client sent it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Parameter {
    pub format: Format,
    pub value: Option<Box<[u8]>>,
}

impl Parameter {
    pub const NULL: Self = Self { format: Format::Text, value: None };

    /// Its value as text, unless it is null or malformed.
    pub fn text(&self, kind: &Type) -> Option<String> {
        let bytes = self.value.as_deref()?;
        match self.format {
            Format::Text => String::from_utf8(bytes.to_vec()).ok(),
            Format::Binary => binary_to_text(kind, bytes),
        }
    }

    pub fn to_constant(&self, kind: &Type) -> Result<Expr> {
        let data_type = sql_type(kind)?;
        if self.value.is_none() {
            return Ok(cast(Value::Null, data_type));
        }
        let text = self.text(kind).ok_or_else(|| invalid(kind, self.format))?;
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
}

fn cast(value: Value, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(Expr::value(value)), data_type, array: false, format: None }
}

fn sql_type(kind: &Type) -> Result<DataType> {
    let name = if matches!(*kind, Type::BPCHAR | Type::NAME | Type::CHAR) { "text" } else { kind.name() };
    match TypeName::named(name) {
        Some(_) => Ok(DataType::Custom(vec![Ident::new(name)].into(), Vec::new())),
        None => Err(SqlState::NOT_SUPPORTED.error(format!("parameters of type {kind} are not supported"))),
    }
}

fn binary_to_text(kind: &Type, bytes: &[u8]) -> Option<String> {
    Some(match *kind {
        Type::BOOL => (u8::from_be_bytes(bytes.try_into().ok()?) != 0).to_string(),
        Type::INT2 => i16::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::INT4 => i32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        Type::INT8 => i64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        _ if let Some(element) = element_type(kind) => binary_array(bytes, &element)?.to_string(),
        Type::JSONB => String::from_utf8(bytes.strip_prefix(&[1])?.to_vec()).ok()?,
        Type::OID | Type::REGCLASS | Type::REGTYPE | Type::REGPROC | Type::REGNAMESPACE | Type::REGROLE => {
            u32::from_be_bytes(bytes.try_into().ok()?).to_string()
        }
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

fn binary_array(mut bytes: &[u8], element: &Type) -> Option<Items> {
    let dimensions = bytes.try_get_u32().ok().filter(|dimensions| *dimensions <= 1)?;
    // Flags and the element type.
    bytes = bytes.get(8..)?;
    let (length, first) = if dimensions == 0 { (0, 1) } else { (bytes.try_get_u32().ok()?, bytes.try_get_i32().ok()?) };
    let values = (0..length).map(|_| match usize::try_from(bytes.try_get_i32().ok()?) {
        Ok(length) => binary_to_text(element, bytes.split_off(..length)?).map(Some),
        Err(_) => Some(None),
    });
    Some(Items { first, values: values.collect::<Option<_>>()? }).filter(|_| bytes.is_empty())
}

fn invalid(kind: &Type, format: Format) -> SqlError {
    let state = if format == Format::Text { SqlState::INVALID_TEXT } else { SqlState::INVALID_BINARY };
    state.error(format!("a parameter is not a valid {kind}"))
}
