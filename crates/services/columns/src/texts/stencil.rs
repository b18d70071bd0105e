//! Texts that differ only in some places, which are read as the digits of numbers.
//!
//! `2026-12-01T08:15:09Z` and `2026-12-01T08:16:40Z` become 509 and 640. So times and counters take a few bits, and a
//! UUID 16 bytes, with no knowledge of calendars or formats. Texts of each length have a stencil of their own.
//!
//! ```text
//! texts:    stencils | each text's stencil: integers | stencil...
//! stencil:  size | one of its texts | a bit for each of its bytes, set if that varies | alphabet (1) | integers...
//! ```

use weir_packed::pack;

use super::Budget;
use crate::cell::{Span, span};
use crate::wire::{put_count, put_sized, take_byte, take_count, take_indexes, take_integers, take_sized};
use crate::{Malformed, SLACK, require};

const MOST_STENCILS: usize = 12;
const LONGEST_TEXT: usize = 128;
/// Fewer, on average, do not pay for a stencil.
const FEWEST_TEXTS: usize = 3;

/// The bytes that stand for the digits, and how many digits make a number. Any byte is a digit in the last.
const ALPHABETS: [(&[u8], usize); 4] =
    [(b"0123456789", 18), (b"0123456789abcdef", 16), (b"0123456789ABCDEF", 16), (&ALL_BYTES, 8)];
const BINARY: usize = 3;

const ALL_BYTES: [u8; 256] = {
    let (mut bytes, mut byte) = ([0; 256], 0);
    while byte < 256 {
        bytes[byte] = byte as u8;
        byte += 1;
    }
    bytes
};

/// For each alphabet, each byte's digit, or else [`NO_DIGIT`].
static DIGITS: [[u16; 256]; ALPHABETS.len()] = {
    let (mut tables, mut index) = ([[NO_DIGIT; 256]; ALPHABETS.len()], 0);
    while index < 256 * ALPHABETS.len() {
        let (alphabet, digit) = (index / 256, index % 256);
        if digit < ALPHABETS[alphabet].0.len() {
            tables[alphabet][ALPHABETS[alphabet].0[digit] as usize] = digit as u16;
        }
        index += 1;
    }
    tables
};
const NO_DIGIT: u16 = 256;

/// Whether two texts could share a stencil that saves a third of their bytes.
pub(crate) fn are_alike(one: &[u8], other: &[u8]) -> bool {
    one.len() == other.len()
        && one.len() <= LONGEST_TEXT
        && 3 * one.iter().zip(other).filter(|(one, other)| one == other).count() >= one.len()
}

pub(super) struct Stencils<'a> {
    /// Each text's stencil.
    choices: Vec<i64>,
    stencils: Vec<Stencil<'a>>,
}

struct Stencil<'a> {
    texts: Vec<&'a [u8]>,
    /// A bit for each place in which they differ.
    holes: u128,
    alphabet: usize,
}

impl<'a> Stencils<'a> {
    pub fn of(texts: &[&'a [u8]]) -> Option<Stencils<'a>> {
        let (mut groups, mut choices) = (Vec::<Vec<&[u8]>>::new(), Vec::with_capacity(texts.len()));
        let mut by_length = [None; LONGEST_TEXT + 1];
        for text in texts {
            let choice = usize::from(*by_length.get_mut(text.len())?.get_or_insert(groups.len() as u8));
            if choice == groups.len() {
                (choice < MOST_STENCILS.min(texts.len() / FEWEST_TEXTS)).then(|| groups.push(Vec::new()))?;
            }
            groups[choice].push(text);
            choices.push(choice as i64);
        }
        Some(Stencils { choices, stencils: groups.into_iter().map(Stencil::of).collect::<Option<_>>()? })
    }

    pub fn write(&self, output: &mut Vec<u8>) {
        put_count(self.stencils.len(), output);
        pack(&self.choices, output);
        let mut numbers = Vec::new();
        for &Stencil { ref texts, holes, alphabet } in &self.stencils {
            put_sized(texts[0], output);
            output.extend_from_slice(&holes.to_le_bytes()[..texts[0].len().div_ceil(8)]);
            output.push(alphabet as u8);
            let (radix, digits) = (ALPHABETS[alphabet].0.len() as i64, &DIGITS[alphabet]);
            for places in numbers_in(&places_of(holes), alphabet) {
                let digit = |text: &[u8], place: u8| i64::from(digits[usize::from(text[usize::from(place)])]);
                let number = |text| places.iter().fold(0, |sum: i64, &it| sum.wrapping_mul(radix) + digit(text, it));
                numbers.clear();
                numbers.extend(texts.iter().copied().map(number));
                pack(&numbers, output);
            }
        }
    }
}

impl<'a> Stencil<'a> {
    /// That of texts which have one length, if it would pay.
    fn of(texts: Vec<&'a [u8]>) -> Option<Stencil<'a>> {
        let (first, mut differences) = (texts[0], [0; LONGEST_TEXT]);
        for text in &texts {
            differences.iter_mut().zip(first.iter().zip(*text)).for_each(|(bits, (one, other))| *bits |= one ^ other);
        }
        let holes = differences[..first.len()].iter().rev().fold(0, |holes, &bits| holes << 1 | u128::from(bits != 0));
        let places = places_of(holes);
        let fits = |digits: &[u16; 256]| {
            let all = |text: &[u8]| places.iter().fold(0, |all, &it| all | digits[usize::from(text[usize::from(it)])]);
            texts.iter().all(|text| all(text) < NO_DIGIT)
        };
        // zstd does better with letters.
        let is_binary = || 3 * places.len() <= 2 * first.len() && first.iter().any(u8::is_ascii_control);
        let alphabet = DIGITS[..BINARY].iter().position(fits).or_else(|| is_binary().then_some(BINARY))?;
        Some(Stencil { texts, holes, alphabet })
    }
}

fn places_of(holes: u128) -> Vec<u8> {
    (0..(u128::BITS - holes.leading_zeros()) as u8).filter(|place| holes >> place & 1 == 1).collect()
}

/// The places of each number's digits. They are taken from the end, where a counter's are.
fn numbers_in(places: &[u8], alphabet: usize) -> impl Iterator<Item = &[u8]> {
    places.rchunks(ALPHABETS[alphabet].1)
}

pub(super) fn read(
    input: &mut &[u8],
    count: usize,
    buffer: &mut Vec<u8>,
    budget: &Budget,
) -> Result<Vec<Span>, Malformed> {
    let stencils = take_count(input, MOST_STENCILS)?;
    let choices = take_indexes(input, count, stencils)?;
    // Where the next text of each stencil starts, and its length.
    let mut cursors = [(0, 0); MOST_STENCILS];
    for (stencil, cursor) in (0..).zip(&mut cursors[..stencils]) {
        let (pattern, count) = (take_sized(input)?, choices.iter().filter(|&&choice| choice == stencil).count());
        require(pattern.len() <= LONGEST_TEXT)?;
        let bits = input.split_off(..pattern.len().div_ceil(8)).ok_or(Malformed)?;
        let places = places_of(bits.iter().rev().fold(0, |holes, &byte| holes << 8 | u128::from(byte)));
        let alphabet = usize::from(take_byte(input)?);
        require(alphabet < ALPHABETS.len() && places.last().is_none_or(|&last| usize::from(last) < pattern.len()))?;

        budget.spend(count * pattern.len())?;
        *cursor = (buffer.len(), pattern.len());
        buffer.reserve(count * pattern.len() + SLACK);
        (0..count).for_each(|_| buffer.extend_from_slice(pattern));
        for places in numbers_in(&places, alphabet) {
            let texts = buffer[cursor.0..].chunks_exact_mut(pattern.len()).zip(take_integers(input, count)?);
            match ALPHABETS[alphabet].0 {
                digits if digits.len() == 10 => fill::<10>(texts, places, digits),
                digits if digits.len() == 16 => fill::<16>(texts, places, digits),
                digits => fill::<256>(texts, places, digits),
            }
        }
    }
    let next = |choice: i64| {
        let (start, length) = &mut cursors[choice as usize];
        *start += *length;
        span(*start - *length..*start)
    };
    Ok(choices.into_iter().map(next).collect())
}

/// Writes each text's number into its `places`. Dividing by a constant is several times as quick.
fn fill<'a, const RADIX: u64>(texts: impl Iterator<Item = (&'a mut [u8], i64)>, places: &[u8], digits: &[u8]) {
    let digits = &digits[..RADIX as usize];
    for (text, number) in texts {
        let mut number = number as u64;
        for &place in places.iter().rev() {
            text[usize::from(place)] = digits[(number % RADIX) as usize];
            number /= RADIX;
        }
    }
}
