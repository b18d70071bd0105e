//! Tables, transactions and epochs.
//!
//! A sink writes its rows to the stores and [prepares](Prepare) a transaction that names the files. Once all
//! transactions of an epoch are [committed](Commit), their files become one [`Run`] in each table and the head
//! moves, in a single step. Maintenance [merges](InstallMerge) runs so that reads stay short. Readers
//! [pin](Pin) a version, and no extent is released while a pinned version names it.

mod commit;
mod maintenance;
mod names;
mod prepare;
mod reading;
mod refusal;
mod runs;
mod schema;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use commit::{Commit, CommitMore, EpochDescription, EpochRecord, Head, Offset, Progress, SkipEpochs};
pub use maintenance::{Abandon, Claim, Claims, InstallArchive, InstallMerge, Retention};
pub use names::{DropEpoch, EpochRoom, KeepEpoch, ListNamedEpochs, NamedEpoch, is_epoch_name};
pub use prepare::{
    Abort, CanDeclare, Declare, Fence, ListPrepared, Prepare, SurveyWaiting, TableFiles, TransactionId, Waiting,
};
pub use reading::{CountRuns, Pin, ReadView, TableUpdate, Unpin, Version, ViewUpdate};
pub use refusal::Refusal;
pub use runs::{Bounds, File, Run, RunId, cover};
pub use schema::{ColumnSchema, ColumnType, EPOCH_OFFSETS, EPOCHS, LOG_GAPS, TableSchema};

use crate::Catalog;
use crate::extents::{ExtentId, Extents};
use crate::job::{Epoch, Generation};
use crate::sessions::SessionId;
use runs::Table;

/// What the catalog knows of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    /// Grows with every change that a reader can see.
    version: Version,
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
    pins: BTreeMap<(SessionId, u64), Version>,
    /// Extents to release, each with the first version that does not need it.
    retired: VecDeque<(Version, ExtentId)>,
    last_retirement: Version,

    /// The epochs that can be read as of, however old they are.
    #[serde(default)]
    names: BTreeMap<String, NamedEpoch>,
    /// The latest epoch whose checkpoint is complete, and since when. A restored cluster may commit that epoch again.
    #[serde(default)]
    pub(crate) decided: Option<(Epoch, i64)>,
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            version: Version(1),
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
            pins: BTreeMap::new(),
            retired: VecDeque::new(),
            last_retirement: Version::default(),
            names: BTreeMap::new(),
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
        let retired = self.retired.iter().map(|(_, extent)| *extent);
        self.tables.values().flat_map(Table::references).chain(prepared).chain(retired)
    }

    pub(crate) fn next_version(&mut self) -> Version {
        self.version.0 += 1;
        self.version
    }

    /// Takes out of the current version the runs that no kept or named epoch needs.
    fn retire_runs(&mut self) {
        let first_kept = self.visible.partition_point(|visible| visible.epoch <= self.expired);
        let oldest_kept = self.visible.get(first_kept).map_or(Epoch(0), |oldest| oldest.epoch);
        let named = self.names.values().map(|named| named.epoch).collect();
        for extent in self.tables.values_mut().flat_map(|table| table.retire(oldest_kept, &named)) {
            self.retired.push_back((self.version, extent));
            self.last_retirement = self.version;
        }
    }
}

/// Releases the retired extents that no reader can still ask for.
fn release_retired(catalog: &mut Catalog) {
    let Catalog { ledger, extents, sessions, .. } = catalog;
    ledger.pins.retain(|(session, _), _| !sessions.has_ended(*session));
    let oldest_pin = ledger.pins.values().min().filter(|_| !weir_runtime::faults::planted("ledger-ignores-pins"));
    let needed = oldest_pin.copied().unwrap_or(ledger.version);
    while let Some((_, extent)) = ledger.retired.pop_front_if(|(version, _)| *version <= needed) {
        extents.release(extent);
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
