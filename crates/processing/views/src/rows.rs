//! Rows as bytes that sort as their values do. Arrow's own row format may change between its releases, and state lasts.
//!
//! A `NULL` is one byte. A number is a byte with its sign and length, and then its significant bytes. A text lies between
//! two marks. No value's bytes begin with another's, so rows can be joined end to end.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayData, ArrayRef, BooleanArray, GenericByteArray, StructArray, make_array};
use datafusion::arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{BinaryType, ByteArrayType, DataType, LargeBinaryType, Utf8Type};
use datafusion::arrow::util::bit_util::get_bit;

pub(crate) const NULL: u8 = 0;
/// No value in ascending order begins with it.
pub(crate) const AFTER_ALL: u8 = 0xff;
/// The first byte of 0. That of a positive number is above it by the number's length, and that of a negative one below.
const ZERO: u8 = 0x80;
const TEXT_START: u8 = 1;
const TEXT_END: u8 = 0;
/// In a text, a 0 or a 1 is written as this and then the next higher byte.
const ESCAPE: u8 = 1;

/// Strings of bytes, end to end in one buffer.
#[derive(Default)]
pub struct Rows {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Rows {
    /// So many rows of `columns`. They sort in ascending order, with `NULL` first.
    pub fn encode(columns: &[ArrayRef], count: usize) -> Rows {
        Self::sort_keys(columns, &vec![SortOptions::default(); columns.len()], count)
    }

    /// These sort in the given order, and cannot be decoded.
    pub(crate) fn sort_keys(columns: &[ArrayRef], order: &[SortOptions], count: usize) -> Rows {
        let data = Vec::from_iter(columns.iter().map(|column| column.to_data()));
        let columns = Vec::from_iter(data.iter().map(|data| (Values::of(data), data.nulls())).zip(order));
        let (mut bytes, mut ends) = (Vec::with_capacity(8 * count * columns.len()), Vec::with_capacity(count));
        for row in 0..count {
            for ((values, nulls), order) in &columns {
                if nulls.is_some_and(|nulls| nulls.is_null(row)) {
                    bytes.push(if order.nulls_first { NULL } else { AFTER_ALL });
                    continue;
                }
                let start = bytes.len();
                values.put(row, &mut bytes);
                if order.descending {
                    bytes[start..].iter_mut().for_each(|byte| *byte = !*byte);
                }
            }
            ends.push(bytes.len());
        }
        Rows { bytes, ends }
    }

    /// The bytes of one row.
    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        &self.bytes[row.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[row]]
    }

    #[inline]
    pub(crate) fn push(&mut self, parts: &[&[u8]]) {
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.ends.push(self.bytes.len());
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|row| self.get(row))
    }

    pub(crate) fn len(&self) -> usize {
        self.ends.len()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }
}

enum Values<'a> {
    Bits(&'a [u8], usize),
    Int16(&'a [i16]),
    Int32(&'a [i32]),
    Int64(&'a [i64]),
    UInt32(&'a [u32]),
    /// Of sixteen bytes. An interval only gets bytes of its own, and not its order.
    Wide(&'a [[u8; 16]]),
    Float32(&'a [f32]),
    Float64(&'a [f64]),
    Text(&'a [i32], &'a [u8]),
    LargeText(&'a [i64], &'a [u8]),
}

impl<'a> Values<'a> {
    fn of(data: &'a ArrayData) -> Self {
        match (data.data_type(), data.data_type().primitive_width()) {
            (DataType::Boolean, _) => Self::Bits(&data.buffers()[0], data.offset()),
            (DataType::Utf8 | DataType::Binary, _) => Self::Text(data.buffer(0), &data.buffers()[1]),
            (DataType::LargeBinary, _) => Self::LargeText(data.buffer(0), &data.buffers()[1]),
            (DataType::Struct(_), _) => Self::of(&data.child_data()[0]),
            (DataType::Float32, _) => Self::Float32(data.buffer(0)),
            (DataType::Float64, _) => Self::Float64(data.buffer(0)),
            (DataType::UInt32, _) => Self::UInt32(data.buffer(0)),
            (_, Some(2)) => Self::Int16(data.buffer(0)),
            (_, Some(4)) => Self::Int32(data.buffer(0)),
            (_, Some(8)) => Self::Int64(data.buffer(0)),
            (_, Some(16)) => Self::Wide(&data.buffers()[0].as_chunks().0[data.offset()..]),
            (other, _) => unreachable!("{other} is no type of SQL"),
        }
    }

    #[inline(always)]
    fn put(&self, row: usize, out: &mut Vec<u8>) {
        match *self {
            Self::Bits(bits, offset) => put_integer(out, get_bit(bits, offset + row).into()),
            Self::Int16(values) => put_integer(out, values[row].into()),
            Self::Int32(values) => put_integer(out, values[row].into()),
            Self::Int64(values) => put_integer(out, values[row]),
            Self::UInt32(values) => put_integer(out, values[row].into()),
            Self::Wide(values) => put_wide(out, i128::from_ne_bytes(values[row])),
            Self::Float32(values) => put_float(out, values[row].into()),
            Self::Float64(values) => put_float(out, values[row]),
            Self::Text(ends, bytes) => put_text(out, &bytes[ends[row] as usize..ends[row + 1] as usize]),
            Self::LargeText(ends, bytes) => put_text(out, &bytes[ends[row] as usize..ends[row + 1] as usize]),
        }
    }
}

#[inline(always)]
fn first_byte(is_negative: bool, length: usize) -> u8 {
    (ZERO | length as u8) ^ if is_negative { u8::MAX } else { 0 }
}

/// Whether the number that `rest` begins with is negative, and its significant bytes.
#[inline(always)]
fn take_number<'a>(rest: &mut &'a [u8]) -> (bool, &'a [u8]) {
    let first = take(rest, 1)[0];
    (first < ZERO, take(rest, usize::from(first.max(!first) & !ZERO)))
}

/// It writes what [`put_wide`] does.
#[inline(always)]
pub(crate) fn put_integer(out: &mut Vec<u8>, value: i64) {
    let length = 8 - (value ^ (value >> 63)).leading_zeros() as usize / 8;
    let (mut bytes, end) = ([first_byte(value < 0, length); 9], out.len() + 1 + length);
    bytes[1..].copy_from_slice(&value.wrapping_shl(64 - 8 * length as u32).to_be_bytes());
    // A copy of a fixed size needs no call.
    out.extend_from_slice(&bytes);
    out.truncate(end);
}

#[inline]
pub(crate) fn put_wide(out: &mut Vec<u8>, value: i128) {
    if let Ok(value) = value.try_into() {
        return put_integer(out, value);
    }
    let unused = (value ^ (value >> 127)).leading_zeros() as usize / 8;
    out.push(first_byte(value < 0, 16 - unused));
    out.extend_from_slice(&value.to_be_bytes()[unused..]);
}

#[inline(always)]
pub(crate) fn take_integer(rest: &mut &[u8]) -> i64 {
    let (is_negative, bytes) = take_number(rest);
    bytes.iter().fold(-i64::from(is_negative), |value, &byte| value << 8 | i64::from(byte))
}

#[inline]
pub(crate) fn take_wide(rest: &mut &[u8]) -> i128 {
    let (is_negative, bytes) = take_number(rest);
    bytes.iter().fold(-i128::from(is_negative), |value, &byte| value << 8 | i128::from(byte))
}

/// PostgreSQL has one NaN, which is above all else.
pub(crate) fn put_float(out: &mut Vec<u8>, value: f64) {
    put_integer(out, in_order(if value.is_nan() { f64::NAN.abs() } else { value }.to_bits() as i64));
}

fn take_float(rest: &mut &[u8]) -> f64 {
    f64::from_bits(in_order(take_integer(rest)) as u64)
}

/// Makes a float's bits sort as it does, or undoes that.
fn in_order(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

#[inline]
pub(crate) fn put_text(out: &mut Vec<u8>, mut text: &[u8]) {
    out.push(TEXT_START);
    while let Some(at) = first_special(text) {
        out.extend_from_slice(take(&mut text, at));
        out.extend([ESCAPE, take(&mut text, 1)[0] + 1]);
    }
    out.extend_from_slice(text);
    out.push(TEXT_END);
}

#[inline]
fn take_text(rest: &mut &[u8], text: &mut Vec<u8>) {
    take(rest, 1);
    loop {
        text.extend_from_slice(take(rest, first_special(rest).expect("a text has an end")));
        if take(rest, 1) == [TEXT_END] {
            return;
        }
        text.push(take(rest, 1)[0] - 1);
    }
}

/// Finds the first 0 or 1, eight bytes at a time.
#[inline]
fn first_special(text: &[u8]) -> Option<usize> {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let (words, tail) = text.as_chunks();
    for (at, word) in words.iter().map(|word| u64::from_le_bytes(*word)).enumerate() {
        let marks = word.wrapping_sub(2 * ONES) & !word & (0x80 * ONES);
        if marks != 0 {
            return Some(8 * at + marks.trailing_zeros() as usize / 8);
        }
    }
    tail.iter().position(|&byte| byte <= ESCAPE).map(|at| 8 * words.len() + at)
}

/// Appends bytes with their length. They do not sort.
#[inline]
pub(crate) fn put_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    put_integer(out, bytes.len() as i64);
    out.extend_from_slice(bytes);
}

#[inline]
pub(crate) fn take_sized<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let length = take_integer(rest);
    take(rest, length as usize)
}

#[inline(always)]
fn take<'a>(rest: &mut &'a [u8], count: usize) -> &'a [u8] {
    rest.split_off(..count).expect("the row has all of its columns")
}

/// The columns of rows that [`Rows::encode`] made.
pub(crate) fn decode(mut rows: Vec<&[u8]>, types: &[DataType]) -> Vec<ArrayRef> {
    types.iter().map(|kind| take_column(&mut rows, kind)).collect()
}

fn take_column(rests: &mut [&[u8]], kind: &DataType) -> ArrayRef {
    let is_valid = |rest: &&[u8]| rest[0] != NULL;
    let nulls = (!rests.iter().all(is_valid)).then(|| NullBuffer::from_iter(rests.iter().map(is_valid)));
    let numbers = match (kind, kind.primitive_width()) {
        (DataType::Boolean, _) => {
            return Arc::new(BooleanArray::new(take_each(rests, |rest| take_integer(rest) != 0).into(), nulls));
        }
        (DataType::Utf8, _) => return take_texts::<Utf8Type>(rests, nulls),
        (DataType::Binary, _) => return take_texts::<BinaryType>(rests, nulls),
        (DataType::LargeBinary, _) => return take_texts::<LargeBinaryType>(rests, nulls),
        (DataType::Struct(fields), _) => {
            return Arc::new(StructArray::new(fields.clone(), vec![take_column(rests, &DataType::Utf8)], nulls));
        }
        (DataType::Float32, _) => Buffer::from_vec(take_each(rests, |rest| take_float(rest) as f32)),
        (DataType::Float64, _) => Buffer::from_vec(take_each(rests, take_float)),
        (_, Some(2)) => Buffer::from_vec(take_each(rests, |rest| take_integer(rest) as i16)),
        (_, Some(4)) => Buffer::from_vec(take_each(rests, |rest| take_integer(rest) as i32)),
        (_, Some(8)) => Buffer::from_vec(take_each(rests, take_integer)),
        _ => Buffer::from_vec(take_each(rests, take_wide)),
    };
    let data = ArrayData::builder(kind.clone()).len(rests.len()).add_buffer(numbers).nulls(nulls);
    make_array(data.build().expect("each row has a number"))
}

/// A `NULL` gives the default.
#[inline(always)]
fn take_each<T: Default>(rests: &mut [&[u8]], mut take_value: impl FnMut(&mut &[u8]) -> T) -> Vec<T> {
    let value = |rest: &mut &[u8]| match rest.strip_prefix(&[NULL]) {
        Some(after) => {
            *rest = after;
            T::default()
        }
        None => take_value(rest),
    };
    rests.iter_mut().map(value).collect()
}

fn take_texts<T: ByteArrayType>(rests: &mut [&[u8]], nulls: Option<NullBuffer>) -> ArrayRef {
    let mut bytes = Vec::with_capacity(16 * rests.len());
    let lengths = take_each(rests, |rest| {
        let start = bytes.len();
        take_text(rest, &mut bytes);
        bytes.len() - start
    });
    Arc::new(GenericByteArray::<T>::new(OffsetBuffer::from_lengths(lengths), bytes.into(), nulls))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use datafusion::arrow::array::{Decimal128Array, Float32Array, Float64Array, Int16Array, StringArray, UInt32Array};

    use super::*;

    #[test]
    fn bytes_sort_as_their_values_do_and_give_them_back() {
        let edges =
            (0..128).map(|bits| -1i128 << bits).flat_map(|it| [it, it + 1, !it, !it - 1, (!it).saturating_add(1)]);
        let ascending: [ArrayRef; 7] = [
            Arc::new(Int16Array::from(vec![None, Some(i16::MIN), Some(-1), Some(0), Some(256), Some(i16::MAX)])),
            Arc::new(UInt32Array::from(vec![Some(9), None, Some(0), Some(1 << 31)]).slice(1, 3)),
            Arc::new(Decimal128Array::from_iter_values(BTreeSet::from_iter(edges))),
            Arc::new(Float32Array::from(vec![None, Some(f32::NEG_INFINITY), Some(-2.5), Some(-0.0), Some(0.0)])),
            Arc::new(Float64Array::from(vec![None, Some(-1e300), Some(-1.0), Some(1e-300), Some(f64::INFINITY)])),
            Arc::new(StringArray::from(vec![
                None,
                Some(""),
                Some("\0"),
                Some("\0\0a"),
                Some("\u{1}"),
                Some("\u{2}"),
                Some("a"),
                Some("a\0"),
                Some("a long text\u{1}\u{2}\0 in three words"),
                Some("é"),
            ])),
            Arc::new(BooleanArray::from(vec![None, Some(false), Some(true)])),
        ];
        for column in ascending {
            let twice = [column.clone(), column.clone()];
            let rows = Rows::encode(&twice, column.len());
            assert!(rows.iter().is_sorted_by(|a, b| a < b), "{column:?}");
            assert_eq!(decode(rows.iter().collect(), &twice.clone().map(|it| it.data_type().clone())), twice);

            let descending = Rows::sort_keys(&twice, &[SortOptions::new(true, false); 2], column.len());
            assert!(descending.iter().is_sorted_by(|a, b| a > b), "{column:?}");
        }
    }

    #[test]
    fn every_nan_is_the_same_and_the_greatest() {
        let rows = Rows::encode(&[Arc::new(Float64Array::from(vec![f64::INFINITY, f64::NAN, -f64::NAN]))], 3);
        assert!(rows.get(0) < rows.get(1) && rows.get(1) == rows.get(2));
    }
}
