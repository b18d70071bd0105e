//! A column of keys, as their ids in a [dictionary](super::dictionary).
//!
//! Devices that report in turn come in much the same order each time, which is the order of their ids. So an id is
//! written as its distance from the middle of its neighbours', around the circle of all ids.
//!
//! ```text
//! the dictionary's size before these keys | marks | hot ids | centres | distances | the keys that have no id
//! ```

use std::sync::Arc;

use weir_runtime::faults::planted;

use super::Effort;
use super::dictionary::{Index, KeyList, Part, Room, Run, Runs};
use super::lists::{Lists, put_numbers, put_numbers_quickly, sample, spread};
use crate::Malformed;
use crate::wire::{put_count, take_count};

// Each key has a mark.
const KNOWN: i64 = 0;
/// It has the next id that no key had yet.
const NEW: i64 = 1;
const LEFT_OUT: i64 = 2;
/// The marks from here on stand for the few keys that are far busier than the others.
const FIRST_HOT: i64 = 3;

/// So many known keys share a centre.
const GROUP: usize = 512;
/// A key is asked for so many ids before it is needed.
const AHEAD: usize = 48;
const HOT_SAMPLES: usize = 256;
/// A key is hot if it is so often among those.
const HOT_REPEATS: usize = 6;

/// Says whether any key has an id.
pub(super) fn write<List: KeyList>(
    keys: &List,
    index: &mut Index<List>,
    room: &mut Room,
    effort: Effort,
    output: &mut Vec<u8>,
) -> bool {
    let usable = |index: &Index<List>| index.usable.unwrap_or(index.keys.count());
    put_count(usable(index), output);
    let (mut marks, mut known, mut left_out) = (vec![KNOWN; keys.count()], Vec::new(), List::default());
    known.reserve(keys.count());
    index.find_each(keys, &mut known, |index, place, is_listed| {
        let (key, bytes) = (keys.key(place), List::memory_bytes(keys.key(place)));
        let is_added = !is_listed && room.taken + bytes <= room.most;
        if is_added {
            index.add(key);
            room.taken += bytes;
        } else if is_listed {
            room.missed += bytes;
        }
        marks[place] = if is_added && index.usable.is_none() { NEW } else { LEFT_OUT };
        if marks[place] == LEFT_OUT {
            left_out.add(key);
        }
    });
    let hot = mark_hot(&mut marks, &mut known);
    let centres = subtract_centres(&mut known, usable(index) as i64);
    [marks, hot, centres].iter().for_each(|list| put_numbers(list, output));
    match effort {
        Effort::Full => put_numbers(&known, output),
        Effort::KeysOnly => put_numbers_quickly(&known, output),
    }
    left_out.write(output);
    left_out.count() < keys.count()
}

/// Takes the hot ids out of `known`, and gives them.
fn mark_hot(marks: &mut [i64], known: &mut Vec<i64>) -> Vec<i64> {
    if known.len() < HOT_SAMPLES {
        return Vec::new();
    }
    let sample: [_; HOT_SAMPLES] = sample(known.len(), |place| known[place]);
    let hot = Vec::from_iter(sample.chunk_by(i64::eq).filter(|same| same.len() >= HOT_REPEATS).map(|same| same[0]));
    if !hot.is_empty() {
        let mut marks = marks.iter_mut().filter(|mark| **mark == KNOWN);
        known.retain(|id| {
            let mark = marks.next().expect("each id has its mark");
            *mark = hot.binary_search(id).map_or(KNOWN, |place| FIRST_HOT + place as i64);
            *mark == KNOWN
        });
    }
    hot
}

fn subtract_centres(ids: &mut [i64], circle: i64) -> Vec<i64> {
    let half = circle / 2;
    let distance = |id: i64, centre: i64| wrap(id.wrapping_sub(centre).wrapping_add(half), circle).wrapping_sub(half);
    let mut centre = 0;
    let centres = ids.chunks_mut(GROUP).map(|group| {
        let plain: [_; 31] = sample(group.len(), |place| group[place]);
        let mut near = plain.map(|id| distance(id, centre));
        let (_, &mut middle, _) = near.select_nth_unstable(plain.len() / 2);
        // Popular keys come early. If many are, low ids are the likeliest.
        if spread(&plain, 0) <= spread(&near, middle) + plain.len() {
            return 0;
        }
        centre = wrap(centre + middle, circle);
        group.iter_mut().for_each(|id| *id = distance(*id, centre));
        centre
    });
    centres.collect()
}

/// Brings a number that is less than one turn off into `0..circle`.
#[inline(always)]
fn wrap(number: i64, circle: i64) -> i64 {
    let number = number.wrapping_add(circle & number >> 63).wrapping_sub(circle);
    number.wrapping_add(circle & number >> 63)
}

pub(super) fn read<List: KeyList>(lists: &mut Lists<'_>, parts: &[Arc<Part>]) -> Result<List, Malformed> {
    let next_id = take_count(&mut lists.input, u32::MAX as usize)? as i64;
    let (marks, hot) = (lists.take_numbers()?, lists.take_numbers()?);
    let (centres, mut ids) = (lists.take_numbers()?, lists.take_numbers()?);
    let are_all_known = marks.iter().fold(0, |all, mark| all | mark) == KNOWN;
    let has_no_new = are_all_known || planted("columns-miscount-ids");
    let added = if has_no_new { 0 } else { marks.iter().filter(|&&mark| mark == NEW).count() };
    let circle = next_id + added as i64;
    ids.iter_mut().take(usize::from(planted("columns-shift-ids"))).for_each(|id| *id += 1);
    for (group, centre) in ids.chunks_mut(GROUP).zip(centres) {
        group.iter_mut().for_each(|id| *id = wrap(id.wrapping_add(centre), circle));
    }
    // The keys that were left out get the ids after all others.
    let left_out = Run { first_id: u32::MAX as usize, list: List::read(lists)? };
    if !are_all_known {
        let (mut known, mut new, mut spare) = (ids.into_iter(), next_id.., left_out.first_id as i64..);
        let id_of = |mark: i64| match mark {
            KNOWN => known.next(),
            NEW => new.next(),
            LEFT_OUT => spare.next(),
            _ => hot.get(mark.wrapping_sub(FIRST_HOT) as usize).copied(),
        };
        ids = marks.into_iter().map(id_of).collect::<Option<_>>().ok_or(Malformed)?;
    }

    let (runs, mut keys, budget) = (Runs::new(parts, left_out), List::default(), lists.bytes.clone());
    keys.reserve(ids.len());
    ids.iter().take(AHEAD).for_each(|&id| runs.prefetch(id as usize));
    for (place, &id) in ids.iter().enumerate() {
        runs.prefetch(*ids.get(place.wrapping_add(AHEAD)).unwrap_or(&id) as usize);
        let key = runs.get(id as usize).ok_or(Malformed)?;
        budget.spend(size_of_val(key))?;
        keys.add(key);
    }
    lists.bytes = budget;
    Ok(keys)
}
