//! What a table looks like.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// The name, columns and key of a table. Every table also has a column `epoch`, which the ledger fills in.
///
/// ```
/// use weir_catalog::ledger::{ColumnType, TableSchema};
///
/// let bills = TableSchema::new("bills")
///     .key("account", ColumnType::BigInt)
///     .column("charge", ColumnType::Numeric { scale: 12 });
/// assert!(bills.validate().is_ok());
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSchema {
    /// The table's name in SQL.
    pub name: String,
    /// The columns, key first.
    pub columns: Vec<ColumnSchema>,
    /// How many of the leading columns form the key. A table without a key is append-only.
    pub key_columns: usize,
    /// Whether rows can be deleted. If so, the table's `_changes` has one more column, `deleted`.
    pub deletes: bool,
}

/// One column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSchema {
    /// The column's name in SQL.
    pub name: String,
    /// What it holds.
    pub kind: ColumnType,
    /// Whether it may be null.
    pub nullable: bool,
}

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnType {
    /// `BIGINT`: a signed 64-bit integer.
    BigInt,
    /// `NUMERIC(38, scale)`, written and read as an integer number of 10^-scale.
    Numeric {
        /// Digits after the point, at most 38.
        scale: u8,
    },
    /// `DOUBLE PRECISION`.
    Double,
    /// `TEXT`, in UTF-8.
    Text,
    /// `BYTEA`.
    Bytes,
    /// `BOOLEAN`.
    Boolean,
    /// `TIMESTAMPTZ`, in microseconds since 1970.
    Timestamp,
}

impl TableSchema {
    /// An append-only table without columns.
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), columns: Vec::new(), key_columns: 0, deletes: false }
    }

    /// Adds a column to the key.
    ///
    /// # Panics
    /// If a column outside the key was added before: rows are written in the order of the columns, key first.
    #[must_use]
    pub fn key(mut self, name: impl Into<String>, kind: ColumnType) -> Self {
        assert_eq!(
            self.columns.len(),
            self.key_columns,
            "the key of `{}` must come before its other columns",
            self.name
        );
        self.key_columns += 1;
        self.column(name, kind)
    }

    /// Adds a column that is never null.
    #[must_use]
    pub fn column(mut self, name: impl Into<String>, kind: ColumnType) -> Self {
        self.columns.push(ColumnSchema { name: name.into(), kind, nullable: false });
        self
    }

    /// Adds a column that may be null.
    #[must_use]
    pub fn nullable(mut self, name: impl Into<String>, kind: ColumnType) -> Self {
        self.columns.push(ColumnSchema { name: name.into(), kind, nullable: true });
        self
    }

    /// Allows deletes.
    #[must_use]
    pub fn with_deletes(mut self) -> Self {
        self.deletes = true;
        self
    }

    /// Whether a row replaces the earlier row with its key.
    pub fn is_keyed(&self) -> bool {
        self.key_columns > 0
    }

    /// This schema, and each that it may have come from by adding nullable columns at the end.
    pub(super) fn narrowings(&self) -> impl Iterator<Item = Cow<'_, TableSchema>> {
        std::iter::successors(Some(Cow::Borrowed(self)), |wider| {
            let (_, columns) = wider.columns.split_last().filter(|(last, _)| last.nullable)?;
            Some(Cow::Owned(TableSchema { name: self.name.clone(), columns: columns.to_vec(), ..*self }))
        })
    }

    /// Checks that a job may declare this table.
    pub fn validate(&self) -> Result<(), String> {
        check_name(&self.name)?;
        if self.name.ends_with("_changes") || OWN_TABLES.contains(&self.name.as_str()) {
            return Err("the ledger uses that name itself; choose another".into());
        }
        if self.columns.is_empty() || self.key_columns > self.columns.len() {
            return Err("it needs at least one column, and all of its key".into());
        }
        if self.deletes && !self.is_keyed() {
            return Err("only a table with a key can have deletes".into());
        }
        (0..self.columns.len()).try_for_each(|position| self.validate_column(position))
    }

    fn validate_column(&self, position: usize) -> Result<(), String> {
        let ColumnSchema { name, kind, nullable } = &self.columns[position];
        check_name(name)?;
        let problem = if name == "epoch" || (self.deletes && name == "deleted") {
            "has a name that the ledger uses itself; choose another"
        } else if self.columns[..position].iter().any(|earlier| earlier.name == *name) {
            "appears twice"
        } else if matches!(kind, ColumnType::Numeric { scale } if *scale > 38) {
            "has a scale above 38"
        } else if position < self.key_columns && (*nullable || *kind == ColumnType::Double) {
            "is in the key, so it can be neither nullable nor a float"
        } else {
            return Ok(());
        };
        Err(format!("column `{name}` {problem}"))
    }

    /// That of [`LOG_GAPS`], which has no files: the catalog gives all its rows.
    pub fn of_log_gaps() -> Self {
        Self::new(LOG_GAPS)
            .column("topic", ColumnType::Text)
            .column("log_partition", ColumnType::BigInt)
            .column("first_offset", ColumnType::BigInt)
            .column("next_offset", ColumnType::BigInt)
    }

    /// The ledger's own tables.
    pub(super) fn built_in() -> [Self; 2] {
        let offsets = Self::new(EPOCH_OFFSETS)
            .column("topic", ColumnType::Text)
            .column("log_partition", ColumnType::BigInt)
            .column("next_offset", ColumnType::BigInt);
        [Self::new(EPOCHS).column("committed_at", ColumnType::Timestamp), offsets]
    }
}

/// The table of committed epochs.
pub const EPOCHS: &str = "epochs";
/// The table of the log offsets that each epoch covers.
pub const EPOCH_OFFSETS: &str = "epoch_offsets";
/// The table in which a job in SQL lists its views. It has one row, with all of them as a JSON array.
pub const DIRECTORY: &str = "weir_sql_views";
/// The table of the log offsets that were passed over after a loss.
pub const LOG_GAPS: &str = "log_gaps";
/// The tables that the ledger itself keeps for every job.
pub const OWN_TABLES: [&str; 3] = [EPOCHS, EPOCH_OFFSETS, LOG_GAPS];

/// PostgreSQL's clients expect names of at most 63 bytes, and `_changes` takes 8.
const LONGEST_NAME: usize = 55;

fn check_name(name: &str) -> Result<(), String> {
    let plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if plain && name.len() <= LONGEST_NAME && name.starts_with(|first: char| first.is_ascii_lowercase()) {
        return Ok(());
    }
    Err(format!("`{name}` must be 1 to {LONGEST_NAME} small letters, digits and underscores, starting with a letter"))
}
