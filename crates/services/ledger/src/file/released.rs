//! What 0.1.0 stored: Parquet files with one row group, and indexes that say nothing of their columns.

use bytes::Bytes;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::{FileReader, SerializedFileReader};
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, ColumnType, File};
use weir_released::catalog::ledger as released;

use super::Listed;
use crate::column::{Column, Strings, Values};
use crate::error::ReadError;

pub(super) struct Parquet(SerializedFileReader<Bytes>);

impl Parquet {
    pub const MAGIC: &[u8] = b"PAR1";

    /// `None` unless the file has so many `rows`.
    pub fn open(bytes: Bytes, rows: usize) -> Result<Option<Parquet>, ReadError> {
        let file = SerializedFileReader::new(bytes)?;
        let is_as_listed = matches!(file.metadata().row_groups(), [only] if only.num_rows() == rows as i64);
        Ok(is_as_listed.then_some(Parquet(file)))
    }

    pub fn columns(&self) -> usize {
        self.0.metadata().row_group(0).num_columns()
    }

    pub fn column(&self, position: usize, kind: ColumnType, rows: usize) -> Result<Column, ReadError> {
        decode(self.0.get_row_group(0)?.get_column_reader(position)?, kind, rows)
    }
}

pub(super) fn decode_index(bytes: &[u8]) -> postcard::Result<Vec<Listed>> {
    postcard::from_bytes(bytes).map(|files: Vec<_>| files.into_iter().map(converted).collect())
}

fn converted(old: released::File) -> Listed {
    let released::File { span, rows, tokens, first_rank, last_rank, string_bytes, epochs, is_index } = old;
    let span = Span { extent: ExtentId(span.extent.0), offset: span.offset, length: span.length };
    let tokens = Bounds { first: tokens.first, last: tokens.last };
    let epochs = Bounds { first: Epoch(epochs.first.0), last: Epoch(epochs.last.0) };
    File { span, rows, tokens, first_rank, last_rank, string_bytes, epochs, is_index, ranks: None, linked_rows: 0 }
        .into()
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
