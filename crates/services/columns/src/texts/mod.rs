//! The texts of one column, by the first of three methods that suits them.
//!
//! | method | suits |
//! | --- | --- |
//! | dictionary | a constant, or values that recur. One of the other two packs its entries |
//! | [`stencil`] | ids, times, and binary values with fixed fields |
//! | [`free`] | all else |

mod free;
mod stencil;

use std::collections::HashMap;

use foldhash::fast::RandomState;
use weir_packed::pack;

pub(crate) use self::free::{compress, decompress};
pub(crate) use self::stencil::are_alike;
use crate::Malformed;
use crate::cell::{Span, range};
use crate::wire::{put_count, take_byte, take_count, take_indexes};

const DICTIONARY: u8 = 0;
const STENCIL: u8 = 1;
const FREE: u8 = 2;

/// No dictionary is made if so many texts at the start all differ.
const TELLING_TEXTS: usize = 64;
/// The work of packing a byte that no dictionary has taken.
const BYTE_WORK: usize = 3;

#[derive(Default)]
pub(crate) struct TextWriter {
    free: free::Writer,
}

impl TextWriter {
    /// Appends the texts at `spans` in `buffer`, and gives the work that they took. None take no room.
    pub fn write(&mut self, buffer: &[u8], spans: &[Span], output: &mut Vec<u8>) -> usize {
        if spans.is_empty() {
            return 0;
        }
        let mut texts = Vec::from_iter(spans.iter().map(|&span| &buffer[range(span)]));
        if let Some((entries, indexes)) = dictionary_of(&texts) {
            output.push(DICTIONARY);
            put_count(entries.len(), output);
            pack(&indexes, output);
            texts = entries;
        }
        if let Some(stencils) = stencil::Stencils::of(&texts) {
            output.push(STENCIL);
            stencils.write(output);
        } else {
            output.push(FREE);
            self.free.write(&texts, output);
        }
        texts.iter().map(|text| BYTE_WORK * text.len()).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.free.memory_bytes()
    }
}

/// The distinct texts, and each text's place among them, if a third of them are repeats.
fn dictionary_of<'a>(texts: &[&'a [u8]]) -> Option<(Vec<&'a [u8]>, Vec<i64>)> {
    let most = 2 * texts.len() / 3;
    // Nobody can aim at its collisions, and the outcome does not depend on its seed.
    let mut places = HashMap::with_capacity_and_hasher(most, RandomState::default());
    let (mut entries, mut indexes, mut index) = (Vec::new(), Vec::with_capacity(texts.len()), 0);
    for &text in texts {
        // Looking at the only entry is quicker than hashing.
        if entries != [text] {
            index = *places.entry(text).or_insert(entries.len());
        }
        if index == entries.len() {
            if index == most || (index, indexes.len()) == (TELLING_TEXTS, TELLING_TEXTS) {
                return None;
            }
            entries.push(text);
        }
        indexes.push(index as i64);
    }
    Some((entries, indexes))
}

/// How many bytes of text a block may yet expand to.
#[derive(Clone)]
pub(crate) struct Budget(std::cell::Cell<usize>);

impl Budget {
    pub fn of(bytes: usize) -> Budget {
        Budget(bytes.into())
    }

    #[inline(always)]
    pub fn spend(&self, bytes: usize) -> Result<(), Malformed> {
        self.0.get().checked_sub(bytes).map(|left| self.0.set(left)).ok_or(Malformed)
    }
}

/// Puts `count` texts into the empty `buffer`, and says where they are.
pub(crate) fn read(
    input: &mut &[u8],
    count: usize,
    buffer: &mut Vec<u8>,
    budget: &Budget,
) -> Result<Vec<Span>, Malformed> {
    let mut read_each = |input: &mut &[u8], count| match take_byte(input)? {
        STENCIL => stencil::read(input, count, buffer, budget),
        FREE => free::read(input, count, buffer, budget),
        _ => Err(Malformed),
    };
    if count == 0 {
        return Ok(Vec::new());
    }
    let Some(rest) = input.strip_prefix(&[DICTIONARY]) else { return read_each(input, count) };
    *input = rest;
    let size = take_count(input, count)?;
    let (indexes, entries) = (take_indexes(input, count, size)?, read_each(input, size)?);
    Ok(indexes.into_iter().map(|index| entries[index as usize]).collect())
}
