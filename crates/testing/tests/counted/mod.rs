//! The table that the tests' counting jobs write.

use weir::ledger::{Cells, ColumnType, Row, TableSchema};

/// A number, and how often it has come.
pub struct Counted(pub u64, pub i64);

impl Row for Counted {
    fn schema() -> TableSchema {
        TableSchema::new("counts").key("number", ColumnType::BigInt).column("count", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0 as i64).integer(self.1);
    }
}
