//! What can go wrong outside the catalog.

use weir_catalog::incarnations::EpochGap;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::Floor;

/// A row that does not suit its table. The row was dropped, and the buffer is as it was before.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot write a row to `{table}`: {problem}")]
pub struct RowError {
    /// The table.
    pub table: String,
    /// What is wrong.
    pub problem: String,
}

/// Why a read failed.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The epoch was committed, or may have been, but is no longer kept.
    #[error("{epoch} has expired; ask for {oldest_kept} or later, or keep changes for longer")]
    Expired {
        /// The epoch asked for.
        epoch: Epoch,
        /// The oldest that can be read.
        oldest_kept: Epoch,
    },
    /// The reader names an epoch that only a former incarnation of the cluster can have shown.
    #[error(
        "the query names an epoch that was lost when the cluster was restored. The last that was kept is {}, and the \
         next is {}. Undo what you have taken from epochs in between, and go on with WHERE epoch > {}",
        .0.after, .0.next, .0.after.0
    )]
    Lost(EpochGap),
    /// A condition names times whose rows have expired.
    #[error(
        "the query asks for rows that have expired. The table keeps those from {} on, which is {} in Unix seconds. \
         Give the column a lower bound from there on, or no condition. `weir.table_floors` has each table's floor",
        humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + std::time::Duration::from_secs(.0.seconds.clamp(0, 1 << 37) as u64)),
        .0.seconds
    )]
    BelowFloor(Floor),
    /// The epoch has a name that keeps only other tables.
    #[error("this table can no longer be read as of {0}, whose name keeps only other tables")]
    NotKept(Epoch),
    /// The epoch was skipped, or is yet to come.
    #[error("{0} has not been committed; the table `epochs` lists those that have")]
    NoSuchEpoch(Epoch),
    /// No epoch has this name.
    #[error("no epoch is called `{0}`; `weir epoch list` shows the names")]
    NoSuchName(String),
    /// No table has this name.
    #[error("there is no table `{0}`")]
    NoSuchTable(String),
    /// The scan cannot be done as it was asked.
    #[error("cannot scan: {0}")]
    InvalidScan(&'static str),
    /// The stores cannot give a file.
    #[error("cannot read the ledger's files: {0}")]
    Store(#[from] weir_store::ReadError),
    /// A file passed its checksums, and still makes no sense.
    #[error("a ledger file cannot be decoded: {0}")]
    Undecodable(String),
}

impl From<parquet::errors::ParquetError> for ReadError {
    fn from(error: parquet::errors::ParquetError) -> Self {
        Self::Undecodable(error.to_string())
    }
}

impl From<weir_packed::Error> for ReadError {
    fn from(error: weir_packed::Error) -> Self {
        Self::Undecodable(error.to_string())
    }
}
