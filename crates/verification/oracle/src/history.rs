//! The made-up history that benchmarks import.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{DAY_SECONDS, INTERVAL_SECONDS};

/// The history named `SEED,END,DAYS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Chooses the made-up readings.
    pub seed: u64,
    /// The first time that it does not cover, a multiple of 900.
    pub end: u32,
    /// How far it reaches back.
    pub days: u32,
}

impl History {
    /// The start of the newest interval that it covers.
    pub(crate) fn newest_start(&self) -> Option<i64> {
        (self.days > 0 && self.end > 0).then(|| i64::from(self.end) - INTERVAL_SECONDS)
    }

    /// The start, the readings seen and their sum, of each of a meter's intervals, oldest first.
    pub fn intervals(self, meter: i64) -> impl Iterator<Item = (u32, u128, i64)> {
        let first = (i64::from(self.end) - i64::from(self.days) * DAY_SECONDS).max(0) as u32;
        (first..self.end)
            .step_by(INTERVAL_SECONDS as usize)
            .filter_map(move |start| self.interval(meter, start.into()).map(|(seen, milli_wh)| (start, seen, milli_wh)))
    }

    /// Which readings of an interval were seen, a bit for each, and their sum.
    pub(crate) fn interval(&self, meter: i64, start: i64) -> Option<(u128, i64)> {
        let end = i64::from(self.end);
        (end - i64::from(self.days) * DAY_SECONDS..end).contains(&start).then(|| {
            let a = mix(mix((meter as u64).wrapping_add(self.seed)).wrapping_add(start as u64));
            let b = mix(a.wrapping_add(1));
            (u128::from(a) | u128::from(b % (1 << 26)) << 64, (b >> 44) as i64)
        })
    }
}

fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

impl fmt::Display for History {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{},{},{}", self.seed, self.end, self.days)
    }
}

impl FromStr for History {
    type Err = String;

    fn from_str(name: &str) -> Result<History, String> {
        let parse = || {
            let [seed, end, days] = name.split(',').collect::<Vec<_>>().try_into().ok()?;
            Some(History { seed: seed.parse().ok()?, end: end.parse().ok()?, days: days.parse().ok()? })
        };
        parse()
            .filter(|history| i64::from(history.end) % INTERVAL_SECONDS == 0)
            .ok_or_else(|| "write SEED,END,DAYS, where END is a multiple of 900, like 7,1796082300,30".to_owned())
    }
}
