//! From Parquet to columns.

use std::sync::Arc;

use bytes::Bytes;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescriptor;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{ColumnType, TableSchema};

use super::encode::field;
use super::{Chunk, Listed, epoch_position, stored_columns};
use crate::column::{Column, Pick, Strings, Values};
use crate::error::ReadError;

/// A file in memory, whose columns are decoded when first needed.
pub(crate) struct OpenFile {
    encoded: Encoded,
    rows: usize,
    constant_epoch: Option<Epoch>,
    columns: Vec<Option<Column>>,
}

enum Encoded {
    Nothing,
    Whole(SerializedFileReader<Bytes>),
    /// The bytes from `start` on, as far as they were needed.
    Part {
        bytes: Bytes,
        start: usize,
        chunks: Arc<[Chunk]>,
    },
}

impl OpenFile {
    /// `bytes` are what [`Listed::bytes_of`] asks for to decode the columns at `positions`.
    pub fn new(schema: &TableSchema, listed: &Listed, positions: &[usize], bytes: Bytes) -> Result<Self, ReadError> {
        let Listed { file, chunks } = listed;
        let constant_epoch = (file.epochs.first == file.epochs.last).then_some(file.epochs.first);
        let columns = epoch_position(schema) + usize::from(constant_epoch.is_none());
        let (encoded, is_as_listed) = if positions.is_empty() {
            (Encoded::Nothing, true)
        } else if chunks.is_empty() {
            let parquet = SerializedFileReader::new(bytes)?;
            let is_as_listed = matches!(parquet.metadata().row_groups(),
                [only] if only.num_rows() as u64 == file.rows && only.num_columns() == columns);
            (Encoded::Whole(parquet), is_as_listed)
        } else {
            let start = listed.bytes_of(positions).start as usize;
            (Encoded::Part { bytes, start, chunks: Arc::clone(chunks) }, chunks.len() == columns)
        };
        if !is_as_listed {
            return Err(ReadError::Undecodable(format!("{file:?} is not what the catalog says it is")));
        }
        let columns = stored_columns(schema).map(|_| None).collect();
        Ok(Self { encoded, rows: file.rows as usize, constant_epoch, columns })
    }

    /// Stands in for a file with these stored columns.
    pub fn of_columns(stored: Vec<Column>) -> Self {
        let rows = stored[0].len();
        Self { encoded: Encoded::Nothing, rows, constant_epoch: None, columns: stored.into_iter().map(Some).collect() }
    }

    pub fn rows(&self) -> usize {
        self.rows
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
        Ok(Self { encoded: Encoded::Nothing, rows: rows.len(), constant_epoch: None, columns })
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
                let (name, kind) = stored_columns(schema).nth(position).expect("the position is that of a column");
                match &self.encoded {
                    Encoded::Nothing => unreachable!("a file without bytes has all the columns that it needs"),
                    Encoded::Whole(parquet) => {
                        decode(parquet.get_row_group(0)?.get_column_reader(position)?, kind, self.rows)?
                    }
                    Encoded::Part { bytes, start, chunks } => {
                        let chunk = &chunks[position];
                        let bytes =
                            || bytes.slice(chunk.bytes.start as usize - start..chunk.bytes.end as usize - start);
                        match (chunk.constant(), kind) {
                            (Some(value), ColumnType::Numeric { .. }) => {
                                Values::Numerics(vec![value.into(); self.rows]).into()
                            }
                            (Some(value), _) => Values::Integers(vec![value; self.rows]).into(),
                            (None, _) => decode(chunk_reader(name, kind, chunk, bytes(), self.rows)?, kind, self.rows)?,
                        }
                    }
                }
            }
        };
        Ok(self.columns[position].insert(column))
    }
}

/// Makes up what the footer would say of a column.
fn chunk_reader(
    name: &str,
    kind: ColumnType,
    chunk: &Chunk,
    bytes: Bytes,
    rows: usize,
) -> Result<ColumnReader, ReadError> {
    let field = Arc::new(field(name, kind, chunk.is_integers, chunk.has_nulls)?);
    let column = Arc::new(ColumnDescriptor::new(field, chunk.has_nulls.into(), 0, name.into()));
    let metadata = ColumnChunkMetaData::builder(Arc::clone(&column))
        .set_num_values(rows as i64)
        .set_data_page_offset(0)
        .set_total_compressed_size(bytes.len() as i64)
        .build()?;
    Ok(get_column_reader(column, Box::new(SerializedPageReader::new(Arc::new(bytes), &metadata, rows, None)?)))
}

fn decode(reader: ColumnReader, kind: ColumnType, rows: usize) -> Result<Column, ReadError> {
    let column = |values, nulls| Ok(Column { values, nulls });
    match (reader, kind) {
        (ColumnReader::Int64ColumnReader(reader), ColumnType::BigInt | ColumnType::Timestamp) => {
            let (values, nulls) = read_values(reader, rows, 0)?;
            column(Values::Integers(values), nulls)
        }
        (ColumnReader::Int64ColumnReader(reader), ColumnType::Numeric { .. }) => {
            let (values, nulls) = read_values(reader, rows, 0)?;
            column(Values::Numerics(values.into_iter().map(i128::from).collect()), nulls)
        }
        (ColumnReader::FixedLenByteArrayColumnReader(reader), ColumnType::Numeric { .. }) => {
            let (values, nulls) = read_values(reader, rows, vec![0; 16].into())?;
            let values = values.iter().map(|value| value.data().try_into().map(i128::from_be_bytes));
            let values = values.collect::<Result<_, _>>().map_err(|error| ReadError::Undecodable(error.to_string()))?;
            column(Values::Numerics(values), nulls)
        }
        (ColumnReader::DoubleColumnReader(reader), ColumnType::Double) => {
            let (values, nulls) = read_values(reader, rows, 0.0)?;
            column(Values::Doubles(values), nulls)
        }
        (ColumnReader::BoolColumnReader(reader), ColumnType::Boolean) => {
            let (values, nulls) = read_values(reader, rows, false)?;
            column(Values::Booleans(values), nulls)
        }
        (ColumnReader::ByteArrayColumnReader(reader), ColumnType::Text | ColumnType::Bytes) => {
            let (values, nulls) = read_values(reader, rows, Bytes::new().into())?;
            let mut strings = Strings::default();
            values.iter().for_each(|value| strings.push(value.data()));
            column(Values::Strings(strings), nulls)
        }
        _ => Err(ReadError::Undecodable(format!("a column is not of type {kind:?}"))),
    }
}

/// Reads a value for each row, with `zero` for a null, and the rows that are null.
fn read_values<T: DataType>(
    mut reader: ColumnReaderImpl<T>,
    rows: usize,
    zero: T::T,
) -> Result<(Vec<T::T>, Vec<u32>), ReadError> {
    let (mut values, mut levels) = (Vec::with_capacity(rows), Vec::new());
    let (rows_read, ..) = reader.read_records(rows, Some(&mut levels), None, &mut values)?;
    if rows_read != rows {
        return Err(ReadError::Undecodable(format!("a column has {rows_read} of {rows} rows")));
    }
    if values.len() == rows {
        return Ok((values, Vec::new()));
    }
    let mut present = values.into_iter();
    let values = levels.iter().map(|&level| (level == 1).then(|| present.next()).flatten().unwrap_or(zero.clone()));
    Ok((values.collect(), (0..).zip(&levels).filter(|(_, level)| **level == 0).map(|(row, _)| row).collect()))
}
