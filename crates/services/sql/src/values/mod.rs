//! Values in PostgreSQL's text and binary forms.
//!
//! This is not left to `arrow-pg`, whose decimals have 28 digits where the ledger's have 38.

mod class;
mod copy;
mod decode;
mod numeric;
mod parameters;
mod rows;

use std::collections::HashMap;
use std::sync::LazyLock;

use pgwire::api::Type;
use serde::{Deserialize, Serialize};
use weir_dialect::{Declared, TypeName};

pub(crate) use self::class::Class;
pub(crate) use self::copy::{Copy, CopyWriter, Delimited};
pub(crate) use self::decode::{Numbers, batch, reformat, texts};
pub(crate) use self::parameters::Parameter;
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
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Column {
    pub name: String,
    #[serde(with = "as_oid")]
    pub kind: Type,
    /// PostgreSQL's packing of a `NUMERIC`'s precision and scale, or of a `VARCHAR`'s length, or -1.
    pub modifier: i32,
}

impl Column {
    pub fn new(name: impl Into<String>, kind: TypeName) -> Self {
        let modifier = match kind.declared {
            Some(Declared::Numeric(precision, scale)) => (precision << 16 | scale & 0x7ff) + 4,
            Some(Declared::Varchar(Some(length))) => length + 4,
            _ => -1,
        };
        Self { name: name.into(), kind: postgres_type(kind), modifier }
    }

    pub fn type_name(&self) -> TypeName {
        let plain = TypeName::named(self.kind.name()).expect("a column has a type of the dialect's");
        let declared = match (digits(self.modifier), plain.declared) {
            (None, declared) => declared,
            (Some(_), Some(Declared::Varchar(_))) => Some(Declared::Varchar(Some(self.modifier - 4))),
            (Some((precision, scale)), _) => Some(Declared::Numeric(precision, scale)),
        };
        TypeName { declared, ..plain }
    }

    /// If its values or their elements are of a type such as `regclass`: that type, and the table of what it names.
    pub fn named_by(&self) -> Option<(&'static str, &'static str)> {
        let tables = [
            ("regclass", "pg_class"),
            ("regtype", "pg_type"),
            ("regproc", "pg_proc"),
            ("regnamespace", "pg_namespace"),
            ("regrole", "pg_roles"),
        ];
        tables.into_iter().find(|(kind, _)| *kind == self.kind.name().trim_start_matches('_'))
    }

    /// The width of the column's binary form, or -1 if it varies.
    pub fn width(&self) -> i16 {
        match self.kind {
            Type::BOOL | Type::CHAR => 1,
            Type::INT2 => 2,
            Type::REGCLASS | Type::REGTYPE | Type::REGPROC | Type::REGNAMESPACE | Type::REGROLE | Type::VOID => 4,
            Type::INT4 | Type::OID | Type::XID | Type::FLOAT4 | Type::DATE => 4,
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

pub(crate) fn postgres_type(kind: TypeName) -> Type {
    /// PostgreSQL numbers its own types below 10,000.
    static BY_NAME: LazyLock<HashMap<String, Type>> =
        LazyLock::new(|| (0..10_000).filter_map(Type::from_oid).map(|kind| (kind.name().into(), kind)).collect());
    BY_NAME.get(&kind.name()).cloned().unwrap_or(Type::TEXT_ARRAY)
}

/// That of its elements, if it is an array or a vector.
fn element_type(kind: &Type) -> Option<Type> {
    Some(postgres_type(TypeName::named(kind.name())?.element()?))
}

/// The precision and scale in a `numeric`'s modifier.
pub(crate) fn digits(modifier: i32) -> Option<(i32, i32)> {
    (modifier >= 4).then(|| ((modifier - 4) >> 16, (((modifier - 4) & 0x7ff) ^ 1024) - 1024))
}
