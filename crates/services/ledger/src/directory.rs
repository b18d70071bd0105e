//! The table in which a job in SQL lists its views. Any other job empties it.

use crate::{ColumnType, TableSchema};

/// It has one row, with all views as a JSON array.
pub const DIRECTORY: &str = "weir_sql_views";

/// That of the [`DIRECTORY`].
pub fn directory_schema() -> TableSchema {
    TableSchema::new(DIRECTORY).key("zero", ColumnType::BigInt).column("views", ColumnType::Text)
}
