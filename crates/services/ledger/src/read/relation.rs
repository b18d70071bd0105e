//! Tables as readers see them.

use serde::{Deserialize, Serialize};
use weir_catalog::ledger::{ColumnSchema, ColumnType, EPOCH_OFFSETS, EPOCHS, OWN_TABLES, TableSchema};

use crate::file::{deleted_position, epoch_position};

/// Something that can be scanned: a table, the `_changes` of a keyed table, `epochs`, `epoch_offsets` or `log_gaps`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relation {
    /// Its name in SQL.
    pub name: String,
    /// Its columns, `epoch` among them.
    pub columns: Vec<ColumnSchema>,
    /// The columns that together tell its rows apart. Empty for an append-only table.
    pub key: Vec<usize>,
    /// Which column is `epoch`.
    pub epoch_column: usize,
    /// The column on which [`Scan::keys`](crate::Scan::keys) filters, if there is one.
    pub lookup_column: Option<usize>,
    pub(crate) table: String,
    pub(crate) is_changes: bool,
    /// Where each column is among the table's stored columns.
    pub(crate) stored: Vec<usize>,
}

impl Relation {
    /// Whether the rows of old epochs leave it.
    pub fn expires(&self) -> bool {
        self.is_changes
    }

    /// Whether a reader follows it by its epochs, and so must hear of those that were lost. A table without a key is its
    /// own list of changes. But the ledger's own are where a reader learns what was lost.
    pub fn lists_changes(&self) -> bool {
        self.is_changes || self.lookup_column.is_none() && !OWN_TABLES.contains(&self.table.as_str())
    }

    /// The relations that a table gives.
    pub(super) fn all_of(schema: &TableSchema) -> impl Iterator<Item = Self> {
        [Self::current(schema)].into_iter().chain(schema.is_keyed().then(|| Self::changes(schema)))
    }

    fn current(schema: &TableSchema) -> Self {
        let (epoch_column, key_columns) = match schema.name.as_str() {
            EPOCHS => (0, 1),
            EPOCH_OFFSETS => (0, 3),
            _ => (schema.columns.len(), schema.key_columns),
        };
        let (mut columns, mut stored) = (schema.columns.clone(), Vec::from_iter(0..schema.columns.len()));
        columns.insert(epoch_column, ColumnSchema { name: "epoch".into(), kind: ColumnType::BigInt, nullable: false });
        stored.insert(epoch_column, epoch_position(schema));
        Self {
            name: schema.name.clone(),
            columns,
            key: (0..key_columns).collect(),
            epoch_column,
            lookup_column: schema.is_keyed().then_some(0),
            table: schema.name.clone(),
            is_changes: false,
            stored,
        }
    }

    fn changes(schema: &TableSchema) -> Self {
        let mut changes = Self { name: format!("{}_changes", schema.name), is_changes: true, ..Self::current(schema) };
        changes.key.push(changes.epoch_column);
        if let Some(deleted) = deleted_position(schema) {
            changes.columns[schema.key_columns..schema.columns.len()]
                .iter_mut()
                .for_each(|value| value.nullable = true);
            changes.columns.push(ColumnSchema { name: "deleted".into(), kind: ColumnType::Boolean, nullable: false });
            changes.stored.push(deleted);
        }
        changes
    }
}
