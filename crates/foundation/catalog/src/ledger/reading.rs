//! What readers learn from the catalog.
//!
//! A reader is told which runs were added or changed after the version that it has, and works out for itself which are
//! [retired](super::RunSet::retire). A reader that is far behind, or new, is told so in pages, oldest change first. A run
//! that changes meanwhile moves to a later page, so the last page leaves the reader with the ledger of one moment. The
//! voters keep nothing for a reader, and any leader can answer any page.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{EpochRecord, Ledger, NameLimits, Run, RunId, Table, TableSchema, TimeColumn, Version};
use crate::incarnations::Gaps;
use crate::job::Epoch;
use crate::jobs::{JobId, Schema};
use crate::{Catalog, JobQuery};

/// A page has about this many files, this many kept epochs, and this many offsets of epochs.
const PAGE_ITEMS: usize = 2048;
/// It also has at least this many versions and epochs, however large. So a reader catches up even if each commit fills a
/// page, and several come during each round trip.
const FEWEST_CHANGES: usize = 8;

/// Asks what has changed since the view that the reader has. The answer is `None` if nothing has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadView {
    /// The version of that view, or 0.
    pub version: Version,
    /// Its latest epoch, or 0.
    pub head: Epoch,
    /// Its [`ViewUpdate::topics_version`].
    pub topics_version: usize,
    /// Whether the reader takes pages. A reader of 0.3.0 does not, and a leader of 0.3.0 answers as if none did.
    #[serde(default)]
    pub is_paged: bool,
    /// How many columns the view's tables have in all. Tables and columns are only ever added.
    #[serde(default)]
    pub columns: usize,
}

/// What turns a reader's view into the current one, or a page of that.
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
    /// Every table. A page leaves out those with no change, unless a table or a column has been added.
    pub tables: Vec<TableUpdate>,
    /// A pin below this version holds some extent back.
    pub last_retirement: Version,
    /// The names of the log's topics, which queries read as tables, unless the reader has them all.
    pub topics: Option<Vec<String>>,
    /// Every epoch that has a name.
    pub names: BTreeMap<String, Epoch>,
    /// All of them.
    pub gaps: Gaps,
    /// What to ask next, if this page is not the last. Until the last, the view lacks runs or epochs, and must not be read.
    #[serde(default)]
    pub next: Option<ReadView>,
    /// In a view of the first job: the added jobs, each with its latest epoch at this version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub schemas: Vec<Schema>,
    /// Those of `names` that keep only some tables.
    #[serde(default)]
    pub name_limits: NameLimits,
    /// Every table whose rows expire.
    #[serde(default)]
    pub floors: BTreeMap<String, FloorUpdate>,
}

/// One table's [floors](super::Floors) in a [`ViewUpdate`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloorUpdate {
    /// Which column they limit.
    pub column: TimeColumn,
    /// About for how long a row stays in the files.
    pub lifetime: Duration,
    /// The epochs that are new to the reader and in which the floor rose, with the seconds that it rose to. Oldest first.
    pub steps: Vec<(Epoch, i64)>,
}

/// One table in a [`ViewUpdate`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableUpdate {
    /// Its schema.
    pub schema: TableSchema,
    /// The runs that the reader has, and that have not changed. A page does not list them.
    pub unchanged: Vec<RunId>,
    /// The runs that were added or changed.
    pub changed: Vec<Arc<Run>>,
}

impl JobQuery for ReadView {
    type Reply = Option<ViewUpdate>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let (ledger, version) = (&catalog.jobs[job_id].ledger, catalog.readers.version);
        let topics_version = catalog.log.topics_version();
        if (version, topics_version) == (self.version, self.topics_version) {
            return None;
        }
        let columns = ledger.tables.values().map(|table| table.schema.columns.len()).sum();
        let last_version = self.is_paged.then(|| ledger.last_version_of_page(self.version)).flatten();
        let last_epoch = self.is_paged.then(|| ledger.last_epoch_of_page(self.head)).flatten();
        let head = last_epoch.unwrap_or(ledger.head());
        let next = (last_version.is_some() || last_epoch.is_some()).then(|| {
            // A question with the current version would get no answer.
            let version = last_version.unwrap_or(Version(version.0 - 1));
            ReadView { version, head, topics_version, is_paged: true, columns }
        });
        let tables = ledger
            .tables
            .values()
            .map(|table| (table, table.changed_between(self.version, last_version.unwrap_or(version))));
        let tables = tables.filter(|(_, changed)| !self.is_paged || self.columns != columns || !changed.is_empty());
        Some(ViewUpdate {
            topics: (topics_version != self.topics_version).then(|| catalog.log.topic_names().cloned().collect()),
            topics_version,
            version,
            head: ledger.head(),
            expired: ledger.expired,
            new_epochs: ledger.kept_after(self.head).take_while(|&epoch| epoch <= head).collect(),
            first_unarchived: ledger.unarchived.front().map_or(Epoch(u64::MAX), |record| record.epoch),
            new_records: ledger.records_after(self.head).take_while(|record| record.epoch <= head).cloned().collect(),
            tables: tables.map(|(table, changed)| self.update(table, changed)).collect(),
            last_retirement: catalog.readers.last_retirement,
            names: ledger.names.iter().map(|(name, named)| (name.clone(), named.epoch)).collect(),
            gaps: catalog.gaps_of(job_id),
            schemas: if job_id == JobId::FIRST { catalog.schemas() } else { Vec::new() },
            next,
            name_limits: ledger.name_limits.clone(),
            floors: ledger.floors_between(self.head, head),
        })
    }

    fn is_long(&self, catalog: &Catalog) -> bool {
        !self.is_paged && (catalog.readers.version, catalog.log.topics_version()) != (self.version, self.topics_version)
    }
}

impl ReadView {
    fn update(&self, table: &Table, changed: Vec<Arc<Run>>) -> TableUpdate {
        let listed = if self.is_paged { Vec::new() } else { table.runs().all() };
        let unchanged = listed.into_iter().filter(|run| run.changed <= self.version).map(|run| run.id).collect();
        TableUpdate { schema: table.schema.clone(), unchanged, changed }
    }
}

impl Ledger {
    fn floors_between(&self, known: Epoch, last: Epoch) -> BTreeMap<String, FloorUpdate> {
        let update = |table: &Table| {
            let expiry = table.expiry.as_ref()?;
            let (column, steps) = (expiry.floors.column, expiry.floors.steps_between(known, last));
            Some((table.schema.name.clone(), FloorUpdate { column, lifetime: expiry.lifetime(self.retention), steps }))
        };
        self.tables.values().filter_map(update).collect()
    }

    fn kept_after(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> {
        let first = self.visible.partition_point(|visible| visible.epoch <= epoch.max(self.expired));
        self.visible.range(first..).map(|visible| visible.epoch)
    }

    fn records_after(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<EpochRecord>> {
        self.unarchived.range(self.unarchived.partition_point(|record| record.epoch <= epoch)..)
    }

    fn last_epoch_of_page(&self, known: Epoch) -> Option<Epoch> {
        let by_epochs = end_of_page(self.kept_after(known).map(|epoch| (epoch, 1)));
        let by_records = end_of_page(self.records_after(known).map(|record| (record.epoch, record.offsets.len())));
        by_epochs.into_iter().chain(by_records).min()
    }

    pub(super) fn last_version_of_page(&self, known: Version) -> Option<Version> {
        let mut tables = Vec::from_iter(self.tables.values().map(|table| table.changed_after(known)));
        let entry =
            |table: usize, run: Option<&Arc<Run>>| run.map(|run| Reverse((run.changed, run.files.len(), table)));
        let firsts = tables.iter_mut().enumerate().filter_map(|(table, runs)| entry(table, runs.next()));
        let mut oldest = BinaryHeap::from_iter(firsts);
        end_of_page(std::iter::from_fn(|| {
            let Reverse((version, files, table)) = oldest.pop()?;
            oldest.extend(entry(table, tables[table].next()));
            Some((version, files))
        }))
    }
}

/// The key of the last of some sorted `changes` that a page takes, unless it takes them all. Each comes with its number of
/// items. Changes with the same key stay together.
fn end_of_page<Key: Copy + Eq>(changes: impl Iterator<Item = (Key, usize)>) -> Option<Key> {
    let (mut last, mut keys, mut items) = (None, 0, 0);
    for (key, count) in changes {
        if last != Some(key) {
            if keys >= FEWEST_CHANGES && items >= PAGE_ITEMS {
                return last;
            }
            (last, keys) = (Some(key), keys + 1);
        }
        items += count.max(1);
    }
    None
}

/// Asks how many runs a reader of each table's newest rows has to merge. Compaction keeps them few.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountRuns;

impl JobQuery for CountRuns {
    type Reply = BTreeMap<String, usize>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let ledger = &catalog.jobs[job_id].ledger;
        ledger.tables.iter().map(|(name, table)| (name.clone(), table.runs().cover(ledger.head()).count())).collect()
    }
}

/// Asks how large each table is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeasureTables;

/// The size of one table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableSize {
    /// The rows in the files of the newest epoch. Those that are out of date or have expired count until they are merged.
    pub rows: u64,
    /// One replica of its merged files, for all epochs that can be read. Until then, files share their extents with other tables.
    pub bytes: u64,
}

impl JobQuery for MeasureTables {
    type Reply = BTreeMap<String, TableSize>;

    fn answer_for(&self, job_id: JobId, Catalog { jobs, extents, .. }: &Catalog) -> Self::Reply {
        let ledger = &jobs[job_id].ledger;
        let size = |table: &Table| {
            let used = BTreeSet::from_iter(table.all_merged_extents());
            TableSize {
                rows: table.runs().cover(ledger.head()).map(|run| run.rows).fold(0, u64::saturating_add),
                bytes: used.into_iter().map(|extent| extents.confirmed_bytes(extent)).fold(0, u64::saturating_add),
            }
        };
        ledger.tables.iter().map(|(name, table)| (name.clone(), size(table))).collect()
    }

    fn is_long(&self, _: &Catalog) -> bool {
        true
    }
}
