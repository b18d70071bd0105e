//! Columns that say where a record lies, and what it has besides its value.

use serde::{Deserialize, Serialize};
use weir_dialect::Type;

/// What `METADATA FROM '…'` names.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Metadata {
    Partition,
    Offset,
    Key,
    Timestamp,
    AppendTime,
}

/// Each with its name, and the types that its column may have.
pub(crate) const METADATA: [(Metadata, &str, [Type; 2]); 5] = [
    (Metadata::Partition, "partition", [Type::Integer, Type::BigInt]),
    (Metadata::Offset, "offset", [Type::BigInt; 2]),
    (Metadata::Key, "key", [Type::Text, Type::Bytes]),
    (Metadata::Timestamp, "timestamp", [Type::TimestampTz, Type::Timestamp]),
    (Metadata::AppendTime, "append_time", [Type::TimestampTz, Type::Timestamp]),
];

/// What the log says of a record.
#[derive(Clone, Copy, Default)]
pub struct Coordinates {
    /// The partition that holds it.
    pub partition: u32,
    /// Its place there.
    pub offset: i64,
    /// Its producer's timestamp, in milliseconds since 1970. It is -1 if there is none.
    pub timestamp_ms: i64,
    /// When the log appended it, if that says.
    pub appended_ms: Option<i64>,
}

impl Metadata {
    pub fn name(self) -> &'static str {
        METADATA.iter().find(|(known, ..)| *known == self).expect("all are listed").1
    }
}
