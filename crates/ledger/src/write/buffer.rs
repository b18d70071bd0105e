//! Rows on their way into a transaction.

use std::sync::Arc;

use weir_catalog::ledger::{ColumnType, TableSchema};

use crate::column::{Column, Values};
use crate::error::RowError;
use crate::file::{epoch_position, stored_columns};

/// The longest `TEXT` or `BYTEA` value.
const LONGEST_STRING: usize = 4 << 20;
/// Keeps string offsets and row numbers within 32 bits.
const MOST_STRING_BYTES: usize = 1 << 30;
const MOST_ROWS: usize = 1 << 30;

/// The rows that one transaction writes to one table. Of several with the same key, the last wins.
///
/// ```
/// use weir_ledger::{ColumnType, RowBuffer, TableSchema};
///
/// let schema = TableSchema::new("stock").key("item", ColumnType::Text).column("count", ColumnType::BigInt);
/// let mut buffer = RowBuffer::new(schema);
/// buffer.upsert().text("fuse").integer(12).finish()?;
/// assert!(buffer.upsert().text("fuse").text("twelve").finish().is_err());
/// assert_eq!(buffer.rows(), 1);
/// # Ok::<(), weir_ledger::RowError>(())
/// ```
#[derive(Clone, Debug)]
pub struct RowBuffer {
    schema: Arc<TableSchema>,
    /// The stored columns, but for the epoch.
    columns: Vec<Column>,
    rows: usize,
}

impl RowBuffer {
    /// An empty buffer. The table must be declared, with this very schema, before the rows are prepared.
    pub fn new(schema: impl Into<Arc<TableSchema>>) -> Self {
        let schema = schema.into();
        let columns = stored_columns(&schema).take(epoch_position(&schema)).map(|(_, kind)| Column::empty(kind));
        Self { columns: columns.collect(), schema, rows: 0 }
    }

    /// Starts a row that is added, or that replaces the one with its key. Give a value for every column, in order.
    #[inline]
    pub fn upsert(&mut self) -> Row<'_> {
        Row { expected: self.schema.columns.len(), buffer: self, given: 0, deletes: false, problem: None }
    }

    /// Starts to delete a row. Give a value for every column of the key, in order.
    pub fn delete(&mut self) -> Row<'_> {
        let problem = (!self.schema.deletes).then_some(Problem::NoDeletes);
        Row { expected: self.schema.key_columns, buffer: self, given: 0, deletes: true, problem }
    }

    /// The table's schema.
    pub fn schema(&self) -> &Arc<TableSchema> {
        &self.schema
    }

    /// How many rows were written, counting every write of a key.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The memory that the rows take.
    pub fn bytes(&self) -> usize {
        self.columns.iter().map(Column::bytes).sum()
    }

    /// Forgets the rows, and keeps their memory for the next.
    pub fn clear(&mut self) {
        self.truncate(0);
    }

    /// Forgets the rows, and keeps about as much memory as they took, so that one large epoch is not paid for ever.
    pub fn recycle(&mut self) {
        self.columns.iter_mut().for_each(Column::shrink);
        self.clear();
    }

    /// Moves the rows into a new buffer.
    #[must_use]
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(Arc::clone(&self.schema)))
    }

    pub(crate) fn columns(&self) -> &[Column] {
        &self.columns
    }

    #[cold]
    fn truncate(&mut self, rows: usize) {
        self.columns.iter_mut().for_each(|column| column.truncate(rows));
        self.rows = rows;
    }
}

/// A row being written. Mistakes are reported by [`Row::finish`], without which the row is dropped.
#[must_use = "a row is dropped unless it is finished"]
pub struct Row<'a> {
    buffer: &'a mut RowBuffer,
    expected: usize,
    given: usize,
    deletes: bool,
    problem: Option<Problem>,
}

#[derive(Clone, Copy)]
enum Problem {
    NoDeletes,
    Full,
    Count,
    Cell(usize, &'static str),
}

impl Row<'_> {
    /// Gives a `BIGINT`.
    #[inline(always)]
    pub fn integer(&mut self, value: i64) -> &mut Self {
        match self.next_column() {
            Some((ColumnType::BigInt, Values::Integers(values))) => values.push(value),
            _ => self.refuse("an integer"),
        }
        self
    }

    /// Gives a `NUMERIC` without its point: 150 is 1.50 in a column of scale 2. It may have up to 38 digits.
    #[inline(always)]
    pub fn numeric(&mut self, value: i128) -> &mut Self {
        const LIMIT: u128 = 10u128.pow(38);
        match self.next_column() {
            Some((_, Values::Numerics(values))) if value.unsigned_abs() < LIMIT => values.push(value),
            Some((_, Values::Numerics(_))) => self.refuse("a number of more than 38 digits"),
            _ => self.refuse("a numeric"),
        }
        self
    }

    /// Gives a `DOUBLE PRECISION`.
    #[inline]
    pub fn double(&mut self, value: f64) -> &mut Self {
        match self.next_column() {
            Some((_, Values::Doubles(values))) => values.push(value),
            _ => self.refuse("a float"),
        }
        self
    }

    /// Gives a `BOOLEAN`.
    #[inline]
    pub fn boolean(&mut self, value: bool) -> &mut Self {
        match self.next_column() {
            Some((_, Values::Booleans(values))) => values.push(value),
            _ => self.refuse("a boolean"),
        }
        self
    }

    /// Gives a `TIMESTAMPTZ`, in microseconds since 1970.
    #[inline]
    pub fn timestamp(&mut self, microseconds: i64) -> &mut Self {
        match self.next_column() {
            Some((ColumnType::Timestamp, Values::Integers(values))) => values.push(microseconds),
            _ => self.refuse("a timestamp"),
        }
        self
    }

    /// Gives a `TEXT` of up to 4 MiB.
    pub fn text(&mut self, value: &str) -> &mut Self {
        self.string(ColumnType::Text, value.as_bytes(), "text")
    }

    /// Gives a `BYTEA` of up to 4 MiB.
    pub fn bytes(&mut self, value: &[u8]) -> &mut Self {
        self.string(ColumnType::Bytes, value, "bytes")
    }

    /// Gives a `NULL`.
    pub fn null(&mut self) -> &mut Self {
        let position = self.given;
        if self.next_column().is_some() && self.buffer.schema.columns[position].nullable {
            self.buffer.columns[position].push_null();
        } else {
            self.refuse("a null");
        }
        self
    }

    /// Adds the row to the buffer, if it suits the table.
    #[inline]
    pub fn finish(&mut self) -> Result<(), RowError> {
        if self.problem.is_some() || self.given != self.expected || self.buffer.rows == MOST_ROWS {
            return Err(self.error());
        }
        if self.buffer.schema.deletes {
            self.mark_deleted();
        }
        self.buffer.rows += 1;
        self.given = 0;
        Ok(())
    }

    fn mark_deleted(&mut self) {
        let (deleted, declared) = self.buffer.columns.split_last_mut().expect("there is a column for deletes");
        declared[self.given..].iter_mut().for_each(Column::push_null);
        let Values::Booleans(deleted) = &mut deleted.values else { unreachable!("`deleted` is a boolean") };
        deleted.push(self.deletes);
    }

    #[inline]
    fn next_column(&mut self) -> Option<(ColumnType, &mut Values)> {
        let position = self.given;
        self.given += 1;
        let buffer = &mut *self.buffer;
        (position < self.expected).then(|| (buffer.schema.columns[position].kind, &mut buffer.columns[position].values))
    }

    fn string(&mut self, kind: ColumnType, value: &[u8], description: &'static str) -> &mut Self {
        match self.next_column() {
            Some((expected, Values::Strings(strings))) if expected == kind => {
                if value.len() > LONGEST_STRING {
                    self.refuse("more than 4 MiB");
                } else if strings.data.len() > MOST_STRING_BYTES {
                    self.problem.get_or_insert(Problem::Full);
                } else {
                    strings.push(value);
                }
            }
            _ => self.refuse(description),
        }
        self
    }

    #[cold]
    fn refuse(&mut self, given: &'static str) {
        let problem = if self.given > self.expected { Problem::Count } else { Problem::Cell(self.given - 1, given) };
        self.problem.get_or_insert(problem);
    }

    #[cold]
    fn error(&self) -> RowError {
        let schema = &self.buffer.schema;
        let otherwise = if self.given == self.expected { Problem::Full } else { Problem::Count };
        let problem = match self.problem.unwrap_or(otherwise) {
            Problem::NoDeletes => "the table was declared without deletes".into(),
            Problem::Full => "the transaction is too large; use more writers, or shorter epochs".into(),
            Problem::Count => format!("it needs {} values, and was given {}", self.expected, self.given),
            Problem::Cell(position, given) => {
                let column = &schema.columns[position];
                format!("column `{}` ({:?}) cannot hold {given}", column.name, column.kind)
            }
        };
        RowError { table: schema.name.clone(), problem }
    }
}

impl Drop for Row<'_> {
    #[inline]
    fn drop(&mut self) {
        if self.given > 0 {
            self.buffer.truncate(self.buffer.rows);
        }
    }
}
