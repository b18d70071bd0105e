//! What `weir measure` prints. Fields that `weir bench` has too mean the same.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use weir_clients::Offsets;
use weir_cluster::{LogSize, Role};
use weir_oracle::Topic;

use super::MeasureOptions;
use super::series::{Point, Sample, Series};
use super::tally::Tally;
use crate::lag::Spread;
use crate::price::{DISK_GB_MONTH, Price};
use crate::report::{Checkpoints, Cost, Recovery, Scale, SentPerReading, rounded};
use crate::sent::Purpose;

/// The result of one part, to be printed as JSON. Unless a field says otherwise, it is of the measured time.
#[derive(Serialize)]
pub struct Measurement {
    options: MeasureOptions,
    /// Of the whole run.
    series: Vec<Point>,
    /// For each epoch of the whole run, the second at which it was seen and its worst lag.
    timeline: Vec<[f64; 2]>,
    #[serde(flatten)]
    cluster: Option<ClusterFigures>,
    /// The Unix time of second 0.
    started_at: f64,
    /// By how much the set-up overran `--start-at`.
    late_start_seconds: f64,
    own_readings: u64,
    acknowledgement_seconds: Spread,
    /// Of the whole run.
    commit_gap_seconds: Spread,
    lag_seconds: Spread,
    /// Of the whole run, including how long any record has waited that was never covered.
    worst_lag_seconds: f64,
    /// Why the run does not count, if it does not.
    pub failure: Option<String>,
}

/// What only the first part knows.
#[derive(Serialize)]
struct ClusterFigures {
    machines: BTreeMap<String, MachineCost>,
    roles: BTreeMap<Role, Cost>,
    checkpoints: Checkpoints,
    /// How many more there were between those, whose coordinator died before it was asked.
    unreported_checkpoints: u64,
    /// Of the whole run.
    recoveries: Vec<TimedRecovery>,
    measured_seconds: f64,
    /// Of all parts: this part's, divided by its share of all the readings that the log gained.
    readings: u64,
    readings_per_second: u64,
    sent_by_purpose: BTreeMap<Purpose, SentPerReading>,
    #[serde(flatten)]
    sent: SentPerReading,
    /// As if all that the brokers wrote were kept. Nothing if no machine could count its traffic.
    dollars_per_billion_readings: Option<Price>,
    /// What the whole log took when the run had ended.
    log: Option<LogSize>,
    #[serde(flatten)]
    total: Cost,
}

/// Its mean CPU, and its highest memory and disk.
#[derive(Serialize)]
struct MachineCost {
    cores: f64,
    memory_mib: u64,
    disk_mib: u64,
}

#[derive(Serialize)]
struct TimedRecovery {
    second: f64,
    #[serde(flatten)]
    recovery: Recovery,
}

impl Measurement {
    /// `outcome` tells how many readings the log gained from all parts.
    pub(super) fn new(
        options: &MeasureOptions,
        tally: &Tally,
        series: Series,
        late: Duration,
        outcome: Result<u64>,
    ) -> Measurement {
        let of_all_parts = outcome.as_ref().copied().unwrap_or(tally.readings * options.part.count() as u64);
        let readings = u128::from(tally.measured_readings) * u128::from(of_all_parts) / tally.readings.max(1) as u128;
        let still_waiting = tally.oldest_waiting().map(|due| series.start.elapsed().saturating_sub(due));
        let worst_lag = tally.timeline.values().copied().chain(still_waiting).max().unwrap_or_default();
        Measurement {
            options: options.clone(),
            timeline: tally.timeline.iter().map(|(at, lag)| [at, lag].map(|it| rounded(it.as_secs_f64()))).collect(),
            cluster: ClusterFigures::of(&series, readings as u64),
            started_at: rounded(series.began.as_secs_f64()),
            late_start_seconds: rounded(late.as_secs_f64()),
            own_readings: tally.measured_readings,
            acknowledgement_seconds: tally.acknowledgements.spread(),
            commit_gap_seconds: Spread::of(tally.sightings.windows(2).map(|pair| pair[1].at - pair[0].at)),
            lag_seconds: tally.lags.spread(),
            worst_lag_seconds: rounded(worst_lag.as_secs_f64()),
            failure: outcome.err().map(|error| format!("{error:#}")),
            series: series.points,
        }
    }
}

impl ClusterFigures {
    fn of(series: &Series, readings: u64) -> Option<ClusterFigures> {
        let samples = &series.samples[..];
        let [first, .., last] = samples else { return None };
        let scale = Scale { readings, time: last.at - first.at };
        let measured = first.at.as_secs_f64()..=last.at.as_secs_f64();
        let mut checkpoints = series.checkpoints.clone();
        checkpoints.retain(|_, report| measured.contains(&series.second_of(report.committed_at_ms)));
        let recoveries = series.recoveries.values().map(|report| TimedRecovery {
            second: series.second_of(report.began_at_ms),
            recovery: Recovery::of(report),
        });
        let of_machine = |(index, name): (usize, &String)| (name.clone(), MachineCost::of(&scale, samples, index));
        let totals = [series.sent.first()?, series.sent.last()?];
        let sent_for = |purpose| scale.sent(totals, |why| why == purpose);
        let (sent, kept) = (scale.sent(totals, |_| true), sent_for(Purpose::LogWrites).sent_bytes_per_reading);
        let total = scale.cost(samples, |sample| sample.roles.values().copied().sum());
        let price = Price::of(
            1.0 / total.readings_per_cpu_second as f64,
            kept * DISK_GB_MONTH,
            sent.bytes_between_zones_per_reading,
        );
        Some(ClusterFigures {
            machines: series.machines.iter().enumerate().map(of_machine).collect(),
            roles: last.roles.keys().map(|&role| (role, scale.cost(samples, |it| it.of_role(role)))).collect(),
            checkpoints: Checkpoints::of(&checkpoints),
            unreported_checkpoints: checkpoints.keys().zip(checkpoints.keys().skip(1)).map(|(a, b)| b - a - 1).sum(),
            recoveries: recoveries.filter(|recovery| recovery.second >= 0.0).collect(),
            measured_seconds: rounded(scale.time.as_secs_f64()),
            readings,
            readings_per_second: scale.readings_per_second(),
            sent_by_purpose: totals[1].keys().map(|&purpose| (purpose, sent_for(purpose))).collect(),
            sent,
            dollars_per_billion_readings: (!totals[1].is_empty()).then_some(price),
            log: series.log,
            total,
        })
    }
}

impl MachineCost {
    fn of(scale: &Scale, samples: &[Sample], index: usize) -> MachineCost {
        let Cost { cores, memory_mib, .. } = scale.cost(samples, |sample| sample.machines[index].0);
        let disk_mib = samples.iter().map(|sample| sample.machines[index].1 >> 20).max().unwrap_or(0);
        MachineCost { cores, memory_mib, disk_mib }
    }
}

/// How many readings the log gained.
pub(super) fn new_readings(before: &Offsets, after: &Offsets) -> u64 {
    let count = |ends: &Offsets| -> i64 {
        ends.iter().filter(|((topic, _), _)| *topic == Topic::Readings).map(|(_, end)| end).sum()
    };
    (count(after) - count(before)).max(0) as u64
}
