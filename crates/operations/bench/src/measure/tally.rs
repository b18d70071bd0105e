//! Counts lag as a run goes, and forgets each batch once an epoch covers it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use weir_clients::Offsets;
use weir_clients::load::Acknowledged;
use weir_oracle::Topic;

use crate::lag::{Histogram, Sighting, each_lag};
use crate::report::size;
use crate::tiling::Tiling;

/// What befell one part's records. Times count from the start of the load.
pub(super) struct Tally {
    /// The records that were due in this time are measured.
    pub measured: Range<Duration>,
    /// The batches that no epoch was seen to cover.
    waiting: Vec<Acknowledged>,
    pub tiling: Tiling,
    /// All are kept, since a batch whose first answer was lost is acknowledged long after its epoch.
    pub sightings: Vec<Sighting>,
    pub epoch: u64,
    /// When an epoch last covered a record, or found none waiting.
    pub progressed_at: Duration,
    pub readings: u64,
    pub measured_readings: u64,
    pub acknowledgements: Histogram,
    pub lags: Histogram,
    /// For each sighting that covered new records, its time and their worst lag.
    pub timeline: BTreeMap<Duration, Duration>,
}

impl Tally {
    /// `ends` are those of the log before anything was sent.
    pub fn new(measured: Range<Duration>, ends: &Offsets) -> Tally {
        Tally {
            measured,
            waiting: Vec::new(),
            tiling: Tiling::after(ends),
            sightings: Vec::new(),
            epoch: 0,
            progressed_at: Duration::ZERO,
            readings: 0,
            measured_readings: 0,
            acknowledgements: Histogram::default(),
            lags: Histogram::default(),
            timeline: BTreeMap::new(),
        }
    }

    pub fn acknowledge(&mut self, batch: Acknowledged, at: Duration) -> Result<()> {
        self.tiling.add(&batch)?;
        let Some(due) = first_due(&batch) else { return Ok(()) };
        let readings = if batch.partition.0 == Topic::Readings { size(&batch) } else { 0 };
        self.readings += readings;
        if self.measured.contains(&due) {
            self.measured_readings += readings;
            self.acknowledgements.add(at.saturating_sub(due), size(&batch));
        }
        self.settle(batch)
    }

    pub fn see(&mut self, epoch: u64, sighting: Sighting) -> Result<()> {
        let (at, waiting) = (sighting.at, std::mem::take(&mut self.waiting));
        if waiting.is_empty() || self.sightings.last().is_none_or(|last| last.covered != sighting.covered) {
            self.progressed_at = at;
        }
        self.epoch = epoch;
        self.sightings.push(sighting);
        waiting.into_iter().try_for_each(|batch| self.settle(batch))
    }

    /// Whether an epoch has appeared after the measured time, and no batch waits for one.
    pub fn is_settled(&self) -> bool {
        self.waiting.is_empty() && self.sightings.last().is_some_and(|last| last.at >= self.measured.end)
    }

    /// When the oldest record was due that the log has, and no epoch covers.
    pub fn oldest_waiting(&self) -> Option<Duration> {
        self.waiting.iter().filter_map(first_due).min()
    }

    fn settle(&mut self, batch: Acknowledged) -> Result<()> {
        let covered = self.sightings.last().and_then(|last| last.covered.get(&batch.partition));
        if covered.is_none_or(|&covered| covered < batch.offsets.end) {
            self.waiting.push(batch);
            return Ok(());
        }
        let is_measured = first_due(&batch).is_some_and(|due| self.measured.contains(&due));
        each_lag([&batch].into_iter(), &self.sightings, |sighting, lag, records| {
            let worst = self.timeline.entry(sighting.at).or_default();
            *worst = lag.max(*worst);
            if is_measured {
                self.lags.add(lag, records);
            }
        })
    }
}

fn first_due(batch: &Acknowledged) -> Option<Duration> {
    batch.due.as_ref().map(|due| *due.start())
}
