//! Rows on their way into a transaction.

use std::borrow::Cow;
use std::sync::Arc;

use weir_catalog::ledger::{ColumnSchema, ColumnType, TableSchema};

use super::cells::{Cells, is_narrow};
use super::early::EarlyPart;
use super::parked::Parked;
use crate::column::Batch;
use crate::error::{ReadError, RowError};
use crate::file::{epoch_position, stored_columns};

/// The longest `TEXT` or `BYTEA` value.
const LONGEST_STRING: usize = 4 << 20;
/// A part ends with the row that takes it to one of these. That keeps string offsets and row numbers within 32 bits: a
/// part's keys are sorted all together, while other cells go a file at a time.
const FULL_KEY_BYTES: usize = 512 << 20;
const FULL_ROWS: usize = 1 << 30;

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
    /// The oldest rows, if they are in files of the ledger already.
    pub(super) early: Vec<EarlyPart>,
    /// The oldest parts. As a rule there is only one part, which is `cells`.
    pub(super) parked: Vec<Parked>,
    full: Vec<Cells>,
    /// The stored columns, but for the epoch.
    cells: Cells,
}

impl RowBuffer {
    /// An empty buffer. The table must be declared, with this very schema, before the rows are prepared.
    pub fn new(schema: impl Into<Arc<TableSchema>>) -> Self {
        let schema = schema.into();
        let kinds = stored_columns(&schema).take(epoch_position(&schema)).map(|(_, kind)| kind);
        Self { cells: Cells::new(kinds.collect()), schema, early: Vec::new(), parked: Vec::new(), full: Vec::new() }
    }

    /// Starts a row that is added, or that replaces the one with its key. Give a value for every column, in order.
    #[inline]
    pub fn upsert(&mut self) -> Row<'_> {
        self.end_part_if_full();
        let Self { schema, cells, .. } = self;
        Row { schema, cells, expected: &schema.columns, given: 0, deletes: false, problem: None }
    }

    /// Starts to delete a row. Give a value for every column of the key, in order.
    pub fn delete(&mut self) -> Row<'_> {
        self.end_part_if_full();
        let Self { schema, cells, .. } = self;
        let problem = (!schema.deletes).then_some(Problem::NoDeletes);
        Row { schema, cells, expected: &schema.columns[..schema.key_columns], given: 0, deletes: true, problem }
    }

    /// The table's schema.
    pub fn schema(&self) -> &Arc<TableSchema> {
        &self.schema
    }

    /// How many rows were written, counting every write of a key.
    pub fn rows(&self) -> usize {
        let parked = self.parked.iter().map(|part| part.rows).chain(self.early.iter().map(|part| part.rows));
        parked.chain(self.full.iter().map(Cells::rows)).sum::<usize>() + self.cells.rows()
    }

    /// The memory that the rows take.
    pub fn bytes(&self) -> usize {
        self.full.iter().map(Cells::bytes).sum::<usize>() + self.cells.bytes()
    }

    /// In how many parts the rows lie. There are several only if they were too many for one, or were [parked](crate::park).
    pub fn parts(&self) -> usize {
        self.parked.len() + self.full.len() + 1
    }

    /// Every row of one of its [parts](RowBuffer::parts) in the order of writing, for another store to take. If the table
    /// has deletes, a last column marks them.
    pub async fn batches(&self, part: usize) -> Result<impl Iterator<Item = Batch>, ReadError> {
        Ok(Cells::batches(self.part(part).await?))
    }

    /// Forgets the rows, and keeps their memory for the next.
    pub fn clear(&mut self) {
        self.early.clear();
        self.parked.clear();
        self.full.clear();
        self.cells.clear();
    }

    /// Forgets the rows, and keeps about as much memory as they took, so that one large epoch is not paid for ever.
    pub fn recycle(&mut self) {
        self.cells.shrink();
        self.clear();
    }

    pub(super) async fn part(&self, part: usize) -> Result<Cow<'_, Cells>, ReadError> {
        Ok(match self.parked.get(part) {
            Some(parked) => Cow::Owned(parked.fetch().await?),
            None => Cow::Borrowed(self.full.get(part - self.parked.len()).unwrap_or(&self.cells)),
        })
    }

    pub(super) fn take_from_memory(&mut self) -> Vec<Cells> {
        let last = (self.cells.rows() > 0).then(|| self.cells.take());
        self.full.drain(..).chain(last).collect()
    }

    #[inline]
    fn end_part_if_full(&mut self) {
        if self.cells.key_bytes >= FULL_KEY_BYTES || self.cells.rows() == FULL_ROWS {
            self.full.push(self.cells.take());
        }
    }
}

/// A row being written. Mistakes are reported by [`Row::finish`], without which the row is dropped.
#[must_use = "a row is dropped unless it is finished"]
pub struct Row<'a> {
    schema: &'a TableSchema,
    cells: &'a mut Cells,
    expected: &'a [ColumnSchema],
    given: usize,
    deletes: bool,
    problem: Option<Problem>,
}

#[derive(Clone, Copy)]
enum Problem {
    NoDeletes,
    Count,
    Cell(usize, &'static str),
}

impl Row<'_> {
    /// Gives a `BIGINT`.
    #[inline(always)]
    pub fn integer(&mut self, value: i64) -> &mut Self {
        self.word(ColumnType::BigInt, value, "an integer")
    }

    /// Gives a `NUMERIC` without its point: 150 is 1.50 in a column of scale 2. It may have up to 38 digits.
    #[inline(always)]
    pub fn numeric(&mut self, value: i128) -> &mut Self {
        match self.next_column() {
            Some(ColumnType::Numeric { .. }) if is_narrow(value) => self.cells.push_word(value as i64),
            Some(ColumnType::Numeric { .. }) if value.unsigned_abs() < 10u128.pow(38) => self.cells.push_wide(value),
            Some(ColumnType::Numeric { .. }) => self.refuse("a number of more than 38 digits"),
            _ => self.refuse("a numeric"),
        }
        self
    }

    /// Gives a `DOUBLE PRECISION`.
    #[inline]
    pub fn double(&mut self, value: f64) -> &mut Self {
        self.word(ColumnType::Double, value.to_bits() as i64, "a float")
    }

    /// Gives a `BOOLEAN`.
    #[inline]
    pub fn boolean(&mut self, value: bool) -> &mut Self {
        self.word(ColumnType::Boolean, value.into(), "a boolean")
    }

    /// Gives a `TIMESTAMPTZ`, in microseconds since 1970.
    #[inline]
    pub fn timestamp(&mut self, microseconds: i64) -> &mut Self {
        self.word(ColumnType::Timestamp, microseconds, "a timestamp")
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
        if self.next_column().is_some() && self.expected[position].nullable {
            self.cells.push_null(position);
        } else {
            self.refuse("a null");
        }
        self
    }

    /// Adds the row to the buffer, if it suits the table.
    #[inline]
    pub fn finish(&mut self) -> Result<(), RowError> {
        if self.problem.is_some() || self.given != self.expected.len() {
            return Err(self.error());
        }
        if self.schema.deletes {
            self.mark_deleted();
        }
        self.cells.finish_row();
        self.given = 0;
        Ok(())
    }

    fn mark_deleted(&mut self) {
        (self.given..self.schema.columns.len()).for_each(|position| self.cells.push_null(position));
        self.cells.push_word(self.deletes.into());
    }

    #[inline(always)]
    fn next_column(&mut self) -> Option<ColumnType> {
        self.given += 1;
        self.expected.get(self.given - 1).map(|column| column.kind)
    }

    #[inline(always)]
    fn word(&mut self, kind: ColumnType, word: i64, description: &'static str) -> &mut Self {
        if self.next_column() == Some(kind) {
            self.cells.push_word(word);
        } else {
            self.refuse(description);
        }
        self
    }

    fn string(&mut self, kind: ColumnType, value: &[u8], description: &'static str) -> &mut Self {
        if self.next_column() != Some(kind) {
            self.refuse(description);
        } else if value.len() > LONGEST_STRING {
            self.refuse("more than 4 MiB");
        } else {
            self.cells.key_bytes += if self.given <= self.schema.key_columns { value.len() } else { 0 };
            self.cells.push_string(value);
        }
        self
    }

    #[cold]
    fn refuse(&mut self, given: &'static str) {
        let problem =
            if self.given > self.expected.len() { Problem::Count } else { Problem::Cell(self.given - 1, given) };
        self.problem.get_or_insert(problem);
    }

    #[cold]
    fn error(&self) -> RowError {
        let (schema, expected) = (self.schema, self.expected.len());
        let problem = match self.problem.unwrap_or(Problem::Count) {
            Problem::NoDeletes => "the table was declared without deletes".into(),
            Problem::Count => format!("it needs {expected} values, and was given {}", self.given),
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
            self.cells.drop_unfinished_row();
        }
    }
}
