//! Chooses how to code a block, from a sample of it. A poor choice costs bytes, and nothing else.

use crate::bits::MOST_WIDTH;

const SAMPLES: usize = 32;
const MOST_REUSES: i32 = 10;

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
        let (mut plain, mut differences, count) = ([0; SAMPLES], [0; SAMPLES], values.len().min(SAMPLES));
        for sample in 0..count {
            // Steps of the golden ratio spread evenly, and keep time with no pattern in the values.
            let spread = (u64::from((sample as u32 + 1).wrapping_mul(0x9e37_79b9)) * values.len() as u64) >> 32;
            let place = if count == values.len() { sample } else { spread as usize };
            plain[sample] = values[place];
            differences[sample] = values[place].wrapping_sub(*values.get(place.wrapping_sub(1)).unwrap_or(&previous));
        }
        let (plain, differences) = (&mut plain[..count], &mut differences[..count]);
        let plain_bits = scatter(plain);
        if plain_bits == 0 {
            return Some(Plan { has_differences: false, base: plain[0], factor: 1, width: 0 });
        }
        // Among differences, one odd value makes two. So they must gain a little.
        let has_differences = scatter(differences) + count as u32 / 4 < plain_bits;
        Plan::fit(if has_differences { differences } else { plain }, has_differences)
    }

    #[inline(always)]
    fn fit(samples: &mut [i64], has_differences: bool) -> Option<Plan> {
        if scatter(samples) > (MOST_WIDTH + 1) * (samples.len() as u32 - 1) {
            return None;
        }
        samples.sort_unstable();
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
    samples.windows(2).fold(0, |sum, pair| sum.wrapping_add(bits_of(pair[0].abs_diff(pair[1]))))
}

/// Leaves out the highest and the lowest of `sorted`, as far as they are cheaper as exceptions.
#[inline(always)]
fn without_outliers(sorted: &[i64]) -> &[i64] {
    let (count, median) = (sorted.len(), sorted[sorted.len() / 2]);
    let cost = |low: usize, high: usize| {
        let width = bits_of(sorted[count - 1 - high].abs_diff(sorted[low]));
        // An exception takes a byte for its place, and then at least one more.
        let each = |typical: i64| 12 + bits_of(typical.abs_diff(median)).saturating_sub(width).max(4) as usize;
        count * width as usize + low * each(sorted[low / 2]) + high * each(sorted[count - 1 - high / 2])
    };
    let most = count / 4;
    let high = (0..most + 1).min_by_key(|&high| cost(most, high)).unwrap_or(0);
    let low = (0..most + 1).min_by_key(|&low| cost(low, high)).unwrap_or(0);
    if cost(0, 0) <= cost(low, high) { sorted } else { &sorted[low..count - high] }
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
