//! Foretelling how soon a size will have grown by so much, from a few dozen samples of the last two days.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const SHORTEST_GAP_MS: u64 = 4_000;
const OLDEST_MS: u64 = 2 * 86_400_000;
/// Growth is believed once it has come to one part in this many of what is asked about. Less may be one of the ups and
/// downs that retention, merges and snapshots cause.
const PARTS: u64 = 16;
/// It must also have gone on in each of so many shorter times, up to now. An import that is over foretells nothing.
const SHORTER_TIMES: usize = 4;

/// The older its samples are, the further apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Growth(Vec<Sample>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Sample {
    at_ms: u64,
    bytes: u64,
}

impl Growth {
    pub fn note(&mut self, now_ms: u64, bytes: u64) {
        let Growth(samples) = self;
        if samples.last().is_some_and(|last| now_ms.saturating_sub(last.at_ms) < SHORTEST_GAP_MS) {
            return;
        }
        samples.push(Sample { at_ms: now_ms, bytes });
        samples.retain(|sample| now_ms - sample.at_ms <= OLDEST_MS);
        let is_crowded = |three: &[Sample]| three[2].at_ms - three[0].at_ms <= (now_ms - three[2].at_ms) / 2;
        if let Some(first) = samples.windows(3).position(is_crowded) {
            samples.remove(first + 1);
        }
    }

    pub fn time_to_add(&self, bytes: u64) -> Option<Duration> {
        if bytes == 0 {
            return Some(Duration::ZERO);
        }
        let (now, earlier) = self.0.split_last()?;
        let grown = |since: &Sample| now.bytes.saturating_sub(since.bytes);
        let first = earlier.iter().rposition(|since| grown(since) > bytes / PARTS)?;
        let first = first.min(earlier.len().checked_sub(1 + SHORTER_TIMES)?);
        let time_ms = |since: &Sample| {
            (u128::from(bytes) * u128::from(now.at_ms - since.at_ms)).checked_div(grown(since).into())?.try_into().ok()
        };
        let mut times = earlier[first..=first + SHORTER_TIMES].iter().map(time_ms);
        times.try_fold(0, |longest: u64, time| Some(longest.max(time?))).map(Duration::from_millis)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3600;

    /// After `seconds`, how many more does it take to add `bytes`?
    fn foretell(seconds: u64, size_at: impl Fn(u64) -> u64, bytes: u64) -> Option<u64> {
        let mut growth = Growth::default();
        (0..=seconds).step_by(2).for_each(|second| growth.note(second * 1000, size_at(second)));
        assert!(growth.0.len() < 64, "{} samples are kept", growth.0.len());
        growth.time_to_add(bytes).map(|time| time.as_secs())
    }

    #[test]
    fn steady_growth_is_foretold_once_a_tenth_of_the_time_has_passed() {
        for seconds in [24, 600, HOUR, 30 * HOUR] {
            assert_eq!(foretell(seconds, |second| 1000 * second, 9000 * seconds), Some(9 * seconds));
        }
        let begins_late = |second: u64| 1000 * second.saturating_sub(100 * HOUR);
        assert_eq!(foretell(100 * HOUR + 400, begins_late, 1000 * HOUR), Some(HOUR));
    }

    #[test]
    fn neither_retention_nor_an_import_that_is_over_is_taken_for_growth() {
        let with_retention = |second: u64| 128 * HOUR + second % HOUR;
        assert!((0..6).all(|step| foretell(9 * HOUR + step * 700, with_retention, 20 * HOUR).is_none()));

        let with_import = |second: u64| 1_000_000 * second.min(300) + second;
        assert_eq!(foretell(200, with_import, 400_000_400), Some(400));
        assert_eq!(foretell(400, with_import, 300_000_000), Some(300_000_000));
    }
}
