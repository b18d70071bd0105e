//! Values in PostgreSQL's text and binary forms.
//!
//! This is not left to `arrow-pg`, whose decimals have 28 digits where the ledger's have 38.

mod copy;
mod decode;
mod numeric;
mod parameters;
mod rows;

use datafusion::arrow::datatypes::DataType;
use pgwire::api::Type;
use serde::{Deserialize, Serialize};
use weir_dialect::Declared;

pub(crate) use self::copy::{Copy, CopyWriter, Delimited};
pub(crate) use self::decode::{reformat, texts};
pub(crate) use self::parameters::{Parameter, array_type};
pub(crate) use self::rows::RowEncoder;
use crate::error::{Result, SqlState};

/// PostgreSQL counts time from 2000-01-01.
const DAYS_FROM_1970_TO_2000: i32 = 10_957;
const MICROS_FROM_1970_TO_2000: i64 = DAYS_FROM_1970_TO_2000 as i64 * 86_400_000_000;

/// How a value is written on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Format {
    Text = 0,
    Binary = 1,
}

impl Format {
    /// The format of value `index`. No format means text for all, and a single one applies to all.
    pub fn of(formats: &[Format], index: usize) -> Format {
        formats.get(index).or(formats.first()).copied().unwrap_or(Format::Text)
    }

    /// Checks that `formats` can apply to `count` values.
    pub fn check_count(formats: &[Format], count: usize) -> Result<()> {
        if formats.len() > 1 && formats.len() != count {
            return Err(SqlState::PROTOCOL_VIOLATION.error(format!("{} formats for {count} values", formats.len())));
        }
        Ok(())
    }
}

/// A column of a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Column {
    pub name: String,
    #[serde(with = "as_oid")]
    pub kind: Type,
    /// PostgreSQL's packing of a `NUMERIC`'s precision and scale, or of a `VARCHAR`'s length, or -1.
    pub modifier: i32,
}

impl Column {
    pub fn new(name: impl Into<String>, data_type: &DataType) -> Self {
        Self { name: name.into(), kind: postgres_type(data_type), modifier: -1 }
    }

    pub fn declared_as(self, declared: Option<Declared>) -> Self {
        let (kind, modifier) = match declared {
            None | Some(Declared::Unit(_)) => return self,
            Some(Declared::Numeric(precision, scale)) => (Type::NUMERIC, (precision << 16 | scale & 0x7ff) + 4),
            Some(Declared::Varchar(length)) => (Type::VARCHAR, length.map_or(-1, |length| length + 4)),
            Some(Declared::Name) => (Type::NAME, -1),
            Some(Declared::Char) => (Type::CHAR, -1),
        };
        Self { kind, modifier, ..self }
    }

    /// The width of the column's binary form, or -1 if it varies.
    pub fn width(&self) -> i16 {
        match self.kind {
            Type::BOOL | Type::CHAR => 1,
            Type::INT2 => 2,
            Type::INT4 | Type::OID | Type::FLOAT4 | Type::DATE => 4,
            Type::INT8 | Type::FLOAT8 | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
            Type::INTERVAL => 16,
            Type::NAME => 64,
            _ => -1,
        }
    }
}

mod as_oid {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Type;

    pub fn serialize<S: Serializer>(kind: &Type, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(kind.oid())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Type, D::Error> {
        Type::from_oid(u32::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("no type has this id"))
    }
}

/// The type as which clients see an Arrow type. Those without a counterpart are shown as text.
pub(crate) fn postgres_type(data_type: &DataType) -> Type {
    match data_type {
        DataType::Boolean => Type::BOOL,
        DataType::Int8 | DataType::UInt8 | DataType::Int16 => Type::INT2,
        DataType::UInt16 | DataType::Int32 => Type::INT4,
        DataType::UInt32 => Type::OID,
        DataType::Int64 | DataType::UInt64 => Type::INT8,
        DataType::Float16 | DataType::Float32 => Type::FLOAT4,
        DataType::Float64 => Type::FLOAT8,
        DataType::Decimal32(..)
        | DataType::Decimal64(..)
        | DataType::Decimal128(..)
        | DataType::Decimal256(..)
        | DataType::LargeBinary => Type::NUMERIC,
        DataType::Binary | DataType::BinaryView | DataType::FixedSizeBinary(_) => Type::BYTEA,
        DataType::Timestamp(_, None) => Type::TIMESTAMP,
        DataType::Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        DataType::Date32 | DataType::Date64 => Type::DATE,
        DataType::Time32(_) | DataType::Time64(_) => Type::TIME,
        DataType::Interval(_) | DataType::Duration(_) => Type::INTERVAL,
        DataType::Dictionary(_, values) => postgres_type(values),
        _ => Type::TEXT,
    }
}

/// The dialect's type that holds the values of `kind`.
fn dialect_type(kind: &Type) -> Result<weir_dialect::Type> {
    let kind = if matches!(*kind, Type::VARCHAR | Type::NAME | Type::CHAR) { &Type::TEXT } else { kind };
    let found = weir_dialect::Type::ALL.into_iter().find(|it| it.short_name() == kind.name());
    found.ok_or_else(|| SqlState::NOT_SUPPORTED.error(format!("type {kind} is not supported here")))
}
