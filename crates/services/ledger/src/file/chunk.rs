//! One column as bytes: the rows that are null, a byte for its form, and then its values.

use std::borrow::Cow;
use std::collections::HashMap;

use weir_catalog::ledger::ColumnType;
use weir_packed::{Error, join_wide, pack, put_varint, split_wide, take_varint, unpack};

use crate::column::{Column, Strings, Values};

/// One packed integer for each value.
pub(super) const WORDS: u8 = 0;
/// Two columns of those, for 128 bits.
const WIDE: u8 = 1;
/// Packed lengths, and then the bytes.
const STRINGS: u8 = 2;
/// The distinct strings, and then which of them each row has.
const DICTIONARY: u8 = 3;
/// Multiples of another column's values, or of its factors. Only a [whole](super::whole) file has these.
pub(super) const OF_VALUES: u8 = 4;
pub(super) const OF_FACTORS: u8 = 5;

/// No file has this much in one column, and a column's 32-bit offsets hold it.
const MOST_STRING_BYTES: usize = 1 << 30;
/// A dictionary is given up if nine in ten strings are new, and so many have been seen.
const DICTIONARY_TRIAL: usize = 1024;

pub(super) fn put(column: &Column, out: &mut Vec<u8>) {
    let nulls = &column.nulls;
    put_nulls(nulls, out);
    let mut put_words = |form, columns: &[&[i64]]| {
        out.push(form);
        columns.iter().for_each(|words| pack(&without_nulls(words, nulls), out));
    };
    match &column.values {
        Values::Integers(values) => put_words(WORDS, &[values]),
        Values::Doubles(values) => put_words(WORDS, &[&Vec::from_iter(values.iter().map(|it| it.to_bits() as i64))]),
        Values::Booleans(values) => put_words(WORDS, &[&Vec::from_iter(values.iter().map(|&it| it.into()))]),
        Values::Numerics(values) => {
            let [low, high] = [0, 1].map(|half| Vec::from_iter(values.iter().map(|&it| split_wide(it)[half])));
            if high.iter().all(|&it| it == 0) { put_words(WORDS, &[&low]) } else { put_words(WIDE, &[&low, &high]) }
        }
        Values::Strings(strings) => match dictionary(strings) {
            Some((distinct, codes)) => {
                out.push(DICTIONARY);
                put_varint(distinct.offsets.len() as u64 - 1, out);
                put_strings(&distinct, out);
                pack(&codes, out);
            }
            None => {
                out.push(STRINGS);
                put_strings(strings, out);
            }
        },
    }
}

/// Takes a column of so many `rows` from the front of `bytes`. Numerics come as integers if all of them fit.
pub(super) fn take(bytes: &mut &[u8], kind: ColumnType, rows: usize) -> Result<Column, Error> {
    let nulls = take_nulls(bytes, rows)?;
    let form = *bytes.split_off_first().ok_or(Error::Truncated)?;
    let mut words = || take_integers(bytes, rows - nulls.len()).map(|words| with_nulls(words, &nulls));
    let values = match (kind, form) {
        (ColumnType::BigInt | ColumnType::Timestamp | ColumnType::Numeric { .. }, WORDS) => Values::Integers(words()?),
        (ColumnType::Double, WORDS) => Values::Doubles(words()?.iter().map(|&it| f64::from_bits(it as u64)).collect()),
        (ColumnType::Boolean, WORDS) => Values::Booleans(words()?.iter().map(|&it| it != 0).collect()),
        (ColumnType::Numeric { .. }, WIDE) => {
            Values::Numerics(words()?.into_iter().zip(words()?).map(|halves| join_wide(halves.into())).collect())
        }
        (ColumnType::Text | ColumnType::Bytes, STRINGS) => Values::Strings(take_strings(bytes, rows)?),
        (ColumnType::Text | ColumnType::Bytes, DICTIONARY) => {
            let count = take_count(bytes, rows)?;
            Values::Strings(spelled_out(&take_strings(bytes, count)?, &take_integers(bytes, rows)?)?)
        }
        _ => return Err(Error::Invalid),
    };
    Ok(Column { values, nulls })
}

pub(super) fn is_integers(kind: ColumnType) -> bool {
    matches!(kind, ColumnType::BigInt | ColumnType::Timestamp | ColumnType::Numeric { .. })
}

/// Makes numerics of integers that stand for them.
pub(super) fn widen(column: Cow<'_, Column>, kind: ColumnType) -> Cow<'_, Column> {
    let (Values::Integers(values), ColumnType::Numeric { .. }) = (&column.values, kind) else { return column };
    let values = Values::Numerics(values.iter().map(|&value| value.into()).collect());
    Cow::Owned(Column { values, nulls: column.nulls.clone() })
}

pub(super) fn take_integers(bytes: &mut &[u8], count: usize) -> Result<Vec<i64>, Error> {
    let mut values = Vec::new();
    unpack(bytes, count, &mut values).map(|()| values)
}

pub(super) fn take_count(bytes: &mut &[u8], most: usize) -> Result<usize, Error> {
    usize::try_from(take_varint(bytes)?).ok().filter(|&count| count <= most).ok_or(Error::Invalid)
}

pub(super) fn put_nulls(nulls: &[u32], out: &mut Vec<u8>) {
    put_varint(nulls.len() as u64, out);
    pack(&Vec::from_iter(nulls.iter().map(|&row| row.into())), out);
}

pub(super) fn take_nulls(bytes: &mut &[u8], rows: usize) -> Result<Vec<u32>, Error> {
    let count = take_count(bytes, rows)?;
    let nulls = take_integers(bytes, count)?;
    let is_valid = nulls.is_sorted_by(|one, next| one < next) && nulls.iter().all(|&row| (row as usize) < rows);
    is_valid.then(|| nulls.iter().map(|&row| row as u32).collect()).ok_or(Error::Invalid)
}

fn without_nulls<'a>(words: &'a [i64], nulls: &[u32]) -> Cow<'a, [i64]> {
    if nulls.is_empty() {
        return words.into();
    }
    let mut nulls = nulls.iter().peekable();
    (0..).zip(words).filter(|(row, _)| nulls.next_if_eq(&row).is_none()).map(|(_, &word)| word).collect()
}

fn with_nulls(words: Vec<i64>, nulls: &[u32]) -> Vec<i64> {
    if nulls.is_empty() {
        return words;
    }
    let (rows, mut words, mut nulls) = (0..(words.len() + nulls.len()) as u32, words.iter(), nulls.iter().peekable());
    rows.map(|row| if nulls.next_if_eq(&&row).is_some() { 0 } else { *words.next().unwrap_or(&0) }).collect()
}

fn put_strings(strings: &Strings, out: &mut Vec<u8>) {
    pack(&Vec::from_iter(strings.offsets.windows(2).map(|ends| (ends[1] - ends[0]).into())), out);
    out.extend_from_slice(&strings.data);
}

fn take_strings(bytes: &mut &[u8], count: usize) -> Result<Strings, Error> {
    let (mut offsets, mut end) = (vec![0], 0usize);
    for length in take_integers(bytes, count)? {
        end = end.checked_add(length as usize).filter(|&end| end <= MOST_STRING_BYTES).ok_or(Error::Invalid)?;
        offsets.push(end as i32);
    }
    Ok(Strings { offsets, data: bytes.split_off(..end).ok_or(Error::Truncated)?.to_vec() })
}

/// The distinct strings and each row's number among them, if many rows repeat one.
fn dictionary(strings: &Strings) -> Option<(Strings, Vec<i64>)> {
    let rows = strings.offsets.len() - 1;
    let (mut numbers, mut distinct, mut codes) = (HashMap::new(), Strings::default(), Vec::with_capacity(rows));
    for row in 0..rows {
        let (string, next) = (strings.get(row), numbers.len() as i64);
        let is_repeat = row > 0 && strings.get(row - 1) == string;
        codes.push(if is_repeat { codes[row - 1] } else { *numbers.entry(string).or_insert(next) });
        if codes[row] == next {
            distinct.push(string);
        }
        if codes.len() >= DICTIONARY_TRIAL.min(rows) && 10 * numbers.len() > 9 * codes.len() {
            return None;
        }
    }
    Some((distinct, codes))
}

fn spelled_out(distinct: &Strings, codes: &[i64]) -> Result<Strings, Error> {
    let mut strings = Strings::default();
    for &code in codes {
        if code as usize >= distinct.offsets.len() - 1 || strings.data.len() >= MOST_STRING_BYTES {
            return Err(Error::Invalid);
        }
        strings.push(distinct.get(code as usize));
    }
    Ok(strings)
}
