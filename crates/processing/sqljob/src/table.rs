//! Writes a view's rows to its hidden table.

use anyhow::Result;
use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{Decimal128Type, Float64Type, Int64Type, TimestampMicrosecondType};
use weir::Destination;
use weir::ledger::{Cells, ColumnType, Ledger, Table};
use weir_sql::views::{Cell, StoredColumn, StoredView};

use crate::publish::Edits;

pub(crate) struct ViewTable {
    name: String,
    cells: Vec<(Cell, ColumnType)>,
    table: Table<Edits>,
}

impl ViewTable {
    pub fn new(ledger: &Ledger, view: &StoredView, is_staged: bool) -> ViewTable {
        let name = format!("{}table {}", if is_staged { "staged " } else { "" }, view.name);
        ViewTable { name, cells: view.cells(), table: ledger.table_of(view.schema()) }
    }
}

impl Destination<Edits> for ViewTable {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn has_key(&self) -> bool {
        true
    }

    fn write(&mut self, edits: &[Edits]) -> Result<()> {
        let buffer = &mut *self.table.buffer();
        for Edits(edits) in edits {
            let mut columns = edits.columns.clone();
            for &(cell, kind) in &self.cells {
                if let Cell::Key(column) | Cell::Value(column) = cell {
                    columns[column] = StoredColumn::store(&edits.columns[column], kind)?;
                }
            }
            for (row, &copy) in edits.weights.iter().enumerate() {
                let mut cells = if copy < 0 { buffer.delete() } else { buffer.upsert() };
                for &(cell, kind) in &self.cells {
                    match cell {
                        Cell::IsNull(column) => _ = cells.boolean(columns[column].is_null(row)),
                        Cell::Copy => _ = cells.integer(copy.abs()),
                        Cell::Value(_) if copy < 0 => break,
                        Cell::Value(column) if columns[column].is_null(row) => _ = cells.null(),
                        Cell::Key(column) | Cell::Value(column) => put(&mut cells, &columns[column], row, kind),
                    }
                }
                cells.finish()?;
            }
        }
        Ok(())
    }
}

/// `NULL` becomes the zero of its type, whatever Arrow has in its place.
fn put(cells: &mut Cells<'_>, values: &ArrayRef, row: usize, kind: ColumnType) {
    let row = Some(row).filter(|&row| values.is_valid(row));
    match kind {
        ColumnType::BigInt => cells.integer(row.map_or(0, |row| values.as_primitive::<Int64Type>().value(row))),
        ColumnType::Numeric { .. } => {
            cells.numeric(row.map_or(0, |it| values.as_primitive::<Decimal128Type>().value(it)))
        }
        ColumnType::Double => cells.double(row.map_or(0.0, |row| values.as_primitive::<Float64Type>().value(row))),
        ColumnType::Text => cells.text(row.map_or("", |row| values.as_string::<i32>().value(row))),
        ColumnType::Bytes => cells.bytes(row.map_or(&[], |row| values.as_binary::<i32>().value(row))),
        ColumnType::Boolean => cells.boolean(row.is_some_and(|row| values.as_boolean().value(row))),
        ColumnType::Timestamp => {
            cells.timestamp(row.map_or(0, |row| values.as_primitive::<TimestampMicrosecondType>().value(row)))
        }
    };
}
