//! Lag: the time from when a record was due to be sent until a reader saw the epoch that covers it.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use weir_clients::Offsets;
use weir_clients::load::Acknowledged;

/// An epoch that a reader saw.
pub(crate) struct Sighting {
    /// When, counted from the start of the load.
    pub at: Duration,
    pub covered: Offsets,
}

/// The lags of `batches`. `sightings` are in order.
pub(crate) fn lags<'a>(batches: impl Iterator<Item = &'a Acknowledged>, sightings: &[Sighting]) -> Result<Spread> {
    let mut samples = Vec::new();
    each_lag(batches, sightings, |_, lag, records| samples.push((lag, records)))?;
    Ok(Spread::of_weighted(samples))
}

/// For each sighting that covered new records, its time and their worst lag.
pub(crate) fn timeline<'a>(
    batches: impl Iterator<Item = &'a Acknowledged>,
    sightings: &[Sighting],
) -> Result<BTreeMap<Duration, Duration>> {
    let mut worst = BTreeMap::<Duration, Duration>::new();
    each_lag(batches, sightings, |sighting, lag, _| {
        let so_far = worst.entry(sighting.at).or_default();
        *so_far = lag.max(*so_far);
    })?;
    Ok(worst)
}

/// Tells `note` of a sighting, a lag that it ended, and how many records had that lag.
pub(crate) fn each_lag<'a>(
    batches: impl Iterator<Item = &'a Acknowledged>,
    sightings: &[Sighting],
    mut note: impl FnMut(&Sighting, Duration, u64),
) -> Result<()> {
    for batch in batches {
        let covered = |sighting: &Sighting| sighting.covered.get(&batch.partition).copied().unwrap_or(0);
        // An epoch may end inside a batch.
        let mut first = batch.offsets.start;
        while first < batch.offsets.end {
            let sighting = sightings.get(sightings.partition_point(|sighting| covered(sighting) <= first));
            let sighting =
                sighting.with_context(|| format!("no epoch covers offset {first} of {:?}", batch.partition))?;
            let end = covered(sighting).min(batch.offsets.end);
            let lag = |offset| sighting.at.saturating_sub(due(batch, offset));
            // The first record has the worst lag, and the one in the middle stands for the others.
            note(sighting, lag(first), 1);
            note(sighting, lag(first.midpoint(end)), (end - first - 1) as u64);
            first = end;
        }
    }
    Ok(())
}

/// Takes a batch's records to have been due at even steps.
fn due(batch: &Acknowledged, offset: i64) -> Duration {
    let (first, last) = batch.due.clone().unwrap_or(Duration::ZERO..=Duration::ZERO).into_inner();
    let steps = (batch.offsets.end - batch.offsets.start - 1).max(1);
    first + last.saturating_sub(first) * (offset - batch.offsets.start) as u32 / steps as u32
}

/// Counts times by the millisecond, rounded up, so that its size does not depend on how many there are.
#[derive(Default)]
pub(crate) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn add(&mut self, time: Duration, weight: u64) {
        *self.0.entry(time.as_micros().div_ceil(1000) as u64).or_default() += weight;
    }

    pub fn spread(&self) -> Spread {
        Spread::of_weighted(self.0.iter().map(|(&millis, &weight)| (Duration::from_millis(millis), weight)).collect())
    }
}

/// How some times are distributed, in seconds. All are 0 if there were none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    pub fn of(times: impl IntoIterator<Item = Duration>) -> Spread {
        Spread::of_weighted(times.into_iter().map(|time| (time, 1)).collect())
    }

    /// Each time counts as often as its weight says.
    pub fn of_weighted(mut samples: Vec<(Duration, u64)>) -> Spread {
        samples.sort_unstable();
        let total: u64 = samples.iter().map(|(_, weight)| weight).sum();
        let percentile = |percent: u64| {
            let mut so_far = 0;
            let reached = samples.iter().find(|(_, weight)| {
                so_far += weight;
                so_far * 100 >= total * percent
            });
            reached.map_or(0.0, |(time, _)| time.as_micros() as f64 / 1e6)
        };
        Spread { p50: percentile(50), p99: percentile(99), max: percentile(100) }
    }
}
