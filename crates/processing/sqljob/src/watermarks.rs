//! The table `watermarks`, which has a row for each clock of the job that serves.
//!
//! Its rows cannot be deleted. So once an upgrade takes a name away, a new hidden table is shown under that name, as if it
//! were a view that has been changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array, StringArray, TimestampMicrosecondArray};
use weir::Stream;
use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir_catalog::ledger::WATERMARKS;
use weir_dialect::Type;
use weir_sql::views::{StoredColumn, StoredView};
use weir_views::{Changes, Clock, Plan, RelationKind, Role};

use crate::publish::Edits;
use crate::table::ViewTable;

const COLUMNS: [(&str, Type); 3] =
    [("source", Type::Text), ("watermark", Type::TimestampTz), ("slowest_partition", Type::BigInt)];

#[derive(Clone, PartialEq)]
pub(crate) struct Published {
    pub name: String,
    pub time: Option<i64>,
    pub held_by: Option<u32>,
}

/// The clock that each row shows, by the row's name.
pub(crate) fn rows_of(plan: &Plan) -> BTreeMap<String, Clock> {
    let sources = plan.relations.iter().filter(|it| matches!(it.kind, RelationKind::Source { .. }));
    let timed = sources.filter_map(|it| match plan.nodes[it.node].role() {
        Role::Source(source) => source.watermark.map(|_| (it.name.clone(), Clock::Watermark(plan.nodes[it.node].id))),
        _ => None,
    });
    timed.chain(plan.reads_now().then(|| ("now()".into(), Clock::Now))).collect()
}

/// What the directory lists, if the rows are in this hidden `table`.
pub(crate) fn view_of(table: &str) -> StoredView {
    let column = |(name, kind): (&str, Type)| StoredColumn::new(name, &kind.data_type()).expect("it is no array");
    let (name, table, columns) = (WATERMARKS.to_owned(), table.to_owned(), COLUMNS.map(column).into());
    let (problem, changed_in, key_may_be_null, sources, read_by) = Default::default();
    StoredView { name, table, columns, key: Some(vec![0]), problem, changed_in, key_may_be_null, sources, read_by }
}

/// Writes the `rows` to the table of the `view`, or else to the plain one.
pub(crate) fn write(rows: Stream<Published>, ledger: &Ledger, view: Option<&StoredView>) {
    match view {
        Some(view) => rows.map(Published::into_edits).write_to(ViewTable::new(ledger, view, false)),
        None => rows.write_to(ledger.table()),
    }
}

impl Published {
    fn into_edits(self) -> Edits {
        let columns: [ArrayRef; 3] = [
            Arc::new(StringArray::from(vec![self.name])),
            Arc::new(TimestampMicrosecondArray::from(vec![self.time]).with_data_type(Type::TimestampTz.data_type())),
            Arc::new(Int64Array::from(vec![self.held_by.map(i64::from)])),
        ];
        Edits(Changes { columns: columns.into(), weights: vec![1] })
    }
}

impl Row for Published {
    fn schema() -> TableSchema {
        let [name, time, held_by] = COLUMNS.map(|(name, _)| name);
        let table = TableSchema::new(WATERMARKS).key(name, ColumnType::Text);
        table.nullable(time, ColumnType::Timestamp).nullable(held_by, ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.name);
        _ = if let Some(time) = self.time { cells.timestamp(time) } else { cells.null() };
        _ = if let Some(partition) = self.held_by { cells.integer(partition.into()) } else { cells.null() };
    }
}
