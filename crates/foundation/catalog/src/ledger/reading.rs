//! What readers learn from the catalog, and how they keep it valid.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{EpochRecord, Run, RunId, Table, TableSchema, Version, cover};
use crate::incarnations::Gaps;
use crate::job::Epoch;
use crate::jobs::JobId;
use crate::{Catalog, JobQuery};

/// Asks what has changed since the view that the reader has. The answer is `None` if nothing has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadView {
    /// The version of that view, or 0.
    pub version: Version,
    /// Its latest epoch, or 0.
    pub head: Epoch,
    /// Its [`ViewUpdate::topics_version`].
    pub topics_version: usize,
}

/// What turns a reader's view into the current one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewUpdate {
    /// The current version.
    pub version: Version,
    /// Grows whenever one of the log's topics is made or deleted.
    pub topics_version: usize,
    /// The latest visible epoch.
    pub head: Epoch,
    /// The latest epoch whose changes are gone.
    pub expired: Epoch,
    /// The kept epochs that are new to the reader.
    pub new_epochs: Vec<Epoch>,
    /// The oldest epoch whose record is not in a file yet.
    pub first_unarchived: Epoch,
    /// The records that are not in a file, and are new to the reader.
    pub new_records: Vec<Arc<EpochRecord>>,
    /// Every table.
    pub tables: Vec<TableUpdate>,
    /// A pin below this version holds some extent back.
    pub last_retirement: Version,
    /// The names of the log's topics, which queries read as tables, unless the reader has them all.
    pub topics: Option<Vec<String>>,
    /// Every epoch that has a name.
    pub names: BTreeMap<String, Epoch>,
    /// All of them.
    pub gaps: Gaps,
}

/// One table in a [`ViewUpdate`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableUpdate {
    /// Its schema.
    pub schema: TableSchema,
    /// The runs that the reader has, and that have not changed.
    pub unchanged: Vec<RunId>,
    /// All its other runs.
    pub changed: Vec<Arc<Run>>,
}

impl JobQuery for ReadView {
    type Reply = Option<ViewUpdate>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let ledger = &catalog.jobs[job_id].ledger;
        let first_new = || ledger.visible.partition_point(|visible| visible.epoch <= self.head.max(ledger.expired));
        let topics_version = catalog.log.topics_version();
        let topics = (topics_version != self.topics_version).then(|| catalog.log.topic_names());
        (catalog.readers.version != self.version || topics.is_some()).then(|| ViewUpdate {
            topics: topics.map(|names| names.cloned().collect()),
            topics_version,
            version: catalog.readers.version,
            head: ledger.head(),
            expired: ledger.expired,
            new_epochs: ledger.visible.range(first_new()..).map(|visible| visible.epoch).collect(),
            first_unarchived: ledger.unarchived.front().map_or(Epoch(u64::MAX), |record| record.epoch),
            new_records: ledger.unarchived.iter().filter(|record| record.epoch > self.head).cloned().collect(),
            tables: ledger.tables.values().map(|table| self.update(table)).collect(),
            last_retirement: catalog.readers.last_retirement,
            names: ledger.names.iter().map(|(name, named)| (name.clone(), named.epoch)).collect(),
            gaps: catalog.gaps(),
        })
    }
}

impl ReadView {
    fn update(&self, table: &Table) -> TableUpdate {
        TableUpdate {
            schema: table.schema.clone(),
            unchanged: table.runs.iter().filter(|run| run.changed <= self.version).map(|run| run.id).collect(),
            changed: table.runs.iter().filter(|run| run.changed > self.version).cloned().collect(),
        }
    }
}

/// Asks how many runs a reader of each table's newest rows has to merge. Compaction keeps them few.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountRuns;

impl JobQuery for CountRuns {
    type Reply = BTreeMap<String, usize>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let ledger = &catalog.jobs[job_id].ledger;
        ledger.tables.iter().map(|(name, table)| (name.clone(), cover(&table.runs, ledger.head()).len())).collect()
    }
}
