//! Turns Arrow batches into `DataRow` messages, with no allocation for each row.

use std::fmt::Display;
use std::io::Write;

use bytes::BufMut;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type,
    Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType, UInt32Type,
};
use pgwire::api::Type;
use weir_dialect::{Items, TimestampTz, TypeName, from_text, to_text, writer_in_zone};

use super::{Column, DAYS_FROM_1970_TO_2000, Format, MICROS_FROM_1970_TO_2000, element_type, numeric};
use crate::error::{Result, SqlState};

/// Appends one column's value in a row, which is not null.
type Writer = Box<dyn Fn(&mut Vec<u8>, usize) + Send + Sync>;

/// Encodes the rows of one batch.
pub(crate) struct RowEncoder {
    columns: Vec<(Option<NullBuffer>, Writer)>,
}

impl RowEncoder {
    /// `zone` is the session's, unless that is UTC.
    pub fn new(batch: &RecordBatch, columns: &[Column], formats: &[Format], zone: Option<&str>) -> Result<Self> {
        let columns = batch.columns().iter().enumerate().map(|(index, array)| {
            refuse_zero_bytes(array)?;
            let writer = match Format::of(formats, index) {
                Format::Text => text_writer(array, zone)?,
                Format::Binary => binary_writer(array, &columns[index].kind)?,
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
        DataType::Decimal128(_, scale) => {
            each::<Decimal128Type>(array, move |output, units| put_units(output, units, scale))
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

fn binary_writer(array: &ArrayRef, kind: &Type) -> Result<Writer> {
    Ok(match *array.data_type() {
        DataType::Int64 => each::<Int64Type>(array, BufMut::put_i64),
        _ if let Some(element) = element_type(kind) => array_writer(array, element)?,
        // A version, and then the text.
        _ if *kind == Type::JSONB => {
            let write = string_writer(&to_text(array)?);
            Box::new(move |output, row| {
                output.push(1);
                write(output, row);
            })
        }
        _ if *kind == Type::CHAR => {
            let array = array.as_string::<i32>().clone();
            Box::new(move |output, row| output.push(array.value(row).bytes().next().unwrap_or(0)))
        }
        DataType::Boolean => {
            let array = array.as_boolean().clone();
            Box::new(move |output, row| output.push(array.value(row).into()))
        }
        DataType::Int16 => each::<Int16Type>(array, BufMut::put_i16),
        DataType::Int32 => each::<Int32Type>(array, BufMut::put_i32),
        DataType::UInt32 => each::<UInt32Type>(array, BufMut::put_u32),
        DataType::Float32 => each::<Float32Type>(array, BufMut::put_f32),
        DataType::Float64 => each::<Float64Type>(array, BufMut::put_f64),
        DataType::Decimal128(_, scale) => each::<Decimal128Type>(array, move |output, units| {
            let mut text = Vec::with_capacity(48);
            put_units(&mut text, units, scale);
            numeric::put_binary(output, str::from_utf8(&text).expect("digits are ASCII"));
        }),
        DataType::LargeBinary => {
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
        _ => string_writer(&to_text(array)?),
    })
}

fn array_writer(array: &ArrayRef, element: Type) -> Result<Writer> {
    let (mut bounds, mut values) = (Vec::new(), Vec::new());
    for text in to_text(array)?.as_string::<i32>() {
        let items = Items::parse(text.unwrap_or("{}"))?;
        bounds.push((items.first, values.len()..values.len() + items.values.len()));
        values.extend(items.values);
    }
    let texts: ArrayRef = std::sync::Arc::new(StringArray::from(values));
    let kind = TypeName::named(element.name()).expect("an element has a type of the dialect's").kind;
    let write = binary_writer(&from_text(&texts, kind)?, &element)?;
    Ok(Box::new(move |output, row| {
        let (first, items) = bounds[row].clone();
        output.put_i32((!items.is_empty()).into());
        output.put_i32(items.clone().any(|item| texts.is_null(item)).into());
        output.put_u32(element.oid());
        if !items.is_empty() {
            output.put_i32(items.len() as i32);
            output.put_i32(first);
        }
        for item in items {
            let value = reserve_length(output);
            if texts.is_valid(item) {
                write(output, item);
                set_length(output, value, value + 4);
            }
        }
    }))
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

/// Dividing in 128 bits is slow, and seldom needed.
fn put_units(output: &mut Vec<u8>, units: i128, scale: i8) {
    match i64::try_from(units) {
        Ok(units) => numeric::put_text(output, itoa::Buffer::new().format(units), scale),
        Err(_) => numeric::put_text(output, itoa::Buffer::new().format(units), scale),
    }
}
