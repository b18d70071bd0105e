//! A reader's copy of one version of the ledger's metadata.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_catalog::incarnations::{Gaps, LogGap};
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{
    EPOCH_OFFSETS, EPOCHS, EpochRecord, Run, TableSchema, TableUpdate, Version, ViewUpdate, cover,
};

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
    pub gaps: Gaps,
}

pub(crate) struct TableView {
    pub schema: Arc<TableSchema>,
    pub runs: Vec<Arc<Run>>,
    /// The runs that make up the table at the head, oldest first.
    pub current: Vec<Arc<Run>>,
}

impl View {
    /// The view that follows from the catalog's answer about this one.
    pub(super) fn updated(&self, update: ViewUpdate) -> View {
        let table = |table: TableUpdate| (table.schema.name.clone(), self.updated_table(table, update.head));
        let log_gaps = TableUpdate { schema: TableSchema::of_log_gaps(), unchanged: Vec::new(), changed: Vec::new() };
        let tables: BTreeMap<_, _> = [log_gaps].into_iter().chain(update.tables).map(table).collect();
        // Tables and columns are only ever added.
        let columns =
            |tables: &BTreeMap<_, TableView>| tables.values().map(|it| it.schema.columns.len()).sum::<usize>();
        let relations = match columns(&tables) == columns(&self.tables) {
            true => Arc::clone(&self.relations),
            false => tables.values().flat_map(|table| Relation::all_of(&table.schema)).collect(),
        };
        let records = self.unarchived.iter().filter(|record| record.epoch >= update.first_unarchived).cloned();
        View {
            version: update.version,
            head: update.head,
            expired: update.expired,
            kept: self.kept.iter().copied().filter(|&epoch| epoch > update.expired).chain(update.new_epochs).collect(),
            unarchived: records.chain(update.new_records).collect(),
            tables,
            relations,
            last_retirement: update.last_retirement,
            topics: update.topics.map_or_else(|| Arc::clone(&self.topics), Into::into),
            topics_version: update.topics_version,
            names: update.names,
            gaps: update.gaps,
        }
    }

    fn updated_table(&self, update: TableUpdate, head: Epoch) -> TableView {
        let mut known = self.tables.get(&update.schema.name).into_iter().flat_map(|table| &table.runs);
        let find = |id| Arc::clone(known.find(|run| run.id == id).expect("an unchanged run is in the earlier view"));
        let mut runs: Vec<_> = update.unchanged.into_iter().map(find).chain(update.changed).collect();
        runs.sort_by_key(|run| run.id.order());
        TableView { schema: Arc::new(update.schema), current: cover(&runs, head).into_iter().cloned().collect(), runs }
    }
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
