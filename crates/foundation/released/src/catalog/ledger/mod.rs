mod commit;
mod maintenance;
mod prepare;
mod reading;
mod refusal;
mod runs;
mod schema;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use commit::*;
pub use maintenance::*;
pub use prepare::*;
pub use reading::*;
pub use refusal::*;
pub use runs::*;
pub use schema::*;

use crate::catalog::Catalog;
use crate::catalog::extents::{ExtentId, Extents};
use crate::catalog::job::{Epoch, Generation};
use crate::catalog::sessions::SessionId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    pub version: Version,
    pub tables: BTreeMap<String, Table>,

    pub fence: Generation,
    pub transactions: BTreeMap<TransactionId, prepare::Transaction>,
    pub aborted: BTreeSet<TransactionId>,
    pub committing: BTreeMap<Epoch, EpochDescription>,
    pub skipped: (Epoch, Epoch),

    pub visible: VecDeque<commit::VisibleEpoch>,
    pub unarchived: VecDeque<Arc<EpochRecord>>,
    pub expired: Epoch,
    pub retention: Retention,

    pub claims: Vec<(SessionId, Claim)>,
    pub pins: BTreeMap<(SessionId, u64), Version>,
    pub retired: VecDeque<(Version, ExtentId)>,
    pub last_retirement: Version,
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
        }
    }
}

impl Ledger {
    pub fn head(&self) -> Epoch {
        self.visible.back().map_or(Epoch(0), |head| head.epoch)
    }

    fn next_version(&mut self) -> Version {
        self.version.0 += 1;
        self.version
    }

    fn retire_runs(&mut self) {
        let first_kept = self.visible.partition_point(|visible| visible.epoch <= self.expired);
        let oldest_kept = self.visible.get(first_kept).map_or(Epoch(0), |oldest| oldest.epoch);
        for extent in self.tables.values_mut().flat_map(|table| table.retire(oldest_kept)) {
            self.retired.push_back((self.version, extent));
            self.last_retirement = self.version;
        }
    }
}

fn release_retired(catalog: &mut Catalog) {
    let Catalog { ledger, extents, sessions, .. } = catalog;
    ledger.pins.retain(|(session, _), _| !sessions.has_ended(*session));
    let oldest_pin = ledger.pins.values().min();
    let needed = oldest_pin.copied().unwrap_or(ledger.version);
    while let Some((_, extent)) = ledger.retired.pop_front_if(|(version, _)| *version <= needed) {
        extents.release(extent);
    }
}

fn check_files<'a>(extents: &Extents, files: impl IntoIterator<Item = &'a File>) -> Result<(), Refusal> {
    files.into_iter().try_for_each(|file| extents.check(file.span)).map_err(|cause| Refusal::Files(cause.to_string()))
}

fn extents_of<'a>(files: impl IntoIterator<Item = &'a File>) -> BTreeSet<ExtentId> {
    files.into_iter().map(|file| file.span.extent).collect()
}

fn digest(value: &impl Serialize) -> u64 {
    siphasher::sip::SipHasher13::new().hash(&postcard::to_stdvec(value).expect("ledger values can be encoded"))
}
