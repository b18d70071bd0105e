//! The counts, lists and sized fields of which a block is made.

use weir_packed::{put_varint, take_varint, unpack};

use crate::{Malformed, require};

pub(crate) fn put_count(count: usize, output: &mut Vec<u8>) {
    put_varint(count as u64, output);
}

/// The bytes that [`put_count`] takes.
pub(crate) fn size_of_count(count: usize) -> usize {
    (count | 1).ilog2() as usize / 7 + 1
}

pub(crate) fn take_count(input: &mut &[u8], most: usize) -> Result<usize, Malformed> {
    let count = take_varint(input)?;
    require(count <= most as u64).map(|()| count as usize)
}

pub(crate) fn put_sized(bytes: &[u8], output: &mut Vec<u8>) {
    put_count(bytes.len(), output);
    output.extend_from_slice(bytes);
}

pub(crate) fn take_sized<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let size = take_count(input, input.len())?;
    input.split_off(..size).ok_or(Malformed)
}

pub(crate) fn take_byte(input: &mut &[u8]) -> Result<u8, Malformed> {
    input.split_off_first().copied().ok_or(Malformed)
}

pub(crate) fn take_integers(input: &mut &[u8], count: usize) -> Result<Vec<i64>, Malformed> {
    let mut values = Vec::with_capacity(count);
    unpack(input, count, &mut values)?;
    Ok(values)
}

/// Integers that are all in `0..end`.
pub(crate) fn take_indexes(input: &mut &[u8], count: usize, end: usize) -> Result<Vec<i64>, Malformed> {
    let values = take_integers(input, count)?;
    require(values.iter().all(|&value| (value as u64) < end as u64)).map(|()| values)
}
