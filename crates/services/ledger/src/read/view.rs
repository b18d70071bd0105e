//! A reader's copy of one version of the ledger's metadata.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use weir_catalog::incarnations::{Gaps, LogGap};
use weir_catalog::job::Epoch;
use weir_catalog::jobs::{JobId, Schema};
use weir_catalog::ledger::{
    Bounds, EPOCH_OFFSETS, EPOCHS, EpochRecord, Floor, FloorUpdate, Floors, LOG_GAPS, ReadView, Readable, Run, RunSet,
    TableSchema, TableUpdate, Version, ViewUpdate,
};

use super::Reader;
use super::Relation;
use crate::column::{Column, Strings, Values};

#[derive(Default)]
pub(crate) struct View {
    pub version: Version,
    pub head: Epoch,
    /// The latest epoch whose changes are gone.
    pub expired: Epoch,
    /// The epochs that can be read as of, oldest first.
    pub kept: Vec<Epoch>,
    pub unarchived: Vec<Arc<EpochRecord>>,
    pub tables: BTreeMap<String, TableView>,
    pub relations: Arc<[Relation]>,
    pub last_retirement: Version,
    /// The log's topics.
    pub topics: Arc<[String]>,
    pub topics_version: usize,
    /// These can be read as of too.
    pub names: BTreeMap<String, Epoch>,
    pub readable: Readable,
    pub gaps: Gaps,
    /// If it is of the first job: the added jobs, each with its latest epoch at this version.
    pub schemas: Arc<[Schema]>,
    /// Views of those that snapshots have asked for. None is older than this one, so its pin keeps their files too.
    pub(super) added: RefCell<BTreeMap<JobId, (Reader, Rc<View>)>>,
    /// The question for its next page, if it lacks some. Such a view is given to no snapshot.
    pub(super) next: Option<ReadView>,
}

pub(crate) struct TableView {
    pub schema: Arc<TableSchema>,
    pub runs: RunSet,
    pub floors: Option<Floors>,
    /// If it has floors: about for how long a row stays in the files.
    pub lifetime: Duration,
    head: Epoch,
    current: OnceCell<Vec<Arc<Run>>>,
}

impl TableView {
    fn new(schema: Arc<TableSchema>, runs: RunSet, head: Epoch) -> TableView {
        TableView { schema, runs, floors: None, lifetime: Duration::ZERO, head, current: OnceCell::new() }
    }

    pub fn floor_at(&self, epoch: Epoch) -> Option<Floor> {
        self.floors.as_ref()?.at(epoch)
    }

    /// The runs that make up the table at the head, oldest first.
    pub fn current(&self) -> &[Arc<Run>] {
        self.current.get_or_init(|| self.runs.cover(self.head).cloned().collect())
    }
}

impl View {
    /// The floor below which a run of these `epochs` need not have any rows.
    pub fn droppable(&self, table: &TableView, epochs: Bounds<Epoch>) -> Option<Floor> {
        let cover = table.current().iter().map(Arc::as_ref);
        table.floors.as_ref()?.droppable(&table.schema, epochs, cover, &self.readable)
    }

    /// What to ask the catalog in order to bring this view up to date.
    pub(super) fn question(&self) -> ReadView {
        let View { version, head, topics_version, .. } = *self;
        let own = || ReadView { version, head, topics_version, is_paged: true, columns: count_columns(&self.tables) };
        self.next.clone().unwrap_or_else(own)
    }

    /// The view that follows from the catalog's answer to that question.
    pub(super) fn updated(&self, update: ViewUpdate) -> View {
        let kept = &self.kept[self.kept.partition_point(|&epoch| epoch <= update.expired)..];
        let kept = [kept, &update.new_epochs].concat();
        let mut tables = self.updated_tables(update.tables, update.head);
        for (name, FloorUpdate { column, lifetime, steps }) in update.floors {
            let mut floors = self.tables.get(&name).and_then(|it| it.floors.clone()).unwrap_or(Floors::new(column));
            steps.into_iter().for_each(|(epoch, seconds)| floors.raise(epoch, seconds));
            tables.entry(name).and_modify(|table| (table.floors, table.lifetime) = (Some(floors), lifetime));
        }
        let names = update.names.iter().map(|(name, epoch)| (name, *epoch));
        let readable = Readable::new(kept.first().copied().unwrap_or_default(), names, &update.name_limits);
        for (name, table) in tables.iter_mut().filter(|_| update.next.is_none()) {
            table.runs.retire(&table.schema, &readable);
            table.floors.iter_mut().for_each(|floors| floors.retire(name, &readable));
        }
        let relations = match count_columns(&tables) == count_columns(&self.tables) {
            true => Arc::clone(&self.relations),
            false => tables.values().flat_map(|table| Relation::all_of(&table.schema)).collect(),
        };
        let records = self.unarchived.iter().filter(|record| record.epoch >= update.first_unarchived).cloned();
        View {
            version: update.version,
            head: update.head,
            expired: update.expired,
            kept,
            unarchived: records.chain(update.new_records).collect(),
            tables,
            relations,
            last_retirement: update.last_retirement,
            topics: update.topics.map_or_else(|| Arc::clone(&self.topics), Into::into),
            topics_version: update.topics_version,
            names: update.names,
            readable,
            gaps: update.gaps,
            schemas: update.schemas.into(),
            added: RefCell::default(),
            next: update.next,
        }
    }

    fn updated_tables(&self, updates: Vec<TableUpdate>, head: Epoch) -> BTreeMap<String, TableView> {
        let carried = |table: &TableView| TableView::new(Arc::clone(&table.schema), table.runs.clone(), head);
        let mut tables = BTreeMap::from_iter(self.tables.iter().map(|(name, table)| (name.clone(), carried(table))));
        let empty = |schema| TableView::new(schema, RunSet::default(), head);
        tables.entry(LOG_GAPS.into()).or_insert_with(|| empty(Arc::new(TableSchema::of_log_gaps())));
        for TableUpdate { schema, changed, .. } in updates {
            let schema = Arc::new(schema);
            let table = tables.entry(schema.name.clone()).or_insert_with(|| empty(Arc::clone(&schema)));
            table.schema = schema;
            changed.into_iter().for_each(|run| _ = table.runs.insert(run));
        }
        tables
    }
}

/// See [`ReadView::columns`]. The catalog has no table for `log_gaps`.
fn count_columns(tables: &BTreeMap<String, TableView>) -> usize {
    tables.iter().filter(|(name, _)| *name != LOG_GAPS).map(|(_, table)| table.schema.columns.len()).sum()
}

/// The stored columns that `records` give to `table`, if it is one of the ledger's own.
pub(crate) fn record_columns(table: &str, records: &[Arc<EpochRecord>]) -> Option<Vec<Column>> {
    let offsets = || records.iter().flat_map(|record| &record.offsets);
    match table {
        EPOCHS => Some(vec![
            integers(records.iter().map(|record| record.committed_at_ms.saturating_mul(1000))),
            integers(records.iter().map(|record| record.epoch.0 as i64)),
        ]),
        EPOCH_OFFSETS => {
            let mut topics = Strings::default();
            offsets().for_each(|offset| topics.push(offset.topic.as_bytes()));
            Some(vec![
                Values::Strings(topics).into(),
                integers(offsets().map(|offset| offset.partition.into())),
                integers(offsets().map(|offset| offset.next_offset)),
                integers(records.iter().flat_map(|record| record.offsets.iter().map(|_| record.epoch.0 as i64))),
            ])
        }
        _ => None,
    }
}

/// The stored columns of `log_gaps`.
pub(super) fn gap_columns(gaps: &[LogGap]) -> Vec<Column> {
    let mut topics = Strings::default();
    gaps.iter().for_each(|gap| topics.push(gap.topic.as_bytes()));
    vec![
        Values::Strings(topics).into(),
        integers(gaps.iter().map(|gap| gap.partition.into())),
        integers(gaps.iter().map(|gap| gap.first_offset)),
        integers(gaps.iter().map(|gap| gap.next_offset)),
        integers(gaps.iter().map(|gap| gap.epoch.0 as i64)),
    ]
}

fn integers(values: impl Iterator<Item = i64>) -> Column {
    Values::Integers(values.collect()).into()
}
