//! Tables, transactions and epochs.
//!
//! A sink writes its rows to the stores and [prepares](Prepare) a transaction that names the files. Once all
//! transactions of an epoch are [committed](Commit), their files become one [`Run`] in each table and the head
//! moves, in a single step. Maintenance [merges](InstallMerge) runs so that reads stay short. Readers
//! [pin](Pin) a version, and no extent is released while a pinned version names it.

mod commit;
mod expiry;
mod floors;
mod maintenance;
mod names;
mod pieces;
mod prepare;
mod readers;
mod reading;
mod refusal;
mod run_set;
mod runs;
mod schema;
mod stored;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use commit::{Commit, CommitMore, EpochDescription, EpochRecord, Head, Offset, Progress, SkipEpochs};
pub use expiry::{CanRetain, ExpiryRefusal, FloorRule, ListFloors, Retain, StopFloor, WATERMARKS, is_bookkeeping};
pub use floors::{Floor, Floors, TimeColumn, TimeUnit};
pub use maintenance::{Abandon, Claim, ClaimRun, Claims, InstallArchive, InstallMerge, InstallTrimmed, Retention};
pub use names::{DropEpoch, EpochRoom, KeepEpoch, KeepTables, ListNamedEpochs, NameLimits, NamedEpoch, is_epoch_name};
pub(crate) use pieces::RunPiece;
pub use prepare::{
    Abort, CanDeclare, Declare, Fence, ListPrepared, Prepare, SurveyWaiting, TableFiles, TransactionId, Waiting,
};
pub use readers::{Pin, Readers, Unpin, Version};
pub use reading::{CountRuns, FloorUpdate, MeasureTables, ReadView, TableSize, TableUpdate, ViewUpdate};
pub use refusal::Refusal;
pub use run_set::{Readable, RunSet};
pub use runs::{Bounds, File, Run, RunId};
pub use schema::{ColumnSchema, ColumnType, DIRECTORY, EPOCH_OFFSETS, EPOCHS, LOG_GAPS, OWN_TABLES, TableSchema};
pub(crate) use stored::StoredLedger;

use crate::extents::{ExtentId, Extents};
use crate::job::{Epoch, Generation};
use crate::sessions::SessionId;
use readers::release_retired;
use table::Table;

/// What the catalog knows of one job's tables, transactions and epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    tables: BTreeMap<String, Table>,

    /// No older generation may prepare.
    fence: Generation,
    /// Transactions that are neither aborted nor visible. They have no time limit.
    transactions: BTreeMap<TransactionId, prepare::Transaction>,
    /// Aborted transactions whose late `Prepare` the fence would not stop.
    aborted: BTreeSet<TransactionId>,
    /// Epochs whose commit has begun, and which are not visible yet.
    committing: BTreeMap<Epoch, EpochDescription>,
    /// The job's latest run of epochs without the ledger: the head before it, and its last epoch.
    skipped: (Epoch, Epoch),

    /// The latest visible epochs, oldest first. It goes back at least as far as changes are kept.
    visible: VecDeque<commit::VisibleEpoch>,
    /// The rows of `epochs` and `epoch_offsets` that are not in files yet.
    unarchived: VecDeque<Arc<EpochRecord>>,
    /// The latest epoch whose changes are gone.
    expired: Epoch,
    /// A new one holds from the next epoch on. What has expired does not return.
    pub(crate) retention: Retention,

    claims: Vec<(SessionId, Claim)>,

    /// The epochs that can be read as of, however old they are.
    names: BTreeMap<String, NamedEpoch>,
    name_limits: NameLimits,
    /// The latest epoch whose checkpoint is complete, and since when. A restored cluster may commit that epoch again.
    pub(crate) decided: Option<(Epoch, i64)>,
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            tables: TableSchema::built_in().map(|schema| (schema.name.clone(), Table::new(schema))).into(),
            fence: Generation::default(),
            transactions: BTreeMap::new(),
            aborted: BTreeSet::new(),
            committing: BTreeMap::new(),
            skipped: Default::default(),
            visible: VecDeque::new(),
            unarchived: VecDeque::new(),
            expired: Epoch::default(),
            retention: Retention::default(),
            claims: Vec::new(),
            names: BTreeMap::new(),
            name_limits: NameLimits::new(),
            decided: None,
        }
    }
}

impl Ledger {
    /// The latest visible epoch, or 0 before the first.
    pub fn head(&self) -> Epoch {
        self.visible.back().map_or(Epoch(0), |head| head.epoch)
    }

    /// Each extent, as often as the ledger has retained it.
    pub(crate) fn references(&self) -> impl Iterator<Item = ExtentId> {
        let prepared = self.transactions.values().flat_map(prepare::Transaction::extents);
        self.tables.values().flat_map(Table::references).chain(prepared)
    }

    fn readable(&self) -> Readable {
        let first_kept = self.visible.partition_point(|visible| visible.epoch <= self.expired);
        let oldest_kept = self.visible.get(first_kept).map_or(Epoch(0), |oldest| oldest.epoch);
        Readable::new(oldest_kept, self.names.iter().map(|(name, named)| (name, named.epoch)), &self.name_limits)
    }

    /// Takes out of the current version the runs that no kept or named epoch needs.
    fn retire_runs(&mut self, readers: &mut Readers) {
        let readable = self.readable();
        for extent in self.tables.values_mut().flat_map(|table| table.retire(&readable)) {
            readers.retire(extent);
        }
    }
}

/// Checks that files are confirmed on the stores, so that they can be retained.
fn check_files<'a>(extents: &Extents, files: impl IntoIterator<Item = &'a File>) -> Result<(), Refusal> {
    files.into_iter().try_for_each(|file| extents.check(file.span)).map_err(|cause| Refusal::Files(cause.to_string()))
}

fn extents_of<'a>(files: impl IntoIterator<Item = &'a File>) -> BTreeSet<ExtentId> {
    files.into_iter().map(|file| file.span.extent).collect()
}

/// A digest by which to tell whether two parties mean the same value.
/// These are stored, so the encoding and the types that are digested must not change.
fn digest(value: &impl Serialize) -> u64 {
    siphasher::sip::SipHasher13::new().hash(&postcard::to_stdvec(value).expect("ledger values can be encoded"))
}
