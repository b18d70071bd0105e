//! Reads `DataRow` messages that this server has written as text.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Buf;
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use weir_dialect::{Declared, Items, Type, from_own_text, from_text, to_text};

use super::{Column, Format, RowEncoder};
use crate::error::Result;

/// For each of some types such as `regclass`, the number that each name stands for.
pub(crate) type Numbers = HashMap<&'static str, HashMap<String, String>>;

/// Each row's values.
pub(crate) fn texts(mut messages: &[u8]) -> Vec<Vec<Option<&[u8]>>> {
    let mut rows = Vec::new();
    while !messages.is_empty() {
        messages.advance(5);
        let value = |messages: &mut &'_ [u8]| usize::try_from(messages.get_i32()).ok();
        let width = messages.get_u16();
        rows.push((0..width).map(|_| value(&mut messages).and_then(|length| messages.split_off(..length))).collect());
    }
    rows
}

pub(crate) fn batch(columns: &[Column], messages: &[u8]) -> Result<RecordBatch> {
    batch_of(columns, messages, |_, texts| Ok(texts))
}

fn batch_of(
    columns: &[Column],
    messages: &[u8],
    respell: impl Fn(&Column, StringArray) -> Result<StringArray>,
) -> Result<RecordBatch> {
    let rows = texts(messages);
    let arrays = columns.iter().enumerate().map(|(at, column)| {
        let mut texts = respell(column, rows.iter().map(|row| row[at].map(String::from_utf8_lossy)).collect())?;
        if column.type_name().kind == Type::Array(&Type::TimestampTz) {
            texts = texts.iter().map(|text| text.map(with_times_in_utc).transpose()).collect::<Result<_>>()?;
        }
        Ok((&column.name, from_own_text(&(Arc::new(texts) as ArrayRef), column.type_name().kind)?, true))
    });
    Ok(RecordBatch::try_from_iter_with_nullable(arrays.collect::<Result<Vec<_>>>()?)?)
}

/// The dialect compares the elements of arrays by their texts, and these were written in the session's zone.
fn with_times_in_utc(array: &str) -> Result<String> {
    let Items { first, values } = Items::parse(array)?;
    let times = to_text(&from_text(&(Arc::new(StringArray::from(values)) as ArrayRef), Type::TimestampTz)?)?;
    Ok(Items { first, ..times.as_string::<i32>().iter().collect() }.to_string())
}

/// Puts numbers in place of the names that a type such as `regclass` is written as, and arrays in place of vectors.
fn as_held(column: &Column, texts: StringArray, numbers: &Numbers) -> Result<StringArray> {
    let names = column.named_by().and_then(|(kind, _)| numbers.get(kind));
    let number = |name: &str| names.and_then(|names| names.get(name)).map_or(name, String::as_str).to_owned();
    let kind = column.type_name();
    let is_vector = kind.declared == Some(Declared::Vector);
    if names.is_none() && !is_vector {
        return Ok(texts);
    }
    let respell = |text: &str| match kind.kind {
        _ if is_vector => Ok(Items { first: 0, ..text.split_whitespace().map(Some).collect() }.to_string()),
        Type::Array(_) => Items::parse(text).map(|Items { first, values }| {
            Items { first, ..values.iter().map(|name| name.as_deref().map(number)).collect() }.to_string()
        }),
        _ => Ok(number(text)),
    };
    texts.iter().map(|text| text.map(respell).transpose()).collect()
}

/// The same rows in `formats`.
pub(crate) fn reformat(columns: &[Column], messages: &[u8], formats: &[Format], numbers: &Numbers) -> Result<Vec<u8>> {
    let (batch, mut output) = (batch_of(columns, messages, |it, texts| as_held(it, texts, numbers))?, Vec::new());
    let encoder = RowEncoder::new(&batch, columns, formats, None)?;
    (0..batch.num_rows()).for_each(|row| encoder.put(&mut output, row));
    Ok(output)
}
