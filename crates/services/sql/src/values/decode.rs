//! Reads `DataRow` messages that this server has written as text.

use std::sync::Arc;

use bytes::Buf;
use datafusion::arrow::array::{ArrayRef, RecordBatch, StringArray};
use weir_dialect::from_text;

use super::{Column, Format, RowEncoder};
use crate::error::Result;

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
    let rows = texts(messages);
    let arrays = columns.iter().enumerate().map(|(at, column)| {
        let texts: StringArray = rows.iter().map(|row| row[at].map(String::from_utf8_lossy)).collect();
        Ok((&column.name, from_text(&(Arc::new(texts) as ArrayRef), column.type_name().kind)?, true))
    });
    Ok(RecordBatch::try_from_iter_with_nullable(arrays.collect::<Result<Vec<_>>>()?)?)
}

/// The same rows in `formats`.
pub(crate) fn reformat(columns: &[Column], messages: &[u8], formats: &[Format]) -> Result<Vec<u8>> {
    let (batch, mut output) = (batch(columns, messages)?, Vec::new());
    let encoder = RowEncoder::new(&batch, columns, formats, None)?;
    (0..batch.num_rows()).for_each(|row| encoder.put(&mut output, row));
    Ok(output)
}
