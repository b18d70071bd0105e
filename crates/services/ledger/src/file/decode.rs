//! From a file to columns.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{File, TableSchema};

use super::chunk::widen;
use super::released::Parquet;
use super::sections::{Kind, Sections};
use super::whole::ColumnReader;
use super::{Chunk, Contents, Lacking, Listed, epoch_position, stored_columns};
use crate::column::{Column, Pick, Values};
use crate::error::ReadError;

/// A file in memory, whose columns are decoded when first needed.
pub(crate) struct OpenFile {
    encoded: Encoded,
    lacking: Lacking,
    rows: usize,
    constant_epoch: Option<Epoch>,
    columns: Vec<Option<Column>>,
}

enum Encoded {
    Nothing,
    Released(Parquet),
    /// The bytes of each column.
    Whole(Vec<Bytes>),
    /// The bytes from `start` on, as far as they were needed.
    Part {
        bytes: Bytes,
        start: usize,
        chunks: Arc<[Chunk]>,
    },
}

impl Encoded {
    /// The bytes of a column, if they have been read.
    fn section(&self, position: usize) -> Option<&[u8]> {
        match self {
            Encoded::Nothing | Encoded::Released(_) => None,
            Encoded::Whole(sections) => sections.get(position).map(|bytes| &bytes[..]),
            Encoded::Part { bytes, start, chunks } => {
                let own = &chunks.get(position)?.bytes;
                bytes.get((own.start as usize).checked_sub(*start)?..)?.get(..own.len())
            }
        }
    }
}

impl OpenFile {
    /// `bytes` are what [`Listed::bytes_of`] asks for to decode the columns at `positions`.
    pub fn new(schema: &TableSchema, listed: &Listed, positions: &[usize], bytes: Bytes) -> Result<Self, ReadError> {
        let Listed { file, chunks, .. } = listed;
        let constant_epoch = (file.epochs.first == file.epochs.last).then_some(file.epochs.first);
        let (rows, mut columns) = (file.rows as usize, epoch_position(schema) + usize::from(constant_epoch.is_none()));
        let encoded = if positions.is_empty() {
            Some(Encoded::Nothing)
        } else if !chunks.is_empty() {
            let start = listed.bytes_of(positions).start as usize;
            let is_filled = chunks.len() == columns;
            columns = chunks.iter().filter(|chunk| !chunk.bytes.is_empty()).count();
            is_filled.then(|| Encoded::Part { bytes, start, chunks: Arc::clone(chunks) })
        } else if bytes.starts_with(Parquet::MAGIC) {
            Parquet::open(bytes, rows)?.inspect(|parquet| columns = parquet.columns()).map(Encoded::Released)
        } else {
            columns = Sections::count(&bytes)?;
            let (own_rows, sections) = Sections::of(&bytes, Kind::Whole, columns)?;
            (own_rows == rows).then(|| Encoded::Whole(sections.iter().map(|it| bytes.slice_ref(it)).collect()))
        };
        let encoded = encoded.ok_or_else(|| not_as_listed(file))?;
        let lacking = Lacking::new(schema, columns, constant_epoch.is_none())?;
        let columns = stored_columns(schema).map(|_| None).collect();
        Ok(Self { encoded, lacking, rows, constant_epoch, columns })
    }

    /// The file that a chain has for an `epoch`, with only the columns at `positions`, and perhaps only some `rows`.
    pub fn of_contents(
        schema: &TableSchema,
        epoch: Epoch,
        positions: &[usize],
        contents: Contents,
        rows: Option<Vec<Range<usize>>>,
    ) -> Self {
        let keep = |(position, (column, (_, kind))): (usize, (Column, _))| {
            positions.contains(&position).then(|| {
                let column = if let Some(rows) = &rows { column.select(rows.iter().cloned()) } else { column };
                widen(Cow::Owned(column), kind).into_owned()
            })
        };
        let columns =
            contents.columns.into_iter().zip(stored_columns(schema)).enumerate().map(keep).chain([None]).collect();
        let rows = rows.map_or(contents.rows, |rows| rows.iter().map(Range::len).sum());
        Self { encoded: Encoded::Nothing, lacking: Lacking::default(), rows, constant_epoch: Some(epoch), columns }
    }

    /// Stands in for a file with these stored columns.
    pub fn of_columns(stored: Vec<Column>) -> Self {
        let rows = stored[0].len();
        Self {
            encoded: Encoded::Nothing,
            lacking: Lacking::default(),
            rows,
            constant_epoch: None,
            columns: stored.into_iter().map(Some).collect(),
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The memory that its columns take, if it has nothing more to decode.
    pub fn decoded_bytes(&self) -> Option<u64> {
        matches!(self.encoded, Encoded::Nothing)
            .then(|| self.columns.iter().flatten().map(|it| it.bytes() as u64).sum())
    }

    /// Stands in for a file with only some of these `rows`, and only the columns at `positions`.
    pub fn part(mut self, schema: &TableSchema, rows: &[usize], positions: &[usize]) -> Result<Self, ReadError> {
        let part = |(position, (_, kind))| {
            let keep = || {
                let (mut column, picks) =
                    (Column::empty(kind), rows.iter().map(|&row| Pick { source: 0, row: row as u32 }));
                column.gather(&[self.load(schema, position)?], picks);
                Ok(column)
            };
            positions.contains(&position).then(keep).transpose()
        };
        let columns = stored_columns(schema).enumerate().map(part).collect::<Result<_, ReadError>>()?;
        Ok(Self {
            encoded: Encoded::Nothing,
            lacking: Lacking::default(),
            rows: rows.len(),
            constant_epoch: None,
            columns,
        })
    }

    /// A stored column, if it has been [loaded](Self::load).
    pub fn loaded(&self, position: usize) -> Option<&Column> {
        self.columns[position].as_ref()
    }

    /// Decodes a stored column, unless that was done before.
    pub fn load(&mut self, schema: &TableSchema, position: usize) -> Result<&Column, ReadError> {
        let column = match (self.columns[position].take(), self.constant_epoch) {
            (Some(column), _) => column,
            (None, Some(epoch)) if position == epoch_position(schema) => {
                Values::Integers(vec![epoch.0 as i64; self.rows]).into()
            }
            (None, _) => {
                let (_, kind) = stored_columns(schema).nth(position).expect("the position is that of a column");
                let Some(place) = self.lacking.place_of(position) else {
                    return Ok(self.columns[position].insert(Column::nulls(kind, self.rows)));
                };
                let column = match &self.encoded {
                    Encoded::Released(parquet) => parquet.column(place, kind, self.rows)?,
                    Encoded::Part { chunks, .. } if let Some(value) = chunks[position].constant() => {
                        Values::Integers(vec![value; self.rows]).into()
                    }
                    encoded => {
                        // Chunks have been filled up. A column refers only to those before the gap.
                        let section = if matches!(encoded, Encoded::Part { .. }) { position } else { place };
                        ColumnReader { section: &|it| encoded.section(it), rows: self.rows }.take(section, kind)?
                    }
                };
                widen(Cow::Owned(column), kind).into_owned()
            }
        };
        Ok(self.columns[position].insert(column))
    }
}

fn not_as_listed(file: &File) -> ReadError {
    ReadError::Undecodable(format!("{file:?} is not what the catalog says it is"))
}
