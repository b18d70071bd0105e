//! How the materialized views of a job in SQL lie in the ledger.
//!
//! A view may have any type, `NULL`s in its key and equal rows, and a table of the ledger may not. So each view has a hidden
//! table, and one more hidden table, the [`DIRECTORY`], says how to show those. It commits with them, so each epoch
//! has its own views, and its own reasons why some cannot be read.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use weir_dialect::{Result, SqlError, Type, from_own_text, to_text};
use weir_ledger::{ColumnType, Epoch, NO_VIEWS, ReadError, Snapshot, TableSchema, directory_row};
pub use weir_ledger::{DIRECTORY, directory_schema};

use crate::source::columns::data_type;
pub use crate::source::shown::{ViewScan, read_view};

/// Begins the names of the hidden tables.
pub const HIDDEN: &str = "weir_sql_";

/// The views of the epoch that `snapshot` shows. `None` unless the cluster has ever run a job in SQL.
pub async fn read_directory(snapshot: &Snapshot) -> Result<Option<Vec<StoredView>>, ReadError> {
    Ok(Directory::read(snapshot).await?.map(|directory| directory.views))
}

/// What the [`DIRECTORY`] says in one epoch.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub views: Vec<StoredView>,
    /// The epoch in which a job in Rust took over, whose tables may have the names of former views.
    pub emptied_in: Option<Epoch>,
}

impl Directory {
    pub async fn read(snapshot: &Snapshot) -> Result<Option<Directory>, ReadError> {
        if snapshot.relation(DIRECTORY).is_err() {
            return Ok(None);
        }
        let Some((text, epoch)) = directory_row(snapshot).await? else { return Ok(Some(Directory::default())) };
        let views = serde_json::from_slice(&text);
        let views = views.map_err(|_| ReadError::InvalidScan("a later release of Weir has listed the views"))?;
        Ok(Some(Directory { views, emptied_in: (text == NO_VIEWS.as_bytes()).then_some(epoch) }))
    }
}

/// The text of the [`DIRECTORY`]'s row.
pub fn write_directory<'a>(views: impl Iterator<Item = &'a StoredView>) -> serde_json::Result<String> {
    // Serde must not skip these fields itself: views also travel to the queries' processes, in a form without names.
    Ok(serde_json::to_string(&Vec::from_iter(views))?
        .replace(r#","changed_in":null"#, "")
        .replace(r#","key_may_be_null":false"#, "")
        .replace(r#","sources":[]"#, "")
        .replace(r#","read_by":null"#, ""))
}

/// One materialized view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredView {
    /// What queries call it.
    pub name: String,
    /// Its hidden table.
    pub table: String,
    /// In the order of its query.
    pub columns: Vec<StoredColumn>,
    /// The columns that tell its rows apart, if any do.
    pub key: Option<Vec<usize>>,
    /// What reading it gives in place of rows.
    pub problem: Option<SqlError>,
    /// The epoch in which it took the place of another view or a table of its name.
    #[serde(default)]
    pub changed_in: Option<u64>,
    /// Then its key is unique, but no primary key.
    #[serde(default)]
    pub key_may_be_null: bool,
    /// All that its rows come from. They are listed from cluster version 3 on.
    #[serde(default)]
    pub sources: Vec<StoredSource>,
    /// A sink or another view that reads it, in words. Only cluster version 3 has this, for the console of its release.
    #[serde(default)]
    pub read_by: Option<String>,
}

/// One source of a [`StoredView`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredSource {
    /// What the job's statements call it.
    pub name: String,
    /// Where its records are.
    pub topic: String,
    /// False if the view may lack records after the source's start.
    pub is_known: bool,
    /// Each partition, and where the source starts in it, or -1. Only the first view of a source has these.
    pub first_offsets: Vec<(u32, i64)>,
}

/// The rows of `weir.view_sources`.
pub fn view_sources(views: &[StoredView]) -> Result<RecordBatch> {
    let (mut rows, mut starts) = (Vec::new(), HashMap::new());
    for (view, source) in views.iter().flat_map(|view| view.sources.iter().map(move |source| (view, source))) {
        for &(partition, offset) in *starts.entry(&source.name).or_insert(&source.first_offsets) {
            let numbers = [Some(i64::from(partition)), (source.is_known && offset >= 0).then_some(offset)];
            rows.push(([&view.name, &source.name, &source.topic], numbers));
        }
    }
    let text = |at: usize| Arc::new(StringArray::from_iter_values(rows.iter().map(|row| row.0[at]))) as ArrayRef;
    let number = |at: usize| Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.1[at]))) as ArrayRef;
    let columns = [
        ("view", text(0)),
        ("source", text(1)),
        ("topic", text(2)),
        ("log_partition", number(0)),
        ("first_offset", number(1)),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))?)
}

/// One column of a [`StoredView`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredColumn {
    /// What queries call it.
    pub name: String,
    /// As in PostgreSQL's catalog.
    type_name: String,
    /// That of a `numeric`, if all of its values have the same.
    scale: Option<u8>,
}

/// What one column of a view's hidden table holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cell {
    /// A column of the view that is in the table's key. In place of `NULL` it has the zero of its type.
    Key(usize),
    /// Whether such a column is `NULL`.
    IsNull(usize),
    /// Counts equal rows, from 1. It ends the table's key.
    Copy,
    /// Any other column of the view.
    Value(usize),
}

impl StoredView {
    /// The columns of the view that are in the table's key.
    pub fn key_columns(&self) -> Vec<usize> {
        self.key.clone().unwrap_or_else(|| (0..self.columns.len()).collect())
    }

    /// The columns of its table.
    pub fn cells(&self) -> Vec<(Cell, ColumnType)> {
        let key = self.key_columns();
        let values = (0..self.columns.len()).filter(|column| !key.contains(column));
        (key.iter().map(|&column| (Cell::Key(column), self.columns[column].stored_as(true))))
            .chain(key.iter().map(|&column| (Cell::IsNull(column), ColumnType::Boolean)))
            .chain([(Cell::Copy, ColumnType::BigInt)])
            .chain(values.map(|column| (Cell::Value(column), self.columns[column].stored_as(false))))
            .collect()
    }

    /// That of its table.
    pub fn schema(&self) -> TableSchema {
        let add = |table: TableSchema, (place, (cell, kind))| match cell {
            Cell::Value(_) => table.nullable(format!("c{place}"), kind),
            _ => table.key(format!("c{place}"), kind),
        };
        self.cells().into_iter().enumerate().fold(TableSchema::new(&self.table), add).with_deletes()
    }
}

impl StoredColumn {
    /// `None` if the ledger cannot hold such values.
    pub fn new(name: &str, values: &DataType) -> Option<StoredColumn> {
        let type_name = Type::of(values).filter(|kind| !matches!(kind, Type::Array(_)))?.short_name().to_owned();
        let scale = if let DataType::Decimal128(_, scale) = *values { Some(scale.try_into().ok()?) } else { None };
        Some(StoredColumn { name: name.to_owned(), type_name, scale })
    }

    /// Turns `values` into those of a cell of this `kind`.
    pub fn store(values: &ArrayRef, kind: ColumnType) -> Result<ArrayRef> {
        match kind {
            ColumnType::Text if *values.data_type() != DataType::Utf8 => to_text(values),
            _ => Ok(cast(values, &data_type(kind))?),
        }
    }

    /// Turns them back.
    pub(crate) fn show(&self, stored: &ArrayRef) -> Result<ArrayRef> {
        match stored.data_type() {
            DataType::Utf8 if self.kind() != Type::Text => from_own_text(stored, self.kind()),
            _ => Ok(cast(stored, &self.data_type())?),
        }
    }

    pub(crate) fn data_type(&self) -> DataType {
        self.scale.map_or_else(|| self.kind().data_type(), |scale| data_type(ColumnType::Numeric { scale }))
    }

    fn kind(&self) -> Type {
        let mut kinds = Type::ALL.into_iter().chain([Type::Json, Type::Jsonb]);
        kinds.find(|kind| kind.short_name() == self.type_name).unwrap_or(Type::Text)
    }

    fn stored_as(&self, is_key: bool) -> ColumnType {
        match self.kind() {
            Type::Numeric if let Some(scale) = self.scale => ColumnType::Numeric { scale },
            Type::SmallInt | Type::Integer | Type::BigInt | Type::Oid => ColumnType::BigInt,
            Type::Date | Type::Time | Type::Timestamp => ColumnType::BigInt,
            Type::Real | Type::Double if !is_key => ColumnType::Double,
            Type::TimestampTz => ColumnType::Timestamp,
            Type::Boolean => ColumnType::Boolean,
            Type::Bytes => ColumnType::Bytes,
            _ => ColumnType::Text,
        }
    }
}
