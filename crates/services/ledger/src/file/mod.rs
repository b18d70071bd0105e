//! The ledger's files.
//!
//! A file is a few thousand rows, as packed columns. The catalog or an index says which tokens and epochs it holds, so there
//! is no footer to fetch first and none to cache. An index also says where each column lies, so that only some need be read.
//! A writer's file may be [linked] to the one that it wrote an epoch before, and then holds only what has changed.
//!
//! A file's columns are the table's *stored* columns: those declared, then `deleted` if the table has deletes, then `epoch`
//! unless it is constant.

mod chunk;
mod decode;
mod encode;
mod index;
mod lacking;
mod linked;
mod released;
mod sections;
mod sink;
#[cfg(test)]
mod tests;
mod whole;

pub use index::show_formats;

pub(crate) use decode::OpenFile;
pub(crate) use encode::{EncodedFile, FILE_ROWS, FILE_STRING_BYTES, encode};
pub(crate) use index::{Chunk, Listed, decode_index};
pub(crate) use lacking::Lacking;
pub(crate) use linked::{ChainReader, Contents};
pub(crate) use sink::FileSink;
use weir_catalog::ledger::{ColumnType, TableSchema};

/// The most files in a chain. A longer one would save little more, and whoever wants its last file decodes them all.
pub(crate) const LONGEST_CHAIN: usize = 8;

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
