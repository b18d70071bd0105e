//! Long lists of numbers or bytes, in little more room than their entropy. It takes about three times as long as [`pack`].
//!
//! A list of numbers is a method and what that writes, which may be further lists. A sample chooses the method. All
//! arithmetic wraps, so a poor choice costs bytes and nothing else.

use weir_packed::{pack, put_signed, take_signed, vectorized};

use crate::texts::{Budget, compress, decompress};
use crate::wire::{put_count, put_sized, take_byte, take_count, take_integers, take_sized};
use crate::{Malformed, require};

/// As [`pack`] writes it. That suits short lists, and noise.
const PACKED: u8 = 0;
/// The list of the steps from each number to the next.
const STEPS: u8 = 1;
/// The usual number, and how many differ. Then the lists of the distances between those, and of how much they differ.
const SPARSE: u8 = 2;
/// A factor, and the lists of quotients and of remainders.
const MULTIPLES: u8 = 3;
/// A centre. Each number's distance from that has a *bin*, which zstd's Huffman coder takes, and bits that stay as they are.
const BINNED: u8 = 4;

const DEEPEST: u8 = 4;
const SAMPLES: usize = 64;
/// A shorter list may be smaller without the tables of its bins.
const SHORT: usize = 1024;
/// Below 2 to this power, each doubling of a distance has four bins. Above, it has one.
const FINE_BITS: u32 = 21;

/// For each bin of distances, the lowest and the number of bits that tell the others from it.
static BINS: [(u64, u32); 128] = {
    let (mut bins, mut lowest) = ([(0, 0); 128], 0);
    while lowest < 1 << 63 {
        let (bin, bits) = bin_of(lowest);
        bins[bin as usize] = (lowest, bits);
        lowest += 1 << bits;
    }
    bins
};

#[inline(always)]
const fn bin_of(distance: u64) -> (u8, u32) {
    let top = (distance | 4).ilog2();
    let bits = top.wrapping_sub(2);
    let fine = (bits << 2).wrapping_add((distance >> bits) as u32);
    if top < FINE_BITS { (fine as u8, bits) } else { (top.wrapping_add(3 * FINE_BITS - 4) as u8, top) }
}

/// Appends `numbers`, with their count.
pub fn put_numbers(numbers: &[i64], output: &mut Vec<u8>) {
    put_count(numbers.len(), output);
    put_list(numbers, 0, output);
}

/// The same in a quarter of the time, if they are few. That takes more room unless they are spread evenly.
pub(super) fn put_numbers_quickly(numbers: &[i64], output: &mut Vec<u8>) {
    put_count(numbers.len(), output);
    if numbers.len() < SHORT { put_packed(numbers, output) } else { put_list(numbers, 0, output) }
}

/// Appends `bytes`, compressed if that makes them fewer.
pub fn put_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    put_count(bytes.len(), output);
    if !bytes.is_empty() {
        put_sized(compress(bytes, &mut Vec::new()), output);
    }
}

/// So many of `numbers`, which are not none. Steps of the golden ratio keep time with no pattern.
pub(super) fn sample<const COUNT: usize>(count: usize, number: impl Fn(usize) -> i64) -> [i64; COUNT] {
    let place = |index: usize| (u64::from((index as u32 + 1).wrapping_mul(0x9e37_79b9)) * count as u64) >> 32;
    let mut sample = std::array::from_fn(|index| number(place(index) as usize));
    sample.sort_unstable();
    sample
}

/// How many bits the distances of `sample` from `centre` have, added up.
#[inline(always)]
pub(super) fn spread(sample: &[i64], centre: i64) -> usize {
    sample.iter().map(|number| (u64::BITS - number.abs_diff(centre).leading_zeros()) as usize).sum()
}

fn put_list(numbers: &[i64], depth: u8, output: &mut Vec<u8>) {
    if numbers.len() < SAMPLES {
        return put_packed(numbers, output);
    } else if depth < DEEPEST && numbers.iter().all(|&number| number == numbers[0]) {
        return put_sparse(&[], numbers[0], depth, output);
    }
    let start = output.len();
    vectorized!(put_long(numbers, depth, output));
    let middle = output.len();
    if numbers.len() < SHORT || middle - start > size_of_val(numbers) {
        put_packed(numbers, output);
        let is_smaller = middle - start < output.len() - middle;
        output.drain(if is_smaller { middle..output.len() } else { start..middle });
    }
}

fn put_packed(numbers: &[i64], output: &mut Vec<u8>) {
    if !numbers.is_empty() {
        output.push(PACKED);
        pack(numbers, output);
    }
}

#[inline(always)]
fn put_long(numbers: &[i64], depth: u8, output: &mut Vec<u8>) {
    let plain: [_; SAMPLES] = sample(numbers.len(), |place| numbers[place]);
    let steps: [_; SAMPLES] = sample(numbers.len() - 1, |place| numbers[place + 1].wrapping_sub(numbers[place]));
    let median = plain[SAMPLES / 2];
    let (bits, may_nest) = (spread(&plain, median), depth < DEEPEST);
    if may_nest && spread(&steps, steps[SAMPLES / 2]) + SAMPLES.min(bits / 4) < bits {
        output.push(STEPS);
        let later = numbers.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]));
        put_signed(numbers[0], output);
        put_list(&Vec::from_iter(later), depth + 1, output);
    } else if may_nest && 4 * plain.iter().filter(|&&number| number != median).count() <= SAMPLES {
        put_sparse(numbers, median, depth, output);
    } else if let Some(factor) = usual_factor(&plain).filter(|_| may_nest) {
        output.push(MULTIPLES);
        put_signed(factor, output);
        let (quotients, remainders): (Vec<_>, Vec<_>) =
            numbers.iter().map(|number| (number.div_euclid(factor), number.rem_euclid(factor))).unzip();
        [quotients, remainders].iter().for_each(|list| put_list(list, depth + 1, output));
    } else {
        // Distances from the median take a bit more for their signs.
        let is_near_zero = plain[0] >= 0 && spread(&plain, 0) <= bits + SAMPLES;
        put_binned(numbers, if is_near_zero { 0 } else { median }, output);
    }
}

/// What divides all steps between the numbers of a sample that has many different ones.
fn usual_factor(sample: &[i64]) -> Option<i64> {
    let steps = sample.windows(2).map(|pair| pair[1].abs_diff(pair[0])).filter(|&step| step > 0);
    let factor = steps.clone().fold(0, |mut factor, mut step| {
        while step != 0 && factor != 1 {
            (factor, step) = (step, factor % step);
        }
        factor
    });
    i64::try_from(factor).ok().filter(|&factor| factor > 1 && steps.count() >= 4)
}

#[inline(always)]
fn put_sparse(numbers: &[i64], usual: i64, depth: u8, output: &mut Vec<u8>) {
    let (mut distances, mut differences, mut next) = (Vec::new(), Vec::new(), 0);
    for (first, group) in (0..).step_by(64).zip(numbers.chunks(64)) {
        if group.iter().fold(0, |all, number| all | (number ^ usual)) == 0 {
            continue;
        }
        let mut flags = group.iter().rfold(0, |flags, &number| flags << 1 | u64::from(number != usual));
        while flags != 0 {
            let place = i64::from(flags.trailing_zeros());
            distances.push(first + place - next);
            differences.push(group[place as usize].wrapping_sub(usual));
            (flags, next) = (flags & (flags - 1), first + place + 1);
        }
    }
    output.push(SPARSE);
    put_signed(usual, output);
    put_count(distances.len(), output);
    [distances, differences].iter().for_each(|list| put_list(list, depth + 1, output));
}

#[inline(always)]
fn put_binned(numbers: &[i64], centre: i64, output: &mut Vec<u8>) {
    let (mut bins, mut rest) = (vec![0; numbers.len()], vec![[0; 8]; numbers.len() + 1]);
    let (mut word, mut end) = (0u64, 0usize);
    for (bin, number) in bins.iter_mut().zip(numbers) {
        let signed = number.wrapping_sub(centre);
        let distance = (signed ^ signed >> 63) as u64;
        let (unsigned, count) = bin_of(distance);
        *bin = unsigned << 1 | u8::from(signed < 0);
        let (bits, used) = (distance & !u64::MAX.wrapping_shl(count), end as u32 % 64);
        word |= bits << used;
        rest[end / 64] = word.to_le_bytes();
        word = std::hint::select_unpredictable(used.wrapping_add(count) < 64, word, bits >> 1 >> (63 - used));
        end = end.wrapping_add(count as usize);
    }
    rest[end / 64] = word.to_le_bytes();
    output.push(BINNED);
    put_signed(centre, output);
    put_sized(compress(&bins, &mut Vec::new()), output);
    put_sized(&rest.as_flattened()[..end.div_ceil(8)], output);
}

/// Reads lists, one after another. Whatever the bytes, those have only so many numbers and bytes in all.
pub struct Lists<'a> {
    pub(super) input: &'a [u8],
    pub(super) numbers: Budget,
    pub(super) bytes: Budget,
}

impl<'a> Lists<'a> {
    /// Begins at the start of `input`.
    pub fn new(input: &'a [u8], most_numbers: usize, most_bytes: usize) -> Lists<'a> {
        Lists { input, numbers: Budget::of(most_numbers), bytes: Budget::of(most_bytes) }
    }

    /// Takes what [`put_numbers`] wrote.
    pub fn take_numbers(&mut self) -> Result<Vec<i64>, Malformed> {
        let count = take_count(&mut self.input, usize::MAX)?;
        self.numbers.spend(count)?;
        take_list(&mut self.input, count, 0)
    }

    /// Takes what [`put_bytes`] wrote.
    pub fn take_bytes(&mut self) -> Result<Vec<u8>, Malformed> {
        let size = take_count(&mut self.input, usize::MAX)?;
        self.bytes.spend(size)?;
        if size == 0 { Ok(Vec::new()) } else { decompress(take_sized(&mut self.input)?, size) }
    }
}

fn take_list(input: &mut &[u8], count: usize, depth: u8) -> Result<Vec<i64>, Malformed> {
    require(depth <= DEEPEST)?;
    if count == 0 {
        return Ok(Vec::new());
    }
    let method = take_byte(input)?;
    if method == PACKED {
        return take_integers(input, count);
    }
    let given = take_signed(input)?;
    match method {
        STEPS => {
            let (mut numbers, mut last) = (vec![given; count], given);
            for (number, step) in numbers[1..].iter_mut().zip(take_list(input, count - 1, depth + 1)?) {
                last = last.wrapping_add(step);
                *number = last;
            }
            Ok(numbers)
        }
        SPARSE => {
            let (mut numbers, others) = (vec![given; count], take_count(input, count)?);
            let (mut rest, distances) = (&mut numbers[..], take_list(input, others, depth + 1)?);
            for (distance, difference) in distances.into_iter().zip(take_list(input, others, depth + 1)?) {
                rest.split_off_mut(..distance as usize).ok_or(Malformed)?;
                *rest.split_off_first_mut().ok_or(Malformed)? = given.wrapping_add(difference);
            }
            Ok(numbers)
        }
        MULTIPLES => {
            let both = take_list(input, count, depth + 1)?.into_iter().zip(take_list(input, count, depth + 1)?);
            Ok(both.map(|(quotient, remainder)| quotient.wrapping_mul(given).wrapping_add(remainder)).collect())
        }
        BINNED => vectorized!(take_binned(input, count, given)),
        _ => Err(Malformed),
    }
}

#[inline(always)]
fn take_binned(input: &mut &[u8], count: usize, centre: i64) -> Result<Vec<i64>, Malformed> {
    let (bins, rest) = (decompress(take_sized(input)?, count)?, take_sized(input)?);
    let (padded, mut start) = ([rest, &[0; 16]].concat(), 0usize);
    let mut numbers = vec![0; count];
    for (number, bin) in numbers.iter_mut().zip(bins) {
        let (lowest, count) = BINS[usize::from(bin >> 1)];
        let window = padded[rest.len().min(start / 8)..].first_chunk().expect("it is padded");
        let bits = (u128::from_le_bytes(*window) >> (start % 8)) as u64 & !u64::MAX.wrapping_shl(count);
        start = start.wrapping_add(count as usize);
        *number = ((lowest | bits) as i64 ^ i64::from(bin & 1).wrapping_neg()).wrapping_add(centre);
    }
    require(start.div_ceil(8) == rest.len()).map(|()| numbers)
}

/// A list that is used up from its front.
pub struct Queue<T> {
    items: Vec<T>,
    used: usize,
}

impl<T> From<Vec<T>> for Queue<T> {
    fn from(items: Vec<T>) -> Queue<T> {
        Queue { items, used: 0 }
    }
}

impl<T: Copy> Queue<T> {
    /// The next `count` items.
    pub fn take(&mut self, count: usize) -> Result<&[T], Malformed> {
        let items = self.items[self.used..].get(..count).ok_or(Malformed)?;
        self.used += count;
        Ok(items)
    }

    /// The next item.
    pub fn pop(&mut self) -> Result<T, Malformed> {
        Ok(self.take(1)?[0])
    }
}
