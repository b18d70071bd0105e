//! Rows as bytes that sort as their values do. Arrow's own row format may change between its releases, and state lasts.
//!
//! A value is one byte that says whether it is `NULL`, and then, if it is not, its bytes. No value's bytes begin with
//! another's, so rows can be joined end to end.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, BooleanArray, LargeBinaryArray, StringArray, make_array,
};
use datafusion::arrow::buffer::{MutableBuffer, NullBuffer};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;

const NULL_FIRST: u8 = 0;
const PRESENT: u8 = 1;
const NULL_LAST: u8 = 2;
/// In a text, it follows each zero byte. Two zero bytes end the text.
const ESCAPE: u8 = 0xff;
const SIGN: u8 = 0x80;

/// Whether values of this type can be encoded.
pub(crate) fn can_hold(kind: &DataType) -> bool {
    kind.is_primitive() || matches!(kind, DataType::Boolean | DataType::Utf8 | DataType::Binary | DataType::LargeBinary)
}

/// In ascending order, with `NULL` first. Only this order can be decoded.
pub(crate) fn encode(columns: &[ArrayRef], count: usize) -> Vec<Vec<u8>> {
    let mut rows = vec![Vec::new(); count];
    columns.iter().for_each(|column| append(&mut rows, column, SortOptions::default()));
    rows
}

/// Adds a column to the end of each row.
pub(crate) fn append(rows: &mut [Vec<u8>], column: &dyn Array, order: SortOptions) {
    let data = column.to_data();
    for (index, row) in rows.iter_mut().enumerate() {
        if column.is_null(index) {
            row.push(if order.nulls_first { NULL_FIRST } else { NULL_LAST });
            continue;
        }
        row.push(PRESENT);
        let start = row.len();
        match column.data_type() {
            DataType::Boolean => row.push(column.as_boolean().value(index).into()),
            DataType::Utf8 => put_text(row, column.as_string::<i32>().value(index).as_bytes()),
            DataType::Binary => put_text(row, column.as_binary::<i32>().value(index)),
            DataType::LargeBinary => put_text(row, column.as_binary::<i64>().value(index)),
            kind => {
                let width = width_of(kind);
                put_number(row, &data.buffers()[0][(data.offset() + index) * width..][..width], kind);
            }
        }
        if order.descending {
            invert(&mut row[start..]);
        }
    }
}

fn put_text(row: &mut Vec<u8>, text: &[u8]) {
    for &byte in text {
        row.push(byte);
        if byte == 0 {
            row.push(ESCAPE);
        }
    }
    row.extend([0, 0]);
}

/// An interval only gets bytes of its own, and not its order.
fn put_number(row: &mut Vec<u8>, little_endian: &[u8], kind: &DataType) {
    let is_nan = match kind {
        DataType::Float32 => little_endian.try_into().is_ok_and(|bytes| f32::from_le_bytes(bytes).is_nan()),
        DataType::Float64 => little_endian.try_into().is_ok_and(|bytes| f64::from_le_bytes(bytes).is_nan()),
        _ => false,
    };
    let start = row.len();
    row.extend(little_endian.iter().rev());
    let number = &mut row[start..];
    match kind {
        // PostgreSQL has one NaN, which is above all else.
        _ if is_nan => number.fill(0xff),
        _ if kind.is_floating() && number[0] & SIGN != 0 => invert(number),
        _ if kind.is_unsigned_integer() => {}
        _ => number[0] ^= SIGN,
    }
}

/// The columns of rows that [`encode`] made.
pub(crate) fn decode<'a>(rows: impl Iterator<Item = &'a [u8]>, types: &[DataType]) -> Vec<ArrayRef> {
    let mut rests = Vec::from_iter(rows);
    types.iter().map(|kind| take_column(&mut rests, kind)).collect()
}

fn take_column(rests: &mut [&[u8]], kind: &DataType) -> ArrayRef {
    let count = rests.len();
    let values = rests.iter_mut().map(|rest| (take(rest, 1) == [PRESENT]).then_some(rest));
    match kind {
        DataType::Boolean => Arc::new(BooleanArray::from_iter(values.map(|rest| Some(take(rest?, 1) == [1])))),
        DataType::Utf8 => {
            let text = |rest| String::from_utf8(take_text(rest)).expect("it was text when it was encoded");
            Arc::new(StringArray::from_iter(values.map(|rest| rest.map(text))))
        }
        DataType::Binary => Arc::new(BinaryArray::from_iter(values.map(|rest| rest.map(take_text)))),
        DataType::LargeBinary => Arc::new(LargeBinaryArray::from_iter(values.map(|rest| rest.map(take_text)))),
        _ => {
            let width = width_of(kind);
            let mut numbers = MutableBuffer::from_len_zeroed(count * width);
            let places = numbers.as_slice_mut().chunks_exact_mut(width);
            let nulls: NullBuffer = values
                .zip(places)
                .map(|(rest, place)| rest.map(|rest| take_number(rest, place, kind)).is_some())
                .collect();
            let data = ArrayData::builder(kind.clone()).len(count).add_buffer(numbers.into()).nulls(Some(nulls));
            make_array(data.build().expect("each row has a number"))
        }
    }
}

fn take_text(rest: &mut &[u8]) -> Vec<u8> {
    let mut text = Vec::new();
    loop {
        let length = rest.iter().position(|&byte| byte == 0).expect("a text has an end");
        text.extend(take(rest, length));
        if take(rest, 2) != [0, ESCAPE] {
            return text;
        }
        text.push(0);
    }
}

fn take_number(rest: &mut &[u8], number: &mut [u8], kind: &DataType) {
    number.copy_from_slice(take(rest, number.len()));
    match kind {
        _ if kind.is_floating() && number[0] & SIGN == 0 => invert(number),
        _ if kind.is_unsigned_integer() => {}
        _ => number[0] ^= SIGN,
    }
    number.reverse();
}

fn take<'a>(rest: &mut &'a [u8], count: usize) -> &'a [u8] {
    rest.split_off(..count).expect("the row has all of its columns")
}

fn invert(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

fn width_of(kind: &DataType) -> usize {
    kind.primitive_width().expect("the planner refuses other types")
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Decimal128Array, Float32Array, Float64Array, Int16Array, UInt32Array};

    use super::*;

    #[test]
    fn bytes_sort_as_their_values_do_and_give_them_back() {
        let ascending: [ArrayRef; 7] = [
            Arc::new(Int16Array::from(vec![None, Some(i16::MIN), Some(-1), Some(0), Some(256), Some(i16::MAX)])),
            Arc::new(UInt32Array::from(vec![Some(9), None, Some(0), Some(1 << 31)]).slice(1, 3)),
            Arc::new(Decimal128Array::from(vec![None, Some(-1 << 100), Some(-1), Some(1 << 64)])),
            Arc::new(Float32Array::from(vec![None, Some(f32::NEG_INFINITY), Some(-2.5), Some(-0.0), Some(0.0)])),
            Arc::new(Float64Array::from(vec![None, Some(-1e300), Some(-1.0), Some(1e-300), Some(f64::INFINITY)])),
            Arc::new(StringArray::from(vec![
                None,
                Some(""),
                Some("\0"),
                Some("\0\0a"),
                Some("a"),
                Some("a\0"),
                Some("é"),
            ])),
            Arc::new(BooleanArray::from(vec![None, Some(false), Some(true)])),
        ];
        for column in ascending {
            let twice = [column.clone(), column.clone()];
            let rows = encode(&twice, column.len());
            assert!(rows.is_sorted_by(|a, b| a < b), "{column:?}");
            assert_eq!(decode(rows.iter().map(Vec::as_slice), &twice.clone().map(|it| it.data_type().clone())), twice);

            let mut descending = vec![Vec::new(); column.len()];
            append(&mut descending, &column, SortOptions::new(true, false));
            assert!(descending.is_sorted_by(|a, b| a > b), "{column:?}");
        }
    }

    #[test]
    fn every_nan_is_the_same_and_the_greatest() {
        let rows = encode(&[Arc::new(Float64Array::from(vec![f64::INFINITY, f64::NAN, -f64::NAN]))], 3);
        assert!(rows[0] < rows[1] && rows[1] == rows[2]);
    }
}
