//! The order of a keyed table: by token, then by key. Writers and merges share this one sort.

use std::cmp::Ordering;

use crate::column::{Column, Values};

/// Below this many rows, clearing the radix sort's counters costs more than comparing.
const FEWEST_FOR_RADIX: usize = 512;
/// 2,048 counters, and as many places being written, stay in a core's cache.
const WIDEST_DIGIT: u32 = 11;

/// Puts rows in order, and keeps only the last row of each key. Returns the numbers of the rows kept.
pub(crate) fn latest_in_order(tokens: &[u32], keys: &[Column]) -> Vec<u32> {
    let entries = sort_by_token(tokens);
    match keys.iter().map(|key| &key.values).collect::<Vec<_>>()[..] {
        [Values::Integers(only)] => keep_latest(entries, |left, right| only[left].cmp(&only[right])),
        [Values::Integers(first), Values::Integers(second)] => {
            keep_latest(entries, |left, right| (first[left], second[left]).cmp(&(first[right], second[right])))
        }
        _ => keep_latest(entries, |left, right| {
            keys.iter().map(|key| key.compare(left, right)).find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        }),
    }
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
