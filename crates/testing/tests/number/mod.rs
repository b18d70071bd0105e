//! The simplest row.

use weir::ledger::{Cells, ColumnType, Row, TableSchema};

pub struct Number(pub u64);

impl Row for Number {
    fn schema() -> TableSchema {
        TableSchema::new("numbers").column("number", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0 as i64);
    }
}
