//! The order of a keyed table: by token, then by [`rank`], then by key. Writers and merges share this one sort.

use std::cmp::Ordering;
use std::ops::Range;

use weir_catalog::ledger::Bounds;
use weir_catalog::{Token, Tokenizer};

use crate::column::{Column, Value, Values};

/// Below this many rows, clearing the radix sort's counters costs more than comparing.
const FEWEST_FOR_RADIX: usize = 512;
/// 4,096 counters, and as many places being written, stay in a core's cache.
const WIDEST_DIGIT: u32 = 12;

/// Puts rows in order, and keeps only the last row of each key. Returns the numbers of the rows kept.
pub(crate) fn latest_in_order(tokens: &[u32], keys: &[Column], tokenizer: &Tokenizer) -> Vec<u32> {
    let mut entries: Vec<Entry> = (0..).zip(tokens).map(|(row, &token)| entry(token, row)).collect();
    sort_by_token(&mut entries);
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

/// As [`latest_in_order`], for entries in the order written. It asks for the keys only of rows that share a token.
pub(crate) fn latest_of_entries(
    mut entries: Vec<Entry>,
    keys_of: impl Fn(&[u32]) -> Vec<Column>,
    tokenizer: &Tokenizer,
) -> Vec<u32> {
    sort_by_token(&mut entries);
    let groups = || entries.chunk_by(|&left, &right| token_of(left) == token_of(right));
    let shared = groups().filter(|group| group.len() > 1).flatten();
    let (tokens, rows): (Vec<u32>, Vec<u32>) = shared.map(|&entry| (token_of(entry), entry as u32)).unzip();
    let winners = latest_in_order(&tokens, &keys_of(&rows), tokenizer);
    let mut winners = winners.into_iter().map(|winner| winner as usize).peekable();
    let mut kept = Vec::with_capacity(entries.len());
    for group in groups() {
        if let [only] = group {
            kept.push(*only as u32);
            continue;
        }
        while let Some(winner) = winners.next_if(|&winner| tokens[winner] == token_of(group[0])) {
            kept.push(rows[winner]);
        }
    }
    kept
}

/// The key columns of rows that are in order.
pub(crate) struct Keys<'a> {
    columns: Vec<&'a Column>,
    tokenizer: &'a Tokenizer,
}

impl<'a> Keys<'a> {
    pub fn new(columns: &'a [Column], tokenizer: &'a Tokenizer) -> Self {
        Self { columns: columns.iter().collect(), tokenizer }
    }

    pub fn rows(&self) -> usize {
        self.columns[0].len()
    }

    /// A row's token and rank.
    pub fn position(&self, row: usize) -> (u32, u64) {
        (top(hash_cell(self.columns[0], row, self.tokenizer)), rank(&self.columns[1..], row, self.tokenizer))
    }

    /// Whether some row has this token and rank.
    pub fn has(&self, position: (u32, u64)) -> bool {
        let row = first_failing(0..self.rows(), |row| self.position(row) < position);
        row < self.rows() && self.position(row) == position
    }

    /// How many rows from `row` on have the keys that `other` has from `start` on.
    pub fn common_rows(&self, row: usize, other: &Keys<'_>, start: usize) -> usize {
        // One column may agree for far longer than the next, so each look goes only as far again as all have agreed.
        let mut count = 0;
        loop {
            let most = count.max(64).min(self.rows() - row - count);
            let columns = self.columns.iter().zip(&other.columns);
            let more = columns.fold(most, |most, (own, other)| {
                own.common_rows(row + count..row + count + most, other, start + count)
            });
            count += more;
            if more < most.max(1) {
                return count;
            }
        }
    }
}

/// The first of `rows` that fails `is_before`, which holds for all rows before it and for none after.
pub(crate) fn first_failing(Range { mut start, mut end }: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_before(middle) { (middle + 1, end) } else { (start, middle) };
    }
    start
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

/// The ranks of the rows whose key has two columns, the second of which is an integer among `values`.
pub(crate) fn ranks_of(values: Bounds<i64>) -> Bounds<u64> {
    Bounds { first: values.first.abs_diff(i64::MIN), last: values.last.abs_diff(i64::MIN) }
}

fn hash_cell(column: &Column, row: usize, tokenizer: &Tokenizer) -> Token {
    match &column.values {
        Values::Integers(integers) => tokenizer.integer(integers[row] as u64),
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
pub(crate) type Entry = u64;

pub(crate) fn entry(token: u32, row: u32) -> Entry {
    u64::from(token) << 32 | u64::from(row)
}

fn token_of(entry: Entry) -> u32 {
    (entry >> 32) as u32
}

fn row_of(entry: Entry) -> usize {
    entry as u32 as usize
}

fn sort_by_token(entries: &mut Vec<Entry>) {
    if entries.len() < FEWEST_FOR_RADIX {
        entries.sort_unstable();
    } else if !entries.is_sorted() {
        radix_sort(entries);
    }
}

/// A stable sort on the tokens, of which at least two differ.
fn radix_sort(entries: &mut Vec<Entry>) {
    let tokens = entries.iter().map(|&entry| token_of(entry));
    let (lowest, highest) = tokens.fold((u32::MAX, 0), |(low, high), token| (token.min(low), token.max(high)));
    let bits = u32::BITS - (highest - lowest).leading_zeros();
    let passes = bits.div_ceil(WIDEST_DIGIT);
    let width = bits.div_ceil(passes);
    let mut sorted = vec![0; entries.len()];
    for shift in (0..passes).map(|pass| pass * width) {
        let mask = (1 << width) - 1;
        let digit = |entry: Entry| (token_of(entry).wrapping_sub(lowest).wrapping_shr(shift) & mask) as usize;
        let places = &mut [0u32; 1 << WIDEST_DIGIT][..=mask as usize];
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
