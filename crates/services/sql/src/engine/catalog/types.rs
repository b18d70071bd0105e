//! The types that the catalog knows: those that the ledger can send or take.

use pgwire::api::Type;

/// Each type, its array, its name in SQL, and its category.
pub(super) static TYPES: [(Type, Type, &str, char); 19] = [
    (Type::BOOL, Type::BOOL_ARRAY, "boolean", 'B'),
    (Type::BYTEA, Type::BYTEA_ARRAY, "bytea", 'U'),
    (Type::CHAR, Type::CHAR_ARRAY, "\"char\"", 'Z'),
    (Type::NAME, Type::NAME_ARRAY, "name", 'S'),
    (Type::INT8, Type::INT8_ARRAY, "bigint", 'N'),
    (Type::INT2, Type::INT2_ARRAY, "smallint", 'N'),
    (Type::INT4, Type::INT4_ARRAY, "integer", 'N'),
    (Type::TEXT, Type::TEXT_ARRAY, "text", 'S'),
    (Type::OID, Type::OID_ARRAY, "oid", 'N'),
    (Type::FLOAT4, Type::FLOAT4_ARRAY, "real", 'N'),
    (Type::FLOAT8, Type::FLOAT8_ARRAY, "double precision", 'N'),
    (Type::BPCHAR, Type::BPCHAR_ARRAY, "character", 'S'),
    (Type::VARCHAR, Type::VARCHAR_ARRAY, "character varying", 'S'),
    (Type::DATE, Type::DATE_ARRAY, "date", 'D'),
    (Type::TIME, Type::TIME_ARRAY, "time without time zone", 'D'),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY, "timestamp without time zone", 'D'),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY, "timestamp with time zone", 'D'),
    (Type::INTERVAL, Type::INTERVAL_ARRAY, "interval", 'T'),
    (Type::NUMERIC, Type::NUMERIC_ARRAY, "numeric", 'N'),
];

pub(super) const DEFAULT_COLLATION: i32 = 100;
pub(super) const C_COLLATION: i32 = 950;

/// 0 for a type that has none.
pub(super) fn collation(kind: &Type) -> i32 {
    match *kind {
        Type::NAME => C_COLLATION,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR => DEFAULT_COLLATION,
        _ => 0,
    }
}

/// The precision and scale in a `numeric`'s modifier.
pub(super) fn digits(modifier: i32) -> Option<(i32, i32)> {
    (modifier >= 4).then(|| ((modifier - 4) >> 16, (((modifier - 4) & 0x7ff) ^ 1024) - 1024))
}

/// What `format_type` gives, if it is sure.
pub(super) fn formatted(oid: u32, modifier: Option<i32>) -> Option<String> {
    let (kind, array, name, _) = TYPES.iter().find(|(kind, array, ..)| oid == kind.oid() || oid == array.oid())?;
    let name = match (kind, modifier) {
        (_, None) => name.to_string(),
        (&Type::BPCHAR, _) => return None,
        (_, Some(..0)) => name.to_string(),
        (&Type::VARCHAR, Some(modifier @ 5..)) => format!("{name}({})", modifier - 4),
        (&Type::NUMERIC, Some(modifier)) => digits(modifier).map(|(all, places)| format!("{name}({all},{places})"))?,
        _ => return None,
    };
    Some(if oid == array.oid() { name + "[]" } else { name })
}
