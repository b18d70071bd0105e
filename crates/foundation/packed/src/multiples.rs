//! A column whose values are mostly multiples of another column's, as a charge is of the units that it is for.
//!
//! Each value is stored as its *factor*. A factor of 0 means that it is no multiple, and those values follow as they are.
//! If the factors are few, as prices are, each is listed once and the rows have their numbers.

use crate::plan::bits_of;
use crate::{Error, narrow, pack, put_varint, take_varint, unpack, vectorized};

const FEWEST_VALUES: usize = 64;
const SAMPLES: usize = 16;
/// The search ends if none of so many samples is a multiple.
const FIRST_SAMPLES: usize = 4;
/// Factors take time, so they must be so many bits shorter than their values, on average.
const LEAST_BITS_GAINED: u32 = 5;
const SLOTS: usize = 4096;
const MOST_PROBES: usize = 16;

/// Packs and unpacks such columns, and keeps its buffers.
#[derive(Default)]
pub struct Multiples {
    factors: Vec<i64>,
    others: Vec<i64>,
    listed: Vec<i64>,
    numbers: Vec<i64>,
    /// By a factor's hash, where it is listed.
    slots: Vec<u16>,
}

impl Multiples {
    /// Whether a sample shows that `values` are worth packing as multiples of `sources`.
    pub fn suit(values: &[i64], sources: &[i64]) -> bool {
        let count = values.len();
        // Any column finds a factor that all of its values share by itself.
        if count < FEWEST_VALUES
            || sources.len() != count
            || [sources[count / 2], sources[count - 1]] == [sources[0]; 2]
        {
            return false;
        }
        let bits_gained = |sample: usize| {
            let [value, source] = [values, sources].map(|column| column[sample * count / SAMPLES].unsigned_abs());
            if 1 < source && source <= value && value % source == 0 { source.ilog2() } else { 0 }
        };
        let first: u32 = (0..FIRST_SAMPLES).map(bits_gained).sum();
        first > 0
            && first + (FIRST_SAMPLES..SAMPLES).map(bits_gained).sum::<u32>() >= LEAST_BITS_GAINED * SAMPLES as u32
    }

    /// Appends any `values`, given as many `sources`.
    pub fn pack(&mut self, values: &[i64], sources: &[i64], out: &mut Vec<u8>) {
        assert_eq!(values.len(), sources.len());
        vectorized!(self.divide(values, sources));
        let is_listed = self.list_factors();
        put_varint(if is_listed { self.listed.len() as u64 } else { 0 }, out);
        if is_listed {
            pack(&self.listed, out);
        }
        pack(if is_listed { &self.numbers } else { &self.factors }, out);
        pack(&self.others, out);
    }

    /// Takes what was packed with these `values` as its sources from the front of `bytes`, and puts it in their place.
    pub fn unpack(&mut self, bytes: &mut &[u8], values: &mut [i64]) -> Result<(), Error> {
        let Multiples { factors, others, listed, .. } = self;
        [&mut *factors, others, listed].into_iter().for_each(Vec::clear);
        let count = narrow(take_varint(bytes)?)?;
        unpack(bytes, count, listed)?;
        unpack(bytes, values.len(), factors)?;
        for factor in factors.iter_mut().filter(|_| count > 0) {
            *factor = *listed.get(*factor as usize).ok_or(Error::Invalid)?;
        }
        unpack(bytes, factors.iter().filter(|&&factor| factor == 0).count(), others)?;
        let mut others = others.iter().copied();
        for (value, &factor) in values.iter_mut().zip(&*factors) {
            *value = if factor == 0 { others.next().unwrap_or(0) } else { value.wrapping_mul(factor) };
        }
        Ok(())
    }

    /// Those of the last column. They may be the sources of another.
    pub fn into_factors(self) -> Vec<i64> {
        self.factors
    }

    /// Finds the factors, and the values that have none.
    #[inline(always)]
    fn divide(&mut self, values: &[i64], sources: &[i64]) {
        self.factors.resize(values.len(), 0);
        for ((found, &value), &source) in self.factors.iter_mut().zip(values).zip(sources) {
            *found = factor(value, source);
        }
        self.others.resize(values.len(), 0);
        let (others, mut count) = (&mut self.others[..], 0usize);
        for (&value, &factor) in values.iter().zip(&self.factors) {
            others[count] = value;
            count = count.wrapping_add((factor == 0).into());
        }
        self.others.truncate(count);
    }

    /// Lists and numbers the factors, and says whether that is shorter.
    fn list_factors(&mut self) -> bool {
        let Multiples { factors, listed, numbers, slots, .. } = self;
        let most = (factors.len() * 3 / 8).min(SLOTS / 4);
        slots.clear();
        slots.resize(SLOTS + MOST_PROBES, u16::MAX);
        listed.resize(most + 1, 0);
        numbers.resize(factors.len(), 0);
        let (room, slots, mut count) = (&mut listed[..], &mut slots[..SLOTS + MOST_PROBES], 0);
        for (&factor, number) in factors.iter().zip(numbers) {
            let home = ((factor as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOTS.ilog2())) as usize;
            // Whether a factor is new cannot be predicted. So each is put after the last, where a free slot then leads.
            room[count] = factor;
            let is_free_or_its = |slot: &&mut u16| room[count.min(usize::from(**slot))] == factor;
            let Some(slot) = slots[home..][..MOST_PROBES].iter_mut().find(is_free_or_its) else { return false };
            let is_new = *slot == u16::MAX;
            *slot = (count as u16).min(*slot);
            (*number, count) = ((*slot).into(), count + usize::from(is_new));
            if count > most {
                return false;
            }
        }
        listed.truncate(count);
        let (lowest, highest) =
            listed.iter().fold((i64::MAX, i64::MIN), |(low, high), &it| (it.min(low), it.max(high)));
        !listed.is_empty() && 2 * bits_of(highest.abs_diff(lowest)) > 3 * bits_of(listed.len() as u64)
    }
}

/// What gives `value` when it is multiplied by `source`, or 0. Floats are divided several times as quickly as integers.
#[inline(always)]
fn factor(value: i64, source: i64) -> i64 {
    // Adding this rounds to an integer, which the sum's lowest bits then are.
    const ROUNDING: f64 = (3u64 << 51) as f64;
    let likely = (value as f64 / source as f64 + ROUNDING).to_bits().wrapping_sub(ROUNDING.to_bits()) as i64;
    if (source != 0) & (likely.wrapping_mul(source) == value) { likely } else { 0 }
}
