//! The order of a keyed table: by token, then by [`rank`], then by key. Writers and merges share this one sort.

use std::cmp::Ordering;

use weir_catalog::{Token, Tokenizer};

use crate::column::{Column, Value, Values};

/// Below this many rows, clearing the radix sort's counters costs more than comparing.
const FEWEST_FOR_RADIX: usize = 512;
/// 2,048 counters, and as many places being written, stay in a core's cache.
const WIDEST_DIGIT: u32 = 11;

/// Puts rows in order, and keeps only the last row of each key. Returns the numbers of the rows kept.
pub(crate) fn latest_in_order(tokens: &[u32], keys: &[Column], tokenizer: &Tokenizer) -> Vec<u32> {
    let entries = sort_by_token(tokens);
    match keys.iter().map(|key| &key.values).collect::<Vec<_>>()[..] {
        [Values::Integers(only)] => keep_latest(entries, |left, right| only[left].cmp(&only[right])),
        [Values::Integers(first), Values::Integers(second)] => {
            keep_latest(entries, |left, right| (second[left], first[left]).cmp(&(second[right], first[right])))
        }
        _ => {
            let rest: Vec<_> = keys[1..].iter().collect();
            let ranks: Vec<_> = (0..tokens.len()).map(|row| rank(&rest, row, tokenizer)).collect();
            keep_latest(entries, |left, right| {
                let by_rank = ranks[left].cmp(&ranks[right]);
                keys.iter().fold(by_rank, |order, key| order.then_with(|| key.compare(left, right)))
            })
        }
    }
}

/// The tokens of a first key column, cut to their top 32 bits: ample to order by, and half the sorting.
///
/// They are not stored, since hashing an integer again takes only a few multiplications.
pub(crate) fn tokens(key: &Column, tokenizer: &Tokenizer) -> Vec<u32> {
    match &key.values {
        Values::Integers(keys) => keys.iter().map(|&key| top(tokenizer.integer(key as u64))).collect(),
        _ => (0..key.len()).map(|row| top(hash_cell(key, row, tokenizer))).collect(),
    }
}

/// The token of one value, as in [`tokens`].
pub(crate) fn token(key: &Value, tokenizer: &Tokenizer) -> u32 {
    top(hash(key, tokenizer))
}

/// Orders the rows of one token by the `rest` of their key, in a number small enough for the catalog.
///
/// With it, a merge can stop within a token, so that its memory is bounded even if all rows share their first column.
pub(crate) fn rank(rest: &[&Column], row: usize, tokenizer: &Tokenizer) -> u64 {
    match rest {
        // Often a time, which takes almost no room when it is in order.
        [Column { values: Values::Integers(only), .. }] => only[row].abs_diff(i64::MIN),
        _ => rest.iter().fold(0, |rank, column| rank.rotate_left(23) ^ hash_cell(column, row, tokenizer).0),
    }
}

fn hash_cell(column: &Column, row: usize, tokenizer: &Tokenizer) -> Token {
    match &column.values {
        Values::Strings(strings) => tokenizer.bytes(strings.get(row)),
        _ => hash(&column.value(row), tokenizer),
    }
}

fn hash(key: &Value, tokenizer: &Tokenizer) -> Token {
    match key {
        Value::Integer(key) => tokenizer.integer(*key as u64),
        Value::Boolean(key) => tokenizer.integer(u64::from(*key)),
        Value::Numeric(key) => tokenizer.bytes(&key.to_le_bytes()),
        Value::String(key) => tokenizer.bytes(key),
        // No key equals these, so any token serves.
        Value::Null | Value::Double(_) => Token(0),
    }
}

fn top(token: Token) -> u32 {
    (token.0 >> 32) as u32
}

/// A token above a row number, so that sorting entries keeps the rows of one token in the order written.
type Entry = u64;

fn row_of(entry: Entry) -> usize {
    entry as u32 as usize
}

fn sort_by_token(tokens: &[u32]) -> Vec<Entry> {
    let lowest = tokens.iter().copied().min().unwrap_or(0);
    let highest = tokens.iter().copied().max().unwrap_or(0);
    let entry = |(row, token): (usize, &u32)| u64::from(token - lowest) << 32 | row as u64;
    let mut entries: Vec<Entry> = tokens.iter().enumerate().map(entry).collect();
    if entries.len() < FEWEST_FOR_RADIX {
        entries.sort_unstable();
    } else if !tokens.is_sorted() {
        radix_sort(&mut entries, u32::BITS - (highest - lowest).leading_zeros());
    }
    entries
}

/// A stable sort on the lowest `bits` bits of the tokens.
fn radix_sort(entries: &mut Vec<Entry>, bits: u32) {
    let passes = bits.div_ceil(WIDEST_DIGIT);
    let width = bits.div_ceil(passes);
    let mut sorted = vec![0; entries.len()];
    for pass in 0..passes {
        let digit = |entry: Entry| (entry >> (32 + pass * width)) as usize & ((1 << width) - 1);
        let mut places = [0u32; 1 << WIDEST_DIGIT];
        entries.iter().for_each(|&entry| places[digit(entry)] += 1);
        places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        for &entry in entries.iter() {
            let place = &mut places[digit(entry)];
            sorted[*place as usize] = entry;
            *place += 1;
        }
        std::mem::swap(entries, &mut sorted);
    }
}

fn keep_latest(mut entries: Vec<Entry>, compare: impl Fn(usize, usize) -> Ordering) -> Vec<u32> {
    let compare = |left: &Entry, right: &Entry| compare(row_of(*left), row_of(*right));
    let mut kept = Vec::with_capacity(entries.len());
    for same_token in entries.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
        let (last, earlier) = same_token.split_last().expect("chunks are not empty");
        if earlier.iter().all(|entry| compare(entry, last).is_eq()) {
            kept.push(*last as u32);
            continue;
        }
        same_token.sort_by(compare);
        let same_keys = same_token.chunk_by(|left, right| compare(left, right).is_eq());
        kept.extend(same_keys.map(|same_key| same_key[same_key.len() - 1] as u32));
    }
    kept
}
