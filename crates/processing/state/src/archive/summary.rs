//! What a manifest says of a run's entries, so that a merge is only begun if it will gain something.

use serde::{Deserialize, Serialize};

const REGISTERS: usize = 64;
const QUANTILES: usize = 8;
const MOST_SAMPLES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub entries: u64,
    deletes: u64,
    /// A HyperLogLog of the positions, which counts them to within about 13%.
    sketch: Vec<u8>,
    /// By when each eighth of the values has expired, so the last is the latest of all. For slots, these are slots.
    deadlines: Vec<i64>,
}

impl Summary {
    /// About how many of its values have expired at `now`, rounded down to an eighth.
    pub fn expired(&self, now: i64) -> u64 {
        let eighths = self.deadlines.iter().filter(|&&deadline| deadline <= now).count();
        (self.entries - self.deletes) * eighths as u64 / QUANTILES as u64
    }

    /// Whether it has nothing that could be read at `now`.
    pub fn is_dead(&self, now: i64) -> bool {
        self.deadlines.last().is_none_or(|&latest| latest <= now)
    }
}

/// About what share of the entries of some runs are deletes, or have been replaced by others among them.
pub fn replaced_share(summaries: &[&Summary]) -> f64 {
    let union = (0..REGISTERS).map(|register| summaries.iter().map(|it| it.sketch[register]).max().unwrap_or(0));
    // Estimates on both sides, so that most of the error cancels.
    let apart: f64 = summaries.iter().map(|it| estimate(&it.sketch)).sum();
    let sum = |count: fn(&Summary) -> u64| summaries.iter().map(|it| count(it)).sum::<u64>() as f64;
    1.0 - estimate(&Vec::from_iter(union)) / apart + sum(|it| it.deletes) / sum(|it| it.entries)
}

fn estimate(sketch: &[u8]) -> f64 {
    let (all, empty) = (REGISTERS as f64, sketch.iter().filter(|&&rank| rank == 0).count() as f64);
    let raw = 0.709 * all * all / sketch.iter().map(|&rank| 0.5f64.powi(rank.into())).sum::<f64>();
    if raw < 2.5 * all && empty > 0.0 { all * (all / empty).ln() } else { raw }
}

/// Slots as deadlines, in the same order.
pub fn deadline_of_slot(slot: u64) -> i64 {
    slot.min(i64::MAX as u64) as i64
}

pub struct SummaryBuilder {
    values: u64,
    deletes: u64,
    sketch: [u8; REGISTERS],
    latest: i64,
    /// The deadlines of the values whose hashes have none of the bits of `unsampled`, with those hashes.
    samples: Vec<(i64, u64)>,
    unsampled: u64,
}

impl Default for SummaryBuilder {
    fn default() -> SummaryBuilder {
        let sketch = [0; REGISTERS];
        SummaryBuilder { values: 0, deletes: 0, sketch, latest: i64::MIN, samples: Vec::new(), unsampled: 0 }
    }
}

impl SummaryBuilder {
    /// Adds the position with this `hash`. A delete has no `deadline`.
    #[inline]
    pub fn add(&mut self, hash: u64, deadline: Option<i64>) {
        let hash = (hash ^ hash >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let register = &mut self.sketch[(hash >> 58) as usize];
        *register = (*register).max((hash << 6).leading_zeros() as u8 + 1);
        let Some(deadline) = deadline else { return self.deletes += 1 };
        (self.values, self.latest) = (self.values + 1, self.latest.max(deadline));
        if hash & self.unsampled == 0 {
            self.samples.push((deadline, hash));
            if self.samples.len() >= MOST_SAMPLES {
                self.unsampled = self.unsampled >> 1 | 1 << 63;
                self.samples.retain(|(_, hash)| hash & self.unsampled == 0);
            }
        }
    }

    pub fn finish(mut self) -> Summary {
        self.samples.extend((self.values > 0).then_some((self.latest, 0)));
        self.samples.sort_unstable();
        let quantile =
            |part: usize| Some(self.samples[(self.samples.len() * part).div_ceil(QUANTILES).checked_sub(1)?].0);
        let deadlines = (1..=QUANTILES).filter_map(quantile).collect();
        Summary { entries: self.values + self.deletes, deletes: self.deletes, sketch: self.sketch.into(), deadlines }
    }
}
