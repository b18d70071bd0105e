//! The SQL types, and the Arrow types that hold them.

use std::fmt;

use datafusion::arrow::datatypes::{DataType, IntervalUnit, TimeUnit};

use crate::error::{Result, unsupported};
use crate::held;
use crate::type_name::Reg;

/// The most digits of a `numeric` that is held with a fixed scale.
pub(crate) const FIXED_DIGITS: u8 = 38;

/// A SQL type. A quoted constant or a `NULL` has none until its place gives it one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
#[allow(missing_docs, reason = "they are PostgreSQL's")]
pub enum Type {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Numeric,
    Real,
    Double,
    Text,
    Bytes,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Oid,
    Json,
    Jsonb,
    /// Of one dimension, and of any type but another array.
    Array(&'static Type),
}

/// What PostgreSQL tells a client about a result's column, beyond its [`Type`].
///
/// It never depends on a parameter's value, as the scale of a plan's `numeric` does. Drivers remember it from one run of
/// a statement to the next, and round by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declared {
    /// A `numeric` with this precision and scale.
    Numeric(i32, i32),
    /// A `varchar`, perhaps of so many characters.
    Varchar(Option<i32>),
    /// The type of names such as `current_user`.
    Name,
    /// The catalog's `"char"`, which is held as text.
    Char,
    /// A time or an interval with a modifier that changes no value, such as `timestamp(6)` or `interval '1' day`.
    Unit(&'static str),
    /// An `oid` that is written as the name of what it stands for.
    Reg(Reg),
    /// An `int2vector` or an `oidvector`: an array that counts from 0, and is written with spaces.
    Vector,
    /// A type of the catalog's that can only be read, by its name.
    Opaque(&'static str),
    /// The record that `_pg_expandarray` gives. It is held as an array of its one element, at that element's position.
    Subscripted,
}

impl Declared {
    /// That of a table's column.
    pub fn of_column(data_type: &DataType) -> Option<Self> {
        let DataType::Decimal128(precision, scale) = *data_type else { return None };
        Some(Self::Numeric(precision.into(), scale.into()))
    }

    /// What is left of it where PostgreSQL keeps the type, but not its digits or its length.
    pub(crate) fn without_modifier(self) -> Option<Self> {
        match self {
            Self::Numeric(..) | Self::Unit(_) => None,
            Self::Varchar(_) => Some(Self::Varchar(None)),
            _ => Some(self),
        }
    }
}

/// Types that can stand for one another. See "Type Conversion" in PostgreSQL's manual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Category {
    Boolean,
    Number,
    Text,
    Other,
    Moment,
    Span,
    Array,
}

impl Type {
    /// Every type but JSON and arrays.
    pub const ALL: [Type; 15] = {
        use Type::*;
        [
            Boolean,
            SmallInt,
            Integer,
            BigInt,
            Numeric,
            Real,
            Double,
            Text,
            Bytes,
            Date,
            Time,
            Timestamp,
            TimestampTz,
            Interval,
            Oid,
        ]
    };

    /// Every type that can be an array's element.
    fn elements() -> impl Iterator<Item = &'static Type> {
        Self::ALL.iter().chain(&[Type::Json, Type::Jsonb])
    }

    /// By its [`Type::short_name`].
    pub(crate) fn named(name: &str) -> Option<Type> {
        Self::elements().flat_map(|it| [*it, Type::Array(it)]).find(|kind| kind.short_name() == name)
    }

    /// The type of arrays of it.
    pub(crate) fn array(self) -> Result<Type> {
        Self::elements()
            .find(|it| **it == self)
            .map(Type::Array)
            .ok_or_else(|| unsupported("an array of several dimensions"))
    }

    /// The type that `data_type` holds, if any.
    pub fn of(data_type: &DataType) -> Option<Type> {
        match data_type {
            DataType::Decimal128(FIXED_DIGITS, 0..) => Some(Type::Numeric),
            DataType::Struct(fields) => Type::named(fields.first()?.name()),
            _ => Type::ALL.into_iter().find(|kind| kind.data_type() == *data_type),
        }
    }

    /// The Arrow type that can hold every value. A `numeric` whose scale is known may also be a `Decimal128`.
    pub fn data_type(self) -> DataType {
        match self {
            Type::Boolean => DataType::Boolean,
            Type::SmallInt => DataType::Int16,
            Type::Integer => DataType::Int32,
            Type::BigInt => DataType::Int64,
            Type::Numeric => DataType::LargeBinary,
            Type::Real => DataType::Float32,
            Type::Double => DataType::Float64,
            Type::Text => DataType::Utf8,
            Type::Bytes => DataType::Binary,
            Type::Date => DataType::Date32,
            Type::Time => DataType::Time64(TimeUnit::Microsecond),
            Type::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Type::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Type::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Type::Oid => DataType::UInt32,
            Type::Json | Type::Jsonb | Type::Array(_) => held::data_type(self.short_name()),
        }
    }

    /// Its name in PostgreSQL's catalog, which also names a cast's column.
    pub fn short_name(self) -> &'static str {
        if matches!(self, Type::Array(_)) { self.names().0 } else { &self.names().0[1..] }
    }

    /// The short name of its array, and its own name in SQL.
    fn names(self) -> (&'static str, &'static str) {
        match self {
            Type::Boolean => ("_bool", "boolean"),
            Type::SmallInt => ("_int2", "smallint"),
            Type::Integer => ("_int4", "integer"),
            Type::BigInt => ("_int8", "bigint"),
            Type::Numeric => ("_numeric", "numeric"),
            Type::Real => ("_float4", "real"),
            Type::Double => ("_float8", "double precision"),
            Type::Text => ("_text", "text"),
            Type::Bytes => ("_bytea", "bytea"),
            Type::Date => ("_date", "date"),
            Type::Time => ("_time", "time without time zone"),
            Type::Timestamp => ("_timestamp", "timestamp without time zone"),
            Type::TimestampTz => ("_timestamptz", "timestamp with time zone"),
            Type::Interval => ("_interval", "interval"),
            Type::Oid => ("_oid", "oid"),
            Type::Json => ("_json", "json"),
            Type::Jsonb => ("_jsonb", "jsonb"),
            Type::Array(element) => element.names(),
        }
    }

    pub(crate) fn category(self) -> Category {
        match self {
            Type::Boolean => Category::Boolean,
            Type::SmallInt | Type::Integer | Type::BigInt | Type::Numeric | Type::Real | Type::Double | Type::Oid => {
                Category::Number
            }
            Type::Text => Category::Text,
            Type::Bytes | Type::Json | Type::Jsonb => Category::Other,
            Type::Array(_) => Category::Array,
            Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => Category::Moment,
            Type::Interval => Category::Span,
        }
    }

    /// Whether it wins a tie within its category.
    pub(crate) fn is_preferred(self) -> bool {
        matches!(self, Type::Boolean | Type::Double | Type::Text | Type::TimestampTz | Type::Interval)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.names().1, if matches!(self, Type::Array(_)) { "[]" } else { "" })
    }
}

/// A `date`, in days from 1970-01-01.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Date(pub i32);

/// A `time`, in microseconds from midnight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub i64);

/// A `timestamp`, in microseconds from 1970-01-01 00:00.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub i64);

/// A `timestamptz`, in microseconds from 1970-01-01 00:00 UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimestampTz(pub i64);

/// An `interval`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "the names are the units")]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}
