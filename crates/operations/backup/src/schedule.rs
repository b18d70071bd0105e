//! How many older moments a backup keeps, as `--keep` says it.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const NONE: &str = "none";
/// Each is a copy of the catalog, and each point lists them all.
const MOST_MOMENTS: u64 = 10_000;
/// Passes that follow a cluster come no more often.
const LEAST_USUAL_GAP_MS: u64 = crate::copier::PERIOD.as_millis() as u64;

/// Reads like `10s:1h,1h:2days`: a moment each ten seconds for an hour, and one each hour for two days.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule(Vec<Tier>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tier {
    every_ms: u64,
    for_ms: u64,
}

impl Schedule {
    /// Whether it keeps only the newest moment.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it asks for all that `other` does.
    pub(crate) fn includes(&self, other: &Schedule) -> bool {
        other.0.iter().all(|it| self.0.iter().any(|own| own.every_ms <= it.every_ms && own.for_ms >= it.for_ms))
    }

    /// Which of the moments at these rising `times_ms` it keeps. The last is the present, and always stays.
    ///
    /// A moment is what a restore gives for any time until the next. So it ages from then, and goes only if its
    /// neighbours are near enough to each other. A backup that was down for long thus keeps what it had last.
    pub(crate) fn select(&self, times_ms: &[u64]) -> Vec<bool> {
        let Some(&now_ms) = times_ms.last() else { return Vec::new() };
        let mut kept_ms = None;
        let older = times_ms.windows(2).map(|pair| {
            let tiers = self.0.iter().filter(|tier| now_ms.saturating_sub(pair[1]) < tier.for_ms);
            let is_needed = |every_ms| kept_ms.is_none_or(|kept_ms| pair[1].saturating_sub(kept_ms) > every_ms);
            let stays = tiers.map(|tier| tier.every_ms).min().is_some_and(is_needed);
            kept_ms = stays.then_some(pair[0]).or(kept_ms);
            stays
        });
        older.chain([true]).collect()
    }
}

impl FromStr for Schedule {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Schedule> {
        let time_ms = |text: &str| {
            let time = humantime::parse_duration(text).with_context(|| format!("`{text}` is no time such as 10s"))?;
            ensure!(time.as_secs() > 0, "`{text}` is less than a second");
            u64::try_from(time.as_millis()).with_context(|| format!("`{text}` is too long"))
        };
        let tier = |part: &str| {
            let (every, span) = part.split_once(':').context("write it like 10s:1h,1h:2days, or `none`")?;
            let (every_ms, for_ms) = (time_ms(every)?, time_ms(span)?);
            ensure!(every_ms <= for_ms, "in `{part}`, how often comes first, and for how long second");
            Ok(Tier { every_ms, for_ms })
        };
        let tiers = if text == NONE { Vec::new() } else { text.split(',').map(tier).collect::<Result<_>>()? };
        let counts = tiers.iter().map(|tier: &Tier| tier.for_ms / tier.every_ms.max(LEAST_USUAL_GAP_MS));
        let count = counts.fold(0, u64::saturating_add);
        ensure!(count <= MOST_MOMENTS, "that is {count} moments, and a backup keeps at most {MOST_MOMENTS}");
        Ok(Schedule(tiers))
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = |ms| humantime::format_duration(Duration::from_millis(ms)).to_string().replace(' ', "");
        let tiers = Vec::from_iter(self.0.iter().map(|tier| format!("{}:{}", time(tier.every_ms), time(tier.for_ms))));
        out.write_str(&if self.is_empty() { NONE.to_owned() } else { tiers.join(",") })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_time_in_a_tiers_span_has_a_moment_just_before_it_and_few_more_are_kept() {
        let schedule: Schedule = "10s:10m,5m:2h,1h:6h".parse().unwrap();
        let (mut times, mut now_ms) = (Vec::new(), 0);
        for pass in 0..5000_u64 {
            now_ms += 9000 + pass * pass * 7919 % 1000;
            times.push(now_ms);
            let mut stays = schedule.select(&times).into_iter();
            times.retain(|_| stays.next().unwrap());
            for Tier { every_ms, for_ms } in &schedule.0 {
                let mut gaps = times.windows(2).filter(|pair| now_ms - pair[1] < *for_ms);
                assert!(gaps.all(|pair| pair[1] - pair[0] <= *every_ms), "pass {pass}: {times:?}");
                assert!(times[0] <= now_ms.saturating_sub(*for_ms).max(9000), "pass {pass}: {times:?}");
            }
            assert!(times.len() <= 110, "pass {pass} keeps {}", times.len());
        }
    }

    #[test]
    fn the_last_moment_before_an_outage_outlasts_it() {
        let schedule: Schedule = "10s:1m".parse().unwrap();
        assert_eq!(schedule.select(&[0, 10_000, 900_000, 959_000]), [false, true, true, true]);
        assert_eq!(schedule.select(&[10_000, 900_000, 960_000]), [false, true, true]);
        assert_eq!(Schedule::default().select(&[0, 0]), [false, true]);
    }

    #[test]
    fn a_text_is_refused_or_means_what_is_shown_of_it() {
        let words = ["", "10s", "90m", "35days", "0s", "1ms", "none", "x", "-1h", "9999999999999y", ":", ",", "\u{e4}"];
        let mut accepted = 0;
        for number in 0..words.len().pow(5) {
            let text = String::from_iter((0..5).map(|place| words[number / words.len().pow(place) % words.len()]));
            if let Ok(schedule) = text.parse::<Schedule>() {
                assert_eq!(schedule.to_string().parse::<Schedule>().unwrap(), schedule, "{text}");
                accepted += 1;
            }
        }
        assert!(accepted > 0);
        for text in ["", "10s", "1h:10s", "0s:1h", "10s:1h,", "10s:35days"] {
            assert!(text.parse::<Schedule>().is_err(), "{text}");
        }
    }
}
