//! Turns Arrow batches into `DataRow` messages, with no allocation for each row.

use std::fmt::Display;
use std::io::Write;

use bytes::BufMut;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type,
    Int64Type, IntervalMonthDayNanoType, IntervalUnit, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
    UInt32Type,
};

use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use pgwire::api::Type;
use weir_dialect::{TimestampTz, to_text, writer_in_zone};

use super::{DAYS_FROM_1970_TO_2000, Format, MICROS_FROM_1970_TO_2000, numeric, postgres_type};
use crate::error::{Result, SqlState};

/// Appends one column's value in a row, which is not null.
type Writer = Box<dyn Fn(&mut Vec<u8>, usize) + Send + Sync>;

/// Encodes the rows of one batch.
pub(crate) struct RowEncoder {
    columns: Vec<(Option<NullBuffer>, Writer)>,
}

impl RowEncoder {
    /// `zone` is the session's, unless that is UTC.
    pub fn new(batch: &RecordBatch, formats: &[Format], zone: Option<&str>) -> Result<Self> {
        let columns = batch.columns().iter().enumerate().map(|(index, array)| {
            let array = normalise(array)?;
            refuse_zero_bytes(&array)?;
            let writer = match Format::of(formats, index) {
                Format::Text => text_writer(&array, zone)?,
                Format::Binary => binary_writer(&array)?,
            };
            Ok((array.nulls().cloned(), writer))
        });
        Ok(Self { columns: columns.collect::<Result<_>>()? })
    }

    /// Appends the whole message for `row`.
    pub fn put(&self, output: &mut Vec<u8>, row: usize) {
        output.push(b'D');
        let message = reserve_length(output);
        self.put_values(output, row);
        set_length(output, message, message);
    }

    /// Appends the number of the row's values, and each with its length.
    pub(super) fn put_values(&self, output: &mut Vec<u8>, row: usize) {
        output.extend_from_slice(&(self.columns.len() as u16).to_be_bytes());
        for column in 0..self.columns.len() {
            let value = reserve_length(output);
            if self.put_value(output, row, column) {
                set_length(output, value, value + 4);
            }
        }
    }

    /// Appends one value. Returns false if it is null.
    pub(super) fn put_value(&self, output: &mut Vec<u8>, row: usize, column: usize) -> bool {
        let (nulls, write) = &self.columns[column];
        nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)).then(|| write(output, row)).is_some()
    }
}

/// A job may write one, but no text of PostgreSQL's has any, and clients would cut the text there.
fn refuse_zero_bytes(array: &ArrayRef) -> Result<()> {
    if array.as_string_opt::<i32>().is_some_and(|texts| texts.iter().flatten().any(|text| text.contains('\0'))) {
        let message = "a text in the result has a zero byte; select convert_to(that text, 'UTF8') in its place";
        return Err(SqlState::NOT_UTF8.error(message));
    }
    Ok(())
}

/// Until it is set, the length says that the value is null.
pub(super) fn reserve_length(output: &mut Vec<u8>) -> usize {
    output.extend_from_slice(&(-1i32).to_be_bytes());
    output.len() - 4
}

pub(super) fn set_length(output: &mut [u8], position: usize, counted_from: usize) {
    let length = i32::try_from(output.len() - counted_from).expect("a row is under 2 GiB");
    output[position..position + 4].copy_from_slice(&length.to_be_bytes());
}

/// Casts to the one Arrow type that the writers take for each PostgreSQL type.
fn normalise(array: &ArrayRef) -> Result<ArrayRef> {
    let cast = |target| Ok(cast_with_options(array, &target, &CastOptions { safe: false, ..Default::default() })?);
    match (postgres_type(array.data_type()), array.data_type()) {
        (_, DataType::Dictionary(_, values)) => normalise(&cast((**values).clone())?),
        (Type::BOOL | Type::OID, _) | (_, DataType::LargeBinary | DataType::Decimal128(38, 0..)) => Ok(array.clone()),
        (
            _,
            DataType::Decimal32(_, scale)
            | DataType::Decimal64(_, scale)
            | DataType::Decimal128(_, scale)
            | DataType::Decimal256(_, scale),
        ) => cast(DataType::Decimal128(38, 0.max(*scale))),
        (Type::TIME, _) => cast(DataType::Time64(TimeUnit::Microsecond)),
        (Type::INT2, _) => cast(DataType::Int16),
        (Type::INT4, _) => cast(DataType::Int32),
        (Type::INT8, _) => cast(DataType::Int64),
        (Type::FLOAT4, _) => cast(DataType::Float32),
        (Type::FLOAT8, _) => cast(DataType::Float64),
        (Type::BYTEA, _) => cast(DataType::Binary),
        (Type::DATE, _) => cast(DataType::Date32),
        (Type::INTERVAL, _) => cast(DataType::Interval(IntervalUnit::MonthDayNano)),
        (_, DataType::Timestamp(_, zone)) => {
            cast(DataType::Timestamp(TimeUnit::Microsecond, zone.as_ref().map(|_| "+00:00".into())))
        }
        (_, DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View | DataType::Null) => cast(DataType::Utf8),
        _ => display(array),
    }
}

fn display(array: &ArrayRef) -> Result<ArrayRef> {
    if matches!(array.data_type(), DataType::Union(..) | DataType::RunEndEncoded(..)) {
        return Err(SqlState::NOT_SUPPORTED.error(format!("cannot send a value of type {}", array.data_type())));
    }
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new().with_null("NULL"))?;
    let texts =
        (0..array.len()).map(|row| array.is_valid(row).then(|| formatter.value(row).try_to_string()).transpose());
    Ok(std::sync::Arc::new(texts.collect::<Result<StringArray, _>>()?))
}

fn each<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    write: impl Fn(&mut Vec<u8>, T::Native) + Send + Sync + 'static,
) -> Writer {
    let values = array.as_primitive::<T>().values().clone();
    Box::new(move |output, row| write(output, values[row]))
}

fn text_writer(array: &ArrayRef, zone: Option<&str>) -> Result<Writer> {
    Ok(match *array.data_type() {
        DataType::Boolean => {
            let array = array.as_boolean().clone();
            Box::new(move |output, row| output.push(if array.value(row) { b't' } else { b'f' }))
        }
        DataType::Int16 => each::<Int16Type>(array, put_integer),
        DataType::Int32 => each::<Int32Type>(array, put_integer),
        DataType::Int64 => each::<Int64Type>(array, put_integer),
        // Dividing in 128 bits is slow, and seldom needed.
        DataType::Decimal128(_, scale) => {
            each::<Decimal128Type>(array, move |output, units| match i64::try_from(units) {
                Ok(units) => numeric::put_text(output, itoa::Buffer::new().format(units), scale),
                Err(_) => numeric::put_text(output, itoa::Buffer::new().format(units), scale),
            })
        }
        DataType::Binary => {
            let array = array.as_binary::<i32>().clone();
            Box::new(move |output, row| {
                output.extend_from_slice(b"\\x");
                array.value(row).iter().for_each(|byte| put(output, format_args!("{byte:02x}")));
            })
        }
        DataType::Timestamp(_, Some(_)) if let Some(write) = zone.and_then(writer_in_zone) => {
            each::<TimestampMicrosecondType>(array, move |output, micros| put(output, write(TimestampTz(micros))))
        }
        _ => string_writer(&to_text(array)?),
    })
}

fn binary_writer(array: &ArrayRef) -> Result<Writer> {
    Ok(match *array.data_type() {
        DataType::Boolean => {
            let array = array.as_boolean().clone();
            Box::new(move |output, row| output.push(array.value(row).into()))
        }
        DataType::Int16 => each::<Int16Type>(array, BufMut::put_i16),
        DataType::Int32 => each::<Int32Type>(array, BufMut::put_i32),
        DataType::Int64 => each::<Int64Type>(array, BufMut::put_i64),
        DataType::UInt32 => each::<UInt32Type>(array, BufMut::put_u32),
        DataType::Float32 => each::<Float32Type>(array, BufMut::put_f32),
        DataType::Float64 => each::<Float64Type>(array, BufMut::put_f64),
        DataType::Decimal128(..) | DataType::LargeBinary => {
            let texts = to_text(array)?.as_string::<i32>().clone();
            Box::new(move |output, row| numeric::put_binary(output, texts.value(row)))
        }
        DataType::Time64(_) => each::<Time64MicrosecondType>(array, BufMut::put_i64),
        DataType::Binary => {
            let array = array.as_binary::<i32>().clone();
            Box::new(move |output, row| output.extend_from_slice(array.value(row)))
        }
        // To PostgreSQL, the smallest integer is minus infinity.
        DataType::Date32 => {
            each::<Date32Type>(array, |output, days| output.put_i32(days.saturating_sub(DAYS_FROM_1970_TO_2000)))
        }
        DataType::Timestamp(..) => each::<TimestampMicrosecondType>(array, |output, micros| {
            output.put_i64(micros.saturating_sub(MICROS_FROM_1970_TO_2000));
        }),
        DataType::Interval(_) => each::<IntervalMonthDayNanoType>(array, |output, interval| {
            output.put_i64(interval.nanoseconds / 1000);
            output.put_i32(interval.days);
            output.put_i32(interval.months);
        }),
        _ => string_writer(array),
    })
}

fn string_writer(array: &ArrayRef) -> Writer {
    let array = array.as_string::<i32>().clone();
    Box::new(move |output, row| output.extend_from_slice(array.value(row).as_bytes()))
}

fn put(output: &mut Vec<u8>, value: impl Display) {
    write!(output, "{value}").expect("a vector takes every write");
}

fn put_integer(output: &mut Vec<u8>, value: impl itoa::Integer) {
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}
