//! The table in which a job in SQL lists its views. Any other job empties it.

pub use weir_catalog::ledger::DIRECTORY;

use crate::{ColumnType, Epoch, ReadError, Scan, Snapshot, TableSchema, Value};

/// What a job in Rust writes there, once, when it takes over from one in SQL.
pub const NO_VIEWS: &str = "[]";

/// That of the [`DIRECTORY`].
pub fn directory_schema() -> TableSchema {
    TableSchema::new(DIRECTORY).key("zero", ColumnType::BigInt).column("views", ColumnType::Text)
}

/// The text of the [`DIRECTORY`]'s row, and the epoch that wrote it.
pub async fn directory_row(snapshot: &Snapshot) -> Result<Option<(Vec<u8>, Epoch)>, ReadError> {
    let mut rows = snapshot.rows(&Scan { projection: Some(vec![1, 2]), ..Scan::of(DIRECTORY) }).await?;
    Ok(match rows.first_mut().map(Vec::as_mut_slice) {
        Some([Value::String(views), Value::Integer(epoch)]) => Some((std::mem::take(views), Epoch(*epoch as u64))),
        _ => None,
    })
}
