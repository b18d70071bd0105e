//! The first job's ledger as it is [stored](crate::stored): in one struct with the readers, as 0.3.0 has it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::commit::VisibleEpoch;
use super::prepare::Transaction;
use super::{
    EpochDescription, EpochRecord, Ledger, NameLimits, NamedEpoch, Readers, Retention, Table, TransactionId, Version,
};
use crate::extents::ExtentId;
use crate::job::{Epoch, Generation};
use crate::sessions::SessionId;

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredLedger {
    version: Version,
    tables: BTreeMap<String, Table>,
    fence: Generation,
    transactions: BTreeMap<TransactionId, Transaction>,
    aborted: BTreeSet<TransactionId>,
    committing: BTreeMap<Epoch, EpochDescription>,
    skipped: (Epoch, Epoch),
    visible: VecDeque<VisibleEpoch>,
    unarchived: VecDeque<Arc<EpochRecord>>,
    expired: Epoch,
    retention: Retention,
    claims: Vec<(SessionId, super::Claim)>,
    pins: BTreeMap<(SessionId, u64), Version>,
    retired: VecDeque<(Version, ExtentId)>,
    last_retirement: Version,
    #[serde(default)]
    names: BTreeMap<String, NamedEpoch>,
    #[serde(default)]
    decided: Option<(Epoch, i64)>,
    #[serde(default)]
    name_limits: NameLimits,
}

impl StoredLedger {
    pub fn join(ledger: Ledger, Readers { version, pins, retired, last_retirement }: Readers) -> StoredLedger {
        StoredLedger {
            version,
            tables: ledger.tables,
            fence: ledger.fence,
            transactions: ledger.transactions,
            aborted: ledger.aborted,
            committing: ledger.committing,
            skipped: ledger.skipped,
            visible: ledger.visible,
            unarchived: ledger.unarchived,
            expired: ledger.expired,
            retention: ledger.retention,
            claims: ledger.claims,
            pins,
            retired,
            last_retirement,
            names: ledger.names,
            name_limits: ledger.name_limits,
            decided: ledger.decided,
        }
    }

    pub fn split(self) -> (Ledger, Readers) {
        let StoredLedger { version, pins, retired, last_retirement, .. } = self;
        let ledger = Ledger {
            tables: self.tables,
            fence: self.fence,
            transactions: self.transactions,
            aborted: self.aborted,
            committing: self.committing,
            skipped: self.skipped,
            visible: self.visible,
            unarchived: self.unarchived,
            expired: self.expired,
            retention: self.retention,
            claims: self.claims,
            names: self.names,
            name_limits: self.name_limits,
            decided: self.decided,
        };
        (ledger, Readers { version, pins, retired, last_retirement })
    }
}
