//! The ledger's files.
//!
//! A file is Parquet with a single small row group, and is always read whole. The catalog or an index says which
//! tokens and epochs it holds, so there is no footer to fetch first and none to cache. Its columns are the table's
//! *stored* columns: those declared, then `deleted` if the table has deletes, then `epoch` unless it is constant.

mod decode;
mod encode;
mod sink;

pub(crate) use decode::OpenFile;
pub(crate) use encode::{EncodedFile, FILE_ROWS, encode_next};
pub(crate) use sink::{FileSink, decode_index};
use weir_catalog::ledger::{ColumnType, TableSchema};
use weir_catalog::{Token, Tokenizer};

use crate::column::{Column, Value, Values};

/// The names and types of the stored columns.
pub(crate) fn stored_columns(schema: &TableSchema) -> impl Iterator<Item = (&str, ColumnType)> {
    let declared = schema.columns.iter().map(|column| (column.name.as_str(), column.kind));
    declared.chain(schema.deletes.then_some(("deleted", ColumnType::Boolean))).chain([("epoch", ColumnType::BigInt)])
}

/// Where `deleted` is among the stored columns.
pub(crate) fn deleted_position(schema: &TableSchema) -> Option<usize> {
    schema.deletes.then_some(schema.columns.len())
}

/// Where `epoch` is among the stored columns.
pub(crate) fn epoch_position(schema: &TableSchema) -> usize {
    schema.columns.len() + usize::from(schema.deletes)
}

/// The tokens of a first key column, cut to their top 32 bits: ample to order by, and half the sorting.
///
/// They are not stored. Hashing an integer again costs about as much as decoding its token would.
pub(crate) fn tokens(key: &Column, tokenizer: &Tokenizer) -> Vec<u32> {
    match &key.values {
        Values::Integers(keys) => keys.iter().map(|&key| top(tokenizer.integer(key as u64))).collect(),
        Values::Strings(keys) => (0..key.len()).map(|row| top(tokenizer.bytes(keys.get(row)))).collect(),
        _ => (0..key.len()).map(|row| token(&key.value(row), tokenizer)).collect(),
    }
}

/// The token of one value, as in [`tokens`].
pub(crate) fn token(key: &Value, tokenizer: &Tokenizer) -> u32 {
    top(match key {
        Value::Integer(key) => tokenizer.integer(*key as u64),
        Value::Boolean(key) => tokenizer.integer(u64::from(*key)),
        Value::Numeric(key) => tokenizer.bytes(&key.to_le_bytes()),
        Value::String(key) => tokenizer.bytes(key),
        // No key equals these, so any token serves.
        Value::Null | Value::Double(_) => Token(0),
    })
}

fn top(token: Token) -> u32 {
    (token.0 >> 32) as u32
}
