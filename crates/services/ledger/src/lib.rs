//! The transactional output store: tables that change by whole epochs.
//!
//! - Sinks fill [`RowBuffer`]s, and [prepare](Ledger::prepare) them as one transaction for each epoch. The rows go
//!   straight to the stores as packed columns, so no process sees them all.
//! - The coordinator [commits](Ledger::commit) the transactions. An epoch appears in all tables at once.
//! - A [`Reader`] gives [`Snapshot`]s, which plan [`Scan`]s as [`Piece`]s that any thread can decode.
//! - [`maintain`] merges and expires files in the background.
//!
//! All decisions are made in [`weir_catalog::ledger`]. Calls wait for as long as the cluster cannot answer: wrap
//! them in a timeout, and take it to mean that the outcome is unknown.

mod column;
mod directory;
mod error;
mod file;
mod maintenance;
mod order;
mod read;
mod write;

pub use column::{Batch, Column, Strings, Value, Values};
pub use directory::{DIRECTORY, NO_VIEWS, directory_row, directory_schema};
pub use error::{ReadError, RowError};
pub use file::show_formats;
pub use maintenance::{Offload, Settings, maintain};
pub use read::{Decoder, EpochFilter, Piece, Reader, Relation, Scan, Slices, Snapshot};
pub use weir_catalog::job::{Epoch, Generation};
pub use weir_catalog::ledger::{
    ColumnSchema, ColumnType, EpochDescription, Offset, Progress, Refusal, Retention, TableSchema, TransactionId,
};
pub use weir_store::Store;
pub use write::{Ledger, Row, RowBuffer, park};
