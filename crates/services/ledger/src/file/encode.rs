//! From columns to Parquet.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Encoding, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::data_type::{BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, Int64Type};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::Type;
use weir_catalog::Tokenizer;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, ColumnType, TableSchema};

use super::{Chunk, delta, epoch_position, stored_columns};
use crate::column::{Column, Element, Strings, Values};
use crate::order::{rank, ranks_of, token};

/// A lookup reads one whole file of each run, and each file costs the catalog an entry until it is indexed.
pub(crate) const FILE_ROWS: usize = 16 * 1024;
/// A file also ends once its strings are this long.
pub(crate) const FILE_STRING_BYTES: usize = 1 << 20;
/// Parquet allows a decimal in 64 bits up to this precision.
const NARROW_DIGITS: u8 = 18;

/// A file that is yet to be written.
pub(crate) struct EncodedFile {
    pub bytes: Bytes,
    pub rows: usize,
    pub tokens: Bounds<u32>,
    pub first_rank: u64,
    pub last_rank: u64,
    pub string_bytes: u64,
    pub epochs: Bounds<Epoch>,
    pub ranks: Option<Bounds<u64>>,
    pub chunks: Vec<Chunk>,
}

/// Encodes stored columns as one file. They may lack the epoch. A narrow numeric outside the key may be an integer.
pub(crate) fn encode(schema: &TableSchema, mut columns: Vec<Column>, tokenizer: &Tokenizer) -> EncodedFile {
    let rows = columns[0].len();
    let epochs = columns.get(epoch_position(schema)).and_then(|epochs| {
        Bounds::around(i64::all(&epochs.values).iter().map(|&epoch| Bounds::only(Epoch(epoch as u64))))
    });
    // A writer's files, which lack the epoch, are merged before anything asks for the ranges of their columns.
    let (is_merged, epochs) = (epochs.is_some(), epochs.unwrap_or_default());
    if epochs.first == epochs.last {
        columns.truncate(epoch_position(schema));
    }
    let token = |row| if schema.is_keyed() { token(&columns[0].value(row), tokenizer) } else { 0 };
    let tokens = Bounds { first: token(0), last: token(rows - 1) };
    let rest_of_key = Vec::from_iter(columns[..schema.key_columns].iter().skip(1));
    let [first_rank, last_rank] = [0, rows - 1].map(|row| rank(&rest_of_key, row, tokenizer));
    let string_bytes = columns.iter().map(|column| column.string_bytes(0..rows) as u64).sum();
    let ranks = if let [only] = rest_of_key[..] { range_of(only).map(ranks_of) } else { None };
    columns.iter_mut().zip(stored_columns(schema)).for_each(|(column, (_, kind))| narrow(column, kind));
    let mut chunks = Vec::from_iter(columns.iter().filter(|_| is_merged).map(describe));
    let bytes = write_parquet(schema, columns, &mut chunks).expect("valid columns can be encoded in memory");
    // Files wait until their lengths add up to an append. Rows that are alike fill almost none of the room made for them.
    let bytes = bytes.into_boxed_slice().into();
    EncodedFile { bytes, rows, tokens, first_rank, last_rank, string_bytes, epochs, ranks, chunks }
}

fn range_of(column: &Column) -> Option<Bounds<i64>> {
    let Values::Integers(values) = &column.values else { return None };
    Bounds::around(values.iter().copied().map(Bounds::only))
}

fn describe(column: &Column) -> Chunk {
    let values = range_of(column);
    Chunk { bytes: 0..0, is_integers: values.is_some(), has_nulls: !column.nulls.is_empty(), values }
}

/// Notes in `chunks` where their columns lie.
fn write_parquet(schema: &TableSchema, columns: Vec<Column>, chunks: &mut [Chunk]) -> Result<Vec<u8>> {
    let mut properties = WriterProperties::builder()
        .set_created_by("weir".into())
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_dictionary_enabled(false)
        .set_write_batch_size(FILE_ROWS);
    let mut fields = Vec::new();
    for (column, (name, kind)) in columns.iter().zip(stored_columns(schema)) {
        let is_integers = matches!(column.values, Values::Integers(_));
        fields.push(Arc::new(field(name, kind, is_integers, !column.nulls.is_empty())?));
        properties = choose_encoding(properties, name, column);
    }
    let message = Type::group_type_builder(&schema.name).with_fields(fields).build()?;
    let output = Vec::with_capacity(1024 + columns.iter().map(Column::bytes).sum::<usize>() * 2 / 3);
    let mut file = SerializedFileWriter::new(output, Arc::new(message), Arc::new(properties.build()))?;
    let descriptions = file.schema_descr().columns().to_vec();
    let mut group = file.next_row_group()?;
    for (column, description) in columns.into_iter().zip(descriptions) {
        if let Values::Integers(values) = &column.values
            && column.nulls.is_empty()
            && !looks_random(values)
        {
            delta::append(&mut group, description, values)?;
            continue;
        }
        let mut writer = group.next_column()?.expect("there is a field for each column");
        write_column(&mut writer, column)?;
        writer.close()?;
    }
    for (chunk, written) in chunks.iter_mut().zip(group.close()?.columns()) {
        let (start, length) = written.byte_range();
        chunk.bytes = u32::try_from(start)?..u32::try_from(start + length)?;
    }
    file.into_inner()
}

/// Turns numerics into 64-bit integers if all of them fit, since only those have a delta encoding.
fn narrow(column: &mut Column, kind: ColumnType) {
    if let (Values::Numerics(wide), ColumnType::Numeric { scale }) = (&column.values, kind)
        && wide.iter().all(|&value| is_narrow(value, scale))
    {
        column.values = Values::Integers(wide.iter().map(|&value| value as i64).collect());
    }
}

/// Whether Parquet can hold this numeric in 64 bits.
#[inline]
pub(crate) fn is_narrow(value: i128, scale: u8) -> bool {
    scale <= NARROW_DIGITS && value.unsigned_abs() < 10u128.pow(NARROW_DIGITS as u32)
}

pub(super) fn field(name: &str, kind: ColumnType, is_integers: bool, has_nulls: bool) -> Result<Type> {
    let of = |physical| Type::primitive_type_builder(name, physical);
    let decimal = |physical, scale: u8, digits: u8| {
        let logical = LogicalType::decimal(scale.into(), digits.into());
        of(physical).with_logical_type(Some(logical)).with_scale(scale.into()).with_precision(digits.into())
    };
    let builder = match (kind, is_integers) {
        (ColumnType::BigInt, _) => of(Physical::INT64),
        (ColumnType::Numeric { scale }, true) => decimal(Physical::INT64, scale, NARROW_DIGITS),
        (ColumnType::Numeric { scale }, _) => decimal(Physical::FIXED_LEN_BYTE_ARRAY, scale, 38).with_length(16),
        (ColumnType::Double, _) => of(Physical::DOUBLE),
        (ColumnType::Text, _) => of(Physical::BYTE_ARRAY).with_logical_type(Some(LogicalType::String)),
        (ColumnType::Bytes, _) => of(Physical::BYTE_ARRAY),
        (ColumnType::Boolean, _) => of(Physical::BOOLEAN),
        (ColumnType::Timestamp, _) => {
            of(Physical::INT64).with_logical_type(Some(LogicalType::timestamp(true, TimeUnit::MICROS)))
        }
    };
    builder.with_repetition(if has_nulls { Repetition::OPTIONAL } else { Repetition::REQUIRED }).build()
}

fn choose_encoding(properties: WriterPropertiesBuilder, name: &str, column: &Column) -> WriterPropertiesBuilder {
    match &column.values {
        Values::Integers(values) if !looks_random(values) => {
            properties.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED)
        }
        Values::Strings(_) => properties.set_column_dictionary_enabled(name.into(), true),
        _ => properties,
    }
}

/// Whether deltas would save under a byte a value, as with random ids. Judged by the first few.
fn looks_random(values: &[i64]) -> bool {
    values.windows(2).take(64).filter(|pair| pair[0].abs_diff(pair[1]) >> 56 != 0).count() >= 4
}

fn write_column(writer: &mut SerializedColumnWriter<'_>, column: Column) -> Result<()> {
    let rows = column.len();
    let Column { values, nulls } = column;
    match values {
        Values::Integers(values) => write_values::<Int64Type>(writer, &values, &nulls),
        Values::Doubles(values) => write_values::<DoubleType>(writer, &values, &nulls),
        Values::Booleans(values) => write_values::<BoolType>(writer, &values, &nulls),
        Values::Numerics(values) => {
            let data: Bytes = values.iter().flat_map(|value| value.to_be_bytes()).collect();
            let cell = |row| parquet::data_type::ByteArray::from(data.slice(row * 16..row * 16 + 16)).into();
            write_values::<FixedLenByteArrayType>(writer, &(0..rows).map(cell).collect::<Vec<_>>(), &nulls)
        }
        Values::Strings(Strings { offsets, data }) => {
            let data = Bytes::from(data);
            let cells = offsets.windows(2).map(|ends| data.slice(ends[0] as usize..ends[1] as usize).into());
            write_values::<ByteArrayType>(writer, &cells.collect::<Vec<_>>(), &nulls)
        }
    }
}

fn write_values<T: DataType>(writer: &mut SerializedColumnWriter<'_>, values: &[T::T], nulls: &[u32]) -> Result<()> {
    let (mut present, mut levels) = (Cow::Borrowed(values), None);
    if !nulls.is_empty() {
        let levels = levels.insert(vec![1i16; values.len()]);
        nulls.iter().for_each(|&row| levels[row as usize] = 0);
        present = values.iter().zip(levels).filter(|(_, level)| **level == 1).map(|(value, _)| value.clone()).collect();
    }
    writer.typed::<T>().write_batch(&present, levels.as_deref(), None).map(drop)
}
