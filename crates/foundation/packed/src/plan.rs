//! Chooses how to code a block, from a sample of it. A poor choice costs bytes, and nothing else.

use crate::bits::MOST_WIDTH;

const SAMPLES: usize = 32;
const MOST_REUSES: i32 = 10;

/// Where the samples lie, in 2^32ths of a block. Steps of the golden ratio spread evenly, and keep time with no pattern.
const FRACTIONS: [u64; SAMPLES] = {
    let (mut fractions, mut sample) = ([0; SAMPLES], 0);
    while sample < SAMPLES {
        fractions[sample] = (sample as u32 + 1).wrapping_mul(0x9e37_79b9) as u64;
        sample += 1;
    }
    fractions
};

/// Each value, or its difference from the one before, is `base + code * factor`, with a code of `width` bits.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub has_differences: bool,
    pub base: i64,
    pub factor: u64,
    pub width: u32,
}

/// Spares most blocks of a long column their planning, which costs as much as coding them does.
#[derive(Default)]
pub(crate) struct Planner {
    /// The last plan that was chosen, and the sixteenths of a bit that it took for each value.
    last: Option<(Plan, usize)>,
    /// For how many more blocks it is tried. Below zero, for how many none is.
    trust: i32,
}

impl Planner {
    /// A plan to try for so many `values`, and the most bytes that it may make of them.
    pub fn reuse(&mut self, values: usize) -> Option<(Plan, usize)> {
        let (plan, size) = self.last.filter(|_| self.trust > 0)?;
        self.trust -= 1;
        Some((plan, (size + size / 12) * values / 128))
    }

    /// Notes that a plan of a block's own has made `bytes` of its `values`.
    pub fn note(&mut self, plan: Plan, values: usize, bytes: usize) {
        let size = 128 * bytes / values;
        let is_steady = self.last.replace((plan, size)).is_some_and(|(_, before)| before.abs_diff(size) <= size / 12);
        self.trust = match self.trust {
            0 if is_steady => MOST_REUSES,
            0 => 0,
            // The plan failed at once, so the values probably drift.
            left if left == MOST_REUSES - 1 => -MOST_REUSES / 2,
            left => (left + 1).min(0),
        };
    }
}

impl Plan {
    /// `None` if `values`, which come after `previous`, are best left as they are.
    #[inline(always)]
    pub fn choose(values: &[i64], previous: i64) -> Option<Plan> {
        if values.len() <= SAMPLES {
            return Plan::choose_for_few(values, previous);
        }
        let (mut plain, mut differences) = ([0; SAMPLES], [0; SAMPLES]);
        for (sample, fraction) in FRACTIONS.iter().enumerate() {
            let place = (fraction.wrapping_mul(values.len() as u64) >> 32) as usize;
            plain[sample] = values[place];
            differences[sample] = values[place].wrapping_sub(*values.get(place.wrapping_sub(1)).unwrap_or(&previous));
        }
        Plan::of_samples(&mut plain, &mut differences)
    }

    /// Apart, this leaves the loops of the usual case a fixed length.
    #[inline(never)]
    fn choose_for_few(values: &[i64], mut previous: i64) -> Option<Plan> {
        let (mut plain, mut differences) = ([0; SAMPLES], [0; SAMPLES]);
        for (sample, &value) in values.iter().enumerate() {
            (plain[sample], differences[sample], previous) = (value, value.wrapping_sub(previous), value);
        }
        Plan::of_samples(&mut plain[..values.len()], &mut differences[..values.len()])
    }

    #[inline(always)]
    fn of_samples(plain: &mut [i64], differences: &mut [i64]) -> Option<Plan> {
        let plain_bits = scatter(plain);
        if plain_bits == 0 {
            return Some(Plan { has_differences: false, base: plain[0], factor: 1, width: 0 });
        }
        // Among differences, one odd value makes two. So they must gain a little.
        let difference_bits = scatter(differences);
        let has_differences = difference_bits + plain.len() as u32 / 4 < plain_bits;
        let (samples, bits) = if has_differences { (differences, difference_bits) } else { (plain, plain_bits) };
        if bits > (MOST_WIDTH + 1) * (samples.len() as u32 - 1) { None } else { Plan::fit(samples, has_differences) }
    }

    #[inline(always)]
    fn fit(samples: &mut [i64], has_differences: bool) -> Option<Plan> {
        sort(samples);
        let usual = without_outliers(samples);
        let (lowest, highest) = (usual[0], usual[usual.len() - 1]);
        let factor = common_factor(usual);
        let span = highest.abs_diff(lowest) / factor;
        let width = Some(bits_of(span)).filter(|&width| width <= MOST_WIDTH && width + bits_of(factor) < 64)?;
        // Values that were not sampled may lie on either side, though seldom below zero if none of these does.
        let base = lowest.saturating_sub((((1 << width) - 1 - span) / 2 * factor) as i64);
        let base = if lowest >= 0 && base < 0 { lowest % factor as i64 } else { base };
        Some(Plan { has_differences, base, factor, width })
    }
}

/// How many bits lie between each sample and the next, added up.
#[inline(always)]
fn scatter(samples: &[i64]) -> u32 {
    let mut sum = 0u64;
    for (one, next) in samples.iter().zip(&samples[1..]) {
        sum = sum.wrapping_add(bits_of(one.abs_diff(*next)).into());
    }
    sum as u32
}

/// Comparing each sample with all others takes fewer instructions than a real sort, since vectors do it.
#[inline(always)]
fn sort(samples: &mut [i64]) {
    let Ok(unsorted) = <[i64; SAMPLES]>::try_from(&*samples) else { return samples.sort_unstable() };
    let mut ranks = [0usize; SAMPLES];
    for other in unsorted {
        for place in 0..SAMPLES {
            ranks[place] = ranks[place].wrapping_add((other < unsorted[place]).into());
        }
    }
    samples.fill(i64::MIN);
    for place in 0..SAMPLES {
        samples[ranks[place] % SAMPLES] = unsorted[place];
    }
    // Equal samples have one rank, and leave gaps after it.
    for place in 1..SAMPLES {
        samples[place] = samples[place].max(samples[place - 1]);
    }
}

/// Leaves out the highest and the lowest of `sorted`, as far as they are cheaper as exceptions.
#[inline(always)]
fn without_outliers(sorted: &[i64]) -> &[i64] {
    let most = sorted.len() / 4;
    // The lowest bits of a cost hold its count, so that the least is found with no branch.
    let (mut high, mut low) = (usize::MAX, usize::MAX);
    for count in 0..most + 1 {
        high = high.min(cost_without(sorted, most, count) << 8 | count);
    }
    for count in 0..most + 1 {
        low = low.min(cost_without(sorted, count, high & 0xff) << 8 | count);
    }
    if cost_without(sorted, 0, 0) <= low >> 8 { sorted } else { &sorted[low & 0xff..sorted.len() - (high & 0xff)] }
}

/// The bits that `sorted` take, if so many of the lowest and the highest are exceptions.
#[inline(always)]
fn cost_without(sorted: &[i64], low: usize, high: usize) -> usize {
    let (last, median) = (sorted.len() - 1, sorted[sorted.len() / 2]);
    let width = bits_of(sorted[last - high].abs_diff(sorted[low]));
    // An exception takes a byte for its place, and then at least one more.
    let each = |typical: i64| 12 + bits_of(typical.abs_diff(median)).saturating_sub(width).max(4) as usize;
    sorted.len() * width as usize + low * each(sorted[low / 2]) + high * each(sorted[last - high / 2])
}

/// What divides all the steps between `sorted` values.
fn common_factor(sorted: &[i64]) -> u64 {
    let mut factor = 0;
    for pair in sorted.windows(2) {
        let mut step = pair[1].abs_diff(pair[0]);
        while step != 0 {
            (factor, step) = (step, factor % step);
        }
        if factor == 1 {
            break;
        }
    }
    factor.max(1)
}

#[inline]
pub(crate) fn bits_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}
