//! The types whose values the node can read and compare by itself.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::arrow::datatypes::{DataType, TimestampMicrosecondType};
use pgwire::api::Type;
use weir_dialect::from_text;
use weir_ledger::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// Of so many bits.
    Integer(u32),
    Text,
    /// `timestamptz`.
    Time,
}

/// Each with its type, and that of its arrays.
const TYPES: [(Class, Type, Type); 6] = [
    (Class::Integer(64), Type::INT8, Type::INT8_ARRAY),
    (Class::Integer(32), Type::INT4, Type::INT4_ARRAY),
    (Class::Integer(16), Type::INT2, Type::INT2_ARRAY),
    (Class::Text, Type::TEXT, Type::TEXT_ARRAY),
    (Class::Text, Type::VARCHAR, Type::VARCHAR_ARRAY),
    (Class::Time, Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY),
];

impl Class {
    /// With whether `kind` is an array of it.
    pub fn of(kind: &Type) -> Option<(Class, bool)> {
        TYPES.iter().find(|(_, own, array)| own == kind || array == kind).map(|it| (it.0, it.2 == *kind))
    }

    pub fn of_column(kind: &DataType) -> Option<Class> {
        Some(match kind {
            DataType::Int16 => Class::Integer(16),
            DataType::Int32 => Class::Integer(32),
            DataType::Int64 => Class::Integer(64),
            DataType::Utf8 => Class::Text,
            DataType::Timestamp(_, Some(_)) => Class::Time,
            _ => return None,
        })
    }

    pub fn named(name: &str) -> Option<Class> {
        let name = match name {
            "bigint" => "int8",
            "integer" | "int" => "int4",
            "smallint" => "int2",
            other => other,
        };
        TYPES.iter().find(|(_, kind, _)| kind.name() == name).map(|it| it.0)
    }

    pub fn oid(self) -> u32 {
        TYPES.iter().find(|it| it.0 == self).expect("each has a type").1.oid()
    }

    /// Whether values of the two are compared as they are.
    pub fn is_like(self, other: Class) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other)
    }

    /// The value that `text` stands for, if that is beyond doubt. `zone` is the session's, unless that is UTC.
    pub fn read(self, text: &str, zone: Option<&str>) -> Option<Value> {
        match self {
            Class::Integer(bits) => {
                let fits = |number: &i64| matches!(number >> (bits - 1), 0 | -1);
                text.parse().ok().filter(fits).map(Value::Integer)
            }
            Class::Text => (!text.contains('\0')).then(|| Value::String(text.into())),
            Class::Time => {
                let has_offset = text.split_once(':').is_some_and(|(_, rest)| rest.contains(['+', '-']));
                let is_plain = text.bytes().all(|byte| byte.is_ascii_digit() || b"+-:. TZ".contains(&byte));
                let texts = Some(text).filter(|text| is_plain && text.len() < 64 && (has_offset || zone.is_none()))?;
                let texts: ArrayRef = Arc::new(StringArray::from(vec![texts]));
                let times = from_text(&texts, weir_dialect::Type::TimestampTz).ok()?;
                Some(Value::Integer(times.as_primitive_opt::<TimestampMicrosecondType>()?.iter().next()??))
            }
        }
    }
}
