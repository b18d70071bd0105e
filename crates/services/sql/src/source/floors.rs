//! The system tables that say where each table's floor is, and by which columns its rows could expire.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use weir_catalog::ledger::{TimeColumn, TimeUnit};
use weir_ledger::{ColumnType, Relation};

use super::Contents;
use super::columns::data_type;
use crate::views::{Cell, StoredView};

/// Has each table that has a floor, as of the epoch that is read.
pub(super) const TABLE_FLOORS: &str = "weir.table_floors";
/// Tells `weir table` and `weir epoch` what the catalog calls each table and its columns.
pub(super) const STORED_COLUMNS: &str = "weir.stored_columns";

/// A column of a table or a materialized view.
struct Column {
    table: String,
    name: String,
    stored_table: String,
    /// If it can hold times.
    time: Option<TimeColumn>,
    read_by: Option<String>,
}

impl Contents {
    /// The rows of [`TABLE_FLOORS`].
    pub(super) fn table_floors(&self) -> Result<RecordBatch> {
        let floor_of = |it: &Column| self.floors.get(&it.stored_table).filter(|floor| Some(floor.column) == it.time);
        let rows = Vec::from_iter(self.columns().filter_map(|column| Some((floor_of(&column)?.seconds, column))));
        let in_unit = |unit: TimeUnit| Int64Array::from_iter_values(rows.iter().map(|row| unit.count_in(row.0)));
        batch([
            ("table_name", texts(rows.iter().map(|row| Some(&row.1.table)))),
            ("column_name", texts(rows.iter().map(|row| Some(&row.1.name)))),
            ("floor", cast(&in_unit(TimeUnit::Microseconds), &data_type(ColumnType::Timestamp))?),
            ("floor_seconds", Arc::new(in_unit(TimeUnit::Seconds))),
        ])
    }

    /// The rows of [`STORED_COLUMNS`].
    pub(super) fn stored_columns(&self) -> Result<RecordBatch> {
        let rows = Vec::from_iter(self.columns());
        let as_json = |time| serde_json::to_string(&time).expect("it has only numbers and names");
        batch([
            ("table_name", texts(rows.iter().map(|row| Some(&row.table)))),
            ("column_name", texts(rows.iter().map(|row| Some(&row.name)))),
            ("stored_table", texts(rows.iter().map(|row| Some(&row.stored_table)))),
            ("time_column", texts(rows.iter().map(|row| row.time.map(as_json)))),
            ("read_by", texts(rows.iter().map(|row| row.read_by.as_ref()))),
        ])
    }

    /// A view hides a table of its name.
    fn columns(&self) -> impl Iterator<Item = Column> {
        let views = self.views.as_ref().map_or(&[][..], |directory| &directory.views);
        let tables = self.tables().filter(|table| !table.expires() && views.iter().all(|view| view.name != table.name));
        tables.flat_map(columns_of_table).chain(views.iter().flat_map(columns_of_view))
    }
}

fn columns_of_table(table: &Relation) -> impl Iterator<Item = Column> {
    table.columns.iter().enumerate().map(|(position, column)| {
        let unit = unit_of(&data_type(column.kind)).filter(|_| position != table.epoch_column);
        Column {
            table: table.name.clone(),
            name: column.name.clone(),
            stored_table: table.name.clone(),
            time: unit.map(|unit| TimeColumn { position, null_flag: None, unit }),
            read_by: None,
        }
    })
}

fn columns_of_view(view: &StoredView) -> impl Iterator<Item = Column> {
    let cells = view.cells();
    view.columns.iter().enumerate().map(move |(place, column)| {
        let find = |wanted| cells.iter().position(|(cell, _)| *cell == wanted);
        let (position, null_flag) = (find(Cell::Key(place)).or(find(Cell::Value(place))), find(Cell::IsNull(place)));
        Column {
            table: view.name.clone(),
            name: column.name.clone(),
            stored_table: view.table.clone(),
            time: position.zip(unit_of(&column.data_type())).map(|(position, unit)| TimeColumn {
                position,
                null_flag,
                unit,
            }),
            read_by: view.read_by.clone(),
        }
    })
}

fn unit_of(values: &DataType) -> Option<TimeUnit> {
    match values {
        DataType::Int64 => Some(TimeUnit::Seconds),
        DataType::Timestamp(..) => Some(TimeUnit::Microseconds),
        DataType::Date32 => Some(TimeUnit::Days),
        _ => None,
    }
}

fn texts(values: impl Iterator<Item = Option<impl AsRef<str>>>) -> ArrayRef {
    Arc::new(StringArray::from_iter(values))
}

fn batch<const COLUMNS: usize>(columns: [(&str, ArrayRef); COLUMNS]) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))?)
}
